//! For how long a bucket has answered none of this process's requests.
//!
//! Each request has its deadlines, but holds a compute thread until then. So on a machine that is cut off from the store,
//! the reads of several runs would sit out theirs one after another. Once the silence is long, only one request at a time
//! goes on trying, and the others fail at once. This is a circuit breaker, and that request is its probe.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const BREAK_AFTER: Duration = Duration::from_secs(10);
/// A silence lasts through a gap between requests of up to this, which is more than any back-off.
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Silence(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    began: Option<Instant>,
    attempts: usize,
    /// When the last attempt ended, if that had no answer.
    failed_at: Option<Instant>,
}

impl State {
    fn length(&self) -> Option<Duration> {
        let lasts = self.attempts > 0 || self.failed_at.is_some_and(|at| at.elapsed() < LONGEST_GAP);
        self.began.filter(|_| lasts).map(|began| began.elapsed())
    }
}

impl Silence {
    pub fn length(&self) -> Duration {
        self.0.lock().length().unwrap_or_default()
    }

    /// None if the request is not to be sent.
    pub fn attempt(&self) -> Option<Attempt<'_>> {
        let mut state = self.0.lock();
        match state.length() {
            Some(length) if length >= BREAK_AFTER && state.attempts > 0 => return None,
            Some(_) => {}
            None => state.began = Some(Instant::now()),
        }
        state.attempts += 1;
        Some(Attempt(self))
    }
}

/// A request that is under way.
pub(super) struct Attempt<'a>(&'a Silence);

impl Attempt<'_> {
    /// Some bytes of its answer have come.
    pub fn hear(&self) {
        let mut state = self.0.0.lock();
        (state.began, state.failed_at) = (Some(Instant::now()), None);
    }

    pub fn fail(&self) {
        self.0.0.lock().failed_at = Some(Instant::now());
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.0.0.lock().attempts -= 1;
    }
}

#[test]
fn after_a_long_silence_one_request_tries_for_all() {
    let silence = Silence::default();
    let first = silence.attempt().unwrap();
    assert!(silence.attempt().is_some());
    silence.0.lock().began = Instant::now().checked_sub(BREAK_AFTER);
    assert!(silence.attempt().is_none());
    first.hear();
    assert!(silence.attempt().is_some());
}
