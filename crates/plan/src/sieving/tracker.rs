//! Follows a score through the operators of a stage, and notes what it is compared with.

use arrow::datatypes::DataType;
use datafusion_expr::Operator as Symbol;

use super::{
    known::{Known, exception, threshold, unknown},
    score::{applies_rules, first_score, terms},
};
use crate::{Exception, Expr, ExprKind, Join, JoinKind, Operator, Pipe, Plan, Sieving, Threshold};

/// Its methods give `None` once a score that reaches no threshold could make a difference.
pub(super) struct Tracker<'a> {
    plan: &'a Plan,
    joins: Vec<&'a Pipe>,
    thresholds: Vec<Threshold>,
    exceptions: Vec<Exception>,
}

impl<'a> Tracker<'a> {
    /// `joins` are those of the stage, in order.
    pub fn new(plan: &'a Plan, joins: Vec<&'a Pipe>) -> Self {
        Self { plan, joins, thresholds: Vec::new(), exceptions: Vec::new() }
    }

    /// Adds an entry for each of `pipes` and all their readers.
    pub fn search(&mut self, pipes: &[Pipe], input: &[Known], found: &mut Vec<Option<Sieving>>) {
        for pipe in pipes {
            found.push(self.sieving(pipe, input));
            let output = self.output(pipe, &pipe.operator, input).flatten();
            self.search(&pipe.readers, &output.unwrap_or_else(|| unknown(pipe)), found);
        }
    }

    fn sieving(&mut self, pipe: &Pipe, input: &[Known]) -> Option<Sieving> {
        let mut operator = pipe.operator.clone();
        let exprs = match &mut operator {
            Operator::Project(exprs) => exprs,
            Operator::Filter(condition) => std::slice::from_mut(condition),
            _ => return None,
        };
        let score = exprs.iter().find_map(first_score)?.clone();
        for expr in &mut *exprs {
            expr.visit_mut(&mut |part| {
                if *part == score {
                    *part = Expr::column(input.len(), score.data_type.clone());
                }
            });
        }
        // Any other call would test every row all the same.
        if exprs.iter().any(applies_rules) {
            return None;
        }
        let given_score = exprs.to_vec();

        let here =
            |(at, known): (usize, &Known)| if let Known::Fixed(_) = known { Known::Fixed(at) } else { known.clone() };
        let input: Vec<_> = input.iter().enumerate().map(here).chain([Known::Score]).collect();
        (self.thresholds, self.exceptions) = (Vec::new(), Vec::new());
        self.follow(pipe, &operator, &input)?;
        let (call, bonuses) = terms(&score)?;
        let (call, thresholds, exceptions) =
            (call.clone(), std::mem::take(&mut self.thresholds), std::mem::take(&mut self.exceptions));
        (!thresholds.is_empty()).then_some(Sieving {
            call,
            bonuses,
            score_type: score.data_type,
            thresholds,
            exceptions,
            given_score,
        })
    }

    /// Goes through an operator and all that reads it.
    fn follow(&mut self, pipe: &Pipe, operator: &Operator, input: &[Known]) -> Option<()> {
        let (thresholds, exceptions) = (self.thresholds.len(), self.exceptions.len());
        let needs_score = match self.output(pipe, operator, input) {
            Some(None) => return Some(()),
            Some(Some(output)) => {
                let output = &output[..pipe.schema.fields().len()];
                pipe.readers.iter().any(|reader| self.follow(reader, &reader.operator, output).is_none())
            }
            None => true,
        };
        let Some(condition) = exception(operator, input) else { return (!needs_score).then_some(()) };
        if needs_score {
            self.thresholds.truncate(thresholds);
            self.exceptions.truncate(exceptions);
        }
        self.exceptions.push(Exception { condition, needs_score });
        Some(())
    }

    /// The columns that an operator gives. The inner `None` is for one whose rows have no score, or only true ones.
    fn output(&mut self, pipe: &Pipe, operator: &Operator, input: &[Known]) -> Option<Option<Vec<Known>>> {
        Some(match operator {
            Operator::Project(exprs) => Some(exprs.iter().map(|expr| self.value(expr, input)).collect::<Option<_>>()?),
            Operator::Filter(condition) => (!self.keeps_only_flagged(condition, input)?).then(|| input.to_vec()),
            Operator::Join(table, join) => {
                let lookup = self.joins.iter().position(|other| std::ptr::eq(*other, pipe));
                let fields = self.plan.tables[*table].schema.fields().iter().enumerate();
                let thresholds =
                    fields.map(|(at, field)| Threshold { lookup, value: Expr::column(at, field.data_type().clone()) });
                self.joined(pipe, join, input, thresholds.collect())?
            }
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                let arguments = aggregation.calls.iter().flat_map(|call| &call.arguments);
                aggregation.keys.iter().chain(arguments).try_for_each(|expr| self.used(expr, input))?;
                None
            }
            Operator::Unnest(_) | Operator::UnlessLast => {
                let kept =
                    |known: &Known| if let Known::Score | Known::Flag = known { known.clone() } else { Known::Nothing };
                Some(input.iter().map(kept).collect())
            }
            _ if input.iter().any(|known| matches!(known, Known::Score)) => return None,
            _ => None,
        })
    }

    fn joined(
        &mut self,
        pipe: &Pipe,
        join: &Join,
        left: &[Known],
        right: Vec<Threshold>,
    ) -> Option<Option<Vec<Known>>> {
        join.keys.iter().try_for_each(|(key, _)| self.used(key, left))?;
        let pair: Vec<_> = left.iter().cloned().chain(right.iter().cloned().map(Known::Looked)).collect();
        let is_flag = join.condition.as_ref().map_or(Some(false), |test| self.keeps_only_flagged(test, &pair))?;
        let pad = |known: &Known| {
            if let Known::Looked(threshold) = known { Known::Padded(threshold.clone()) } else { known.clone() }
        };
        Some(match join.kind {
            JoinKind::Inner | JoinKind::Semi if is_flag => None,
            JoinKind::Inner => Some(pair),
            JoinKind::Left => Some(left.iter().cloned().chain(right.into_iter().map(Known::Padded)).collect()),
            JoinKind::Right | JoinKind::Full => Some(pair.iter().map(pad).collect()),
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark => {
                Some(left.iter().cloned().chain(unknown(pipe).split_off(left.len())).collect())
            }
        })
    }

    /// What follows a flag may read the score if none of it can fail: a row below the threshold is dropped whatever it
    /// says.
    fn keeps_only_flagged(&mut self, condition: &Expr, input: &[Known]) -> Option<bool> {
        let (parts, mut is_flagged) = (condition.conjuncts(), false);
        for (at, part) in parts.iter().enumerate() {
            if is_flagged && !parts[at..].iter().any(|part| part.can_fail()) {
                break;
            }
            is_flagged |= matches!(self.value(part, input)?, Known::Flag);
        }
        Some(is_flagged)
    }

    /// For a value that must be the true one.
    fn used(&mut self, expr: &Expr, input: &[Known]) -> Option<()> {
        (!matches!(self.value(expr, input)?, Known::Score)).then_some(())
    }

    fn value(&mut self, expr: &Expr, input: &[Known]) -> Option<Known> {
        use {Known::*, Symbol::*};
        if let Some(column) = expr.as_column() {
            return Some(input[column].clone());
        } else if let Some(threshold) = threshold(expr, input) {
            return Some(threshold);
        }
        Some(match &expr.kind {
            ExprKind::Cast(value) if expr.data_type == DataType::Float64 => match self.value(value, input)? {
                Score => Score,
                _ => Nothing,
            },
            ExprKind::Binary(symbol, left, right) => {
                match (symbol, self.value(left, input)?, self.value(right, input)?) {
                    (Gt | GtEq, Score, Looked(threshold) | Padded(threshold))
                    | (Lt | LtEq, Looked(threshold) | Padded(threshold), Score) => {
                        self.thresholds.push(threshold);
                        Flag
                    }
                    (Lt | LtEq, Score, Looked(threshold) | Padded(threshold))
                    | (Gt | GtEq, Looked(threshold) | Padded(threshold), Score) => {
                        self.thresholds.push(threshold);
                        Nothing
                    }
                    (_, Score, _) | (_, _, Score) => return None,
                    (And, Flag, _) | (And, _, Flag) | (Or, Flag, Flag) => Flag,
                    _ => Nothing,
                }
            }
            ExprKind::Case(arms, otherwise) => {
                for (condition, then) in arms {
                    if !matches!(self.value(condition, input)?, Flag) {
                        self.used(then, input)?;
                    }
                }
                self.used(otherwise, input)?;
                Nothing
            }
            _ => {
                expr.children().into_iter().try_for_each(|child| self.used(child, input))?;
                Nothing
            }
        })
    }
}
