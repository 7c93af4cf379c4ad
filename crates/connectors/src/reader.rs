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
use baton_host::crash;

use crate::{
    BATCH_ROWS, ColumnMapping, InputError, InputSpec, Split,
    error::Result,
    root::inside,
    source::{self, Decoder, Source, Wanted},
    split::Piece,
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
    current: Option<Box<dyn Decoder>>,
    /// The next pieces, with their bytes. Each has a thread that waits for its footer and requests its first chunks.
    opening: VecDeque<(u64, Opening)>,
    /// The pieces after those.
    pieces: VecDeque<Piece>,
}

/// Reads the `columns` of `schema`, in that order, from a split. The `mapping` is that of the input's snapshot.
/// Text may come as `Utf8`, `Utf8View` or a dictionary, and an `Int32`, `Int64`, `Date32` or decimal as any signed integers
/// that hold its units. That may differ from batch to batch.
///
/// This does not wait. From a bucket it begins to fetch, so make the next split's reader while this one is at work.
pub fn read(
    root: &str,
    split: &Split,
    spec: &Arc<InputSpec>,
    mapping: &Arc<ColumnMapping>,
    schema: &SchemaRef,
    columns: &[usize],
) -> Result<Reader, InputError> {
    let wanted = Wanted {
        spec: spec.clone(),
        mapping: mapping.clone(),
        schema: schema.clone(),
        columns: columns.into(),
        batch_rows: BATCH_ROWS,
    };
    let (source, pieces) = (source::open(root)?.into(), split.pieces.clone().into());
    let mut reader = Reader { source, wanted, current: None, opening: VecDeque::new(), pieces };
    reader.open_ahead();
    Ok(reader)
}

impl Iterator for Reader {
    type Item = Result<RecordBatch, InputError>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = self.advance();
        if next.is_err() {
            (self.current, self.opening, self.pieces) = Default::default();
        }
        next.transpose()
    }
}

impl Reader {
    fn advance(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(decoder) = &mut self.current
                && let Some(batch) = decoder.next_batch()?
            {
                return Ok(Some(batch));
            }
            self.current = None;
            if let Some((_, opening)) = self.opening.pop_front() {
                self.open_ahead();
                let opened = opening.recv().expect("the thread answers even after a panic");
                self.current = Some(opened.unwrap_or_else(|panic| resume_unwind(panic))?);
            } else if let Some(piece) = self.pieces.pop_front() {
                self.current = Some(open(&*self.source, &piece, self.wanted.clone())?);
            } else {
                return Ok(None);
            }
        }
    }

    fn open_ahead(&mut self) {
        while self.opening.len() < MOST_PIECES_AHEAD
            && self.opening.iter().map(|(bytes, _)| bytes).sum::<u64>() < AHEAD_BYTES
            && let Some(piece) = self.pieces.front().filter(|piece| piece.file.is_object()).cloned()
        {
            let (source, wanted, tag) = (self.source.clone(), self.wanted.clone(), crash::current_tag());
            let (bytes, payer) = (piece.end.saturating_sub(piece.start), baton_sandbox::Payer::current());
            let work = move || crash::attribute(tag, || payer.charge(|| open(&*source, &piece, wanted)));
            let (sender, opening) = sync_channel(0);
            let hand_over = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
            // If the system has no thread to spare, the piece is opened when its turn comes.
            if thread::Builder::new().name("baton-open".into()).spawn(hand_over).is_err() {
                return;
            }
            self.opening.push_back((bytes, opening));
            self.pieces.pop_front();
        }
    }
}

fn open(source: &dyn Source, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
    inside(&piece.file.path)?;
    source.decode(piece, wanted)
}
