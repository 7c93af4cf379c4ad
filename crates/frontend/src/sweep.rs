//! Accepting one run for each combination of some parameters' values.
//!
//! A sweep is one [order](baton_protocol::orders). Its inputs are pinned for all its runs, and stored with the first before that
//! starts. Every other run, of whichever copy of the request, takes them from a run that exists.

use std::sync::Arc;

use baton_cluster::Entry;
use baton_protocol::{
    Digest,
    experiments::{Sweep, SweptRun},
    orders::Quote,
    params::Params,
    record::RunRecord,
    view::{Refusal, Submit},
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Worker,
    forks::{Descent, Kinship, LoadedRun, Shape},
    runs::check_owner,
    unavailable,
};

const RUNS_AT_ONCE: usize = 4;

/// One copy of the request.
struct Sweeping<'a> {
    worker: &'a Worker,
    sweep: &'a Sweep,
    quote: Quote,
    confined_to: Option<&'a str>,
}

/// One of its runs, as the catalog had it when the request came.
struct Member {
    /// With every parameter, so that none is inherited.
    request: Submit,
    digest: Digest,
    entry: Entry,
}

/// One of its runs that exists, and the [number of its pins](baton_submission::Inheritance::sweep).
type Pins<'a> = (&'a RunRecord, Option<u64>);

impl Worker {
    /// Returns once every run is durable. None begins unless all pass their checks, and a repeated request adds those that
    /// are lacking. The `quote` counts the orders of all the runs that had their ids before. `confined_to` is as in
    /// [`crate::Terms::owner`].
    pub async fn sweep(&self, sweep: Sweep, quote: Quote, confined_to: Option<&str>) -> Result<Vec<SweptRun>, Refusal> {
        let sweeping = Sweeping { worker: self, sweep: &sweep, quote, confined_to };
        loop {
            let members = sweeping.members().await?;
            if sweeping.complete(&members).await? {
                return Ok(members
                    .into_iter()
                    .map(|it| SweptRun { id: it.request.id, params: it.request.params })
                    .collect());
            }
        }
    }
}

impl Sweeping<'_> {
    async fn members(&self) -> Result<Vec<Member>, Refusal> {
        let (parts, mut members) = (&self.worker.parts, Vec::new());
        for request in self.sweep.submissions()? {
            let plain = self.worker.while_it_fits(parts.plans.with_plain_settings(request)).await??;
            // A run that delivers is not the same as one that does not.
            let digest = if self.sweep.deliver { plain.digest() } else { plain.digest().then(Digest(0)) };
            let entry = parts.registry.get(&plain.id).await.map_err(unavailable)?;
            members.push(Member {
                request: Submit { params: parts.plans.params_of(&plain).await?, ..plain },
                digest,
                entry,
            });
        }
        Ok(members)
    }

    /// Enters the runs that are lacking. Gives false, and has entered none, if another copy of the request has stored its pins first.
    async fn complete(&self, members: &[Member]) -> Result<bool, Refusal> {
        let &Self { worker, sweep, quote, .. } = self;
        let (mut first, mut lacking, mut deleted, mut orders) = (None::<Pins>, Vec::new(), None, 0);
        for member in members {
            let entry = &member.entry;
            orders += entry.live().map_or(entry.orders(), |record| record.first_order.saturating_sub(1));
            if let Some(record) = entry.live() {
                self.check_member(member, record, first).await?;
                if first.is_none() {
                    first = Some((record, self.pins_of(record).await?));
                }
            } else if entry.record.as_ref().is_some_and(|tombstone| quote.is_carried_out(tombstone)) {
                deleted = Some(member);
            } else {
                lacking.push(member);
            }
        }
        // If all the runs that this order has begun are deleted, so are its pins.
        if !lacking.is_empty() && (first.is_some() || deleted.is_none()) {
            quote.check(&sweep.id, orders)?;
            if !self.enter(first, &lacking).await? {
                return Ok(false);
            }
        }
        match deleted {
            Some(member) => worker.check_free(&member.entry, &member.request.id, quote).await.map(|()| true),
            None => Ok(true),
        }
    }

    /// Enters the `lacking` runs, with the pins of one that `exists`, if any does.
    async fn enter(&self, exists: Option<Pins<'_>>, lacking: &[&Member]) -> Result<bool, Refusal> {
        let (&Self { worker, sweep, quote, .. }, is_new) = (self, exists.is_none());
        let common = match exists {
            Some((record, _)) if record.is_of_other_edition() => {
                return Err(Refusal::Invalid(
                    "another release of Baton has begun this sweep; choose another id".into(),
                ));
            }
            Some((record, _)) => worker.load_run(&record.run.id, &mut Some(record.status().uid)).await?,
            None => self.pin(lacking).await?,
        };
        let (pins, fleet) = (common.submission.inheritance.sweep, &worker.parts.fleet);
        let descent = Descent { kinship: Kinship::Sibling, base: 0, refresh: Vec::new() };
        let checks =
            Vec::from_iter(lacking.iter().map(|it| worker.conceive(&common, it.request.clone(), descent.clone())));
        let checked: Vec<_> = stream::iter(checks).buffered(RUNS_AT_ONCE).try_collect().await?;
        for (position, (member, mut child)) in lacking.iter().zip(checked).enumerate() {
            child.checked.1.destinations.retain(|_| sweep.deliver);
            if is_new && sweep.workers.is_none() {
                child.checked.0.share_fleet(lacking.len(), fleet.size(), fleet.me.table_bytes);
            }
            let (mut record, submission) = worker.inherit(&common, child, (&member.entry, quote)).await?;
            record.facts.request = member.digest;
            let record = worker.enter(member.entry.clone(), record, submission, quote).await?;
            if is_new && position == 0 && self.pins_of(&record).await? != pins {
                return Ok(false);
            }
            self.check_member(member, &record, Some((&common.record, pins))).await?;
        }
        Ok(true)
    }

    /// The first of `all` the runs, but with pins that cover what any of them reads. Each run prunes those for itself.
    async fn pin(&self, all: &[&Member]) -> Result<LoadedRun, Refusal> {
        let (worker, fleet, Member { request, digest, entry }) = (self.worker, &self.worker.parts.fleet, all[0]);
        let others: Vec<Params> = all[1..].iter().map(|member| member.request.params.clone()).collect();
        let (mut submission, mut summary, sources) = worker.check((request, &others), None).await?;
        submission.inheritance.sweep = Some(fleet.host.runtime.random());
        summary.destinations.retain(|_| self.sweep.deliver);
        let mut record = worker.draft(entry, request, self.quote, (&submission, summary, sources)).await?;
        record.facts.request = *digest;
        worker.copy_small_inputs(&mut submission, &record).await?;
        Ok(LoadedRun {
            shape: Shape::of(&*worker.graph_of(&submission).await?),
            record,
            submission: Arc::new(submission),
        })
    }

    /// Returns once the run that has the `member`'s id is durable, unless it is another, or has other pins than the `first`.
    async fn check_member(&self, member: &Member, record: &RunRecord, first: Option<Pins<'_>>) -> Result<(), Refusal> {
        self.worker.show_as_asked(record, member.digest).await.and(check_owner(record, self.confined_to))?;
        match first {
            Some((first, pins)) if self.pins_of(record).await? != pins => Err(Refusal::Invalid(format!(
                "the id {} is taken by a run whose inputs were not pinned together with those of {}; \
                 choose another id, or delete that run",
                record.run.id, first.run.id
            ))),
            _ => Ok(()),
        }
    }

    async fn pins_of(&self, record: &RunRecord) -> Result<Option<u64>, Refusal> {
        let submission = self.worker.parts.submissions.load(record).await?;
        Ok(submission.inheritance.sweep)
    }
}
