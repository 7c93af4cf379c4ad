//! Look-ups and filters by the shuffles of AVX2, where AVX-512 has an instruction for each.

use std::{arch::x86_64::*, mem::transmute};

use arrow::datatypes::{ArrowNativeType, ToByteSlice};

/// For each byte, the positions of its set bits, a byte for each.
static SET_BITS: [i64; 256] = {
    let (mut all, mut byte) = ([0; 256], 1usize);
    while byte < 256 {
        all[byte] = all[byte & (byte - 1)] << 8 | byte.trailing_zeros() as i64;
        byte += 1;
    }
    all
};

/// Whether [`lookup`] takes this table. It needs a shuffle for each 16 of its bytes.
pub(super) fn holds<T>(table: &[T]) -> bool {
    matches!(size_of::<T>(), 1 | 2 | 4) && (1..=128).contains(&table.len()) && size_of_val(table) <= 256
}

/// The value at each position. Each byte of the values is looked up by itself, 16 values at a time.
#[target_feature(enable = "avx2")]
pub(super) fn lookup<T: ArrowNativeType>(table: &[T], positions: &[i8]) -> Vec<T> {
    assert!(holds(table));
    // A shuffle gives zero for a position before its 16, but not for one after them. So each part undoes the one before.
    let (mut parts, bytes) = ([[[0u8; 16]; 4]; 8], table.to_byte_slice());
    for (at, byte) in bytes.iter().enumerate() {
        let (row, earlier) = (at / size_of::<T>(), at.checked_sub(16 * size_of::<T>()));
        parts[row / 16][at % size_of::<T>()][row % 16] = byte ^ earlier.map_or(0, |at| bytes[at]);
    }
    let (parts, last) = (&parts[..table.len().div_ceil(16)], _mm256_set1_epi8((table.len() - 1) as i8));
    // Putting the bytes together again moves the rows, within each half of a register. This order makes up for that.
    let order = match size_of::<T>() {
        1 => _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7),
        2 => _mm256_setr_epi32(0, 1, 4, 5, 2, 3, 6, 7),
        _ => _mm256_setr_epi32(0, 2, 4, 6, 1, 3, 5, 7),
    };
    let (chunks, rest) = positions.as_chunks::<32>();
    let mut out = Vec::<T>::with_capacity(positions.len());
    for (slots, chunk) in out.spare_capacity_mut().as_chunks_mut::<32>().0.iter_mut().zip(chunks) {
        // SAFETY: any bits are valid in both.
        let at = unsafe { transmute::<[i8; 32], __m256i>(*chunk) };
        let mut at = _mm256_min_epu8(_mm256_permutevar8x32_epi32(at, order), last);
        let mut found = [_mm256_setzero_si256(); 4];
        for part in parts {
            for byte in 0..size_of::<T>() {
                // SAFETY: as above.
                let sixteen = _mm256_broadcastsi128_si256(unsafe { transmute::<[u8; 16], __m128i>(part[byte]) });
                found[byte] = _mm256_xor_si256(found[byte], _mm256_shuffle_epi8(sixteen, at));
            }
            at = _mm256_sub_epi8(at, _mm256_set1_epi8(16));
        }
        let (a, b) = (_mm256_unpacklo_epi8(found[0], found[1]), _mm256_unpackhi_epi8(found[0], found[1]));
        let (c, d) = (_mm256_unpacklo_epi8(found[2], found[3]), _mm256_unpackhi_epi8(found[2], found[3]));
        let values = match size_of::<T>() {
            1 => found,
            2 => [a, b, c, d],
            _ => [
                _mm256_unpacklo_epi16(a, c),
                _mm256_unpackhi_epi16(a, c),
                _mm256_unpacklo_epi16(b, d),
                _mm256_unpackhi_epi16(b, d),
            ],
        };
        for (at, register) in values.into_iter().enumerate().take(size_of::<T>()) {
            // SAFETY: 32 slots are a register for each byte of one.
            unsafe { _mm256_storeu_si256(slots.as_mut_ptr().cast::<__m256i>().add(at), register) };
        }
    }
    // SAFETY: the loop wrote a value of the table to each of these.
    unsafe { out.set_len(32 * chunks.len()) };
    out.extend(rest.iter().map(|&at| table[usize::from(at as u8).min(table.len() - 1)]));
    out
}

/// Writes the slots whose bit is set, of 1, 2, 4 or 8 bytes, and anything after them.
///
/// # Safety
///
/// There is room for 64 slots at `to`.
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) unsafe fn compress<T: Copy>(chunk: &[T; 64], word: u64, mut to: *mut T) {
    let lanes = 8.min(32 / size_of::<T>());
    for step in 0..64 / lanes {
        let bits = (word >> (step * lanes)) as usize & ((1 << lanes) - 1);
        let at = _mm_cvtsi64_si128(SET_BITS[bits]);
        let twice = _mm_add_epi8(at, at);
        let halves = _mm_unpacklo_epi8(twice, _mm_or_si128(twice, _mm_set1_epi8(1)));
        // SAFETY: each arm reads and writes `lanes` slots, and no more have been kept than were read before.
        unsafe {
            let from = chunk.as_ptr().add(step * lanes);
            match size_of::<T>() {
                1 => _mm_storeu_si64(to.cast(), _mm_shuffle_epi8(_mm_loadu_si64(from.cast()), at)),
                2 => _mm_storeu_si128(to.cast(), _mm_shuffle_epi8(_mm_loadu_si128(from.cast()), halves)),
                size => {
                    let at = _mm256_cvtepu8_epi32(if size == 4 { at } else { halves });
                    _mm256_storeu_si256(to.cast(), _mm256_permutevar8x32_epi32(_mm256_loadu_si256(from.cast()), at))
                }
            }
            to = to.add(bits.count_ones() as usize);
        }
    }
}

/// Writes `first` plus the position of each set bit, and anything after them.
///
/// # Safety
///
/// There is room for 64 at `to`.
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) unsafe fn write_positions(word: u64, first: i32, mut to: *mut i32) {
    for byte in 0..8 {
        let bits = (word >> (8 * byte)) as u8;
        let at = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(SET_BITS[usize::from(bits)]));
        // SAFETY: at most eight have been kept for each byte before.
        unsafe {
            _mm256_storeu_si256(to.cast(), _mm256_add_epi32(at, _mm256_set1_epi32(first + 8 * byte)));
            to = to.add(bits.count_ones() as usize);
        }
    }
}
