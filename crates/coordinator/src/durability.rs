//! Commits a checkpoint only on fresh evidence that all its files are on two machines, inherited ones too.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use baton_protocol::{
    Version,
    checkpoint::{FileName, Head, Segment, VersionOutput},
    reasons::{Code, Reason},
    record::RunRecord,
};
use baton_store::{Evidence, Missing, Unproven};
use tokio::time::{Instant, sleep};

use crate::{
    lease::{Deposed, Lease},
    loop_end::LoopEnd,
};

const RETRY: Duration = Duration::from_millis(500);
/// A write may wait for the catalog for any time, and answers that are older than this are asked for again. The limit
/// doubles each time, so that a slow cluster still commits.
const FRESH_FOR: Duration = Duration::from_secs(2);

pub(crate) struct Durability<'a> {
    lease: &'a Lease,
    loop_end: &'a LoopEnd,
    evidence: Evidence,
    /// The files of large sinks, which the head does not name itself.
    sink_files: BTreeSet<FileName>,
    /// The segments of earlier epochs whose sinks' files are not among those yet.
    unread: Vec<Segment>,
}

impl<'a> Durability<'a> {
    /// For an epoch that goes on from `head`.
    pub fn new(lease: &'a Lease, loop_end: &'a LoopEnd, head: &Head) -> Self {
        let evidence = Evidence::new(lease.service.store.clone(), lease.run.clone());
        let unread = head.segments.iter().filter(|segment| segment.has_sink_files).cloned().collect();
        Self { lease, loop_end, evidence, sink_files: BTreeSet::new(), unread }
    }

    /// Every later checkpoint has this version.
    pub fn add(&mut self, output: &VersionOutput) {
        self.sink_files.extend(output.files());
    }

    /// No later checkpoint has the versions up to this one.
    pub fn forget_through(&mut self, version: Version) {
        self.sink_files.retain(|file| file.version > version);
        self.unread.retain(|segment| segment.last > version);
    }

    /// Makes the `change` that commits `head`, whose own file is `name`; or gives a file of which no copy is in reach.
    pub async fn commit(
        &mut self,
        (name, head): (FileName, &Head),
        change: impl Fn(&mut RunRecord),
    ) -> Result<Result<(), Missing>, Deposed> {
        let (mut fresh_for, is_fresh) = (FRESH_FOR, AtomicBool::new(false));
        while !is_fresh.load(Relaxed) {
            let asked_at = match self.prove(name, head).await {
                Ok(asked_at) => asked_at,
                Err(missing) => return Ok(Err(missing)),
            };
            let change_if_fresh = |record: &mut RunRecord| {
                is_fresh.store(asked_at.elapsed() < fresh_for, Relaxed);
                if is_fresh.load(Relaxed) {
                    change(record);
                }
            };
            self.lease.write(change_if_fresh).await?;
            fresh_for *= 2;
        }
        Ok(Ok(()))
    }

    /// Gives when the holders were asked. Full disks or too few machines pause the run, for as long as they last.
    async fn prove(&mut self, name: FileName, head: &Head) -> Result<Instant, Missing> {
        let (service, run) = (&self.lease.service, &self.lease.run);
        while let Some(segment) = self.unread.pop() {
            let outputs: Vec<VersionOutput> = service.store.load(run, &segment.files).await?;
            outputs.iter().for_each(|output| self.add(output));
        }
        let mut files = head.files();
        files.extend(self.sink_files.iter().chain([&name]));
        let mut missed_at = None;
        loop {
            let asked_at = Instant::now();
            let obstacle = match self.evidence.gather(&files).await {
                Ok(()) => None,
                Err(Unproven::NotDurable(error)) => Some(error.reason()),
                Err(Unproven::Missing(missing))
                    if missing.is_worth_awaiting(*missed_at.get_or_insert_with(Instant::now)) =>
                {
                    Some(Reason::new(
                        Code::DiskStalled,
                        format!("a saved file is on a disk that does not answer ({missing})"),
                    ))
                }
                Err(Unproven::Missing(missing)) => return Err(missing),
            };
            self.loop_end.note_obstacle(None, obstacle.clone());
            if obstacle.is_none() {
                return Ok(asked_at);
            }
            sleep(RETRY).await;
            let _ = service.fleet.refresh().await;
        }
    }
}
