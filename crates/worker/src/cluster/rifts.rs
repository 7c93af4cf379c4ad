//! The workers that this one cannot reach, although others can.
//!
//! A lead has them looked for when two of its crew have lost each other. Each worker then keeps its own findings until
//! they mend, and tells whoever calls it. So any lead of any later run can pick a crew that works at the first try.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_protocol::copies::Member;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    message::{Reply, Request},
    node::Node,
};

/// Shorter than a connection's patience. A worker that was only slow is cleared by its next answer.
const PATIENCE: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_millis(200);
/// However many are named, only so many more look for themselves.
const MOST_SOUNDERS: usize = 32;

#[derive(Default)]
pub(crate) struct Rifts(Mutex<BTreeSet<String>>);

impl Rifts {
    pub fn names(&self) -> Vec<String> {
        self.0.lock().iter().cloned().collect()
    }
}

/// Has two workers that have lost each other sound the crew; and then those whom they cannot reach, as a cut seldom
/// runs between two machines only.
pub(crate) async fn chart(node: &Node, crew: &[Member], pair: [&Member; 2]) {
    let request = Request::Sound(crew.to_vec());
    let ask = async |member: &Member| match node.fleet.call(member, &request).await {
        Ok(Reply::Alive { rifts, .. }) => rifts,
        _ => Vec::new(),
    };
    let named = BTreeSet::from_iter(join_all(Vec::from(pair.map(ask))).await.concat());
    let others = crew.iter().filter(|member| named.contains(&member.name) && !pair.contains(member));
    join_all(others.take(MOST_SOUNDERS).map(ask).collect::<Vec<_>>()).await;
}

/// Calls each of `crew`, and notes those that do not answer.
pub(crate) async fn sound(node: &Arc<Node>, crew: Vec<Member>) {
    let patience = PATIENCE.mul_f64(node.fleet.leniency.factor());
    let probe = async |member: Member| {
        let is_cut_off = timeout(patience, is_cut_off(node, &member)).await.unwrap_or(true);
        if is_cut_off && node.rifts.0.lock().insert(member.name.clone()) {
            node.host.spawn(await_mending(node.clone(), member));
        }
    };
    join_all(crew.into_iter().map(probe).collect::<Vec<_>>()).await;
}

async fn await_mending(node: Arc<Node>, mut member: Member) {
    while is_cut_off(&node, &member).await {
        sleep(RETRY).await;
        // It may come back at another address.
        member = node.fleet.known().iter().find(|known| known.name == member.name).cloned().unwrap_or(member);
    }
    node.rifts.0.lock().remove(&member.name);
}

/// A refusal shows that packets get through.
async fn is_cut_off(node: &Node, member: &Member) -> bool {
    node.fleet.call(member, &Request::Ping).await.is_err_and(|error| !error.is_gone())
}
