//! Between values and bitmaps, 64 rows at a time.

#[cfg(target_arch = "x86_64")]
use std::{arch::x86_64::*, mem::transmute};
use std::{hint::select_unpredictable, mem::MaybeUninit, ops::Deref};

use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, ScalarBuffer};

use super::{
    Level, Simd,
    flags::{Flag, with_flags},
    vectorised,
};

/// One side of an operation on rows.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Side<'a, T> {
    Constant(T),
    Slots(&'a [T]),
}

impl<T: Copy> Side<'_, T> {
    #[inline(always)]
    pub(crate) fn at(self, row: usize) -> T {
        match self {
            Self::Constant(value) => value,
            Self::Slots(values) => values[row],
        }
    }
}

/// A bitmap as aligned words. The bits beyond its length may be anything.
#[derive(Clone)]
pub(crate) struct Words(ScalarBuffer<u64>);

impl Words {
    pub fn new(bits: &BooleanBuffer) -> Self {
        let (buffer, words) = (bits.inner(), bits.len().div_ceil(64));
        if bits.offset().is_multiple_of(64)
            && buffer.as_ptr().cast::<u64>().is_aligned()
            && buffer.len() >= bits.offset() / 8 + words * 8
        {
            return Self(ScalarBuffer::new(buffer.clone(), bits.offset() / 64, words));
        }
        if bits.offset().is_multiple_of(8) {
            let mut copy = MutableBuffer::from_len_zeroed(8 * words);
            copy[..bits.len().div_ceil(8)].copy_from_slice(&buffer[bits.offset() / 8..][..bits.len().div_ceil(8)]);
            return Self(copy.into());
        }
        Self(bits.bit_chunks().iter_padded().take(words).collect())
    }
}

impl Deref for Words {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        &self.0
    }
}

/// Whether `f` is true of each value.
#[inline(always)]
pub fn bits<A: Copy>(values: &[A], f: impl Fn(A) -> bool) -> BooleanBuffer {
    pair_bits(values, values, move |a, _| f(a))
}

/// Whether `f` is true of each row's pair.
#[inline(always)]
pub fn zip_bits<A: Copy>(left: Side<A>, right: Side<A>, rows: usize, f: impl Fn(A, A) -> bool) -> BooleanBuffer {
    match (left, right) {
        (Side::Constant(a), Side::Constant(b)) if f(a, b) => BooleanBuffer::new_set(rows),
        (Side::Constant(_), Side::Constant(_)) => BooleanBuffer::new_unset(rows),
        (Side::Constant(a), Side::Slots(right)) => bits(right, move |b| f(a, b)),
        (Side::Slots(left), Side::Constant(b)) => bits(left, move |a| f(a, b)),
        (Side::Slots(left), Side::Slots(right)) => pair_bits(left, right, f),
    }
}

#[inline(always)]
fn pair_bits<A: Copy>(left: &[A], right: &[A], f: impl Fn(A, A) -> bool) -> BooleanBuffer {
    let rows = left.len();
    let ((left, left_rest), (right, right_rest)) = (left.as_chunks::<64>(), right[..rows].as_chunks::<64>());
    let rest = left_rest.iter().zip(right_rest).rev().fold(0, |word, (&a, &b)| word << 1 | u64::from(f(a, b)));
    let mut words = Vec::with_capacity(left.len() + 1);
    let slots = &mut words.spare_capacity_mut()[..left.len()];
    vectorised(
        #[inline(always)]
        move |simd| {
            let f = f;
            for ((slot, left), right) in slots.iter_mut().zip(left).zip(right) {
                slot.write(with_flags!(simd, A, |F| {
                    let mut flags: [F; 64] = [0; 64];
                    for at in 0..64 {
                        flags[at] = -F::from(f(left[at], right[at]));
                    }
                    F::pack(simd, flags)
                }));
            }
        },
    );
    // SAFETY: the loop wrote one word for each chunk.
    unsafe { words.set_len(left.len()) };
    words.push(rest);
    BooleanBuffer::new(Buffer::from_vec(words), 0, rows)
}

/// `chosen` for each row whose bit is set, and `other` for the rest.
#[inline(always)]
pub fn blend<T: Copy>(mask: &BooleanBuffer, chosen: Side<T>, other: Side<T>) -> Vec<T> {
    let (words, rows) = (&Words::new(mask), mask.len());
    let mut out = Vec::with_capacity(rows);
    let (slots, rest) = out.spare_capacity_mut()[..rows].as_chunks_mut::<64>();

    for (slot, row) in rest.iter_mut().zip(slots.len() * 64..) {
        slot.write(if words[row / 64] >> (row % 64) & 1 == 1 { chosen } else { other }.at(row));
    }
    if !slots.is_empty() {
        // A constant is one chunk that is read again and again.
        let repeated = ([chosen.at(0); 64], [other.at(0); 64]);
        blend_chunks(slots, words, chunks(chosen, &repeated.0), chunks(other, &repeated.1));
    }
    // SAFETY: every whole chunk has been written, and the rest.
    unsafe { out.set_len(rows) };
    out
}

/// The chunks of a side, and the step from one row's chunk to the next.
fn chunks<'a, T>(side: Side<'a, T>, repeated: &'a [T; 64]) -> (&'a [[T; 64]], usize) {
    match side {
        Side::Constant(_) => (std::slice::from_ref(repeated), 0),
        Side::Slots(values) => (values.as_chunks().0, 1),
    }
}

fn blend_chunks<T: Copy>(
    slots: &mut [[MaybeUninit<T>; 64]],
    words: &[u64],
    (chosen, chosen_step): (&[[T; 64]], usize),
    (other, other_step): (&[[T; 64]], usize),
) {
    vectorised(
        #[inline(always)]
        move |simd| {
            for (chunk, slots) in slots.iter_mut().enumerate() {
                let (chosen, mut values) = (chosen[chunk * chosen_step], other[chunk * other_step]);
                with_flags!(simd, T, |F| {
                    let flags = F::unpack(simd, words[chunk]);
                    for at in 0..64 {
                        values[at] = select_unpredictable(flags[at] < 0, chosen[at], values[at]);
                    }
                });
                *slots = values.map(MaybeUninit::new);
            }
        },
    );
}

/// Adds each term, in order, to the sums of the rows whose bit it has set. `sums` is padded to whole chunks.
#[inline(always)]
pub(crate) fn add_where<T: Copy>(sums: &mut [T], terms: &[(Words, T)], add: impl Fn(T, T) -> T) {
    vectorised(
        #[inline(always)]
        move |simd| {
            for (chunk, stored) in sums.as_chunks_mut::<64>().0.iter_mut().enumerate() {
                let mut sums = *stored;
                for (words, term) in terms {
                    with_flags!(simd, T, |F| {
                        let flags = F::unpack(simd, words[chunk]);
                        for at in 0..64 {
                            sums[at] = select_unpredictable(flags[at] < 0, add(sums[at], *term), sums[at]);
                        }
                    });
                }
                *stored = sums;
            }
        },
    );
}

/// How many bits are set. Arrow's own count is compiled without the instruction for it.
pub fn count_set(mask: &BooleanBuffer) -> usize {
    let (words, whole) = (Words::new(mask), mask.len() / 64);
    let rest = words.get(whole).map_or(0, |word| word & !(u64::MAX << (mask.len() % 64)));
    vectorised(
        #[inline(always)]
        |_| {
            let mut count = rest.count_ones() as usize;
            for word in &words[..whole] {
                count += word.count_ones() as usize;
            }
            count
        },
    )
}

/// The positions of the set bits, ascending. There are `set` of them.
pub(crate) fn set_positions(mask: &BooleanBuffer, set: usize) -> Vec<i32> {
    let (words, is_dense) = (Words::new(mask), set * 4 >= mask.len());
    vectorised(
        #[inline(always)]
        |simd| {
            let mut positions = Vec::<i32>::with_capacity(set + 64);
            let (slots, mut count) = (positions.spare_capacity_mut(), 0);
            for (chunk, &word) in words.iter().enumerate() {
                let slots = slots[count..].first_chunk_mut().expect("there is room for 64 more");
                simd.write_positions(word, chunk as i32 * 64, is_dense, slots);
                count += word.count_ones() as usize;
            }
            // SAFETY: each word wrote a slot for each of its bits.
            unsafe { positions.set_len(count) };
            while positions.pop_if(|position| *position as usize >= mask.len()).is_some() {}
            positions
        },
    )
}

impl Simd {
    /// Writes `first` plus the position of each set bit to the first slots, and anything to some after them: a few
    /// needless writes cost less than a mispredicted branch.
    #[inline(always)]
    fn write_positions(self, mut word: u64, first: i32, is_dense: bool, slots: &mut [MaybeUninit<i32>; 64]) {
        #[cfg(target_arch = "x86_64")]
        if self.0 == Level::Avx512 {
            // SAFETY: the processor has the instructions, and each store fills one chunk of `slots`.
            unsafe {
                let all = transmute::<[u8; 64], __m512i>(std::array::from_fn(|at| at as u8));
                let quarters = transmute::<__m512i, [__m128i; 4]>(_mm512_maskz_compress_epi8(word, all));
                let used = if word.count_ones() <= 16 { 1 } else { 4 };
                for (slots, &quarter) in slots.as_chunks_mut::<16>().0.iter_mut().zip(&quarters[..used]) {
                    let positions = _mm512_add_epi32(_mm512_cvtepu8_epi32(quarter), _mm512_set1_epi32(first));
                    _mm512_storeu_si512(slots.as_mut_ptr().cast(), positions);
                }
            }
            return;
        }
        #[cfg(target_arch = "x86_64")]
        if self.0 == Level::Avx2 && is_dense {
            // SAFETY: the processor has the instructions, and there are 64 slots.
            return unsafe { super::shuffles::write_positions(word, first, slots.as_mut_ptr().cast()) };
        }
        for slots in slots.as_chunks_mut::<4>().0 {
            for slot in slots {
                slot.write(first + word.trailing_zeros() as i32);
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
        }
    }
}
