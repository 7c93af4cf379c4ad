//! One evaluation of a graph of expressions over bounds. The ordinary interpreter computes the parts that do not vary.

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_sandbox::ensure_memory;
use datafusion_expr::Operator;

use super::{Bounds, BoundsContext, Mask, arithmetic, functions, logic, rules::HitBounds, value::any};
use crate::{
    Batch, Column, Kernels,
    eval::{Dag, Form, Frame, NodeId, RuleSite, Step},
    plain::{Call, Function},
};

pub(super) struct BoundsFrame<'a> {
    dag: &'a Dag,
    columns: &'a [Bounds],
    rows: usize,
    context: BoundsContext<'a>,
    /// Over the values of the columns that do not vary.
    exact: Frame<'a>,
    /// For each node, whether it reads only those.
    is_exact: Vec<bool>,
    /// The bounds of shared nodes.
    known: Vec<Option<Bounds>>,
}

impl BoundsFrame<'_> {
    pub fn evaluate(
        dag: &Dag,
        roots: &[NodeId],
        columns: &[Bounds],
        rows: usize,
        context: BoundsContext,
    ) -> Vec<Bounds> {
        let mut is_exact = Vec::with_capacity(dag.nodes.len());
        for node in &dag.nodes {
            is_exact.push(match node.form.step {
                Step::Column(position) => columns[position].is_exact() && columns[position].fails.is_empty(),
                Step::Iteration | Step::Rules(_) => false,
                // The batch may have rows that never get here, and for which the result would be of any size.
                Step::Apply(ref function) if function.may_explode() => false,
                _ => node.form.arguments.iter().all(|&argument| is_exact[argument]),
            });
        }
        let values = Batch::new(columns.iter().map(|column| column.low.clone()).collect(), rows);
        let exact = Frame::new(dag, &values, context.iteration, Kernels::Fast);
        let mut frame =
            BoundsFrame { dag, columns, rows, context, exact, is_exact, known: vec![None; dag.nodes.len()] };
        roots.iter().map(|&root| frame.node(root)).collect()
    }

    fn node(&mut self, id: NodeId) -> Bounds {
        if let Some(known) = &self.known[id] {
            return known.clone();
        }
        ensure_memory(0);
        let node = &self.dag.nodes[id];
        let bounds = if self.is_exact[id] { self.exactly(id) } else { self.compute(&node.form, node.is_total) };
        let bounds = bounds.filter(|_| self.exact.has_room());
        let bounds = bounds.unwrap_or_else(|| Bounds::anything(&node.form.data_type, self.rows, Mask::All));
        if node.is_shared {
            self.known[id] = Some(bounds.clone());
        }
        bounds
    }

    /// After an error, finds the call that fails, and for which rows. Whether those reach it is decided as for any bounds.
    fn exactly(&mut self, id: NodeId) -> Option<Bounds> {
        match self.exact.value(id) {
            Ok(values) => return Some(Bounds::exact(values)),
            Err(error) if error.is_of_workflow() => {}
            Err(_) => return None,
        }
        let node = &self.dag.nodes[id];
        if !matches!(node.form.step, Step::Apply(_))
            || node.form.arguments.iter().any(|&it| self.exact.value(it).is_err())
        {
            return self.compute(&node.form, node.is_total);
        }
        let outcome = self.exact.outcome(id).ok()?;
        let fails = Mask::new(BooleanBuffer::from_iter(outcome.errors.iter().map(Option::is_some)));
        Some(Bounds { fails, ..Bounds::exact(outcome.values) })
    }

    /// `None` if nothing is known, and any row may fail.
    fn compute(&mut self, form: &Form, is_total: bool) -> Option<Bounds> {
        match &form.step {
            Step::Column(position) => Some(self.columns[*position].clone()),
            Step::Literal(_) | Step::Last => unreachable!("these are exact"),
            Step::Iteration => {
                let end = |version: &i64| Column::constant((*version).into(), self.rows);
                Some(Bounds::between(end(self.context.versions.start()), end(self.context.versions.end()), Mask::None))
            }
            Step::And | Step::Or => {
                let (left, right) = (self.node(form.arguments[0]), self.node(form.arguments[1]));
                let are_conditions = [&left, &right].iter().all(|side| side.data_type() == &DataType::Boolean);
                are_conditions.then(|| logic::connect(form.step == Step::Or, &left, &right))
            }
            Step::Case => self.case(form),
            Step::Rules(site) => self.hits(site, form)?.result(site.function),
            Step::Apply(function) => self.apply(function, form, is_total),
            // A row that may fail stays one, though its error would be caught. So these matter only without an error.
            Step::Try | Step::InRow(_) => Some(self.node(form.arguments[0])),
            Step::ErrorOf(_) => {
                let no_message = Bounds::exact(Column::null(&form.data_type, self.rows));
                Some(Bounds { fails: self.node(form.arguments[0]).fails, ..no_message })
            }
            Step::Raise => {
                let (value, message) = (self.node(form.arguments[0]), self.node(form.arguments[1]));
                Some(Bounds { fails: value.fails.or(&message.fails).or(&message.surely_null().complement()), ..value })
            }
        }
    }

    fn case(&mut self, form: &Form) -> Option<Bounds> {
        let (otherwise, arms) = form.arguments.split_last()?;
        let mut result = self.node(*otherwise);
        for arm in arms.chunks(2).rev() {
            result = logic::select(&self.node(arm[0]), &self.node(arm[1]), &result, &form.data_type)?;
        }
        Some(result)
    }

    fn apply(&mut self, function: &Function, form: &Form, is_total: bool) -> Option<Bounds> {
        if let Function::Scalar(function) = function
            && let [list, rest @ ..] = &form.arguments[..]
            && let list @ Form { step: Step::Rules(site), .. } = &self.dag.nodes[*list].form
            && HitBounds::answers(function.name())
        {
            let rest = Vec::from_iter(rest.iter().map(|&argument| self.node(argument)));
            return self.hits(site, list)?.function(function.name(), &rest, &form.data_type);
        }
        let mut arguments: Vec<Bounds> = form.arguments.iter().map(|&argument| self.node(argument)).collect();
        let fails = any(&arguments, |argument| argument.fails.clone());
        let is_uniform = arguments.iter().all(Bounds::is_uniform);
        if is_uniform {
            arguments = arguments.iter().map(|argument| argument.repeated(1)).collect();
        }
        let is_square = *function == Function::Binary(Operator::Multiply)
            && form.arguments[0] == form.arguments[1]
            && (form.data_type.is_signed_integer() || form.data_type == DataType::Float64)
            && !arguments[0].is_exact();
        let call = Call { function, is_literal: &form.is_literal, data_type: &form.data_type };
        let result = is_square.then(|| arithmetic::square(&arguments[0])).flatten();
        let result = result.unwrap_or_else(|| functions::apply(&call, &arguments, is_total));
        let result = if is_uniform { result.repeated(self.rows) } else { result };
        Some(Bounds { fails: result.fails.or(&fails), ..result })
    }

    fn hits(&mut self, site: &RuleSite, form: &Form) -> Option<HitBounds<'_>> {
        let (context, rows) = (self.context, self.rows);
        let rules = context.rules.iter().find(|rules| rules.serves(site))?;
        let column = |&position: &usize| Some(self.node(form.arguments[site.argument(position)?]));
        Some(rules.hits(rules.columns().iter().map(column).collect::<Option<_>>()?, rows, context))
    }
}
