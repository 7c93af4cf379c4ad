//! Loop End in a client's process. A **turn** is the wait between a saved iteration and the client's answer to it, which has the
//! next version of the tables with `next: {client: ...}`.
//!
//! An answer is added to the run's record by a compare-and-swap, and only for its newest saved version. So each iteration has one
//! at most. No epoch opens the next version before that write is confirmed. See journal/loop-end-in-the-client.md.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Version,
    checkpoint::FileName,
    experiments::GivenRows,
    pause::Condition,
    reasons::{Code, Reason},
    record::RunRecord,
    stored::{Never, Stored},
    view::RunStatus,
};

/// A record has no more answers than these. Older ones move to a file.
pub const MAX_RECENT_ANSWERS: usize = 32;

/// A run's answers. They have no gap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers {
    /// A file with the [`Answers`] that came before these. It has the version of the newest rows among them.
    pub earlier: Option<FileName>,
    /// The oldest first. There is one, unless the run has none at all.
    pub recent: Vec<RecordedAnswer>,
}

/// The answer that counts for one iteration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedAnswer {
    /// That iteration. The rows are for the version after it.
    pub iteration: Version,
    /// See [`OpenTurn::digest`].
    pub asked: Digest,
    /// That of its [`AnsweredRows`].
    pub rows: Digest,
}

/// Each of the client's state tables by its position, as an Arrow IPC stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnsweredRows(pub Vec<(usize, Bytes)>);

impl Stored for Answers {
    type Format8 = Never;
}

impl Stored for AnsweredRows {
    type Format8 = Never;
}

/// A run, and what it asks of a client just now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NextTurn {
    /// The run.
    pub status: RunStatus,
    /// Set if its newest saved version has no answer, and needs one.
    pub turn: Option<OpenTurn>,
}

/// What a client is asked. The rows are read as any others of that version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTurn {
    /// The run's newest saved version.
    pub iteration: Version,
    /// Stands for the run, and for every row of it up to that version.
    pub digest: Digest,
    /// The state tables that the answer must have, each with the sinks that it is made from.
    pub tables: BTreeMap<String, Vec<String>>,
}

/// A request to take rows as the answer to an [`OpenTurn`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TurnAnswer {
    /// The turn's.
    pub iteration: Version,
    /// The turn's.
    pub digest: Digest,
    /// All rows of each of its tables.
    pub state: BTreeMap<String, GivenRows>,
}

/// The reply to a [`TurnAnswer`]. The iteration has a durable answer by then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answered {
    /// Whether that has these rows. If not, another came first.
    pub taken: bool,
}

impl RecordedAnswer {
    /// The file of its rows. It stays for as long as the run can go back to its iteration.
    pub fn file(&self) -> FileName {
        FileName::kept_until(self.iteration + 1, self.rows)
    }
}

impl AnsweredRows {
    /// Puts them into a version of the state.
    pub fn apply(self, state: &mut [Bytes]) {
        self.0.into_iter().for_each(|(table, rows)| state[table] = rows);
    }
}

impl Answers {
    /// The newest iteration that has one, or 0.
    pub fn newest(&self) -> Version {
        self.recent.last().map_or(0, |answer| answer.iteration)
    }
}

impl RunRecord {
    /// The iteration that waits for an answer, with its [digest](OpenTurn::digest), given that the workflow has a client.
    pub fn open_turn(&self) -> Option<(Version, Digest)> {
        let saved = self.saved.filter(|saved| self.answers.newest() < saved.head.version)?;
        (self.is_listed() && !self.phase.has_ended())
            .then(|| (saved.head.version, self.facts.submission.then(saved.history)))
    }

    /// Takes these answers, which are its own and one more.
    pub fn take_answers(&mut self, answers: Answers) {
        self.answers = answers;
        if self.pause == Some(Condition::Answer) {
            self.lift_pause();
        }
        self.reason.take_if(|reason| reason.code == Code::AwaitingClient);
    }

    /// Ends the epoch, so that another run can have its memory until this iteration has an answer.
    pub fn pause_for_answer(&mut self, iteration: Version) {
        if self.answers.newest() < iteration {
            self.pause_until(Condition::Answer, awaiting_client(iteration, "; other runs have its memory meanwhile"));
        } else {
            self.go_back_to_queue();
        }
    }
}

/// The reason of a run that waits for an answer.
pub fn awaiting_client(iteration: Version, more: &str) -> Reason {
    Reason::new(Code::AwaitingClient, format!("waiting for a client to answer iteration {iteration}{more}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        record::{Saved, tests::led_under},
        view::Phase,
    };

    #[test]
    fn a_pause_for_an_answer_ends_whichever_of_the_two_is_written_first() {
        let mut waiting = led_under(7);
        waiting.commit(Saved { head: FileName::kept_until(3, Digest(1)), history: Digest(2) });
        let (iteration, asked) = waiting.open_turn().unwrap();
        let answers = Answers { earlier: None, recent: vec![RecordedAnswer { iteration, asked, rows: Digest(3) }] };
        let (mut early, mut late) = (waiting.clone(), waiting.clone());
        early.take_answers(answers.clone());
        early.pause_for_answer(iteration);
        late.pause_for_answer(iteration);
        assert_eq!((late.phase, late.may_go_on(&[])), (Phase::Paused, false));
        late.take_answers(answers);
        for record in [early, late] {
            assert_eq!((record.phase, &record.pause, record.open_turn()), (Phase::Queued, &None, None));
            assert!(!record.has_gist_of(&waiting));
        }
    }
}
