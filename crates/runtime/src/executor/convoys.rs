//! In a grid, the messages between a worker and its row cross from one machine to another together.
//!
//! ```text
//! worker ──┐                                     ┌──► worker
//! worker ──► leader ══► relay or hub ══► leader ──► worker
//! worker ──┘                                     └──► worker
//! └── one machine ──┘                   └── one machine ──┘
//! ```
//!
//! A packet between machines costs several times as much as one within, whatever its size. A relay or a hub waits for all
//! of its row anyway, so nothing is lost if one worker of each machine first waits for its neighbours. The messages
//! stay as they are: what a link is given at one moment leaves in one write. See journal/the-loop-on-a-fleet.md.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{BEFORE_LOOP, Rank, Version, codec};
use parking_lot::Mutex;

use super::{Executor, topology::Topology};
use crate::message::{Body, Fault, Forward, Message, Topic};

/// A larger message fills a packet by itself on any network.
const MOST_BYTES: usize = 64 << 10;

/// Tells a convoy from all others, and begins with its receiver.
type Key = (Rank, Topic, Version);
/// What each member has had for it, with the member's rank.
type Convoy = Vec<Option<(Rank, Forward)>>;

/// Every worker has one.
pub(super) struct Convoys {
    /// The workers of its row that are on its machine, in order. The coordinator is in no convoy, as it has enough to do.
    members: Vec<Rank>,
    /// Those that some member has yet to join. The ledger's bound on unfinished versions bounds them.
    waiting: Mutex<BTreeMap<Key, Convoy>>,
}

impl Convoys {
    pub fn new(topology: &Topology, coordinator: Rank) -> Self {
        let row = topology.grid.iter().flat_map(|grid| grid.row_of(topology.rank));
        let members = row.filter(|&it| it != coordinator && topology.machines.are_neighbours(it, topology.rank));
        Self { members: members.collect(), waiting: Mutex::default() }
    }
}

impl Executor {
    /// Sends a message of which `to` gets one from every worker of this row, unless that is the coordinator.
    pub(super) fn send_in_convoy(self: &Arc<Self>, to: Rank, (topic, version): (Topic, Version), body: Body) {
        let (members, rank) = (&self.convoys.members, self.topology.rank);
        let is_far = !self.topology.machines.are_neighbours(rank, to);
        if !is_far || version == BEFORE_LOOP || members.len() < 2 || !members.contains(&rank) {
            return self.send(to, body);
        }
        let (leader, forward) = (members[to % members.len()], self.seal_or_send(to, body));
        if leader == rank {
            self.join_convoy(rank, (to, topic, version), forward).unwrap_or_else(|fault| self.report(version, fault));
        } else {
            self.send(leader, Body::Convoy { to, topic, version, forward });
        }
    }

    /// As a leader: takes one member's message. After the last, sends all.
    pub(super) fn join_convoy(self: &Arc<Self>, from: Rank, key: Key, forward: Option<Forward>) -> Result<(), Fault> {
        let (Convoys { members, waiting }, (to, ..)) = (&self.convoys, key);
        if to >= self.topology.workers || !members.contains(&from) {
            return Err(Fault::garbled("a message for a convoy went astray"));
        }
        let mut waiting = waiting.lock();
        let convoy = waiting.entry(key).or_default();
        convoy.push(forward.map(|forward| (from, forward)));
        if convoy.len() == members.len() {
            let (run, epoch, (_, topic, version)) = (&self.start.run.id, self.start.epoch, key);
            trace!(self, event = "convoy_sent", run, epoch, version, ?topic, members = members.len());
            let messages = waiting.remove(&key).into_iter().flatten().flatten();
            messages.for_each(|(from, forward)| self.hand_on(to, from, forward));
        }
        Ok(())
    }

    /// Sends messages that may arrive in any order.
    pub(super) fn send_by_machine(self: &Arc<Self>, messages: Vec<(Rank, Body)>) {
        for (leader, messages) in self.by_leader(messages) {
            for (to, body) in messages {
                if to == leader {
                    self.send(to, body);
                } else if let Some(forward) = self.seal_or_send(to, body) {
                    self.hand_on(leader, self.topology.rank, forward);
                }
            }
        }
    }

    /// The message for a leader to pass on, unless it is large and has been sent by itself.
    fn seal_or_send(self: &Arc<Self>, to: Rank, body: Body) -> Option<Forward> {
        if codec::size(&body) > MOST_BYTES {
            self.send(to, body);
            return None;
        }
        let message = Message { fence: self.start.fence, from: self.topology.rank, body };
        Some(Forward { to, stream: message.stream(to), message: message.encode() })
    }

    /// Sorts what some workers are to get by who gets it first: one for all those on another machine, and else each itself.
    pub(super) fn by_leader<T>(&self, items: Vec<(Rank, T)>) -> BTreeMap<Rank, Vec<(Rank, T)>> {
        let (Topology { machines, rank, .. }, mut convoys) = (&self.topology, BTreeMap::<Rank, Vec<_>>::new());
        for (to, item) in items {
            let may_join = !machines.are_neighbours(*rank, to) && to != self.start.coordinator;
            let is_leader = |it: &&Rank| may_join && **it != self.start.coordinator && convoys.contains_key(it);
            let leader = machines.neighbours(to).iter().find(is_leader).copied().unwrap_or(to);
            convoys.entry(leader).or_default().push((to, item));
        }
        convoys
    }
}
