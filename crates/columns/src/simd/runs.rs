//! Runs of neighbouring rows: from a bitmap of their edges to lists, and back to rows.

use arrow::buffer::BooleanBuffer;

use super::{Words, count_set, extend, set_positions, vectorised};

const EACH_BYTE: u64 = u64::MAX / 255;

/// A byte for each bit of each byte: how many are set up to and including it, and how many bits it takes to reach those.
static IN_BYTE: [[u64; 256]; 2] = {
    let (mut tables, mut byte) = ([[0; 256]; 2], 0);
    while byte < 256 {
        let mut bit = 0;
        while bit < 8 {
            let so_far = byte as u8 & u8::MAX >> (7 - bit);
            tables[0][byte] |= (so_far.count_ones() as u64) << (8 * bit);
            tables[1][byte] |= (8 - so_far.leading_zeros() as u64) << (8 * bit);
            bit += 1;
        }
        byte += 1;
    }
    tables
};

/// Where each run starts, and then the number of rows. For each row but the last, `changes` says whether it ends one.
pub fn run_bounds(changes: &BooleanBuffer) -> Vec<u32> {
    let ends = set_positions(changes, count_set(changes));
    let mut starts = Vec::with_capacity(ends.len() + 2);
    starts.push(0);
    extend(&mut starts, &ends, |end| end as u32 + 1);
    starts.push(changes.len() as u32 + 1);
    starts
}

/// For each row, how many runs come before its own. `changes` is as for [`run_bounds`].
pub fn run_numbers(changes: &BooleanBuffer) -> Vec<u32> {
    let in_word = |before: u8, _, byte: u8| {
        (IN_BYTE[0][usize::from(byte)] + u64::from(before) * EACH_BYTE, before + byte.count_ones() as u8)
    };
    by_words(changes, in_word, |before, _, count| before + count)
}

/// For each row, the first of its run.
pub fn run_firsts(changes: &BooleanBuffer) -> Vec<u32> {
    let in_word = |before: u8, first: u8, byte: u8| {
        let is_earlier = (1u128 << (8 * byte.trailing_zeros())).wrapping_sub(1) as u64 & EACH_BYTE;
        let base = u64::from(before) * is_earlier + u64::from(first) * (EACH_BYTE - is_earlier);
        let last = std::hint::select_unpredictable(byte == 0, before, first + 8 - byte.leading_zeros() as u8);
        (IN_BYTE[1][usize::from(byte)] + base, last)
    };
    by_words(changes, in_word, |before, row, last| if last == 0 { before } else { row + last })
}

/// Zero for the first row, and then a result for each bit, in two steps. `in_word` gives a small number for each bit of a
/// byte, and the last of them; and `widen` the result. Both are told what came just before, and where their bits begin.
#[inline(always)]
fn by_words(
    changes: &BooleanBuffer,
    in_word: impl Fn(u8, u8, u8) -> (u64, u8),
    widen: impl Fn(u32, u32, u32) -> u32,
) -> Vec<u32> {
    let words = Words::new(changes);
    let (mut small, mut results) = (vec![[0u8; 64]; words.len()], Vec::with_capacity(1 + 64 * words.len()));
    results.push(0);
    let slots = results.spare_capacity_mut().as_chunks_mut::<64>().0;
    vectorised(
        #[inline(always)]
        move |_| {
            for (small, word) in small.iter_mut().zip(words.iter()) {
                let mut before = 0;
                for (at, eight) in small.as_chunks_mut::<8>().0.iter_mut().enumerate() {
                    let all;
                    (all, before) = in_word(before, 8 * at as u8, (word >> (8 * at)) as u8);
                    *eight = all.to_le_bytes();
                }
                // Or the compiler would try several words at once, with gathers.
                std::hint::black_box(());
            }
            let mut before = 0;
            for (word, (slots, small)) in slots.iter_mut().zip(small).enumerate() {
                for bit in 0..64 {
                    slots[bit].write(widen(before, 64 * word as u32, small[bit].into()));
                }
                // SAFETY: it has just been written.
                before = unsafe { std::hint::black_box(slots)[63].assume_init() };
            }
        },
    );
    // SAFETY: a slot has been written for each bit.
    unsafe { results.set_len(changes.len() + 1) };
    results
}

/// Gives each row the value of its run. `starts` is as from [`run_bounds`].
pub fn fill_runs<T: Copy>(values: &[T], starts: &[u32]) -> Vec<T> {
    /// A run is written in whole steps, and the next overwrites the excess. So short runs all take the same branches.
    const STEP_ROWS: usize = 16;
    assert!(starts[0] == 0 && starts.len() == values.len() + 1);
    let rows = starts[values.len()] as usize;
    let mut filled = Vec::with_capacity(rows + STEP_ROWS);
    let slots = filled.spare_capacity_mut();
    vectorised(
        #[inline(always)]
        move |_| {
            for (&value, ends) in values.iter().zip(starts.windows(2)) {
                let mut row = ends[0] as usize;
                while row < ends[1] as usize {
                    for slot in &mut slots[row..row + STEP_ROWS] {
                        slot.write(value);
                    }
                    row += STEP_ROWS;
                }
            }
        },
    );
    // SAFETY: the starts lead from zero to `rows`, and all rows between any two have been written.
    unsafe { filled.set_len(rows) };
    filled
}

#[test]
fn every_way_to_tell_runs_agrees() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let mut random = StdRng::seed_from_u64(1);
    super::at_each_level(|| {
        for (length, chance) in (0..300).flat_map(|length| [0.0, 0.02, 0.5, 1.0].map(|chance| (length, chance))) {
            let changes = BooleanBuffer::collect_bool(400, |_| random.random_bool(chance)).slice(length % 9, length);
            let (mut bounds, mut numbers, mut firsts) = (vec![0], vec![0], vec![0]);
            for (changes, row) in changes.iter().zip(1..) {
                bounds.extend(changes.then_some(row));
                numbers.push(bounds.len() as u32 - 1);
                firsts.push(bounds[bounds.len() - 1]);
            }
            bounds.push(length as u32 + 1);
            assert_eq!(fill_runs(&bounds[..bounds.len() - 1], &bounds), firsts);
            assert_eq!((run_bounds(&changes), run_numbers(&changes), run_firsts(&changes)), (bounds, numbers, firsts));
        }
    });
}
