//! Removes from the catalog what no run names, and so no delete would free. A worker that dies in the middle of a delete leaves
//! such things, and so did earlier releases. Nothing that is named after a submission is written before its record.

use std::collections::BTreeSet;

use baton_catalog::Unavailable;
use baton_protocol::Digest;

use crate::{
    mirrors::layout::{SUBMISSIONS, WAIVED},
    pieces,
    registry::Registry,
};

pub(crate) async fn remove(registry: &Registry) -> Result<(), Unavailable> {
    let (raw, mut found) = (&*registry.fleet.catalog, Vec::new());
    // The last are the figures of runs that have ended.
    for (catalog, prefix) in
        [(&*registry.catalog, SUBMISSIONS), (&*registry.catalog, WAIVED), (raw, pieces::LISTS), (raw, "readings/")]
    {
        found.extend(catalog.revisions(prefix).await?.into_iter().map(|(key, revision)| (catalog, key, revision)));
    }
    // A record that cannot be read may name any of them.
    if let Ok(records) = registry.list_prefixed("").await {
        let records =
            records.iter().flat_map(|it| [Some(it.clone().into()), registry.seen.confirmed(&it.run.id)]).flatten();
        let live = BTreeSet::from_iter(records.filter(|it| !it.is_deleted()).map(|it| it.facts.submission));
        for (catalog, key, revision) in found {
            if key.rsplit('/').next().and_then(|it| it.parse::<Digest>().ok()).is_some_and(|it| !live.contains(&it)) {
                catalog.remove_at(&key, revision).await?;
            }
        }
    }
    pieces::remove_unlisted(raw).await
}
