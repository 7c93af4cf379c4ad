//! Bounds the memory of the answers that a worker is making, or that their clients have yet to take.
//!
//! The room has three equal parts. Any request may use the first. The second is kept for runs that have nothing under
//! way, and the third for such callers. So one analyst's slow connections, or one run's missing files, hold up nobody
//! else. A request is let in by what the others hold, whatever its own size, so the largest answer can still be had.
//! One that finds no room takes it from those of its caller's answers that are not being read (`stalls`).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_host::Shared;
use baton_protocol::view::Refusal;
use tokio::time::timeout;

use crate::stalls::{Transfer, Transfers};

/// The room is this part of the worker's budget, or else so many bytes.
const BUDGET_DIVISOR: u64 = 4;
const LEAST_BYTES: u64 = 96 << 20;
/// A smaller answer needs no room. The limit on a caller's requests is enough for those.
const SMALL_BYTES: usize = 32 << 10;
/// A reservation is a guess: a page ends with the segment that fills it. An answer may take this many times as much.
const OVERRUN_FACTOR: usize = 2;
/// After this a client had better ask another worker.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// How often a request that waits looks for a stalled answer, and how long it gives one that it has closed to go.
const LOOK_GAP: Duration = Duration::from_millis(250);
const CLOSING_TIME: Duration = Duration::from_millis(10);

/// One worker's room for answers.
pub(crate) struct Room {
    part_bytes: usize,
    /// By caller, and then by run.
    held: Shared<Held>,
    transfers: Transfers,
}

type Held = BTreeMap<String, BTreeMap<String, usize>>;

/// What one answer holds of the room, until this is dropped.
pub struct Reservation {
    room: Arc<Room>,
    caller: String,
    run: String,
    bytes: usize,
}

impl Room {
    pub fn new(budget_bytes: u64) -> Arc<Self> {
        let part_bytes = ((budget_bytes / BUDGET_DIVISOR).max(LEAST_BYTES) / 3) as usize;
        Arc::new(Self { part_bytes, held: Shared::default(), transfers: Transfers::default() })
    }

    /// Waits a little for room. The request must hold nothing large meanwhile.
    pub async fn reserve(self: &Arc<Self>, caller: &str, run: &str, bytes: usize) -> Result<Reservation, Refusal> {
        let admitted = async {
            let mut gap = CLOSING_TIME;
            loop {
                match timeout(gap, self.held.wait(|held| self.admit(held, caller, run, bytes))).await {
                    Ok(reservation) => return reservation,
                    Err(_) => gap = if self.transfers.close_stalled(caller) { CLOSING_TIME } else { LOOK_GAP },
                }
            }
        };
        timeout(MAX_WAIT, admitted).await.map_err(|_| full())
    }

    /// For an answer that is made already, and so cannot wait. `before` is what its request has held so far.
    pub fn keep(
        self: &Arc<Self>,
        caller: &str,
        before: Option<Reservation>,
        bytes: usize,
    ) -> Result<Option<Reservation>, Refusal> {
        match before {
            _ if bytes <= SMALL_BYTES => Ok(None),
            Some(mut before) if bytes <= OVERRUN_FACTOR * before.bytes => {
                before.resize(bytes);
                Ok(Some(before))
            }
            before => {
                let run = before.map(|before| before.run.clone()).unwrap_or_default();
                let reservation = self.held.update(|held| self.admit(held, caller, &run, bytes));
                // The client will ask again.
                while reservation.is_none() && self.transfers.close_stalled(caller) {}
                reservation.map(Some).ok_or_else(full)
            }
        }
    }

    fn admit(self: &Arc<Self>, held: &mut Held, caller: &str, run: &str, bytes: usize) -> Option<Reservation> {
        let parts = held.get(caller).map_or(3, |runs| if runs.contains_key(run) { 1 } else { 2 });
        // However large one caller's answers have turned out, they leave the last part to the others.
        let of_caller = |runs: &BTreeMap<_, _>| runs.values().sum::<usize>().min(2 * self.part_bytes);
        if held.values().map(of_caller).sum::<usize>() >= parts * self.part_bytes {
            return None;
        }
        *held.entry(caller.into()).or_default().entry(run.into()).or_default() += bytes;
        Some(Reservation { room: self.clone(), caller: caller.into(), run: run.into(), bytes })
    }
}

impl Reservation {
    /// The answer is about to be sent. `close` must end its connection, and is called if it stalls while room is short.
    pub fn begin_transfer(&self, close: impl Fn() + Send + Sync + 'static) -> Arc<Transfer> {
        self.room.transfers.begin(&self.caller, self.bytes >= self.room.part_bytes, Box::new(close))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    fn resize(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        self.room.held.update(|held| {
            let Some(runs) = held.get_mut(&self.caller) else { return };
            runs.entry(self.run.clone()).and_modify(|held| *held = *held - before + bytes);
            runs.retain(|_, held| *held > 0);
            held.retain(|_, runs| !runs.is_empty());
        });
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

fn full() -> Refusal {
    Refusal::Unavailable("this worker has no room for more answers until some that it is sending have been read".into())
}

#[test]
fn answers_that_are_not_read_leave_room_for_other_runs_and_other_callers() {
    let room = Room::new(0);
    let take_all = |caller, run| {
        let admit = || room.held.update(|held| room.admit(held, caller, run, 8 << 20));
        Vec::from_iter(std::iter::from_fn(admit))
    };
    let first = take_all("ann", "a");
    let other_runs = Vec::from_iter(["b", "c", "d", "e", "f", "g"].into_iter().flat_map(|run| take_all("ann", run)));
    let other_caller = take_all("bob", "a");
    assert_eq!((first.len(), other_runs.len(), other_caller.len()), (4, 4, 1));
    assert!(room.keep("ann", None, SMALL_BYTES).is_ok() && room.keep("ann", None, 1 << 20).is_err());
    drop((first, other_runs, other_caller));
    assert!(room.keep("ann", None, 1 << 30).is_ok() && room.held.peek(Held::is_empty));
}

#[test]
fn an_answer_that_is_a_little_larger_than_its_reservation_is_not_thrown_away() {
    let room = Room::new(0);
    let admitted = Vec::from_iter(std::iter::from_fn(|| room.held.update(|held| room.admit(held, "", "a", 8 << 20))));
    let kept = Vec::from_iter(admitted.into_iter().map(|before| room.keep("", Some(before), 12 << 20)));
    assert!(kept.len() == 4 && kept.iter().all(Result::is_ok));
    drop(kept);
    assert!(room.held.peek(Held::is_empty));
}

#[test]
fn one_huge_answer_that_is_not_read_leaves_room_for_other_callers() {
    let room = Room::new(0);
    let huge = room.keep("ann", None, 200 << 20);
    assert!(huge.is_ok() && room.keep("ann", None, 1 << 20).is_err());
    assert!(room.keep("bob", None, 1 << 20).is_ok());
}
