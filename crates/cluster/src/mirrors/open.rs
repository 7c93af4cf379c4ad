//! One attempt to open a closed catalog, or to found a cluster in it.

use std::{collections::BTreeSet, sync::Arc};

use baton_catalog::{Catalog, Range, Unavailable, Write};
use baton_mirror::{Control, Header, Obstacle, Position, Reports, Roster, Source};
use baton_protocol::copies::Member;

use super::{
    enrolment::enrolment,
    layout::{Changes, ENROLLED, INDEX, LEVEL, LINEAGE, REVOKED, RUNS, overlay, stage, staged_range},
    lineage::Lineage,
    load::load,
    local::LocalMirror,
    migration,
    reports::{Published, REPORTS},
    roster,
    state::{Look, Pages, State, Swaps, pack, unpack},
};
use crate::{
    feature_level::own_level,
    fleet::{Fleet, MEMBERS_CHANGED, machines, member_key, name_some},
    index,
    member_list::MEMBERS,
    one_stop,
    revocations::{ending_all_tokens, in_closed_catalog},
};

/// What has come of it.
pub(crate) enum Attempt {
    /// The catalog is worth another look.
    Over,
    /// Clients are told this.
    Waits(Unavailable),
    /// This other worker has the newest copy, so it or one with the same must open.
    LeftTo(String, Position),
}

/// Begins a term that is above all in these reports.
pub(crate) async fn close(catalog: &dyn Catalog, look: &Look, reports: &Reports<String>) -> Result<(), Unavailable> {
    let mut state = State { incarnation: look.era.incarnation, is_of_earlier_release: false, ..look.state.clone() };
    state.last_cut = state.control.last_cut().or(state.last_cut);
    state.control.close(catalog.new_revision(), reports);
    Swaps::after(catalog, look).commit(state).await.map(drop)
}

pub(crate) async fn attempt(fleet: &Arc<Fleet>, local: &LocalMirror) -> Result<Attempt, Unavailable> {
    let catalog = &*fleet.catalog;
    let (mut look, [entries, witnesses]) = Look::with(catalog, [Range::prefix(REPORTS), migration::marker()]).await?;
    if !look.is_current() || look.is_open() {
        return Ok(Attempt::Over);
    }
    let mut heard = Vec::from_iter(entries.iter().filter_map(|entry| unpack::<Published>(&entry.value).ok()));
    let reports = Reports::from_iter(heard.iter().map(|it| (it.member.name.clone(), it.report.clone())));
    let mut state = State { is_loading: false, confirmer: fleet.me.name.clone(), ..look.state.clone() };
    heard.retain(|it| it.report.promised == state.control.term);
    let members = Vec::from_iter(heard.iter().map(|it| it.member.clone()));
    fleet.remember(&Vec::from_iter(heard.iter().flat_map(|it| it.others.clone())));

    // A catalog that has confirmed a batch knows that its founding was not replaced by another.
    let mut founders = if state.has_confirmed { Some(0) } else { heard.iter().filter_map(|it| it.founders).max() };
    if !witnesses.is_empty() && !state.has_confirmed && heard.iter().all(|it| it.report.noted.is_none()) {
        let unheard = migration::unheard(fleet, &members, &state.control.forgotten).await?;
        if !unheard.is_empty() && !state.control.is_outbid(&reports) {
            return Ok(Attempt::Waits(unheard_reason(fleet, unheard.iter()).await));
        }
        if migration::has_heard_a_witness(&witnesses) {
            // These disks may be old ones of a cluster that was upgraded long ago, and has grown since.
            founders = founders.or(Some(0));
        }
    }
    // A mirror with a newer batch shows that the catalog is old.
    let known = state.last_cut.max(state.control.base.as_ref().map(|base| base.position));
    let mut opened = state.control.open(&reports, founders.unwrap_or(usize::MAX));
    if let Err(Obstacle::Unheard(names)) = &opened {
        // A worker retires once the fleet is whole without it. Its note counts unless a mirror shows that the catalog is old.
        let retires = |it: Member| it.retires_at_size.is_some_and(|size| size <= members.len());
        let mut control = state.control.clone();
        control.forgotten.extend(names.iter().filter(|name| fleet.named(name).is_some_and(retires)).cloned());
        if let Ok(source) = control.open(&reports, founders.unwrap_or(usize::MAX))
            && control.base.as_ref().map(|newest| newest.position) <= known
        {
            (state.control, opened) = (control, Ok(source));
        }
    }
    let (mut founded, base) = (Vec::new(), state.control.base.as_ref().map(|base| base.position));
    if opened.is_ok() && base > known {
        let unheard = unheard_beside_leavers(&state.control, &heard);
        opened = if unheard.is_empty() { opened } else { Err(Obstacle::Unheard(unheard)) };
    }
    match opened {
        Err(Obstacle::Outbid) => return close(catalog, &look, &reports).await.map(|()| Attempt::Over),
        Err(Obstacle::Unheard(names)) => return Ok(Attempt::Waits(unheard_reason(fleet, names.iter()).await)),
        Err(Obstacle::TooFewFounders) => {
            let more =
                founders.map(|founders| founders.saturating_sub(members.len() + state.control.forgotten.len()).max(1));
            return Ok(Attempt::Waits(founders_reason(more)));
        }
        Err(Obstacle::NoCopyOf(_)) => {
            let mut names = BTreeSet::from_iter(heard.iter().flat_map(|it| &it.others).map(|it| &it.name));
            members.iter().for_each(|member| _ = names.remove(&member.name));
            let reason = format!("{NO_COPY}, such as {}", name_some(names.iter().copied()));
            return Ok(Attempt::Waits(with_outsiders(fleet, reason, names.into_iter()).await));
        }
        _ if machines(&members) < 2 => return Ok(Attempt::Waits(Unavailable::TooFewWorkers(ONE_MACHINE.into()))),
        Ok(Source::Catalog) => {}
        Ok(Source::Mirror(holder)) => {
            let newest = base.expect("it has opened");
            if local.head().await.report.position() != base {
                return Ok(Attempt::LeftTo(holder, newest));
            }
            look = load(catalog, &look, local, newest).await?;
        }
        Err(Obstacle::NoCluster) => {
            let roster = roster::wanted(None, members.clone()).expect("there are two machines");
            state.control.found(catalog.new_revision(), roster);
            founded = [migration::former_members(fleet, &witnesses, &members).await?, members.clone()].concat();
        }
        Err(Obstacle::SeveralClusters) => return Ok(Attempt::Waits(Unavailable::Closed(SEVERAL_CLUSTERS.into()))),
    }

    let mut swaps = Swaps::after(catalog, &look);
    if founded.is_empty() {
        relist(fleet, &mut swaps, &state, &members).await?;
        one_stop::raise_level(catalog, &mut swaps).await?;
        // Until their first batch, disks of format 8 only look empty.
        let is_migrating = migration::has_heard_a_witness(&witnesses) && !state.has_confirmed;
        if !is_migrating && state.control.may_have_lost_batches(&reports) {
            tracing::warn!(
                "so many disks are empty or forgotten that a revocation may be lost; any earlier token ends"
            );
            let list = ending_all_tokens(in_closed_catalog(catalog).await?, state.control.term);
            swaps.push(stage(REVOKED, Some(list), catalog.new_revision())).await?;
        }
        let has_base = |it: &&Published| it.report.position() == base;
        state.holders = heard.iter().filter(has_base).map(|it| it.member.name.clone()).collect();
    } else {
        build_index(catalog, &mut swaps).await?;
        // A cluster of disk format 8 is founded anew too, and keeps its tokens.
        if witnesses.is_empty() {
            let term = state.control.term;
            swaps.push(Write::put(REVOKED, ending_all_tokens(Default::default(), term), term.tag)).await?;
        }
        swaps.put(LEVEL, own_level().to_string()).await?;
    }
    // Those that were not heard have not listed themselves.
    for member in founded.iter().filter(|member| member.silent) {
        swaps.put(member_key(&member.name), serde_json::to_vec(member).expect("a member is plain data")).await?;
    }
    for (key, value) in founded.iter().map(enrolment) {
        swaps.put(key, value).await?;
    }
    swaps.commit(state).await?;
    tracing::info!(workers = members.len(), "the catalog has started, and enough of its mirrors have been heard");
    Ok(Attempt::Over)
}

/// A roster can be replaced without those that have stopped, but with all its other mirrors. So if only the first have been `heard`,
/// it may be long gone, and the others are waited for.
fn unheard_beside_leavers(control: &Control<String>, heard: &[Published]) -> BTreeSet<String> {
    let report = |name: &String| heard.iter().find(|it| it.member.name == *name);
    let would_know = |name| report(name).is_some_and(|it| it.report.noted.is_some() && !it.has_stopped);
    let rosters = control.base.iter().flat_map(Header::rosters).filter(|roster| !roster.mirrors().any(would_know));
    let mirrors = rosters.flat_map(Roster::mirrors);
    mirrors.filter(|name| report(name).is_none() && !control.forgotten.contains(*name)).cloned().collect()
}

/// Of the records that a founding takes over.
async fn build_index(catalog: &dyn Catalog, swaps: &mut Swaps<'_>) -> Result<(), Unavailable> {
    let (mut pages, mut changes) = (Pages::of(catalog, &[INDEX, RUNS]), Changes::new());
    while let Some(page) = pages.next().await? {
        for entry in page {
            if entry.key.starts_with(INDEX) {
                changes.entry(entry.key).or_default();
            } else if let Ok(record) = serde_json::from_slice(&entry.value) {
                changes.extend(index::entries(&record).into_iter().map(|(key, value)| (key, Some(value))));
            }
        }
    }
    for (key, value) in changes {
        match value {
            Some(value) => swaps.put(key, value).await?,
            None => swaps.push(Write::Remove(key)).await?,
        }
    }
    Ok(())
}

/// Lists those that were not `heard` as they were enrolled, as the list may be old. Stages what this opening has to record.
async fn relist(fleet: &Fleet, swaps: &mut Swaps<'_>, state: &State, heard: &[Member]) -> Result<(), Unavailable> {
    let (catalog, enrolled, [lineage, staged_lineage]) = (&*fleet.catalog, Range::prefix(ENROLLED), Lineage::ranges());
    let ranges = [Range::prefix(MEMBERS), staged_range(&enrolled), enrolled, lineage, staged_lineage];
    let (_, [listed, staged, enrolled, lineage @ ..]) = Look::with(catalog, ranges).await?;
    let listed = roster::members(listed.iter().map(|entry| &entry.value));
    for mut member in roster::members(overlay(&enrolled, &staged).values()) {
        if heard.iter().any(|it| it.name == member.name) {
            continue;
        } else if state.control.forgotten.contains(&member.name) {
            member.gone = true;
            let (key, value) = enrolment(&member);
            swaps.push(stage(&key, Some(value), catalog.new_revision())).await?;
        }
        let listed = listed.iter().find(|it| it.name == member.name);
        member.failures = listed.map(|it| it.failures).unwrap_or_default();
        // A process never takes back the note of its stop, which may not have been enrolled yet.
        if let Some(same) = listed.filter(|it| it.life == member.life) {
            member.stopping_at_size = member.stopping_at_size.or(same.stopping_at_size);
            member.retires_at_size = member.retires_at_size.or(same.retires_at_size);
        }
        if listed != Some(&member) {
            swaps.put(member_key(&member.name), serde_json::to_vec(&member).expect("a member is plain data")).await?;
        }
    }
    swaps.put(MEMBERS_CHANGED, Vec::new()).await?;
    let mut lineage = Lineage::of(&lineage)?;
    lineage.forgotten.extend(state.control.forgotten.iter().map(|name| (name.clone(), state.control.term)));
    lineage.forgotten.retain(|name, _| heard.iter().all(|it| it.name != *name));
    lineage.opened_at.extend(state.control.base.as_ref().map(|base| base.position));
    swaps.push(stage(LINEAGE, Some(pack(&lineage)), catalog.new_revision())).await
}

const ONE_MACHINE: &str =
    "a cluster needs two machines, and answers nothing before it has them. Start a worker with another --machine";
const SEVERAL_CLUSTERS: &str = "the workers of this catalog have the disks of more than one cluster. Stop those that do not \
                                belong here, and restart the catalog";
const NO_COPY: &str = "the catalog has restarted and has lost writes, so runs wait for a worker that has a copy of them. \
                       Start those that are down";

async fn unheard_reason(fleet: &Arc<Fleet>, names: impl Iterator<Item = &String> + Clone) -> Unavailable {
    let reason = format!(
        "the catalog has restarted and may have lost writes, so runs wait for the workers that would know: {}. \
         Start them, or run `baton forget WORKER` for each that is gone for good",
        name_some(names.clone())
    );
    with_outsiders(fleet, reason, names).await
}

async fn with_outsiders(fleet: &Arc<Fleet>, mut reason: String, names: impl Iterator<Item = &String>) -> Unavailable {
    let _ = fleet.refresh().await;
    let outsiders = name_some(fleet.outsiders(names).iter());
    if !outsiders.is_empty() {
        reason += &format!(". These are running, but cannot reach this catalog or were given another: {outsiders}");
    }
    Unavailable::Closed(reason)
}

fn founders_reason(more: Option<usize>) -> Unavailable {
    let remedy = match more {
        Some(more) => format!("Start at least {more} more, or give the workers a lower --bootstrap-expect"),
        None => "Start those, or give the workers of a new cluster --bootstrap-expect with their number".into(),
    };
    Unavailable::TooFewWorkers(format!(
        "all that answer have empty disks, or those of format 8, so this is a new cluster or one whose other machines have its data. {remedy}"
    ))
}
