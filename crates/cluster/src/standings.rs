//! Keeps the workers' [`Standings`] in the catalog and on the witnesses' disks.
//!
//! Whoever knows that a worker has retired must also know the members of that time, as the retired one may have been among
//! the few that did. So the members are always read after the standings, and written before them.

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_protocol::{
    copies::Member,
    recovery::WitnessState,
    standing::{Stage, Standings},
};

use crate::{
    Registry, Reply, Request,
    registry::{parse, restarted},
};

const KEY: &str = "standings";

impl Registry {
    /// Takes an operator's word that a worker and its disk are gone for good. Gives whether a recovery is under way, in
    /// which only other workers may remember it. So this does not wait for the catalog to be believed.
    pub async fn forget(&self, name: &str, listed: Option<&Member>) -> Result<bool, Unavailable> {
        if let Some(member) = listed {
            let mut known = read(&*self.catalog).await?;
            self.witness.state.try_peek(|state| known.merge(&state.standings));
            raise(&*self.catalog, &Standings::only(name, known.of(name).at(Stage::Gone))).await?;
            self.fleet.forget(member).await?;
        }
        let is_recovering = self.recovery.excuse(name).await?;
        if !is_recovering {
            // It may be the lack of witnesses that the operator is mending. Each takes it from the catalog soon.
            let _ = self.share_standings().await;
        }
        Ok(is_recovering)
    }

    /// Returns once the catalog and two machines have all standings and members that this worker or the catalog has.
    pub(crate) async fn share_standings(&self) -> Result<(), Unavailable> {
        let term = self.recovery.trust().await?.term.number;
        let standings = self.exchange_standings().await?;
        let request = Request::Note(self.fleet.read_all().await?.to_vec(), standings);
        Ok(self.attest(term, KEY, &request, usize::MAX).await?)
    }

    /// Gives the catalog and this worker what the other has. The catalog must have recovered.
    pub(crate) async fn exchange_standings(&self) -> Result<Standings, Unavailable> {
        let own = self.witness.state.peek(|state| state.standings.clone()).await;
        let mut found = read(&*self.catalog).await?;
        if !found.covers(&own) {
            // These may end the wait for a member, so the wait for those that came after it must begin first.
            let era = self.catalog.era();
            self.fleet.list_known().await?;
            if self.catalog.era() != era {
                return Err(restarted());
            }
            found = raise(&*self.catalog, &own).await?;
        }
        self.learn_standings(found).await
    }

    /// Notes what the catalog has just said, in memory alone until the next update. Gives all that is known.
    pub(crate) async fn learn_standings(&self, mut standings: Standings) -> Result<Standings, Unavailable> {
        let state = &self.witness.state;
        if !state.peek(|state| state.standings.covers(&standings)).await {
            let members = self.fleet.refresh().await?;
            state.edit(|state| state.note(&members, &standings)).await;
        }
        standings.merge(&state.peek(|state| state.standings.clone()).await);
        self.fleet.note_standings(&standings);
        Ok(standings)
    }
}

/// Acts as a witness of these members and standings. A full disk can vouch for what it has already.
pub(crate) async fn acknowledge(registry: &Registry, members: &[Member], standings: &Standings) -> Reply {
    let (witness, state) = (&registry.witness, &registry.witness.state);
    registry.fleet.remember(members);
    let has_them =
        |state: &WitnessState| members.iter().all(|member| state.knows(member)) && state.standings.covers(standings);
    if state.update(|state| state.note(members, standings)).await.is_ok() || state.is_on_disk(has_them).await {
        witness.fsynced().unwrap_or(Reply::Yes)
    } else {
        Reply::No
    }
}

/// A linearizable read.
pub(crate) async fn read(catalog: &dyn Catalog) -> Result<Standings, Unavailable> {
    Ok(read_entry(catalog).await?.0)
}

/// Adds these to the catalog's, which must already list the members of their time. Gives what it then has.
pub(crate) async fn raise(catalog: &dyn Catalog, standings: &Standings) -> Result<Standings, Unavailable> {
    loop {
        let (mut found, revision) = read_entry(catalog).await?;
        if found.covers(standings) {
            return Ok(found);
        }
        found.merge(standings);
        let value = serde_json::to_vec(&found).expect("standings are plain data");
        if catalog.swap(KEY, revision, value.into()).await?.is_some() {
            return Ok(found);
        }
    }
}

async fn read_entry(catalog: &dyn Catalog) -> Result<(Standings, Option<Revision>), Unavailable> {
    let found = catalog.get(KEY).await?;
    Ok((found.as_ref().map(parse).transpose()?.unwrap_or_default(), found.map(|found| found.revision)))
}
