//! Follows the catalog's state: closes one that has restarted, reports to one that is closed, and lets this worker use one that answers.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_catalog::{Entry, Range, Unavailable, Watch, Write};
use baton_host::Shared;
use baton_mirror::{Position, Rejection, Reports, Term};
use tokio::time::sleep;

use super::{
    confirm::Confirmer,
    gate::Gate,
    lineage::Lineage,
    local::LocalMirror,
    migration,
    open::close,
    opener::{NOTICE, Opener},
    reports::{Published, report_key},
    state::{GATE, Look, pack, unpack},
};
use crate::fleet::Fleet;

/// See [`Head::others`](super::copy::Head::others).
const OTHERS: usize = 10;
const FIRST_RETRY: Duration = Duration::from_millis(4);
const LONGEST_RETRY: Duration = Duration::from_millis(200);
const RETRY_PER_MEMBER: Duration = Duration::from_millis(3);

pub(crate) struct Follower {
    pub fleet: Arc<Fleet>,
    pub gate: Arc<Gate>,
    pub local: Arc<LocalMirror>,
    pub confirmer: Arc<Confirmer>,
    /// See [`Published::founders`].
    pub founders: Option<usize>,
    /// A confirmed batch that this disk knows of, and the catalog has gone on without. The mirror stands still while there is one.
    pub overlooked: Shared<Option<Position>>,
    /// Whether the catalog was last found to be that of another cluster than this disk's.
    pub is_foreign: AtomicBool,
    pub progress: tokio::sync::Mutex<Progress>,
}

#[derive(Default)]
pub(crate) struct Progress {
    opener: Option<Opener>,
    /// The last term that was found open.
    joined: Option<Term>,
}

impl Follower {
    pub async fn run(self: Arc<Self>) {
        let Self { fleet, gate, local, .. } = &*self;
        gate.explain(Unavailable::Other(format!("{} has not been able to read its disk yet", fleet.me.name)));
        local.read_disk().await;
        gate.explain(Unavailable::NoQuorum("it has not answered yet".into()));
        fleet.until_listed().await;
        let (mut watch, mut retry) = (Watch::new(gate.raw.clone(), Range::key(GATE)), FIRST_RETRY);
        loop {
            let pause = match self.step().await {
                Ok(pause) => {
                    retry = FIRST_RETRY;
                    pause
                }
                Err(obstacle) => {
                    gate.explain(obstacle);
                    retry = (2 * retry).min(LONGEST_RETRY + RETRY_PER_MEMBER * fleet.size() as u32);
                    Some(retry / 2 + fleet.up_to(retry))
                }
            };
            if pause != Some(Duration::ZERO) {
                tokio::select! {
                    biased;
                    () = gate.doubts.notified() => {}
                    _ = watch.changed() => {}
                    () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
                }
            }
        }
    }

    /// Looks once, and does what is due. Gives when to look again even if the gate has not changed.
    pub async fn step(&self) -> Result<Option<Duration>, Unavailable> {
        let (Self { fleet, gate, local, .. }, progress) = (self, &mut *self.progress.lock().await);
        let (catalog, [lineage, staged]) = (&*gate.raw, Lineage::ranges());
        let ranges = [Range::key(NOTICE), Range::key(&report_key(&fleet.me.name)), lineage, staged];
        let (look, [notice, report, lineage @ ..]) = Look::with(catalog, ranges).await?;
        let (control, term) = (&look.state.control, look.state.control.term);
        if !look.is_open() || control.confirmed().is_none() {
            gate.revoke();
        }
        if look.is_open() && progress.joined != Some(term) {
            let overlooked = Lineage::of(&lineage)?.overlooks(&fleet.me.name, &local.head().await, term);
            self.overlooked.update(|it| *it = overlooked.filter(|batch| Some(batch.cluster) == control.cluster()));
            fleet.refresh().await?;
            self.confirmer.note_leader(&look.state.confirmer);
        }
        let verdict = match self.overlooked.peek(|it| *it) {
            _ if !look.is_current() => Err(Rejection::Outdated),
            Some(_) if look.is_open() => Ok(()),
            Some(_) => return Err(Unavailable::Restarted),
            None => local.handle_control(control),
        };
        self.is_foreign.store(matches!(verdict, Err(Rejection::OtherCluster)), Relaxed);
        match verdict {
            Err(Rejection::OtherCluster) => {
                let advice = "Give it that cluster's --catalog, or an empty --dir";
                Err(Unavailable::Other(format!("the disk of {} belongs to another cluster. {advice}", fleet.me.name)))
            }
            Err(Rejection::Outdated) => {
                gate.explain(Unavailable::Restarted);
                let own = Reports::from([(fleet.me.name.clone(), local.head().await.report)]);
                close(catalog, &look, &own).await.map(|()| Some(Duration::ZERO))
            }
            Ok(()) if look.is_open() => {
                if progress.joined.replace(term) != Some(term) || !local.has_caught_up() {
                    fleet.must_enrol.update(|must| *must = true);
                }
                let roster = control
                    .base
                    .iter()
                    .flat_map(|base| base.roster.mirrors())
                    .filter(|it| !look.state.holders.contains(it));
                local.note_others(
                    look.state.holders.iter().chain(roster).take(OTHERS).filter_map(|it| fleet.named(it)).collect(),
                );
                control.confirmed().inspect(|_| gate.admit(&look));
                Ok(None)
            }
            Ok(()) => {
                self.report(&look, report.first()).await?;
                progress.opener.take_if(|opener| opener.term != term);
                let opener = progress.opener.get_or_insert_with(|| Opener::new(term));
                let (reason, pause) = opener.step(fleet, local, notice.first()).await?;
                gate.explain(reason);
                Ok(Some(pause))
            }
        }
    }

    async fn report(&self, look: &Look, found: Option<&Entry>) -> Result<(), Unavailable> {
        let (Self { fleet, local, .. }, catalog, control) = (self, &*self.gate.raw, &look.state.control);
        let (found, head) = (found.and_then(|entry| unpack::<Published>(&entry.value).ok()), local.head().await);
        if found.is_some_and(|found| found.report == head.report && found.member == fleet.me) {
            return Ok(());
        } else if control.base.is_none() && !look.state.is_loading && head.report.cluster().is_none() {
            migration::contribute(catalog, look, &*fleet.host.disk).await?;
        }
        // A full disk must not stop the fleet. Should it forget the promise, it is the one old disk that the rule allows for.
        let ((report, _), listed) = futures::join!(local.sync_report(), fleet.stay_registered());
        listed?;
        let is_behind = control.base.as_ref().map(|base| base.position) < report.noted;
        let others = if is_behind { head.others } else { Vec::new() };
        let published = pack(&Published {
            report,
            member: fleet.me.clone(),
            founders: self.founders,
            others,
            has_stopped: head.has_stopped,
        });
        let write = Write::put(report_key(&fleet.me.name), published, catalog.new_revision());
        catalog.transact(&[(GATE.into(), look.gate)], &[write]).await.map(drop)
    }
}
