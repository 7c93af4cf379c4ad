//! A list of integers that is stored in as few bytes as its values need so far.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int8Array, Int16Array, Int32Array, Int64Array},
    buffer::NullBuffer,
};
use bytes::{Buf, Bytes};

use super::{Runs, Values, vectorised};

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

    #[inline]
    fn widen(&mut self, bits: u32) {
        if bits > self.bits() {
            *self = self.wider(bits);
        }
    }

    fn wider(&self, bits: u32) -> Self {
        let mut wider = Self::new(bits, with_values!(self, |values| values.capacity()));
        with_values!(self, |values| wider.extend(values.iter().map(|&value| i64::from(value))));
        wider
    }

    /// The values must fit.
    #[inline(always)]
    fn extend(&mut self, new: impl ExactSizeIterator<Item = i64>) {
        /// `Vec::extend` would not be inlined.
        #[inline(always)]
        fn append<T: Copy + Default>(values: &mut Vec<T>, new: impl ExactSizeIterator<Item = T>) {
            let start = values.len();
            values.resize(start + new.len(), T::default());
            for (slot, value) in values[start..].iter_mut().zip(new) {
                *slot = value;
            }
        }
        match self {
            Self::I8(values) => append(values, new.map(|value| value as i8)),
            Self::I16(values) => append(values, new.map(|value| value as i16)),
            Self::I32(values) => append(values, new.map(|value| value as i32)),
            Self::I64(values) => append(values, new),
        }
    }
}

/// Adds the values in so many bytes, a piece at a time, so that the second pass finds them in the nearest cache.
macro_rules! add_plain {
    ($slots:expr, $bytes:expr, $plain:ty) => {
        for piece in $bytes.as_chunks().0.chunks(1024) {
            // The highest bit that differs from the one below it is the sign of the shortest form.
            let mut changes = 0;
            for &bytes in piece {
                changes |= <$plain>::from_le_bytes(bytes) ^ <$plain>::from_le_bytes(bytes) << 1;
            }
            $slots.widen(<$plain>::BITS - <$plain>::leading_zeros(changes));
            $slots.extend(piece.iter().map(|&bytes| <$plain>::from_le_bytes(bytes) as i64));
        }
    };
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
        vectorised(
            #[inline(always)]
            || match self.plain_bytes {
                4 => add_plain!(self.slots, plain, i32),
                _ => add_plain!(self.slots, plain, i64),
            },
        );
        bytes.advance(plain.len());
        Some(())
    }

    fn add_entries(&mut self, dictionary: &mut Self, positions: &mut Runs, count: usize) -> Option<()> {
        use Slots::*;
        self.slots.widen(dictionary.slots.bits());
        dictionary.slots.widen(self.slots.bits());
        match (&mut self.slots, &dictionary.slots) {
            (I8(values), I8(entries)) => positions.look_up(entries, count, values),
            (I16(values), I16(entries)) => positions.look_up(entries, count, values),
            (I32(values), I32(entries)) => positions.look_up(entries, count, values),
            (I64(values), I64(entries)) => positions.look_up(entries, count, values),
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
