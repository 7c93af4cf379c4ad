//! One epoch, as the lead sees it: it starts the crew from the last checkpoint, runs Loop End and the saver, and
//! watches for whatever ends the epoch.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use baton_protocol::{
    Rank,
    checkpoint::{FileName, Head},
    copies::Member,
    record::RunRecord,
};
use futures::future::{join, try_join_all};
use tokio::time::{Instant, sleep};

use super::{
    LoopEnd,
    crew::{Gathered, Shortage, Strikes},
    pace, preparation, probation, replan,
    replay::{Replay, checkpoint_of},
    roll_call,
    saver::Saver,
    scale_out::{self, PreparationTime},
    sharding,
    tenure::{Deposed, Tenure},
};
use crate::{
    message::{Body, Holdings, Request, Setback, Start},
    quarantine::Custody,
    share::Share,
    submission::Submission,
};

const BEAT_GAP: Duration = Duration::from_millis(250);
/// The record is written this often even if nothing is saved. That shows the lead alive, and shows it a pause or a
/// cancel.
const RENEWAL_GAP: Duration = Duration::from_millis(400);
/// How often a lost file is looked for again.
const REVIEW_GAP: Duration = Duration::from_secs(1);

pub(super) enum Outcome {
    /// The run has ended, or is no longer this worker's to lead.
    Done,
    /// What this worker of the crew has reported.
    Setback(Rank, Setback),
}

impl From<Deposed> for Outcome {
    fn from(_: Deposed) -> Self {
        Self::Done
    }
}

struct Leading<'a> {
    tenure: &'a Tenure,
    submission: &'a Submission,
    crew: &'a [Member],
    rank: Rank,
    loop_end: Arc<LoopEnd>,
    custody: Custody,
}

pub(super) async fn run(
    tenure: &Tenure,
    submission: &Submission,
    gathered: &Gathered,
    strikes: &Strikes,
    preparation: &PreparationTime,
    custody: Custody,
) -> Outcome {
    let Gathered { ref crew, needs_another_lead, .. } = *gathered;
    let rank = crew.iter().position(|member| member.name == tenure.node.config.name).expect("the lead is in its crew");
    if needs_another_lead {
        return Outcome::Setback(rank, Setback::Unreadable("the data root does not answer".into()));
    }
    let tracks_errors = tenure.record().tracks_errors || tenure.node.config.tuning.always_tracks_errors;
    let loop_end = Arc::new(LoopEnd::new(crew.len(), tracks_errors));
    let leading = Leading { tenure, submission, crew, rank, loop_end, custody };
    *leading.loop_end.shortage.lock() = gathered.left_out.clone().map(Shortage::LeftOut);
    let beats = try_join_all(leading.called().into_iter().map(|other| leading.beat(other)).collect::<Vec<_>>());
    let outcome = tokio::select! {
        biased;
        Err(outcome) = leading.work(gathered, strikes, preparation) => outcome,
        (reporter, setback) = leading.loop_end.setback() => Outcome::Setback(reporter, setback),
        Err(setback) = beats => Outcome::Setback(rank, setback),
        Err(outcome) = leading.renew() => outcome,
        outcome = leading.yield_seat() => outcome,
    };
    let share = tenure.node.shares.lock().get(&tenure.fence).cloned();
    if let Some(share) = share {
        leading.called().into_iter().for_each(|other| share.send(other, Body::Stop));
        share.leave();
    }
    outcome
}

impl Leading<'_> {
    async fn work(
        &self,
        gathered: &Gathered,
        strikes: &Strikes,
        preparation: &PreparationTime,
    ) -> Result<Infallible, Outcome> {
        let (node, record) = (&self.tenure.node, self.tenure.record());
        let (head, replay) = match checkpoint_of(node, &record).await {
            Ok(head) => (head, None),
            Err(missing) => (Head::default(), record.saved.map(|saved| Replay { saved, missing })),
        };
        let lost = replay.as_ref().map(|replay| replay.missing.file);
        if lost != record.missing {
            self.tenure.write(|record| record.missing = lost).await?;
        }
        if lost.is_none() && record.is_stopped() {
            self.tenure.write(|record| record.lead = None).await?;
            return Err(Outcome::Done);
        }

        let mut sizing = sharding::sizing(node, &record.layout, self.crew);
        sizing.all_rule_columns = record.all_rule_columns;
        sizing.tracks_errors = self.loop_end.tracks_errors;
        let start = Start {
            run: record.run.clone(),
            custody: self.custody.clone(),
            epoch: record.epoch,
            fence: self.tenure.fence,
            crew: self.crew.to_vec(),
            lead: self.rank,
            definition: self.submission.definition.clone(),
            demand: self.submission.demand.clone(),
            sizing,
            revision: replan::revision(&record),
            is_tight: sharding::overflow(node, self.submission, self.crew) > 0,
            may_be_slow: record.may_be_slow,
            capacities: record.layout.capacities(&record.workers),
            parts_each: sharding::parts_each(node, self.submission, self.crew),
            owners: record.layout.owners(&record.workers),
            tuning: node.config.tuning.within(node.config.memory_bytes),
            first: head.version + 1,
        };
        let (share, holdings) = self.start_crew(start).await?;
        let (common, own) = preparation::share_out(&share, self.submission, &holdings, &head);
        // What is computed again stops at the saved version, where it must match what clients may have seen.
        let stop_after = replay.as_ref().map(|replay| replay.saved.head.version);
        self.loop_end.begin(&share, &head, common, own);
        let more_workers =
            scale_out::look_for_workers(self.tenure, &self.loop_end, self.submission, gathered, strikes, preparation);
        let is_on_probation = record.suspicion.probation.is_some();
        tokio::select! {
            biased;
            ended = Saver::new(self.tenure, &self.loop_end, head, replay.as_ref()).run() => ended?,
            never = self.loop_end.run(&share, self.submission, stop_after) => match never {},
            reviewed = self.review(lost) => reviewed?,
            served = probation::serve(self.tenure), if is_on_probation => served?,
            () = more_workers, if !is_on_probation => {}
            moved = pace::even_out(self.tenure, &self.loop_end, &share.start), if lost.is_none() => moved?,
            planned = replan::improve(self.tenure, &self.loop_end, &share), if lost.is_none() => planned?,
        }
        let is_still_led = self.tenure.record().is_led_under(self.tenure.fence);
        Err(if is_still_led { Outcome::Setback(self.rank, Setback::Regroup) } else { Outcome::Done })
    }

    /// No frame may be sent until every worker is ready to receive it.
    async fn start_crew(&self, start: Start) -> Result<(Arc<Share>, Vec<Holdings>), Outcome> {
        let node = &self.tenure.node;
        let request = Request::Start(Box::new(start.clone()));
        let start_other = |other| roll_call::start(node, self.crew, self.rank, other, &request);
        let others: Vec<_> = self.called().into_iter().map(start_other).collect();
        let (joined, share) = join(try_join_all(others), Share::join(node, start, Some(self.loop_end.clone()))).await;
        let share = share.map_err(|cause| Outcome::Setback(self.rank, Setback::Local(cause)))?;
        let joined = joined.map_err(|(reporter, setback)| Outcome::Setback(reporter, setback))?;
        let mut holdings = BTreeMap::from_iter(joined.into_iter().flatten());
        holdings.insert(self.rank, share.holdings());
        assert!(holdings.keys().copied().eq(0..self.crew.len()), "the hubs answer for the whole crew");
        Ok((share, holdings.into_values().collect()))
    }

    fn called(&self) -> Vec<Rank> {
        roll_call::called_by_lead(&self.tenure.node.config.tuning, self.crew.len(), self.rank)
    }

    async fn beat(&self, rank: Rank) -> Result<Infallible, Setback> {
        loop {
            sleep(BEAT_GAP).await;
            roll_call::beat(&self.tenure.node, self.crew, rank, self.tenure.fence, self.loop_end.has_begun()).await?;
        }
    }

    async fn renew(&self) -> Result<Infallible, Outcome> {
        let node = &self.tenure.node;
        let (began, before) = (Instant::now(), self.tenure.record().saved_version());
        loop {
            let record = self.tenure.record();
            let (sequence, saved) = (record.sequence, record.saved_version());
            let (done, left) = (saved.saturating_sub(before), record.facts.iterations.saturating_sub(saved));
            self.tenure.seat.note_progress(began.elapsed(), done, left, node.config.tuning.admission.turn);
            sleep(RENEWAL_GAP).await;
            // The lead's share ends itself if its link to itself breaks, and is ended by a newer epoch.
            let has_left = self.loop_end.has_begun() && !node.shares.lock().contains_key(&self.tenure.fence);
            if has_left || node.fleet.is_draining() {
                return Err(Outcome::Setback(self.rank, Setback::Regroup));
            }
            if self.tenure.record().sequence == sequence {
                self.tenure.write(|record| self.loop_end.report(record)).await?;
            }
        }
    }

    /// Sends the run back to the queue when the usher asks, but only once this epoch has been of some use.
    async fn yield_seat(&self) -> Outcome {
        let before = self.tenure.record().saved_version();
        loop {
            self.tenure.seat.told_to_yield().await;
            let record = self.tenure.record();
            if record.saved_version() > before && record.missing.is_none() {
                if self.tenure.write(RunRecord::go_back_to_queue).await.is_ok() {
                    tracing::info!(run = record.run.id, "the run has had its turn, and goes back to the queue");
                }
                super::consider(&self.tenure.node, &record.run.id);
                return Outcome::Done;
            }
            sleep(REVIEW_GAP).await;
        }
    }

    /// Returns when a file of the checkpoint has gone missing, or has been found again.
    async fn review(&self, lost: Option<FileName>) -> Result<(), Deposed> {
        let node = &self.tenure.node;
        loop {
            sleep(REVIEW_GAP).await;
            let record = self.tenure.record();
            if record.missing.is_some() {
                let is_whole = checkpoint_of(node, &record).await.is_ok();
                if is_whole {
                    self.tenure.write(|record| record.missing = None).await?;
                }
                if is_whole == lost.is_some() {
                    return Ok(());
                }
            }
        }
    }
}
