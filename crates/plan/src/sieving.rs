//! Finds the scores that matter only where they reach a **bar**.
//!
//! Most workflows score every row by a rule set, compare the score with a cutoff, and look at it again only if the row
//! is flagged. A row that is sure to stay below every cutoff then need not be scored: any low number will do.

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator as Symbol;

use crate::{
    Expr, ExprKind, Join, JoinKind, Operator, Pipe, Plan, RuleCall, RuleFunction, Scope, Source, StageId,
    expr_tools::columns_of,
    rewrite::{both, inline},
};

/// How a projection or a filter can treat the rows whose score is below all of its bars.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sieving {
    /// The score is this call, whose arguments are bare columns,
    pub call: RuleCall,
    /// plus these, which are the same in every version. Each says whether it is subtracted.
    pub bonuses: Vec<(Expr, bool)>,
    /// `Int64` or `Float64`.
    pub score_type: DataType,
    /// All that the score is compared with, here or further on. There is at least one.
    pub bars: Vec<Bar>,
    /// The filters further on that keep some rows below the bar.
    pub exceptions: Vec<Exception>,
    /// The operator's expressions, with the score read from a column that follows the others.
    pub given_score: Vec<Expr>,
}

/// Numbers that a score is compared with.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bar {
    /// A position in [`crate::Stage::lookups`]. Without one, the bar reads no column.
    pub lookup: Option<usize>,
    /// Over the columns of that table.
    pub value: Expr,
}

/// Rows that are of interest though they reach no bar, such as those that were audited.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Exception {
    /// Over the operator's input. It cannot fail, and is the same in every version.
    pub condition: Expr,
    /// Whether they must have their true scores. Otherwise it is only quicker to keep them with the rows that do.
    pub needs_score: bool,
}

/// What is known of a column.
#[derive(Clone)]
enum Known {
    Nothing,
    /// It is this column of the prepared rows, as the sieved operator gets them.
    Fixed(usize),
    /// It is made from one row of a looked-up table.
    Looked(Bar),
    /// Likewise, or it is NULL for want of a row.
    Padded(Bar),
    Score,
    /// It is true only if the score reaches a bar.
    Flag,
}

impl Plan {
    /// For each of [`crate::Stage::operators`]. Only a prepared table is read often enough for it to pay.
    pub fn sievings(&self, id: StageId) -> Vec<Option<Sieving>> {
        let (stage, mut found) = (&self.stages[id], Vec::new());
        match stage.source {
            Source::Table(table) if (stage.scope, self.tables[table].scope) == (Scope::EachVersion, Scope::Once) => {
                let columns: Vec<_> = (0..self.tables[table].schema.fields().len()).map(Known::Fixed).collect();
                let is_join = |pipe: &&Pipe| matches!(pipe.operator, Operator::Join(..));
                let joins = stage.operators().into_iter().filter(is_join).collect();
                Tracker { plan: self, joins, bars: Vec::new(), exceptions: Vec::new() }.search(
                    &stage.pipes,
                    &columns,
                    &mut found,
                );
            }
            _ => found.resize(stage.operators().len(), None),
        }
        found
    }
}

/// Follows columns through a stage. Its methods give `None` once a score that reaches no bar could make a difference.
struct Tracker<'a> {
    plan: &'a Plan,
    joins: Vec<&'a Pipe>,
    bars: Vec<Bar>,
    exceptions: Vec<Exception>,
}

impl Tracker<'_> {
    fn search(&mut self, pipes: &[Pipe], input: &[Known], found: &mut Vec<Option<Sieving>>) {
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
        (self.bars, self.exceptions) = (Vec::new(), Vec::new());
        self.follow(pipe, &operator, &input)?;
        let (call, bonuses) = terms(&score)?;
        let (call, bars, exceptions) =
            (call.clone(), std::mem::take(&mut self.bars), std::mem::take(&mut self.exceptions));
        (!bars.is_empty()).then_some(Sieving {
            call,
            bonuses,
            score_type: score.data_type,
            bars,
            exceptions,
            given_score,
        })
    }

    /// Goes through an operator and all that reads it.
    fn follow(&mut self, pipe: &Pipe, operator: &Operator, input: &[Known]) -> Option<()> {
        let (bars, exceptions) = (self.bars.len(), self.exceptions.len());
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
            self.bars.truncate(bars);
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
                let bars = fields.map(|(at, field)| Bar { lookup, value: Expr::column(at, field.data_type().clone()) });
                self.joined(pipe, join, input, bars.collect())?
            }
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                let arguments = aggregation.calls.iter().flat_map(|call| &call.argument);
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

    fn joined(&mut self, pipe: &Pipe, join: &Join, left: &[Known], right: Vec<Bar>) -> Option<Option<Vec<Known>>> {
        join.keys.iter().try_for_each(|(key, _)| self.used(key, left))?;
        let pair: Vec<_> = left.iter().cloned().chain(right.iter().cloned().map(Known::Looked)).collect();
        let is_flag = join.condition.as_ref().map_or(Some(false), |test| self.keeps_only_flagged(test, &pair))?;
        let pad =
            |known: &Known| if let Known::Looked(bar) = known { Known::Padded(bar.clone()) } else { known.clone() };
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

    /// What follows a flag may read the score if none of it can fail: a row below the bar is dropped whatever it says.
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
        } else if let Some(bar) = bar(expr, input) {
            return Some(bar);
        }
        Some(match &expr.kind {
            ExprKind::Cast(value) if expr.data_type == DataType::Float64 => match self.value(value, input)? {
                Score => Score,
                _ => Nothing,
            },
            ExprKind::Binary(symbol, left, right) => {
                match (symbol, self.value(left, input)?, self.value(right, input)?) {
                    (Gt | GtEq, Score, Looked(bar) | Padded(bar)) | (Lt | LtEq, Looked(bar) | Padded(bar), Score) => {
                        self.bars.push(bar);
                        Flag
                    }
                    (Lt | LtEq, Score, Looked(bar) | Padded(bar)) | (Gt | GtEq, Looked(bar) | Padded(bar), Score) => {
                        self.bars.push(bar);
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

/// For a filter: a fixed condition that holds of every row which it keeps and which reaches no bar.
fn exception(operator: &Operator, input: &[Known]) -> Option<Expr> {
    let Operator::Filter(condition) = operator else { return None };
    let fixed = |part: &Expr| {
        let is_flag = |column: &usize| matches!(input[*column], Known::Flag);
        let (flags, others): (Vec<usize>, Vec<usize>) = columns_of([part]).into_iter().partition(is_flag);
        // The flag of such a row is false or NULL.
        let with_flag = |flag: Option<bool>| {
            let mut made = vec![Expr::literal(ScalarValue::Boolean(flag)); input.len()];
            for &column in &others {
                let Known::Fixed(at) = input[column] else { return None };
                made[column] = Expr::column(at, type_of(column, part));
            }
            Some(inline(part, &made))
        };
        let kind = ExprKind::Binary(Symbol::Or, with_flag(Some(false))?.into(), with_flag(None)?.into());
        (flags.len() <= 1 && !others.is_empty() && !part.depends_on_version())
            .then_some(Expr { kind, data_type: DataType::Boolean })
    };
    condition.conjuncts().into_iter().filter_map(fixed).reduce(both).filter(|_| !condition.can_fail())
}

fn type_of(column: usize, reader: &Expr) -> DataType {
    let mut found = DataType::Null;
    reader.visit(&mut |part| {
        if part.as_column() == Some(column) {
            found = part.data_type.clone();
        }
    });
    found
}

/// What an expression is, if it reads no more than one row of one looked-up table.
fn bar(expr: &Expr, input: &[Known]) -> Option<Known> {
    if let ExprKind::Cast(value) = &expr.kind
        && let Some(Known::Padded(bar)) = value.as_column().map(|column| &input[column])
    {
        let value = Expr { kind: ExprKind::Cast(bar.value.clone().into()), data_type: expr.data_type.clone() };
        return Some(Known::Padded(Bar { lookup: bar.lookup, value }));
    }
    let (mut lookup, mut made) = (None, vec![Expr::literal(false.into()); input.len()]);
    for column in columns_of([expr]) {
        let Known::Looked(bar) = &input[column] else { return None };
        if bar.lookup.zip(lookup).is_some_and(|(one, other)| one != other) {
            return None;
        }
        (lookup, made[column]) = (lookup.or(bar.lookup), bar.value.clone());
    }
    (!applies_rules(expr)).then(|| Known::Looked(Bar { lookup, value: inline(expr, &made) }))
}

/// The largest sum around the first call of `rule_score`.
fn first_score(expr: &Expr) -> Option<&Expr> {
    terms(expr).map(|_| expr).or_else(|| expr.children().into_iter().find_map(first_score))
}

fn terms(expr: &Expr) -> Option<(&RuleCall, Vec<(Expr, bool)>)> {
    let with = |score, bonus: &Expr, is_subtracted| {
        let (call, mut bonuses) = terms(score).filter(|_| !bonus.depends_on_version())?;
        bonuses.push((bonus.clone(), is_subtracted));
        Some((call, bonuses))
    };
    match &expr.kind {
        _ if !matches!(expr.data_type, DataType::Int64 | DataType::Float64) => None,
        ExprKind::Rules(call) if call.function == RuleFunction::Score && !call.is_newest => {
            call.arguments.iter().flatten().all(|argument| argument.as_column().is_some()).then_some((call, Vec::new()))
        }
        ExprKind::Cast(score) if expr.data_type == DataType::Float64 => terms(score),
        ExprKind::Binary(Symbol::Plus, left, right) => with(left, right, false).or_else(|| with(right, left, false)),
        ExprKind::Binary(Symbol::Minus, left, right) => with(left, right, true),
        _ => None,
    }
}

fn applies_rules(expr: &Expr) -> bool {
    expr.any(&|part| matches!(part.kind, ExprKind::Rules(_)))
}

fn unknown(pipe: &Pipe) -> Vec<Known> {
    vec![Known::Nothing; pipe.schema.fields().len()]
}
