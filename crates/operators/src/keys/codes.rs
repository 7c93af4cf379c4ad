//! A key with few possible values, as one small number for each row. Work on the key is then done once for each
//! possible value, and a row costs only an index into an array.

use std::sync::Arc;

use arrow::{
    array::Array,
    buffer::{BooleanBuffer, NullBuffer},
};
use baton_columns::{Column, Int, Ints, Selection, Values, simd, with_ints};
use baton_functions::ordering::bools_as_ints;

/// Codes pay only if each can expect this many rows.
const ROWS_PER_CODE: usize = 4;
/// A tally is found by subtraction only if a filter has dropped at most one row in so many.
const ROWS_PER_DROPPED_ROW: usize = 8;

/// The key of each row of one batch. Two codes may stand for the same key, and a code need not be used.
pub(crate) struct Codes {
    /// All are in `0..count`.
    pub codes: Ints,
    pub count: usize,
    /// The most significant first.
    digits: Vec<Digit>,
    /// The column whose slots the codes are, if they are just that.
    source: Option<Column>,
}

/// Some of a key's columns, with one row for each value of the digit; and one more value for NULL, if there is any.
struct Digit {
    columns: Vec<Column>,
    values: usize,
    has_null: bool,
}

impl Codes {
    /// The codes of a key with at least one column, if it has few enough possible values.
    pub fn of(key: &[Column], rows: usize) -> Option<Self> {
        let most = (rows / ROWS_PER_CODE).min(i16::MAX as usize);
        if let Some(codes) = Self::of_selection(key, most) {
            return Some(codes);
        }
        let ranges = key.iter().map(|column| slot_range(column, most)).collect::<Option<Vec<_>>>()?;
        let radices =
            key.iter().zip(&ranges).map(|(column, (_, values))| values + usize::from(column.nulls().is_some()));
        let count =
            radices.clone().try_fold(1, |count: usize, radix| Some(count * radix).filter(|&count| count <= most))?;
        let digits =
            key.iter().zip(&ranges).map(|(column, &(first, values))| Digit::new(column, first, values)).collect();
        if let ([column], [(0, _)], None) = (key, &ranges[..], key[0].nulls())
            && let Values::Int(slots) | Values::Dictionary(slots, _) = column.values()
        {
            return Some(Self { codes: slots.clone(), count, digits, source: Some(column.clone()) });
        }
        let mut codes = vec![0i16; rows];
        for ((column, &(first, _)), radix) in key.iter().zip(&ranges).zip(radices) {
            append_digit(&mut codes, column, first, radix as i16);
        }
        Some(Self { codes: Ints::bounded(codes, 0, count as i64 - 1), count, digits, source: None })
    }

    /// After a join, a key's columns are often one unread selection of a few rows, whose positions can serve.
    fn of_selection(key: &[Column], most: usize) -> Option<Self> {
        let taken = key.iter().map(Column::as_unread_take).collect::<Option<Vec<_>>>()?;
        let (from, selection) = (taken[0].0, super::shared_selection(key)?);
        let (first, last) = (selection.positions().min(), selection.positions().max().min(from.rows() as i64 - 1));
        let count = usize::try_from(last - first + 1).ok().filter(|count| (1..=most).contains(count) && first >= 0)?;
        let codes = match first {
            0 if last == selection.positions().max() => selection.positions().clone(),
            _ => with_ints!(selection.positions(), |positions| {
                Ints::bounded(simd::map(positions, move |at| (at.wide() - first) as i16), 0, last - first)
            }),
        };
        let columns = taken.iter().map(|(from, _)| from.slice(first as usize, count)).collect();
        Some(Self { codes, count, digits: vec![Digit { columns, values: count, has_null: false }], source: None })
    }

    /// How many rows have each code. A prepared column is counted only once, for all versions.
    pub fn tally(&self) -> Arc<[u32]> {
        let tally = || tally(&self.codes, self.count);
        self.source.as_ref().map_or_else(tally, |column| {
            column.tally(|| self.tally_by_difference(column).unwrap_or_else(tally)).clone()
        })
    }

    /// Where a filter has dropped few rows, the tally of all rows, which may be known, less that of the dropped ones.
    fn tally_by_difference(&self, source: &Column) -> Option<Arc<[u32]>> {
        let (all, kept) = source.as_filtered()?;
        (ROWS_PER_DROPPED_ROW * (all.rows() - source.rows()) <= all.rows()).then_some(())?;
        let all = Self::of(std::slice::from_ref(all), all.rows());
        let all = all.filter(|all| all.source.is_some() && all.count == self.count)?;
        let mut counts = all.tally().to_vec();
        with_ints!(all.codes, |codes| (!kept).set_indices().for_each(|row| counts[codes[row].wide() as usize] -= 1));
        Some(counts.into())
    }

    /// The codes that some row has, given the tally.
    pub fn used(tally: &[u32]) -> Vec<u32> {
        simd::bits(tally, |rows| rows > 0).set_indices_u32().collect()
    }

    /// The key that each of these codes stands for.
    pub fn keys(&self, codes: &[u32]) -> Vec<Column> {
        let (mut keys, mut stride) = (Vec::new(), self.count as u32);
        for Digit { columns, values, has_null } in &self.digits {
            let radix = *values as u32 + u32::from(*has_null);
            stride /= radix;
            let digits: Vec<u32> = match self.digits.len() {
                1 => codes.to_vec(),
                _ => codes.iter().map(|code| code / stride % radix).collect(),
            };
            let nulls = has_null.then(|| NullBuffer::new(simd::bits(&digits, move |digit| digit != radix - 1)));
            let selection = Selection::with_nulls(digits, nulls);
            keys.extend(columns.iter().map(|column| column.take(&selection)));
        }
        keys
    }
}

/// At most how many values a column has, if they can be listed.
pub(crate) fn possible_values(column: &Column) -> Option<usize> {
    Some(slot_range(column, i32::MAX as usize)?.1 + usize::from(column.nulls().is_some()))
}

/// The least slot that a column may have, or zero if that is near, and how many there are from there.
fn slot_range(column: &Column, most: usize) -> Option<(i64, usize)> {
    match column.values() {
        Values::Bool(_) => Some((0, 2)),
        Values::Dictionary(codes, texts) if codes.min() < 0 || codes.max() >= texts.values().len() as i64 => None,
        Values::Int(slots) | Values::Dictionary(slots, _) => {
            let span = usize::try_from(slots.max().abs_diff(slots.min())).ok().filter(|&span| span < most)?;
            let first = if (0..=span as i64 / 4 + 1).contains(&slots.min()) { 0 } else { slots.min() };
            Some((first, (slots.max() - first) as usize + 1))
        }
        _ => None,
    }
}

impl Digit {
    fn new(column: &Column, first: i64, count: usize) -> Self {
        let slots = || Ints::new((0..count as i64).map(|at| first + at).collect::<Vec<_>>());
        let values = match column.values() {
            Values::Int(_) => Values::Int(slots()),
            Values::Dictionary(_, dictionary) => Values::Dictionary(slots(), dictionary.clone()),
            _ => Values::Bool(BooleanBuffer::from(vec![false, true])),
        };
        let columns = vec![Column::new(column.data_type().clone(), values, None)];
        Self { columns, values: count, has_null: column.nulls().is_some() }
    }
}

fn append_digit(codes: &mut [i16], column: &Column, first: i64, radix: i16) {
    let slots = match column.values() {
        Values::Int(slots) | Values::Dictionary(slots, _) => slots.clone(),
        _ => bools_as_ints(column.bools().expect("only these three have a range of slots")),
    };
    with_ints!(slots, |slots| {
        simd::vectorised(
            #[inline(always)]
            |_| {
                for (code, slot) in codes.iter_mut().zip(slots) {
                    *code = *code * radix + (slot.wide() as i16).wrapping_sub(first as i16);
                }
            },
        );
        for row in column.nulls().map(|nulls| !nulls.inner()).iter().flat_map(BooleanBuffer::set_indices) {
            codes[row] += radix - 1 - (slots[row].wide() - first) as i16;
        }
    })
}

fn tally(codes: &Ints, count: usize) -> Arc<[u32]> {
    // A pass in vector instructions costs about a fortieth of counting row by row.
    if with_ints!(codes, |codes| count * size_of_val(codes) <= 32 * codes.len()) {
        fn rows<T: Int>(codes: &[T], wanted: T) -> u32 {
            simd::count_set(&simd::bits(codes, move |code| code == wanted)) as u32
        }
        return (0..count as i64).map(|code| with_ints!(codes, |codes| rows(codes, Int::wrap(code)))).collect();
    }
    // Neighbours often have one code. With a counter each, an increment need not wait for the one before.
    let mut counters = vec![[0u32; 4]; count];
    with_ints!(codes, |codes| {
        let (fours, rest) = codes.as_chunks::<4>();
        for four in fours {
            (0..4).for_each(|at| counters[four[at].wide() as usize][at] += 1);
        }
        rest.iter().for_each(|code| counters[code.wide() as usize][0] += 1);
    });
    counters.iter().map(|four| four.iter().sum()).collect()
}
