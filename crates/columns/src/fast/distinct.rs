//! Computes a function once for each value that its argument can have: once in all for constants, and once for each
//! entry of a dictionary, or each combination of a few dictionaries and small integers that makes a text. Each thread
//! remembers the results, since the next batch likely has the same dictionary.

use std::cell::RefCell;

use arrow::{array::Array, buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::{Constant, EvalError};
use baton_sandbox::Supervisor;
use datafusion_common::ScalarValue;
use hashbrown::HashMap;

use super::{by_rows, choose};
use crate::{
    BATCH_ROWS, Column, Ints, Selection, Values,
    plain::{Call, Function},
};

/// What one thread may remember. Beyond it, it forgets everything.
const MEMORY_BYTES: usize = 2 << 20;
/// A prepared column has one dictionary for all its batches, which is often larger than what a filter leaves of one.
const MOST_ENTRIES: usize = BATCH_ROWS;
/// So few values are computed as soon as any row asks.
const FEW_VALUES: usize = 256;

thread_local!(static MEMORY: RefCell<Memory> = RefCell::default());

#[derive(Default)]
struct Memory {
    /// `None` where the function fails for some entry. Whether a row has that entry is for the plain path to find.
    results: HashMap<Question, Option<Column>>,
    /// How many rows have asked for results that are not there. They are computed once that is as many as they have.
    asked: HashMap<Question, usize>,
    bytes: usize,
}

impl Memory {
    fn make_room(&mut self, bytes: usize) {
        if self.bytes > MEMORY_BYTES {
            *self = Self::default();
        }
        self.bytes += bytes;
    }

    /// Counts `rows` more that have asked, and gives the question back if that is enough.
    fn repays(&mut self, question: Question, rows: usize, values: usize, bytes: usize) -> Option<Question> {
        let earlier = self.asked.remove(&question);
        let rows = rows + earlier.unwrap_or(0);
        if rows + 1 >= values {
            return Some(question);
        }
        self.make_room(if earlier.is_none() { bytes } else { 0 });
        self.asked.insert(question, rows);
        None
    }
}

/// A whole [`Call`] with its arguments. The thread's memory outlives runs, so whatever is left out here would give one
/// run another's results.
#[derive(PartialEq, Eq, Hash)]
struct Question {
    function: Function,
    is_literal: Vec<bool>,
    data_type: DataType,
    arguments: Vec<(DataType, Argument)>,
}

#[derive(PartialEq, Eq, Hash)]
enum Argument {
    Constant(Constant),
    /// A dictionary's id, and whether a NULL follows its entries.
    Entries(u128, bool),
    /// So many integers, from zero up.
    Integers(usize),
}

pub(super) fn apply(call: &Call, arguments: &[Column], rows: usize) -> Option<Column> {
    let varying: Vec<&Column> = arguments.iter().filter(|argument| argument.as_constant().is_none()).collect();
    let most_values = match varying[..] {
        [] => return Some(results(call, arguments, 1, rows)?.repeat(0, rows)),
        [column] if column.data_type() == &DataType::Utf8 && *call.function != Function::IsNull => {
            MOST_ENTRIES.max(rows) + 1
        }
        _ if call.function.may_explode() => return None,
        // Making a text is slow enough to repay the look-up.
        _ if call.data_type == &DataType::Utf8 => (rows / 2).max(64),
        _ => return None,
    };
    let combine = |count: usize, column: &&Column| Some(count * value_count(column)?).filter(|&all| all <= most_values);
    let results = results(call, arguments, varying.iter().try_fold(1, combine)?, rows)?;
    let mut positions = codes(varying[0])?;
    for column in &varying[1..] {
        let (count, low) = (value_count(column)? as i32, codes(column)?.to_buffer::<i32>());
        positions = Ints::new(Vec::from_iter(
            positions.to_buffer::<i32>().iter().zip(&low).map(|(high, low)| high * count + low),
        ));
    }
    Some(results.take(&Selection::from_ints(positions, None)))
}

/// How many values a column may have, if they can be listed.
fn value_count(column: &Column) -> Option<usize> {
    match column.values() {
        Values::Dictionary(_, dictionary) => Some(dictionary.values().len() + usize::from(column.nulls().is_some())),
        // The next batch's bounds are likely to round to the same.
        Values::Int(ints) if column.data_type().is_integer() && column.nulls().is_none() && ints.min() >= 0 => {
            Some((usize::from(u16::try_from(ints.max()).ok()?) + 1).next_power_of_two())
        }
        _ => None,
    }
}

/// Each row's place among those values.
fn codes(column: &Column) -> Option<Ints> {
    match (column.values(), column.nulls()) {
        (Values::Dictionary(codes, dictionary), Some(valid)) => {
            with_null_code(codes, valid.inner(), dictionary.values().len())
        }
        (Values::Dictionary(codes, _) | Values::Int(codes), None) => Some(codes.clone()),
        _ => None,
    }
}

/// Those values.
fn domain(column: &Column) -> Option<Column> {
    let Values::Dictionary(_, dictionary) = column.values() else {
        let integers = Ints::new(Vec::from_iter(0..value_count(column)? as i32));
        return Some(Column::from_ints(column.data_type().clone(), integers, None));
    };
    let entries = Column::new(DataType::Utf8, Values::Text(dictionary.values().clone()), None);
    Some(if column.nulls().is_some() { Column::concat(&[entries, Column::null(&DataType::Utf8, 1)]) } else { entries })
}

fn with_null_code(codes: &Ints, valid: &BooleanBuffer, null_code: usize) -> Option<Ints> {
    let null_code = Column::constant((null_code as i64).into(), codes.len());
    let codes = Column::from_ints(DataType::Int64, codes.clone(), None);
    choose(&[(codes, valid.clone()), (null_code, !valid)], &DataType::Int64)?.ints().cloned()
}

/// The function of each of the `size` combinations of its arguments' values, in which the last changes fastest.
fn results(call: &Call, arguments: &[Column], size: usize, rows: usize) -> Option<Column> {
    let describe = |column: &Column| match column.as_constant() {
        Some(value) => Some(Argument::Constant(Constant::new(value))),
        None if let Values::Dictionary(_, texts) = column.values() => {
            Some(Argument::Entries(texts.id(), column.nulls().is_some()))
        }
        None => Some(Argument::Integers(value_count(column)?)),
    };
    let typed = |column: &Column| Some((column.data_type().clone(), describe(column)?));
    let Call { function, is_literal, data_type } = *call;
    let question = Question {
        function: function.clone(),
        is_literal: is_literal.to_vec(),
        data_type: data_type.clone(),
        arguments: arguments.iter().map(typed).collect::<Option<_>>()?,
    };
    if let Some(known) = MEMORY.with_borrow(|memory| memory.results.get(&question).cloned()) {
        return known;
    }
    let bytes = 512 + arguments.iter().filter_map(Column::as_constant).map(ScalarValue::size).sum::<usize>();
    let question = MEMORY.with_borrow_mut(|memory| memory.repays(question, rows.max(FEW_VALUES), size, bytes))?;
    let mut stride = size;
    let spread = |column: &Column| match column.as_constant() {
        Some(value) => Some(Column::constant(value.clone(), size)),
        None => {
            let values = domain(column)?;
            stride /= values.rows();
            let order = (0..size).map(|row| (row / stride % values.rows()) as u32);
            Some(if values.rows() == size { values } else { values.take(&Selection::new(order.collect())) })
        }
    };
    let arguments: Vec<Column> = arguments.iter().map(spread).collect::<Option<_>>()?;
    let results = by_rows(call, &arguments).map_or_else(|| Supervisor::speculate(|| call.apply(&arguments, size)), Ok);
    if let Err(EvalError::Halted(_) | EvalError::Interrupted(_)) = results {
        // That says something about this run, and nothing about the entries.
        return None;
    }
    let results = results.ok().map(|all| all.compact());
    MEMORY.with_borrow_mut(|memory| {
        memory.make_room(bytes + results.as_ref().map_or(0, Column::bytes));
        memory.results.insert(question, results.clone());
    });
    results
}
