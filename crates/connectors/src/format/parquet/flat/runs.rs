//! Parquet's hybrid of run-length encoding and bit packing, in which it keeps dictionary indices and marks NULLs.

use std::{cmp::Ordering, ops::Range};

use bytes::{Buf, Bytes};

use super::{
    unpack::{PADDING, unpack},
    vectorised,
};

/// Bit-packed values come in groups of eight. So many groups are unpacked at a time.
const GROUPS: usize = 64;

/// The longest run whose header is one byte.
const SHORT_RUN: usize = 63;
/// A short run is written in pieces of so many values, and what is too much is taken back.
const PIECE: usize = 16;

/// Reads the values in one part of a page.
pub(in super::super) struct Runs {
    /// What has not been read yet.
    bytes: Bytes,
    width: usize,
    /// The value of a repeated run, and how often it is still to be given.
    repeated: (u32, usize),
    /// The values of a bit-packed run that have not been unpacked yet.
    packed: usize,
    unpacked: Box<[[u32; 8]; GROUPS]>,
    unread: Range<usize>,
    is_cut_short: bool,
}

#[derive(Clone, Copy)]
enum Run<'a> {
    Repeated(u32, usize),
    Values(&'a [u32]),
}

impl Run<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Repeated(_, count) => *count,
            Self::Values(values) => values.len(),
        }
    }
}

impl Runs {
    /// Values of `width` bits. Gives `None` if there can be no such.
    pub fn new(bytes: Bytes, width: usize) -> Option<Self> {
        let unpacked = Box::new([[0; 8]; GROUPS]);
        (width <= 32).then_some(Self {
            bytes,
            width,
            repeated: (0, 0),
            packed: 0,
            unpacked,
            unread: 0..0,
            is_cut_short: false,
        })
    }

    /// The next values: at least one, and at most `most`. Gives `None` if there are no more.
    #[inline(always)]
    fn next(&mut self, most: usize) -> Option<Run<'_>> {
        while self.unread.is_empty() && self.repeated.1 == 0 {
            if self.packed > 0 { self.unpack() } else { self.begin_run() }?;
        }
        if self.unread.is_empty() {
            let count = most.min(self.repeated.1);
            self.repeated.1 -= count;
            return Some(Run::Repeated(self.repeated.0, count));
        }
        let given = self.unread.start..self.unread.end.min(self.unread.start + most);
        self.unread.start = given.end;
        Some(Run::Values(&self.unpacked.as_flattened()[given]))
    }

    /// Adds the `entries` whose positions are the next so many values. Gives `None` if one is not there, or missing.
    pub fn look_up<T: Copy>(&mut self, entries: &[T], count: usize, values: &mut Vec<T>) -> Option<()> {
        let end = values.len() + count;
        vectorised(
            #[inline(always)]
            || {
                while values.len() < end {
                    self.short_runs(end - values.len(), |position, count| {
                        let (piece, end) = ([*entries.get(position as usize)?; PIECE], values.len() + count);
                        while values.len() < end {
                            values.extend_from_slice(&piece);
                        }
                        values.truncate(end);
                        Some(())
                    })?;
                    match self.next(end - values.len())? {
                        Run::Repeated(at, count) => values.resize(values.len() + count, *entries.get(at as usize)?),
                        Run::Values(positions) => {
                            let last = positions.iter().fold(0, |last, &position| position.max(last));
                            entries.get(last as usize)?;
                            // SAFETY: even the greatest is in range. A test for each took as long as all the rest.
                            values.extend(positions.iter().map(|&at| unsafe { *entries.get_unchecked(at as usize) }));
                        }
                    }
                }
                Some(())
            },
        )
    }

    /// Gives `each` the value and the length of the short repeated runs that come next, and stops well before `most` values.
    /// The keys of a table of details repeat a dozen times, so a header is read as often as a word of packed values.
    #[inline(always)]
    fn short_runs(&mut self, mut most: usize, mut each: impl FnMut(u32, usize) -> Option<()>) -> Option<()> {
        if !self.is_between_runs() {
            return Some(());
        }
        let (value_bytes, mut rest) = (self.width.div_ceil(8), &self.bytes[..]);
        let mask = (1_u64 << (8 * value_bytes)) - 1;
        while most > SHORT_RUN
            && let Some(word) = rest.first_chunk().map(|&bytes| u64::from_le_bytes(bytes))
            && let (0, count @ 1..) = (word & 0x81, usize::from(word as u8 >> 1))
        {
            each((word >> 8 & mask) as u32, count)?;
            (most, rest) = (most - count, &rest[1 + value_bytes..]);
        }
        self.bytes.advance(self.bytes.len() - rest.len());
        Some(())
    }

    fn is_between_runs(&self) -> bool {
        self.unread.is_empty() && self.repeated.1 == 0 && self.packed == 0
    }

    /// The next so many values, which have one bit each, in words. Gives `None` if one is higher, or missing.
    pub fn bits(&mut self, count: usize) -> Option<Vec<u64>> {
        assert_eq!(self.width, 1);
        // All are set at first, since most rows have a value.
        let (mut words, mut done) = (vec![u64::MAX; count / 64 + 2], 0);
        let mut put = |at: usize, bits: u64, length: usize| {
            let zeros = (u128::from(!bits) & ((1 << length) - 1)) << (at % 64);
            words[at / 64] &= !zeros as u64;
            words[at / 64 + 1] &= !(zeros >> 64) as u64;
            length
        };
        while done < count {
            if self.is_between_runs() {
                self.begin_run()?;
            }
            let packed = self.packed.min(count - done).min(64) / 8 * 8;
            if let Some(&bytes) = self.bytes.first_chunk().filter(|_| packed > 0 && self.unread.is_empty()) {
                done += put(done, u64::from_le_bytes(bytes), packed);
                self.bytes.advance(packed / 8);
                self.packed -= packed;
                continue;
            }
            let run = self.next(count - done)?;
            match run {
                Run::Repeated(1, _) => {}
                Run::Repeated(0, zeros) => {
                    (0..zeros).step_by(64).for_each(|at| _ = put(done + at, 0, 64.min(zeros - at)))
                }
                Run::Repeated(..) => return None,
                Run::Values(bits) => bits.iter().zip(done..).for_each(|(&bit, at)| _ = put(at, bit.into(), 1)),
            }
            done += run.len();
        }
        put(count, 0, 64);
        words.truncate(count.div_ceil(64));
        Some(words)
    }

    /// How many of the next so many `levels` are below the `highest`. Gives `None` if one is higher, or missing.
    pub fn count_below(&mut self, highest: u32, levels: usize) -> Option<usize> {
        vectorised(
            #[inline(always)]
            || self.count_all(highest, levels),
        )
    }

    #[inline(always)]
    fn count_all(&mut self, highest: u32, levels: usize) -> Option<usize> {
        let (mut left, mut below) = (levels, 0);
        while left > 0 {
            self.short_runs(left, |level, count| {
                (left, below) = (left - count, below + count * usize::from(level < highest));
                (level <= highest).then_some(())
            })?;
            if let Some((count, lower)) = self.count_packed(highest, left) {
                (left, below) = (left - count, below + lower);
                continue;
            } else if self.is_between_runs() {
                self.begin_run()?;
                continue;
            }
            let run = self.next(left)?;
            left -= run.len();
            below += match run {
                Run::Repeated(level, count) if level <= highest => count * usize::from(level < highest),
                Run::Values(levels) if levels.iter().all(|&level| level <= highest) => {
                    levels.iter().filter(|&&level| level < highest).count()
                }
                _ => return None,
            };
        }
        Some(below)
    }

    /// Passes over whole groups of at `most` so many values, if it can tell without unpacking them how many are below the `highest`.
    #[inline(always)]
    fn count_packed(&mut self, highest: u32, most: usize) -> Option<(usize, usize)> {
        let groups = self.packed.min(most) / 8;
        let bytes = self.bytes.get(..groups * self.width).filter(|_| groups > 0 && self.unread.is_empty())?;
        let below = match (self.width, highest) {
            (1, 1) => {
                let (words, rest) = bytes.as_chunks();
                let in_words = words.iter().map(|&word| u64::from_le_bytes(word).count_zeros() as usize);
                in_words.chain(rest.iter().map(|byte| byte.count_zeros() as usize)).sum()
            }
            _ if u64::from(highest) >> self.width > 0 => 8 * groups,
            _ => return None,
        };
        self.bytes.advance(groups * self.width);
        self.packed -= 8 * groups;
        Some((8 * groups, below))
    }

    /// How the bytes compare with those that the runs so far should have. `Less` is a last run that is cut short.
    pub fn compare_length(&self) -> Ordering {
        if self.is_cut_short { Ordering::Less } else { self.bytes.len().cmp(&(self.packed / 8 * self.width)) }
    }

    /// Whether the value that was given last is repeated further.
    pub fn repeats_on(&self) -> bool {
        self.repeated.1 > 0
    }

    #[inline]
    fn begin_run(&mut self) -> Option<()> {
        let mut header = 0_usize;
        for shift in (0..).step_by(7) {
            let byte = self.bytes.try_get_u8().ok().filter(|_| shift < 35)?;
            header |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                break;
            }
        }
        if header & 1 == 1 {
            self.packed = 8 * (header >> 1);
        } else {
            let value = |value, byte| Some(value | u32::from(self.bytes.try_get_u8().ok()?) << (8 * byte));
            self.repeated = ((0..self.width.div_ceil(8)).try_fold(0, value)?, header >> 1);
        }
        (header > 1).then_some(())
    }

    /// Some writers cut the last group short.
    #[inline(never)]
    fn unpack(&mut self) -> Option<()> {
        let present = (8 * self.bytes.len()).checked_div(self.width).unwrap_or(usize::MAX);
        let count = self.packed.min(8 * GROUPS).min(present);
        let groups = &mut self.unpacked[..count.div_ceil(8)];
        let length = groups.len() * self.width;
        let padded = (self.bytes.len() < length + PADDING).then(|| [&self.bytes[..], &[0; 32 + PADDING]].concat());
        unpack(padded.as_deref().unwrap_or(&self.bytes), self.width, groups);
        self.is_cut_short |= self.bytes.len() < length;
        self.bytes.advance(length.min(self.bytes.len()));
        (self.packed, self.unread) = (self.packed - count, 0..count);
        (count > 0).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_runs_give_what_comes_run_by_run() {
        use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
        let mut draws = (0u64..).map(|at| BuildHasherDefault::<DefaultHasher>::new().hash_one(at));
        let mut below = |end: usize| (draws.next().unwrap() >> 8) as usize % end;
        for _ in 0..3000 {
            let (width, mut bytes) = ([0_usize, 1, 3, 8, 9, 17, 32][below(7)], Vec::new());
            for _ in 0..below(80) {
                let value = (below(1 << width.min(9)) as u32).to_le_bytes();
                match below(200) {
                    0 => bytes.push(0),
                    1..10 => bytes.extend([3].into_iter().chain((0..width).map(|_| u8::from(width < 10)))),
                    10..20 => bytes.extend([0x82, 1].iter().chain(&value[..width.div_ceil(8)])),
                    _ => bytes.extend([2 + 2 * below(63) as u8].iter().chain(&value[..width.div_ceil(8)])),
                }
            }
            let entries = Vec::from_iter(0..510 + below(3) as u32);
            let highest = entries.len() as u32 - 1;
            let [mut looked_up, mut counted, mut by_runs] =
                [(); 3].map(|()| Runs::new(bytes.clone().into(), width).unwrap());
            loop {
                let count = 1 + below(700);
                let one = |_| {
                    let (Run::Repeated(value, _) | Run::Values(&[value])) = by_runs.next(1)? else { return None };
                    (value <= highest).then_some(value)
                };
                let (want, mut got) = ((0..count).map(one).collect::<Option<Vec<_>>>(), Vec::new());
                assert_eq!(looked_up.look_up(&entries, count, &mut got).map(|()| got), want);
                let lower = want.map(|values| values.iter().filter(|&&value| value < highest).count());
                assert_eq!(counted.count_below(highest, count), lower);
                if lower.is_none() {
                    break;
                }
            }
        }
    }

    #[test]
    fn bits_in_words_are_those_that_come_run_by_run() {
        use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
        let mut draws = (0u64..).map(|at| BuildHasherDefault::<DefaultHasher>::new().hash_one(at));
        let mut below = |end: u64| (draws.next().unwrap() >> 8) % end;
        for _ in 0..2000 {
            let mut bytes = Vec::new();
            for _ in 0..=below(11) {
                let length: u8 = 1 + below(63) as u8;
                match below(41) as u8 {
                    0..20 => bytes.extend([length << 1 | 1].into_iter().chain((0..length).map(|_| below(256) as u8))),
                    value => bytes.extend([length << 1 | 0x80, below(3) as u8, value / 10 - 2]),
                }
            }
            bytes.truncate(bytes.len() - below(2) as usize);
            let [mut in_words, mut by_runs] = [(); 2].map(|()| Runs::new(bytes.clone().into(), 1).unwrap());
            loop {
                let count: usize = 1 + below(700) as usize;
                let want = (0..count).try_fold(vec![0; count.div_ceil(64)], |mut words, at| {
                    let (Run::Repeated(bit @ ..2, _) | Run::Values(&[bit])) = by_runs.next(1)? else { return None };
                    words[at / 64] |= u64::from(bit) << (at % 64);
                    Some(words)
                });
                assert_eq!(in_words.bits(count), want);
                if want.is_none() {
                    break;
                }
            }
        }
    }
}
