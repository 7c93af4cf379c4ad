//! Finds damage in the database of a running member, which etcd would keep, and send to every member that catches up.
//!
//! Checksums show damaged records. What has none, such as a record that is missing or a write that was skipped, shows
//! in a comparison with the other members.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::{PROBE_WITHIN, disk::Damage, peers::Peers, report::Stage};
use crate::etcd::{
    gateway::{Failure, Gateway, decode, encode, items, prefix_end},
    record::{NAMESPACE, REVISIONS, VALUES, is_damaged},
};

/// Each may have 1 MiB.
const VALUES_AT_ONCE: usize = 64;
/// The records before the values are small. etcd walks the whole rest of a range for every page, so pages must be few.
const REVISIONS_AT_ONCE: usize = 2048;
/// The rest between two passes is at least this long, and at least so many times as long as the last pass took.
const SHORTEST_REST: Duration = Duration::from_secs(2);
const REST_FACTOR: u32 = 10;
/// A pass may also have taken long because the machine was paused.
const LONGEST_REST: Duration = Duration::from_secs(300);

/// Returns once this member is damaged, and the others can do without it. Until they can, it is still of use to them:
/// its log is sound, and clients check its answers.
pub(super) async fn until_damaged(peers: &Peers) -> Damage {
    let (own, others) = (peers.gateway(peers.me), Vec::from_iter(peers.others().map(|other| peers.gateway(other))));
    // Twice, lest one wrong answer cost a sound disk. A member that is out of step stays so.
    let stays_out_of_step = async || Ok(is_out_of_step(&own, &others).await? && is_out_of_step(&own, &others).await?);
    loop {
        let began = Instant::now();
        let mut outcome = pass(&own, others.clone()).await;
        let mut rest = Duration::ZERO;
        if let Ok(None) = outcome {
            rest = began.elapsed() * REST_FACTOR;
            outcome = stays_out_of_step().await.map(|is_outvoted| is_outvoted.then_some(Damage::Diverged));
        }
        match outcome {
            Ok(Some(damage)) if can_be_spared(peers).await => return damage,
            Ok(Some(damage)) => tracing::warn!("{damage}, but there would be no quorum without this member"),
            _ => {}
        }
        sleep(rest.clamp(SHORTEST_REST, LONGEST_REST)).await;
    }
}

/// With every member present, the launchers make a quorum of whatever disks are left.
async fn can_be_spared(peers: &Peers) -> bool {
    let reports = join_all(peers.others().map(|other| peers.report(other))).await;
    let serving = reports.iter().flatten().filter(|report| report.stage == Stage::Serving).count();
    serving > peers.len() / 2 || reports.iter().all(Option::is_some)
}

/// Whether most members have carried out more writes than this one, or fewer. A [`pass`] cannot tell, as it compares at
/// this member's revision: the others had the same records then, or have compacted it away, or have not reached it.
async fn is_out_of_step(own: &Gateway, others: &[Gateway]) -> Result<bool, Failure> {
    let before = own.revision().await?;
    let answers = join_all(others.iter().map(|other| timeout(PROBE_WITHIN, other.revision()))).await;
    let between = before..=own.revision().await?;
    let dissenters = answers.into_iter().flatten().flatten().filter(|theirs| !between.contains(theirs)).count();
    let members = others.len() + 1;
    Ok(dissenters > members / 2)
}

/// Reads all our records from `own`, which may be a learner, and compares them with those of the `others`.
pub(super) async fn pass(own: &Gateway, mut others: Vec<Gateway>) -> Result<Option<Damage>, Failure> {
    let (members, mut start, mut is_outvoted) = (others.len() + 1, Vec::from(NAMESPACE), false);
    // Where the ranges end that are still to be read. The revisions tell where to cut that of the values, a page at a time.
    let mut ends = BTreeSet::from([VALUES.into(), prefix_end(NAMESPACE)]);
    while let Some(end) = ends.first().cloned() {
        let limit = if *start >= *VALUES.as_bytes() { VALUES_AT_ONCE } else { REVISIONS_AT_ONCE };
        let mut range =
            json!({ "key": encode(&start), "range_end": encode(&end), "limit": limit, "serializable": true });
        let page = own.call("kv/range", &range).await?;
        for (pair, count) in items(&page["kvs"]).iter().zip(1..) {
            let [key, record] = ["key", "value"].map(|field| decode(&pair[field]).unwrap_or_default());
            if key < start || is_damaged(&key, &record) {
                return Ok(Some(Damage::Record));
            }
            start = [key, vec![0]].concat();
            if let Some(name) = start.strip_prefix(REVISIONS.as_bytes()).filter(|_| count % VALUES_AT_ONCE == 0) {
                ends.insert([VALUES.as_bytes(), name].concat());
            }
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
            ends.pop_first();
            start = end;
        }
    }
    Ok(is_outvoted.then_some(Damage::Diverged))
}

/// Each key, and etcd's number for its last write.
fn last_writes(page: &Value) -> Vec<[&Value; 2]> {
    items(&page["kvs"]).iter().map(|pair| [&pair["key"], &pair["mod_revision"]]).collect()
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, sync::Arc};

    use axum::{Json, Router, routing::post};
    use parking_lot::Mutex;

    use super::*;
    use crate::{
        etcd::record::seal,
        http::{Address, Http},
    };

    #[tokio::test]
    async fn a_pass_reads_each_record_once_and_has_etcd_walk_few_more() {
        let keys = (0..5000).flat_map(|number| [VALUES, REVISIONS].map(|family| format!("{family}{number}")));
        let keys = keys.chain(["0-without-a-revision", "z"].map(|name| format!("{VALUES}{name}")));
        let records = Arc::new(BTreeMap::from_iter(keys.map(|key| (Vec::from(key.as_str()), seal(&key, 0, &[])))));
        let counts = Arc::new(Mutex::new((Vec::new(), 0)));
        let (served, counted) = (records.clone(), counts.clone());
        let range = async move |Json(request): Json<Value>| {
            let [start, end] = ["key", "range_end"].map(|field| decode(&request[field]).unwrap());
            let found = Vec::from_iter(served.range(start..end));
            let page = &found[..found.len().min(request["limit"].as_u64().unwrap() as usize)];
            let (read, walked) = &mut *counted.lock();
            read.extend(page.iter().map(|(key, _)| key.to_vec()));
            *walked += found.len();
            let pairs = page.iter().map(|(key, record)| json!({ "key": encode(key), "value": encode(record) }));
            Json(json!({ "header": {}, "kvs": Vec::from_iter(pairs), "more": page.len() < found.len() }))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Address::parse(&listener.local_addr().unwrap().to_string()).unwrap();
        tokio::spawn(axum::serve(listener, Router::new().route("/v3/kv/range", post(range))).into_future());

        assert_eq!(pass(&Gateway::new(Http::new(None), address), Vec::new()).await.unwrap(), None);
        let (read, walked) = &*counts.lock();
        assert!(read.iter().eq(records.keys()));
        assert!(*walked < 2 * records.len(), "it has walked {walked}");
    }
}
