//! Tells a leader that holds records back from one that is gone.
//!
//! Under a quota a fetch may bring nothing for minutes, while other readers have their turn, and so it may behind an open
//! transaction. To give up then would undo all that has been read. So the leader is asked, on the fetches' own connection.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use baton_sandbox::Supervisor;
use rdkafka::error::RDKafkaErrorCode as Code;

use super::{connection::Client, native::Probe};

/// A broker mutes a connection that is over its quota, by default for up to 11 s. A probe can wait that out twice, as a second
/// fetch is ahead of it.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// It is soon, as a reader learns by it that its leader has been replaced.
const FIRST_PROBE: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Watches over the wait for one partition's records.
pub(super) struct Silence {
    probe: Probe,
    /// That of the last check.
    position: Option<i64>,
    heard_at: Instant,
    probe_at: Instant,
}

impl Silence {
    pub fn new(client: &Arc<Client>, partition: usize) -> Result<Self, Code> {
        let now = Instant::now();
        Ok(Self { probe: Probe::new(client, partition)?, position: None, heard_at: now, probe_at: now })
    }

    /// For a reader that is at `position`, and waits for the offsets before `end`. It fails once the reader has long stood
    /// still, and no leader has said meanwhile that it has those.
    pub fn check(&mut self, position: i64, end: i64) -> Result<(), Code> {
        Supervisor::checkpoint();
        let now = Instant::now();
        if self.position.replace(position) != Some(position) {
            (self.heard_at, self.probe_at) = (now, now + FIRST_PROBE);
        } else if now >= self.probe_at {
            if self.probe.greatest_end() >= Some(end) {
                self.heard_at = now;
            }
            self.probe_at = now + PROBE_INTERVAL;
            self.probe.ask()?;
        }
        if now - self.heard_at > LONGEST_SILENCE { Err(Code::OperationTimedOut) } else { Ok(()) }
    }
}
