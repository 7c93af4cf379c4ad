//! Turns what one step of a lane sends into parcels.

use baton_operators::{Outbox, Output};
use baton_plan::Target;

use super::{inlet::Rows, lane::Slot, topology::Parcel};
use crate::meter::Tally;

/// A step cannot end within a batch, which may have thousands of readers. Once it has sent this much, rows for this
/// worker's tables no longer wait for its end.
const OVERFLOW_BYTES: usize = 8 << 20;
/// Where there is room to spare, rows for this worker's tables count for this part towards the end of a step. Nobody waits
/// for them, and the thread is idle between two steps.
const STAYING_PART: usize = 8;

pub(super) struct StepOutbox<'a> {
    slot: &'a Slot,
    part: usize,
    pub tally: Tally,
    /// Of all that the step has sent, as far as that is a reason to end it.
    pub bytes: usize,
    all_bytes: usize,
    pub is_empty: bool,
    has_overflowed: bool,
    waiting: Vec<Output>,
    parcels: Vec<Parcel>,
}

impl Outbox for StepOutbox<'_> {
    fn put(&mut self, output: Output) -> bool {
        let topology = &self.slot.opened.executor.topology;
        self.slot.piecemeal.add_sent(&output.batch);
        if self.slot.piecemeal.only_counts() {
            self.bytes += output.batch.bytes();
            return false;
        }
        // What one edge gets is not shared. If that explodes, the lane's claim pauses the run before it fills the disk.
        let is_full = self.all_bytes >= OVERFLOW_BYTES && self.slot.edges.len() > 1;
        if is_full && !std::mem::replace(&mut self.has_overflowed, true) {
            // The rows of an edge keep their order.
            let earlier = Vec::from_iter(self.waiting.extract_if(.., |output| topology.is_free(output.edge)));
            earlier.into_iter().for_each(|output| self.pack(output));
        }
        let (bytes, stays) = (output.batch.bytes(), self.slot.has_lasting_source && topology.is_free(output.edge));
        self.bytes += if stays { bytes / STAYING_PART } else { bytes };
        (self.all_bytes, self.is_empty) = (self.all_bytes + bytes, false);
        let waits = !(self.has_overflowed && topology.is_free(output.edge));
        match waits {
            true => self.waiting.push(output),
            false => self.pack(output),
        }
        waits
    }
}

impl<'a> StepOutbox<'a> {
    pub fn new(slot: &'a Slot, part: usize) -> Self {
        let tally = Tally::new(&slot.opened.executor.plan.stages[slot.stage].source);
        let (waiting, parcels) = Default::default();
        Self { slot, part, tally, bytes: 0, all_bytes: 0, is_empty: true, has_overflowed: false, waiting, parcels }
    }

    /// Ends the step.
    pub fn close(mut self) -> Vec<Parcel> {
        std::mem::take(&mut self.waiting).into_iter().for_each(|output| self.pack(output));
        self.slot.opened.executor.meter.add_step(self.slot.stage, self.slot.opened.version, self.tally);
        self.parcels
    }

    fn pack(&mut self, output: Output) {
        let (executor, version, part) = (&self.slot.opened.executor, self.slot.opened.version, self.part);
        if !self.slot.is_wanted(&output, part) {
            return;
        }
        let (topology, first, parcels) = (&executor.topology, self.parcels.len(), &mut self.parcels);
        let (edge, opened) = (output.edge, &self.slot.opened);
        for output in topology.split_bundle(output, || opened.way(edge)) {
            let (rows, routed) = (output.batch.rows(), parcels.len());
            self.tally.send(edge, rows, output.batch.bytes(), || {
                topology.route(output, opened, part, parcels);
                let leaving = parcels[routed..].iter().filter(|parcel| parcel.to != topology.rank);
                let network_bytes = leaving.map(|parcel| parcel.data.bytes).sum();
                executor.count_sent(edge, version, rows, network_bytes);
                network_bytes
            });
        }
        // Rows for a table of this worker are put to rest at once, as no credit holds their sender back.
        for parcel in &mut parcels[first..] {
            if let (Target::Table(table), Rows::Batch(batch), 0) =
                (executor.plan.edges[parcel.edge].to, &parcel.data.rows, parcel.data.bytes)
            {
                let buffer = executor.tables.buffer(table, batch.clone(), &executor.memory);
                parcel.data.rows = Rows::Buffered(buffer);
            }
        }
    }
}
