//! Removes from the catalog what no run names, and so no delete would free. A worker that dies in the middle of a submission
//! or of a delete leaves such things, and so does a catalog that goes back in time.
//!
//! A submission is written before its record, so one may look like a leftover and yet be accepted later. So
//! the removal posts a notice, and only then reads the records. Whoever has a spare copy looks for that notice
//! once the record is there, and [renews](crate::SubmissionStore::restore) the submission. The timer only makes that rare.

use std::{collections::BTreeSet, time::Duration};

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_protocol::{Digest, codec};
use tokio::time::sleep;

use crate::{Registry, pieces, submissions};

/// A submission that is under way has its record by then.
const GRACE: Duration = Duration::from_secs(10);
/// Where the catalog has entries that are named after a submission. The last are the figures of runs that have ended.
const PREFIXES: [&str; 3] = [submissions::PREFIX, pieces::LISTS, "readings/"];
/// The notices of removals, each with the digests of the submissions that it may take.
const NOTICES: &str = "piece-removals/";
/// So many digests fit in one value of the catalog.
const MOST_IN_A_NOTICE: usize = 60_000;

pub(crate) async fn remove(registry: &Registry) -> Result<(), Unavailable> {
    let (catalog, notice) = (&*registry.catalog, Digest(registry.fleet.host.runtime.random().into()));
    let mut found = Vec::new();
    for prefix in PREFIXES {
        found.extend(catalog.revisions(prefix).await?);
    }
    sleep(GRACE).await;
    let live = async || {
        let records = registry.list().await?;
        Ok(records.iter().filter(|it| !it.is_deleted()).map(|it| it.facts.submission).collect())
    };
    // A record that cannot be read may name any of them.
    if registry.can_read_all().await? {
        remove_unnamed(catalog, notice, found, live).await?;
    }
    pieces::remove_unlisted(catalog).await
}

/// Of the entries that were `found`, removes those whose submissions are not `live`.
async fn remove_unnamed<F: Future<Output = Result<BTreeSet<Digest>, Unavailable>>>(
    catalog: &dyn Catalog,
    notice: Digest,
    found: Vec<(String, Revision)>,
    live: impl Fn() -> F,
) -> Result<(), Unavailable> {
    let submission = |key: &str| key.rsplit('/').next()?.parse::<Digest>().ok();
    let unnamed = &BTreeSet::from_iter(found.iter().filter_map(|(key, _)| submission(key))) - &live().await?;
    let doomed = Vec::from_iter(unnamed.into_iter().take(MOST_IN_A_NOTICE));
    if doomed.is_empty() {
        return Ok(());
    }
    let notice = format!("{NOTICES}{notice}");
    let Some(posted) = catalog.swap(&notice, None, codec::encode(&doomed)).await? else { return Ok(()) };
    let doomed = &BTreeSet::from_iter(doomed) - &live().await?;
    for (key, revision) in found {
        if submission(&key).is_some_and(|digest| doomed.contains(&digest)) {
            // A catalog that has gone back in time may have lost the notice, and then no one knows that it must renew this.
            catalog.remove_if(&key, &[(&key, revision), (&notice, posted)]).await?;
        }
    }
    catalog.remove_at(&notice, posted).await
}

/// Makes sure that no removal which has missed the record of this submission can take it from now on.
pub(crate) async fn fence(catalog: &dyn Catalog, digest: Digest) -> Result<(), Unavailable> {
    let notices = catalog.list(NOTICES).await?;
    if !notices.iter().any(|it| codec::decode::<Vec<Digest>>(&it.value).is_ok_and(|doomed| doomed.contains(&digest))) {
        return Ok(());
    }
    for prefix in PREFIXES {
        if let Some(entry) = catalog.get(&format!("{prefix}{digest}")).await? {
            // If this is refused, the entry has been renewed or removed meanwhile.
            catalog.swap(&entry.key, Some(entry.revision), entry.value).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
