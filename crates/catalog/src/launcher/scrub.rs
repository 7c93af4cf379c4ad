//! Finds damage in the database of a running member, which etcd would keep, and send to every member that catches up.
//!
//! Checksums show damaged records. What has none, such as a record that is missing or a write that was skipped, shows
//! in a comparison with the other members.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use etcd_client::{GetOptions, GetResponse, KeyValue};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{PROBE_WITHIN, disk::Damage, peers::Peers, report::Stage};
use crate::Range;
use crate::etcd::{
    endpoint::{Endpoint, Failure},
    record::{NAMESPACE, REVISIONS, VALUES, is_damaged},
};

/// Each may have 1 MiB.
const VALUES_AT_ONCE: usize = 64;
/// The records before the values are small. etcd walks the whole rest of a range for every page, so pages must be few.
const REVISIONS_AT_ONCE: usize = 2048;
/// Between two passes, and between two comparisons of the numbers of writes.
const REST: Duration = Duration::from_secs(2);
/// A running member reads at a steady pace, so a larger catalog makes a pass longer, and not the load higher.
const REST_PER_RECORD: Duration = Duration::from_millis(5);

/// Returns once this member is damaged, and the others can do without it. Until they can, it is still of use to them:
/// its log is sound, and clients check its answers.
pub(super) async fn until_damaged(peers: &Peers) -> Damage {
    let (own, others) = (peers.endpoint(peers.me), Vec::from_iter(peers.others().map(|other| peers.endpoint(other))));
    // Twice, lest one wrong answer cost a sound disk. A member that is out of step stays so.
    let compare = || async {
        let is_outvoted = is_out_of_step(&own, &others).await? && is_out_of_step(&own, &others).await?;
        Ok(is_outvoted.then_some(Damage::Diverged))
    };
    tokio::select! {
        damage = until_found(peers, || pass(&own, &others, REST_PER_RECORD)) => damage,
        damage = until_found(peers, compare) => damage,
    }
}

async fn until_found<F: Future<Output = Result<Option<Damage>, Failure>>>(
    peers: &Peers,
    check: impl Fn() -> F,
) -> Damage {
    loop {
        match check().await {
            Ok(Some(damage)) if can_be_spared(peers).await => return damage,
            Ok(Some(damage)) => tracing::warn!("{damage}, but there would be no quorum without this member"),
            _ => {}
        }
        sleep(REST).await;
    }
}

/// With every member present, the launchers make a quorum of whatever disks are left.
async fn can_be_spared(peers: &Peers) -> bool {
    let reports = peers.reports_of_others().await;
    let serving = reports.iter().flatten().filter(|report| report.stage == Stage::Serving).count();
    serving > peers.len() / 2 || reports.iter().all(Option::is_some)
}

/// Whether most members have carried out more writes than this one, or fewer. A [`pass`] cannot tell, as it compares at
/// this member's revision: the others had the same records then, or have compacted it away, or have not reached it.
async fn is_out_of_step(own: &Endpoint, others: &[Arc<Endpoint>]) -> Result<bool, Failure> {
    let before = own.probe().await?;
    let answers = join_all(others.iter().map(|other| timeout(PROBE_WITHIN, other.probe()))).await;
    let between = before..=own.probe().await?;
    let dissenters = answers.into_iter().flatten().flatten().filter(|theirs| !between.contains(theirs)).count();
    let members = others.len() + 1;
    Ok(dissenters > members / 2)
}

/// Reads all our records from `own`, which may be a learner, and compares them with those of the `others`.
pub(super) async fn pass(
    own: &Endpoint,
    others: &[Arc<Endpoint>],
    rest_per_record: Duration,
) -> Result<Option<Damage>, Failure> {
    let (members, mut is_outvoted, mut rest) = (others.len() + 1, false, Duration::ZERO);
    let read_page = async |start: &[u8], end: &[u8], limit: usize| {
        let read = async |member: &Endpoint, options| {
            member
                .call(|etcd| async move {
                    etcd.kv_client().max_decoding_message_size(usize::MAX).get(start, Some(options)).await
                })
                .await
        };
        if is_outvoted {
            return Ok(Page::default());
        }
        sleep(rest).await;
        let options = GetOptions::new().with_range(end).with_limit(limit as i64);
        let mut page = read(own, options.clone().with_serializable()).await?;

        // The same keys at the same revision.
        let options = options.with_revision(page.header().map_or(0, |header| header.revision())).with_keys_only();
        let answers = join_all(others.iter().map(|other| timeout(PROBE_WITHIN, read(other, options.clone())))).await;
        let answers = Vec::from_iter(answers.into_iter().flatten().flatten());
        let dissent: Vec<_> = answers.iter().map(last_writes).filter(|theirs| *theirs != last_writes(&page)).collect();
        is_outvoted |= dissent.iter().any(|one| dissent.iter().filter(|&other| other == one).count() > members / 2);
        rest = rest_per_record * page.kvs().len() as u32;
        Ok((page.take_kvs().into_iter().map(KeyValue::into_key_value).collect(), page.more()))
    };
    let has_damaged_record = has_damaged_record(read_page).await?;
    Ok(has_damaged_record.then_some(Damage::Record).or(is_outvoted.then_some(Damage::Diverged)))
}

/// Keys with their records, and whether the range has more.
type Page = (Vec<(Vec<u8>, Vec<u8>)>, bool);

/// `read_page` is given a start, an end and a limit.
async fn has_damaged_record(
    mut read_page: impl AsyncFnMut(&[u8], &[u8], usize) -> Result<Page, Failure>,
) -> Result<bool, Failure> {
    let mut start = Vec::from(NAMESPACE);
    // Where the ranges end that are still to be read. The revisions tell where to cut that of the values, a page at a time.
    let mut ends = BTreeSet::from([VALUES.into(), Range::prefix(NAMESPACE).end]);
    while let Some(end) = ends.first().cloned() {
        let limit = if *start >= *VALUES.as_bytes() { VALUES_AT_ONCE } else { REVISIONS_AT_ONCE };
        let (pairs, has_more) = read_page(&start, &end, limit).await?;
        for ((key, record), count) in pairs.into_iter().zip(1..) {
            if key < start || is_damaged(&key, &record) {
                return Ok(true);
            }
            start = [key, vec![0]].concat();
            if let Some(name) = start.strip_prefix(REVISIONS.as_bytes()).filter(|_| count % VALUES_AT_ONCE == 0) {
                ends.insert([VALUES.as_bytes(), name].concat());
            }
        }
        if !has_more {
            ends.pop_first();
            start = end;
        }
    }
    Ok(false)
}

/// Each key, and etcd's number for its last write.
fn last_writes(page: &GetResponse) -> Vec<(&[u8], i64)> {
    page.kvs().iter().map(|pair| (pair.key(), pair.mod_revision())).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::etcd::record::seal;

    #[tokio::test]
    async fn a_pass_reads_each_record_once_and_has_etcd_walk_few_more() {
        let keys = (0..5000).flat_map(|number| [VALUES, REVISIONS].map(|family| format!("{family}{number}")));
        let keys = keys.chain(["0-without-a-revision", "z"].map(|name| format!("{VALUES}{name}")));
        let records = BTreeMap::from_iter(keys.map(|key| (Vec::from(key.as_str()), seal(&key, 0, &[]))));
        let (mut read, mut walked) = (Vec::new(), 0);
        let read_page = async |start: &[u8], end: &[u8], limit: usize| {
            let found = Vec::from_iter(records.range(start.to_vec()..end.to_vec()));
            let page = Vec::from_iter(found.iter().take(limit).map(|&(key, record)| (key.clone(), record.clone())));
            read.extend(page.iter().map(|(key, _)| key.clone()));
            walked += found.len();
            Ok((page, limit < found.len()))
        };
        assert!(!has_damaged_record(read_page).await.unwrap());
        assert!(read.iter().eq(records.keys()));
        assert!(walked < 2 * records.len(), "it has walked {walked}");
    }
}
