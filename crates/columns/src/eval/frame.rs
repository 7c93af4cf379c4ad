//! One evaluation of a graph of expressions over one batch.

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_plan::EvalError;

use super::{
    Dag, Function, Iteration, NodeId,
    dag::{Form, Step},
};
use crate::{Batch, Column, Selection, plain, rules::RuleSite};

pub(crate) struct Frame<'a> {
    dag: &'a Dag,
    batch: &'a Batch,
    iteration: &'a Iteration,
    /// The values of shared nodes.
    known: Vec<Option<Column>>,
}

impl<'a> Frame<'a> {
    pub fn new(dag: &'a Dag, batch: &'a Batch, iteration: &'a Iteration) -> Self {
        Self { dag, batch, iteration, known: vec![None; dag.nodes.len()] }
    }

    /// The value of `id` for every row.
    pub fn value(&mut self, id: NodeId) -> Result<Column, EvalError> {
        if let Some(known) = &self.known[id] {
            return Ok(known.clone());
        }
        let node = &self.dag.nodes[id];
        let value = self.compute(&node.form)?;
        if node.is_shared {
            self.known[id] = Some(value.clone());
        }
        Ok(value)
    }

    fn compute(&mut self, form: &Form) -> Result<Column, EvalError> {
        let rows = self.batch.rows();
        match &form.step {
            Step::Column(position) => Ok(self.batch.column(*position).clone()),
            _ if rows == 0 => Ok(Column::null(&form.data_type, 0)),
            Step::Literal(value) if value.is_null() => Ok(Column::null(&form.data_type, rows)),
            Step::Literal(value) => Ok(Column::constant(value.clone(), rows)),
            Step::Iteration => Ok(Column::constant((self.iteration.version() as i64).into(), rows)),
            Step::Last => Ok(Column::constant(self.iteration.is_last().into(), rows)),
            Step::And => self.logic(false, form),
            Step::Or => self.logic(true, form),
            Step::Case => self.case(form),
            Step::Rules(site) => self.rules(site, form),
            Step::Apply(function) => self.apply(function, form),
        }
    }

    fn apply(&mut self, function: &Function, form: &Form) -> Result<Column, EvalError> {
        let arguments = form.arguments.iter().map(|&argument| self.value(argument)).collect::<Result<Vec<_>, _>>()?;
        let is_literal: Vec<bool> =
            form.arguments.iter().map(|&argument| self.dag.nodes[argument].is_constant).collect();
        let call = plain::Call { function, is_literal: &is_literal, data_type: &form.data_type };
        let rows = self.batch.rows();
        if arguments.iter().all(|argument| argument.as_constant().is_some()) {
            let first: Vec<Column> = arguments.iter().map(|argument| argument.slice(0, 1)).collect();
            return Ok(call.apply(&first, 1)?.repeat(0, rows));
        }
        call.apply(&arguments, rows)
    }

    /// `AND`, which false settles, or `OR`, which true settles.
    fn logic(&mut self, settling: bool, form: &Form) -> Result<Column, EvalError> {
        let left = self.value(form.arguments[0])?;
        let right = self.guarded(form.arguments[1], &!&plain::rows_equal_to(&left, settling))?;
        Ok(plain::logic(settling, &left, &right))
    }

    fn case(&mut self, form: &Form) -> Result<Column, EvalError> {
        let (arms, otherwise) = form.arguments.split_at(form.arguments.len() - 1);
        let mut open = BooleanBuffer::new_set(self.batch.rows());
        let mut branches = Vec::new();
        for arm in arms.chunks(2) {
            let chosen = &self.guarded(arm[0], &open)?.true_rows() & &open;
            if chosen.has_true() {
                open = &open ^ &chosen;
                branches.push((self.guarded(arm[1], &chosen)?, chosen));
            }
        }
        if open.has_true() {
            branches.push((self.guarded(otherwise[0], &open)?, open));
        }
        plain::choose(&branches, &form.data_type)
    }

    fn rules(&mut self, site: &RuleSite, form: &Form) -> Result<Column, EvalError> {
        let rules = site.bind(self.iteration)?;
        let column = |&position: &usize| self.value(form.arguments[site.argument(position).expect("bound above")]);
        let scope = Batch::new(rules.columns().iter().map(column).collect::<Result<_, _>>()?, self.batch.rows());
        rules.apply(site.function, &scope, self.iteration)
    }

    /// The value of `id` for the `open` rows. No other row can fail, and each has some value of the right type.
    fn guarded(&mut self, id: NodeId, open: &BooleanBuffer) -> Result<Column, EvalError> {
        let data_type: &DataType = &self.dag.nodes[id].form.data_type;
        if !open.has_true() {
            return Ok(Column::null(data_type, self.batch.rows()));
        }
        if !open.has_false() || self.known[id].is_some() || matches!(self.dag.nodes[id].form.step, Step::Column(_)) {
            return self.value(id);
        }
        let value = Frame::new(self.dag, &self.batch.filter(open), self.iteration).value(id)?;
        let mut positions = vec![0; open.len()];
        open.set_indices().zip(0..).for_each(|(row, position)| positions[row] = position);
        Ok(value.take(&Selection::new(positions)))
    }
}
