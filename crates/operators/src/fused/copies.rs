//! Totals, ranks and the best of one row's pairs. An unrolled join has a **copy** of the row for each, so a group is one
//! field from each copy.

use arrow::datatypes::DataType;
use baton_functions::Decomposition;
use baton_plan::{AggregateCall, AggregateFunction};
use baton_vector::{Op, Value};

use super::{
    number::Number,
    recipe::Step,
    trace::{Cell, Field, Position, Tracer},
};

/// Ranking compares each copy with each other.
const MOST_RANKED: usize = 16;

/// One key of an order: its field in each copy, and whether it descends.
pub(super) type Key<'a> = (Vec<Field<'a>>, bool);

/// How the copies compare.
struct Order<'a> {
    /// For each copy its keys, none of which is NaN or NULL; and whether each descends.
    keys: Vec<Vec<Value<'a>>>,
    descending: Vec<bool>,
    /// The copies in the order that breaks all ties of those keys, if that is known.
    ties: Option<Vec<usize>>,
    /// Whether there are further keys.
    is_cut: bool,
}

impl<'a> Order<'a> {
    /// Whether the first keys come before the second, and whether they tie.
    fn compare(&self, one: &[Value<'a>], other: &[Value<'a>], never: Value<'a>) -> (Value<'a>, Value<'a>) {
        one.iter().zip(other).zip(&self.descending).fold((never, !never), |(before, ties), ((&x, &y), &descends)| {
            (before | ties & if descends { y.zip(Op::Less, x) } else { x.zip(Op::Less, y) }, ties & x.zip(Op::Equal, y))
        })
    }
}

impl<'a> Tracer<'a, '_, '_, '_> {
    fn order(&mut self, keys: &[Key<'a>], copies: usize, may_break_ties: bool) -> Option<Order<'a>> {
        let mut order = Order { keys: vec![Vec::new(); copies], descending: Vec::new(), ties: None, is_cut: false };
        for (fields, descends) in keys.iter().filter(|(fields, _)| fields.iter().any(|field| *field != fields[0])) {
            if let Cell::Entry(table, _) = fields[0].cell
                && fields.iter().enumerate().all(|(row, field)| field.cell == Cell::Entry(table, Position::Row(row)))
                && may_break_ties
                && self.step(Step::Ascends(table)) == 1
            {
                order.ties = Some((0..copies).map(|copy| if *descends { copies - 1 - copy } else { copy }).collect());
                break;
            }
            let Some(numbers) = self.numbers(fields).filter(|_| fields[0].data_type != DataType::Boolean) else {
                order.is_cut = true;
                break;
            };
            if numbers[0].range.is_none() {
                let all = numbers.iter().map(|number| number.value).reduce(|all, value| all + value)?;
                all.zip(Op::NotEqual, all).forbid();
            }
            order.keys.iter_mut().zip(numbers).for_each(|(keys, number)| keys.push(number.value));
            order.descending.push(*descends);
        }
        (!order.is_cut || !order.descending.is_empty()).then_some(order)
    }

    /// They must not be NULL.
    fn numbers(&mut self, fields: &[Field<'a>]) -> Option<Vec<Number<'a>>> {
        let numbers = fields.iter().map(|field| self.number(field)).collect::<Option<Vec<_>>>()?;
        numbers.iter().all(|number| number.is_never_null()).then_some(numbers)
    }

    /// The copies, each with the mask of the rows in which it is better than all before it. No row may have a tie.
    pub(super) fn best(&mut self, keys: &[Key<'a>], copies: usize) -> Option<Vec<(usize, Value<'a>)>> {
        let (order, never) = (self.order(keys, copies, true)?, self.builder.mask(false));
        let turns = order.ties.clone().unwrap_or_else(|| Vec::from_iter(0..copies));
        let (mut best, mut is_tied, mut masks) = (order.keys[turns[0]].clone(), never, vec![(turns[0], !never)]);
        for &copy in &turns[1..] {
            let (is_better, ties) = order.compare(&order.keys[copy], &best, never);
            best.iter_mut().zip(&order.keys[copy]).for_each(|(best, &own)| *best = is_better.select(own, *best));
            is_tied = is_tied.unless(is_better) | ties;
            masks.push((copy, is_better));
        }
        order.ties.is_none().then(|| is_tied.forbid());
        Some(masks)
    }

    /// The field of the [`Self::best`] copy.
    pub(super) fn pick(&mut self, fields: &[Field<'a>], best: &[(usize, Value<'a>)]) -> Option<Field<'a>> {
        let cell = match fields[0].cell {
            _ if fields.iter().all(|field| *field == fields[0]) => fields[0].cell,
            Cell::Entry(table, _) => {
                let position =
                    best.iter().try_fold(self.builder.word(0), |others, &(copy, is_better)| match fields[copy].cell {
                        Cell::Entry(own, Position::Row(row)) if own == table => {
                            Some(is_better.select(self.builder.word(row as u64), others))
                        }
                        _ => None,
                    });
                Cell::Entry(table, Position::Picked(position?))
            }
            _ => {
                let first = self.number(&fields[best[0].0])?;
                let pick = |others, &(copy, is_better): &(usize, _)| {
                    Some(self.number(&fields[copy])?.or_else(is_better, others))
                };
                Cell::Computed(best[1..].iter().try_fold(first, pick)?)
            }
        };
        Some(Field { cell, data_type: fields[0].data_type.clone() })
    }

    /// The `rank` of each copy; or its `row_number`, for which no row may have a tie.
    pub(super) fn ranks(&mut self, keys: &[Key<'a>], copies: usize, are_distinct: bool) -> Option<Vec<Number<'a>>> {
        let order = self.order(keys, copies, true).filter(|_| copies <= MOST_RANKED)?;
        let (turns, never) =
            (order.ties.clone().unwrap_or_else(|| Vec::from_iter(0..copies)), self.builder.mask(false));
        let mut ranks = vec![self.builder.float(1.0); copies];
        for (earlier, later) in (0..copies).flat_map(|later| (0..later).map(move |earlier| (earlier, later))) {
            let (earlier, later) = (turns[earlier], turns[later]);
            let (overtakes, ties) = order.compare(&order.keys[later], &order.keys[earlier], never);
            let ties = if order.ties.is_some() { never } else { ties };
            let ties = if are_distinct || order.is_cut { (ties.forbid(), never).1 } else { ties };
            ranks[earlier] = ranks[earlier] + (overtakes & 1.0);
            ranks[later] = ranks[later] + self.builder.float(1.0).unless(overtakes | ties);
        }
        Some(ranks.into_iter().map(|rank| Number::whole(rank, [1.0, copies as f64])).collect())
    }

    /// The result of `call`, given each argument's field in each copy.
    pub(super) fn total(
        &mut self,
        call: &AggregateCall,
        arguments: &[Vec<Field<'a>>],
        copies: usize,
    ) -> Option<Field<'a>> {
        let (function, data_type) = (call.function, Some(&call.data_type).filter(|_| !call.distinct)?);
        for field in arguments.iter().flatten().filter(|_| function == AggregateFunction::COUNT || arguments.len() > 1)
        {
            (!self.valid(field)?).forbid();
        }
        if let [values, keys] = arguments {
            let descends =
                [AggregateFunction::ARG_MIN, AggregateFunction::ARG_MAX].iter().position(|it| *it == function)? == 1;
            // Of two zeros, which tie here, one is the lesser.
            (values[0].data_type != DataType::Float64 || !matches!(values[0].cell, Cell::Entry(..))).then_some(())?;
            let best = self.best(&[(keys.clone(), descends), (values.clone(), false)], copies)?;
            return self.pick(values, &best).filter(|field| field.data_type == *data_type);
        }
        let count = Number::whole(self.builder.float(copies as f64), [copies as f64; 2]);
        let mut terms = || self.numbers(&arguments[0]).filter(|_| arguments[0][0].data_type == *data_type);
        let number = match (function.decomposition()?, data_type) {
            (Decomposition::Count, DataType::Int64) => count,
            (_, DataType::Boolean) => return None,
            (Decomposition::Sum, DataType::Float64) => Number::new(exact_sum(&terms()?)),
            (Decomposition::Mean, DataType::Float64) => Number::new(exact_sum(&terms()?)).over(count),
            (Decomposition::Sum, DataType::Int64) => {
                terms()?.into_iter().map(Some).reduce(|sum, term| sum?.arithmetic(Op::Add, term?, data_type))??
            }
            (Decomposition::Least, _) => terms()?.into_iter().reduce(|best, next| best.extreme(true, next))?,
            (Decomposition::Greatest, _) => terms()?.into_iter().reduce(|best, next| best.extreme(false, next))?,
            _ => return None,
        };
        Some(Field { cell: Cell::Computed(number), data_type: data_type.clone() })
    }
}

/// The rounded sum, and what the rounding took from it.
fn two_sum<'a>(a: Value<'a>, b: Value<'a>) -> (Value<'a>, Value<'a>) {
    let sum = a + b;
    let part = sum - a;
    (sum, (a - (sum - part)) + (b - part))
}

/// The float nearest to the exact sum. A row fails the guard if that is not finite, or if it is in doubt, which is rare.
fn exact_sum<'a>(terms: &[Number<'a>]) -> Value<'a> {
    let [first, second, others @ ..] = terms else { return terms[0].value + 0.0 };
    let ((mut high, mut low), mut losses) = (two_sum(first.value, second.value), Vec::new());
    for term in others {
        let (sum, error) = two_sum(high, term.value);
        let (errors, lost) = two_sum(low, error);
        (high, low) = (sum, errors);
        losses.push(lost);
    }
    let Some(lost) = losses.iter().copied().reduce(|all, lost| all + lost) else { return high + 0.0 };
    let size = losses[1..].iter().fold(losses[0].abs(), |all, lost| all + lost.abs());
    // The sum is `high + rest + error`, give or take the rounding of `lost`, which is less than `doubt`.
    let (high, low) = two_sum(high, low);
    let (rest, error) = two_sum(low, lost);
    let doubt = size * (losses.len() as f64 * f64::EPSILON);
    // Where `error` is sure of its sign, an odd last bit stands for it, and breaks a tie in the right direction.
    let is_inexact = error.zip(Op::NotEqual, 0.0);
    let odd =
        rest.zip(Op::SubtractInts, (rest ^ error).map(Op::SignBit) & is_inexact) | is_inexact & high.builder().word(1);
    let sum = high + odd;
    let margin = rest.abs().mul_add(4.0 * f64::EPSILON, doubt + doubt);
    let is_far_from_a_tie = (high + (rest + margin)).zip(Op::Equal, high + (rest - margin));
    let is_settled = doubt.zip(Op::Less, error.abs()) | size.zip(Op::Equal, 0.0);
    let is_sure = (is_far_from_a_tie | is_settled & (size * 256.0).zip(Op::AtMost, high.abs()))
        & sum.abs().zip(Op::AtMost, f64::MAX);
    (!is_sure).forbid();
    sum + 0.0
}
