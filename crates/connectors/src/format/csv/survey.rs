//! Reads all of an input's CSV files, to learn the columns' types and where the files can be cut.
//!
//! A line break inside quotes looks like any other, so only a parser that began at the top knows where a record begins.
//! To use every core all the same, each block is parsed on the guess that its first line begins a record. The guess is
//! right if the block before ended there; if not, the block is parsed again from where that one did end. A guess
//! gives up at a record that is longer than its block, so all guesses together read the file only a few times.

use std::ops::Range;

use arrow::datatypes::{Field, Schema};

use super::{
    records::{MAX_RECORD_BYTES, Records},
    values::Candidates,
};
use crate::{
    File,
    error::Result,
    file::Layout,
    format::{Opener, columns},
};

const BLOCK_BYTES: u64 = 1 << 20;
/// Each block costs three requests besides its own bytes.
const REMOTE_BLOCK_BYTES: u64 = 16 << 20;
/// Bounds the size of a snapshot, which every worker is sent.
const MAX_BLOCKS_PER_FILE: u64 = 1024;

/// What the records that begin in a block are like.
struct Survey {
    /// Empty, except in a file's first block.
    header: Vec<String>,
    /// From the start of the first to the end of the last.
    bytes: Range<u64>,
    rows: u64,
    types: Vec<Candidates>,
}

enum Start {
    Known(u64),
    FirstLineFrom(u64),
}

/// Completes the `files`, and gives their common columns and their rows.
pub(super) fn survey(opener: &Opener, files: &mut [File]) -> Result<(Schema, u64)> {
    let blocks: Vec<(usize, Range<u64>)> = files
        .iter()
        .enumerate()
        .flat_map(|(index, file)| blocks(opener, file).map(move |block| (index, block)))
        .collect();
    let guesses = opener.map(&blocks, 2, |(index, block)| {
        let start = if block.start == 0 { Start::Known(0) } else { Start::FirstLineFrom(block.start) };
        scan(opener, &files[*index], start, block.end)
    });
    let (mut names, mut types, mut rows, mut reached) = (Vec::new(), Vec::new(), 0, 0);
    let mut positions = Vec::new();
    for ((index, block), guess) in blocks.into_iter().zip(guesses) {
        let file = &mut files[index];
        let survey = match guess {
            guess if block.start == 0 => guess?,
            Ok(guess) if guess.bytes.start == reached => guess,
            _ => scan(opener, file, Start::Known(reached), block.end)?,
        };
        if names.is_empty() {
            (names, types) = (survey.header.clone(), survey.types.clone());
        }
        if block.start == 0 {
            let [wanted, found] =
                [&names, &survey.header].map(|names| names.iter().map(String::as_str).collect::<Vec<_>>());
            positions = columns::positions(&file.path, &wanted, &found)?;
        }
        for (known, &position) in types.iter_mut().zip(&positions) {
            known.intersect(survey.types[position]);
        }
        if let (Layout::Records { cuts }, true) = (&mut file.layout, block.start > 0 && survey.rows > 0) {
            cuts.push(survey.bytes.start);
        }
        (rows, reached) = (rows + survey.rows, survey.bytes.end);
    }
    let fields = names.iter().zip(types).map(|(name, candidates)| Field::new(name, candidates.data_type(), true));
    Ok((Schema::new(fields.collect::<Vec<_>>()), rows))
}

fn blocks(opener: &Opener, file: &File) -> impl Iterator<Item = Range<u64>> {
    let least = if opener.is_remote() { REMOTE_BLOCK_BYTES } else { BLOCK_BYTES };
    let size = least.max(file.bytes.div_ceil(MAX_BLOCKS_PER_FILE));
    (0..file.bytes.div_ceil(size).max(1)).map(move |block| block * size..(block + 1) * size)
}

fn scan(opener: &Opener, file: &File, start: Start, end: u64) -> Result<Survey> {
    let is_first = matches!(start, Start::Known(0));
    let most_record_bytes = match start {
        Start::Known(_) => MAX_RECORD_BYTES,
        Start::FirstLineFrom(offset) => MAX_RECORD_BYTES.min(end - offset),
    };
    let (header, mut records) = Records::open(opener.open(file)?, most_record_bytes)?;
    match start {
        Start::Known(offset) => records.skip_to(offset),
        Start::FirstLineFrom(offset) => {
            records.skip_to(offset - 1);
            records.skip_line(end)?;
        }
    }
    let (first, mut rows, mut types) = (records.offset(), 0, vec![Candidates::ANY; header.len()]);
    while records.advance(end)? {
        types.iter_mut().zip(records.fields()?).for_each(|(candidates, field)| candidates.observe(field));
        rows += 1;
    }
    Ok(Survey { header: if is_first { header } else { Vec::new() }, bytes: first..records.offset(), rows, types })
}
