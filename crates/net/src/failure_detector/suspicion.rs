//! When a quiet peer counts as failed. This is a pure state machine, whose time is a count of ticks.
//!
//! ```text
//! quiet for 0.5 s ──► ping it ──► 0.75 s: ask helpers on third machines to ping it too
//!   it answers, by any way                         it is only slow, and its connections wait on
//!   a helper has tried, and none has heard of it   it has failed, after 1.5 s (2.25 s in a congested network)
//!   a helper hears it, or no helper answers        the fault is on the way to it, which has failed after 4 s
//! ```
//!
//! In a cluster without a third machine, the node has to go by its own pings.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{TICK, datagram::Probe};

/// An acknowledgement is due after two ticks.
pub(crate) const PING_FROM_TICKS: u32 = 4;
const ASK_HELPERS_FROM_TICKS: u32 = 6;
const FAILED_TICKS: u32 = 12;
/// Takes the place of that for [`CONGESTED_TICKS`] after a peer has answered that helpers were already being asked about.
const FAILED_TICKS_IF_CONGESTED: u32 = 18;
const CONGESTED_TICKS: u64 = 80;
const CUT_OFF_TICKS: u32 = 32;

const HELPERS: usize = 3;
/// A helper pings once for each report, so by this one its first ping has had a few ticks to be answered.
const REPORTS_TO_CONFIRM: u32 = 4;
/// So many suspects are probed in a tick, the longest quiet first, so that the cost does not grow with the fleet.
const MOST_PROBED: usize = 16;
/// An answer that took no longer shows that there is no long queue on the way. That holds for [`CLEAR_TICKS`].
const PROMPT_TICKS: u64 = 2;
const CLEAR_TICKS: u64 = 8;

pub(super) type PeerId = Arc<str>;

/// The connections to one peer that have waited for it in the last tick.
#[derive(Clone, Copy, Default)]
pub(super) struct Waiting {
    /// Whether any of them has got something of what it waited for.
    pub has_progress: bool,
    /// Whether any has not, for [`PING_FROM_TICKS`].
    pub is_stuck: bool,
}

#[derive(Default)]
pub(super) struct Suspicions {
    now: u64,
    suspects: BTreeMap<PeerId, Suspect>,
    /// Those that have failed, and have not answered since. They get no benefit of the doubt a second time.
    failed: BTreeSet<PeerId>,
    congested_until: u64,
    /// Until then only [`CUT_OFF_TICKS`] fail a peer.
    waking_until: u64,
    /// When any peer last answered a ping.
    answered_at: u64,
}

#[derive(Default)]
struct Suspect {
    /// Since it last showed that it hears this node.
    quiet_ticks: u32,
    /// In how many of those it was pinged.
    pings: u32,
    /// Since this node or any helper had anything from it.
    unheard_ticks: u32,
    /// How many reports each helper has given.
    reports: BTreeMap<PeerId, u32>,
    clear_until: u64,
}

/// What is to be done after a tick.
#[derive(Default)]
pub(super) struct Actions {
    pub probes: Vec<(PeerId, Probe)>,
    pub failed: Vec<PeerId>,
}

impl Suspicions {
    /// `pick_helper` draws a node that shares no machine with this one or with the suspect, if there is any.
    pub fn tick(
        &mut self,
        waiting: &BTreeMap<PeerId, Waiting>,
        pick_helper: impl Fn(&str) -> Option<PeerId>,
    ) -> Actions {
        self.now += 1;
        let mut due = Vec::new();
        for (id, &Waiting { has_progress, is_stuck }) in waiting {
            if has_progress {
                self.acquit(id);
            }
            let suspect = self.suspects.entry(id.clone()).or_default();
            suspect.quiet_ticks += u32::from(!has_progress);
            suspect.unheard_ticks += u32::from(!has_progress);
            if suspect.quiet_ticks >= PING_FROM_TICKS || (is_stuck && self.now.is_multiple_of(PING_FROM_TICKS.into())) {
                due.push((Reverse(suspect.quiet_ticks), id));
            }
        }
        self.suspects.retain(|id, _| waiting.contains_key(id));
        due.sort_unstable();

        let (mut actions, mut probed) = (Actions::default(), 0);
        for (_, id) in due {
            if self.has_failed(id, || pick_helper(id).is_some()) {
                let Suspect { quiet_ticks, unheard_ticks, .. } = self.suspects.remove(id).unwrap_or_default();
                if !self.failed.contains(id) {
                    tracing::info!(peer = %id, quiet = ?TICK * quiet_ticks, unheard = ?TICK * unheard_ticks, "a peer is given up");
                }
                self.failed.insert(id.clone());
                actions.failed.push(id.clone());
            } else if probed < MOST_PROBED {
                probed += 1;
                self.probe(id, &pick_helper, &mut actions.probes);
            }
        }
        actions
    }

    fn has_failed(&self, id: &str, has_helpers: impl Fn() -> bool) -> bool {
        let suspect = &self.suspects[id];
        let limit = if self.now < self.congested_until { FAILED_TICKS_IF_CONGESTED } else { FAILED_TICKS };
        let is_confirmed = || match has_helpers() {
            true => suspect.unheard_ticks >= limit && suspect.reports.values().any(|&it| it >= REPORTS_TO_CONFIRM),
            false => suspect.quiet_ticks >= limit,
        };
        // One that had to wait for its turn is still pinged in at least half as many ticks. But if none of those that
        // had their turns has answered in all that time, they stand for the rest. Otherwise the loss of half the fleet
        // would take the longer to notice, the larger the fleet is.
        let has_been_quiet = |ticks: u32| {
            let pinged_ticks = ticks - PING_FROM_TICKS;
            let has_been_asked =
                suspect.pings >= pinged_ticks / 2 || self.now - self.answered_at >= pinged_ticks.into();
            suspect.quiet_ticks >= ticks && has_been_asked
        };
        has_been_quiet(CUT_OFF_TICKS)
            || (self.now >= self.waking_until
                && has_been_quiet(FAILED_TICKS)
                && (self.failed.contains(id) || is_confirmed()))
    }

    fn probe(&mut self, id: &PeerId, pick_helper: impl Fn(&str) -> Option<PeerId>, probes: &mut Vec<(PeerId, Probe)>) {
        let suspect = self.suspects.get_mut(id).expect("whoever is waited for has an entry");
        suspect.pings += 1;
        probes.push((id.clone(), Probe::Ping(self.now)));
        if suspect.quiet_ticks >= ASK_HELPERS_FROM_TICKS {
            // Helpers that answer are kept. The others may have failed too, and are drawn again.
            let mut helpers = BTreeSet::from_iter(suspect.reports.keys().take(HELPERS).cloned());
            helpers.extend((helpers.len()..HELPERS).filter_map(|_| pick_helper(id)));
            probes.extend(helpers.into_iter().map(|helper| (helper, Probe::PingRequest(id.to_string()))));
        }
    }

    /// The peer has shown that it hears this node.
    fn acquit(&mut self, id: &str) {
        let had_failed = self.failed.remove(id);
        let Some(suspect) = self.suspects.get_mut(id) else { return };
        if suspect.quiet_ticks >= ASK_HELPERS_FROM_TICKS && !had_failed {
            self.congested_until = self.now + CONGESTED_TICKS;
        }
        *suspect = Suspect { clear_until: suspect.clear_until, ..Suspect::default() };
    }

    /// The peer has answered the ping of that tick.
    pub fn take_ack(&mut self, from: &str, tick: u64) {
        self.answered_at = self.now;
        self.acquit(from);
        if let Some(suspect) = self.suspects.get_mut(from).filter(|_| self.now.saturating_sub(tick) <= PROMPT_TICKS) {
            suspect.clear_until = self.now + CLEAR_TICKS;
        }
    }

    /// The peer has refused a connection in words. The time that it took must not count against the next.
    pub fn take_refusal(&mut self, from: &str) {
        self.suspects.remove(from);
    }

    /// Something has come from the peer, which may yet hear nothing.
    pub fn hear(&mut self, from: &str) {
        if let Some(suspect) = self.suspects.get_mut(from) {
            suspect.unheard_ticks = 0;
        }
    }

    pub fn take_report(&mut self, helper: PeerId, about: &str, heard_ago_ms: Option<u64>) {
        let Some(suspect) = self.suspects.get_mut(about) else { return };
        *suspect.reports.entry(helper).or_default() += 1;
        let ticks = heard_ago_ms.and_then(|ms| u32::try_from(ms.div_ceil(TICK.as_millis() as u64)).ok());
        suspect.unheard_ticks = suspect.unheard_ticks.min(ticks.unwrap_or(u32::MAX));
    }

    /// Whether pings get to the peer and back at once. A connection that is stuck even so is waiting for TCP's timer.
    pub fn is_path_clear(&self, id: &str) -> bool {
        self.suspects.get(id).is_some_and(|suspect| self.now < suspect.clear_until)
    }

    /// This node has been held up for so many `ticks`, which count against no peer. Its peers may have been too, so they get
    /// as long to answer anew. The pings that went unanswered before still count.
    pub fn note_stall(&mut self, ticks: u32) {
        self.waking_until = self.waking_until.max(self.now + u64::from(ticks.min(FAILED_TICKS)));
    }

    /// Begins all counts again.
    pub fn restart(&mut self) {
        self.suspects.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiting_for(peers: usize) -> BTreeMap<PeerId, Waiting> {
        (0..peers).map(|peer| (peer.to_string().into(), Waiting::default())).collect()
    }

    /// The tick in which peer "0" fails, if it does. `answer` is given each probe.
    fn verdict(suspicions: &mut Suspicions, answer: impl Fn(&mut Suspicions, Probe)) -> Option<u32> {
        (1..200).find(|_| {
            let actions = suspicions.tick(&waiting_for(1), |_| Some("helper".into()));
            actions.probes.into_iter().for_each(|(_, probe)| answer(suspicions, probe));
            !actions.failed.is_empty()
        })
    }

    fn helper_reports(heard_ago_ms: Option<u64>) -> impl Fn(&mut Suspicions, Probe) {
        move |suspicions, probe| {
            if let Probe::PingRequest(about) = probe {
                suspicions.take_report("helper".into(), &about, heard_ago_ms);
            }
        }
    }

    #[test]
    fn a_peer_that_no_one_hears_fails_soon_and_one_that_answers_never() {
        assert_eq!(verdict(&mut Suspicions::default(), helper_reports(None)), Some(FAILED_TICKS));
        assert_eq!(verdict(&mut Suspicions::default(), |suspicions, _| suspicions.take_ack("0", 0)), None);
    }

    #[test]
    fn stalls_of_its_own_put_a_nodes_verdict_off_but_not_for_ever() {
        for (stall_gap, due) in [(1, CUT_OFF_TICKS), (8, FAILED_TICKS), (FAILED_TICKS, FAILED_TICKS + 4)] {
            let mut suspicions = Suspicions::default();
            let verdict = (1..200_u32).find(|tick| {
                if tick.is_multiple_of(stall_gap) {
                    suspicions.note_stall(5);
                }
                !suspicions.tick(&waiting_for(1), |_| None).failed.is_empty()
            });
            assert_eq!(verdict, Some(due));
        }
    }

    #[test]
    fn a_node_that_hears_no_helper_is_slow_to_accuse() {
        assert_eq!(verdict(&mut Suspicions::default(), |_, _| {}), Some(CUT_OFF_TICKS));
    }

    #[test]
    fn a_peer_that_only_others_hear_is_cut_off_later_and_sooner_the_second_time() {
        let mut suspicions = Suspicions::default();
        assert_eq!(verdict(&mut suspicions, helper_reports(Some(100))), Some(CUT_OFF_TICKS));
        assert_eq!(verdict(&mut suspicions, helper_reports(Some(100))), Some(FAILED_TICKS));
    }

    #[test]
    fn a_false_suspicion_makes_the_next_verdict_later() {
        let mut suspicions = Suspicions::default();
        (0..ASK_HELPERS_FROM_TICKS).for_each(|_| drop(suspicions.tick(&waiting_for(1), |_| None)));
        suspicions.take_ack("0", 0);
        assert_eq!(verdict(&mut suspicions, helper_reports(None)), Some(FAILED_TICKS_IF_CONGESTED));
    }

    #[test]
    fn a_thousand_silent_peers_are_given_up_as_soon_as_one() {
        let (mut suspicions, waiting) = (Suspicions::default(), waiting_for(1000));
        let failed = (0..CUT_OFF_TICKS).map(|_| suspicions.tick(&waiting, |_| Some("helper".into())).failed.len());
        assert_eq!(failed.sum::<usize>(), 1000);
    }

    #[test]
    fn a_thousand_slow_peers_that_answer_in_their_turns_are_not_given_up() {
        let (mut suspicions, waiting) = (Suspicions::default(), waiting_for(1000));
        for _ in 0..200 {
            let actions = suspicions.tick(&waiting, |_| Some("helper".into()));
            assert!(actions.failed.is_empty());
            for (to, _) in actions.probes.iter().filter(|(_, probe)| matches!(probe, Probe::Ping(_))) {
                suspicions.take_ack(to, 0);
            }
        }
    }

    #[test]
    fn a_thousand_suspects_cost_no_more_in_a_tick_than_a_few() {
        let (mut suspicions, waiting) = (Suspicions::default(), waiting_for(1000));
        for _ in 0..100 {
            assert!(suspicions.tick(&waiting, |_| Some("helper".into())).probes.len() <= MOST_PROBED * (1 + HELPERS));
        }
    }
}
