//! Takes the library's log and its errors, which may quote secrets and so go no further.
//!
//! A broker that expects another `security.protocol` just hangs up. That has no code of its own, and only the log tells it from
//! a broker that is down.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rdkafka::{ClientContext, config::RDKafkaLogLevel, consumer::ConsumerContext, error::KafkaError};

/// Another of the connection's brokers has so long to answer.
const GRACE: Duration = Duration::from_secs(2);
/// The library's word for a connection that the other side has closed. It tells them apart by that too.
const SIGN: &str = "Disconnected";

#[derive(Default)]
pub(super) struct Listener {
    first_hung_up_at: OnceLock<Instant>,
    has_answer: AtomicBool,
}

impl Listener {
    pub fn note_answer(&self) {
        self.has_answer.store(true, Relaxed);
    }

    /// Whether the brokers do that, and have never answered this client.
    pub fn is_hung_up_on(&self) -> bool {
        !self.has_answer.load(Relaxed) && self.first_hung_up_at.get().is_some_and(|at| at.elapsed() > GRACE)
    }
}

impl ClientContext for Listener {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        if facility == "FAIL" && message.contains(SIGN) {
            self.first_hung_up_at.get_or_init(Instant::now);
        }
    }

    fn error(&self, _: KafkaError, _: &str) {}
}

impl ConsumerContext for Listener {}
