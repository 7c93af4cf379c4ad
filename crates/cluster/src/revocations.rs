//! The list of revoked tokens, which is one mirrored key. It only grows, so any two copies can be merged.

use baton_catalog::{Catalog, Range, Revision, Unavailable};
use baton_mirror::Term;
use baton_protocol::{
    access::{EVERYONE, FIRST_MOMENT_MS, Revocations, revocation_moment, revocation_number, term_mark},
    copies::DURABLE_COPIES,
    stored::{seal, unseal},
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::{
    canvass::{ANSWER_TIMEOUT, MAX_CANVASSED},
    fleet::machines,
    membership::Membership,
    message::{Reply, Request},
    mirrors::{
        layout::{REVOKED, overlay, staged_key},
        reports::{Published, REPORTS},
        state::{Look, unpack},
    },
};

/// What a closed catalog will have once it opens.
pub(crate) async fn in_closed_catalog(catalog: &dyn Catalog) -> Result<Revocations, Unavailable> {
    let (_, [confirmed, staged]) = Look::with(catalog, [Range::key(REVOKED), Range::key(&staged_key(REVOKED))]).await?;
    Ok(overlay(&confirmed, &staged).get(REVOKED).and_then(|value| unseal(value)).unwrap_or_default())
}

/// What to store in place of `list`, if no token from before this `term` is to count.
pub(crate) fn ending_all_tokens(mut list: Revocations, term: Term) -> Bytes {
    list.insert(EVERYONE.into(), revocation_number(term.count, term_mark(term.tag)));
    seal(&list)
}

impl Membership {
    /// The revocations that this worker has heard of, or has in its copy of the catalog.
    pub async fn known_revocations(&self) -> Revocations {
        self.note_revocations(&self.follower.local.revoked().await.and_then(|value| unseal(&value)).unwrap_or_default())
    }

    /// Returns once this worker has heard of every revocation that had been acknowledged when this was called.
    pub async fn refresh_revocations(&self) -> Result<(), Unavailable> {
        self.read_revocations().await.map(drop)
    }

    /// The same without the catalog, if it can be done. Two machines have each revocation, so all but one must answer.
    pub async fn canvass_revocations(&self) -> bool {
        let (fleet, members) = (&self.registry.fleet, self.registry.fleet.known());
        let mut unheard = Vec::from_iter(members.iter().filter(|member| !member.gone));
        if unheard.len() > MAX_CANVASSED || machines(unheard.iter().copied()) < DURABLE_COPIES {
            return false;
        }
        let request = Request::Revocations { members: members.len() };
        let ask = async |member| (member, timeout(ANSWER_TIMEOUT, fleet.call(member, &request)).await);
        let mut replies = FuturesUnordered::from_iter(unheard.iter().copied().map(ask));
        while let Some((member, reply)) = replies.next().await {
            let Ok(Ok(Reply::Revocations(list))) = reply else { continue };
            self.note_revocations(&list);
            unheard.retain(|other| other.name != member.name);
            if machines(unheard.iter().copied()) < DURABLE_COPIES {
                return true;
            }
        }
        false
    }

    /// The tag of the present term, if the catalog does not answer yet. No revocation has then been acknowledged since it was drawn.
    pub async fn recovering_term(&self) -> Result<Option<u64>, Unavailable> {
        let look = Look::at(&*self.registry.fleet.catalog).await?;
        let (term, is_recovering) = (look.state.control.term, look.state.control.confirmed().is_none());
        Ok((look.is_current() && is_recovering).then_some(term.tag))
    }

    /// The tag of an open catalog's term, and the least number that a revocation can get in it.
    pub async fn open_term(&self) -> Result<(u64, u64), Unavailable> {
        let term = self.registry.gate.read(&[]).await?.0.term;
        Ok((term.tag, revocation_number(term.count, 0)))
    }

    /// What a closed catalog has of the revocations of this worker's cluster. `None` if nobody there knows of any cluster.
    pub async fn revocations_while_closed(&self) -> Result<Option<Revocations>, Unavailable> {
        let catalog = &*self.registry.fleet.catalog;
        let (look, [reports]) = Look::with(catalog, [Range::prefix(REPORTS)]).await?;
        let mut reports = reports.iter().filter_map(|entry| unpack::<Published>(&entry.value).ok());
        Ok(match look.state.control.cluster() {
            cluster if cluster != self.identity() => Some(Revocations::new()),
            Some(_) => Some(in_closed_catalog(catalog).await?),
            None => reports.any(|it| it.report.cluster().is_some()).then(Revocations::new),
        })
    }

    /// Revokes the tokens that were made for `name` so far. With the very moment of the last revocation, this is a copy of that request.
    pub async fn revoke(&self, name: &str, moment_ms: u64) -> Result<(), Unavailable> {
        self.read_revocations().await?;
        let term = self.registry.gate.read(&[]).await?.0.term;
        let last = self.revoked.lock().get(name).copied();
        let number = match last {
            Some(last) if revocation_moment(last) == moment_ms => last,
            _ => revocation_number(term.count, moment_ms.max(FIRST_MOMENT_MS)).max(last.unwrap_or(0) + 1),
        };
        self.store_revocations(&Revocations::from([(name.to_owned(), number)])).await
    }

    /// Takes over another cluster's. Its terms mean nothing here, and only tokens of no cluster could work in both.
    pub async fn adopt_revocations(&self, mut list: Revocations) -> Result<(), Unavailable> {
        list.remove(EVERYONE);
        list.values_mut().for_each(|number| *number = revocation_number(1, 0).min(*number));
        self.store_revocations(&list).await
    }

    pub(crate) async fn store_revocations(&self, more: &Revocations) -> Result<(), Unavailable> {
        loop {
            let revision = self.read_revocations().await?;
            // It is sealed, as a flipped bit must not come to lock someone out of the whole fleet.
            if self.registry.catalog.swap(REVOKED, revision, seal(&self.note_revocations(more))).await?.is_some() {
                return Ok(());
            }
        }
    }

    async fn read_revocations(&self) -> Result<Option<Revision>, Unavailable> {
        let entry = self.registry.catalog.get(REVOKED).await?;
        self.note_revocations(&entry.as_ref().and_then(|entry| unseal(&entry.value)).unwrap_or_default());
        Ok(entry.map(|entry| entry.revision))
    }

    /// Gives all that are known.
    fn note_revocations(&self, list: &Revocations) -> Revocations {
        let mut known = self.revoked.lock();
        for (name, &up_to_ms) in list {
            known.entry(name.clone()).and_modify(|known| *known = up_to_ms.max(*known)).or_insert(up_to_ms);
        }
        known.clone()
    }
}
