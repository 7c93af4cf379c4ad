//! Computes a function once for each value that its argument can have: once in all for constants, and once for each
//! entry of a dictionary. Each thread remembers the results, since the next batch likely has the same dictionary.

use std::cell::RefCell;

use arrow::{array::Array, buffer::BooleanBuffer, datatypes::DataType};
use datafusion_common::ScalarValue;
use hashbrown::HashMap;

use super::{by_rows, choose};
use crate::{Column, Dictionary, Ints, Selection, Values, eval::Function, plain::Call};

/// What one thread may remember. Beyond it, it forgets everything.
const MEMORY_BYTES: usize = 2 << 20;

thread_local!(static MEMORY: RefCell<Memory> = RefCell::default());

#[derive(Default)]
struct Memory {
    /// `None` where the function fails for some entry. Whether a row has that entry is for the plain path to find.
    results: HashMap<Question, Option<Column>>,
    bytes: usize,
}

#[derive(PartialEq, Eq, Hash)]
struct Question {
    function: Function,
    is_literal: Vec<bool>,
    data_type: DataType,
    /// `None` in the place of the dictionary.
    arguments: Vec<Option<ScalarValue>>,
    /// Its id, and whether a NULL follows its entries.
    dictionary: Option<(u128, bool)>,
}

pub(super) fn apply(call: &Call, arguments: &[Column], rows: usize) -> Option<Column> {
    let mut varying = arguments.iter().filter(|argument| argument.as_constant().is_none());
    let column = match (varying.next(), varying.next()) {
        (None, _) => return Some(results(call, arguments, None)?.repeat(0, rows)),
        (Some(column), None) if column.data_type() == &DataType::Utf8 && *call.function != Function::IsNull => column,
        _ => return None,
    };
    let Values::Dictionary(codes, dictionary) = column.values() else { return None };
    let entries = dictionary.values().len();
    if entries > rows.max(256) {
        return None;
    }
    let results = results(call, arguments, Some((dictionary, column.nulls().is_some())))?;
    let positions = match column.nulls() {
        None => codes.clone(),
        Some(valid) => with_null_code(codes, valid.inner(), entries)?,
    };
    Some(results.take(&Selection::from_ints(positions, None)))
}

fn with_null_code(codes: &Ints, valid: &BooleanBuffer, null_code: usize) -> Option<Ints> {
    let null_code = Column::constant((null_code as i64).into(), codes.len());
    let codes = Column::from_ints(DataType::Int64, codes.clone(), None);
    choose(&[(codes, valid.clone()), (null_code, !valid)], &DataType::Int64)?.ints().cloned()
}

/// The function of each entry, and then of NULL if that is asked for; or of the constants alone.
fn results(call: &Call, arguments: &[Column], dictionary: Option<(&Dictionary, bool)>) -> Option<Column> {
    let question = Question {
        function: call.function.clone(),
        is_literal: call.is_literal.to_vec(),
        data_type: call.data_type.clone(),
        arguments: arguments.iter().map(|argument| argument.as_constant().cloned()).collect(),
        dictionary: dictionary.map(|(dictionary, has_null)| (dictionary.id(), has_null)),
    };
    if let Some(known) = MEMORY.with_borrow(|memory| memory.results.get(&question).cloned()) {
        return known;
    }
    let domain = dictionary.map(|(dictionary, has_null)| {
        let entries = Column::new(DataType::Utf8, Values::Text(dictionary.values().clone()), None);
        if has_null { Column::concat(&[entries, Column::null(&DataType::Utf8, 1)]) } else { entries }
    });
    let size = domain.as_ref().map_or(1, Column::rows);
    let argument =
        |value: &Option<ScalarValue>| value.clone().map(|value| Column::constant(value, size)).or(domain.clone());
    let arguments: Vec<Column> = question.arguments.iter().map(argument).collect::<Option<_>>()?;
    let results = by_rows(call, &arguments).or_else(|| call.apply(&arguments, size).ok()).map(|all| all.compact());
    let constants: usize = question.arguments.iter().flatten().map(ScalarValue::size).sum();
    MEMORY.with_borrow_mut(|memory| {
        if memory.bytes > MEMORY_BYTES {
            *memory = Memory::default();
        }
        memory.bytes += 512 + constants + results.as_ref().map_or(0, Column::bytes);
        memory.results.insert(question, results.clone());
    });
    results
}
