//! Changes to etcd's list of members, made through a member that has a quorum.

use anyhow::{Context, ensure};
use etcd_client::{Member, MemberAddOptions};
use futures::future::select_ok;

use super::{disk::Position, peers::Peers, report::Vote};
use crate::etcd::endpoint::Endpoint;

/// This member, added to the cluster without a vote.
pub(super) struct Learner {
    id: u64,
    /// The members at that moment, by their numbers in [`Peers`].
    pub members: Vec<usize>,
}

/// What must be removed before this member can be added as a learner.
pub(super) struct Departure {
    ids: Vec<u64>,
    /// What this member's vote then is.
    pub vote: Vote,
}

/// No other member may be catching up.
pub(super) async fn plan_departure(peers: &Peers, through: &Endpoint, generation: u64) -> anyhow::Result<Departure> {
    // The list is the member's own, which is up to date after a linearizable read.
    through.probe().await?;
    let status = through.status().await?;
    let position = Position { term: status.raft_term(), index: status.raft_applied_index() };
    ensure!(position.generation() >= generation, "{} is of the cluster from before a rebuild", through.address);
    let list = through.call(|mut etcd| async move { etcd.member_list().await }).await?;
    let (own, others): (Vec<_>, Vec<_>) =
        list.members().iter().partition(|member| number(peers, member) == Some(peers.me));
    // etcd allows one learner at a time.
    let (learners, voters): (Vec<_>, Vec<_>) = others.into_iter().partition(|member| member.is_learner());
    // Clients believe no lone member, so the others can do without what it has written.
    let position = (voters.len() > 1).then_some(position);
    Ok(Departure {
        ids: learners.into_iter().chain(own).map(Member::id).collect(),
        vote: Vote::GivenUp(position.unwrap_or_default()),
    })
}

/// Removes this member from the cluster, and adds it as a learner. The old id is refused from then on, so no
/// copy of the old disk can ever vote again.
pub(super) async fn add_learner(peers: &Peers, through: &Endpoint, departure: &Departure) -> anyhow::Result<Learner> {
    for &id in &departure.ids {
        through.call(|mut etcd| async move { etcd.member_remove(id).await }).await?;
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

/// For a member that is about to stop. Without a leader nothing is saved, and an election begins only after over a second.
pub(super) async fn hand_over_lead(peers: &Peers) -> anyhow::Result<()> {
    let own = peers.endpoint(peers.me);
    let status = own.status().await?;
    if status.header().is_some_and(|header| header.member_id() == status.leader()) {
        // Only one that votes and has caught up answers a read.
        let ask = |other| {
            Box::pin(async move {
                let member = peers.endpoint(other);
                member.probe().await?;
                anyhow::Ok(member.status().await?.header().context("it has no id")?.member_id())
            })
        };
        ensure!(peers.len() > 1, "there is no other");
        let (successor, _) = select_ok(peers.others().map(ask)).await?;
        own.call(|mut etcd| async move { etcd.move_leader(successor).await }).await?;
        tracing::info!("etcd member {}: has handed the lead over", own.address);
    }
    Ok(())
}
