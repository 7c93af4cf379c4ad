//! Where analysts submit one run after another, for as long as the storm lasts.

use std::sync::Arc;

use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    cluster::Cluster,
    data::{self, Arriving},
    run::Run,
    workflows::WORKFLOWS,
    world::Owner,
};

pub struct Office {
    pub cluster: Arc<Cluster>,
    data: String,
    pub runs: Mutex<Vec<Arc<Run>>>,
    /// A permit lets an analyst begin a run. Runs are short, so without this most would be over before their fault.
    pub demand: Semaphore,
    pub arriving: Option<Arc<Arriving>>,
}

impl Office {
    pub fn open(cluster: &Arc<Cluster>, seed: u64) -> Arc<Self> {
        let world = cluster.world.clone();
        let arriving = world.chance.one_in(4).then(|| Arc::new(Arriving::new(seed).expect("/tmp can be written")));
        if let Some(arriving) = arriving.clone() {
            cluster.world.spawn(Owner::Outside, async move {
                for day in 2..=data::DAYS {
                    world.dawdle(world.chance.any_scale(3000)).await;
                    arriving.deliver(day).expect("/tmp can be written");
                }
            });
        }
        let data = arriving.as_ref().map_or_else(data::complete, |arriving| arriving.root());
        let (runs, demand) = (Mutex::default(), Semaphore::new(0));
        Arc::new(Self { cluster: cluster.clone(), data, runs, demand, arriving })
    }

    pub fn want_a_run(&self) {
        self.demand.add_permits(1_usize.saturating_sub(self.demand.available_permits()));
    }

    pub fn prepare(&self, id: String) -> Arc<Run> {
        let chance = &self.cluster.world.chance;
        // The last takes as long as all the others together.
        let workflow = &WORKFLOWS[chance.below(WORKFLOWS.len() - usize::from(!chance.one_in(4)))];
        let workers = chance.pick(&[None, Some(2), Some(3), Some(100), Some(100)]);
        tracing::info!(?workers, "{id} will be {}", workflow.name);
        self.cluster.world.count("runs");
        Run::new(&self.cluster, id, workflow, self.data.clone(), workers)
    }

    pub async fn work(self: Arc<Self>) {
        let world = &self.cluster.world;
        while self.demand.acquire().await.map(|permit| permit.forget()).is_ok() {
            let id = format!("run-{}", self.runs.lock().len());
            let run = self.prepare(id);
            self.runs.lock().push(run.clone());
            let extras = async {
                match world.chance.below(12) {
                    0 | 1 => run.meddle().await,
                    2 | 3 => run.submit().await,
                    4 => run.abandon().await,
                    _ => {}
                }
            };
            run.unless_gone(async {
                run.submit().await;
                tokio::select! {
                    biased;
                    _ = join(run.follow(), run.watch()) => {}
                    _ = join(extras, std::future::pending::<()>()) => {}
                }
            })
            .await;
        }
    }
}
