//! Evaluates an expression that fails for some rows, and finds out for which. Those get NULL and an error.
//!
//! An error passes through every operation, with two exceptions. `CASE` looks only at the branch that a row takes, and
//! either side of `AND` or `OR` can settle the result, whatever the other side is.
//!
//! This runs only after the ordinary evaluation has failed, so it is written for clarity and not for speed.

use std::sync::Arc;

use arrow::{array::AsArray, buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::EvalError;

use super::{
    Context, Dag, Frame, Kernels, NodeId, RuleSite,
    dag::{Form, Step},
};
use crate::{
    Batch, Column, fast,
    plain::{self, Attempt, Function, by_halves, failed_rows, first_errors},
};

/// The rows that an expression is evaluated for. Only a rule's predicate gets columns that hold errors.
struct Rows {
    columns: Vec<Attempt>,
    count: usize,
}

pub(super) struct Attempter<'a> {
    pub dag: &'a Dag,
    pub iteration: &'a dyn Context,
    pub kernels: Kernels,
}

impl Attempter<'_> {
    /// The outcome of a node that has failed for this batch. It fails only for what is not the workflow's fault.
    pub fn after_failure(&self, id: NodeId, batch: &Batch) -> Result<Attempt, EvalError> {
        let columns = batch.columns().iter().cloned().map(Attempt::clean).collect();
        self.by_parts(&self.dag.nodes[id].form, &Rows { columns, count: batch.rows() })
    }

    fn node(&self, id: NodeId, rows: &Rows) -> Result<Attempt, EvalError> {
        let form = &self.dag.nodes[id].form;
        if let Step::Column(position) = form.step {
            return Ok(rows.columns[position].clone());
        }
        if form.arguments.is_empty() || rows.columns.iter().all(|column| column.errors.is_empty()) {
            let batch = Batch::new(rows.columns.iter().map(|column| column.values.clone()).collect(), rows.count);
            match Frame::new(self.dag, &batch, self.iteration, self.kernels).value(id) {
                Err(error) if error.is_of_workflow() => {}
                values => return values.map(Attempt::clean),
            }
        }
        self.by_parts(form, rows)
    }

    fn by_parts(&self, form: &Form, rows: &Rows) -> Result<Attempt, EvalError> {
        let arguments = || form.arguments.iter().map(|&id| self.node(id, rows)).collect::<Result<Vec<_>, _>>();
        match &form.step {
            Step::And => self.logic(false, form, rows),
            Step::Or => self.logic(true, form, rows),
            Step::Case => self.case(form, rows),
            Step::Rules(site) => self.rules(site, form, rows),
            Step::Apply(function) => {
                strictly(arguments()?, rows.count, &form.data_type, |batch| apply(function, form, batch))
            }
            Step::Raise => Attempt::carried(
                self.node(form.arguments[0], rows)?.values,
                &self.node(form.arguments[1], rows)?.values,
            ),
            Step::Column(_)
            | Step::Literal(_)
            | Step::Iteration
            | Step::Last
            | Step::Try
            | Step::ErrorOf(_)
            | Step::InRow(_) => {
                unreachable!("it cannot fail")
            }
        }
    }

    /// The outcome for the `open` rows, and NULL for the others.
    fn guarded(&self, id: NodeId, rows: &Rows, open: &BooleanBuffer) -> Result<Attempt, EvalError> {
        match open.count_set_bits() {
            0 => Ok(Attempt::clean(Column::null(&self.dag.nodes[id].form.data_type, rows.count))),
            count if count == rows.count => self.node(id, rows),
            count => {
                let columns = rows.columns.iter().map(|column| column.filter(open)).collect();
                Ok(self.node(id, &Rows { columns, count })?.spread(open))
            }
        }
    }

    /// `AND`, which false settles, or `OR`, which true settles.
    fn logic(&self, settling: bool, form: &Form, rows: &Rows) -> Result<Attempt, EvalError> {
        let left = self.node(form.arguments[0], rows)?;
        let right = self.guarded(form.arguments[1], rows, &!&plain::rows_equal_to(&left.values, settling))?;
        let values = plain::logic(settling, &left.values, &right.values);
        let mut errors = first_errors([left.errors, right.errors], rows.count);
        plain::rows_equal_to(&values, settling).set_indices().for_each(|row| errors[row] = None);
        Ok(Attempt { values, errors })
    }

    fn case(&self, form: &Form, rows: &Rows) -> Result<Attempt, EvalError> {
        let (mut open, mut branches, mut errors) = (BooleanBuffer::new_set(rows.count), Vec::new(), Vec::new());
        for arm in form.arguments.chunks(2) {
            let mut chosen = open.clone();
            if let [condition, _] = arm {
                let condition = self.guarded(*condition, rows, &open)?;
                let failed = failed_rows(&condition.errors, rows.count);
                chosen = condition.values.true_rows();
                open = &open ^ &(&chosen | &failed);
                branches.push((Column::null(&form.data_type, rows.count), failed));
                errors.push(condition.errors);
            }
            let branch = self.guarded(arm[arm.len() - 1], rows, &chosen)?;
            branches.push((branch.values, chosen));
            errors.push(branch.errors);
        }
        branches.retain(|(_, chosen)| chosen.has_true());
        Ok(Attempt { values: plain::choose(&branches, &form.data_type)?, errors: first_errors(errors, rows.count) })
    }

    /// A rule set that cannot be read is an error for every row.
    fn rules(&self, site: &RuleSite, form: &Form, rows: &Rows) -> Result<Attempt, EvalError> {
        let rules = match self.iteration.rules(site) {
            Err(error) if error.is_of_workflow() => return Ok(all_failed(error, &form.data_type, rows.count)),
            rules => rules?,
        };
        let column = |&at: &usize| self.node(form.arguments[site.argument(at).expect("it is bound")], rows);
        let scope = Rows { columns: rules.columns().iter().map(column).collect::<Result<_, _>>()?, count: rows.count };
        let (dag, predicates) = rules.predicates();
        let mut hits = Vec::new();
        for (rule, &predicate) in predicates.iter().enumerate() {
            let mut hit = Attempter { dag, ..*self }.node(predicate, &scope)?;
            hit.errors
                .iter_mut()
                .flatten()
                .for_each(|error| *error = rules.blame(rule, EvalError::clone(error)).into());
            hits.push(hit);
        }
        strictly(hits, rows.count, &form.data_type, |hits| {
            by_halves(hits, &form.data_type, &|hits| {
                let true_rows = hits.columns().iter().map(Column::true_rows).collect();
                rules.combine(site.function, true_rows, hits.rows(), self.kernels)
            })
        })
    }
}

/// Applies an operation to the rows whose arguments have no error. The others keep their first.
fn strictly(
    arguments: Vec<Attempt>,
    rows: usize,
    data_type: &DataType,
    operation: impl FnOnce(&Batch) -> Result<Attempt, EvalError>,
) -> Result<Attempt, EvalError> {
    let (values, errors): (Vec<_>, Vec<_>) = arguments.into_iter().map(|it| (it.values, it.errors)).unzip();
    let errors = first_errors(errors, rows);
    let good = !&failed_rows(&errors, rows);
    if !good.has_true() {
        return Ok(Attempt { values: Column::null(data_type, rows), errors });
    }
    let results = operation(&Batch::new(values, rows).filter(&good))?.spread(&good);
    Ok(Attempt { values: results.values, errors: first_errors([errors, results.errors], rows) })
}

fn apply(function: &Function, form: &Form, arguments: &Batch) -> Result<Attempt, EvalError> {
    let call = plain::Call { function, is_literal: &form.is_literal, data_type: &form.data_type };
    let operation = |arguments: &Batch| call.apply(arguments.columns(), arguments.rows());
    // Division by zero is the commonest error, and its rows can be told without trying each.
    if let Some((values, zeros)) = fast::divide_where_possible(&call, arguments.columns()) {
        let failed = arguments.column(0).nulls().map_or(zeros.clone(), |nulls| nulls.inner() & &zeros);
        let error = failed.set_indices().next().and_then(|row| operation(&arguments.slice(row, 1)).err()).map(Arc::new);
        return Ok(Attempt { values, errors: failed.iter().map(|failed| error.clone().filter(|_| failed)).collect() });
    }
    if let Some(results) = call.attempt_in_sandbox(arguments).transpose()? {
        let messages = results.column(1).to_arrow()?;
        let error = |message: &str| Arc::new(EvalError::Invalid(message.into()));
        let errors = messages.as_string::<i32>().iter().map(|message| message.map(error)).collect();
        return Ok(Attempt { values: results.column(0).clone(), errors });
    }
    by_halves(arguments, &form.data_type, &operation)
}

fn all_failed(error: EvalError, data_type: &DataType, rows: usize) -> Attempt {
    Attempt { values: Column::null(data_type, rows), errors: vec![Some(error.into()); rows] }
}
