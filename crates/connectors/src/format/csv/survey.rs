//! Reads all of an input's CSV files, to learn the columns' types and where the files can be cut.
//!
//! A line break inside quotes looks like any other, so only a parser that began at the top knows where a record begins.
//! To use every core all the same, each block is parsed on the guess that its first line begins a record. The guess is
//! right if the block before ended there; if not, the block is parsed again from where that one did end. A guess
//! gives up at a record that is longer than its block, so all guesses together read the file only a few times.

use std::{collections::BTreeSet, ops::Range};

use arrow::datatypes::{DataType, Field, Schema};
use baton_types::{Doubt, Suspicion};

use super::{
    column::Column,
    evidence::Evidence,
    records::MAX_RECORD_BYTES,
    sheet::Sheet,
    totals::{self, Totals},
};
use crate::{
    BATCH_ROWS, File, InputSpec,
    error::Result,
    file::Layout,
    format::{Opener, columns::Union},
    snapshot::ITERATION,
    source::Survey,
};

const BLOCK_BYTES: u64 = 1 << 20;
/// Each block costs three requests besides its own bytes.
const REMOTE_BLOCK_BYTES: u64 = 16 << 20;
/// Bounds the size of a snapshot, which every worker is sent.
const MAX_BLOCKS_PER_FILE: u64 = 1024;
/// Bounds the evidence that is in memory at once.
const BLOCKS_AT_ONCE: usize = 256;
/// Of one column. This too bounds the size of a snapshot.
const MOST_DOUBTED_LABELS: usize = 256;

/// What the records that begin in a block are like.
struct Block {
    /// Empty, except in a file's first block.
    header: Vec<String>,
    /// From the start of the first to the end of the last.
    bytes: Range<u64>,
    rows: u64,
    columns: Vec<Evidence>,
    may_have_totals: bool,
}

enum Start {
    Known(u64),
    FirstLineFrom(u64),
}

/// Completes the `files`, and gives their columns and their rows.
pub(super) fn survey(opener: &Opener, spec: &InputSpec, files: &mut [File]) -> Result<Survey> {
    let of_file = |(index, file)| blocks(opener, spec, file).into_iter().map(move |block| (index, block));
    let blocks: Vec<(usize, Range<u64>)> = files.iter().enumerate().flat_map(of_file).collect();
    let (mut union, mut columns) = (Union::default(), Vec::<(String, Evidence)>::new());
    let (mut positions, mut rows, mut reached) = (Vec::new(), 0, 0);
    let (mut of_file, mut suspects) = (Vec::<Evidence>::new(), BTreeSet::new());
    for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
        let guesses = opener.map(blocks, 2, |(index, range)| {
            let start = if range.start == 0 { Start::Known(0) } else { Start::FirstLineFrom(range.start) };
            scan(opener, spec, files, *index, start, range.end)
        });
        for ((index, range), guess) in blocks.iter().zip(guesses) {
            let block = match guess {
                guess if range.start == 0 => guess?,
                Ok(guess) if guess.bytes.start == reached => guess,
                _ => scan(opener, spec, files, *index, Start::Known(reached), range.end)?,
            };
            let file = &mut files[*index];
            if range.start == 0 {
                positions = union.add(&file.path, &Vec::from_iter(block.header.iter().map(String::as_str)))?;
                let new = positions[columns.len()..].iter().flatten();
                columns.extend(new.map(|&position| (block.header[position].clone(), Evidence::default())));
            }
            of_file.resize_with(block.columns.len(), Evidence::default);
            of_file.iter_mut().zip(block.columns).for_each(|(known, later)| known.merge(later));
            suspects.extend(block.may_have_totals.then_some(*index));
            if range.end == u64::MAX {
                let signs = Evidence::signs_of(of_file.iter());
                for ((name, known), position) in columns.iter_mut().zip(&positions) {
                    let Some(mut own) = position.map(|position| std::mem::take(&mut of_file[position])) else {
                        continue;
                    };
                    if spec.declared(name).is_none() && spec.csv.decimal.is_none() {
                        own.signs.suspect_lists(&signs);
                    }
                    own.signs.end_file(&signs);
                    known.merge(own);
                }
            }
            if let (Layout::Records { cuts }, true) = (&mut file.layout, range.start > 0 && block.rows > 0) {
                cuts.push(block.bytes.start);
            }
            *file.part.rows.get_or_insert(0) += block.rows;
            (rows, reached) = (rows + block.rows, block.bytes.end);
        }
    }
    let signs = Evidence::signs_of(columns.iter().map(|(_, evidence)| evidence));
    for (name, evidence) in &mut columns {
        if spec.declared(name).is_none() {
            evidence.settle(&signs);
        } else if !evidence.signs.is_settled(&signs) {
            let file = evidence.signs.example().map_or(0, |(file, _)| file);
            return Err(evidence.signs.refusal(&files[file].path, name));
        }
    }
    columns.retain(|(name, evidence)| !name.is_empty() || !evidence.data_type().is_null());
    let fields = columns.iter().map(|(name, evidence)| Field::new(name, evidence.data_type(), true));
    let mut survey = Survey::new(Schema::new(Vec::from_iter(fields)), rows);
    survey.mapping = union.into_mapping();
    for (name, evidence) in &columns {
        survey.doubts.extend(evidence.doubt(name, |file| files[file].path.clone(), spec.path.contains(ITERATION)));
        survey.habits.extend(evidence.habit(spec.path.contains(ITERATION)).map(|habit| (name.clone(), habit)));
        survey.decimal_signs.extend(evidence.signs.stored().map(|bits| (name.clone(), bits)));
    }
    let suspects = Vec::from_iter(suspects.into_iter().map(|index| &files[index]));
    let found = opener.map(&suspects, 1, |file| totals::find(opener.open(file)?, spec, &survey.schema, false));
    let mut kinds = Vec::new();
    for (file, found) in suspects.iter().zip(found) {
        found?.into_iter().for_each(|totals| gather(&mut kinds, &file.path, totals));
    }
    kinds.into_iter().for_each(|(file, totals)| doubt_totals(&mut survey.doubts, file, totals));
    Ok(survey)
}

/// Rows with the same label and the same blanks are of one kind, which has the first file and the fields that they share.
fn gather<'a>(kinds: &mut Vec<(&'a str, Totals)>, file: &'a str, new: Totals) {
    fn blanks(totals: &Totals) -> impl Iterator<Item = &String> {
        totals.fields.iter().filter(|(_, text)| text.is_empty()).map(|(column, _)| column)
    }
    let is_full = kinds.iter().filter(|(_, it)| it.column == new.column).count() >= MOST_DOUBTED_LABELS;
    let is_alike =
        |it: &Totals| it.column == new.column && it.label == new.label && (is_full || blanks(it).eq(blanks(&new)));
    match kinds.iter_mut().find(|(_, it)| is_alike(it)) {
        Some((_, kind)) => kind.fields.retain(|column, text| new.fields.get(column) == Some(text)),
        None if is_full => {}
        None => kinds.push((file, new)),
    }
}

/// Each kind gets a doubt. They take the place of the one about the column's type, which they explain.
fn doubt_totals(doubts: &mut Vec<Doubt>, file: &str, Totals { column, label, fields }: Totals) {
    let refused = doubts.iter().find(|it| it.column == column).and_then(|it| it.refused);
    let quoted = Some((label, serde_json::json!(fields).to_string()));
    doubts.retain(|it| it.column != column || it.suspicion == Suspicion::Totals);
    doubts.push(Doubt { column, file: file.into(), suspicion: Suspicion::Totals, refused, quoted });
}

/// The last has no end, as a text may be longer than its file.
fn blocks(opener: &Opener, spec: &InputSpec, file: &File) -> Vec<Range<u64>> {
    let least = if opener.is_remote() { REMOTE_BLOCK_BYTES } else { BLOCK_BYTES };
    let most_blocks =
        if spec.csv.encoding.is_some() || super::gzip::is_named(&file.path) { 1 } else { MAX_BLOCKS_PER_FILE };
    let starts = (0..file.bytes.max(1)).step_by(least.max(file.bytes.div_ceil(most_blocks)) as usize);
    starts.clone().zip(starts.skip(1).chain([u64::MAX])).map(|(start, end)| start..end).collect()
}

fn scan(opener: &Opener, spec: &InputSpec, files: &[File], index: usize, start: Start, end: u64) -> Result<Block> {
    let mut sheet = Sheet::open(opener.open(&files[index])?, spec)?;
    let is_first = matches!(start, Start::Known(0));
    let header = sheet.columns.iter().filter(|_| is_first).map(|(name, _)| name.clone()).collect();
    match start {
        Start::Known(offset) => sheet.records.text.skip_to(offset),
        Start::FirstLineFrom(offset) => {
            sheet.records.most_record_bytes = MAX_RECORD_BYTES.min(end - offset);
            sheet.records.text.skip_to(offset - 1);
            sheet.records.text.skip_line(end)?;
        }
    }
    let mut uses = sheet.by_field(|column| match spec.declared(column) {
        None => Some(Use::Infer(Evidence::default())),
        Some(DataType::Utf8) => None,
        Some(declared) => Some(Use::Check(
            Box::new(Column::new(column, declared, true)),
            declared.is_numeric().then(Evidence::default),
        )),
    });
    let (first, mut rows, mut watch) = (sheet.records.text.offset(), 0, totals::Watch::default());
    while sheet.advance(end)? {
        for (at, (field, purpose)) in sheet.records.fields()?.zip(&mut uses).enumerate() {
            match purpose {
                Some(Use::Infer(seen)) => seen.observe(field, &sheet.notation, index, || sheet.records.is_quoted(at)),
                Some(Use::Check(column, seen)) => {
                    seen.iter_mut()
                        .for_each(|seen| seen.observe_sign(sheet.notation.text(field), &sheet.notation, index));
                    column.read(field, &sheet)?;
                    (rows % BATCH_ROWS as u64 == 0).then(|| column.take());
                }
                None => {}
            }
        }
        watch.observe(&sheet)?;
        rows += 1;
    }
    let evidence = |(_, field): &(String, usize)| match uses[*field].take() {
        Some(Use::Infer(seen) | Use::Check(_, Some(seen))) => seen,
        _ => Evidence::default(),
    };
    let columns = sheet.columns.iter().map(evidence).collect();
    Ok(Block { header, bytes: first..sheet.records.text.offset(), rows, columns, may_have_totals: watch.is_suspect() })
}

/// What is done with the values in one field of each record.
enum Use {
    Infer(Evidence),
    /// Those of a declared type are read and dropped, so that one that does not fit is found before the run begins.
    /// Numbers still give evidence of their decimal sign.
    Check(Box<Column>, Option<Evidence>),
}
