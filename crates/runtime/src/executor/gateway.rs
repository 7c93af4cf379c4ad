//! One link for each pair of machines. Each machine's workers share the role of gateway, by the other machine.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{Rank, codec};
use bytes::Bytes;

use super::Executor;
use crate::message::{Body, Message};

impl Executor {
    /// Sends an encoded message one hop towards `to`.
    pub(super) fn forward(self: &Arc<Self>, to: Rank, stream: u64, message: Bytes) {
        let hop = self.next_hops.get_or_init(|| self.find_next_hops())[to];
        let wrapped = |message| {
            let body = Body::Forward { to, stream, message };
            codec::encode(&Message { fence: self.start.fence, from: self.topology.rank, body })
        };
        self.link(hop).send(stream, &[if hop == to { message } else { wrapped(message) }]);
    }

    fn find_next_hops(&self) -> Vec<Rank> {
        let (group, me) = (&self.start.worker_group, self.topology.rank);
        let mut machines = BTreeMap::<&str, Vec<Rank>>::new();
        (0..group.len()).for_each(|rank| machines.entry(&group[rank].machine).or_default().push(rank));
        let machines = Vec::from_iter(machines.into_values());
        let machine_of = |rank| machines.iter().position(|ranks| ranks.contains(&rank)).expect("it has a machine");
        let gateway = |on: usize, towards: usize| machines[on][towards % machines[on].len()];
        let hop = |to| match (machine_of(me), machine_of(to)) {
            (here, there) if here == there => to,
            (here, there) if gateway(here, there) == me => gateway(there, here),
            (here, there) => gateway(here, there),
        };
        (0..group.len()).map(hop).collect()
    }
}
