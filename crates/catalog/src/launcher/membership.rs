//! Changes to etcd's list of members, made through a member that has a quorum.

use anyhow::{Context, ensure};
use etcd_client::{Member, MemberAddOptions};

use super::{peers::Peers, report::Stage};
use crate::etcd::endpoint::Endpoint;

/// This member, added to the cluster without a vote.
pub(super) struct Learner {
    id: u64,
    /// The members at that moment, by their numbers in [`Peers`].
    pub members: Vec<usize>,
}

/// Removes this member from the cluster, and adds it as a learner. The old id is refused from then on, so no
/// copy of the old disk can ever vote again.
pub(super) async fn add_learner(peers: &Peers, through: &Endpoint) -> anyhow::Result<Learner> {
    // The list is the member's own, which is up to date after a linearizable read.
    through.probe().await?;
    let list = through.call(|mut etcd| async move { etcd.member_list().await }).await?;
    let (own, others): (Vec<_>, Vec<_>) =
        list.members().iter().partition(|member| number(peers, member) == Some(peers.me));
    // etcd allows one learner at a time. Leaving before there is a way back in would only shrink the majority.
    let learner = others.into_iter().find(|member| member.is_learner());
    if let Some(learner) = learner.and_then(|learner| number(peers, learner)) {
        let is_learning = peers.report(learner).await.is_some_and(|report| report.stage == Stage::Learning);
        ensure!(!is_learning, "another member is catching up");
    }
    for member in learner.into_iter().chain(own) {
        through.call(|mut etcd| async move { etcd.member_remove(member.id()).await }).await?;
    }
    let (urls, as_learner) = ([peers.peer_url(peers.me)], MemberAddOptions::new().with_is_learner());
    let added = through.call(|mut etcd| async move { etcd.member_add(urls, Some(as_learner)).await }).await?;
    let members = added.member_list().iter().map(|member| number(peers, member)).collect::<Option<_>>();
    Ok(Learner {
        id: added.member().context("etcd has added no member")?.id(),
        members: members.context("etcd has a member that is not on the list")?,
    })
}

impl Learner {
    /// Asks for the vote. It is also a success if an earlier request, whose answer was lost, has got it.
    pub async fn promote(&self, through: &Endpoint) -> bool {
        match through.call(|mut etcd| async move { etcd.member_promote(self.id).await }).await {
            Ok(_) => true,
            Err(failure) => failure.reason.ends_with("can only promote a learner member"),
        }
    }
}

fn number(peers: &Peers, member: &Member) -> Option<usize> {
    (0..peers.len()).find(|&number| member.peer_urls() == [peers.peer_url(number)])
}
