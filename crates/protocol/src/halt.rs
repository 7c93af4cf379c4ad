//! Pauses that the cluster imposes on a run to protect the others, and that only a person can end.

use serde::{Deserialize, Serialize};

use crate::{
    crashes::{CrashLog, RunTag, Suspicion, tag_of},
    quota::{Quota, Resource},
    reasons::{Code, Reason},
    record::RunRecord,
    text::LongText,
    view::Phase,
};

/// Why the cluster has stopped a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Halt {
    /// It [crashes](crate::crashes) workers, as these words say. Nothing at all is done for it, even if it has ended:
    /// it is neither delivered to a database nor computed again. Its owner may resume it.
    Quarantine(LongText),
    /// It has passed a [limit](crate::quota). Only an admin may resume it.
    OverQuota(Resource),
}

impl RunRecord {
    /// What stands for this run in a crash.
    pub fn tag(&self) -> RunTag {
        tag_of(&self.facts.submission.to_string())
    }

    /// Why it is quarantined, if it is.
    pub fn quarantine(&self) -> Option<&str> {
        if let Some(Halt::Quarantine(reason)) = &self.halt { Some(reason) } else { None }
    }

    /// Acts on any crash in `log` that is news: a suspect goes on probation, and a culprit into quarantine. Either
    /// loses its epoch. Gives whether the record has changed.
    pub fn review_crashes(&mut self, log: &CrashLog) -> bool {
        let Some(evidence) = log.against(self.tag()).filter(|_| !self.is_deleted()) else { return false };
        let newest = evidence.newest();
        let is_news = self.suspicion.newest_crash != Some(newest.id);
        if is_news {
            self.suspicion = Suspicion { newest_crash: Some(newest.id), probation: Some(newest.machine.clone()) };
            self.coordinator = None;
            if evidence.is_culprit {
                self.impose(
                    Halt::Quarantine(evidence.reason().into()),
                    Reason::new(Code::CrashesWorkers, evidence.reason()),
                );
            }
        }
        is_news
    }

    /// Pauses a run that is under way and has passed a limit.
    pub fn enforce(&mut self, quota: &Quota) {
        if let Some((resource, reason)) =
            self.usage.excess(quota).filter(|_| self.coordinator.is_some() && !self.is_stopped())
        {
            self.impose(Halt::OverQuota(resource), Reason::new(Code::OverQuota, reason));
        }
    }

    /// Whether only an admin may resume it.
    pub fn is_over_quota(&self) -> bool {
        matches!(self.halt, Some(Halt::OverQuota(_)))
    }

    /// Ends the halt, as part of a resume. Gives whether there was one.
    pub(crate) fn lift_halt(&mut self) -> bool {
        if let Some(Halt::OverQuota(resource)) = self.halt {
            self.usage.lifted.push(resource);
        }
        self.halt.take().is_some()
    }

    fn impose(&mut self, halt: Halt, reason: Reason) {
        (self.halt, self.coordinator) = (Some(halt), None);
        if !self.phase.has_ended() {
            (self.held, self.phase, self.reason) = (true, Phase::Paused, Some(reason));
        }
    }
}
