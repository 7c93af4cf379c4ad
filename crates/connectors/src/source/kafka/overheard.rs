//! What a producer or a group's reader tells only through its callbacks. Its log may quote secrets, and goes no further.

use std::{
    collections::BTreeSet,
    sync::{Mutex, MutexGuard},
};

use rdkafka::{
    ClientContext,
    config::RDKafkaLogLevel,
    consumer::ConsumerContext,
    error::{KafkaError, RDKafkaErrorCode as Code},
    message::DeliveryResult,
    producer::ProducerContext,
};

use super::native::code_of;

/// It is up to date once the client's events have been polled.
#[derive(Default)]
pub(super) struct Overheard(Mutex<Notes>);

#[derive(Default)]
pub(super) struct Notes {
    /// The first failure that the library does not, or should not, get over by itself.
    pub failure: Option<Code>,
    /// With `debug=protocol`: the broker that has last answered a transaction's offset.
    pub offset_taker: Option<i32>,
    /// With the same: the requests to end a transaction that have got no answer.
    pub unanswered_ends: i64,
    /// With `debug=cgrp`: every broker that has been taken for the group's coordinator.
    pub coordinators: BTreeSet<i32>,
}

impl Overheard {
    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("nothing panics with it")
    }
}

impl ConsumerContext for Overheard {}

impl ClientContext for Overheard {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, line: &str) {
        let mut notes = self.notes();
        let id_after = |text: &str, mark| text.rsplit_once(mark)?.1.parse().ok().filter(|&id| id >= 0);
        match facility {
            "CGRPCOORD" => notes.coordinators.extend(id_after(line, " -> ")),
            "SEND" if line.contains(": Sent EndTxnRequest") => notes.unanswered_ends += 1,
            "RECV" if line.contains(": Received EndTxnResponse") => notes.unanswered_ends -= 1,
            "RECV" if let Some((broker, _)) = line.split_once(": Received TxnOffsetCommitResponse") => {
                notes.offset_taker = id_after(broker, "/");
            }
            _ => {}
        }
    }

    fn error(&self, error: KafkaError, _: &str) {
        if let refusal @ (Code::Authentication | Code::SSL) = code_of(error) {
            self.notes().failure.get_or_insert(refusal);
        }
    }
}

impl ProducerContext for Overheard {
    type DeliveryOpaque = ();

    fn delivery(&self, outcome: &DeliveryResult<'_>, (): ()) {
        // The others are purged because of the one that has the cause.
        let code = outcome.as_ref().err().map(|(error, _)| code_of(error.clone()));
        if let Some(code) = code.filter(|code| !matches!(code, Code::PurgeQueue | Code::PurgeInflight)) {
            self.notes().failure.get_or_insert(code);
        }
    }
}
