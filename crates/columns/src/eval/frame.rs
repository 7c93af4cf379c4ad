//! One evaluation of a graph of expressions over one batch.
//!
//! A guarded expression (the right of `AND` or `OR`, a part of `CASE`) may fail only for the rows that reach it. The
//! sure way is to evaluate it over just those rows, which costs a gather and a scatter. So the frame first
//! *speculates*: it evaluates all rows with the fast kernels alone, which cannot fail, and gives up at the first
//! function that they decline. A division by zero is only a *doubt* about its row, and the guard sees whether that
//! row counts.

use std::cell::LazyCell;

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::EvalError;
use baton_sandbox::Supervisor;

use super::{
    Context, Dag, Kernels, NodeId, RuleSite,
    attempt::Attempter,
    budget::Budget,
    dag::{Form, Step},
    effort::Effort,
};
use crate::{
    Batch, Column, Selection,
    column::{Question, Recall},
    fast::{self, Combinations, linear::Term},
    plain::{self, Attempt, Function},
    simd,
};

pub(crate) struct Frame<'a> {
    dag: &'a Dag,
    batch: &'a Batch,
    iteration: &'a dyn Context,
    kernels: Kernels,
    budget: Budget,
    is_speculating: bool,
    /// The rows for which the innermost speculation has no true value.
    doubts: Option<BooleanBuffer>,
    /// The values of shared nodes, each with the doubts that there were by then.
    known: Vec<Option<(Column, Option<Box<BooleanBuffer>>)>>,
    /// The nodes that have failed for some rows. A value and its error are asked for one after the other.
    attempts: Vec<(NodeId, Attempt)>,
}

/// Why a node has no value.
enum Stop {
    Failed(EvalError),
    /// Only while speculating.
    Declined,
}

impl Stop {
    fn into_error(self) -> EvalError {
        match self {
            Self::Failed(error) => error,
            Self::Declined => unreachable!("a guard takes over from the speculation that it began"),
        }
    }
}

impl From<EvalError> for Stop {
    fn from(error: EvalError) -> Self {
        Self::Failed(error)
    }
}

impl<'a> Frame<'a> {
    pub fn new(dag: &'a Dag, batch: &'a Batch, iteration: &'a dyn Context, kernels: Kernels) -> Self {
        let (known, budget) = (vec![None; dag.nodes.len()], Budget::begin(batch.rows()));
        Self {
            dag,
            batch,
            iteration,
            kernels,
            budget,
            is_speculating: false,
            doubts: None,
            known,
            attempts: Vec::new(),
        }
    }

    /// The value of `id` for every row.
    pub fn value(&mut self, id: NodeId) -> Result<Column, EvalError> {
        self.node(id).map_err(Stop::into_error)
    }

    /// The value or the error of `id` for every row.
    pub fn outcome(&mut self, id: NodeId) -> Result<Attempt, EvalError> {
        self.attempt(id).map_err(Stop::into_error)
    }

    /// Whether all that the thread has computed since the frame began is within an evaluation's budget.
    pub fn has_room(&self) -> bool {
        self.budget.check().is_ok()
    }

    /// Fails if its results have passed the budget.
    pub fn finish(self) -> Result<(), EvalError> {
        self.budget.check()
    }

    fn node(&mut self, id: NodeId) -> Result<Column, Stop> {
        if let Some((known, doubts)) = self.known[id].clone()
            && (self.is_speculating || doubts.is_none())
        {
            self.doubt(doubts.map(|doubts| *doubts));
            return Ok(known);
        }
        let node = &self.dag.nodes[id];
        let value = match &node.question {
            Some((column, question)) if self.kernels == Kernels::Fast => self.answer(&node.form, *column, question)?,
            _ if let Some(value) = node.effort.as_ref().and_then(|effort| self.by_combinations(id, effort)) => value,
            _ => self.compute(&node.form)?,
        };
        self.budget.check()?;
        if node.is_shared {
            self.know(id, &value);
        }
        Ok(value)
    }

    fn know(&mut self, id: NodeId, value: &Column) {
        self.known[id] = Some((value.clone(), self.doubts.clone().map(Box::new)));
    }

    /// Computes a node for each combination of its columns' values, if that pays and none fails.
    fn by_combinations(&self, id: NodeId, effort: &Effort) -> Option<Column> {
        let most = self.most_combinations().filter(|_| effort.is_notable())?;
        let position = |&node: &NodeId| match self.dag.nodes[node].form.step {
            Step::Column(position) => position,
            _ => unreachable!("an effort lists columns"),
        };
        let columns: Vec<Column> =
            effort.columns.iter().map(|node| self.batch.column(position(node)).clone()).collect();
        let result = &self.dag.nodes[id].form.data_type;
        let combinations =
            Combinations::of(&columns, most).filter(|found| effort.is_saved_by(found, &columns, result))?;
        let mut listed = vec![Column::null(&DataType::Null, combinations.count()); self.batch.columns().len()];
        effort.columns.iter().zip(combinations.list()).for_each(|(node, column)| listed[position(node)] = column);
        let listed = Batch::new(listed, combinations.count());
        let mut frame = Frame::new(self.dag, &listed, self.iteration, self.kernels);
        let results = Supervisor::speculate(|| frame.compute(&self.dag.nodes[id].form));
        Some(combinations.look_up(&results.ok()?))
    }

    /// Perhaps no row reaches what is speculated on, so little must be spent on it.
    fn most_combinations(&self) -> Option<usize> {
        let most = self.batch.rows() / if self.is_speculating && self.batch.rows() > 1024 { 32 } else { 4 };
        (self.kernels == Kernels::Fast && self.batch.rows() >= 128).then_some(most)
    }

    fn answer(&mut self, form: &Form, column: NodeId, question: &Question) -> Result<Column, Stop> {
        let column = self.node(column)?;
        match column.recall(question, self.iteration.version()) {
            Recall::Known(answer) => Ok(answer),
            Recall::Unwanted => self.compute(form),
            Recall::Welcome => {
                let answer = self.compute(form)?;
                if self.doubts.is_none() {
                    column.remember(question, &answer);
                }
                Ok(answer)
            }
            Recall::Wanted => {
                // Later versions repay even the plain path. Should a row fail, the guard finds out whether it counts.
                let speculation = (std::mem::replace(&mut self.is_speculating, false), self.doubts.take());
                let answer =
                    if speculation.0 { Supervisor::speculate(|| self.compute(form)) } else { self.compute(form) };
                (self.is_speculating, self.doubts) = speculation;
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
            Step::Try => Ok(self.attempt(form.arguments[0])?.values),
            Step::ErrorOf(origin) => Ok(self.attempt(form.arguments[0])?.messages(origin)),
            Step::InRow(names) => {
                let messages = self.node(form.arguments[0])?;
                if messages.nulls().is_some_and(|nulls| nulls.null_count() == rows) {
                    return Ok(messages);
                }
                let values = form.arguments[1..].iter().map(|&id| self.node(id)).collect::<Result<Vec<_>, _>>()?;
                Ok(super::failing_row::quote(&messages, names, &values)?)
            }
            Step::Raise => {
                Ok(Attempt::carried(self.node(form.arguments[0])?, &self.node(form.arguments[1])?)?.or_fail()?)
            }
        }
    }

    /// The outcome of `id` for each row, whether or not it fails for some.
    fn attempt(&mut self, id: NodeId) -> Result<Attempt, Stop> {
        self.stop_speculating()?;
        if let Some((_, known)) = self.attempts.iter().find(|(node, _)| *node == id) {
            return Ok(known.clone());
        }
        match self.node(id) {
            Err(Stop::Failed(error)) if error.is_of_workflow() => {}
            values => return values.map(Attempt::clean),
        }
        let attempter = Attempter { dag: self.dag, iteration: self.iteration, kernels: self.kernels };
        let attempt = attempter.after_failure(id, self.batch)?;
        self.attempts.push((id, attempt.clone()));
        Ok(attempt)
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
        if self.is_speculating
            && let Some((value, doubts)) = fast::divide_where_possible(&call, &arguments)
        {
            self.doubt(Some(doubts));
            return Ok(value);
        }
        if let Some(most) = self.most_combinations().filter(|_| !function.may_explode())
            && let Some(combinations) = Combinations::of(&arguments, most)
            && let Ok(results) = Supervisor::speculate(|| call.apply(&combinations.list(), combinations.count()))
        {
            return Ok(combinations.look_up(&results));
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
                self.know(id, value);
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
            let chosen = simd::and(&self.guarded(arm[0], || open.clone())?.true_rows(), &open);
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
        let rules = self.iteration.rules(site)?;
        let column = |&position: &usize| self.node(form.arguments[site.argument(position).expect("bound above")]);
        let scope = Batch::new(rules.columns().iter().map(column).collect::<Result<_, _>>()?, self.batch.rows());
        Ok(rules.apply(site.function, &scope, self.iteration, self.kernels)?)
    }

    /// The value of `id` for the `open` rows. No other row can fail, and each has some value of the right type.
    fn guarded(&mut self, id: NodeId, open: impl FnOnce() -> BooleanBuffer) -> Result<Column, Stop> {
        let open = LazyCell::new(open);
        if self.kernels == Kernels::Fast {
            let (was_speculating, outer) = (std::mem::replace(&mut self.is_speculating, true), self.doubts.take());
            let guess = self.node(id);
            self.is_speculating = was_speculating;
            let doubts = std::mem::replace(&mut self.doubts, outer).map(|doubts| &doubts & &*open);
            let doubts = doubts.filter(BooleanBuffer::has_true);
            if was_speculating {
                self.doubt(doubts);
                return guess;
            }
            if guess.is_ok() && doubts.is_none() {
                return guess;
            }
        }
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

    fn doubt(&mut self, rows: Option<BooleanBuffer>) {
        if let Some(rows) = rows {
            self.doubts = Some(self.doubts.as_ref().map_or_else(|| rows.clone(), |others| others | &rows));
        }
    }

    fn fast(&self, kernel: impl FnOnce() -> Option<Column>) -> Option<Column> {
        if self.kernels == Kernels::Fast { kernel() } else { None }
    }

    fn stop_speculating(&self) -> Result<(), Stop> {
        if self.is_speculating { Err(Stop::Declined) } else { Ok(()) }
    }
}
