//! Runs one stage's tree of operators, for one version, depth first.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use baton_columns::{BATCH_ROWS, Batch, Column, Iteration};
use baton_plan::{EdgeId, StageId};

use crate::{
    Destinations, KeyCache, Outbox, Part, Question, Remainder, Result, Spill,
    coalesce::Coalescer,
    fused::{Fusion, FusionSpec, Matches},
    incremental::{Incremental, IncrementalSpec},
    key_cache::Entries,
    layers::Layers,
    long_batches::LONG_BATCH_ROWS,
    punctuation,
};

/// How often a lane calls its [`Supervisor`].
const SUPERVISION_GAP: Duration = Duration::from_micros(250);

/// Is told, between batches, about how many bytes a lane holds. It may hold the lane up, or stop it with an error.
/// No lane is without one, because a single batch can keep a join busy for hours.
pub type Supervisor = Box<dyn FnMut(usize) -> Result<()> + Send>;

/// Rows on their way down an edge.
#[derive(Clone, Debug)]
pub struct Output {
    /// The edge.
    pub edge: EdgeId,
    /// If the edge's route is by hash, their shard or its [`Destinations`]; for an answer, the worker that asked. Such
    /// rows have none if they are a [bundle](crate::bundle).
    pub shard: Option<usize>,
    /// The rows, at least one. They are materialised, but see [`Lane::rely_on_source`].
    pub batch: Batch,
}

/// What one operator did in one lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OperatorStats {
    /// The rows that it was given.
    pub rows_in: u64,
    /// The rows that it gave, or sent.
    pub rows_out: u64,
    /// Its own time. A column is copied by the first operator that reads it, and that one pays.
    pub nanoseconds: u64,
    /// Where settled rows were skipped: those of the source that had to be run because of this operator.
    pub rows_in_doubt: u64,
    /// Of the rows that it was given, those that a program took in its place.
    pub rows_in_program: u64,
}

impl OperatorStats {
    pub(crate) fn add(&mut self, other: &Self) {
        self.rows_in += other.rows_in;
        self.rows_out += other.rows_out;
        self.nanoseconds += other.nanoseconds;
        self.rows_in_doubt += other.rows_in_doubt;
        self.rows_in_program += other.rows_in_program;
    }
}

/// One operator of one lane, with whatever it has accumulated.
pub(crate) trait Operation: Send {
    /// Binds the rule sets that it calls, so that a bad predicate fails even where no row meets it.
    fn bind(&self, _iteration: &Iteration) -> Result<()> {
        Ok(())
    }

    /// Takes between one and [`LONG_BATCH_ROWS`] rows, or [`Layers::MOST_ROWS`].
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()>;

    /// Takes as many partial groups of rows that it will not be given. Only an aggregate has any.
    fn merge(&mut self, _partials: Batch, _next: &mut Downstream) -> Result<()> {
        unreachable!("only an aggregate has settled groups")
    }

    /// Of a join that gives pairs and has no condition: the matches of these rows, if all have as many. It takes no rows.
    fn matches(&mut self, _left: &Batch, _next: &mut Downstream) -> Result<Option<Matches>> {
        Ok(None)
    }

    /// The same in the midst of its rows, from a join that makes no pairs. There may be any number of those.
    fn push_partials(&mut self, partials: Batch, next: &mut Downstream) -> Result<()> {
        self.merge(partials, next)
    }

    /// About how much memory it will have needed by the time that it finishes, if that has no bound.
    fn held_bytes(&self) -> usize {
        0
    }

    /// Is told that no value of the source's sorted column so far will come again. Returns whether it now holds nothing
    /// back, so that its readers can be told the same.
    fn punctuate(&mut self, _next: &mut Downstream) -> Result<bool> {
        Ok(false)
    }

    /// Gives what it has held back. No more rows will come.
    fn finish(&mut self, _next: &mut Downstream) -> Result<()> {
        Ok(())
    }

    /// For an operator whose rows wait for other workers: asks a question, or gives one batch that has its answer.
    /// Gives whether it did either.
    fn resume(&mut self, _next: &mut Downstream) -> Result<bool> {
        Ok(false)
    }

    /// Whether it has rows that only [`Self::resume`] will give. Until then its readers cannot finish.
    fn has_rows_to_resume(&self) -> bool {
        false
    }
}

/// An operator and its readers. Those that do not run in this version are left out.
pub(crate) struct Node {
    pub operation: Box<dyn Operation>,
    /// Its place in [`baton_plan::Stage::operators`].
    pub position: usize,
    pub origin: Arc<str>,
    pub readers: Readers,
    pub spec: Arc<FusionSpec>,
    /// The region that begins with it. Its rows go there first.
    pub fusion: Option<Box<Fusion>>,
    /// Whether [`Operation::finish`] has been called.
    pub has_ended: bool,
    /// Whether it is given no rows, because it is or leads only to [`Incremental`] aggregates.
    pub is_bypassed: bool,
}

impl Node {
    /// Another operator in the place of `own`, outside any region.
    pub fn like(own: &Self, operation: Box<dyn Operation>, readers: Readers) -> Self {
        let (position, origin, spec) = (own.position, own.origin.clone(), own.spec.clone());
        Self { operation, position, origin, readers, spec, fusion: None, has_ended: false, is_bypassed: false }
    }
}

/// The operators that get the rows of another, or of the source.
#[derive(Default)]
pub(crate) struct Readers {
    pub nodes: Vec<Node>,
    pub coalescer: Option<Coalescer>,
}

impl Readers {
    fn drop_coalescers(&mut self) {
        self.coalescer = None;
        self.nodes.iter_mut().for_each(|node| node.readers.drop_coalescers());
    }

    /// A region on the way would give the aggregate rows behind its back.
    fn bypass(&mut self, path: &[usize]) {
        let Some((&first, rest)) = path.split_first() else { return };
        let node = &mut self.nodes[first];
        node.readers.bypass(rest);
        node.fusion = None;
        node.is_bypassed = rest.is_empty() || node.readers.nodes.iter().all(|reader| reader.is_bypassed);
    }
}

/// What the plan says of a stage's source.
#[derive(Clone, Copy)]
pub(crate) struct SourceSpec {
    pub stage: StageId,
    /// Whether it is a prepared table, and some operator has fixed keys.
    pub is_fixed: bool,
    /// The column that it is sorted by, if some operator is streaming.
    pub sorted_column: Option<usize>,
}

/// One thread's part of a stage, for one version. After an error it must be dropped.
pub struct Lane {
    readers: Readers,
    iteration: Arc<Iteration>,
    stats: Vec<OperatorStats>,
    is_bound: bool,
    supervisor: Supervisor,
    /// By all its operators.
    held_bytes: usize,
    destinations: Vec<(EdgeId, Destinations)>,
    bundle_bytes: Vec<(EdgeId, usize)>,
    relies_on_source: bool,
    keeps_batches_small: bool,
    spill: Option<Arc<dyn Spill>>,
    source: SourceSpec,
    entries: Option<Entries>,
    /// See [`punctuation::places`].
    punctuations: Arc<Vec<usize>>,
    source_rows: usize,
    question: Option<Question>,
    /// Until the first batch: the aggregates that may be incremental in this version, and the tables that they would need.
    candidates: Vec<Arc<IncrementalSpec>>,
    lookups: Vec<Arc<Part>>,
    incremental: Vec<Incremental>,
}

impl Lane {
    pub(crate) fn new(
        readers: Readers,
        operators: usize,
        source: SourceSpec,
        iteration: Arc<Iteration>,
        supervisor: Supervisor,
    ) -> Self {
        Self {
            readers,
            iteration,
            stats: vec![OperatorStats::default(); operators],
            is_bound: false,
            supervisor,
            held_bytes: 0,
            destinations: Vec::new(),
            bundle_bytes: Vec::new(),
            relies_on_source: false,
            keeps_batches_small: false,
            spill: None,
            source,
            entries: None,
            punctuations: Arc::default(),
            source_rows: 0,
            question: None,
            candidates: Vec::new(),
            lookups: Vec::new(),
            incremental: Vec::new(),
        }
    }

    pub(crate) fn with_incremental(self, specs: &[Arc<IncrementalSpec>], lookups: Vec<Arc<Part>>) -> Self {
        Self { candidates: specs.to_vec(), lookups, ..self }
    }

    /// Has the rows of a hashed edge split by these destinations, and not shard by shard.
    pub fn direct(&mut self, edge: EdgeId, destinations: Destinations) {
        self.destinations.push((edge, destinations));
    }

    /// Lets the last rows of an edge leave as one [bundle](crate::bundle), if they have at most so many bytes.
    pub fn allow_bundle(&mut self, edge: EdgeId, bytes: usize) {
        self.bundle_bytes.push((edge, bytes));
    }

    /// Says that the source's batches stay in memory until the version ends. Rows that wait in one of the version's
    /// tables may then refer to those, and long texts need not be copied.
    pub fn rely_on_source(&mut self) {
        self.relies_on_source = true;
    }

    /// Has small batches stay small: they are not joined between two operators, and get no dictionary of other batches'
    /// texts. It must come before any rows.
    pub fn keep_batches_small(&mut self) {
        self.keeps_batches_small = true;
        self.readers.drop_coalescers();
    }

    /// Lets its sorts spill the rows for which they have no room.
    pub fn spill_to(&mut self, spill: Arc<dyn Spill>) {
        self.spill = Some(spill);
    }

    /// Lets its operators remember fixed keys. `lane` tells it from the stage's other lanes on this worker, and should
    /// get the same rows in every version.
    pub fn remember_in(&mut self, cache: Arc<KeyCache>, lane: usize) {
        let (stage, version) = (self.source.stage, self.iteration.version());
        self.entries = Some(Entries { cache, stage, operator: None, lane, version });
    }

    /// Says that its source is exactly the rows of `part`, in their order, as it is for this lane in every version.
    /// That lets streaming operators finish their groups early. It must follow [`Self::remember_in`].
    pub fn read_in_order(&mut self, part: &Part) {
        if let Some((column, entries)) = self.source.sorted_column.zip(self.entries.as_ref()) {
            let places = || punctuation::places(part.batches(), column).unwrap_or_default();
            self.punctuations = entries.get_or_make(entries.lane as u128, 0, places).unwrap_or_default();
        }
    }

    /// Takes rows of the stage's source, and appends whatever is ready to be sent.
    pub fn push(&mut self, batch: Batch, outputs: &mut dyn Outbox) -> Result<()> {
        let lasting = self.relies_on_source.then(|| batch.clone());
        if self.relies_on_source && self.source.is_fixed {
            batch.columns().iter().for_each(Column::fix);
        }
        self.source_rows += batch.rows();
        let punctuates = self.punctuations.binary_search(&self.source_rows).is_ok();
        let (candidates, lookups) = (std::mem::take(&mut self.candidates), std::mem::take(&mut self.lookups));
        let mut incremental = std::mem::take(&mut self.incremental);
        self.drive(outputs, lasting.as_ref().map_or(&[], Batch::columns), |source| {
            let candidates = candidates.iter().filter(|_| lasting.is_some() && batch.rows() > 0);
            incremental.extend(candidates.filter_map(|spec| Incremental::begin(spec, &lookups, &batch, source)));
            incremental.iter_mut().for_each(|aggregate| aggregate.push(&batch));
            source.emit(batch)?;
            if punctuates { source.punctuate_readers() } else { Ok(()) }
        })?;
        self.incremental = incremental;
        Ok(())
    }

    /// Takes what the settled rows contribute. Of the lanes that share the rows of `remainder`, exactly one must.
    pub fn add_settled(&mut self, remainder: &Remainder, outputs: &mut dyn Outbox) -> Result<()> {
        self.stats.iter_mut().zip(&remainder.stats).for_each(|(stats, settled)| stats.add(settled));
        self.drive(outputs, &[], |source| source.merge_settled(remainder))
    }

    /// Does a little of the work on rows that wait in a fetch, and gives whether there was any to do. A lane with
    /// fetches should get no further rows until there is none. After each call, look for a [`Self::question`].
    pub fn resume(&mut self, outputs: &mut dyn Outbox) -> Result<bool> {
        self.drive(outputs, &[], |source| source.resume_readers())
    }

    /// Takes the question that must be answered before the lane can go on, if there is one.
    pub fn question(&mut self) -> Option<Question> {
        self.question.take()
    }

    /// Ends the source, and appends what is left. Gives whether that was all. If not, the rest waits in a fetch: call
    /// [`Self::resume`] until it has nothing to do, and then this again.
    pub fn drain(&mut self, outputs: &mut dyn Outbox) -> Result<bool> {
        let incremental = std::mem::take(&mut self.incremental);
        self.drive(outputs, &[], |source| {
            Incremental::finish_all(incremental, source)?;
            source.finish_readers()
        })
    }

    /// Ends the source, and appends all that is left. A lane with fetches must have been [drained](Self::drain). The
    /// figures are in the order of [`baton_plan::Stage::operators`].
    pub fn finish(&mut self, outputs: &mut dyn Outbox) -> Result<Vec<OperatorStats>> {
        assert!(self.drain(outputs)?, "rows are left in a fetch");
        self.readers = Readers::default();
        Ok(self.stats.clone())
    }

    fn drive<T>(
        &mut self,
        outputs: &mut dyn Outbox,
        lasting: &[Column],
        work: impl FnOnce(&mut Downstream) -> Result<T>,
    ) -> Result<T> {
        if !self.is_bound {
            bind(&self.readers, &self.iteration)?;
            self.is_bound = true;
        }
        let mut ledger = Ledger {
            stats: &mut self.stats,
            destinations: &self.destinations,
            bundle_bytes: &self.bundle_bytes,
            entries: self.entries.as_ref(),
            lasting,
            keeps_batches_small: self.keeps_batches_small,
            spill: self.spill.as_ref(),
            outputs,
            question: &mut self.question,
            supervisor: &mut self.supervisor,
            supervised_at: None,
            held_bytes: &mut self.held_bytes,
            sent_bytes: 0,
            since: Instant::now(),
            has_named_error: false,
        };
        work(&mut Downstream {
            iteration: &self.iteration,
            position: None,
            readers: &mut self.readers,
            ledger: &mut ledger,
        })
    }
}

fn bind(readers: &Readers, iteration: &Iteration) -> Result<()> {
    readers.nodes.iter().try_for_each(|node| {
        node.operation.bind(iteration).map_err(|error| error.within(&node.origin))?;
        bind(&node.readers, iteration)
    })
}

/// What all operators of a lane write to, during one call.
struct Ledger<'a> {
    stats: &'a mut [OperatorStats],
    destinations: &'a [(EdgeId, Destinations)],
    bundle_bytes: &'a [(EdgeId, usize)],
    entries: Option<&'a Entries>,
    lasting: &'a [Column],
    keeps_batches_small: bool,
    spill: Option<&'a Arc<dyn Spill>>,
    outputs: &'a mut dyn Outbox,
    question: &'a mut Option<Question>,
    supervisor: &'a mut Supervisor,
    supervised_at: Option<Instant>,
    held_bytes: &'a mut usize,
    sent_bytes: usize,
    /// The time up to here has been charged to some operator.
    since: Instant,
    /// An error passes through every operator above its own, and only the first may name it.
    has_named_error: bool,
}

impl Ledger<'_> {
    fn report(&mut self) -> Result<()> {
        if self.supervised_at.is_none_or(|last| self.since >= last + SUPERVISION_GAP) {
            (self.supervisor)(*self.held_bytes + self.sent_bytes)?;
            // The time for which it was held up is no operator's.
            self.since = Instant::now();
            self.supervised_at = Some(self.since);
        }
        Ok(())
    }

    fn charge(&mut self, position: usize) {
        let now = Instant::now();
        self.stats[position].nanoseconds += (now - self.since).as_nanos() as u64;
        self.since = now;
    }
}

type Work<'a> = dyn FnMut(&mut dyn Operation, &mut Downstream) -> Result<()> + 'a;

/// An operator's view of its lane: the version, and where its rows go.
pub(crate) struct Downstream<'a, 'lane> {
    pub iteration: &'lane Iteration,
    /// The operator's place, or `None` for the source.
    position: Option<usize>,
    readers: &'a mut Readers,
    ledger: &'a mut Ledger<'lane>,
}

impl Downstream<'_, '_> {
    /// Gives rows to the readers, now or, if they are few, together with the next.
    pub fn emit(&mut self, batch: Batch) -> Result<()> {
        if let Some(position) = self.position {
            self.ledger.stats[position].rows_out += batch.rows() as u64;
        }
        match &mut self.readers.coalescer {
            _ if batch.rows() == 0 => Ok(()),
            Some(coalescer) => coalescer.push(batch).into_iter().flatten().try_for_each(|batch| self.deliver(&batch)),
            None => self.deliver(&batch),
        }
    }

    /// Goes a slice at a time, so that each slice is still in the cache for the last reader.
    fn deliver(&mut self, batch: &Batch) -> Result<()> {
        self.position.inspect(|&position| self.ledger.charge(position));
        let has_layers = batch.rows() > BATCH_ROWS && Layers::of(batch.columns()).is_some();
        let (mut offset, mut step) = (0, if has_layers { Layers::MOST_ROWS } else { self.batch_rows() });
        while offset < batch.rows() {
            let slice = batch.slice(offset, step.min(batch.rows() - offset));
            if slice.is_too_wide() {
                step = slice.rows() / 2;
                continue;
            }
            offset += slice.rows();
            self.reserve_for_row(&slice)?;
            (0..self.readers.nodes.len()).try_for_each(|reader| self.give(reader, &slice))?;
        }
        Ok(())
    }

    /// How many rows the readers take at a time. What comes of a [long batch](crate::long_batches) stays whole.
    pub fn batch_rows(&self) -> usize {
        let source_rows = self.ledger.lasting.first().map_or(0, Column::rows);
        if (BATCH_ROWS..=LONG_BATCH_ROWS).contains(&source_rows) { source_rows } else { BATCH_ROWS }
    }

    pub fn reader(&self, reader: usize) -> &Node {
        &self.readers.nodes[reader]
    }

    /// Gives rows to one reader.
    pub fn give(&mut self, reader: usize, batch: &Batch) -> Result<()> {
        if self.readers.nodes[reader].is_bypassed {
            return Ok(());
        }
        self.count(self.readers.nodes[reader].position, [batch.rows(), 0]);
        let fused = self.with_fusion(reader, |fusion, next| fusion.push(batch.clone(), reader, next));
        fused.unwrap_or_else(|| self.push_unfused(reader, batch.clone()))
    }

    /// Gives rows to a reader's own operator.
    pub fn push_unfused(&mut self, reader: usize, batch: Batch) -> Result<()> {
        let spec = &self.readers.nodes[reader].spec;
        let spec = spec.arguments.is_some().then(|| spec.clone());
        self.run(reader, |operation, next| match spec.as_ref().and_then(|spec| spec.arguments.as_ref()) {
            Some((_, values)) => values.each_piece(&batch, next.iteration, |_, values| operation.push(values, next)),
            None => operation.push(batch, next),
        })
    }

    fn with_fusion(
        &mut self,
        reader: usize,
        work: impl FnOnce(&mut Fusion, &mut Self) -> Result<()>,
    ) -> Option<Result<()>> {
        let mut fusion = self.readers.nodes[reader].fusion.take()?;
        let outcome = work(&mut fusion, self);
        self.readers.nodes[reader].fusion = Some(fusion);
        Some(outcome)
    }

    /// Calls `work` for a reader, or a reader of that, and so on.
    pub fn visit(&mut self, path: &[usize], work: &mut Work) -> Result<()> {
        match *path {
            [reader] => self.run(reader, work),
            _ => self.run(path[0], |_, next| next.visit(&path[1..], work)),
        }
    }

    /// Counts rows into and out of the operator at this position.
    pub fn count(&mut self, position: usize, [rows_in, rows_out]: [usize; 2]) {
        self.ledger.stats[position].rows_in += rows_in as u64;
        self.ledger.stats[position].rows_out += rows_out as u64;
    }

    /// Gives what has been counted into and out of the operator at this position, and puts these figures in its place.
    pub fn replace_count(&mut self, position: usize, [rows_in, rows_out]: [u64; 2]) -> [u64; 2] {
        let stats = &mut self.ledger.stats[position];
        [std::mem::replace(&mut stats.rows_in, rows_in), std::mem::replace(&mut stats.rows_out, rows_out)]
    }

    /// See [`OperatorStats::rows_in_doubt`].
    pub fn count_in_doubt(&mut self, position: usize, rows: usize) {
        self.ledger.stats[position].rows_in_doubt += rows as u64;
    }

    /// The way to [`Self::visit`] the last of the operators at these positions, if they all run in this version.
    pub fn path_through(&self, positions: &[usize]) -> Option<Vec<usize>> {
        let mut readers = &*self.readers;
        let step = |&position: &usize| {
            let reader = readers.nodes.iter().position(|node| node.position == position)?;
            readers = &readers.nodes[reader].readers;
            Some(reader)
        };
        positions.iter().map(step).collect()
    }

    pub fn nodes_along(&self, path: &[usize]) -> Vec<&Node> {
        let mut readers = &*self.readers;
        let step = |&reader: &usize| {
            let node = &readers.nodes[reader];
            readers = &node.readers;
            node
        };
        path.iter().map(step).collect()
    }

    /// Has no more rows go to the aggregate at the end of `path`, or to the operators that lead only to such.
    pub fn bypass(&mut self, path: &[usize]) {
        self.readers.bypass(path);
    }

    /// Says how many rows those operators would have had. What the aggregate gives is counted as usual.
    pub fn count_bypassed(&mut self, path: &[usize], counts: &[[u64; 2]]) {
        let nodes = Vec::from_iter(self.nodes_along(path).into_iter().map(|node| (node.position, node.is_bypassed)));
        for (at, (position, _)) in nodes.into_iter().enumerate().filter(|(_, (_, is_bypassed))| *is_bypassed) {
            let rows_out = if at + 1 < path.len() { counts[at][1] } else { self.ledger.stats[position].rows_out };
            self.replace_count(position, [counts[at][0], rows_out]);
        }
    }

    /// Gives rows of the source to other `readers` than the lane's.
    pub fn divert(&mut self, readers: &mut Readers, batch: Batch) -> Result<()> {
        Downstream { iteration: self.iteration, position: None, readers, ledger: self.ledger }.emit(batch)
    }

    /// See [`OperatorStats::rows_in_program`].
    pub fn count_in_program(&mut self, position: usize, rows: usize) {
        self.ledger.stats[position].rows_in_program += rows as u64;
    }

    /// Fails if the worker has no room for so much more than the lane was last known to hold.
    pub fn reserve(&mut self, bytes: usize) -> Result<()> {
        let bytes = *self.ledger.held_bytes + self.ledger.sent_bytes + bytes;
        (self.ledger.supervisor)(bytes)
    }

    /// A single row cannot be cut any further, but its columns may share long texts that an operator is about to copy.
    pub fn reserve_for_row(&mut self, batch: &Batch) -> Result<()> {
        (batch.rows() == 1).then(|| batch.excessive_text_bytes()).flatten().map_or(Ok(()), |bytes| self.reserve(bytes))
    }

    pub fn destinations(&self, edge: EdgeId) -> Option<&Destinations> {
        self.ledger.destinations.iter().find(|(directed, _)| *directed == edge).map(|(_, destinations)| destinations)
    }

    /// The operator's entries in the worker's cache of fixed keys, if the lane has one.
    pub fn entries(&self) -> Option<Entries> {
        self.ledger.entries.map(|entries| Entries { operator: self.position, ..entries.clone() })
    }

    /// Columns that stay in memory until the version ends.
    pub fn lasting(&self) -> &[Column] {
        self.ledger.lasting
    }

    /// See [`Lane::keep_batches_small`].
    pub fn keeps_batches_small(&self) -> bool {
        self.ledger.keeps_batches_small
    }

    /// See [`Lane::spill_to`].
    pub fn spill(&self) -> Option<&Arc<dyn Spill>> {
        self.ledger.spill
    }

    /// Whether an operator that holds so much had better spill.
    pub fn lacks_room_for(&self, bytes: usize) -> bool {
        self.spill().is_some_and(|spill| bytes > spill.room_bytes())
    }

    /// See [`Lane::allow_bundle`].
    pub fn bundle_bytes(&self, edge: EdgeId) -> Option<usize> {
        self.ledger.bundle_bytes.iter().find(|(other, _)| *other == edge).map(|(_, bytes)| *bytes)
    }

    /// Hands rows to the worker.
    pub fn send(&mut self, output: Output) {
        if let Some(position) = self.position {
            self.ledger.stats[position].rows_out += output.batch.rows() as u64;
        }
        // They will be there twice while they are encoded.
        let bytes = 2 * output.batch.bytes();
        self.ledger.sent_bytes += if self.ledger.outputs.put(output) { bytes } else { 0 };
    }

    fn merge_settled(&mut self, remainder: &Remainder) -> Result<()> {
        (0..self.readers.nodes.len()).try_for_each(|reader| {
            let groups = remainder.groups.get(&self.readers.nodes[reader].position);
            self.run(reader, |operation, next| match groups {
                Some(groups) => (0..groups.rows()).step_by(BATCH_ROWS).try_for_each(|first| {
                    operation.merge(groups.slice(first, BATCH_ROWS.min(groups.rows() - first)), next)
                }),
                None => next.merge_settled(remainder),
            })
        })
    }

    /// Gives partial groups to the aggregate that is so many sole readers further on.
    pub fn push_partials(&mut self, partials: &Batch, distance: usize) -> Result<()> {
        self.position.inspect(|&position| self.ledger.charge(position));
        self.run(0, |operation, next| match distance {
            1 => operation.push_partials(partials.clone(), next),
            _ => next.push_partials(partials, distance - 1),
        })
    }

    /// Hands a question to the worker.
    pub fn ask(&mut self, question: Question) {
        assert!(self.ledger.question.replace(question).is_none(), "a lane has one question at a time");
    }

    /// Resumes one operator. The last of a chain goes first, so that rows do not pile up in it.
    fn resume_readers(&mut self) -> Result<bool> {
        for reader in 0..self.readers.nodes.len() {
            if self.run(reader, |operation, next| Ok(next.resume_readers()? || operation.resume(next)?))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A punctuation must not overtake rows. If some are waiting it is dropped, as the next one says more.
    pub fn punctuate_readers(&mut self) -> Result<()> {
        if !self.readers.coalescer.as_ref().is_none_or(Coalescer::is_empty) {
            return Ok(());
        }
        self.position.inspect(|&position| self.ledger.charge(position));
        (0..self.readers.nodes.len()).try_for_each(|reader| {
            self.with_fusion(reader, |fusion, next| fusion.punctuate(reader, next)).transpose()?;
            let holds_nothing = self.run(reader, |operation, next| operation.punctuate(next))?;
            if holds_nothing { self.run(reader, |_, next| next.punctuate_readers()) } else { Ok(()) }
        })
    }

    /// Gives whether they have all finished.
    fn finish_readers(&mut self) -> Result<bool> {
        match self.readers.coalescer.as_mut().and_then(Coalescer::take) {
            Some(batch) => self.deliver(&batch)?,
            None => self.position.into_iter().for_each(|position| self.ledger.charge(position)),
        }
        (0..self.readers.nodes.len()).try_fold(true, |have_finished, reader| {
            if !std::mem::replace(&mut self.readers.nodes[reader].has_ended, true) {
                self.with_fusion(reader, |fusion, next| fusion.finish(reader, next)).transpose()?;
                self.run(reader, |operation, next| operation.finish(next))?;
            }
            let has_finished =
                self.run(reader, |operation, next| Ok(!operation.has_rows_to_resume() && next.finish_readers()?))?;
            Ok(have_finished && has_finished)
        })
    }

    /// What the operator holds is counted anew only at the end. So work that empties it has a call of its own, or it
    /// would still count while all the operators below it finish.
    fn run<T>(
        &mut self,
        reader: usize,
        work: impl FnOnce(&mut dyn Operation, &mut Downstream) -> Result<T>,
    ) -> Result<T> {
        let Node { operation, position, origin, readers, .. } = &mut self.readers.nodes[reader];
        let mut next =
            Downstream { iteration: self.iteration, position: Some(*position), readers, ledger: self.ledger };
        let held_before = operation.held_bytes();
        let result = work(operation.as_mut(), &mut next);
        *self.ledger.held_bytes = (*self.ledger.held_bytes + operation.held_bytes()).saturating_sub(held_before);
        self.ledger.charge(*position);
        result.and_then(|done| self.ledger.report().map(|()| done)).map_err(|error| {
            match std::mem::replace(&mut self.ledger.has_named_error, true) {
                true => error,
                false => error.within(origin),
            }
        })
    }
}
