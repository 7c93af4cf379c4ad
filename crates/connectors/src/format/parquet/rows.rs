//! Decodes a piece of a Parquet file.

use std::{collections::VecDeque, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, new_null_array},
    datatypes::DataType,
    error::ArrowError,
};
use baton_types::Bounds;

use super::{
    fastparquet,
    footer::Footer,
    group::{Decoded, Group, Reading, Span},
    range_index::RangeIndex,
    statistics::contradict,
    values::convert,
};
use crate::{
    InputError,
    error::Result,
    file::Selection,
    format::{
        Sandboxed, columns, declared, guarded,
        widening::{common_type, is_same, widen},
    },
    source::{Decoder, Wanted},
    split::{Piece, scale},
    store::OpenFile,
};

/// Later row groups are requested from a bucket until this much is on its way or waiting. It is about what one thread
/// decodes while a request is answered.
const AHEAD_BYTES: u64 = 8 << 20;

/// The rows of one piece.
pub(crate) struct Rows {
    /// The position in the file of the row after the latest batch. A batch has no gaps.
    pub end_row: u64,
    /// That of each row group's first row.
    first_rows: Vec<u64>,
    file: Arc<OpenFile>,
    footer: Footer,
    wanted: Wanted,
    /// The positions in the file of the columns to decode, ascending.
    decoded: Vec<usize>,
    /// For each wanted column, its place in `decoded`, if the file has it.
    order: Vec<Option<usize>>,
    index: Option<RangeIndex>,
    /// For each wanted column, its type in the file if that is another. Our own decoder's integers would not tell theirs.
    stored_types: Vec<Option<DataType>>,
    /// For each place in [`Wanted::pruned_by`], what the statistics say of each row group.
    bounds: Vec<(usize, Vec<Bounds>)>,
    spans: VecDeque<Span>,
    /// The spans that come before those, each with its reading unless it is for a sandbox.
    next: VecDeque<(Span, Option<Reading>)>,
    current: Option<Current>,
}

enum Current {
    Here(Box<Group>),
    Sandboxed(Sandboxed),
}

impl Rows {
    pub fn new(file: Arc<OpenFile>, footer: Footer, piece: &Piece, wanted: Wanted) -> Result<Self> {
        if matches!(&piece.file.part.selection, Selection::Groups(kept) if kept.footer != footer.digest()) {
            return Err(InputError::damaged(&file.path, "it was written again while the run was being submitted"));
        }
        let mut rows = Self::without_spans(file, footer, wanted)?;
        rows.spans = spans(&rows.footer, piece);
        guarded(&piece.file.path, || rows.fetch_ahead())?;
        Ok(rows)
    }

    pub(super) fn of_span(file: Arc<OpenFile>, mut span: Span, skip: u64, wanted: Wanted) -> Result<Self> {
        span.rows.start += skip;
        let footer = Footer::read(&file)?;
        Ok(Self { spans: [span].into(), ..Self::without_spans(file, footer, wanted)? })
    }

    fn without_spans(file: Arc<OpenFile>, footer: Footer, wanted: Wanted) -> Result<Self> {
        let (index, mut names) = (RangeIndex::of(&footer), columns::names(&footer.schema));
        names.extend(index.as_ref().map(|it| it.name.as_str()));
        let positions = columns::locate(&file.path, &wanted, &names, footer.rows > 0)?.into_iter();
        let positions = Vec::from_iter(positions.map(|at| at.filter(|&at| at < footer.schema.fields().len())));
        let declared = declared::as_declared(&file.path, &footer.schema, &wanted.spec)?;
        for (field, position) in wanted.schema.fields().iter().zip(&positions) {
            let Some(position) = *position else { continue };
            let (name, wanted, own) = (field.name(), field.data_type(), declared.field(position).data_type());
            if own != wanted && footer.rows > 0 && common_type(wanted, own).as_ref() != Some(wanted) {
                return Err(InputError::columns(&file.path, format!("`{name}` is {own}, not {wanted}")));
            }
        }
        let is_wanted = |name: &String| wanted.columns.iter().any(|&column| wanted.schema.field(column).name() == name);
        if let Some((_, error)) = footer.unsupported.iter().find(|(name, _)| is_wanted(name)) {
            return Err(error.clone());
        }
        let stored_type = |&column: &usize| {
            let own = footer.schema.field(positions[column]?).data_type();
            (!is_same(own, wanted.schema.field(column).data_type())).then(|| own.clone())
        };
        let stored_types = wanted.columns.iter().map(stored_type).collect();
        let mut decoded: Vec<usize> = wanted.columns.iter().filter_map(|&column| positions[column]).collect();
        decoded.sort_unstable();
        decoded.dedup();
        let order = wanted.columns.iter().map(|&column| decoded.binary_search(&positions[column]?).ok()).collect();
        let sizes = footer.metadata.row_groups().iter().map(|group| group.num_rows() as u64);
        let bounds = |&place: &usize| {
            let column = wanted.columns[place];
            Some((place, footer.bounds(positions[column]?, wanted.schema.field(column).data_type())?))
        };
        Ok(Self {
            end_row: 0,
            bounds: wanted.pruned_by.iter().filter_map(bounds).collect(),
            first_rows: sizes.scan(0, |next, rows| Some(std::mem::replace(next, *next + rows))).collect(),
            stored_types,
            file,
            footer,
            wanted,
            decoded,
            order,
            index,
            spans: VecDeque::new(),
            next: VecDeque::new(),
            current: None,
        })
    }

    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            match &mut self.current {
                Some(Current::Here(group)) if !group.span.rows.is_empty() => {
                    let rest = group.span.clone();
                    let (rows, decoded) = match group.decode()? {
                        Decoded::Rows(rows, decoded) => (rows, decoded),
                        Decoded::Unusual => {
                            let reading = Reading::begin(&self.file, &self.footer, &rest, &self.decoded, false)?;
                            self.current = Some(self.open(rest, reading)?);
                            continue;
                        }
                        Decoded::Refused => {
                            self.current = Some(self.open(rest, None)?);
                            continue;
                        }
                    };
                    let Wanted { schema, columns, .. } = &self.wanted;
                    let arrays = self.order.iter().zip(columns.iter()).zip(&self.stored_types).map(
                        |((&place, &column), stored)| {
                            let field = schema.field(column);
                            let Some(place) = place else {
                                return match self.index.as_ref().filter(|index| index.name == *field.name()) {
                                    Some(index) => declared::convert(
                                        &self.file.path,
                                        &index.values(self.end_row..self.end_row + rows as u64),
                                        field,
                                    ),
                                    None => Ok(new_null_array(field.data_type(), rows)),
                                };
                            };
                            let (name, wanted, position) = (field.name(), field.data_type(), self.decoded[place]);
                            let own = stored.as_ref().unwrap_or(wanted);
                            let array = match &decoded[place] {
                                (array, true) if own == wanted => return Ok(array.clone()),
                                (array, _) => finish(&self.footer, position, array, own),
                            };
                            let array = array.map_err(|error| {
                                group.explain(format!("in row group {}, column `{name}`: {error}", rest.group))
                            })?;
                            match self.wanted.spec.declared(name) {
                                _ if own == wanted => Ok(array),
                                Some(_) => declared::convert(&self.file.path, &array, field),
                                None => widen(&array, wanted).map_err(|error| {
                                    InputError::columns(
                                        &self.file.path,
                                        format!("`{name}` is {own}, not {wanted}: {error}"),
                                    )
                                }),
                            }
                        },
                    );
                    let arrays = arrays.collect::<Result<_>>()?;
                    return Ok(Some(columns::batch(schema, columns, arrays, rows)));
                }
                Some(Current::Sandboxed(rows)) => {
                    if let Some(batch) = rows.next_batch()? {
                        return Ok(Some(batch));
                    }
                }
                _ => {}
            }
            self.current = None;
            self.fetch_ahead()?;
            let Some((span, reading)) = self.next.pop_front() else { return Ok(None) };
            self.fetch_ahead()?;
            self.end_row = self.first_rows[span.group] + span.rows.start;
            self.current = Some(self.open(span, reading)?);
        }
    }

    /// Only the statistics of what is read can be checked. If those are false, others from the same writer may be too.
    fn check_statistics(&self, batch: &RecordBatch) -> Result<()> {
        let group = self.first_rows.partition_point(|&first| first <= self.end_row) - 1;
        let mut columns = self.bounds.iter();
        let Some((place, _)) = columns.find(|(place, bounds)| contradict(batch.column(*place), &bounds[group])) else {
            return Ok(());
        };
        let name = batch.schema_ref().field(*place).name();
        let cause = format!(
            "in row group {group}, the values of `{name}` contradict their statistics, and rows of this input were \
             skipped by such statistics; write its files again"
        );
        Err(InputError::damaged(&self.file.path, cause))
    }

    fn fetch_ahead(&mut self) -> Result<()> {
        // Even a row group of few bytes takes a request.
        const LEAST_BYTES: u64 = AHEAD_BYTES / 16;
        let bytes = |(_, reading): &(Span, Option<Reading>)| match reading {
            Some(reading) if self.file.is_remote() => reading.fetch.bytes().max(LEAST_BYTES),
            _ => AHEAD_BYTES,
        };
        let may_be_flat = self.stored_types.iter().all(Option::is_none);
        while self.next.iter().map(bytes).sum::<u64>() < AHEAD_BYTES
            && let Some(span) = self.spans.pop_front()
        {
            let reading = Reading::begin(&self.file, &self.footer, &span, &self.decoded, may_be_flat)?;
            self.next.push_back((span, reading));
        }
        Ok(())
    }

    fn open(&self, span: Span, reading: Option<Reading>) -> Result<Current> {
        Ok(match reading {
            Some(it) => Current::Here(it.open(&self.file, &self.footer, span, self.wanted.batch_rows)?.into()),
            None => Current::Sandboxed(Sandboxed::new(self.file.clone(), self.wanted.clone(), &span)),
        })
    }
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let file = self.file.clone();
        let batch = guarded(&file.path, || self.advance())?;
        batch.iter().try_for_each(|batch| self.check_statistics(batch))?;
        self.end_row += batch.as_ref().map_or(0, |batch| batch.num_rows() as u64);
        Ok(batch)
    }
}

/// Gives the decoded column at `position` in the file the values that its writer has meant.
fn finish(footer: &Footer, position: usize, array: &ArrayRef, meant: &DataType) -> Result<ArrayRef, ArrowError> {
    let array = convert(array, meant)?;
    match &footer.calendar {
        Some(calendar) => calendar.rebase(&array, footer.metadata.file_metadata(), position),
        None if footer.marks_missing_times => fastparquet::with_nulls(array),
        None => Ok(array),
    }
}

/// The rows of a piece. A boundary between pieces moves to the edge of a row group, unless the group is much larger
/// than a piece. It depends on the boundary and the file alone, so that two pieces agree on the one between them.
fn spans(footer: &Footer, piece: &Piece) -> VecDeque<Span> {
    let (groups, bytes) = (|| footer.groups(piece.file.part.kept_groups()), piece.file.read_bytes());
    let all_rows: u64 = groups().map(|(_, metadata)| metadata.num_rows() as u64).sum();
    let piece_rows = all_rows.div_ceil(piece.count.max(1)).max(1);
    let ours = scale(all_rows, piece.start, bytes)..scale(all_rows, piece.end, bytes);
    let (mut spans, mut first) = (VecDeque::new(), 0);
    for (group, metadata) in groups() {
        let rows = metadata.num_rows() as u64;
        let slices = if piece.file.is_object() { 1 } else { ((rows + piece_rows / 4) / piece_rows).max(1) };
        let mut slices = (0..slices)
            .map(|slice| scale(rows, slice, slices)..scale(rows, slice + 1, slices))
            .filter(|slice| !slice.is_empty() && ours.contains(&(first + slice.start.midpoint(slice.end))));
        if let Some(slice) = slices.next() {
            spans.push_back(Span { group, rows: slice.start..slices.next_back().unwrap_or(slice).end });
        }
        first += rows;
    }
    spans
}
