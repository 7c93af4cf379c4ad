//! When a closed catalog has heard enough, and which copy it goes on from. Nothing is merged.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    batch::{Header, Position, Term},
    report::{Report, Reports},
    roster::Roster,
};

/// Who has the newest copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source<N> {
    /// The catalog keeps what it has.
    Catalog,
    /// It loads this worker's.
    Mirror(N),
}

/// Why the catalog stays closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle<N> {
    /// A worker has promised a higher term, so the catalog must close again.
    Outbid,
    /// No one who has reported knows of a confirmed batch, and they are fewer than it takes to found a cluster.
    TooFewFounders,
    /// Enough workers have reported, and none knows of a cluster. One may be [founded](crate::Control::found).
    NoCluster,
    /// The disks are of more than one cluster, and no worker vouches for the catalog's own.
    SeveralClusters,
    /// This batch was confirmed, and no copy that has been reported is as new.
    NoCopyOf(Position),
    /// Some of these mirrors must report, or be forgotten.
    Unheard(BTreeSet<N>),
}

pub(crate) fn choose_copy<'a, N: Clone + Ord>(
    term: Term,
    own: Option<&'a Header<N>>,
    forgotten: &BTreeSet<N>,
    reports: &'a Reports<N>,
    founders: usize,
) -> Result<(Source<N>, &'a Header<N>), Obstacle<N>> {
    let mut heard = BTreeMap::from_iter(reports.iter().filter(|(_, report)| report.promised == term));
    let cluster = own.map(|own| own.position.cluster);
    let is_vouched_for = heard.values().any(|report| report.noted.is_some() && report.cluster() == cluster);
    heard.retain(|_, report| !(is_vouched_for && report.is_foreign_to(cluster)));
    let cluster = cluster.or_else(|| heard.values().find_map(|report| report.cluster()));
    if heard.values().any(|report| report.is_foreign_to(cluster)) {
        return Err(Obstacle::SeveralClusters);
    }
    // Without a note, any copy may be from a founding that was never confirmed, and that another has replaced.
    let noted = heard.values().filter_map(|report| report.noted).max();
    if noted.is_none() && BTreeSet::from_iter(heard.keys().copied().chain(forgotten)).len() < founders {
        return Err(Obstacle::TooFewFounders);
    }

    let copies = heard.iter().filter_map(|(&name, report)| Some((Source::Mirror(name.clone()), report.copy.as_ref()?)));
    // The last of equals wins, so a catalog that has lost nothing loads nothing.
    let newest = copies.chain(own.map(|own| (Source::Catalog, own))).max_by_key(|(_, copy)| copy.position);
    let Some((source, newest)) = newest.filter(|(_, copy)| Some(copy.position) >= noted) else {
        return Err(noted.map_or(Obstacle::NoCluster, Obstacle::NoCopyOf));
    };

    let awaited = BTreeSet::from_iter(newest.rosters().flat_map(|roster| awaited(roster, forgotten, &heard)));
    if awaited.is_empty() { Ok((source, newest)) } else { Err(Obstacle::Unheard(awaited)) }
}

/// An empty or forgotten disk says nothing of what it once had. So it is one of the `f` that can be done without, and if there
/// are more, everyone who may still have a copy is waited for.
fn awaited<N: Clone + Ord>(roster: &Roster<N>, forgotten: &BTreeSet<N>, heard: &BTreeMap<&N, &Report<N>>) -> Vec<N> {
    let unknown = roster.machines_with(|mirror| heard.get(mirror).is_none_or(|report| report.noted.is_none()));
    if unknown <= roster.spares() {
        return Vec::new();
    }
    roster.mirrors().filter(|mirror| !heard.contains_key(mirror) && !forgotten.contains(mirror)).cloned().collect()
}
