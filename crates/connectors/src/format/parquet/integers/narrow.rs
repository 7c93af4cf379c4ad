//! A list of integers that is stored in as few bytes as its values need so far.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int8Array, Int16Array, Int32Array, Int64Array},
    buffer::NullBuffer,
};

use super::runs::Run;

pub(super) enum Narrow {
    I8(Vec<i8>),
    I16(Vec<i16>),
    I32(Vec<i32>),
    I64(Vec<i64>),
}

/// Compiles `body` once for each width.
macro_rules! with_values {
    ($narrow:expr, |$values:ident| $body:expr) => {
        match $narrow {
            Narrow::I8($values) => $body,
            Narrow::I16($values) => $body,
            Narrow::I32($values) => $body,
            Narrow::I64($values) => $body,
        }
    };
}

#[allow(clippy::useless_conversion, reason = "each body is also compiled for `i64`")]
impl Narrow {
    /// An empty list whose values take at least so many bits.
    pub fn new(bits: u32, capacity: usize) -> Self {
        match bits {
            ..=8 => Self::I8(Vec::with_capacity(capacity)),
            9..=16 => Self::I16(Vec::with_capacity(capacity)),
            17..=32 => Self::I32(Vec::with_capacity(capacity)),
            _ => Self::I64(Vec::with_capacity(capacity)),
        }
    }

    pub fn bits(&self) -> u32 {
        match self {
            Self::I8(_) => 8,
            Self::I16(_) => 16,
            Self::I32(_) => 32,
            Self::I64(_) => 64,
        }
    }

    pub fn len(&self) -> usize {
        with_values!(self, |values| values.len())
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

    /// Adds values in Parquet's plain encoding, each of which has 4 or 8 bytes.
    pub fn add_plain(&mut self, bytes: &[u8], value_bytes: usize) {
        match value_bytes {
            4 => self.add(bytes.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes).into())),
            _ => self.add(bytes.as_chunks().0.iter().map(|&bytes| i64::from_le_bytes(bytes))),
        }
    }

    fn add(&mut self, new: impl Iterator<Item = i64> + Clone) {
        // The highest bit that differs from the one below it is the sign of the shortest form.
        let changes = new.clone().fold(0, |changes, value| changes | (value ^ value << 1));
        self.widen(i64::BITS - changes.leading_zeros());
        self.extend(new);
    }

    /// Adds the entries at these positions of `dictionary`. Gives `None` if one is not there.
    pub fn add_entries(&mut self, dictionary: &mut Self, positions: Run) -> Option<()> {
        fn add<T: Copy + Default>(values: &mut Vec<T>, entries: &[T], positions: Run) -> Option<()> {
            match positions {
                Run::Repeated(position, count) => values.resize(values.len() + count, *entries.get(position as usize)?),
                Run::Values(positions) => {
                    let mut are_there = true;
                    values.extend(positions.iter().map(|&position| {
                        entries.get(position as usize).copied().unwrap_or_else(|| miss(&mut are_there))
                    }));
                    are_there.then_some(())?;
                }
            }
            Some(())
        }
        #[cold]
        fn miss<T: Default>(are_there: &mut bool) -> T {
            *are_there = false;
            T::default()
        }
        self.widen(dictionary.bits());
        dictionary.widen(self.bits());
        match (self, dictionary) {
            (Self::I8(values), Self::I8(entries)) => add(values, entries, positions),
            (Self::I16(values), Self::I16(entries)) => add(values, entries, positions),
            (Self::I32(values), Self::I32(entries)) => add(values, entries, positions),
            (Self::I64(values), Self::I64(entries)) => add(values, entries, positions),
            _ => unreachable!("both have been made equally wide"),
        }
    }

    pub fn add_zeros(&mut self, count: usize) {
        with_values!(self, |values| values.resize(values.len() + count, 0));
    }

    /// The values from `start` on are those of the rows whose level is 1. Moves each to its row.
    pub fn spread(&mut self, start: usize, levels: &[u32]) {
        with_values!(self, |values| {
            let mut left = values.len() - start;
            values.resize(start + levels.len(), 0);
            for (row, &level) in levels.iter().enumerate().rev() {
                left -= level as usize;
                values[start + row] = if level == 1 { values[start + left] } else { 0 };
            }
        });
    }

    pub fn into_array(self, nulls: Option<NullBuffer>) -> ArrayRef {
        match self {
            Self::I8(values) => Arc::new(Int8Array::new(values.into(), nulls)),
            Self::I16(values) => Arc::new(Int16Array::new(values.into(), nulls)),
            Self::I32(values) => Arc::new(Int32Array::new(values.into(), nulls)),
            Self::I64(values) => Arc::new(Int64Array::new(values.into(), nulls)),
        }
    }
}
