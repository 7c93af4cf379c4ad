//! An endless run refreshes an input that keeps growing, deletes carried rows and lets old versions go, through a storm of
//! faults. Then its old batches are removed, and every copy of all that it has computed. It must give the same rows again,
//! and so must a fork from its oldest version.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::{array::AsArray, datatypes::Int64Type};
use baton_frontend::{Terms, Worker, decode_sink_rows, schema_of};
use baton_protocol::{
    Version,
    experiments::Fork,
    orders::Quote,
    view::{Control, Read, Refusal, Submit},
};
use baton_store::parse_path;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    checks::{Verdict, Violation, require},
    clients::insist,
    cluster::Cluster,
    data::{Arriving, DAYS},
    faults::{Fault, Saboteur},
    operator,
    scenario::in_time,
    world::Owner,
};

const RULE: &str = "an endless run reads each refresh in its own versions, and can compute all that it retains again";
const WORKFLOW: &str = include_str!("../../workflows/ticker.yaml");
const PERIOD: Version = 4;
const RETAINED: Version = 10;
const CARRIED_DAYS: Version = 3;
const ACCOUNTS: i64 = 40;
const LEAST_VERSIONS: Version = 30;
const FIRST_ORDER: Quote = Quote { orders: Some(0), command: Some(1) };

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4, 5])).await;
    world.spawn(Owner::Outside, operator::forget_lost_workers(cluster.clone()));
    let mut kinds = Vec::from_iter((0..chance.within(1..=5)).map(|_| chance.pick(&Fault::HARMLESS)));
    kinds.push(chance.pick(&[Fault::Crash, Fault::PowerCut, Fault::CatalogGoesBack]));
    let (stream, is_calm) = (Arriving::new(seed).expect("/tmp can be written"), Arc::new(AtomicBool::new(false)));
    let (mut analyst, may_stop) =
        (Analyst { cluster: cluster.clone(), stream, rows: BTreeMap::new() }, is_calm.clone());
    let analyst = world.start(Owner::Outside, async move {
        let verdict = analyst.work(&may_stop).await;
        analyst.cluster.world.report(verdict);
    });
    Saboteur::new(cluster.clone()).storm(&kinds, chance.within(3..=12), || ()).await;
    is_calm.store(true, Relaxed);
    in_time(&cluster, "the endless run", analyst).await;
}

struct Analyst {
    cluster: Arc<Cluster>,
    stream: Arriving,
    /// The only row of each version that has been read.
    rows: BTreeMap<Version, Vec<i64>>,
}

impl Analyst {
    async fn work(&mut self, may_stop: &AtomicBool) -> Verdict {
        self.stream.add_verdicts(1).expect("/tmp can be written");
        let (workflow, data, params) = (WORKFLOW.into(), self.stream.root(), Default::default());
        let submit = Submit {
            id: "run".into(),
            workflow,
            data,
            params,
            models: Default::default(),
            owner: "ann".into(),
            workers: Some(3),
        };
        self.insist(submit, |worker, submit| async move { worker.submit(submit, FIRST_ORDER).await }).await?;
        let mut last = 1;
        self.read("run", 1, 1).await?;
        while last < LEAST_VERSIONS || !may_stop.load(Relaxed) {
            let first = last + 1;
            // No more than must stay, so every version can be read.
            for _ in 0..self.cluster.world.chance.within(1..=RETAINED) {
                last += 1;
                self.stream
                    .add_verdicts(last)
                    .and(self.stream.deliver_as(1 + last % DAYS, last))
                    .expect("/tmp can be written");
                sleep(self.cluster.world.chance.millis(0..=600)).await;
            }
            self.read("run", first, last).await?;
        }
        while self.oldest().await? == 1 {
            sleep(Duration::from_millis(200)).await;
        }
        self.insist((), |worker, ()| async move { worker.control("run", Control::Cancel, Terms::default()).await })
            .await?;
        let oldest = self.oldest().await?;
        require!(RULE, last + 1 - oldest >= RETAINED, "only the versions {oldest} to {last} are left");
        self.check_rows(oldest, last).await?;

        (1..oldest).try_for_each(|day| self.stream.remove(day)).expect("/tmp can be written");
        self.lose_computed_files();
        self.read("run", oldest, last).await?;
        let workflow = Some(WORKFLOW.replace("retain:", "# retain:"));
        let fork = Fork { id: "fork".into(), version: oldest, workflow, owner: "ann".into(), ..Fork::default() };
        self.insist(fork, |worker, fork| async move { worker.fork(("run", None), fork, FIRST_ORDER).await }).await?;
        self.delete("run").await;
        self.read("fork", oldest + 1, last).await?;
        self.delete("fork").await;
        self.cluster.world.count("endless runs that were computed again from their oldest checkpoint");
        Ok(())
    }

    async fn check_rows(&self, oldest: Version, last: Version) -> Verdict {
        let verdicts = |version: Version| if version == 0 { 0 } else { self.rows[&version][0] };
        for (&version, row) in &self.rows {
            let (fixed_for, days) = (version - (version - 1) % PERIOD, version.saturating_sub(CARRIED_DAYS)..version);
            let (carried, total) = (days.clone().count() as i64, days.clone().map(verdicts).sum::<i64>());
            let wanted = [verdicts(fixed_for), days.start as i64, ACCOUNTS * carried, ACCOUNTS * total];
            let is_fresh = row[0] as u64 >= fixed_for * Arriving::VERDICTS_PER_FILE;
            require!(RULE, row[..4] == wanted && is_fresh, "version {version} has {row:?}, and not {wanted:?}");
        }
        let shown = self.insist((), |worker, ()| async move { worker.provenance("run").await }).await?.refreshes;
        let due = (PERIOD + 1..=last).step_by(PERIOD as usize).filter(|version| version + PERIOD > oldest);
        let is_listed = shown.iter().map(|it| (it.version, it.rows as i64)).eq(due.map(|it| (it, verdicts(it))));
        require!(RULE, is_listed, "of the versions {oldest} to {last}, it lists {shown:?}");
        Ok(())
    }

    /// A version that has been read before must be the same.
    async fn read(&mut self, id: &'static str, mut from: Version, last: Version) -> Verdict {
        while from <= last {
            let read = Read { from: Some(from), sinks: true, wait_ms: 5000 };
            let rows = self.insist((), |worker, ()| async move {
                let (page, mut rows) = (worker.read(id, read).await?, Vec::new());
                let schema = schema_of(&page.columns.sinks[0].arrow).expect("a sink has columns");
                for saved in &page.versions {
                    let wire = worker.sink_rows(id, &page.status.uid, 0, &saved.sinks[0][0]).await?;
                    let batch = decode_sink_rows(&schema, wire).expect("saved rows can be read");
                    let values = batch.columns().iter().map(|column| column.as_primitive::<Int64Type>().value(0));
                    rows.push((saved.version, Vec::from_iter(values)));
                }
                Ok(rows)
            });
            for (version, row) in rows.await? {
                let known = self.rows.entry(version).or_insert_with(|| row.clone());
                require!(
                    RULE,
                    version == from && *known == row,
                    "version {version} of {id} is {row:?}, after {known:?}"
                );
                from += 1;
            }
            self.cluster.world.dawdle(5).await;
        }
        Ok(())
    }

    fn lose_computed_files(&self) {
        let (cluster, nodes) = (&self.cluster, self.cluster.nodes());
        nodes.iter().for_each(|&node| cluster.kill(node));
        for &node in &nodes {
            let drive = &mut cluster.world.drives.lock()[node];
            let mut files = drive.files().clone();
            files.retain(|path, _| parse_path(path).is_none_or(|(_, file)| file.is_irreplaceable()));
            drive.replace(files);
        }
        nodes.iter().for_each(|&node| cluster.start(node));
    }

    async fn oldest(&self) -> Result<Version, Violation> {
        Ok(self.insist((), |worker, ()| async move { worker.status("run").await }).await?.oldest_version)
    }

    async fn delete(&self, id: &'static str) {
        let _ = self.insist((), |worker, ()| async move { worker.delete(id, Terms::default(), false).await }).await;
    }

    async fn insist<A: Clone, T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
        &self,
        argument: A,
        request: impl Fn(Worker, A) -> F,
    ) -> Result<T, Violation> {
        let answer = insist(&self.cluster, |worker| request(worker, argument.clone())).await;
        answer.map_err(|refusal| Violation::new(RULE, format!("a request was refused: {refusal:?}")))
    }
}
