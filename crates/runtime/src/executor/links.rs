//! How an executor's messages reach other workers: directly, or in a grid through [gateways](baton_protocol::gateways).

use std::{sync::Arc, time::Duration};

use baton_host::{MANY_BYTES, in_place};
use baton_net::Link;
use baton_protocol::{BEFORE_LOOP, Rank, codec, frame::Frame};
use bytes::Bytes;
use tokio::time::sleep;

use super::Executor;
use crate::message::{Body, Fault, Forward, Message, RetryableFailure, SinkStep};

const ROOM_CHECK: Duration = Duration::from_millis(20);
/// A shorter message is copied into its envelope, as the link would copy it anyway.
const LEAST_SHARED_BYTES: usize = 4 << 10;

impl Executor {
    /// Sends a message to a worker of the epoch, behind all earlier ones of its [stream](Message::stream).
    pub fn send(self: &Arc<Self>, to: Rank, body: Body) {
        let from = self.topology.rank;
        let gateways = self.topology.gateways.as_ref().filter(|_| is_between_any_two(&body));
        let hop = gateways.and_then(|gateways| gateways.next_hop(from, from, to)).unwrap_or(to);
        let message = Message { fence: self.start.fence, from, body };
        let (stream, huge_rows) = (message.stream(to), huge_rows(&message.body));
        if hop == to && !huge_rows.is_empty() {
            // It must not pass what lingers.
            return self.send_unhurried(to, stream, message.encode_sharing(&huge_rows));
        }
        // No order is lost if other tasks run meanwhile: each sink has its own, and a channel stays locked.
        let is_large = matches!(message.body, Body::Sink { .. }) || !huge_rows.is_empty();
        let encoded = in_place(if is_large { codec::size(&message) } else { 0 }, || message.encode());
        match gateways {
            Some(_) => self.hand_on(hop, from, Forward { to, stream, message: encoded }),
            None => self.link(to).send(stream, &[encoded]),
        }
    }

    /// Waits until a message of this size can go to a worker. Credit counts in whole rows, and the answers to a fetch take
    /// none, so a few very large ones could break the link, for all runs that share it. A link empties whatever its
    /// receiver is waiting for, so this cannot deadlock.
    pub(super) async fn await_room(self: &Arc<Self>, to: Rank, bytes: usize) {
        if bytes < MANY_BYTES {
            return;
        }
        let from = self.topology.rank;
        let hop = self.topology.gateways.as_ref().and_then(|it| it.next_hop(from, from, to)).unwrap_or(to);
        while !self.link(hop).has_room_for(bytes) {
            sleep(ROOM_CHECK).await;
        }
    }

    /// As a gateway: passes on a message that `from` has sent.
    pub(super) fn forward(self: &Arc<Self>, from: Rank, forward: Forward) -> Result<(), Fault> {
        let hop = self.topology.gateways.as_ref().and_then(|it| it.next_hop(self.topology.rank, from, forward.to));
        self.hand_on(hop.ok_or_else(|| Fault::garbled("a message for a gateway went astray"))?, from, forward);
        Ok(())
    }

    pub(super) fn hand_on(self: &Arc<Self>, hop: Rank, from: Rank, forward: Forward) {
        let stream = forward.stream;
        if hop == forward.to {
            return self.send_unhurried(hop, stream, vec![forward.message]);
        }
        let shared = Vec::from_iter((forward.message.len() >= LEAST_SHARED_BYTES).then(|| forward.message.clone()));
        let message = Message { fence: self.start.fence, from, body: Body::Forward(forward) };
        self.send_unhurried(hop, stream, message.encode_sharing(&shared));
    }

    pub(super) fn link(self: &Arc<Self>, to: Rank) -> &Link {
        self.links[to].get_or_init(|| {
            let link = self.fleet.link(&self.start.worker_group[to]).ranked_by(self.backlog.clone());
            let (executor, watched) = (self.clone(), link.clone());
            self.spawn(async move {
                let error = watched.broken().await;
                if to == executor.start.coordinator {
                    executor.leave_for_next_epoch();
                    executor.seek_new_coordinator();
                } else {
                    executor.report(BEFORE_LOOP, Fault::RetryableFailure(RetryableFailure::lost(to, &error)));
                }
            });
            link
        })
    }
}

/// Whether any two workers may exchange such messages. The others keep to a worker's row and column of the grid, where
/// gateways would save few links and add two hops; or they must get through when a gateway has failed.
fn is_between_any_two(body: &Body) -> bool {
    match body {
        Body::Sink { step, .. } => !matches!(step, SinkStep::Offers(_) | SinkStep::Splitters { .. }),
        _ => matches!(body, Body::Frames(..) | Body::Credit(..) | Body::Fetch(_)),
    }
}

/// What would hold up the answers to probes if it were copied. Letting other tasks run meanwhile is not enough for a
/// channel's rows, as the next of those may wait for its lock.
fn huge_rows(body: &Body) -> Vec<Bytes> {
    let huge = |rows: &Bytes| (rows.len() >= MANY_BYTES).then(|| rows.clone());
    match body {
        Body::Frames(_, frames) => frames
            .iter()
            .filter_map(|frame| if let Frame::Data(data) = frame { huge(&data.rows) } else { None })
            .collect(),
        // A state goes to many workers at once.
        Body::Open(open) | Body::OpenRow { open, .. } => codec::worth_sharing(&open.state),
        _ => Vec::new(),
    }
}
