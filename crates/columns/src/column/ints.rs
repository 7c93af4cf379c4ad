//! Integers stored in 8, 16, 32 or 64 bits, whatever their type, with bounds on their values.

use arrow::{
    array::ArrowNativeTypeOp,
    buffer::{BooleanBuffer, Buffer, ScalarBuffer},
};

use crate::simd::{self, Side, Width, vectorised, with_width};

/// A sequence of integers. **Every** slot is within `min()..=max()`, also one under a NULL, so a kernel may index an
/// array by it or leave out an overflow check. The bounds need not be reached.
#[derive(Clone, Debug)]
pub struct Ints {
    storage: Storage,
    min: i64,
    max: i64,
}

/// The slots of [`Ints`] as they are stored. [`crate::with_ints`] handles all four at once.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum IntSlice<'a> {
    I8(&'a [i8]),
    I16(&'a [i16]),
    I32(&'a [i32]),
    I64(&'a [i64]),
}

#[derive(Clone, Debug)]
struct Storage {
    width: Width,
    buffer: Buffer,
}

/// `i8`, `i16`, `i32` or `i64`.
pub trait Int: ArrowNativeTypeOp + Ord + Into<i64> + sealed::Sealed {
    /// The low bits of `value`.
    fn wrap(value: i64) -> Self;

    /// The same number, as an `i64`.
    #[inline(always)]
    fn wide(self) -> i64 {
        self.into()
    }
}

mod sealed {
    pub trait Sealed {}
}

macro_rules! impl_int {
    ($($int:ty),*) => {$(
        impl sealed::Sealed for $int {}
        impl Int for $int {
            #[inline(always)]
            fn wrap(value: i64) -> Self {
                value as $int
            }
        }
    )*};
}
impl_int!(i8, i16, i32, i64);

/// `with_ints!(ints, |slots| body)` compiles `body` once for each width, with `slots: &[impl Int]`.
#[macro_export]
macro_rules! with_ints {
    ($ints:expr, |$slots:ident| $body:expr) => {
        match $ints.as_slice() {
            $crate::IntSlice::I8($slots) => $body,
            $crate::IntSlice::I16($slots) => $body,
            $crate::IntSlice::I32($slots) => $body,
            $crate::IntSlice::I64($slots) => $body,
        }
    };
}

impl Width {
    /// The narrowest that holds `min..=max`.
    pub(crate) fn holding(min: i64, max: i64) -> Self {
        match (!min).max(max) {
            ..0x80 => Self::I8,
            0x80..0x8000 => Self::I16,
            0x8000..0x8000_0000 => Self::I32,
            _ => Self::I64,
        }
    }

    fn of<T: Int>() -> Self {
        match size_of::<T>() {
            1 => Self::I8,
            2 => Self::I16,
            4 => Self::I32,
            _ => Self::I64,
        }
    }
}

impl Ints {
    /// Takes a `Vec` or a buffer as it is, and finds its bounds.
    pub fn new<T: Int>(slots: impl Into<ScalarBuffer<T>>) -> Self {
        let slots = slots.into();
        let (min, max) = bounds(&slots);
        Self::bounded(slots, min, max)
    }

    /// Takes slots that are known to be within `min..=max`.
    pub fn bounded<T: Int>(slots: impl Into<ScalarBuffer<T>>, min: i64, max: i64) -> Self {
        let slots = slots.into();
        debug_assert!(slots.iter().all(|slot| (min..=max).contains(&slot.wide())));
        let (min, max) = (min.max(T::MIN_TOTAL_ORDER.wide()), max.min(T::MAX_TOTAL_ORDER.wide()));
        Self { storage: Storage { width: Width::of::<T>(), buffer: slots.into_inner() }, min, max }
    }

    /// `value` of each item, which must be within `min..=max`, in the narrowest width that holds those.
    #[inline(always)]
    pub fn of_each<A: Copy>(items: &[A], min: i64, max: i64, value: impl Fn(A) -> i64) -> Self {
        with_width!(Width::holding(min, max), |T| Self::bounded(
            simd::map(items, move |it| T::wrap(value(it))),
            min,
            max
        ))
    }

    /// One value, `len` times.
    pub fn repeat(value: i64, len: usize) -> Self {
        with_width!(Width::holding(value, value), |T| Self::bounded(vec![T::wrap(value); len], value, value))
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.bytes() >> (self.width() as u32).trailing_zeros()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.storage.buffer.is_empty()
    }

    /// No slot is less.
    pub fn min(&self) -> i64 {
        self.min
    }

    /// No slot is greater.
    pub fn max(&self) -> i64 {
        self.max
    }

    /// The slots.
    #[inline]
    pub fn as_slice(&self) -> IntSlice<'_> {
        let buffer = &self.storage.buffer;
        match self.storage.width {
            Width::I8 => IntSlice::I8(buffer.typed_data()),
            Width::I16 => IntSlice::I16(buffer.typed_data()),
            Width::I32 => IntSlice::I32(buffer.typed_data()),
            Width::I64 => IntSlice::I64(buffer.typed_data()),
        }
    }

    /// One slot. A loop should use [`crate::with_ints`].
    #[inline]
    pub fn get(&self, position: usize) -> i64 {
        with_ints!(self, |slots| slots[position].wide())
    }

    /// The low bits of each slot, as `T`. Free if they are stored so.
    pub fn to_buffer<T: Int>(&self) -> ScalarBuffer<T> {
        if self.width() == Width::of::<T>() {
            return self.storage.buffer.clone().into();
        }
        with_ints!(self, |slots| simd::map(slots, |slot| T::wrap(slot.wide())).into())
    }

    /// For each of the first `rows` but the last, whether the next one differs.
    pub fn changes(&self, rows: usize) -> BooleanBuffer {
        with_ints!(self, |slots| {
            simd::zip_bits(Side::Slots(&slots[..rows - 1]), Side::Slots(&slots[1..rows]), rows - 1, |a, b| a != b)
        })
    }

    /// How many slots have each value. All are in `0..count`.
    pub fn tally(&self, count: usize) -> std::sync::Arc<[u32]> {
        // A pass in vector instructions costs about a fortieth of counting row by row.
        if with_ints!(self, |codes| count * size_of_val(codes) <= 32 * codes.len()) {
            fn rows<T: Int>(codes: &[T], wanted: T) -> u32 {
                simd::count_set(&simd::bits(codes, move |code| code == wanted)) as u32
            }
            return (0..count as i64).map(|code| with_ints!(self, |codes| rows(codes, Int::wrap(code)))).collect();
        }
        // Neighbours often have one code. With a counter each, an increment need not wait for the one before.
        let mut counters = vec![[0u32; 4]; count];
        with_ints!(self, |codes| {
            let (fours, rest) = codes.as_chunks::<4>();
            for four in fours {
                (0..4).for_each(|at| counters[four[at].wide() as usize][at] += 1);
            }
            rest.iter().for_each(|code| counters[code.wide() as usize][0] += 1);
        });
        counters.iter().map(|four| four.iter().sum()).collect()
    }

    /// The item of `table` at each slot.
    pub fn look_up<T: ArrowNativeTypeOp>(&self, table: &[T]) -> Vec<T> {
        super::gather::slots(table, self)
    }

    /// A stretch, without copying.
    pub fn slice(&self, offset: usize, len: usize) -> Self {
        let width = self.width();
        let buffer = self.storage.buffer.slice_with_length(offset * width as usize, len * width as usize);
        Self { storage: Storage { width, buffer }, ..*self }
    }

    /// The same slots with exact bounds, in the narrowest width.
    pub fn narrowed(&self) -> Self {
        let (min, max) = self.exact_bounds();
        with_width!(Width::holding(min, max), |T| Self::bounded(self.to_buffer::<T>(), min, max))
    }

    /// All parts in a row, in the narrowest width that their bounds allow.
    pub(crate) fn concat(parts: &[&Ints]) -> Self {
        let min = parts.iter().map(|part| part.min).min().unwrap_or(0);
        let max = parts.iter().map(|part| part.max).max().unwrap_or(0);
        with_width!(Width::holding(min, max), |T| {
            let mut all = Vec::<T>::with_capacity(parts.iter().map(|part| part.len()).sum());
            for part in parts {
                with_ints!(part, |slots| simd::extend(&mut all, slots, |slot| T::wrap(slot.wide())));
            }
            Self::bounded(all, min, max)
        })
    }

    pub(crate) fn exact_bounds(&self) -> (i64, i64) {
        with_ints!(self, |slots| bounds(slots))
    }

    pub(crate) fn width(&self) -> Width {
        self.storage.width
    }

    pub(crate) fn bytes(&self) -> usize {
        self.storage.buffer.len()
    }

    pub(crate) fn buffer(&self) -> &Buffer {
        &self.storage.buffer
    }

    /// The same, holding on to little more memory than it shows.
    pub(crate) fn detached(&self) -> Self {
        Self { storage: Storage { width: self.width(), buffer: detached(self.buffer()) }, ..*self }
    }
}

/// `buffer`, or a copy if it is a small part of its allocation.
pub(crate) fn detached(buffer: &Buffer) -> Buffer {
    if buffer.capacity() <= buffer.len() + buffer.len() / 4 + 64 {
        return buffer.clone();
    }
    Buffer::from_slice_ref(buffer.as_slice())
}

fn bounds<T: Int>(slots: &[T]) -> (i64, i64) {
    let Some(&first) = slots.first() else { return (0, 0) };
    vectorised(
        #[inline(always)]
        |_| {
            let (mut min, mut max) = (first, first);
            for &slot in slots {
                (min, max) = (min.min(slot), max.max(slot));
            }
            (min.wide(), max.wide())
        },
    )
}
