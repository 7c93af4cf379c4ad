//! Sends the integers beside some fixed columns as their differences from those of an earlier version.
//!
//! In a loop that converges those are small, and at last zero. Both ends of a channel keep a frame's integers as a **base**,
//! under a number that the sender gives it. Exactly one later frame names that number, and both ends then let the base go.
//! See journal/changed-rows.md.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use baton_columns::{
    Batch, Column, Ints,
    simd::{self, Side},
};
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

/// The columns of a frame that are not fixed.
#[derive(Serialize, Deserialize)]
pub(super) struct Varying {
    encoded: Bytes,
    /// The positions of those that are differences from the last of the bases that are `released`.
    differences: Vec<usize>,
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
            if let Some(difference) = difference(column, base) {
                *column = difference;
                differences.push(at);
            }
        }
        let released = self.released.iter().map(|base| base.number).collect();
        Varying { encoded: encode(&Batch::new(columns, self.rows.rows())), differences, released, kept: self.kept }
    }
}

/// A difference `d` is sent as `2d`, or as `-2d - 1` if it is negative, so that small ones are small numbers.
fn difference(column: &Column, base: &Column) -> Option<Column> {
    let is_plain = |column: &Column| column.as_constant().is_none() && column.nulls().is_none();
    (is_plain(column) && is_plain(base) && column.data_type() == base.data_type()).then_some(())?;
    let (least, values, base) =
        (column.ints()?.min(), column.ints()?.to_buffer::<i64>(), base.ints()?.to_buffer::<i64>());
    let folded = simd::zip(Side::Slots(&values), Side::Slots(&base), values.len(), |value: i64, base: i64| {
        let difference = value.wrapping_sub(base);
        (difference << 1) ^ (difference >> 63)
    });
    let sample = || (0..values.len()).step_by(values.len().div_ceil(256));
    let moved: f64 = sample().map(|row| folded[row] as u64 as f64).sum();
    let spread: f64 = sample().map(|row| values[row].abs_diff(least) as f64).sum();
    let folded = (moved * LEAST_RATIO <= spread).then(|| Ints::new(folded))?;
    Some(match (folded.min(), folded.max()) {
        (0, 0) => Column::constant(0i64.into(), folded.len()),
        _ => Column::from_ints(arrow::datatypes::DataType::Int64, folded, None),
    })
}

fn restored(differences: &Column, base: &Column) -> Option<Column> {
    if differences.as_constant() == Some(&0i64.into()) {
        return Some(base.clone());
    }
    let (folded, values) = (differences.ints()?.to_buffer::<i64>(), base.ints()?.to_buffer::<i64>());
    let values = simd::zip(Side::Slots(&values), Side::Slots(&folded), values.len(), |base: i64, folded: i64| {
        base.wrapping_add((folded as u64 >> 1) as i64 ^ -(folded & 1))
    });
    Some(Column::from_ints(base.data_type().clone(), Ints::new(values).narrowed(), None))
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
                for at in differences {
                    columns[at] = restored(columns.get(at)?, base.columns().get(at)?)?;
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
    let column = |values: Vec<i64>| Column::from_ints(arrow::datatypes::DataType::Int64, Ints::new(values), None);
    let wide = |edges: [i64; 4]| {
        column(Vec::from_iter((0..600).map(|row| if row % 3 == 1 { edges[row % 4] } else { row as i64 })))
    };
    let (base, values) = (wide([i64::MIN, i64::MAX, 0, -1]), wide([i64::MAX, 5, i64::MIN, -1]));
    assert!(restored(&difference(&values, &base).unwrap(), &base).unwrap().is_stored_as(&values));
    assert_eq!(difference(&base, &base).unwrap().as_constant(), Some(&0i64.into()));
    assert!(difference(&column(Vec::from_iter(0..99)), &column(Vec::from_iter(900..999))).is_none());
}
