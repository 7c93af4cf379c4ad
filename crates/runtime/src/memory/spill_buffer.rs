//! Rows at rest. They may move from memory to disk at any time, and whoever has loaded them keeps them until done.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use arrow::datatypes::SchemaRef;
use baton_columns::Batch;
use baton_host::Spilled;
use baton_operators::Part;
use baton_plan::EvalError;
use baton_sandbox::check_memory;
use parking_lot::Mutex;

use super::LOOKUP_WEIGHT;
use crate::message::{Fault, RetryableFailure};

/// One batch at rest.
pub(crate) struct SpillBuffer {
    pub rows: usize,
    pub bytes: usize,
    /// Given when it is first offered to a second holder. Only its copies have the same.
    pub name: OnceLock<u128>,
    place: Mutex<Place>,
}

enum Place {
    /// `holders` are the parts that have the batch too, and perhaps an index of it.
    Memory { batch: Batch, holders: Vec<Weak<Stored>>, _counted: Counted },
    /// With its [`Batch::written_bytes`], which nobody could tell without reading it back.
    Disk(Arc<dyn Spilled>, usize),
}

/// Bytes that are part of a total until this is dropped.
pub(crate) struct Counted(u64, Arc<AtomicU64>);

impl Counted {
    pub fn new(bytes: u64, total: &Arc<AtomicU64>) -> Self {
        total.fetch_add(bytes, Relaxed);
        Self(bytes, total.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0, Relaxed);
    }
}

impl SpillBuffer {
    pub(super) fn in_memory(batch: Batch, bytes: usize, counted: Counted) -> Arc<Self> {
        let (rows, place) = (batch.rows(), Place::Memory { batch, holders: Vec::new(), _counted: counted });
        Arc::new(Self { rows, bytes, name: OnceLock::new(), place: Mutex::new(place) })
    }

    pub(super) fn on_disk(batch: &Batch, spilled: Box<dyn Spilled>) -> Arc<Self> {
        let place = Place::Disk(spilled.into(), batch.written_bytes());
        Arc::new(Self { rows: batch.rows(), bytes: batch.bytes(), name: OnceLock::new(), place: Mutex::new(place) })
    }

    /// See [`Batch::written_bytes`]. It is the same wherever the rows are.
    pub fn written_bytes(&self) -> usize {
        let batch = match &*self.place.lock() {
            Place::Memory { batch, .. } => batch.clone(),
            Place::Disk(_, bytes) => return *bytes,
        };
        batch.written_bytes()
    }

    /// Its rows, unless they are on disk.
    pub fn batch(&self) -> Option<Batch> {
        if let Place::Memory { batch, .. } = &*self.place.lock() { Some(batch.clone()) } else { None }
    }

    /// The batch's own checksum finds damage on disk. That ends the epoch, and the rows are made again.
    pub fn load(&self) -> Result<Batch, Fault> {
        if let Some(batch) = self.batch() {
            return Ok(batch);
        }
        // A part is loaded whole, and a claim is not always refused when there is no room for it.
        check_memory(self.bytes).map_err(EvalError::from)?;
        self.read().map_err(Fault::RetryableFailure)
    }

    /// The same, for a caller that has room.
    pub fn read(&self) -> Result<Batch, RetryableFailure> {
        let spilled = match &*self.place.lock() {
            Place::Memory { batch, .. } => return Ok(batch.clone()),
            Place::Disk(spilled, _) => spilled.clone(),
        };
        let batch = spilled.read().ok().and_then(|bytes| Batch::decode_spilled(bytes.into()).ok());
        batch.ok_or(RetryableFailure::DamagedSpill)
    }

    /// Its rows have been written to disk, so it lets go of them, and so do the parts that it is in.
    pub(super) fn move_to(&self, spilled: Box<dyn Spilled>) {
        let on_disk = Place::Disk(spilled.into(), self.written_bytes());
        let before = std::mem::replace(&mut *self.place.lock(), on_disk);
        if let Place::Memory { holders, .. } = before {
            holders.iter().filter_map(Weak::upgrade).for_each(|holder| holder.let_go());
        }
    }

    /// The other way: this `batch` has been read back.
    pub(super) fn move_back(&self, batch: Batch, counted: Counted) {
        let mut place = self.place.lock();
        if matches!(*place, Place::Disk(..)) {
            *place = Place::Memory { batch, holders: Vec::new(), _counted: counted };
        }
    }

    /// Gives whether it is in memory. If so, `holder` will be told when that ends.
    fn lend_to(&self, holder: &Arc<Stored>) -> bool {
        let Place::Memory { holders, .. } = &mut *self.place.lock() else { return false };
        holders.retain(|other| other.strong_count() > 0);
        holders.push(Arc::downgrade(holder));
        true
    }
}

/// What a worker has of a table: a part for each of its shards or splits, or else one. In the loop, one part may be
/// several shards.
pub(crate) type Parts = Vec<Arc<Stored>>;

/// One part of a table, at rest.
pub(crate) struct Stored {
    schema: SchemaRef,
    pub spill_buffers: Vec<Arc<SpillBuffer>>,
    /// Set while nothing of it is on disk.
    resident: Mutex<Option<Arc<Part>>>,
}

impl Stored {
    pub fn new(schema: SchemaRef, spill_buffers: Vec<Arc<SpillBuffer>>) -> Arc<Self> {
        match spill_buffers.iter().map(|spill_buffer| spill_buffer.batch()).collect() {
            Some(batches) => Self::of_part(Part::new(schema, batches), spill_buffers),
            None => Arc::new(Self { schema, spill_buffers, resident: Mutex::default() }),
        }
    }

    /// `spill_buffers` have the rows of `part`.
    pub(super) fn of_part(part: Part, spill_buffers: Vec<Arc<SpillBuffer>>) -> Arc<Self> {
        let schema = part.schema().clone();
        let stored = Arc::new(Self { schema, spill_buffers, resident: Mutex::new(Some(Arc::new(part))) });
        if !stored.spill_buffers.iter().all(|spill_buffer| spill_buffer.lend_to(&stored)) {
            stored.let_go();
        }
        stored
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn let_go(&self) {
        let _freed_outside_the_lock = self.resident.lock().take();
    }

    /// Takes up its rows again, if all have come back from disk.
    pub fn reassemble(self: &Arc<Self>) {
        let batches = self.spill_buffers.iter().map(|spill_buffer| spill_buffer.batch()).collect();
        let (Some(batches), None) = (batches, self.resident()) else { return };
        self.resident.lock().get_or_insert_with(|| Arc::new(Part::new(self.schema.clone(), batches)));
        if !self.spill_buffers.iter().all(|spill_buffer| spill_buffer.lend_to(self)) {
            self.let_go();
        }
    }

    /// The rows of all of these, of which there is at least one. Nothing is copied.
    pub fn join(parts: &[&Arc<Self>]) -> Arc<Self> {
        match parts {
            [only] => Arc::clone(only),
            _ => Self::new(parts[0].schema.clone(), parts.iter().flat_map(|part| part.spill_buffers.clone()).collect()),
        }
    }

    pub fn rows(&self) -> usize {
        self.spill_buffers.iter().map(|spill_buffer| spill_buffer.rows).sum()
    }

    /// Its size, wherever it is.
    pub fn bytes(&self) -> usize {
        self.spill_buffers.iter().map(|spill_buffer| spill_buffer.bytes).sum()
    }

    /// What it takes to load it and work on it, beyond what is counted for it at rest.
    pub fn loading_bytes(&self) -> usize {
        if self.resident.lock().is_some() { 0 } else { self.bytes() * LOOKUP_WEIGHT as usize }
    }

    /// See [`Part::drop_packed_rows`].
    pub fn drop_packed_rows(&self) {
        self.resident.lock().iter().for_each(|part| part.drop_packed_rows());
    }

    /// All of it, unless some is on disk.
    pub fn resident(&self) -> Option<Arc<Part>> {
        self.resident.lock().clone()
    }

    /// All of it, in memory for as long as the result is held.
    pub fn load(&self) -> Result<Arc<Part>, Fault> {
        if let Some(part) = &*self.resident.lock() {
            return Ok(part.clone());
        }
        let batches = self.spill_buffers.iter().map(|spill_buffer| spill_buffer.load()).collect::<Result<_, _>>()?;
        Ok(Arc::new(Part::new(self.schema.clone(), batches)))
    }
}
