//! The request dispatch through which a worker's peers reach it: each call and each message goes from here to the part
//! that it is for.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use baton_host::crash::{attribute, attribute_future};
use baton_net::Service;
use baton_protocol::{Fence, codec};
use bytes::Bytes;
use tokio::time::timeout;

use crate::{
    cluster::{enrolment, partial_partitions, revocations},
    coordinator,
    executor::Executor,
    inputs,
    message::{Message, Reply, Request},
    meter,
    node::Node,
    plans, quarantine,
};

/// How long a [`Request::Watch`] is held.
const WATCH_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Dispatcher(pub Weak<Node>);

#[async_trait]
impl Service for Dispatcher {
    fn message(&self, bytes: Bytes) {
        match codec::decode::<Message>(&bytes) {
            // A message of an epoch that this worker has left, or was never in, has no one to hear it.
            Ok(Message { fence, from, body }) => {
                if let Some(executor) = self.0.upgrade().and_then(|node| node.executor(fence)) {
                    attribute(executor.start.custody.tag, || executor.receive(from, body));
                }
            }
            Err(error) => tracing::warn!(%error, "dropped a message"),
        }
    }

    async fn request(&self, bytes: Bytes) -> Bytes {
        let reply = match (self.0.upgrade(), codec::decode(&bytes)) {
            (Some(node), Ok(request)) => node.answer(request).await,
            (None, _) => Reply::Failed("the worker is not running".into()),
            (_, Err(error)) => Reply::Failed(error.to_string()),
        };
        codec::encode(&reply)
    }
}

impl Node {
    async fn answer(self: Arc<Self>, request: Request) -> Reply {
        let yes_or_no = |yes| if yes { Reply::Yes } else { Reply::No };
        match request {
            Request::Ping => self.alive(),
            Request::Sound(worker_group) => {
                partial_partitions::sound(&self, worker_group).await;
                self.alive()
            }
            Request::Refresh => yes_or_no(self.fleet.refresh().await.is_ok()),
            Request::Expect(forecast) => {
                plans::expect(&self, *forecast).await;
                Reply::Yes
            }
            Request::Start(start) => {
                match attribute_future(start.custody.tag, Executor::join(&self, *start, None)).await {
                    Ok(executor) => Reply::Started(executor.start_row().await),
                    Err(cause) => Reply::Failed(cause),
                }
            }
            Request::Beat(fence) => match self.executor(fence) {
                Some(executor) => {
                    executor.hear_coordinator();
                    self.alive()
                }
                None => Reply::No,
            },
            Request::Input(root, question, tag) => {
                Reply::Input(Box::new(attribute_future(tag, inputs::answer(&self, &root, *question)).await))
            }
            Request::CanSpill => yes_or_no(coordinator::full_disks::can_spill(&self).await),
            Request::Survey(survey) => Reply::Reading(meter::gather(&self, survey).await.map(Box::new)),
            Request::Apply(application, members) => {
                Reply::Verdict(self.admission_queue.apply(&self, *application, members).await)
            }
            Request::Leave(run, epoch) => {
                self.admission_queue.leave(&self, &run, epoch);
                Reply::Yes
            }
            Request::SpeedProbe(worker, speed_probe) => {
                self.admission_queue.note_speed_probe(worker, speed_probe);
                Reply::Yes
            }
            Request::Queue(id) => Reply::Queue(self.admission_queue.queue(id.as_deref())),
            Request::Coordinate(..) if self.fleet.is_draining() => Reply::No,
            Request::Coordinate(id, offer) => {
                coordinator::accept(&self, &id, offer);
                Reply::Yes
            }
            Request::IsAtWork(run) => yes_or_no(quarantine::is_at_work(&self, run)),
            Request::Coordinates(id) => yes_or_no(self.duties.is_coordinating(&id)),
            Request::Witness(record) => self.witness.acknowledge(*record).await,
            Request::Enrol(member) => match enrolment::sponsor(&self, member).await {
                true => Reply::Fsynced(self.config.machine.clone()),
                false => Reply::No,
            },
            Request::Revoke(list) => revocations::acknowledge(&self, &list).await,
            Request::Recover => self.recovery.coordinate().await.map_or(Reply::No, Reply::Awaited),
            Request::Inquire => Reply::State {
                name: self.config.name.clone(),
                state: Box::new(self.witness.state.get().await),
                bootstrap_expect: self.config.bootstrap_expect,
            },
            Request::Promise(term) => match self.registry.promise(&term).await {
                Ok(is_durable) => Reply::Promised { name: self.config.name.clone(), is_durable },
                Err(error) => Reply::Failed(error.to_string()),
            },
            Request::Canvass(_, members) if !self.witness.has_seen_all() || self.fleet.known().len() > members => {
                Reply::No
            }
            Request::Canvass(id, _) => Reply::Canvassed {
                record: self.witness.recall(&id).await.map(Box::new),
                watermark: self.witness.watermarks.known(&id),
                promised: self.witness.state.promised(),
            },
            Request::Recall(id) => Reply::Record(self.witness.recall(&id).await.map(Box::new)),
            Request::Watch(id, sequence) => {
                yes_or_no(timeout(WATCH_TIME, self.witness.watch(&id, sequence)).await.is_ok())
            }
            Request::Effort(fence) => match self.executor(fence) {
                Some(executor) => executor.efforts_of_row().await.map_or(Reply::No, Reply::Efforts),
                None => Reply::No,
            },
            Request::Statistics(fence, stretch) => match self.executor(fence) {
                Some(executor) => executor.statistics_of_row(stretch).await.map_or(Reply::No, Reply::Counts),
                None => Reply::No,
            },
            Request::Leftover(fence, stage) => {
                match self.executor(fence).and_then(|executor| executor.loop_end.clone()) {
                    Some(loop_end) => Reply::Leftover(loop_end.leftovers.take(stage)),
                    None => Reply::No,
                }
            }
            Request::Adopt(fence, shard) => match self.executor(fence) {
                Some(executor) => {
                    yes_or_no(attribute_future(executor.start.custody.tag, executor.adopt(shard)).await.is_some())
                }
                None => Reply::No,
            },
            Request::Rows { fence, table, shard, from_batch } => match self.executor(fence) {
                Some(executor) => executor.rows_of(table, shard, from_batch).await.map_or(Reply::No, Reply::Rows),
                None => Reply::No,
            },
            Request::LocalStore(baton_store::Request::Put(..)) if self.fleet.is_draining() => {
                Reply::LocalStore(baton_store::Reply::Failed("it is being drained".into()))
            }
            Request::LocalStore(request) => Reply::LocalStore(self.local_store.handle(request).await),
        }
    }

    fn alive(&self) -> Reply {
        let draining = self.fleet.is_draining();
        let idle = self.fleet.has_retired() && self.executors.lock().is_empty() && self.local_store.is_empty();
        Reply::Alive {
            draining,
            idle,
            partial_partitions: self.partial_partitions.names(),
            outages: self.outages.roots(),
        }
    }

    fn executor(&self, fence: Fence) -> Option<Arc<Executor>> {
        self.executors.lock().get(&fence).cloned()
    }
}
