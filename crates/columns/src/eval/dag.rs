//! Expressions as a graph in which equal subexpressions are one node.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::{Operator, ScalarUDF};
use hashbrown::HashMap;

use crate::rules::RuleSite;

pub(crate) type NodeId = usize;

#[derive(Debug)]
pub(crate) struct Dag {
    pub(super) nodes: Vec<Node>,
}

#[derive(Debug)]
pub(super) struct Node {
    pub form: Form,
    /// Whether it has several readers, so that its value is worth keeping.
    pub is_shared: bool,
    /// Whether it reads no column.
    is_constant: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Form {
    pub step: Step,
    pub arguments: Vec<NodeId>,
    /// Which of them read no column.
    pub is_literal: Vec<bool>,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Step {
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
}

/// A step that needs all its arguments, for every row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Function {
    Binary(Operator),
    Not,
    Negate,
    IsNull,
    Cast,
    TryCast,
    InList(Arc<[ScalarValue]>),
    Scalar(Arc<ScalarUDF>),
}

impl Dag {
    pub(super) fn rule_sites(&self) -> impl Iterator<Item = &RuleSite> {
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
        let arguments: Vec<NodeId> = expression.children().into_iter().map(|child| self.node(child)).collect();
        let is_literal = arguments.iter().map(|&argument| self.nodes[argument].is_constant).collect();
        let form = Form { step: step(expression), arguments, is_literal, data_type: expression.data_type.clone() };
        if let Some(&known) = self.known.get(&form) {
            return known;
        }
        form.arguments.iter().for_each(|&argument| self.readers[argument] += 1);
        let is_constant = !matches!(form.step, Step::Column(_) | Step::Rules(_)) && !form.is_literal.contains(&false);
        self.known.insert(form.clone(), self.nodes.len());
        self.nodes.push(Node { form, is_shared: false, is_constant });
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
        ExprKind::Cast(_) => Step::Apply(Function::Cast),
        ExprKind::TryCast(_) => Step::Apply(Function::TryCast),
        ExprKind::Case(..) => Step::Case,
        ExprKind::InList(_, list) => Step::Apply(Function::InList(list[..].into())),
        ExprKind::Function(function, _) => Step::Apply(Function::Scalar(function.clone())),
        ExprKind::Rules(call) => Step::Rules(RuleSite::new(call)),
    }
}
