//! One evaluation of a graph of expressions over one batch.
//!
//! A guarded expression (the right of `AND` or `OR`, a part of `CASE`) may fail only for the rows that reach it. The
//! sure way is to evaluate it over just those rows, which costs a gather and a scatter. So the frame first
//! *speculates*: it evaluates all rows with the fast kernels alone, which cannot fail, and gives up at the first
//! function that they decline.

use arrow::buffer::BooleanBuffer;
use baton_plan::EvalError;

use super::{
    Dag, Function, Iteration, Kernels, NodeId,
    dag::{Form, Step},
};
use crate::{
    Batch, Column, Selection,
    column::{Question, Recall},
    fast::{self, linear::Term},
    plain,
    rules::RuleSite,
};

pub(crate) struct Frame<'a> {
    dag: &'a Dag,
    batch: &'a Batch,
    iteration: &'a Iteration,
    kernels: Kernels,
    is_speculating: bool,
    /// The values of shared nodes.
    known: Vec<Option<Column>>,
}

/// Why a node has no value.
enum Stop {
    Failed(EvalError),
    /// Only while speculating.
    Declined,
}

impl From<EvalError> for Stop {
    fn from(error: EvalError) -> Self {
        Self::Failed(error)
    }
}

impl<'a> Frame<'a> {
    pub fn new(dag: &'a Dag, batch: &'a Batch, iteration: &'a Iteration, kernels: Kernels) -> Self {
        Self { dag, batch, iteration, kernels, is_speculating: false, known: vec![None; dag.nodes.len()] }
    }

    /// The value of `id` for every row.
    pub fn value(&mut self, id: NodeId) -> Result<Column, EvalError> {
        self.node(id).map_err(|stop| match stop {
            Stop::Failed(error) => error,
            Stop::Declined => unreachable!("a guard takes over from the speculation that it began"),
        })
    }

    fn node(&mut self, id: NodeId) -> Result<Column, Stop> {
        if let Some(known) = &self.known[id] {
            return Ok(known.clone());
        }
        let node = &self.dag.nodes[id];
        let value = match &node.question {
            Some((column, question)) if self.kernels == Kernels::Fast => self.answer(&node.form, *column, question)?,
            _ => self.compute(&node.form)?,
        };
        if node.is_shared {
            self.known[id] = Some(value.clone());
        }
        Ok(value)
    }

    fn answer(&mut self, form: &Form, column: NodeId, question: &Question) -> Result<Column, Stop> {
        let column = self.node(column)?;
        match column.recall(question, self.iteration.version()) {
            Recall::Known(answer) => Ok(answer),
            Recall::Unwanted => self.compute(form),
            Recall::Wanted => {
                // Later versions repay even the plain path. Should a row fail, the guard finds out whether it counts.
                let was_speculating = std::mem::replace(&mut self.is_speculating, false);
                let answer = self.compute(form);
                self.is_speculating = was_speculating;
                answer.inspect(|answer| column.remember(question, answer))
            }
        }
    }

    fn compute(&mut self, form: &Form) -> Result<Column, Stop> {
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

    fn apply(&mut self, function: &Function, form: &Form) -> Result<Column, Stop> {
        if self.kernels == Kernels::Fast
            && let Some(terms) = self.dag.terms(form)
            && let Some(sum) = self.sum(&terms, form)?
        {
            return Ok(sum);
        }
        let arguments = form.arguments.iter().map(|&argument| self.node(argument)).collect::<Result<Vec<_>, _>>()?;
        let call = plain::Call { function, is_literal: &form.is_literal, data_type: &form.data_type };
        let rows = self.batch.rows();
        if let Some(value) = self.fast(|| fast::apply(&call, &arguments, rows, self.is_speculating)) {
            return Ok(value);
        }
        self.stop_speculating()?;
        Ok(call.apply(&arguments, rows)?)
    }

    fn sum(&mut self, terms: &[Term<NodeId>], form: &Form) -> Result<Option<Column>, Stop> {
        let mut values = Vec::with_capacity(terms.len());
        for &Term { is_subtracted, factors: (first, second) } in terms {
            let factors = (self.node(first)?, second.map(|second| self.node(second)).transpose()?);
            values.push(Term { is_subtracted, factors });
        }
        let sum = fast::linear::sum(&values, &form.data_type);
        if sum.is_none() {
            // The sum is now done step by step, which must not compute the factors again.
            for (&id, value) in terms.iter().flat_map(Term::factors).zip(values.iter().flat_map(Term::factors)) {
                self.known[id] = Some(value.clone());
            }
        }
        Ok(sum)
    }

    /// `AND`, which false settles, or `OR`, which true settles.
    fn logic(&mut self, settling: bool, form: &Form) -> Result<Column, Stop> {
        let left = self.node(form.arguments[0])?;
        let open = || !&plain::rows_equal_to(&left, settling);
        let is_settled = match left.bools() {
            Some(bools) if left.nulls().is_none() => !if settling { bools.has_false() } else { bools.has_true() },
            _ => false,
        };
        if is_settled {
            return Ok(left);
        }
        let right = self.guarded(form.arguments[1], open)?;
        Ok(self.fast(|| fast::logic(settling, &left, &right)).unwrap_or_else(|| plain::logic(settling, &left, &right)))
    }

    fn case(&mut self, form: &Form) -> Result<Column, Stop> {
        let (arms, otherwise) = form.arguments.split_at(form.arguments.len() - 1);
        let mut open = BooleanBuffer::new_set(self.batch.rows());
        let mut branches = Vec::new();
        for arm in arms.chunks(2) {
            let chosen = &self.guarded(arm[0], || open.clone())?.true_rows() & &open;
            if chosen.has_true() {
                open = &open ^ &chosen;
                branches.push((self.guarded(arm[1], || chosen.clone())?, chosen));
            }
            if !open.has_true() {
                break;
            }
        }
        if open.has_true() {
            branches.push((self.guarded(otherwise[0], || open.clone())?, open));
        }
        match self.fast(|| fast::choose(&branches, &form.data_type)) {
            Some(value) => Ok(value),
            None => Ok(plain::choose(&branches, &form.data_type)?),
        }
    }

    fn rules(&mut self, site: &RuleSite, form: &Form) -> Result<Column, Stop> {
        self.stop_speculating()?;
        let rules = site.bind(self.iteration)?;
        let column = |&position: &usize| self.node(form.arguments[site.argument(position).expect("bound above")]);
        let scope = Batch::new(rules.columns().iter().map(column).collect::<Result<_, _>>()?, self.batch.rows());
        Ok(rules.apply(site.function, &scope, self.iteration, self.kernels)?)
    }

    /// The value of `id` for the `open` rows. No other row can fail, and each has some value of the right type.
    fn guarded(&mut self, id: NodeId, open: impl FnOnce() -> BooleanBuffer) -> Result<Column, Stop> {
        if self.is_speculating {
            return self.node(id);
        }
        if self.kernels == Kernels::Fast {
            self.is_speculating = true;
            let guess = self.node(id);
            self.is_speculating = false;
            if let Ok(value) = guess {
                return Ok(value);
            }
        }
        let open = open();
        if !open.has_true() {
            return Ok(Column::null(&self.dag.nodes[id].form.data_type, open.len()));
        }
        if !open.has_false() {
            return self.node(id);
        }
        let value = Frame::new(self.dag, &self.batch.filter(&open), self.iteration, self.kernels).node(id)?;
        let mut positions = vec![0; open.len()];
        open.set_indices().zip(0..).for_each(|(row, position)| positions[row] = position);
        Ok(value.take(&Selection::new(positions)))
    }

    fn fast(&self, kernel: impl FnOnce() -> Option<Column>) -> Option<Column> {
        if self.kernels == Kernels::Fast { kernel() } else { None }
    }

    fn stop_speculating(&self) -> Result<(), Stop> {
        if self.is_speculating { Err(Stop::Declined) } else { Ok(()) }
    }
}
