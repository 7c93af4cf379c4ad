//! The list of revoked tokens, which is one mirrored key. It only grows, so any two copies can be merged.

use baton_catalog::{Revision, Unavailable};
use baton_protocol::{
    access::Revocations,
    copies::DURABLE_COPIES,
    stored::{seal, unseal},
};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::{
    canvass::{ANSWER_TIMEOUT, MAX_CANVASSED},
    fleet::machines,
    membership::Membership,
    message::{Reply, Request},
    mirrors::{layout::REVOKED, state::Look},
};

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
        let request = Request::Revocations(members.len());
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
        Ok((look.is_current() && look.state.control.confirmed().is_none()).then_some(look.state.control.term.tag))
    }

    /// Revokes the tokens that were made for `name` up to that moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Unavailable> {
        loop {
            let revision = self.read_revocations().await?;
            let list = self.note_revocations(&Revocations::from([(name.to_owned(), up_to_ms)]));
            // It is sealed, as a flipped bit must not come to lock someone out of the whole fleet.
            if self.registry.catalog.swap(REVOKED, revision, seal(&list)).await?.is_some() {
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
