//! Strikes off a witness that has drained or has long been silent, so that no recovery waits for it. The steps are in
//! [`baton_protocol::standing`].
//!
//! Each worker watches those after it by name, up to the first that answers. The timer decides only when a retirement is
//! tried. It is just as safe if the worker is alive, which then enrols again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    copies::WANTED_COPIES,
    record::RunRecord,
    standing::{Stage, Standings},
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::{Registry, Reply, Request, check_in::Notes};

const PAUSE: Duration = Duration::from_secs(2);
/// A worker that is only being restarted is back sooner.
const LONG_SILENCE: Duration = Duration::from_secs(30);
/// A longer row of silent workers is retired in several steps.
const MAX_WATCHED: usize = 32;
const COPIED_AT_ONCE: usize = 16;

pub(crate) async fn run(registry: Arc<Registry>) {
    registry.witness.until_enrolled().await;
    let mut silent_since = BTreeMap::new();
    loop {
        sleep(PAUSE).await;
        let since = |name| {
            let since = silent_since.get(&name).copied().unwrap_or_else(Instant::now);
            (name, since)
        };
        silent_since = BTreeMap::from_iter(silent_successors(&registry).await.into_iter().map(since));
        let overdue = silent_since.iter().filter(|(_, since)| since.elapsed() > LONG_SILENCE);
        let overdue = Vec::from_iter(overdue.map(|(name, _)| name.clone()));
        if !overdue.is_empty()
            && can_spare(&registry).await
            && retire(&registry, &overdue, Stage::Retired).await.is_ok()
        {
            tracing::info!(?overdue, "others have taken over the records of these silent workers");
        }
    }
}

async fn silent_successors(registry: &Registry) -> Vec<String> {
    let (fleet, members) = (&registry.fleet, registry.fleet.known());
    let standings = registry.witness.state.peek(|state| state.standings.clone()).await;
    let (before, after) = members.split_at(members.partition_point(|member| member.name <= fleet.me.name));
    let mut silent = Vec::new();
    for member in after.iter().chain(before).filter(|member| standings.is_needed(&member.name)).take(MAX_WATCHED) {
        if member.name == fleet.me.name || matches!(fleet.call(member, &Request::Ping).await, Ok(Reply::Alive { .. })) {
            break;
        }
        silent.push(member.name.clone());
    }
    silent
}

/// A retired worker needs two witnesses to enrol again, and should find them even if another machine has failed by then.
async fn can_spare(registry: &Registry) -> bool {
    let nothing = Request::Note(Vec::new(), Standings::default());
    registry.witness.ask_machines(WANTED_COPIES, &registry.fleet.me.name, &nothing, usize::MAX).await.is_ok()
}

/// Has others keep the records of this worker, which is draining, and lists it as gone.
pub(crate) async fn hand_over(registry: &Registry) -> Result<(), Unavailable> {
    retire(registry, std::slice::from_ref(&registry.fleet.me.name), Stage::Gone).await?;
    registry.fleet.retire().await
}

/// Has two other machines keep everything that these workers may have witnessed, and then takes them to the `last` stage.
/// One that had checked in is at least relieved. That outlasts its note, which a catalog may lose.
async fn retire(registry: &Registry, names: &[String], last: Stage) -> Result<(), Unavailable> {
    let state = &registry.witness.state;
    let term = registry.recovery.trust().await?.term.number;
    let known = registry.exchange_standings().await?;
    let advance = async |name: &str, stage| state.edit(|it| it.standings.raise(name, known.of(name).at(stage))).await;
    for name in names {
        advance(name, Stage::Leaving).await;
    }
    registry.share_standings().await?;
    let notes = Notes::read(registry).await?;
    registry.share_revocations().await?;
    let copy = async |listed: RunRecord| {
        // One of an earlier term must first be written again.
        let is_current = registry.term() == Some(listed.term);
        match if is_current { Some(listed) } else { registry.get(&listed.run.id).await?.record } {
            Some(record) => Ok(registry.attest_record(&record).await?),
            None => Ok::<_, Unavailable>(()),
        }
    };
    let copies = Vec::from_iter(registry.list().await?.into_iter().map(copy));
    stream::iter(copies).buffer_unordered(COPIED_AT_ONCE).try_collect::<()>().await?;
    let is_same_term = registry.term() == Some(term);
    for name in names {
        let is_relieved = is_same_term && notes.has(name, known.of(name));
        advance(name, if is_relieved { last.max(Stage::Relieved) } else { last }).await;
    }
    registry.share_standings().await
}
