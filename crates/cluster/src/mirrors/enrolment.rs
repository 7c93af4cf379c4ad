//! Makes a member's entry last. A worker lists itself before the catalog is open, so the list is not mirrored. Each entry is
//! copied to a key that is, and the roster follows from those.

use baton_catalog::{Catalog, Range, Unavailable, Write};
use baton_protocol::copies::Member;
use bytes::Bytes;

use super::{
    confirm::Confirmer,
    layout::{ENROLLED, overlay, stage, staged_key},
    message::Need,
    reports::report_key,
    roster::members,
    state::{GATE, Look, Swaps},
};
use crate::fleet::{Fleet, member_key, started_again};

/// The key and the value of a member's copy. Its failures are not worth a batch.
pub(crate) fn enrolment(member: &Member) -> (String, Bytes) {
    let value = serde_json::to_vec(&Member { failures: Default::default(), ..member.clone() });
    (format!("{ENROLLED}{}", member.name), value.expect("a member is plain data").into())
}

/// Returns once the entry that this worker has now is confirmed, by a batch that was cut after the call.
pub(crate) async fn enrol(catalog: &dyn Catalog, confirmer: &Confirmer, name: &str) -> Result<(), Unavailable> {
    let key = format!("{ENROLLED}{name}");
    loop {
        let ranges = [&member_key(name), &key, &staged_key(&key)].map(|key| Range::key(key));
        let (look, [listed, confirmed, staged]) = Look::with(catalog, ranges).await?;
        let Some(listed) = listed.first().filter(|_| look.is_open()) else { return Err(Unavailable::Restarted) };
        let value = members([&listed.value]).first().map(|member| enrolment(member).1);
        let conditions = [(listed.key.clone(), Some(listed.revision)), (GATE.into(), look.gate)];
        if overlay(&confirmed, &staged).get(&key) == value.as_ref()
            || catalog.transact(&conditions, &[stage(&key, value, catalog.new_revision())]).await?
        {
            return confirmer.confirm(look.state.control.term, Need::new()).await;
        }
    }
}

/// Lists this process as gone, unless its worker is enrolled or about to be. If it is running after all, it soon undoes that.
pub(crate) async fn withdraw(fleet: &Fleet, process: &Member) -> Result<(), Unavailable> {
    let keys = [enrolment(process).0, staged_key(&enrolment(process).0)];
    loop {
        let (look, [confirmed, staged]) = Look::with(&*fleet.catalog, keys.each_ref().map(|it| Range::key(it))).await?;
        if !look.is_open() || look.state.control.confirmed().is_none() {
            return Err(Unavailable::Restarted);
        } else if members(confirmed.iter().chain(&staged).map(|it| &it.value)).iter().any(|it| !it.gone) {
            return Ok(());
        }
        let (listed, revision) = fleet.entry(process).await?;
        let revisions = [&confirmed, &staged].map(|found| found.first().map(|it| it.revision));
        let unchanged = Vec::from_iter(keys.iter().cloned().zip(revisions).chain([(GATE.into(), look.gate)]));
        if listed.life != process.life
            || listed.gone
            || fleet.swap_entry(&Member { gone: true, ..listed }, revision, &unchanged).await?
        {
            return Ok(());
        }
    }
}

/// Takes an operator's word that a worker and its disk are gone for good. Gives whether the catalog is closed, in which case
/// only a copy may know the name.
pub(crate) async fn forget(
    fleet: &Fleet,
    confirmer: &Confirmer,
    name: &str,
    life: Option<u64>,
) -> Result<bool, Unavailable> {
    let catalog = &*fleet.catalog;
    if let Some(member) = fleet.named(name) {
        fleet.forget(&member, life).await?;
    }
    let look = loop {
        let look = Look::at(catalog).await?;
        let (mut swaps, mut state) = (Swaps::after(catalog, &look), look.state.clone());
        if !look.is_current() {
            return Err(Unavailable::Restarted);
        }
        // After the look, so that the commit fails if a later process has enrolled since.
        if let Some(life) = life
            && life != fleet.life_of(name).await?
        {
            return Err(started_again(name));
        }
        state.control.forgotten.insert(name.into());
        swaps.push(Write::Remove(report_key(name))).await?;
        match swaps.commit(state).await {
            Err(Unavailable::Overtaken) => {}
            outcome => break outcome?,
        }
    };
    if look.is_open() {
        // It may be the lack of mirrors that the operator is mending. The entry is then part of the next batch.
        let _ = enrol(catalog, confirmer, name).await;
    }
    Ok(!look.is_open())
}
