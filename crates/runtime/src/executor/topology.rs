//! Which channels a plan has on one worker, how much credit each gets, and which of them a batch takes.

use std::sync::Arc;

use baton_columns::{Batch, Column};
use baton_operators::{Destinations, Output};
use baton_plan::{EdgeId, EvalError, Placement, Plan, Role, Route, Scope, Target};
use baton_protocol::{
    Rank, Version,
    frame::Data,
    gateways::Gateways,
    grid::{Grid, Way},
};
use baton_submission::Tuning;

use super::{condense::SMALL_BYTES, inlet::Rows, machines::Machines, relay::QuietLimit, version::Opened};
use crate::message::Start;

/// A longer frame would keep the markers of other channels waiting.
const MAX_FRAME_BYTES: usize = 1 << 20;
/// The rest of the largest message is for what travels with the rows.
const MOST_SENT_BYTES: usize = baton_net::MAX_MESSAGE_BYTES - (64 << 20);

/// Before the loop, whole inputs cross the network. In a worker group of more than so many, the smallest window is so
/// many times larger then, or the load would go in packets of a few KiB. It costs memory that the loop's tables do not
/// need yet.
const WIDE_WORKER_GROUP: usize = 64;
const LOADING_FACTOR: usize = 12;
/// In the loop of such a worker group, a channel is direct only with more than [`Tuning::quiet_bytes`]. It should not
/// have to stop for credit at once.
const LOOP_FACTOR: usize = 4;

/// However many edges and senders there are, the smallest windows into one worker add up to no more than this part of its
/// memory for tables, or to [`LEAST_ROOM_BYTES`].
const ROOM_DIVISOR: usize = 4;
const LEAST_ROOM_BYTES: usize = 64 << 20;

/// A batch with fixed columns is known by their digest, so it is not sliced unless its other columns take so many windows.
const FIXED_WINDOWS: usize = 8;

/// Rows for one channel of an edge.
pub(super) struct Parcel {
    pub edge: EdgeId,
    pub to: Rank,
    pub data: Data<Rows>,
}

pub(super) struct Topology {
    pub plan: Arc<Plan>,
    pub rank: Rank,
    pub grid: Option<Grid>,
    /// A worker group that is wide enough for a grid has these too.
    pub gateways: Option<Gateways>,
    pub machines: Machines,
    /// The lanes that combine the groups of this machine: each one's worker, and which of that worker's it is.
    combiners: Vec<(Rank, usize)>,
    /// Which of them has each shard.
    combined_destinations: Destinations,
    /// The stages that have those lanes.
    combining: Vec<Target>,
    coordinator: Rank,
    pub workers: usize,
    /// How many lanes of one stage of the loop this worker has at most.
    lanes: usize,
    /// By shard: its owner, and which of the owner's parts it is.
    places: Vec<(Rank, usize)>,
    /// This worker's shards, by part.
    pub shards: Vec<usize>,
    /// In the loop a part may be several shards. This numbers the parts of all workers, and gives each shard's.
    loop_destinations: Destinations,
    /// By that number: the part's owner, and which of the owner's it is.
    loop_places: Vec<(Rank, usize)>,
    /// How many of them this worker has.
    pub loop_parts: usize,
    /// By edge.
    windows: Vec<usize>,
    /// By edge.
    pub quiet_limits: Vec<QuietLimit>,
    /// By edge: see [`Grid::way`].
    way_numbers: Vec<usize>,
}

impl Topology {
    pub fn new(plan: Arc<Plan>, rank: Rank, start: &Start) -> Self {
        let (coordinator, workers) = (start.coordinator, start.worker_group.len());
        let mut shards = vec![Vec::new(); workers];
        let mut places = Vec::new();
        for (shard, &owner) in start.owners.iter().enumerate() {
            places.push((owner, shards[owner].len()));
            shards[owner].push(shard);
        }
        // `parts_each` goes by the size of the input. Each part costs a lane, and a message from every other worker.
        let rows = plan.rows_after_skipping().filter(|_| !start.is_tight);
        let useful_parts = rows.map(|rows| rows.div_ceil(start.tuning.rows_per_piece * workers as u64).max(1));
        let parts_each = useful_parts.map_or(start.parts_each, |parts| start.parts_each.min(parts as usize));
        let loop_parts = |rank: Rank| shards[rank].len().min(parts_each);
        let loop_places: Vec<_> =
            (0..workers).flat_map(|rank| (0..loop_parts(rank)).map(move |part| (rank, part))).collect();
        let number =
            |&(owner, part): &(Rank, usize)| loop_places.binary_search(&(owner, part % loop_parts(owner))).ok();
        let (loop_destinations, loop_parts) = (Destinations::new(places.iter().map(number)), loop_parts(rank));
        let grid = start.tuning.grid(workers, coordinator);
        let machines = Machines::new(start.worker_group.iter().map(|it| &*it.machine));
        let lanes = |&rank: &Rank| {
            (0..start.worker_group[rank].threads.min(plan.sizing.threads).max(1)).map(move |lane| (rank, lane))
        };
        let combiners = Vec::from_iter(machines.neighbours(rank).iter().flat_map(lanes));
        let topology = Self {
            combined_destinations: loop_destinations.folded(combiners.len()),
            combining: plan.edges.iter().filter(|it| matches!(it.route, Route::Combine(_))).map(|it| it.to).collect(),
            combiners,
            machines,
            way_numbers: way_numbers(&plan),
            plan,
            rank,
            grid,
            gateways: grid.map(|_| Gateways::new(start.worker_group.iter().map(|it| &*it.machine), coordinator)),
            quiet_limits: Vec::new(),
            coordinator,
            workers,
            lanes: loop_parts.max(start.worker_group[rank].threads).max(1),
            places,
            loop_destinations,
            loop_places,
            loop_parts,
            shards: shards.swap_remove(rank),
            windows: Vec::new(),
        };
        let of_edge = |edge| QuietLimit::new(&topology, &start.tuning, edge);
        let quiet_limits = (0..topology.plan.edges.len()).map(of_edge).collect();
        Self { windows: topology.share_out_credit(&start.tuning), quiet_limits, ..topology }
    }

    /// Whether this worker has a part of what is placed so.
    pub fn hosts(&self, placement: Placement) -> bool {
        placement != Placement::Coordinator || self.rank == self.coordinator
    }

    /// How many parts this worker has of a stage or a table.
    pub fn parts(&self, target: Target) -> usize {
        let scope = match target {
            Target::Stage(stage) => self.plan.stages[stage].scope,
            Target::Table(table) => self.plan.tables[table].scope,
        };
        match self.placement(target) {
            Placement::Sharded if scope == Scope::Once => self.shards.len(),
            Placement::Sharded if self.is_combining(target) => {
                self.combiners.iter().filter(|it| it.0 == self.rank).count()
            }
            Placement::Sharded => self.loop_parts,
            _ => 1,
        }
    }

    fn is_combining(&self, target: Target) -> bool {
        self.combining.contains(&target)
    }

    /// Where the rows of each shard go, if the edge is hashed and in the loop.
    pub fn destinations(&self, edge: EdgeId) -> Option<Destinations> {
        let edge = &self.plan.edges[edge];
        match edge.route {
            Route::Combine(_) => Some(self.combined_destinations.clone()),
            Route::Hash(_) if self.is_combining(Target::Stage(edge.from)) => {
                Some(self.loop_destinations.divided(self.combiners.len()))
            }
            Route::Hash(_) | Route::Ask(_) => Some(self.loop_destinations.clone()),
            _ => None,
        }
    }

    pub fn placement(&self, target: Target) -> Placement {
        match target {
            Target::Stage(stage) => self.plan.stages[stage].placement,
            Target::Table(table) => self.plan.tables[table].placement,
        }
    }

    pub fn scope(&self, edge: EdgeId) -> Scope {
        self.plan.stages[self.plan.edges[edge].from].scope
    }

    pub fn senders(&self, edge: EdgeId) -> Vec<Rank> {
        (0..self.workers).filter(|&from| self.has_channel(edge, from, self.rank)).collect()
    }

    pub fn receivers(&self, edge: EdgeId) -> Vec<Rank> {
        (0..self.workers).filter(|&to| self.has_channel(edge, self.rank, to)).collect()
    }

    /// If the edge goes through the grid: that, all its senders, and all its receivers. Each of the first has a channel
    /// to each of the second.
    pub fn relayed_ends(&self, edge: EdgeId) -> Option<(Grid, Vec<Rank>, Vec<Rank>)> {
        let grid = self.grid.filter(|_| self.plan.edges[edge].route.is_all_to_all())?;
        let senders = (0..self.workers).filter(|&from| self.has_channel(edge, from, self.coordinator));
        let receivers = (0..self.workers).filter(|&to| self.has_channel(edge, self.coordinator, to));
        let (senders, receivers) = (Vec::from_iter(senders), Vec::from_iter(receivers));
        (senders.len() > 1 || receivers.len() > 1).then_some((grid, senders, receivers))
    }

    /// The window of this worker's channel to or from `peer`. Its channel to itself is never quiet, so in a grid that
    /// has room for as much as a quiet one. Otherwise its own rows would wait for credit where no one else's do.
    pub fn window_bytes(&self, edge: EdgeId, peer: Rank) -> usize {
        self.windows[edge].max(if peer == self.rank { self.quiet_limits[edge].bytes(1) } else { 0 })
    }

    /// One lane's part of [`QuietLimit::bytes`].
    pub fn lane_quiet_bytes(&self, edge: EdgeId, receivers_each: usize) -> usize {
        self.quiet_limits[edge].bytes(receivers_each) / self.lanes
    }

    /// The edge's way through so many columns of the grid. One column does for an edge with one receiver.
    ///
    /// Several are taken for many rows, which may be more work for a relay than its own. If the same workers had that in every
    /// version, the loop would go at their pace. So the columns take turns.
    pub fn way(&self, edge: EdgeId, version: Version, columns: usize) -> Way {
        let grid = self.grid.expect("only a grid has relays");
        let columns = if self.placement(self.plan.edges[edge].to) == Placement::Coordinator { 1 } else { columns };
        let turn = if columns > 1 { version as usize * columns.min(grid.width()) } else { 0 };
        grid.way(columns, self.way_numbers[edge] + turn)
    }

    /// Whether relays may copy the edge's rows. They give them to all receivers, so a sender's channel to itself is then
    /// like its others: all are quiet, or none.
    pub fn is_relayed_broadcast(&self, edge: EdgeId) -> bool {
        let edge = &self.plan.edges[edge];
        self.grid.is_some() && edge.route == Route::Broadcast && self.placement(edge.to) != Placement::Coordinator
    }

    /// The worker and the part that one of a hashed edge's destinations stands for.
    pub fn place(&self, edge: EdgeId, destination: usize) -> (Rank, usize) {
        match self.plan.edges[edge].route {
            Route::Answer => (destination, 0),
            Route::Combine(_) => self.combiners[destination],
            _ if self.scope(edge) == Scope::Once => self.places[destination],
            _ => self.loop_places[destination],
        }
    }

    /// How many of those an edge of the loop has.
    pub fn destination_count(&self, edge: EdgeId) -> usize {
        if self.plan.edges[edge].route == Route::Answer { self.workers } else { self.loop_places.len() }
    }

    /// Addresses what the lane for `part` has given, and encodes what leaves this worker.
    pub fn route(
        &self,
        Output { edge, shard, batch }: Output,
        opened: &Opened,
        part: usize,
        parcels: &mut Vec<Parcel>,
    ) {
        let sent = &opened.executor.sent_columns;
        let batch =
            if matches!(self.plan.edges[edge].route, Route::Ask(_)) { signed(&batch, self.rank) } else { batch };
        let (receivers, part) = match (&self.plan.edges[edge].route, shard) {
            (_, Some(destination)) => {
                let (owner, part) = self.place(edge, destination);
                (vec![owner], part)
            }
            (Route::Local, _) => (vec![self.rank], part),
            (Route::Coordinator, _) => (vec![self.coordinator], 0),
            (Route::Broadcast | Route::Machines | Route::Neighbours, _) => (self.receivers(edge), 0),
            (Route::Combine(_), None) => unreachable!("it has no bundles"),
            (Route::Hash(_) | Route::Ask(_) | Route::Answer, None) => {
                let (to, rows) = (self.relay_of(edge, opened.way(edge), &batch), self.encode(&batch));
                return parcels.push(Parcel {
                    edge,
                    to,
                    data: Data { part, bytes: rows.len(), rows: Rows::Bundle(rows) },
                });
            }
        };
        if !receivers.iter().any(|&to| self.has_channel(edge, self.rank, to)) {
            return;
        }
        if self.is_free(edge) {
            return parcels.push(Parcel {
                edge,
                to: self.rank,
                data: Data { part, bytes: 0, rows: Rows::Batch(batch) },
            });
        }
        // Slices share their buffers, a dictionary above all, so each is charged only its part of the whole.
        let (whole_bytes, whole_rows) = (batch.bytes(), batch.rows().max(1));
        // Relays cannot join frames that have their fixed columns apart, so each worker would get one from every other.
        let is_joined = self.is_relayed_broadcast(edge) && whole_bytes <= SMALL_BYTES;
        let fixed = sent.fixed_in(edge, &batch).filter(|_| !is_joined).filter(|(positions, _)| {
            let other_bytes = batch.bytes() - batch.project(positions).bytes();
            other_bytes <= MAX_FRAME_BYTES.min(FIXED_WINDOWS * self.windows[edge])
        });
        let leaves = receivers.iter().any(|&to| to != self.rank);
        let is_near = self.plan.edges[edge].route.is_within_machine();
        let encode = |rows: &Batch| if is_near { rows.encode() } else { self.encode(rows) };
        let envelope = |fixed| sent.encode((edge, &receivers, opened), &batch, fixed, encode);
        let mut envelope = fixed.as_ref().filter(|_| leaves).and_then(envelope);
        let is_whole = envelope.is_some() || (fixed.is_some() && !leaves);
        for batch in slices(batch, if is_whole { usize::MAX } else { MAX_FRAME_BYTES.min(self.windows[edge] / 2) }) {
            let mut encoded = envelope.take();
            for &to in &receivers {
                let (bytes, rows) = if to == self.rank && !self.is_relayed_broadcast(edge) {
                    ((whole_bytes * batch.rows()).div_ceil(whole_rows), Rows::Batch(batch.clone()))
                } else {
                    let encoded = encoded.get_or_insert_with(|| encode(&batch));
                    (encoded.len(), Rows::Encoded(encoded.clone()))
                };
                parcels.push(Parcel { edge, to, data: Data { part, bytes, rows } });
            }
        }
    }

    /// Over loopback, a byte costs less than packing it would.
    pub fn encode(&self, batch: &Batch) -> bytes::Bytes {
        if self.plan.sizing.is_loopback { batch.encode() } else { batch.encode_packed() }
    }

    fn has_channel(&self, edge: EdgeId, from: Rank, to: Rank) -> bool {
        let edge = &self.plan.edges[edge];
        let is_on = |placement, rank| placement != Placement::Coordinator || rank == self.coordinator;
        let is_routed = match edge.route {
            Route::Local => from == to,
            Route::Coordinator => to == self.coordinator,
            Route::Hash(_) | Route::Ask(_) | Route::Answer | Route::Broadcast => true,
            Route::Combine(_) | Route::Neighbours => self.machines.are_neighbours(from, to),
            Route::Machines => self.machines.serves(to, from),
        };
        is_routed && is_on(self.plan.stages[edge.from].placement, from) && is_on(self.placement(edge.to), to)
    }

    /// A local edge into a table needs no credit: its rows are where they will stay.
    pub fn is_free(&self, edge: EdgeId) -> bool {
        matches!(self.plan.edges[edge], baton_plan::Edge { route: Route::Local, to: Target::Table(_), .. })
    }

    /// Whether the edge fills a sink whose rows then go to other workers to be sorted.
    fn is_shipped(&self, edge: EdgeId) -> bool {
        let Target::Table(table) = self.plan.edges[edge].to else { return false };
        let table = &self.plan.tables[table];
        matches!(table.role, Role::Sink(_)) && table.placement != Placement::Coordinator
    }

    fn widening(&self, edge: EdgeId) -> usize {
        match self.scope(edge) {
            _ if self.workers <= WIDE_WORKER_GROUP => 1,
            Scope::Once => LOADING_FACTOR,
            _ => LOOP_FACTOR,
        }
    }

    /// The most channels of an edge that end at one worker. Unless it goes by machine, that is the coordinator.
    fn most_channels(&self, edge: EdgeId) -> usize {
        match self.plan.edges[edge].route {
            Route::Combine(_) | Route::Neighbours => self.machines.most_neighbours(),
            Route::Machines => self.machines.most_served(),
            _ => (0..self.workers).filter(|&from| self.has_channel(edge, from, self.coordinator)).count(),
        }
    }

    /// Each edge of a scope gets an equal part of the credit, and each of its channels an equal part of that. This goes
    /// by the worker that has the most channels, so that both ends of a channel come to the same window.
    ///
    /// A part is left over for each sink. Its rows wait at their receivers too, though on no channel.
    fn share_out_credit(&self, tuning: &Tuning) -> Vec<usize> {
        let edges = 0..self.plan.edges.len();
        let has_part = |edge| !self.is_free(edge) || self.is_shipped(edge);
        let window = |edge: EdgeId| {
            let rivals = edges.clone().filter(|&other| self.scope(other) == self.scope(edge) && has_part(other));
            let least = tuning.min_window_bytes * self.widening(edge);
            let room = (self.plan.sizing.table_bytes as usize / ROOM_DIVISOR).max(LEAST_ROOM_BYTES);
            window_bytes(tuning.credit_bytes, least, room, rivals.count() * self.most_channels(edge))
        };
        edges.clone().map(window).collect()
    }
}

/// A stage's edges close together, so if they have the same relays, their markers share packets. But the relay of a hashed
/// edge holds the rows of many receivers, so no two of those begin at the same column.
fn way_numbers(plan: &Plan) -> Vec<usize> {
    let (mut numbers, mut first) = (vec![0; plan.edges.len()], 0);
    let mut relayed = Vec::from_iter((0..plan.edges.len()).filter(|&edge| plan.edges[edge].route.is_all_to_all()));
    relayed.sort_by_key(|&edge| plan.edges[edge].from);
    for of_stage in relayed.chunk_by(|&one, &other| plan.edges[one].from == plan.edges[other].from) {
        let mut hashed = 0;
        for &edge in of_stage {
            let is_hashed = !matches!(plan.edges[edge].route, Route::Broadcast | Route::Coordinator);
            numbers[edge] = first + if is_hashed { hashed } else { 0 };
            hashed += usize::from(is_hashed);
        }
        first += hashed.max(1);
    }
    numbers
}

/// The window of one of so many channels: its part of the credit, but `least_bytes` if there is room for that.
fn window_bytes(credit_bytes: usize, least_bytes: usize, room_bytes: usize, channels: usize) -> usize {
    let share = |bytes: usize| bytes / channels.max(1);
    share(credit_bytes).max(least_bytes.min(share(room_bytes))).max(1)
}

/// The rows, each followed by the rank of the worker that wants an answer to it.
fn signed(batch: &Batch, asker: Rank) -> Batch {
    let asker = Column::constant((asker as i32).into(), batch.rows());
    Batch::new(batch.columns().iter().cloned().chain([asker]).collect(), batch.rows())
}

/// Cuts a batch into slices of about `max_bytes` at most.
pub(super) fn slices(batch: Batch, max_bytes: usize) -> impl Iterator<Item = Batch> {
    let rows = batch.rows();
    let step = rows.div_ceil(batch.bytes().div_ceil(max_bytes.max(1)).max(1)).max(1);
    (0..rows).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}

/// Refuses rows that no message can hold. Their link would be closed, and that be taken for the loss of a worker.
pub(super) fn check_sendable(what: &str, bytes: usize) -> Result<(), String> {
    if bytes <= MOST_SENT_BYTES {
        return Ok(());
    }
    let (bytes, most) = (bytes >> 20, MOST_SENT_BYTES >> 20);
    Err(format!("{what} takes {bytes} MiB, and no more than {most} MiB can be sent or saved at once"))
}

/// The same for a single row, which no plan makes smaller. More memory would not help, so the run is not to wait for that.
pub(super) fn check_savable(what: &str, bytes: usize) -> Result<(), EvalError> {
    check_sendable(what, bytes).map_err(EvalError::Halted)
}

#[test]
fn the_windows_into_a_worker_have_a_bound_however_many_send() {
    let Tuning { credit_bytes, min_window_bytes, .. } = Tuning::default();
    let window = |channels| window_bytes(credit_bytes, min_window_bytes * LOADING_FACTOR, LEAST_ROOM_BYTES, channels);
    assert_eq!(window(320), min_window_bytes * LOADING_FACTOR);
    for channels in [3 * 320, 40 * 320, 1000 * 1000] {
        assert!(channels * window(channels) <= LEAST_ROOM_BYTES);
    }
}
