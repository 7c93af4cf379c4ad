//! Why a run waits or has failed: a code for programs, Baton itself among them, and words for people.

mod table;

use std::{fmt, ops::Deref};

use serde::{Deserialize, Serialize};
pub use table::{Code, Entry, MANUAL};

use crate::{
    halt::Halt,
    pause::Condition,
    record::RunRecord,
    text::LongText,
    view::{Phase, Refusal, RunStatus},
};

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredReason")]
pub struct Reason {
    /// What kind it is.
    pub code: Code,
    text: LongText,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum StoredReason {
    Coded {
        code: Code,
        text: LongText,
    },
    /// Before release 0.2.0.
    Words(LongText),
}

impl From<StoredReason> for Reason {
    fn from(stored: StoredReason) -> Self {
        match stored {
            StoredReason::Coded { code, text } => Self { code, text },
            StoredReason::Words(text) => Self { code: Code::Other, text },
        }
    }
}

impl Reason {
    /// The `text` names the workers, files or steps concerned, and never quotes the run's data.
    pub fn new(code: Code, text: impl fmt::Display) -> Self {
        Self { code, text: text.to_string().into() }
    }

    /// This reason, and after it a lesser one, if there is any.
    pub fn and(self, lesser: Option<Self>) -> Self {
        lesser.map(|lesser| Self::new(self.code, format_args!("{self}; {lesser}"))).unwrap_or(self)
    }
}

impl Deref for Reason {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.text.fmt(f)
    }
}

/// What keeps a run from going on also keeps a request about it from being answered.
impl From<Reason> for Refusal {
    fn from(reason: Reason) -> Self {
        Self::Unavailable(reason.to_string())
    }
}

impl RunStatus {
    /// Replaces its reason.
    pub fn explain(&mut self, reason: &Reason) {
        (self.reason, self.reason_code) = (Some(reason.to_string()), Some(reason.code));
    }

    /// Shows it as paused.
    pub fn pause_for(&mut self, reason: &Reason) {
        self.phase = Phase::Paused;
        self.explain(reason);
    }
}

impl RunRecord {
    /// The code of one of its reasons. For one that was stored without, the rest of the record tells it.
    pub(crate) fn code_of(&self, reason: &Reason) -> Code {
        match (&self.halt, &self.pause) {
            _ if reason.code != Code::Other => reason.code,
            _ if self.phase == Phase::Failed => Code::Failed,
            _ if self.phase.has_ended() => Code::Recovered,
            (Some(Halt::Quarantine(_)), _) => Code::CrashesWorkers,
            (Some(Halt::OverQuota(_)), _) => Code::OverQuota,
            _ if self.held => Code::PausedByUser,
            _ if self.replay_error.is_some() => Code::VersionsOutOfReach,
            (_, Some(Condition::Room(_))) => Code::TooLittleRoom,
            (_, Some(Condition::Batch { .. })) => Code::AwaitingBatch,
            (_, Some(Condition::Answer)) => Code::AwaitingClient,
            (_, Some(Condition::Input)) => Code::InputMissing,
            (_, Some(Condition::Halted)) => Code::Halted,
            (_, Some(Condition::Copy)) => Code::VersionsOutOfReach,
            (_, Some(Condition::Vote { .. })) => Code::InputUnconfirmed,
            // Whatever else it waited for, this is what it will pause for.
            (_, None) => Code::OtherRelease,
        }
    }
}

#[test]
fn a_reason_of_an_earlier_or_a_later_release_opens() {
    let own = Reason::new(Code::TooFewDisks, "words");
    let stored =
        [r#"{"code":"too_few_disks","text":"words"}"#, r#""words""#, r#"{"code":"new","text":"words","more":1}"#];
    assert_eq!(serde_json::to_string(&own).unwrap(), stored[0]);
    for (json, code) in stored.into_iter().zip([own.code, Code::Other, Code::Other]) {
        let value: serde_json::Value = serde_json::from_str(json).unwrap();
        assert_eq!(serde_json::from_str::<Reason>(json).unwrap(), Reason::new(code, "words"));
        assert_eq!(crate::message::decode(&crate::message::encode(&[], &value)), Ok(Reason::new(code, "words")));
    }
}
