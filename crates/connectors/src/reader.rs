//! Reads a split, one piece after another.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc,
        mpsc::{Receiver, sync_channel},
    },
    thread,
};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use baton_host::{crash, while_others_compute};

use crate::{
    BATCH_ROWS, ColumnMapping, InputError, InputSpec, ScanReads, Split,
    error::Result,
    root::inside,
    source::{self, Decoder, Source, Wanted},
    split::Piece,
    store::copy::{self, InputCopy},
};

/// Of a bucket, pieces are opened ahead until they cover so many bytes of their files, or are so many.
const AHEAD_BYTES: u64 = 16 << 20;
const MOST_PIECES_AHEAD: usize = 8;

/// Its thread lasts until this is read or dropped. A `JoinHandle` that is dropped would detach a thread that may just be
/// ending, and glibc can crash on that (its bug 19951).
type Opening = Receiver<thread::Result<Result<Box<dyn Decoder>>>>;

/// The batches of a split. None is empty, and nothing follows an error.
pub struct Reader {
    source: Arc<dyn Source>,
    wanted: Wanted,
    reads: Option<ScanReads>,
    current: Option<Box<dyn Decoder>>,
    /// The piece that was begun last, and how many of its rows have been given.
    begun: Option<(Piece, usize)>,
    /// How many of the next rows have been given already, before the piece was opened again in the copy.
    repeated_rows: usize,
    copy: Option<Arc<dyn InputCopy>>,
    /// Whether the rest is read from the copy.
    is_copy_used: bool,
    /// The next pieces. Each has a thread that waits for its footer and requests its first chunks.
    opening: VecDeque<(Piece, Opening)>,
    /// The pieces after those.
    pieces: VecDeque<Piece>,
}

/// Reads the `columns` of `schema`, in that order, from a split. The `mapping` is that of the input's snapshot.
/// Text may come as `Utf8`, `Utf8View` or a dictionary, and an `Int32`, `Int64`, `Date32` or decimal as any signed integers
/// that hold its units. That may differ from batch to batch. In a column that the input was
/// [`pruned_by`](crate::Snapshot::pruned_by), a value that contradicts its own statistics is an error.
///
/// This does not wait. From a bucket it begins to fetch, so make the next split's reader while this one is at work.
pub fn read(
    root: &str,
    split: &Split,
    spec: &Arc<InputSpec>,
    mapping: &Arc<ColumnMapping>,
    schema: &SchemaRef,
    columns: &[usize],
    pruned_by: &[usize],
) -> Result<Reader, InputError> {
    let wanted = Wanted {
        spec: spec.clone(),
        mapping: mapping.clone(),
        schema: schema.clone(),
        columns: columns.into(),
        pruned_by: (0..columns.len()).filter(|&place| pruned_by.contains(&columns[place])).collect(),
        batch_rows: BATCH_ROWS,
    };
    let (source, pieces) = (source::open(root)?.into(), split.pieces.clone().into());
    let mut reader = Reader {
        source,
        wanted,
        reads: ScanReads::current(),
        current: None,
        begun: None,
        repeated_rows: 0,
        copy: None,
        is_copy_used: false,
        opening: VecDeque::new(),
        pieces,
    };
    reader.open_ahead();
    Ok(reader)
}

impl Iterator for Reader {
    type Item = Result<RecordBatch, InputError>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.advance().or_else(|error| self.try_copy(error));
        if next.is_err() {
            (self.current, self.opening, self.pieces) = Default::default();
        }
        next.transpose()
    }
}

impl Reader {
    /// Turns to the input's `copy` if the original does not give the pinned bytes.
    pub fn or_from(mut self, copy: Option<Arc<dyn InputCopy>>) -> Self {
        if copy.as_ref().is_some_and(|copy| copy.is_in_use() || self.pieces.iter().any(|it| it.file.is_captured())) {
            self.turn_to_copy();
        }
        Self { copy, ..self }
    }

    fn turn_to_copy(&mut self) {
        self.opening.drain(..).rev().for_each(|(piece, _)| self.pieces.push_front(piece));
        if let Some((piece, rows)) = self.begun.take() {
            self.pieces.push_front(piece);
            self.repeated_rows = rows;
        }
        (self.current, self.is_copy_used) = (None, true);
    }

    /// If the copy is out of reach too, the original's `error` is the one to act on.
    fn try_copy(&mut self, error: InputError) -> Result<Option<RecordBatch>> {
        let is_of_store = error.is_local() || matches!(error, InputError::Changed { .. } | InputError::Path { .. });
        if self.copy.is_none() || self.is_copy_used || !is_of_store {
            return Err(error);
        }
        self.turn_to_copy();
        self.advance().map_err(|of_copy| if of_copy.is_transient() { error } else { of_copy })
    }

    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let (Some(decoder), Some((piece, rows))) = (&mut self.current, &mut self.begun)
                && let (start, end) = piece.file.part.first_rows.unwrap_or((0, u64::MAX))
                && let left @ 1.. = end as usize - *rows
                && let Some(batch) = decoder.next_batch()?
            {
                let batch = if left < batch.num_rows() { batch.slice(0, left) } else { batch };
                let repeated = self.repeated_rows.min(batch.num_rows());
                let passed = (start as usize).saturating_sub(*rows).clamp(repeated, batch.num_rows());
                (*rows, self.repeated_rows) = (*rows + batch.num_rows(), self.repeated_rows - repeated);
                match batch.num_rows() - passed {
                    _ if passed == 0 => return Ok(Some(batch)),
                    0 => continue,
                    new => return Ok(Some(batch.slice(passed, new))),
                }
            }
            self.current = None;
            if let Some((piece, opening)) = self.opening.pop_front() {
                self.begun = Some((piece, 0));
                self.open_ahead();
                let opened = while_others_compute(|| opening.recv()).expect("the thread answers even after a panic");
                self.current = Some(opened.unwrap_or_else(|panic| resume_unwind(panic))?);
            } else if let Some(piece) = self.pieces.pop_front() {
                let ((piece, _), wanted) = (self.begun.insert((piece, 0)), self.wanted.clone());
                self.current = Some(match self.copy.as_ref().filter(|_| self.is_copy_used) {
                    Some(copy) => source::decode(copy::open(copy, &piece.file)?, piece, wanted)?,
                    None => ScanReads::apply(self.reads.clone(), || open(&*self.source, piece, wanted))?,
                });
            } else {
                return Ok(None);
            }
        }
    }

    fn open_ahead(&mut self) {
        while self.opening.len() < MOST_PIECES_AHEAD
            && self.opening.iter().map(|(piece, _)| piece.end.saturating_sub(piece.start)).sum::<u64>() < AHEAD_BYTES
            && let Some(piece) = self.pieces.front().filter(|piece| piece.file.is_object()).cloned()
        {
            let (source, wanted, tag) = (self.source.clone(), self.wanted.clone(), crash::current_tag());
            let (payer, reads) = (baton_sandbox::Payer::current(), self.reads.clone());
            let open = move || ScanReads::apply(reads, || open(&*source, &piece, wanted));
            let work = move || crash::attribute(tag, || payer.charge(open));
            let (sender, opening) = sync_channel(0);
            let hand_over = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
            // If the system has no thread to spare, the piece is opened when its turn comes.
            if thread::Builder::new().name("baton-open".into()).spawn(hand_over).is_err() {
                return;
            }
            self.opening.extend(self.pieces.pop_front().map(|piece| (piece, opening)));
        }
    }
}

fn open(source: &dyn Source, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
    if let Some(slice) = piece.file.slice() {
        return source::kafka::decode(slice, wanted);
    }
    inside(&piece.file.path)?;
    match &piece.file.part.root {
        Some(root) => source::open(root)?.decode(piece, wanted),
        None => source.decode(piece, wanted),
    }
}
