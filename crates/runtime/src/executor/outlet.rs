//! The sending ends of one edge's channels.
//!
//! If the edge goes through the grid, a channel keeps its rows back until they are worth a packet. If they never are,
//! it stays quiet for that version, and they leave with the markers that go to its relay.

use std::sync::Arc;

use baton_host::{MANY_BYTES, Shared};
use baton_plan::{EdgeId, Scope};
use baton_protocol::{
    BEFORE_LOOP, Digest, Rank, Version,
    credit::Sender,
    frame::{Data, Frame},
};

use super::{
    Executor,
    inlet::Rows,
    relay::Unsent,
    topology::{Parcel, Topology},
    version::Opened,
};
use crate::message::{Body, Fault};

/// A lane waits while this much is queued for lack of credit. That is how a slow receiver stops a fast sender.
const MAX_QUEUED_BYTES: usize = 1 << 20;

pub(super) struct Outlet(Shared<Channels>);

struct Channels {
    /// The one version that may be sent. A later one waits in its lanes, so nothing can overtake a marker.
    version: Version,
    queued_bytes: usize,
    /// In the order of their ranks.
    channels: Vec<Channel>,
    /// Which of them have had rows in this version, if the edge goes through the grid.
    used: Vec<usize>,
    /// What the relays will get of this version.
    unsent: Unsent,
}

struct Channel {
    to: Rank,
    sender: Sender<Rows>,
    /// `Open` leaves with the first rows or with `Close`, which saves a packet.
    has_opened: bool,
    kept_back: Vec<Data<Rows>>,
    kept_back_bytes: usize,
}

impl Outlet {
    pub fn new(topology: &Topology, edge: EdgeId, first: Version) -> Self {
        let channel = |to| Channel {
            to,
            sender: Sender::new(topology.window_bytes(edge, to)),
            has_opened: false,
            kept_back: Vec::new(),
            kept_back_bytes: 0,
        };
        let channels = topology.receivers(edge).into_iter().map(channel).collect();
        let version = if topology.scope(edge) == Scope::Once { BEFORE_LOOP } else { first };
        Self(Shared::new(Channels { version, queued_bytes: 0, channels, used: Vec::new(), unsent: Unsent::default() }))
    }
}

impl Channels {
    fn position(&self, to: Rank) -> Option<usize> {
        self.channels.binary_search_by_key(&to, |channel| channel.to).ok()
    }

    fn push(&mut self, position: usize, state: Digest, frame: Frame<Rows>) {
        let channel = &mut self.channels[position];
        if !std::mem::replace(&mut channel.has_opened, true) {
            channel.sender.push(Frame::Open(self.version, state));
        }
        if let Frame::Data(data) = &frame {
            self.queued_bytes += data.bytes;
        }
        channel.sender.push(frame);
    }

    /// Gives how many bytes the channel now keeps back.
    fn keep_back(&mut self, position: usize, data: Data<Rows>) -> usize {
        let channel = &mut self.channels[position];
        if !channel.has_opened && channel.kept_back.is_empty() {
            self.used.push(position);
        }
        channel.kept_back_bytes += data.bytes;
        channel.kept_back.push(data);
        channel.kept_back_bytes
    }

    fn take_kept_back(&mut self, position: usize) -> Vec<Data<Rows>> {
        self.channels[position].kept_back_bytes = 0;
        std::mem::take(&mut self.channels[position].kept_back)
    }

    fn push_kept_back(&mut self, position: usize, state: Digest) {
        self.take_kept_back(position).into_iter().for_each(|data| self.push(position, state, Frame::Data(data)));
    }
}

impl Executor {
    /// Sends rows of a version, once the edge has closed the version before and has room.
    ///
    /// Rows that are followed by others of the same step need no room, as the lane would hold them all the same. A step
    /// gives its rows receiver by receiver. If it waited at each, all senders would wait for the same one, and the other
    /// channels would be idle.
    pub(super) async fn emit(self: &Arc<Self>, opened: &Opened, Parcel { edge, to, data }: Parcel, is_followed: bool) {
        let needs_room = !is_followed || data.bytes >= MANY_BYTES;
        let (version, state) = (opened.version, opened.digest);
        if to != self.topology.rank {
            self.await_room(to, data.bytes).await;
        }
        let mut data = Some(data);
        let attempt = |channels: &mut Channels| {
            (channels.version == version && (!needs_room || channels.queued_bytes < MAX_QUEUED_BYTES)).then(|| {
                let data = data.take().expect("an attempt succeeds once");
                if self.relayed[edge].is_some() {
                    channels.unsent.sent_bytes += data.bytes;
                }
                if let Rows::Bundle(bundle) = data.rows {
                    return channels.unsent.bundles.push((to, bundle));
                }
                let position = channels.position(to).expect("rows are routed only down channels that exist");
                match &self.relayed[edge] {
                    None => channels.push(position, state, Frame::Data(data)),
                    Some(_) => {
                        let receivers_each = opened.way(edge).columns_each().min(channels.channels.len());
                        let quiet_bytes = self.topology.quiet_limits[edge].bytes(receivers_each);
                        let may_be_quiet = to != self.topology.rank || self.topology.is_relayed_broadcast(edge);
                        if channels.keep_back(position, data) <= quiet_bytes && may_be_quiet {
                            return;
                        }
                        channels.push_kept_back(position, state);
                    }
                }
                self.flush(edge, channels, position);
            })
        };
        self.outlets[edge].0.wait(attempt).await;
    }

    /// Ends a wave on all channels of an edge before the loop. A relay would not keep the marker in its place among the
    /// rows, so no channel stays quiet.
    pub(super) fn end_wave(self: &Arc<Self>, edge: EdgeId, state: Digest) {
        self.outlets[edge].0.update(|channels| {
            if self.relayed[edge].is_some() {
                channels.used = (0..channels.channels.len()).collect();
            }
            for position in 0..channels.channels.len() {
                channels.push_kept_back(position, state);
                channels.push(position, state, Frame::EndOfWave);
                self.flush(edge, channels, position);
            }
        });
    }

    /// Ends a version on all channels of the edge. If that [is silent](Opened::is_silent), no other worker needs to be told.
    pub(super) async fn close(self: &Arc<Self>, opened: &Opened, edge: EdgeId, is_silent: bool) {
        let (outlet, version, state) = (&self.outlets[edge].0, opened.version, opened.digest);
        outlet.until(|channels| channels.version == version).await;
        outlet.update(|channels| {
            if is_silent {
                self.close_silently(edge, channels, state);
            } else if let Some(relayed) = &self.relayed[edge] {
                let mut unsent = std::mem::take(&mut channels.unsent);
                for position in std::mem::take(&mut channels.used) {
                    let Channel { to, has_opened: is_direct, .. } = channels.channels[position];
                    if is_direct {
                        channels.push_kept_back(position, state);
                        self.close_channel(edge, channels, position, state);
                        unsent.direct.push(to);
                    }
                    unsent.rows.extend(channels.take_kept_back(position).into_iter().map(|data| (to, data)));
                }
                self.send_closings(opened, edge, relayed, unsent);
            } else {
                (0..channels.channels.len()).for_each(|position| self.close_channel(edge, channels, position, state));
            }
            channels.version += 1;
        });
    }

    fn close_silently(self: &Arc<Self>, edge: EdgeId, channels: &mut Channels, state: Digest) {
        let rank = self.topology.rank;
        let is_unused = |it: &Channel| it.kept_back.is_empty() && (it.to == rank || !it.has_opened);
        let has_no_bundles = std::mem::take(&mut channels.unsent).bundles.is_empty();
        assert!(has_no_bundles && channels.channels.iter().all(is_unused), "edge {edge} was taken to be empty");
        channels.used.clear();
        if let Some(own) = channels.position(rank) {
            self.pass_silent_channels(edge, channels.version, state)
                .unwrap_or_else(|fault| self.report(channels.version, fault));
            self.close_channel(edge, channels, own, state);
        }
    }

    fn close_channel(self: &Arc<Self>, edge: EdgeId, channels: &mut Channels, position: usize, state: Digest) {
        channels.push(position, state, Frame::Close(channels.version));
        channels.push(position, state, Frame::Checkpoint(channels.version));
        channels.channels[position].has_opened = false;
        self.flush(edge, channels, position);
    }

    /// Credit has come from a receiver.
    pub(super) fn credit(self: &Arc<Self>, edge: EdgeId, from: Rank, bytes: usize) -> Result<(), Fault> {
        let credit = |channels: &mut Channels| {
            let position = channels.position(from)?;
            channels.channels[position].sender.credit(bytes);
            self.flush(edge, channels, position);
            Some(())
        };
        let credited = self.outlets.get(edge).and_then(|outlet| outlet.0.update(credit));
        credited.ok_or_else(|| Fault::garbled("credit came for a channel that does not exist"))
    }

    /// Sends what the channel's credit allows. The outlet stays locked meanwhile, which keeps the frames in order.
    fn flush(self: &Arc<Self>, edge: EdgeId, channels: &mut Channels, position: usize) {
        let Channel { to, sender, .. } = &mut channels.channels[position];
        let frames: Vec<_> = std::iter::from_fn(|| sender.poll()).collect();
        for frame in &frames {
            if let Frame::Data(data) = frame {
                channels.queued_bytes -= data.bytes;
            }
            if let Some((marker, version)) = frame.marker() {
                let (run, epoch, to) = (&self.start.run.id, self.start.epoch, &self.start.worker_group[*to].name);
                trace!(self, event = "marker_sent", run, epoch, version, marker, edge, to);
            }
        }
        if *to == self.topology.rank {
            self.deliver(edge, *to, frames).unwrap_or_else(|fault| self.report(channels.version, fault));
        } else if !frames.is_empty() {
            self.send(*to, Body::Frames(edge, frames.into_iter().map(|frame| frame.map(Rows::encode)).collect()));
        }
    }
}
