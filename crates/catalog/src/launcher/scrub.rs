//! Finds damage in the database of a running member, which etcd would keep, and send to every member that catches up.
//!
//! Checksums show damaged records. What has none, such as a record that is missing or a write that was skipped, shows
//! in a comparison with the other members.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{PROBE_WITHIN, disk::Damage, peers::Peers, report::Stage};
use crate::etcd::{
    answers::entry,
    gateway::{Failure, Gateway, encode, items, prefix_end},
    record::NAMESPACE,
};

/// Each may have 1 MiB.
const KEYS_AT_ONCE: usize = 64;
/// The rest between two passes is at least this long, and at least so many times as long as the last pass took.
const SHORTEST_REST: Duration = Duration::from_secs(2);
const REST_FACTOR: u32 = 10;

/// Returns once this member is damaged, and the others can do without it. Until they can, it is still of use to them:
/// its log is sound, and clients check its answers.
pub(super) async fn until_damaged(peers: &Peers) -> Damage {
    loop {
        let began = Instant::now();
        let outcome = pass(&peers.gateway(peers.me), peers.others().map(|other| peers.gateway(other)).collect()).await;
        let rest = if matches!(outcome, Ok(None)) { began.elapsed() * REST_FACTOR } else { Duration::ZERO };
        match outcome {
            Ok(Some(damage)) if can_be_spared(peers).await => return damage,
            Ok(Some(damage)) => tracing::warn!("{damage}, but there would be no quorum without this member"),
            _ => {}
        }
        sleep(rest.max(SHORTEST_REST)).await;
    }
}

/// With every member present, the launchers make a quorum of whatever disks are left.
async fn can_be_spared(peers: &Peers) -> bool {
    let reports = join_all(peers.others().map(|other| peers.report(other))).await;
    let serving = reports.iter().flatten().filter(|report| report.stage == Stage::Serving).count();
    serving > peers.len() / 2 || reports.iter().all(Option::is_some)
}

/// Reads all our records from `own`, which may be a learner, and compares them with those of the `others`.
pub(super) async fn pass(own: &Gateway, mut others: Vec<Gateway>) -> Result<Option<Damage>, Failure> {
    let (members, mut start, mut is_outvoted) = (others.len() + 1, NAMESPACE.to_owned(), false);
    loop {
        let end = encode(prefix_end(NAMESPACE));
        let mut range = json!({ "key": encode(&start), "range_end": end, "limit": KEYS_AT_ONCE, "serializable": true });
        let page = own.call("kv/range", &range).await?;
        for pair in items(&page["kvs"]) {
            let Some(entry) = entry("", pair) else { return Ok(Some(Damage::Record)) };
            start = entry.key + "\0";
        }

        // The same keys at the same revision. A member that does not answer is left out of the rest of the pass.
        range["revision"] = page["header"]["revision"].clone();
        (range["serializable"], range["keys_only"]) = (false.into(), true.into());
        let range = &range;
        let ask = async |other: Gateway| {
            let answer = timeout(PROBE_WITHIN, other.call("kv/range", range)).await.ok()?.ok()?;
            Some((other, answer))
        };
        let answers: Vec<Value>;
        (others, answers) = join_all(others.into_iter().map(ask)).await.into_iter().flatten().unzip();
        let dissent: Vec<_> = answers.iter().map(last_writes).filter(|theirs| *theirs != last_writes(&page)).collect();
        is_outvoted |= dissent.iter().any(|one| dissent.iter().filter(|&other| other == one).count() > members / 2);

        if page["more"] != true {
            return Ok(is_outvoted.then_some(Damage::Diverged));
        }
    }
}

/// Each key, and etcd's number for its last write.
fn last_writes(page: &Value) -> Vec<[&Value; 2]> {
    items(&page["kvs"]).iter().map(|pair| [&pair["key"], &pair["mod_revision"]]).collect()
}
