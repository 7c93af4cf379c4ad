//! A key with few possible values, as one small number for each row. Work on the key is then done once for each
//! possible value, and a row costs only an index into an array.

use std::sync::Arc;

use arrow::{
    array::Array,
    buffer::{BooleanBuffer, NullBuffer},
};
use baton_columns::{
    Column, Int, Ints, Selection, Values,
    simd::{self, Side},
    with_ints,
};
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
        let (mut all_slots, mut count) = (Vec::new(), 1);
        for column in key {
            let slots = Slots::of(column, most)?;
            count = Some(count * slots.radix()).filter(|&count| count <= most)?;
            all_slots.push(slots);
        }
        let digits = key.iter().zip(&all_slots).map(|(column, slots)| Digit::new(column, slots)).collect();
        let varying = Vec::from_iter(key.iter().zip(&all_slots).filter(|(_, slots)| slots.ints.is_some()));
        if let [(column, Slots { ints: Some(slots), first: 0, nulls: None, .. })] = varying[..] {
            let source = column.as_positions().map(|_| column.clone());
            return Some(Self { codes: slots.clone(), count, digits, source });
        }
        let mut codes = vec![0i16; rows];
        all_slots.iter().for_each(|slots| slots.append_to(&mut codes));
        Some(Self { codes: Ints::bounded(codes, 0, count as i64 - 1), count, digits, source: None })
    }

    /// The codes as positions.
    pub fn selection(&self) -> Selection {
        let kept = self.source.as_ref().and_then(Column::as_positions).cloned();
        kept.unwrap_or_else(|| Selection::from_ints(self.codes.clone(), None))
    }

    /// After a join, a key's columns are often one unread selection of a few rows, whose positions can serve.
    fn of_selection(key: &[Column], most: usize) -> Option<Self> {
        let taken = key.iter().map(Column::as_unread_take).collect::<Option<Vec<_>>>()?;
        let (from, selection) = (taken[0].0, super::shared_selection(key).filter(|it| !it.is_filter())?);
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
        let tally = || self.codes.tally(self.count);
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
    Some(Slots::of(column, i32::MAX as usize)?.radix())
}

/// One column of a key, as integers.
struct Slots<'a> {
    /// `None` for a constant.
    ints: Option<Ints>,
    /// The least that there may be, or zero if that is near, and how many there are from there.
    first: i64,
    count: usize,
    nulls: Option<&'a NullBuffer>,
}

impl<'a> Slots<'a> {
    fn of(column: &'a Column, most: usize) -> Option<Self> {
        let is_simple = column.data_type().is_primitive() || column.data_type().is_string();
        if is_simple && column.as_constant().is_some() {
            return Some(Self { ints: None, first: 0, count: 1, nulls: None });
        }
        let ints = match column.values() {
            Values::Bool(bools) => bools_as_ints(bools),
            Values::Float(floats) => {
                whole_numbers(&floats[..floats.len().min(16)]).and_then(|_| whole_numbers(floats))?
            }
            Values::Dictionary(codes, texts) if codes.min() < 0 || codes.max() >= texts.values().len() as i64 => {
                return None;
            }
            Values::Int(slots) | Values::Dictionary(slots, _) => slots.clone(),
            _ => return None,
        };
        let span = usize::try_from(ints.max().abs_diff(ints.min())).ok().filter(|&span| span < most)?;
        let first = if (0..=span as i64 / 4 + 1).contains(&ints.min()) { 0 } else { ints.min() };
        Some(Self { first, count: (ints.max() - first) as usize + 1, ints: Some(ints), nulls: column.nulls() })
    }

    fn radix(&self) -> usize {
        self.count + usize::from(self.nulls.is_some())
    }

    /// Gives each code one more digit.
    fn append_to(&self, codes: &mut [i16]) {
        let (Some(ints), first, radix) = (&self.ints, self.first as i16, self.radix() as i16) else { return };
        let with_null = self.nulls.map(|valid| {
            let null = Side::Constant(first.wrapping_add(radix - 1));
            Ints::bounded(simd::blend(valid.inner(), Side::Slots(&ints.to_buffer()), null), i64::MIN, i64::MAX)
        });
        with_ints!(with_null.as_ref().unwrap_or(ints), |slots| simd::vectorised(
            #[inline(always)]
            move |_| {
                let (first, radix) = (first, radix);
                for (code, slot) in codes.iter_mut().zip(slots) {
                    *code = *code * radix + (slot.wide() as i16).wrapping_sub(first);
                }
            },
        ))
    }
}

/// The same numbers, if all are small and whole, as those of `floor` are. As keys, the two zeros are equal.
fn whole_numbers(floats: &[f64]) -> Option<Ints> {
    /// Adding this rounds a small float, and leaves the result in the low bits.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    let are_whole = simd::bits(floats, |float| (float + ROUNDER - ROUNDER == float) & (float.abs() < 1e9));
    (!are_whole.has_false()).then(|| Ints::new(simd::map(floats, |float| (float + ROUNDER).to_bits() as i32)))
}

impl Digit {
    fn new(column: &Column, &Slots { ref ints, first, count, nulls }: &Slots) -> Self {
        let slots = || Vec::from_iter((0..count as i64).map(|at| first + at));
        let values = || match column.values() {
            Values::Int(_) => Values::Int(Ints::new(slots())),
            Values::Float(_) => Values::Float(slots().into_iter().map(|slot| slot as f64).collect()),
            Values::Dictionary(_, dictionary) => Values::Dictionary(Ints::new(slots()), dictionary.clone()),
            _ => Values::Bool(BooleanBuffer::from(vec![false, true])),
        };
        let listed =
            if ints.is_some() { Column::new(column.data_type().clone(), values(), None) } else { column.slice(0, 1) };
        Self { columns: vec![listed], values: count, has_null: nulls.is_some() }
    }
}
