//! Tells a peer that has failed from one that is slow.
//!
//! A connection that waits for its peer is looked at in each tick. If it makes no progress, that is only a suspicion,
//! as it may be waiting behind other traffic or for TCP to send a lost packet again. The peer is then probed with
//! datagrams, directly and through helpers, and `suspicion` decides what their answers mean. While all connections
//! make progress no datagram is sent, and while none waits there is no timer.

mod datagram;
mod suspicion;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::{Arc, Weak},
    time::Duration,
};

use baton_host::Host;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use self::{
    datagram::{Datagram, Probe},
    suspicion::{PING_FROM_TICKS, PeerId, Suspicions, Waiting},
};
use crate::{
    connection::Connection,
    identity::{Identity, address_of},
};

pub(crate) const TICK: Duration = Duration::from_millis(125);
/// After a tick that took longer, this node has been paused or starved, and may have answers that it has yet to read.
const LATE_TICK: Duration = Duration::from_millis(500);

pub(crate) struct FailureDetector {
    host: Host,
    own: Identity,
    /// Those that have begun to wait since the last tick, or were still waiting then.
    watched: Mutex<Vec<Weak<Connection>>>,
    began_watching: Notify,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// In the order of their ids.
    members: Vec<Member>,
    suspicions: Suspicions,
    /// The peers to which a connection has stuck for good, and from which no echo has come back since.
    stuck: BTreeSet<PeerId>,
}

struct Member {
    id: PeerId,
    machine: String,
    heard_at: Option<Instant>,
}

impl FailureDetector {
    pub fn start(host: &Host, own: Identity) -> Arc<Self> {
        let (watched, began_watching, state) = Default::default();
        let detector = Arc::new(Self { host: host.clone(), own, watched, began_watching, state });
        host.spawn(detector.clone().answer_probes());
        host.spawn(detector.clone().keep_watch());
        detector
    }

    /// Takes each member's id and machine.
    pub fn set_members<'a>(&self, members: impl Iterator<Item = (String, &'a str)>) {
        let mut state = self.state.lock();
        let member = |(id, machine): (String, &str)| Member {
            heard_at: state.member(&id).and_then(|member| member.heard_at),
            id: id.into(),
            machine: machine.into(),
        };
        let mut members: Vec<_> = members.map(member).collect();
        members.sort_by(|a, b| a.id.cmp(&b.id));
        state.members = members;
    }

    /// Looks at the connection in each tick, until it waits for nothing.
    pub fn watch(&self, connection: Weak<Connection>) {
        let mut watched = self.watched.lock();
        if watched.is_empty() {
            self.began_watching.notify_one();
        }
        watched.push(connection);
    }

    /// Bytes have come from this peer, so this node can vouch for it.
    pub fn hear(&self, id: &str) {
        let mut state = self.state.lock();
        state.suspicions.hear(id);
        if let Some(position) = state.position(id) {
            state.members[position].heard_at = Some(Instant::now());
        }
    }

    pub fn take_refusal(&self, id: &str) {
        self.state.lock().suspicions.take_refusal(id);
    }

    pub fn note_stuck(&self, id: &PeerId, is_stuck: bool) {
        let stuck = &mut self.state.lock().stuck;
        if !is_stuck {
            stuck.remove(id);
        } else if stuck.insert(id.clone()) {
            tracing::warn!(peer = %id, "a peer answers probes, but its connection is stuck: check the firewall and the MTU");
        }
    }

    pub fn was_stuck(&self, id: &str) -> bool {
        self.state.lock().stuck.contains(id)
    }

    async fn keep_watch(self: Arc<Self>) {
        loop {
            while self.watched.lock().is_empty() {
                self.state.lock().suspicions.restart();
                self.began_watching.notified().await;
            }
            let before = Instant::now();
            sleep(TICK).await;
            self.tick(before.elapsed());
        }
    }

    fn tick(&self, length: Duration) {
        let watched = Vec::from_iter(mem::take(&mut *self.watched.lock()).iter().filter_map(Weak::upgrade));
        let mut waiting = BTreeMap::<PeerId, Waiting>::new();
        let mut stuck = Vec::new();
        for connection in watched {
            let Some(stuck_ticks) = connection.tick() else { continue };
            let peer = waiting.entry(connection.peer.clone()).or_default();
            peer.has_progress |= stuck_ticks == 0;
            peer.is_stuck |= stuck_ticks >= PING_FROM_TICKS;
            stuck.extend((stuck_ticks > 0).then_some(connection));
        }
        let mut state = self.state.lock();
        let mut suspicions = mem::take(&mut state.suspicions);
        if length > LATE_TICK {
            suspicions.note_stall(length.div_duration_f32(TICK) as u32);
        }
        let actions = suspicions.tick(&waiting, |suspect| self.pick_helper(&state, suspect));
        let stuck = Vec::from_iter(stuck.into_iter().map(|it| (suspicions.is_path_clear(&it.peer), it)));
        state.suspicions = suspicions;
        drop(state);

        actions.probes.into_iter().for_each(|(to, probe)| self.send(&to, probe));
        for (is_path_clear, connection) in stuck {
            if actions.failed.contains(&connection.peer) {
                connection.give_up();
            } else if is_path_clear {
                connection.redial_if_stuck();
            }
        }
    }

    /// A worker on the suspect's machine fails with it, and one on this machine has this node's network.
    fn pick_helper(&self, state: &State, suspect: &str) -> Option<PeerId> {
        let machines = [suspect, &self.own.id].map(|it| state.member(it).map(|member| &member.machine));
        let first = self.host.runtime.random() as usize % state.members.len().max(1);
        let mut members = state.members[first..].iter().chain(&state.members[..first]);
        members.find(|member| !machines.contains(&Some(&member.machine))).map(|member| member.id.clone())
    }

    async fn answer_probes(self: Arc<Self>) {
        loop {
            let bytes = self.host.network.receive_datagram().await;
            if let Some(datagram) =
                Datagram::decode(&bytes).filter(|it| *it.to == *self.own.id && self.own.shares(it.tag))
            {
                self.answer(datagram.from, datagram.probe);
            }
        }
    }

    /// Only members are sent anything, so that a forged datagram cannot aim this node at a stranger.
    fn answer(&self, from: &str, probe: Probe) {
        self.hear(from);
        let mut state = self.state.lock();
        let member = state.member(from).map(|member| member.id.clone());
        match (probe, member) {
            (Probe::Ack(tick), _) => state.suspicions.take_ack(from, tick),
            (_, None) => {}
            (Probe::Ping(tick), Some(_)) => self.send(from, Probe::Ack(tick)),
            (Probe::PingRequest(suspect), Some(_)) => {
                let Some(Member { heard_at, .. }) = state.member(&suspect) else { return };
                self.send(&suspect, Probe::Ping(0));
                self.send(from, Probe::Report(suspect, heard_at.map(|at| at.elapsed().as_millis() as u64)));
            }
            (Probe::Report(suspect, ago), Some(helper)) => state.suspicions.take_report(helper, &suspect, ago),
        }
    }

    fn send(&self, to: &str, probe: Probe) {
        let datagram = Datagram { from: &self.own.id, to, tag: self.own.tag(), probe };
        self.host.network.send_datagram(address_of(to), datagram.encode());
    }
}

impl State {
    fn position(&self, id: &str) -> Option<usize> {
        self.members.binary_search_by(|member| (*member.id).cmp(id)).ok()
    }

    fn member(&self, id: &str) -> Option<&Member> {
        self.position(id).map(|position| &self.members[position])
    }
}
