//! What clients do with one run. Each answer is checked as it arrives.

use std::{sync::Arc, time::Duration};

use baton_frontend::{Terms, Worker};
use baton_protocol::{
    Version,
    checkpoint::{Place, SinkBatch},
    orders::Quote,
    view::{Control, Page, Phase, Read, Refusal, RunStatus, SavedVersion, Submit},
};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    checks::{Verdict, durable, in_order, one_version, orders, pauses, queue, require, same_output},
    clients::{ask, insist, insist_hedged},
    cluster::Cluster,
    output::{WholeVersion, whole_sink},
    workflows::Workflow,
    world::{NodeId, Owner},
};

/// The batches of so many versions are fetched side by side.
const VERSIONS_AT_ONCE: usize = 8;
const RULE: &str = "an accepted run stays, once, until it is deleted";
pub const NEWEST: Read = Read { from: None, sinks: false, wait_ms: 0 };
/// How long a client waits for its first attempt at an order. It is short, so that frozen nodes are left with copies.
const ORDER_TIMEOUT: Duration = Duration::from_secs(1);
const LATEST_COPY_MS: u64 = 10_000;

/// One run, and everything that its clients have been told.
pub struct Run {
    cluster: Arc<Cluster>,
    pub workflow: &'static Workflow,
    pub submit: Submit,
    told: Mutex<Told>,
    gone: CancellationToken,
}

#[derive(Default)]
struct Told {
    last: Option<RunStatus>,
    seen: Seen,
    has_asked_to_cancel: bool,
    has_asked_to_delete: bool,
}

/// What no answer to a request that is sent from now on may fall short of.
#[derive(Clone, Default)]
struct Seen {
    version: Version,
    /// How the run has ended.
    ending: Option<Phase>,
    /// The last pause, resume or cancel, and its answer.
    order: Option<(Control, RunStatus)>,
}

impl Run {
    pub fn new(
        cluster: &Arc<Cluster>,
        id: String,
        workflow: &'static Workflow,
        data: String,
        workers: Option<usize>,
    ) -> Arc<Self> {
        let owner = cluster.world.chance.pick(&["ann", "bob", "cy"]).into();
        let submit = Submit {
            id,
            workflow: workflow.text.into(),
            data,
            params: Default::default(),
            models: Default::default(),
            owner,
            workers,
        };
        Arc::new(Self {
            cluster: cluster.clone(),
            workflow,
            submit,
            told: Mutex::default(),
            gone: CancellationToken::new(),
        })
    }

    /// The last status that a client got.
    pub fn last_status(&self) -> Option<RunStatus> {
        self.told.lock().last.clone()
    }

    pub fn may_be_deleted(&self) -> bool {
        self.told.lock().has_asked_to_delete
    }

    /// Does `work`, unless the run is deleted.
    pub async fn unless_gone(&self, work: impl Future) {
        self.gone.run_until_cancelled(work).await;
    }

    /// Submits it, perhaps for the second time.
    pub async fn submit(&self) {
        let seen = &self.seen();
        self.cluster.world.auditor.lock().deleted.remove(&self.submit.id);
        let mut quote = self.quote(0);
        let answer = loop {
            if self.cluster.world.chance.one_in(4) {
                self.send_late_copy(quote, async {});
            }
            let attempt = |worker: Worker| {
                let submit = self.submit.clone();
                async move { worker.submit(submit, quote).await }
            };
            match insist(&self.cluster, attempt).await {
                Err(Refusal::Outdated(count)) => quote.orders = Some(count),
                answer => break answer,
            }
        };
        self.accept(answer, |status| self.check_status(status, seen)).await;
    }

    /// Checks the answer to a submission that a story has sent itself.
    pub fn note_accepted(&self, status: &RunStatus) {
        self.cluster.world.report(self.check_status(status, &Seen::default()));
    }

    /// Asks one node for the status, and checks the answer if there is one.
    pub async fn status_at(&self, node: NodeId) -> Option<RunStatus> {
        let seen = &self.seen();
        let status = ask(&self.cluster, node, |worker| self.with_id(|id| async move { worker.status(&id).await }));
        Some(self.accept(Ok(status.await?.ok()?), |status| self.check_status(status, seen)).await)
    }

    /// The same, for a page.
    pub async fn read_at(&self, node: NodeId, read: Read) -> Option<Page> {
        let seen = &self.seen();
        let page = ask(&self.cluster, node, |worker| self.with_id(|id| async move { worker.read(&id, read).await }));
        let page = self.accept(Ok(page.await?.ok()?), |page| self.check_page(read, page, seen)).await;
        self.fetch_versions(read, &page, Some(node)).await.map(|_| page)
    }

    /// Asks one node to cancel the run, whatever comes of it.
    pub async fn try_to_cancel_at(&self, node: NodeId) {
        self.told.lock().has_asked_to_cancel = true;
        let cancel = |worker: Worker| {
            self.with_id(|id| async move { worker.control(&id, Control::Cancel, Terms::default()).await })
        };
        ask(&self.cluster, node, cancel).await;
    }

    /// An attempt that its client has given up on, and that some node gets round to `after` this.
    fn send_late_copy(&self, quote: Quote, after: impl Future<Output = ()> + Send + 'static) {
        let (cluster, submit) = (self.cluster.clone(), self.submit.clone());
        self.cluster.world.spawn(Owner::Outside, async move {
            let world = &cluster.world;
            after.await;
            world.dawdle(world.chance.any_scale(LATEST_COPY_MS)).await;
            let attempt = async move |worker: Worker| worker.submit(submit, quote).await;
            let answer = ask(&cluster, world.chance.pick(&cluster.nodes()), attempt).await;
            if let Some(Err(Refusal::Outdated(_) | Refusal::NotFound(_))) = answer {
                world.count("late copies of a submission that were refused");
            }
        });
    }

    /// Reads every version from the first, as `baton results --follow` does.
    pub async fn follow(&self) -> Vec<WholeVersion> {
        let mut versions = Vec::new();
        loop {
            let from = Some(versions.len() as u64 + 1);
            let (page, fetched) = self.read(Read { from, sinks: true, wait_ms: 5000 }).await;
            versions.extend(fetched);
            if page.status.phase.has_ended() && versions.len() as u64 >= page.status.saved_version {
                return versions;
            }
            self.cluster.world.dawdle(5).await;
        }
    }

    /// Looks at the newest state, or the status, again and again until the run has ended.
    pub async fn watch(&self) {
        let chance = &self.cluster.world.chance;
        loop {
            let status = match chance.one_in(2) {
                true => self.read(NEWEST).await.0.status,
                false => self.status().await,
            };
            if status.phase.has_ended() {
                return;
            }
            sleep(Duration::from_millis(1 + chance.any_scale(1500))).await;
        }
    }

    /// Pauses it, and later resumes or cancels it. This never returns.
    pub async fn meddle(&self) {
        let world = &self.cluster.world;
        world.dawdle(world.chance.any_scale(3000)).await;
        self.control(Control::Pause).await;
        world.dawdle(world.chance.any_scale(3000)).await;
        let then = if world.chance.one_in(4) { Control::Cancel } else { Control::Resume };
        self.control(then).await;
        // Once is enough, though a node that was frozen may yet wake with a copy of the pause.
        std::future::pending().await
    }

    /// Deletes it while it goes on.
    pub async fn abandon(&self) {
        let world = &self.cluster.world;
        world.dawdle(world.chance.any_scale(3000)).await;
        world.count("requests to Delete");
        self.told.lock().has_asked_to_delete = true;
        // A follower may learn of the delete first, which ends this task.
        self.send_late_copy(self.quote(0), self.gone.clone().cancelled_owned());
        self.delete().await;
    }

    pub async fn delete(&self) {
        let _ = self.order(|worker, id, terms| async move { worker.delete(&id, terms, false).await }).await;
        self.cluster.world.auditor.lock().deleted.insert(self.submit.id.clone());
        self.check_is_gone().await;
        self.gone.cancel();
    }

    pub async fn check_is_gone(&self) {
        let id = &self.submit.id;
        let after = insist(&self.cluster, |worker| self.with_id(|id| async move { worker.status(&id).await })).await;
        if !matches!(after, Err(Refusal::NotFound(_))) {
            self.cluster.world.violate(RULE, format!("{id} was deleted, and its status is {after:?}"));
        }
    }

    pub async fn status(&self) -> RunStatus {
        let seen = &self.seen();
        let answer = insist(&self.cluster, |worker| self.with_id(|id| async move { worker.status(&id).await })).await;
        self.accept(answer, |status| self.check_status(status, seen)).await
    }

    async fn read(&self, read: Read) -> (Page, Vec<WholeVersion>) {
        let seen = &self.seen();
        let answer =
            insist(&self.cluster, |worker| self.with_id(|id| async move { worker.read(&id, read).await })).await;
        let page = self.accept(answer, |page| self.check_page(read, page, seen)).await;
        let versions = self.fetch_versions(read, &page, None).await.expect("it insists");
        (page, versions)
    }

    /// Fetches and checks the rows of a page: from this node alone if one is given, and else from any until they come.
    async fn fetch_versions(&self, read: Read, page: &Page, node: Option<NodeId>) -> Option<Vec<WholeVersion>> {
        let fetch_sink = async |(sink, batches): (usize, &Vec<SinkBatch>)| {
            let fetch = |batch| self.fetch_batch(&page.status.uid, sink, batch, node);
            let rows = join_all(batches.iter().map(fetch).collect::<Vec<_>>()).await;
            let fetched = batches.iter().zip(rows.into_iter().collect::<Option<Vec<_>>>()?).collect();
            Some(whole_sink(&page.columns.sinks[sink], fetched))
        };
        let mut versions = Vec::new();
        for some in page.versions.chunks(VERSIONS_AT_ONCE) {
            let fetch = async |saved: &SavedVersion| {
                join_all(Vec::from_iter(saved.sinks.iter().enumerate().map(fetch_sink))).await
            };
            for (saved, sinks) in some.iter().zip(join_all(Vec::from_iter(some.iter().map(fetch))).await) {
                let sinks = sinks.into_iter().collect::<Option<Result<_, _>>>()?;
                self.cluster.world.report(sinks.and_then(|sinks| {
                    let whole = WholeVersion { version: saved.version, state: saved.state.clone(), sinks };
                    one_version::check(self.workflow, &whole)?;
                    same_output::check_version(self.workflow, &whole, read.sinks)?;
                    versions.push(whole);
                    Ok(())
                }));
            }
        }
        Some(versions)
    }

    async fn fetch_batch(&self, uid: &str, sink: usize, batch: &SinkBatch, node: Option<NodeId>) -> Option<Bytes> {
        if let Place::Inline(rows) = &batch.place {
            return Some(rows.clone());
        }
        self.cluster.world.count("batches of sinks that were fetched from their files");
        let request = |worker: Worker| {
            let (uid, batch) = (uid.to_owned(), batch.clone());
            self.with_id(|id| async move { worker.sink_rows(&id, &uid, sink, &batch).await })
        };
        match node {
            Some(node) => ask(&self.cluster, node, request).await?.ok(),
            None => Some(self.accept(insist_hedged(&self.cluster, request).await, |_| Ok(())).await),
        }
    }

    pub async fn control(&self, control: Control) {
        self.cluster.world.count(format!("requests to {control:?}"));
        self.told.lock().has_asked_to_cancel |= control == Control::Cancel;
        let seen = &self.seen();
        match self.order(|worker, id, terms| async move { worker.control(&id, control, terms).await }).await {
            Err(Refusal::Invalid(_)) if self.read(NEWEST).await.0.status.phase.has_ended() => {}
            answer => {
                let status = self.accept(answer, |status| self.check_status(status, seen)).await;
                self.told.lock().seen.order = Some((control, status));
            }
        }
    }

    /// Insists on an order, and quotes another count only when it is told to, as the real client does.
    async fn order<T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
        &self,
        request: impl Fn(Worker, String, Terms) -> F,
    ) -> Result<T, Refusal> {
        let (cluster, chance) = (&self.cluster, &self.cluster.world.chance);
        let mut time_limit = ORDER_TIMEOUT;
        let status = insist(cluster, |worker| self.with_id(|id| async move { worker.status(&id).await })).await?;
        let mut quote = self.quote(status.orders);
        loop {
            let terms = Terms { quote, uid: Some(status.uid.clone()), owner: None };
            let attempt = |worker| self.with_id(|id| request(worker, id, terms));
            match timeout(time_limit, ask(cluster, chance.pick(&cluster.nodes()), attempt)).await.ok().flatten() {
                Some(Err(Refusal::Unavailable(_))) | None => sleep(chance.millis(1..=300)).await,
                Some(Err(Refusal::Outdated(count))) => quote.orders = Some(count),
                Some(answer) => return answer,
            }
            time_limit += ORDER_TIMEOUT;
        }
    }

    /// For a new command.
    fn quote(&self, orders: u64) -> Quote {
        Quote { orders: Some(orders), command: Some(self.cluster.world.chance.bits()) }
    }

    fn with_id<F>(&self, request: impl FnOnce(String) -> F) -> F {
        request(self.submit.id.clone())
    }

    /// A refusal ends the simulation, or at least the run's part in it.
    async fn accept<T>(&self, answer: Result<T, Refusal>, check: impl FnOnce(&T) -> Verdict) -> T {
        match answer {
            Ok(answer) => {
                self.cluster.world.report(check(&answer));
                return answer;
            }
            Err(Refusal::NotFound(_)) if self.told.lock().has_asked_to_delete => self.gone.cancel(),
            Err(refusal) => self.cluster.world.violate(RULE, format!("{} was refused: {refusal:?}", self.submit.id)),
        }
        std::future::pending().await
    }

    fn seen(&self) -> Seen {
        self.told.lock().seen.clone()
    }

    fn check_status(&self, status: &RunStatus, seen: &Seen) -> Verdict {
        tracing::debug!(?status.phase, status.saved_version, status.reason, status.unconfirmed, "told of {}", status.id);
        crate::operator::note_reason(&self.cluster, status.reason.as_deref().unwrap_or_default());
        let mut told = self.told.lock();
        let uid = told.last.as_ref().map_or(&status.uid, |last| &last.uid);
        require!(RULE, *uid == status.uid, "{} has become another run", status.id);
        let saved = self.cluster.world.auditor.lock().saved_version(uid);
        durable::check_released(&status.id, status.saved_version, saved)?;
        in_order::check_status(status, seen.version)?;
        seen.order.iter().try_for_each(|(control, order)| orders::check(status, *control, order))?;
        in_order::check_ending(status, seen.ending)?;
        told.seen.ending = told.seen.ending.or(status.phase.has_ended().then_some(status.phase));
        pauses::check_reason(status)?;
        queue::check_place(status)?;
        if status.place.is_some() && told.last.as_ref().is_none_or(|last| last.place.is_none()) {
            self.cluster.world.count("places in the queue that a client saw");
        }
        same_output::check_ending(self.workflow, status, told.has_asked_to_cancel)?;
        if status.phase == Phase::Paused && told.last.as_ref().is_some_and(|last| last.phase != Phase::Paused) {
            self.cluster.world.count("pauses that a client saw");
        }
        (told.seen.version, told.last) = (told.seen.version.max(status.saved_version), Some(status.clone()));
        Ok(())
    }

    fn check_page(&self, read: Read, page: &Page, seen: &Seen) -> Verdict {
        self.check_status(&page.status, seen)?;
        in_order::check_page(read, page, if self.gone.is_cancelled() { 0 } else { seen.version })
    }
}
