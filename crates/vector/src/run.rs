//! Runs a program over a batch, tile by tile. This file keeps every access within its input or output.

use std::ops::Range;

use crate::{
    Format, Output, Program, TableSize, Uniform,
    builder::{InputKind, Kind, OutputKind},
    program::Engine,
};

/// With fewer rows, starting each phase and each sum costs more. With more, reading memory no longer overlaps with them.
const TILE_ROWS: usize = 256;
/// Each place has a tile of its own. The further line keeps the same rows of two from looking alike to the processor.
pub(crate) const TILE_BYTES: usize = 8 * TILE_ROWS + 64;
/// A phase takes whole multiples of so many rows.
pub(crate) const STRIP_ROWS: usize = 64;

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct Strip(pub [u64; STRIP_ROWS]);

const ZEROS: Strip = Strip([0; STRIP_ROWS]);

/// Where the first row of a place is. Of a table also the position of its last row.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Address {
    pub at: *mut u8,
    pub last: u64,
}

/// What a program reads.
#[derive(Clone, Copy)]
pub enum Input<'a> {
    /// All rows, in the input's [`Format`].
    Rows(&'a [u8]),
    /// The value of each run of rows, and where each starts and the last ends.
    Runs(&'a [f64], &'a [u32]),
    /// At least one row.
    Table(&'a [f64]),
}

/// What a thread needs to run programs. It is allocated once, for many batches.
#[derive(Default)]
pub struct Workspace {
    uniforms: Vec<u64>,
    /// The same, as the machine code wants them.
    #[cfg(target_arch = "x86_64")]
    repeated: Vec<crate::x86::Repeated>,
    /// A tile for each place, and then what the engine needs.
    strips: Vec<Strip>,
    /// The outputs that have all rows.
    written: Vec<Vec<u64>>,
}

/// The outputs for the rows of one tile.
pub struct Tiles<'a> {
    /// Those rows.
    pub rows: Range<usize>,
    program: &'a Program,
    places: &'a [Address],
}

impl Tiles<'_> {
    /// The rows of what [`Value::to_tiles`](crate::Value::to_tiles) has named.
    #[inline]
    pub fn get(&self, output: Output) -> &[f64] {
        assert!(self.program.outputs[output.0] == OutputKind::Tile);
        let at = self.places[self.program.inputs.len() + output.0].at;
        // SAFETY: a tile has that many words, which are not written while this lives.
        unsafe { std::slice::from_raw_parts(at.cast(), self.rows.len()) }
    }
}

impl Workspace {
    /// Computes the uniform values. Gives whether they pass their guards.
    pub fn bind(&mut self, program: &Program, parameters: &[u64]) -> bool {
        assert_eq!(parameters.len(), program.parameters);
        let words = &mut self.uniforms;
        words.clear();
        for &(kind, [a, b, c]) in &program.uniforms {
            words.push(match kind {
                Kind::Constant(bits) => bits,
                Kind::Parameter(number) => parameters[number as usize],
                Kind::Apply(op) => op.apply(words[a], words[b], words[c]),
                Kind::Call(kernel) => {
                    let mut value = [f64::from_bits(words[a])];
                    kernel.0(&mut value, &[f64::from_bits(words[b])]);
                    value[0].to_bits()
                }
                Kind::Load(..) | Kind::Gather(..) => unreachable!("it is not uniform"),
            });
        }
        program.uniform_guards.iter().all(|&guard| words[guard] == 0)
    }

    /// An exported value of the program that was bound last.
    pub fn uniform(&self, program: &Program, uniform: Uniform) -> u64 {
        self.uniforms[program.exported[uniform.0]]
    }

    /// Takes the words or the bits of an output of the latest run, which has succeeded. The last word of bits is padded.
    pub fn take(&mut self, output: Output) -> Vec<u64> {
        std::mem::take(&mut self.written[output.0])
    }

    /// Runs the program that was bound last, and calls `each_tile` in the order of the rows. Gives whether all rows passed
    /// the guards. If not, it stops at the tile that has failed.
    pub fn run(&mut self, program: &Program, inputs: &[Input], rows: usize, mut each_tile: impl FnMut(&Tiles)) -> bool {
        assert!(inputs.len() == program.inputs.len() && self.uniforms.len() == program.uniforms.len());
        let (mut places, strips) = self.prepare(program, inputs, rows);
        let tile = |place: usize, rows: usize| {
            // SAFETY: each place has a tile of its own, to which there is no other reference.
            unsafe { std::slice::from_raw_parts_mut(strips.cast::<u8>().add(place * TILE_BYTES).cast::<u64>(), rows) }
        };
        // For each place that has all rows, the bytes of a tile. For each input of runs, the latest run, and how many rows of
        // its tile are known to have that value.
        let (mut steps, mut runs) = (Vec::new(), Vec::new());
        for (place, (input, kind)) in inputs.iter().zip(&program.inputs).enumerate() {
            match (*input, *kind) {
                (Input::Rows(bytes), InputKind::Rows(format)) => {
                    places[place].at = bytes[..(rows * format as usize).div_ceil(8)].as_ptr().cast_mut();
                    steps.push((place, TILE_ROWS / 8 * format as usize));
                }
                (Input::Runs(values, starts), InputKind::Runs) => runs.push((place, values, starts, (0, 0))),
                (Input::Table(values), InputKind::Table(size)) => {
                    places[place].last = u32::try_from(values.len().wrapping_sub(1)).expect("a table has a row").into();
                    if size != TableSize::Any {
                        copy_table(values, size, tile(place, 32));
                    } else {
                        places[place].at = values.as_ptr().cast_mut().cast();
                    }
                }
                _ => panic!("an input is not of its kind"),
            }
        }
        let written = (inputs.len()..).zip(&program.outputs).filter(|(_, kind)| **kind != OutputKind::Tile);
        steps.extend(written.map(|(place, kind)| (place, 8 * words_of(*kind, TILE_ROWS))));
        for first in (0..rows).step_by(TILE_ROWS) {
            let own = first..rows.min(first + TILE_ROWS);
            let padded = own.len().next_multiple_of(STRIP_ROWS);
            for (place, values, starts, latest) in &mut runs {
                // Within a long run the tile stays as it is.
                if own.end > starts[latest.0 + 1] as usize || latest.1 < padded {
                    fill_runs(values, starts, &own, latest, tile(*place, padded));
                }
            }
            if padded > own.len() {
                for (place, (input, kind)) in inputs.iter().zip(&program.inputs).enumerate() {
                    if let (Input::Rows(bytes), InputKind::Rows(format)) = (*input, *kind) {
                        let bytes = &bytes[first / 8 * format as usize..(rows * format as usize).div_ceil(8)];
                        places[place].at = pad(bytes, format, own.len(), tile(place, padded));
                    }
                }
            }
            // SAFETY: each place has `padded` rows. A phase reads a tile only after an earlier one has written it.
            unsafe {
                self.run_tile(program, &places, padded, strips);
                for &place in &program.failures {
                    let words = std::slice::from_raw_parts(places[place].at.cast::<u64>(), padded / 64);
                    if words.iter().any(|word| *word != 0) {
                        return false;
                    }
                }
            }
            each_tile(&Tiles { rows: own, program, places: &places });
            steps.iter().for_each(|&(place, bytes)| places[place].at = places[place].at.wrapping_add(bytes));
        }
        for (words, kind) in self.written.iter_mut().zip(&program.outputs) {
            // SAFETY: all rows have been stored.
            unsafe { words.set_len(words_of(*kind, rows)) };
        }
        true
    }

    /// Makes room. Gives the start of each place's own memory, and all strips.
    fn prepare(&mut self, program: &Program, inputs: &[Input], rows: usize) -> (Vec<Address>, *mut [Strip]) {
        let engine_strips = match &program.engine {
            Engine::Interpreted(phases) => phases.iter().map(|phase| phase.strips).max().unwrap_or(0),
            #[cfg(target_arch = "x86_64")]
            Engine::Compiled(compiled) => {
                compiled.repeat(&self.uniforms, &mut self.repeated);
                compiled.spill_bytes.div_ceil(size_of::<Strip>())
            }
        };
        let count = inputs.len() + program.outputs.len();
        self.strips.resize(self.strips.len().max(tile_strips(count) + engine_strips), ZEROS);
        let strips = std::ptr::from_mut(&mut self.strips[..]);
        let tile = |place: usize| Address { at: strips.cast::<u8>().wrapping_add(place * TILE_BYTES), last: 0 };
        let mut places = Vec::from_iter((0..count).map(tile));
        self.written.resize(program.outputs.len(), Vec::new());
        for ((words, &kind), place) in self.written.iter_mut().zip(&program.outputs).zip(&mut places[inputs.len()..]) {
            words.clear();
            words.reserve_exact(words_of(kind, rows.next_multiple_of(STRIP_ROWS)));
            if kind != OutputKind::Tile {
                place.at = words.as_mut_ptr().cast();
            }
        }
        (places, strips)
    }

    /// # Safety
    ///
    /// Each place has so many `rows`, and `strips` are the places' tiles and then the engine's.
    #[inline]
    #[expect(unsafe_op_in_unsafe_fn, reason = "all of it rests on that promise")]
    unsafe fn run_tile(&self, program: &Program, places: &[Address], rows: usize, strips: *mut [Strip]) {
        for (number, phase) in program.phases.iter().enumerate() {
            match &program.engine {
                Engine::Interpreted(phases) => {
                    let first = tile_strips(places.len());
                    let own = std::slice::from_raw_parts_mut(strips.cast::<Strip>().add(first), strips.len() - first);
                    phases[number].run(places, &self.uniforms, rows, own)
                }
                #[cfg(target_arch = "x86_64")]
                Engine::Compiled(compiled) => compiled.run(number, places, &self.repeated, rows, strips.cast()),
            }
            for &(kernel, first, second) in &phase.calls {
                let second = second.map_or(&[][..], |place| std::slice::from_raw_parts(places[place].at.cast(), rows));
                kernel.0(std::slice::from_raw_parts_mut(places[first].at.cast(), rows), second);
            }
        }
    }
}

/// The strips that the tiles of so many places take.
pub(crate) fn tile_strips(places: usize) -> usize {
    (places * TILE_BYTES).div_ceil(size_of::<Strip>())
}

fn words_of(kind: OutputKind, rows: usize) -> usize {
    match kind {
        OutputKind::Tile => 0,
        OutputKind::Words => rows,
        OutputKind::Bits => rows.div_ceil(64),
    }
}

/// Sixteen words, and then the low halves of the first eight, and their high halves.
fn copy_table(values: &[f64], size: TableSize, tile: &mut [u64]) {
    assert!(values.len() <= size as usize);
    tile.fill(0);
    tile.iter_mut().zip(values).for_each(|(word, value)| *word = value.to_bits());
    for pair in 0..4 {
        let (even, odd) = (tile[2 * pair], tile[2 * pair + 1]);
        (tile[16 + pair], tile[20 + pair]) = (even << 32 >> 32 | odd << 32, even >> 32 | odd >> 32 << 32);
    }
}

/// Copies the last rows of a batch to `tile`, and repeats the very last. So the rows that are added fail no further guard.
fn pad(bytes: &[u8], format: Format, rows: usize, tile: &mut [u64]) -> *mut u8 {
    let length = tile.len() / 8 * format as usize;
    // SAFETY: any bytes are valid words, and no format takes more than a word for a row.
    let tile = unsafe { std::slice::from_raw_parts_mut(tile.as_mut_ptr().cast::<u8>(), length) };
    let (copy, rest) = tile.split_at_mut(bytes.len());
    copy.copy_from_slice(bytes);
    if format == Format::Bits {
        let (last, bit) = (&mut copy[bytes.len() - 1], (rows - 1) % 8);
        let filler = (*last >> bit & 1).wrapping_neg();
        *last = *last & !(0xff << bit) | filler << bit;
        rest.fill(filler);
    } else {
        let last = &bytes[bytes.len() - format as usize / 8..];
        rest.iter_mut().zip(last.iter().cycle()).for_each(|(byte, same)| *byte = *same);
    }
    tile.as_mut_ptr()
}

fn fill_runs(
    values: &[f64],
    starts: &[u32],
    rows: &Range<usize>,
    (run, filled): &mut (usize, usize),
    tile: &mut [u64],
) {
    let mut row = rows.start;
    while row < rows.end {
        while starts[*run + 1] as usize <= row {
            *run += 1;
        }
        let end = Some(starts[*run + 1] as usize).filter(|end| *end < rows.end).unwrap_or(rows.start + tile.len());
        fill(&mut tile[row - rows.start..end - rows.start], values[*run].to_bits());
        *filled = if row == rows.start { end - row } else { 0 };
        row = end;
    }
}

fn fill(words: &mut [u64], word: u64) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn wide(words: &mut [u64], word: u64) {
            for own in words {
                *own = word;
            }
        }
        // SAFETY: the processor has that feature.
        return unsafe { wide(words, word) };
    }
    words.fill(word)
}
