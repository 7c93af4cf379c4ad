//! The stable code of a run's reason.
//!
//! Only the reason's text is stored and sent, and the code is looked up when a status is written as JSON. So the two
//! cannot disagree, and the records of earlier releases have codes too.

mod table;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
pub use table::KINDS;

use crate::view::{Phase, RunStatus};

/// The reasons that call for the same action.
pub struct Kind {
    /// What programs know it by.
    pub code: &'static str,
    /// How its reasons begin, with `…` for any text.
    pub wordings: &'static [&'static str],
    /// What to do, in Markdown.
    pub advice: &'static str,
}

impl RunStatus {
    /// The code of its reason, if it has one.
    pub fn reason_code(&self) -> Option<&'static str> {
        let reason = self.reason.as_deref()?;
        Some(if self.phase == Phase::Failed { "failed" } else { code_of(reason) })
    }
}

/// A reason may go on with another, so the wording that begins it counts, and of several the longest.
fn code_of(reason: &str) -> &'static str {
    let wordings = KINDS.iter().flat_map(|kind| kind.wordings.iter().map(|wording| (*wording, kind.code)));
    let fitting = wordings.filter(|(wording, _)| fits(wording, reason));
    fitting.max_by_key(|(wording, _)| (!wording.starts_with('…'), wording.len())).map_or("other", |(_, code)| code)
}

fn fits(wording: &str, reason: &str) -> bool {
    let mut parts = wording.split('…');
    let rest = parts.next().and_then(|first| reason.strip_prefix(first));
    rest.and_then(|rest| parts.try_fold(rest, |rest, part| Some(rest.split_once(part)?.1))).is_some()
}

impl Serialize for RunStatus {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct WithCode<'a> {
            #[serde(flatten, with = "RunStatus")]
            status: &'a RunStatus,
            reason_code: Option<&'static str>,
        }
        match serializer.is_human_readable() {
            true => WithCode { status: self, reason_code: self.reason_code() }.serialize(serializer),
            false => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for RunStatus {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::deserialize(deserializer)
    }
}

#[test]
fn the_first_and_most_exact_wording_gives_the_code() {
    assert_eq!(code_of("too few workers: only one is in reach"), "too_few_workers");
    assert_eq!(code_of("too few workers confirm what is in `days/3`"), "input_unconfirmed");
    assert_eq!(code_of("w1 is left out, as its disk does not answer"), "disk_stalled");
    assert_eq!(code_of("retrying: w2 was lost; w1 is left out, as its disk does not answer"), "retrying");
    assert_eq!(code_of("number 3 in the queue: it needs memory"), "queued");
    assert_eq!(code_of("number 3 of a later release"), "other");
}
