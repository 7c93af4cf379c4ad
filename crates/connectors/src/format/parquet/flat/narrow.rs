//! A list of integers that is stored in as few bytes as its values need so far.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int8Array, Int16Array, Int32Array, Int64Array},
    buffer::NullBuffer,
};
use bytes::{Buf, Bytes};

use super::{Run, Values};

pub(super) struct Narrow {
    slots: Slots,
    /// What a value takes in Parquet's plain encoding: 4 or 8.
    plain_bytes: usize,
}

enum Slots {
    I8(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
}

/// Compiles `body` once for each width.
macro_rules! with_values {
    ($slots:expr, |$values:ident| $body:expr) => {
        match $slots {
            Slots::I8($values) => $body,
            Slots::I16($values) => $body,
            Slots::I32($values) => $body,
            Slots::I64($values) => $body,
        }
    };
}

#[allow(clippy::useless_conversion, reason = "each body is also compiled for `i64`")]
impl Slots {
    /// An empty list whose values take at least so many bits.
    fn new(bits: u32, capacity: usize) -> Self {
        match bits {
            ..=8 => Self::I8(Vec::with_capacity(capacity)),
            9..=16 => Self::I16(Vec::with_capacity(capacity)),
            17..=32 => Self::I32(Vec::with_capacity(capacity)),
            _ => Self::I64(Vec::with_capacity(capacity)),
        }
    }

    fn bits(&self) -> u32 {
        match self {
            Self::I8(_) => 8,
            Self::I16(_) => 16,
            Self::I32(_) => 32,
            Self::I64(_) => 64,
        }
    }

    fn widen(&mut self, bits: u32) {
        if bits > self.bits() {
            let mut wider = Self::new(bits, with_values!(&self, |values| values.capacity()));
            with_values!(&self, |values| wider.extend(values.iter().map(|&value| i64::from(value))));
            *self = wider;
        }
    }

    /// The values must fit.
    fn extend(&mut self, new: impl Iterator<Item = i64>) {
        match self {
            Self::I8(values) => values.extend(new.map(|value| value as i8)),
            Self::I16(values) => values.extend(new.map(|value| value as i16)),
            Self::I32(values) => values.extend(new.map(|value| value as i32)),
            Self::I64(values) => values.extend(new),
        }
    }

    fn add(&mut self, new: impl Iterator<Item = i64> + Clone) {
        // The highest bit that differs from the one below it is the sign of the shortest form.
        let changes = new.clone().fold(0, |changes, value| changes | (value ^ value << 1));
        self.widen(i64::BITS - changes.leading_zeros());
        self.extend(new);
    }
}

impl Narrow {
    pub fn of_plain_bytes(plain_bytes: usize) -> Self {
        Self { slots: Slots::new(0, 0), plain_bytes }
    }
}

impl Values for Narrow {
    fn empty_like(&self, capacity: usize) -> Self {
        Self { slots: Slots::new(self.slots.bits(), capacity), ..*self }
    }

    fn len(&self) -> usize {
        with_values!(&self.slots, |values| values.len())
    }

    fn add_plain(&mut self, bytes: &mut Bytes, count: usize) -> Option<()> {
        let plain = bytes.get(..count * self.plain_bytes)?;
        match self.plain_bytes {
            4 => self.slots.add(plain.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes).into())),
            _ => self.slots.add(plain.as_chunks().0.iter().map(|&bytes| i64::from_le_bytes(bytes))),
        }
        bytes.advance(plain.len());
        Some(())
    }

    fn add_entries(&mut self, dictionary: &mut Self, positions: Run) -> Option<()> {
        use Slots::*;
        self.slots.widen(dictionary.slots.bits());
        dictionary.slots.widen(self.slots.bits());
        match (&mut self.slots, &dictionary.slots) {
            (I8(values), I8(entries)) => super::add_entries(values, entries, positions),
            (I16(values), I16(entries)) => super::add_entries(values, entries, positions),
            (I32(values), I32(entries)) => super::add_entries(values, entries, positions),
            (I64(values), I64(entries)) => super::add_entries(values, entries, positions),
            _ => unreachable!("both have been made equally wide"),
        }
    }

    fn spread(&mut self, start: usize, levels: super::Levels) {
        with_values!(&mut self.slots, |values| super::spread(values, start, levels));
    }

    fn into_array(self, nulls: Option<NullBuffer>) -> ArrayRef {
        match self.slots {
            Slots::I8(values) => Arc::new(Int8Array::new(values.into(), nulls)),
            Slots::I16(values) => Arc::new(Int16Array::new(values.into(), nulls)),
            Slots::I32(values) => Arc::new(Int32Array::new(values.into(), nulls)),
            Slots::I64(values) => Arc::new(Int64Array::new(values.into(), nulls)),
        }
    }
}
