//! Tells a queued run what it waits behind. The status of a run goes to all who may read that one, so it names only a run that
//! everyone may know of.

use std::collections::BTreeSet;

use baton_protocol::{access::Clearance, view::RunStatus};

use crate::Worker;

impl Worker {
    /// See [`baton_scheduler::add_places`].
    pub(crate) async fn add_places(&self, statuses: &mut [RunStatus]) {
        let ahead = baton_scheduler::add_places(&self.parts.fleet, statuses).await;
        let public = self.public_runs(ahead.values().collect()).await.unwrap_or_default();
        for status in statuses {
            if let Some((reason, id)) =
                status.reason.as_mut().zip(ahead.get(&status.id).filter(|id| public.contains(id)))
            {
                *reason += &format!(" (run {id})");
            }
        }
    }

    async fn public_runs<'a>(&self, ids: BTreeSet<&'a String>) -> Option<BTreeSet<&'a String>> {
        ids.first()?;
        let anyone = Clearance { restrictions: self.restrictions().await.ok()?.into(), groups: Some([].into()) };
        let mut public = BTreeSet::new();
        for id in ids {
            let entry = self.parts.registry.get(id).await.ok()?;
            if entry.live().is_some_and(|it| it.is_listed() && anyone.may_read(&it.facts.sources, &it.real_places)) {
                public.insert(id);
            }
        }
        Some(public)
    }
}
