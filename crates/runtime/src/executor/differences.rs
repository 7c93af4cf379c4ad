//! Sends the integers beside some fixed columns as their differences from those of an earlier version.
//!
//! In a loop that converges those are small, and at last zero. Both ends of a channel keep a frame's integers as a **base**,
//! under a number that the sender gives it. Exactly one later frame names that number, and both ends then let the base go.
//! See journal/changed-rows.md.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use arrow::datatypes::DataType;
use baton_columns::{
    Batch, Column, Int, Ints, Selection,
    simd::{self, Side},
};
use baton_operators::differing_values;
use baton_protocol::Version;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::memory::{Counted, Memory};

/// Differences would save less than they take to describe.
const LEAST_ROWS: usize = 16;
/// Of one set of fixed columns, while none of them is known to have arrived.
const MOST_BASES: usize = 4;
/// Differences are sent if their mean is at most this part of the values' mean distance from the least: that saves two bits.
const LEAST_RATIO: f64 = 4.0;
/// If at most one row in so many has changed, only those are sent, with a bit for each row.
const ROWS_PER_CHANGED: usize = 5;
const SAMPLE_ROWS: usize = 128;

/// The columns of a frame that are not fixed.
#[derive(Serialize, Deserialize)]
pub(super) struct Varying {
    encoded: Bytes,
    /// The positions of those that are differences from the last of the bases that are `released`. Where a column only says
    /// which rows have changed, with the differences of those.
    differences: Vec<(usize, Option<Bytes>)>,
    released: Vec<u64>,
    /// If they are to be a base: its number, and what it takes in memory.
    kept: Option<(u64, usize)>,
}

/// What a sender has had its receivers keep for one set of fixed columns.
#[derive(Default)]
pub(super) struct SentBases(Vec<SentBase>);

pub(super) struct SentBase {
    version: Version,
    number: u64,
    rows: Batch,
    _counted: Counted,
}

/// The values of a frame, and what they do to the bases.
pub(super) struct Outgoing {
    pub rows: Batch,
    pub released: Vec<SentBase>,
    pub kept: Option<(u64, usize)>,
}

/// `rows` as narrow as a receiver will have them, if they can be a base.
pub(super) fn as_base(rows: &Batch) -> Option<Batch> {
    let narrow = |column: &Column| match column.as_constant() {
        Some(_) => Some(column.clone()),
        None => {
            let ints = column.ints().filter(|_| column.nulls().is_none())?;
            Some(Column::from_ints(column.data_type().clone(), ints.narrowed(), None).materialise())
        }
    };
    let varies = rows.rows() >= LEAST_ROWS && rows.columns().iter().any(|column| column.as_constant().is_none());
    Some(Batch::new(varies.then(|| rows.columns().iter().map(narrow).collect::<Option<_>>())??, rows.rows()))
}

impl SentBases {
    /// Takes out those that are sure to arrive before a frame that is made now, the newest last.
    pub fn release(&mut self, arrived_through: Version) -> Vec<SentBase> {
        let mut released = Vec::from_iter(self.0.extract_if(.., |base| base.version <= arrived_through));
        released.sort_by_key(|base| base.version);
        released
    }

    pub fn has_room(&self) -> bool {
        self.0.len() < MOST_BASES
    }

    pub fn keep(&mut self, (version, number): (Version, u64), rows: &Batch, memory: &Memory) -> (u64, usize) {
        self.0.push(SentBase { version, number, rows: rows.clone(), _counted: memory.count(rows.bytes()) });
        (number, rows.bytes())
    }
}

impl SentBase {
    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }
}

impl Outgoing {
    pub fn encode(self, encode: impl Fn(&Batch) -> Bytes) -> Varying {
        let (mut columns, mut differences) = (self.rows.columns().to_vec(), Vec::new());
        let base = self.released.last().map(|base| &base.rows).filter(|base| base.rows() == self.rows.rows());
        for (at, (column, base)) in columns.iter_mut().zip(base.map_or(&[][..], Batch::columns)).enumerate() {
            if let Some((sent, few)) = difference(column, base) {
                *column = sent;
                differences.push((at, few.map(|few| encode(&Batch::new(vec![few.clone()], few.rows())))));
            }
        }
        let released = self.released.iter().map(|base| base.number).collect();
        Varying { encoded: encode(&Batch::new(columns, self.rows.rows())), differences, released, kept: self.kept }
    }
}

/// The difference of each row; or else whether it has changed, and the differences of those that have.
fn difference(column: &Column, base: &Column) -> Option<(Column, Option<Column>)> {
    let is_plain = |column: &Column| column.as_constant().is_none() && column.nulls().is_none();
    (is_plain(column) && is_plain(base) && column.data_type() == base.data_type()).then_some(())?;
    let (values, before, rows) = (column.ints()?, base.ints()?, column.rows());
    let sample = || (0..rows).step_by(rows.div_ceil(SAMPLE_ROWS)).map(|row| (values.get(row), before.get(row)));
    if sample().filter(|(value, before)| value != before).count() * ROWS_PER_CHANGED <= sample().count() {
        let is_changed = differing_values(base, column);
        let changed = Selection::from_mask(&is_changed);
        return Some(match changed.rows() {
            0 => (Column::constant(0i64.into(), rows), None),
            _ => (Column::from_bools(is_changed, None), Some(folded(&column.take(&changed), &base.take(&changed))?)),
        });
    }
    let moved: f64 = sample().map(|(value, before)| 2.0 * value.abs_diff(before) as f64).sum();
    let spread: f64 = sample().map(|(value, _)| value.abs_diff(values.min()) as f64).sum();
    Some(((moved * LEAST_RATIO <= spread).then(|| folded(column, base))??, None))
}

fn restored(sent: &Column, few: Option<&Column>, base: &Column) -> Option<Column> {
    let Some(few) = few else {
        return if sent.as_constant() == Some(&0i64.into()) { Some(base.clone()) } else { unfolded(sent, base) };
    };
    let changed = Some(Selection::from_mask(sent.bools()?)).filter(|changed| changed.rows() == few.rows())?;
    let places = simd::map(&changed.positions().to_buffer::<i32>(), |place| place as u32);
    Some(base.overwritten(base.rows(), &places, &unfolded(few, &base.take(&changed))?, None))
}

/// A difference `d` is sent as `2d`, or as `-2d - 1` if it is negative, so that small ones are small numbers.
fn folded(values: &Column, base: &Column) -> Option<Column> {
    let (values, base) = (values.ints()?, base.ints()?);
    let folded = match are_small(values, base) {
        true => zip(values, base, |value: i32, base| ((value - base) << 1) ^ ((value - base) >> 31)),
        false => {
            zip(values, base, |value: i64, base| (value.wrapping_sub(base) << 1) ^ (value.wrapping_sub(base) >> 63))
        }
    };
    Some(Column::from_ints(DataType::Int64, folded, None))
}

fn unfolded(folded: &Column, base: &Column) -> Option<Column> {
    let (folded, before) = (folded.ints()?, base.ints()?);
    let values = match are_small(folded, before) && folded.min() >= 0 {
        true => zip(folded, before, |folded: i32, base| base + (folded >> 1 ^ -(folded & 1))),
        false => {
            zip(folded, before, |folded: i64, base| base.wrapping_add((folded as u64 >> 1) as i64 ^ -(folded & 1)))
        }
    };
    Some(Column::from_ints(base.data_type().clone(), values, None))
}

/// Whether 32 bits hold twice the difference of any two of them.
fn are_small(one: &Ints, other: &Ints) -> bool {
    [one.min(), one.max(), other.min(), other.max()].iter().all(|bound| bound.unsigned_abs() < 1 << 29)
}

/// The results, with exact bounds and in the fewest bytes.
fn zip<T: Int>(one: &Ints, other: &Ints, combine: impl Fn(T, T) -> T) -> Ints {
    let (one, other) = (one.to_buffer::<T>(), other.to_buffer::<T>());
    let results = simd::zip(Side::Slots(&one), Side::Slots(&other), one.len(), combine);
    Ints::bounded(results, i64::MIN, i64::MAX).narrowed()
}

/// The bases that a worker keeps for its senders, by their numbers.
#[derive(Default)]
pub(super) struct ReceivedBases(HashMap<u64, Arc<Incoming>>);

/// They are decoded on a compute thread, for their own frame or for one that has them as its base.
pub(super) struct Incoming {
    encoded: Mutex<Option<(Varying, Option<Arc<Self>>)>>,
    decoded: OnceLock<Option<Batch>>,
    _counted: Option<Counted>,
}

impl ReceivedBases {
    /// Must be called once for each frame, as it arrives.
    pub fn open(&mut self, varying: Varying, memory: &Memory) -> Arc<Incoming> {
        let base = varying.released.iter().fold(None, |_, number| self.0.remove(number));
        let kept = varying.kept;
        let incoming = Arc::new(Incoming {
            encoded: Mutex::new(Some((varying, base))),
            decoded: OnceLock::new(),
            _counted: kept.map(|(_, bytes)| memory.count(bytes)),
        });
        self.0.extend(kept.map(|(number, _)| (number, incoming.clone())));
        incoming
    }
}

impl Incoming {
    /// `None` if the frame is damaged.
    pub fn decode(&self) -> Option<Batch> {
        let decode = || {
            let (Varying { encoded, differences, kept, .. }, base) = self.encoded.lock().take()?;
            let rows = Batch::decode(encoded).ok()?;
            let mut columns = rows.columns().to_vec();
            if !differences.is_empty() {
                let base = base?.decode().filter(|base| base.rows() == rows.rows())?;
                for (at, few) in differences {
                    let few = few.map(Batch::decode).transpose().ok()?;
                    let few = few.as_ref().and_then(|few| few.columns().first());
                    columns[at] = restored(columns.get(at)?, few, base.columns().get(at)?)?;
                }
            }
            let rows = Batch::new(columns, rows.rows());
            // It must not hold on to the packet that it came in.
            Some(if kept.is_some() { rows.materialise() } else { rows })
        };
        self.decoded.get_or_init(decode).clone()
    }
}

#[test]
fn any_difference_is_restored() {
    let column = |value: &dyn Fn(i64) -> i64| {
        Column::from_ints(DataType::Int64, Ints::new(Vec::from_iter((0..600).map(value))).narrowed(), None)
    };
    let edge = |row: i64| [i64::MIN, i64::MAX, 0, -1][row as usize % 4];
    let check = |base: Column, values: Column| {
        let (sent, few) = difference(&values, &base)?;
        assert!(restored(&sent, few.as_ref(), &base).unwrap().is_stored_as(&values));
        Some(few.map(|few| few.rows()))
    };
    assert_eq!(check(column(&edge), column(&edge)), Some(None));
    assert_eq!(check(column(&edge), column(&|row| edge(row + i64::from(row < 9)))), Some(Some(9)));
    assert_eq!(check(column(&|row| row), column(&|row| if row < 4 { edge(row) } else { row })), Some(Some(4)));
    assert_eq!(check(column(&|row| row * 99), column(&|row| row * 99 + row % 5 - 2)), Some(None));
    assert_eq!(check(column(&|row| row), column(&|row| 900 - row)), None);
    // Beside the limits of the narrow way.
    for limit in (27..=32).flat_map(|bits| [-1, 0, 1].map(|step| (1i64 << bits) + step)) {
        for (before, after) in [(limit, -limit), (-limit, limit), (0, limit), (limit, 0), (limit - 1, limit)] {
            let [base, values] = [before, after].map(|first| column(&|row| if row == 0 { first } else { row }));
            assert_eq!(check(base, values), Some(Some(1)));
        }
    }
}
