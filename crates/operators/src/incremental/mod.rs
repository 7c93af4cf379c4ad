//! Runs only the rows whose look-ups have changed.
//!
//! Where prepared rows are joined with the loop's tables and then aggregated, a lane can keep its totals, with the tables that
//! gave them. In another version it compares the tables and finds the rows that have a changed key. It takes out of the totals
//! what those rows gave with the old tables, and puts in what they give with the new.
//!
//! What is kept says only "these rows and these tables give these totals", and both are compared by their values. That is true
//! in any version, so neither the order of versions nor a rollback matters. A lane takes it out of the cache while it works, and
//! puts it back only once it is true again. See journal/changed-rows.md.
//!
//! | module | what it is |
//! | --- | --- |
//! | `spec` | the way to the aggregate |
//! | `changes` | the comparison of two versions of a table |
//! | `chain` | the operators, with the tables of either |

mod chain;
mod changes;
mod spec;

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::{Arc, Weak},
};

use arrow::buffer::{BooleanBuffer, NullBuffer};
use baton_columns::{BATCH_ROWS, Batch, Column, Lineage, Selection, simd};
use baton_digest::Digest;
use parking_lot::Mutex;

pub use self::changes::differing_values;
pub(crate) use self::spec::IncrementalSpec;
use self::{
    chain::Chain,
    changes::{Changes, differing},
    spec::Lookup,
};
use crate::{
    Part, Result,
    aggregate::{Change, RunningTotals},
    join::Index,
    key_cache::{Entries, Reservation},
    keys::MISSING,
    lane::Downstream,
};

/// So many rows are looked up in each version, to see how many change.
const SAMPLE_ROWS: usize = 256;
/// A changed row is run twice, and by itself. Totals are made once at most this share changes, and kept up to twice that.
const MOST_CHANGED_SHARE: f64 = 0.1;
/// With fewer versions left, making them would not pay.
const LEAST_VERSIONS_LEFT: u64 = 3;

/// What one lane leaves for the next. It is missing while a lane has it.
type Place = Mutex<Option<Memory>>;

/// The rows that one comparison of tables has found, for the aggregates that share a join; and that comparison.
type Scans = HashMap<u128, (Vec<BooleanBuffer>, Arc<(Changes, [Weak<Index>; 2])>)>;

#[derive(Default)]
struct Memory {
    /// What the sample has found in each table.
    sample: Vec<Batch>,
    kept: Option<Kept>,
    /// Whether a row has been dropped, where none had been.
    may_drop_rows: bool,
    /// How often totals have been of no use. Each time the lane waits twice as long, until this version.
    setbacks: u32,
    resumes_at: u64,
}

struct Kept {
    /// Of the source's rows.
    digest: u128,
    tables: Vec<Arc<Index>>,
    totals: RunningTotals,
    /// The rows into and out of each operator, had all been run.
    counts: Vec<[u64; 2]>,
    _reservation: Reservation,
}

/// One lane's work for an aggregate, in a version in which few rows change. The aggregate itself gets no rows.
pub(crate) struct Incremental {
    spec: Arc<IncrementalSpec>,
    path: Vec<usize>,
    entries: Entries,
    tables: Vec<Arc<Index>>,
    place: Arc<Place>,
    memory: Memory,
    /// The source, as operators get it. It stays in memory anyway.
    rows: Vec<Batch>,
}

impl Incremental {
    /// `None` if the rows are better run as usual. `first` is the lane's first batch, and `parts` are all its look-ups.
    pub fn begin(
        spec: &Arc<IncrementalSpec>,
        parts: &[Arc<Part>],
        first: &Batch,
        source: &mut Downstream,
    ) -> Option<Self> {
        let entries = Entries { operator: spec.positions.last().copied(), ..source.entries()? };
        let path = source.path_through(&spec.positions).filter(|_| RunningTotals::can_begin(&entries))?;
        let name = Digest::of_value(("incremental", entries.lane)).0;
        let place = entries.get_or_make(name, 0, || Place::new(Some(Memory::default())))?;
        let mut memory = place.lock().take()?;
        let tables = memory.watch(spec, parts, first, &entries, source);
        let Some(tables) = tables else {
            *place.lock() = Some(Memory { kept: None, ..memory });
            return None;
        };
        source.bypass(&path);
        Some(Self { spec: spec.clone(), path, entries, tables, place, memory, rows: Vec::new() })
    }

    pub fn push(&mut self, batch: &Batch) {
        let slice = |first| batch.slice(first, BATCH_ROWS.min(batch.rows() - first));
        self.rows.extend((0..batch.rows()).step_by(BATCH_ROWS).map(slice));
    }

    /// Ends all of a lane's.
    pub fn finish_all(all: Vec<Self>, source: &mut Downstream) -> Result<()> {
        let mut scans = Scans::new();
        all.into_iter().try_for_each(|it| it.finish(&mut scans, source))
    }

    /// Gives the aggregate's readers its groups, or else the aggregate its rows.
    fn finish(mut self, scans: &mut Scans, source: &mut Downstream) -> Result<()> {
        let digests = self.rows.iter().map(|rows| Some(Lineage::of(rows.project(&self.spec.read).columns())?.digest()));
        let digest = digests.collect::<Option<Vec<_>>>().map(|digests| Digest::of_value(digests).0);
        let (old, mut kept) = (self.memory.kept.take(), None);
        let had_totals = old.is_some();
        if let Some(old) = old.filter(|old| Some(old.digest) == digest) {
            kept = self.update(old, scans, source)?;
        }
        let is_setback = had_totals && kept.is_none();
        if let Some(digest) = digest.filter(|_| kept.is_none()) {
            kept = self.make(digest, source)?;
        }
        let counts = match &kept {
            Some(kept) => {
                source.visit(&self.path, &mut |_, next| kept.totals.emit(next))?;
                kept.counts.clone()
            }
            None => self.run_all(source)?,
        };
        source.count_bypassed(&self.path, &counts);
        if is_setback || kept.is_none() {
            self.memory.resumes_at = self.entries.version + (1 << self.memory.setbacks.min(16));
            self.memory.setbacks += 1;
        }
        *self.place.lock() = Some(Memory { kept, ..self.memory });
        Ok(())
    }

    /// The totals of this version, from those of another.
    fn update(&mut self, mut kept: Kept, scans: &mut Scans, source: &mut Downstream) -> Result<Option<Kept>> {
        let spec = &*self.spec.clone();
        let Some(are_changed) = self.changed_rows(&kept.tables, scans, source)? else { return Ok(None) };
        let [mut old, mut new] = [&kept.tables, &self.tables].map(|of| Chain::new(spec, &self.path, of, source));
        for (rows, is_changed) in self.rows.iter().zip(are_changed) {
            let changed = rows.filter(&is_changed);
            if changed.rows() == 0 {
                continue;
            }
            source.count_in_doubt(spec.positions[spec.steps.len()], changed.rows());
            let (removed, added) = (old.run(spec, changed.clone(), source)?, new.run(spec, changed.clone(), source)?);
            if kept.totals.drops_no_row && added.iter().map(Batch::rows).sum::<usize>() < changed.rows() {
                self.memory.may_drop_rows = true;
                return Ok(None);
            }
            if !self.apply(&mut kept.totals, Change::Remove, &removed, source)?
                || !self.apply(&mut kept.totals, Change::Add, &added, source)?
            {
                return Ok(None);
            }
        }
        for ((counts, old), new) in kept.counts.iter_mut().zip(old.counts).zip(new.counts) {
            *counts = [0, 1].map(|side| counts[side] + new[side] - old[side]);
        }
        Ok(kept.totals.settle().then(|| Kept { tables: self.tables.clone(), ..kept }))
    }

    /// For each batch, the rows that may find something else than in the `old` tables. No batch if none does, and `None` if all do.
    fn changed_rows(
        &self,
        old: &[Arc<Index>],
        scans: &mut Scans,
        source: &mut Downstream,
    ) -> Result<Option<Vec<BooleanBuffer>>> {
        let mut are_changed: Vec<BooleanBuffer> = Vec::new();
        let pairs =
            self.spec.lookups.iter().zip(old).zip(&self.tables).filter(|((_, old), new)| !Arc::ptr_eq(old, new));
        for ((lookup, old), new) in pairs {
            // Lanes that share a table compare it once. The entry keeps the addresses in its name from being used again.
            let addresses = [old, new].map(|index| Arc::as_ptr(index) as usize);
            let name = Digest::of_value((lookup.position, addresses, &lookup.read)).0;
            let compare =
                || (Changes::between(old, new, lookup).unwrap_or(Changes::All), [old, new].map(Arc::downgrade));
            let entries = Entries { operator: Some(lookup.position), ..self.entries.clone() };
            let Some(compared) = entries.get_or_make(name, new.rows.rows() / 4, compare) else { return Ok(None) };
            let (changes, key) = match (&compared.0, &lookup.key) {
                (Changes::None, _) => continue,
                (Changes::All, _) | (_, None) => return Ok(None),
                (changes, Some((key, _))) => (changes, key),
            };
            if let Entry::Vacant(scan) = scans.entry(name) {
                let rows_with = |rows: &Batch| source.reserve(0).and_then(|()| changes.rows_with(&rows.project(key)));
                scan.insert((self.rows.iter().map(rows_with).collect::<Result<_>>()?, compared.clone()));
            }
            let either =
                |(at, rows): (usize, &BooleanBuffer)| are_changed.get(at).map_or_else(|| rows.clone(), |it| it | rows);
            are_changed = scans[&name].0.iter().enumerate().map(either).collect();
        }
        Ok(Some(are_changed))
    }

    /// The totals of all rows.
    fn make(&mut self, digest: u128, source: &mut Downstream) -> Result<Option<Kept>> {
        let spec = &*self.spec.clone();
        // The next version would free these, but for its being compared with them.
        let varying = spec.lookups.iter().zip(&self.tables).filter(|(lookup, _)| !lookup.is_prepared);
        let columns = varying.flat_map(|(_, table)| table.rows.columns()).filter(|column| !column.is_fixed());
        let reservation = self.entries.reserve(columns.map(Column::bytes).sum());
        let totals = RunningTotals::new(spec.aggregate.clone(), &self.entries, self.memory.may_drop_rows);
        let fits = self.rows.iter().map(Batch::rows).sum::<usize>() <= i32::MAX as usize;
        let Some((mut totals, _reservation)) = totals.zip(reservation).filter(|_| fits) else { return Ok(None) };
        let (mut chain, mut is_sound) = (Chain::new(spec, &self.path, &self.tables, source), true);
        for rows in &self.rows {
            let arrived = chain.run(spec, rows.clone(), source)?;
            let is_whole = arrived.iter().map(Batch::rows).sum::<usize>() == rows.rows();
            is_sound =
                (is_whole || !totals.drops_no_row) && self.apply(&mut totals, Change::Begin, &arrived, source)?;
            if !is_sound {
                break;
            }
        }
        if is_sound && totals.settle() {
            return Ok(Some(Kept { digest, tables: self.tables.clone(), totals, counts: chain.counts, _reservation }));
        }
        self.memory.may_drop_rows |= totals.drops_no_row;
        if totals.drops_no_row { self.make(digest, source) } else { Ok(None) }
    }

    /// Its time and its errors are the aggregate's.
    fn apply(
        &self,
        totals: &mut RunningTotals,
        change: Change,
        rows: &[Batch],
        source: &mut Downstream,
    ) -> Result<bool> {
        let mut is_sound = true;
        source.visit(&self.path, &mut |_, next| {
            for rows in rows {
                is_sound = is_sound && totals.apply(change, rows, next.iteration)?;
            }
            Ok(())
        })?;
        Ok(is_sound)
    }

    fn run_all(&self, source: &mut Downstream) -> Result<Vec<[u64; 2]>> {
        let mut chain = Chain::new(&self.spec, &self.path, &self.tables, source);
        for rows in &self.rows {
            for arrived in chain.run(&self.spec, rows.clone(), source)? {
                source.visit(&self.path, &mut |aggregate, next| aggregate.push(arrived.clone(), next))?;
            }
        }
        Ok(chain.counts)
    }
}

impl Memory {
    /// Looks a sample of `first` up in this version's tables. Gives those if it has found nearly the same as the last time.
    fn watch(
        &mut self,
        spec: &IncrementalSpec,
        parts: &[Arc<Part>],
        first: &Batch,
        entries: &Entries,
        source: &Downstream,
    ) -> Option<Vec<Arc<Index>>> {
        let earlier = std::mem::take(&mut self.sample);
        (entries.version + 1 >= self.resumes_at).then_some(())?;
        let index = |lookup: &Lookup| {
            let part = Some(&parts[lookup.table]).filter(|part| part.blocks().is_empty())?;
            let entries = Entries { operator: Some(lookup.position), ..entries.clone() };
            let index = lookup.join.shared_index(part, Some(entries), source.iteration).ok()?;
            (lookup.only_asks || index.keys.is_unique()).then_some(index)
        };
        let tables = spec.lookups.iter().map(index).collect::<Option<Vec<_>>>()?;
        let rows =
            first.take(&Selection::new((0..first.rows() as u32).step_by(first.rows().div_ceil(SAMPLE_ROWS)).collect()));
        let varying = || spec.lookups.iter().zip(&tables).filter(|(lookup, _)| !lookup.is_prepared);
        self.sample = varying().map(|(lookup, table)| found(lookup, table, &rows)).collect::<Option<_>>()?;

        let mut is_changed = BooleanBuffer::new_unset(rows.rows());
        for (at, (lookup, _)) in varying().enumerate() {
            let (old, new) = (earlier.get(at)?, &self.sample[at]);
            let differs = (old.rows() == new.rows()).then(|| differing(old, new))?;
            match lookup.key {
                Some(_) => is_changed = &is_changed | &differs,
                None => (!differs.has_true()).then_some(())?,
            }
        }
        let share = simd::count_set(&is_changed) as f64 / rows.rows() as f64;
        let pays = match self.kept {
            Some(_) => share <= 2.0 * MOST_CHANGED_SHARE,
            None => share <= MOST_CHANGED_SHARE && entries.version + LEAST_VERSIONS_LEFT <= spec.last_version,
        };
        pays.then_some(tables)
    }
}

/// What these `rows` of the source find in a table, and whether they do. If it is not looked up by them, its own first rows.
fn found(lookup: &Lookup, table: &Index, rows: &Batch) -> Option<Batch> {
    let values = table.rows.project(&lookup.read);
    let Some((key, _)) = &lookup.key else {
        return Some(values.slice(0, values.rows().min(SAMPLE_ROWS)).materialise());
    };
    let ids = match values.rows() {
        0 => vec![MISSING; rows.rows()],
        _ => table.keys.find(rows.project(key).columns(), rows.rows(), true).ok()?,
    };
    let is_found = simd::bits(&ids, |id| id != MISSING);
    let matches = Selection::with_nulls(ids, Some(NullBuffer::new(is_found.clone())));
    let column = |column: &Column| match values.rows() {
        0 => Column::null(column.data_type(), rows.rows()),
        _ => column.take(&matches).materialise(),
    };
    Some(Batch::new(
        values.columns().iter().map(column).chain([Column::from_bools(is_found, None)]).collect(),
        rows.rows(),
    ))
}
