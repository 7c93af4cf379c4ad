//! Expressions as a graph in which equal subexpressions are one node.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use arrow::datatypes::DataType;
use baton_expr::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;
use hashbrown::HashMap;

use super::{RuleSite, effort::Effort};
use crate::{
    column::Question,
    plain::{Function, rounded_text},
};

pub(crate) type NodeId = usize;

#[derive(Debug)]
pub(crate) struct Dag {
    pub(crate) nodes: Vec<Node>,
}

#[derive(Debug)]
pub(crate) struct Node {
    pub form: Form,
    /// Whether it has several readers, so that its value is worth keeping.
    pub is_shared: bool,
    /// Whether it reads no column.
    is_constant: bool,
    /// If it is the whole of a rule's condition on one column of text: that column's node, and the condition.
    pub question: Option<(NodeId, Question)>,
    pub(super) effort: Option<Effort>,
    /// Whether its own step has a result for any arguments.
    pub is_total: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Form {
    pub step: Step,
    pub arguments: Vec<NodeId>,
    /// Which of them read no column.
    pub is_literal: Vec<bool>,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Step {
    Column(usize),
    Literal(ScalarValue),
    Iteration,
    Last,
    And,
    Or,
    /// The arguments are each condition and its value, then the value of `ELSE`.
    Case,
    /// The arguments are those columns of the scope that the plan has kept.
    Rules(RuleSite),
    Apply(Function),
    Try,
    ErrorOf(Arc<str>),
    InRow(Arc<[String]>),
    Raise,
}

impl Dag {
    pub fn catches_errors(&self) -> bool {
        self.nodes.iter().any(|node| matches!(node.form.step, Step::Try | Step::ErrorOf(_)))
    }

    pub fn rule_sites(&self) -> impl Iterator<Item = &RuleSite> {
        self.nodes.iter().filter_map(|node| if let Step::Rules(site) = &node.form.step { Some(site) } else { None })
    }
}

#[derive(Default)]
pub(crate) struct DagBuilder {
    nodes: Vec<Node>,
    known: HashMap<Form, NodeId>,
    readers: Vec<usize>,
}

impl DagBuilder {
    /// The node of an expression that is read from outside.
    pub fn add(&mut self, expression: &Expr) -> NodeId {
        let root = self.node(expression);
        self.readers[root] += 1;
        root
    }

    /// As [`DagBuilder::add`], and marks the predicate's largest conditions that read one column of text alone.
    pub fn add_predicate(&mut self, predicate: &Expr) -> NodeId {
        let root = self.add(predicate);
        self.mark_questions(root, predicate);
        root
    }

    fn mark_questions(&mut self, id: NodeId, expression: &Expr) {
        let mut leaves = Vec::new();
        self.variables(id, &mut leaves);
        let is_text = |leaf: &NodeId| self.nodes[*leaf].form.data_type == DataType::Utf8;
        match leaves[..] {
            _ if self.nodes[id].question.is_some() || !leaves.iter().any(is_text) => {}
            [column] if expression.data_type == DataType::Boolean => {
                let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(expression);
                self.nodes[id].question = Some((column, Question(hash, expression.clone().into())));
            }
            _ => {
                for (argument, child) in self.nodes[id].form.arguments.clone().into_iter().zip(expression.children()) {
                    self.mark_questions(argument, child);
                }
            }
        }
    }

    /// Adds the nodes at or below `id` whose value comes from outside, each once.
    fn variables(&self, id: NodeId, found: &mut Vec<NodeId>) {
        let form = &self.nodes[id].form;
        if matches!(form.step, Step::Column(_) | Step::Iteration | Step::Last | Step::Rules(_)) && !found.contains(&id)
        {
            found.push(id);
        }
        form.arguments.iter().for_each(|&argument| self.variables(argument, found));
    }

    /// The positions of the columns that a node reads, in an order that depends on its expression alone.
    pub fn columns(&self, id: NodeId) -> Vec<usize> {
        let mut leaves = Vec::new();
        self.variables(id, &mut leaves);
        let position = |&leaf: &NodeId| if let Step::Column(at) = self.nodes[leaf].form.step { Some(at) } else { None };
        leaves.iter().filter_map(position).collect()
    }

    /// Numbers the columns that are read from zero, and gives the position that each had.
    pub fn renumber_columns(&mut self) -> Vec<usize> {
        let mut positions = Vec::new();
        for node in &mut self.nodes {
            if let Step::Column(position) = &mut node.form.step {
                positions.push(*position);
                *position = positions.len() - 1;
            }
        }
        positions
    }

    pub fn finish(mut self) -> Dag {
        for (node, readers) in self.nodes.iter_mut().zip(self.readers) {
            node.is_shared = readers > 1;
        }
        Dag { nodes: self.nodes }
    }

    fn node(&mut self, expression: &Expr) -> NodeId {
        if let ExprKind::Likely(condition, _) = &expression.kind {
            return self.node(condition);
        }
        let children = rounded_text(expression).map_or_else(|| expression.children(), |text| vec![text]);
        let arguments: Vec<NodeId> = children.into_iter().map(|child| self.node(child)).collect();
        let is_literal = arguments.iter().map(|&argument| self.nodes[argument].is_constant).collect();
        let form = Form { step: step(expression), arguments, is_literal, data_type: expression.data_type.clone() };
        if let Some(&known) = self.known.get(&form) {
            return known;
        }
        form.arguments.iter().for_each(|&argument| self.readers[argument] += 1);
        let is_constant = !matches!(form.step, Step::Column(_) | Step::Rules(_)) && !form.is_literal.contains(&false);
        self.known.insert(form.clone(), self.nodes.len());
        let effort = Effort::of(&form, self.nodes.len(), &self.nodes);
        self.nodes.push(Node {
            form,
            is_shared: false,
            is_constant,
            question: None,
            effort,
            is_total: expression.is_total(),
        });
        self.readers.push(0);
        self.nodes.len() - 1
    }
}

fn step(expression: &Expr) -> Step {
    match &expression.kind {
        ExprKind::Column(position) => Step::Column(*position),
        ExprKind::Literal(value) => Step::Literal(value.clone()),
        ExprKind::Iteration => Step::Iteration,
        ExprKind::Last => Step::Last,
        ExprKind::Binary(Operator::And, ..) => Step::And,
        ExprKind::Binary(Operator::Or, ..) => Step::Or,
        ExprKind::Binary(operator, ..) => Step::Apply(Function::Binary(*operator)),
        ExprKind::Not(_) => Step::Apply(Function::Not),
        ExprKind::Negate(_) => Step::Apply(Function::Negate),
        ExprKind::IsNull(_) => Step::Apply(Function::IsNull),
        ExprKind::Cast(_) if rounded_text(expression).is_some() => Step::Apply(Function::RoundText),
        ExprKind::Cast(_) => Step::Apply(Function::Cast),
        ExprKind::TryCast(_) => Step::Apply(Function::TryCast),
        ExprKind::Case(..) => Step::Case,
        ExprKind::InList(_, list) => Step::Apply(Function::InList(list[..].into())),
        ExprKind::Function(function, _) => Step::Apply(Function::Scalar(function.clone())),
        ExprKind::Rules(call) => Step::Rules(RuleSite::new(call)),
        ExprKind::Try(_) => Step::Try,
        ExprKind::ErrorOf(_, origin) => Step::ErrorOf(origin.clone()),
        ExprKind::InRow(_, names) => Step::InRow(names.clone()),
        ExprKind::Raise(..) => Step::Raise,
        ExprKind::RangeBucket(_, buckets) => Step::Apply(Function::RangeBucket(*buckets)),
        ExprKind::Likely(..) => unreachable!("a hint has no node"),
    }
}
