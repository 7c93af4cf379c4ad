//! For how long a bucket has answered none of this process's requests.
//!
//! Each request has its deadlines, but holds its place in the window until then. So on a machine that is cut off from the
//! store, the reads of several runs would sit out theirs one after another. Once it is known to be, only one fresh request at a
//! time goes on trying, and further ones fail at once. This is a circuit breaker. A long silence alone does not open it, as
//! all requests under way may be for the same few bad objects.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::http::READ_TIMEOUT;

/// A silence lasts through a gap between requests of up to this, which is more than any back-off.
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Silence(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    began: Option<Instant>,
    attempts: usize,
    is_cut_off: bool,
    /// When the newest attempt began, while that is under way. Older ones may stay for long, and be lost.
    trying_since: Option<Instant>,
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

    /// Not even a listing has been answered in this `time`. If something else has, the store is only slow.
    pub fn note_silent_probe(&self, time: Duration) {
        let mut state = self.0.lock();
        if state.began.is_some_and(|began| began.elapsed() >= time) {
            (state.is_cut_off, state.failed_at) = (true, Some(Instant::now()));
        }
    }

    pub fn is_cut_off(&self) -> bool {
        let state = self.0.lock();
        state.is_cut_off && state.length().is_some()
    }

    /// None if the request is not to be sent.
    pub fn attempt(&self) -> Option<Attempt<'_>> {
        let mut state = self.0.lock();
        match state.length() {
            Some(_) if state.is_cut_off && state.trying_since.is_some_and(|it| it.elapsed() < READ_TIMEOUT) => {
                return None;
            }
            Some(_) => {}
            None => (state.began, state.is_cut_off) = (Some(Instant::now()), false),
        }
        let now = Instant::now();
        (state.attempts, state.trying_since) = (state.attempts + 1, Some(now));
        Some(Attempt(self, now))
    }
}

/// A request that is under way.
pub(super) struct Attempt<'a>(&'a Silence, Instant);

impl Attempt<'_> {
    /// Some bytes of its answer have come.
    pub fn hear(&self) {
        let mut state = self.0.0.lock();
        (state.began, state.failed_at, state.is_cut_off) = (Some(Instant::now()), None, false);
    }

    pub fn fail(&self) {
        self.0.0.lock().failed_at = Some(Instant::now());
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.attempts -= 1;
        state.trying_since.take_if(|since| *since == self.1);
    }
}

#[test]
fn after_a_long_silence_one_request_tries_for_all() {
    let silence = Silence::default();
    let first = silence.attempt().unwrap();
    assert!(silence.attempt().is_some());
    silence.0.lock().began = Instant::now().checked_sub(Duration::from_secs(10));
    assert!(silence.attempt().is_some(), "one object may be to blame");
    silence.note_silent_probe(READ_TIMEOUT);
    let _trying = silence.attempt().unwrap();
    assert!(silence.attempt().is_none());
    silence.0.lock().trying_since = Instant::now().checked_sub(READ_TIMEOUT);
    assert!(silence.attempt().is_some(), "that one may be lost");
    first.hear();
    silence.note_silent_probe(READ_TIMEOUT);
    assert!(!silence.is_cut_off());
    assert!(silence.attempt().is_some());
}
