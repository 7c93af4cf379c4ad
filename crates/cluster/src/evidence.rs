//! Lets a recovery hear a witness that cannot reach the catalog.
//!
//! Such a witness makes its promise as any other does. It then hands its records to the worker that has called it, which
//! writes to the catalog whatever that lacks. It does not matter who writes: a record is judged by its own age.

use baton_catalog::Unavailable;
use baton_protocol::{
    copies::Member,
    quorum::{Progress, Serial},
    record::RunRecord,
    recovery::{Revocations, Term},
};
use serde::{Deserialize, Serialize};

use crate::{Registry, Reply, Request, check_in, revocations};

/// A record has a few kilobytes, and at most 1 MiB.
const RECORDS_PER_PAGE: usize = 256;

/// A page of what a witness would have written to the catalog in a recovery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    /// The witness's name and [`Member::life`].
    process: (String, u64),
    /// As it was before the records were looked at.
    progress: Progress,
    revoked: Revocations,
    /// In the order of their ids. The last page has none.
    records: Vec<RunRecord>,
}

/// The witness's part: it refuses earlier terms from now on, and gives the next records `after` this id.
pub(crate) async fn give(registry: &Registry, term: &Term, cutoff: Serial, after: &str) -> Reply {
    let Registry { fleet, witness, .. } = registry;
    let progress = match registry.refuse_earlier(term).await {
        Ok(progress) => progress,
        Err(error) => return Reply::Failed(error.to_string()),
    };
    let kept = if registry.gives_all(progress, cutoff) { None } else { Some(witness.kept_ids().await) };
    let is_given = |id: &String| kept.as_ref().is_none_or(|kept| kept.binary_search(id).is_ok());
    Reply::Evidence(Box::new(Evidence {
        process: (fleet.me.name.clone(), fleet.me.life),
        progress,
        revoked: registry.known_revocations().await,
        records: witness.recall_page(after, RECORDS_PER_PAGE, is_given).await,
    }))
}

/// The caller's part. It returns once the catalog has all that [`Registry::promise`] would have given it on `member`.
pub(crate) async fn relay(
    registry: &Registry,
    member: &Member,
    term: &Term,
    cutoff: Serial,
) -> Result<Progress, Unavailable> {
    let Evidence { progress, revoked, records, .. } = fetch(registry, member, term, cutoff).await?;
    check_in::withdraw(registry, &member.name).await?;
    registry.witness.state.note_revocations(&revoked).await;
    revocations::exchange(&*registry.catalog, &registry.witness.state).await?;
    registry.restore_for_another(records, term).await?;
    Ok(progress)
}

/// All pages as one. They must come from one process, as the first says how much that can vouch for.
async fn fetch(registry: &Registry, member: &Member, term: &Term, cutoff: Serial) -> Result<Evidence, Unavailable> {
    let withheld = || Unavailable(format!("{} has not handed over its records", member.name));
    let page = async |after: String| {
        match registry.fleet.call(member, &Request::HandOver(Box::new(term.clone()), cutoff, after)).await {
            // Another worker may have taken over the address.
            Ok(Reply::Evidence(page)) if page.process.0 == member.name => Ok(*page),
            _ => Err(withheld()),
        }
    };
    let mut all = page(String::new()).await?;
    while let Some(last) = all.records.last() {
        let next = page(last.run.id.clone()).await?;
        if next.process != all.process {
            return Err(withheld());
        } else if next.records.is_empty() {
            break;
        }
        all.records.extend(next.records);
    }
    Ok(all)
}
