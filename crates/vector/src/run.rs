//! Runs a program over a batch, tile by tile. This file keeps every access within its input or output.

use std::ops::Range;

use crate::{
    Format, Output, Program, SMALL_TABLE_ROWS, Uniform,
    builder::{InputKind, Kind, OutputKind},
    program::Engine,
};

/// With fewer rows, starting each phase and each sum costs more. With more, reading memory no longer overlaps with them.
const TILE_ROWS: usize = 256;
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
    /// In place of [`Format::Words`]: the value of each run of rows, and where each starts and the last ends.
    Runs(&'a [f64], &'a [u32]),
    /// At least one row.
    Table(&'a [f64]),
}

/// What a thread needs to run programs. It is allocated once, for many batches.
#[derive(Default)]
pub struct Workspace {
    uniforms: Vec<u64>,
    /// The same, as the machine code wants them.
    repeated: Vec<u64>,
    /// A tile for each place that needs one, and then what the engine needs.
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
        let tile_rows = TILE_ROWS.min(rows.next_multiple_of(STRIP_ROWS));
        let (tiles, engine_strips) = self.prepare(program, inputs, rows, tile_rows);
        let mut places = tiles.clone();
        // For an input of runs: the latest run, and how many rows of the tile are known to have its value.
        let mut runs = vec![(0, 0); inputs.len()];
        for first in (0..rows).step_by(tile_rows.max(1)) {
            let own = first..rows.min(first + tile_rows);
            let padded = own.len().next_multiple_of(STRIP_ROWS);
            for (place, (input, kind)) in inputs.iter().zip(&program.inputs).enumerate() {
                // SAFETY: each input has a tile of its own, of `tile_rows` words.
                let tile = unsafe { std::slice::from_raw_parts_mut(tiles[place].at.cast::<u64>(), padded) };
                match (*input, *kind) {
                    (Input::Rows(bytes), InputKind::Rows(format)) => {
                        let bytes = &bytes[first / 8 * format as usize..(own.end * format as usize).div_ceil(8)];
                        places[place].at = if padded == own.len() {
                            bytes.as_ptr().cast_mut()
                        } else {
                            pad(bytes, format, own.len(), tile)
                        };
                    }
                    (Input::Runs(values, starts), InputKind::Rows(Format::Words)) => {
                        fill_runs(values, starts, &own, &mut runs[place], tile)
                    }
                    (Input::Table(values), InputKind::Table { is_small }) if first == 0 => {
                        let last = u32::try_from(values.len().wrapping_sub(1)).expect("a table has a row").into();
                        places[place] = Address { at: values.as_ptr().cast_mut().cast(), last };
                        if is_small {
                            tile[..SMALL_TABLE_ROWS].fill(0);
                            assert!(values.len() <= SMALL_TABLE_ROWS);
                            tile.iter_mut().zip(values).for_each(|(word, value)| *word = value.to_bits());
                            places[place].at = tile.as_mut_ptr().cast();
                        }
                    }
                    (Input::Table(_), InputKind::Table { .. }) => {}
                    _ => panic!("an input is not of its kind"),
                }
            }
            for (place, kind) in (inputs.len()..).zip(&program.outputs) {
                let offset = [(OutputKind::Words, 8 * first), (OutputKind::Bits, first / 8)];
                if let Some((_, bytes)) = offset.iter().find(|(other, _)| other == kind) {
                    places[place].at = tiles[place].at.wrapping_add(*bytes);
                }
            }
            // SAFETY: each place has `padded` rows. A phase reads a tile only after an earlier one has written it.
            unsafe {
                self.run_tile(program, &places, padded, engine_strips);
                for &place in &program.failures {
                    let words = std::slice::from_raw_parts(places[place].at.cast::<u64>(), padded / 64);
                    if words.iter().any(|word| *word != 0) {
                        return false;
                    }
                }
            }
            each_tile(&Tiles { rows: own, program, places: &places });
        }
        for (words, kind) in self.written.iter_mut().zip(&program.outputs) {
            // SAFETY: all rows have been stored.
            unsafe { words.set_len(words_of(*kind, rows)) };
        }
        true
    }

    /// Makes room. Gives the start of each place's own memory, and the strips that are left for the engine.
    fn prepare(
        &mut self,
        program: &Program,
        inputs: &[Input],
        rows: usize,
        tile_rows: usize,
    ) -> (Vec<Address>, *mut [Strip]) {
        let engine_strips = match &program.engine {
            Engine::Interpreted(phases) => phases.iter().map(|phase| phase.strips).max().unwrap_or(0),
            #[cfg(target_arch = "x86_64")]
            Engine::Compiled(compiled) => {
                compiled.repeat(&self.uniforms, &mut self.repeated);
                compiled.spill_bytes.div_ceil(size_of::<Strip>())
            }
        };
        let tiles = inputs.len() + program.outputs.iter().filter(|kind| **kind == OutputKind::Tile).count();
        let strips = tiles * tile_rows / STRIP_ROWS;
        self.strips.resize(self.strips.len().max(strips + engine_strips), ZEROS);
        let start = self.strips.as_mut_ptr();
        let mut tiles = (0..).map(|tile| start.wrapping_add(tile * tile_rows / STRIP_ROWS).cast::<u8>());
        let mut places = Vec::from_iter(tiles.by_ref().take(inputs.len()));
        self.written.resize(program.outputs.len(), Vec::new());
        for (words, &kind) in self.written.iter_mut().zip(&program.outputs) {
            words.clear();
            words.reserve_exact(words_of(kind, rows.next_multiple_of(STRIP_ROWS)));
            places.extend(if kind == OutputKind::Tile { tiles.next() } else { Some(words.as_mut_ptr().cast()) });
        }
        let places = places.into_iter().map(|at| Address { at, last: 0 }).collect();
        (places, std::ptr::slice_from_raw_parts_mut(start.wrapping_add(strips), engine_strips))
    }

    /// # Safety
    ///
    /// Each place has so many `rows`, and `strips` are the engine's.
    #[expect(unsafe_op_in_unsafe_fn, reason = "all of it rests on that promise")]
    unsafe fn run_tile(&self, program: &Program, places: &[Address], rows: usize, strips: *mut [Strip]) {
        for (number, phase) in program.phases.iter().enumerate() {
            match &program.engine {
                Engine::Interpreted(phases) => phases[number].run(places, &self.uniforms, rows, &mut *strips),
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

fn words_of(kind: OutputKind, rows: usize) -> usize {
    match kind {
        OutputKind::Tile => 0,
        OutputKind::Words => rows,
        OutputKind::Bits => rows.div_ceil(64),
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

/// Within a long run the tile stays as it is.
fn fill_runs(
    values: &[f64],
    starts: &[u32],
    rows: &Range<usize>,
    (run, filled): &mut (usize, usize),
    tile: &mut [u64],
) {
    if rows.end <= starts[*run + 1] as usize && *filled >= tile.len() {
        return;
    }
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
