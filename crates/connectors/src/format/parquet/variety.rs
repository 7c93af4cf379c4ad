//! Guesses from a footer how many different values each column has, where they lie, and which columns are sorted. Only
//! the choice of plan depends on it.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use baton_types::{ColumnBounds, Value};
use parquet::file::{metadata::ColumnChunkMetaData, statistics::Statistics};

use super::footer::Footer;
use crate::{File, InputSpec, Snapshot, format::Opener, source::Survey};

/// So many leading bits of a column's span are told.
const SPAN_BITS: u32 = 4;
/// A range is told in steps of which the column's span has at least so many, and fewer than twice as many.
const RANGE_STEPS: i128 = 64;
/// But a step is never finer than this, so that no range shows an exact value.
const LEAST_RANGE_STEP: i128 = 4;
/// About what an entry of a compressed dictionary takes.
const ENTRY_BYTES: i64 = 4;
/// A writer gives up on a dictionary when it grows large, so a large one says nothing.
const MOST_DICTIONARY_BYTES: i64 = 128 << 10;

/// Adds those guesses to a survey. The first and the last file are enough to span a column that the files are sorted by.
pub(crate) fn with_guesses(survey: Survey, opener: &Opener, files: &[File]) -> Survey {
    let footers = footers_of_ends(opener, files);
    let variety = |chunks: &Vec<&ColumnChunkMetaData>| {
        whole_range(chunks)
            .map(|range| span(range, survey.rows))
            .or_else(|| chunks.iter().try_fold(None, |most, chunk| Some(most.max(Some(entries(chunk)?))))?)
    };
    let columns: Vec<_> = survey.schema.fields().iter().map(|field| chunks_of(&footers, field.name())).collect();
    Survey {
        variety: columns.iter().map(variety).collect(),
        ranges: columns.iter().map(|chunks| whole_range(chunks).map(rounded_outwards)).collect(),
        sorted_columns: (0..columns.len()).filter(|&at| is_sorted(&columns[at])).collect(),
        ..survey
    }
}

/// Guesses anew where the integers lie, from the first and the last file that pruning has left.
pub(crate) fn guess_from_ends(snapshot: &mut Snapshot, spec: &InputSpec, opener: &Opener, files: &[File]) {
    let (schema, footers) = (snapshot.schema(), footers_of_ends(opener, files));
    snapshot.variety.resize(schema.fields().len(), None);
    snapshot.ranges.resize(schema.fields().len(), None);
    for (column, field) in schema.fields().iter().enumerate().filter(|(_, it)| spec.declared(it.name()).is_none()) {
        let stored = snapshot.mapping.stored.as_ref().and_then(|stored| stored.get(column));
        if let Some(range) = whole_range(&chunks_of(&footers, stored.map_or(field.name(), |it| &it.name))) {
            snapshot.variety[column] = Some(span(range, snapshot.rows));
            snapshot.ranges[column] = Some(rounded_outwards(range));
        }
    }
}

fn footers_of_ends(opener: &Opener, files: &[File]) -> Vec<Footer> {
    let ends = Vec::from_iter(files.iter().take(1).chain(files.iter().skip(1).next_back()));
    let read = |file: &&File| Footer::read_with_statistics(&*opener.open_to_guess(file)?);
    opener.map(&ends, ends.len().max(1), read).into_iter().flatten().collect()
}

fn chunks_of<'a>(footers: &'a [Footer], name: &String) -> Vec<&'a ColumnChunkMetaData> {
    let groups = footers.iter().flat_map(|footer| footer.metadata.row_groups());
    let named = |chunk: &&ColumnChunkMetaData| chunk.column_path().parts() == std::slice::from_ref(name);
    groups.flat_map(|group| group.columns()).filter(named).collect()
}

/// Guesses anew for the columns by which an input has been pruned, from their bounds in the parts that are `kept`. Or the
/// planner would expect its filters to drop as many rows again.
pub(crate) fn guess_from_bounds(snapshot: &mut Snapshot, kept: &[ColumnBounds]) {
    let (schema, mut by_column) = (snapshot.schema(), BTreeMap::<usize, BTreeSet<_>>::new());
    for (&column, bounds) in kept.iter().flatten() {
        by_column.entry(column).or_default().extend(bounds.least.as_ref().zip(bounds.greatest.as_ref()));
    }
    snapshot.variety.resize(schema.fields().len(), None);
    snapshot.ranges.resize(schema.fields().len(), None);
    for (column, ends) in by_column.into_iter().filter(|(_, ends)| !ends.is_empty()) {
        let integer = |value: Option<&Value>| match value? {
            Value::Number(number) if !schema.field(column).data_type().is_floating() => i64::try_from(*number).ok(),
            _ => None,
        };
        let range = integer(ends.iter().map(|it| it.0).min()).zip(integer(ends.iter().map(|it| it.1).max()));
        let counted = ends.iter().all(|(least, greatest)| least == greatest).then_some(ends.len() as u64);
        let variety = counted.or(range.map(|range| span(range, snapshot.rows)));
        snapshot.variety[column] = variety.or(snapshot.variety[column]);
        snapshot.ranges[column] = range.map(rounded_outwards);
    }
}

/// The least and the greatest integer of a chunk.
fn range(chunk: &&ColumnChunkMetaData) -> Option<(i64, i64)> {
    match chunk.statistics()? {
        Statistics::Int32(ints) => Some((i64::from(*ints.min_opt()?), i64::from(*ints.max_opt()?))),
        Statistics::Int64(ints) => Some((*ints.min_opt()?, *ints.max_opt()?)),
        _ => None,
    }
}

fn whole_range(chunks: &[&ColumnChunkMetaData]) -> Option<(i64, i64)> {
    chunks.iter().filter_map(range).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

/// A number below the least, and one above the greatest. The second follows from the first and the span. If it were
/// rounded by itself, then the two could show where a column lies whose exact span is known.
fn rounded_outwards((least, greatest): (i64, i64)) -> (i64, i64) {
    let span = i128::from(greatest) - i128::from(least) + 1;
    let step = 1 << (span / RANGE_STEPS).max(LEAST_RANGE_STEP).ilog2();
    let below = (i128::from(least) - 1).div_euclid(step) * step;
    let above = below + ((span - 1) / step + 2) * step;
    (below.try_into().unwrap_or(i64::MIN), above.try_into().unwrap_or(i64::MAX))
}

/// Whether there are several chunks, and their ranges at most touch. The order of the files does not matter.
fn is_sorted(chunks: &[&ColumnChunkMetaData]) -> bool {
    let Some(mut ranges) = chunks.iter().map(range).collect::<Option<Vec<_>>>() else { return false };
    ranges.sort_unstable();
    ranges.len() > 1 && ranges.is_sorted_by(|before, after| before.1 <= after.0 && before.0 < after.1)
}

/// About how many integers lie between the least and the greatest. The exact number would be the greatest value of a
/// column that starts at 1, so it is told only if it is that of the `rows`.
fn span((least, greatest): (i64, i64), rows: u64) -> u64 {
    let span = greatest.abs_diff(least).saturating_add(1);
    match span.cmp(&rows) {
        // Downwards, so that a foreign key does not seem to have more values than the table that it refers to.
        Ordering::Less => span & (u64::MAX << (span.ilog2() + 1).saturating_sub(SPAN_BITS)),
        Ordering::Equal => rows,
        // It counts nothing then, and its order of magnitude is enough.
        Ordering::Greater => span.checked_next_power_of_two().unwrap_or(u64::MAX),
    }
}

/// How many values a chunk's dictionary has.
fn entries(chunk: &ColumnChunkMetaData) -> Option<u64> {
    let bytes = chunk.data_page_offset().checked_sub(chunk.dictionary_page_offset()?)?;
    let counted = chunk.statistics().and_then(Statistics::distinct_count_opt);
    (1..MOST_DICTIONARY_BYTES).contains(&bytes).then(|| counted.unwrap_or((bytes / ENTRY_BYTES) as u64))
}

#[test]
fn a_range_is_the_same_for_several_columns_of_one_span_and_holds_their_values() {
    for span in [1, 2, 5, 20, 255, 256, 1000, 2_000_000] {
        for least in -20..20 {
            let range_from = |least: i64| rounded_outwards((least, least + span - 1));
            let (below, above) = range_from(least);
            assert!(below < least && least + span - 1 < above && above - below <= span + 8.max(span / 32));
            assert!((below + 1..=below + 4).all(|other| range_from(other) == (below, above)));
        }
    }
    assert_eq!(rounded_outwards((i64::MIN, i64::MAX)), (i64::MIN, i64::MAX));
}
