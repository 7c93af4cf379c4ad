//! An analyst amends runs and forks them, and forks the forks, all through a storm of faults. Every row is compared with a
//! model of the workflow, given the amendments that were acknowledged.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arrow::{array::AsArray, datatypes::Int64Type};
use baton_frontend::{Terms, Worker, decode_sink_rows, schema_of};
use baton_protocol::{
    Version,
    experiments::{Amend, Fork, GivenRows},
    orders::Quote,
    view::{Phase, Read, Refusal, Submit},
};
use futures::future::join;
use serde_json::{json, value::to_raw_value};

use super::start_machines;
use crate::{
    checks::{Verdict, Violation, require},
    clients::insist,
    cluster::Cluster,
    data,
    faults::{Fault, Saboteur},
    operator,
    scenario::in_time,
    world::Owner,
};

const RULE: &str = "an amendment holds exactly once, and a fork has its parent's rows";
const WORKFLOW: &str = include_str!("../../workflows/dial.yaml");
const ITERATIONS: Version = 40;
const IN_FLIGHT: Version = 3;

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4, 5])).await;
    world.spawn(Owner::Outside, operator::forget_lost_workers(cluster.clone()));
    let mut kinds = Vec::from_iter((0..chance.within(1..=5)).map(|_| chance.pick(&Fault::HARMLESS)));
    kinds.push(chance.pick(&[Fault::Crash, Fault::PowerCut, Fault::CatalogGoesBack]));
    let is_calm = Arc::new(AtomicBool::new(false));
    let (analysts_cluster, may_stop) = (cluster.clone(), is_calm.clone());
    let analyst = world.start(Owner::Outside, async move {
        for number in (0..).take_while(|number| *number == 0 || !may_stop.load(Relaxed)) {
            analysts_cluster.world.report(experiment(&analysts_cluster, format!("run-{number}")).await);
        }
    });
    Saboteur::new(cluster.clone()).storm(&kinds, chance.within(3..=12), || ()).await;
    is_calm.store(true, Relaxed);
    in_time(&cluster, "the forks and amendments", analyst).await;
}

/// One run and its descendants. Each is deleted as soon as it has been checked, while the next may still be going.
async fn experiment(cluster: &Cluster, id: String) -> Verdict {
    let mut run = Dial { cluster, id, base: 0, amended: BTreeMap::new(), own: Vec::new() };
    run.insist(|worker, id| async move {
        let (workflow, data, params, owner) = (WORKFLOW.into(), data::complete(), Default::default(), "ann".into());
        worker
            .submit(
                Submit { id, workflow, data, params, models: Default::default(), owner, workers: Some(3) },
                FIRST_ORDER,
            )
            .await
    })
    .await?;
    for _ in 0..2 {
        run.amend_often().await?;
        let fork = run.fork().await?;
        run.amend_often().await?;
        std::mem::replace(&mut run, fork).check_and_delete().await?;
    }
    run.check_and_delete().await
}

/// A late copy of a request must not bring a deleted run back.
const FIRST_ORDER: Quote = Quote { orders: Some(0), command: Some(1) };

/// A run, and what its analyst has been told.
struct Dial<'a> {
    cluster: &'a Cluster,
    id: String,
    base: Version,
    /// What the dial was set to in each version, also in its ancestors.
    amended: BTreeMap<Version, i64>,
    /// The id and the version of each amendment that it has been given, or has taken over with its first states.
    own: Vec<(String, Version)>,
}

impl Dial<'_> {
    async fn amend_often(&mut self) -> Verdict {
        let world = &self.cluster.world;
        for _ in 0..world.chance.pick(&[0, 1, 2, 3, 10]) {
            world.dawdle(world.chance.any_scale(300)).await;
            let (id, n) = (format!("a-{}", self.own.len()), world.chance.below(1_000_000) as i64);
            let rows = GivenRows::Json(to_raw_value(&json!([{ "n": n }])).expect("it is JSON"));
            let amend = Amend { id: id.clone(), table: "dial".into(), rows, by: "ann".into() };
            let send = || {
                insist(self.cluster, |worker| {
                    let (id, amend) = (self.id.clone(), amend.clone());
                    async move { worker.amend(&id, amend, Terms::default()).await.map(|amended| amended.version) }
                })
            };
            match join(send(), send()).await {
                (Ok(version), Ok(again)) if version == again => {
                    world.count("amendments that were acknowledged");
                    self.amended.insert(version, n);
                    self.own.push((id, version));
                }
                (Err(Refusal::Invalid(one)), Err(Refusal::Invalid(other))) if one == other && one.contains("ended") => {
                    break;
                }
                answers => {
                    return Err(Violation::new(RULE, format!("{id} of {} was answered so: {answers:?}", self.id)));
                }
            }
        }
        Ok(())
    }

    async fn fork(&self) -> Result<Self, Violation> {
        let chance = &self.cluster.world.chance;
        let read = Read { from: Some(self.base + 1), sinks: false, wait_ms: 5000 };
        let mut saved = 0;
        while saved == 0 {
            saved = self.insist(|worker, id| async move { worker.read(&id, read).await }).await?.status.saved_version;
        }
        // Each generation leaves the next some versions.
        let version = saved.saturating_sub(chance.any_scale(20)).clamp(self.base + 1, (self.base + ITERATIONS) / 2);
        let fork = Fork { id: format!("{}.{version}", self.id), version, owner: "ann".into(), ..Fork::default() };
        self.insist(|worker, id| {
            let fork = fork.clone();
            async move { worker.fork((&id, None), fork, FIRST_ORDER).await }
        })
        .await?;
        let amended = self.amended.range(..=version + IN_FLIGHT).map(|(version, n)| (*version, *n)).collect();
        let name = |id: &String| if id.contains('/') { id.clone() } else { format!("{}/{id}", self.id) };
        let taken_over = self.own.iter().filter(|(_, at)| (version + 1..=version + IN_FLIGHT).contains(at));
        Ok(Self {
            cluster: self.cluster,
            id: fork.id,
            base: version,
            amended,
            own: taken_over.map(|(id, at)| (name(id), *at)).collect(),
        })
    }

    async fn check_and_delete(self) -> Verdict {
        let (mut n, mut total, mut wanted) = (0, 0, Vec::new());
        for version in 1..=ITERATIONS {
            n = self.amended.get(&version).copied().unwrap_or(n + i64::from(version > IN_FLIGHT));
            wanted.extend((version > self.base).then(|| (version, vec![n, n, total, total])));
            total += n;
        }
        let (id, got) = (&self.id, self.rows().await?);
        require!(RULE, got == wanted, "{id}, amended by {:?}, has the rows {got:?}", self.amended);
        let shown = self.insist(|worker, id| async move { worker.provenance(&id).await }).await?.amendments;
        let is_listed = shown.iter().map(|it| (it.id.clone(), it.version)).eq(self.own.iter().cloned());
        require!(RULE, is_listed, "{id} lists {shown:?}, and not {:?}", self.own);
        self.cluster.world.count(if self.base > 0 { "forks that were checked" } else { "parents that were checked" });
        let _ = self.insist(|worker, id| async move { worker.delete(&id, Terms::default(), false).await }).await;
        Ok(())
    }

    /// The only row of each version, until the run has finished.
    async fn rows(&self) -> Result<Vec<(Version, Vec<i64>)>, Violation> {
        let mut rows = Vec::new();
        loop {
            let read = Read { from: Some(self.base + 1 + rows.len() as Version), sinks: true, wait_ms: 5000 };
            let (status, more) = self
                .insist(|worker, id| async move {
                    let (page, mut rows) = (worker.read(&id, read).await?, Vec::new());
                    let schema = schema_of(&page.columns.sinks[0].arrow).expect("a sink has columns");
                    for saved in &page.versions {
                        let wire = worker.sink_rows(&id, &page.status.uid, 0, &saved.sinks[0][0]).await?;
                        let batch = decode_sink_rows(&schema, wire).expect("saved rows can be read");
                        let values = batch.columns().iter().map(|column| column.as_primitive::<Int64Type>().value(0));
                        rows.push((saved.version, Vec::from_iter(values)));
                    }
                    Ok((page.status, rows))
                })
                .await?;
            rows.extend(more);
            if status.phase.has_ended() && self.base + rows.len() as Version >= status.saved_version {
                require!(RULE, status.phase == Phase::Finished, "it ended so: {status:?}");
                return Ok(rows);
            }
        }
    }

    async fn insist<T: Send + 'static, F: Future<Output = Result<T, Refusal>> + Send + 'static>(
        &self,
        request: impl Fn(Worker, String) -> F,
    ) -> Result<T, Violation> {
        let answer = insist(self.cluster, |worker| request(worker, self.id.clone())).await;
        answer.map_err(|refusal| Violation::new(RULE, format!("a request about {} was refused: {refusal:?}", self.id)))
    }
}
