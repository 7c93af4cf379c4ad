//! What is rescued from a record that a recovery has missed.
//!
//! A recovery does without a witness that an operator has declared gone, and without one whose name no disk has. Should that
//! witness return, its record is superseded by one of a later term. But its orders, and the versions that clients may have
//! seen, are not.
//!
//! A sound recovery also leaves records behind, with a commit that no one was told of. That must not raise a version after a
//! cancel has been answered. [`RunRecord::acknowledged`] tells the two apart: no sound recovery ends up below it.

use crate::{
    Digest,
    checkpoint::RunKey,
    record::{Facts, RunRecord},
    view::{Control, Phase},
};

/// So much of an id leaves room for what [`RunRecord::set_aside`] adds.
const KEPT_ID_BYTES: usize = 100;
pub(crate) const KEPT_PREDECESSORS: usize = 8;
const RECOVERED: &str = "-recovered-";

/// Whether this has the form of a [`RunRecord::recovered_id`].
pub fn is_recovered_id(id: &str) -> bool {
    id.rsplit_once(RECOVERED).is_some_and(|(_, uid)| uid.len() == 8 && uid.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// How the [`RunRecord::recovered_id`] of any run with this id begins.
pub fn recovered_prefix(id: &str) -> String {
    format!("{id:.KEPT_ID_BYTES$}{RECOVERED}")
}

impl RunRecord {
    /// This record with what it has missed of a superseded one, if it has missed anything.
    pub fn with_missed(&self, late: &Self) -> Option<Self> {
        let is_same_run = late.facts.submission == self.facts.submission;
        if !is_same_run || self.is_deleted() || late.acknowledged <= self.saved_version() {
            return self.with_order_of(late);
        }
        let (epoch, displaced_epoch) = (self.epoch.max(late.epoch), self.displaced_epoch.max(late.displaced_epoch));
        let skipped_epochs = epoch - self.attempts().max(late.attempts());
        let mut merged = Self { epoch, skipped_epochs, displaced_epoch, ..self.replaced_by(late) };
        if !self.has_missed_order(late) && (self.orders, self.ordered_in) != (late.orders, late.ordered_in) {
            (merged.orders, merged.ordered_in, merged.commands) = (self.orders, self.ordered_in, self.commands.clone());
            // If this is refused, the run had ended before that order was given.
            let _ = merged.control(self.last_control());
        }
        if self.phase == Phase::Failed && !merged.phase.has_ended() {
            (merged.phase, merged.reason, merged.error_file) = (self.phase, self.reason.clone(), self.error_file);
            merged.held = false;
        }
        Some(merged)
    }

    /// Whether this run took the id while the catalog had forgotten the other, which has saved versions or is deleted.
    pub fn has_displaced(&self, late: &Self) -> bool {
        self.may_have_displaced(late) && (late.acknowledged > 0 || late.is_deleted())
    }

    /// The same, whatever the other has saved. Not if this one has followed the other's delete, nor if the other has followed a
    /// delete that this one has missed.
    pub fn may_have_displaced(&self, late: &Self) -> bool {
        late.facts.submission != self.facts.submission && !self.follows(late) && self.with_order_of(late).is_none()
    }

    /// This record past all epochs of a run that it has displaced, if that one's files lie among its own. Files of an epoch that may
    /// yet commit are never garbage. So it skips those that it has not begun, and its present one ends if it is among them.
    pub fn past_epochs_of(&self, late: &Self) -> Option<Self> {
        let is_due = self.run == late.run && self.may_have_displaced(late) && self.displaced_epoch < late.epoch;
        let epoch = self.epoch.max(late.epoch);
        is_due.then(|| Self {
            epoch,
            skipped_epochs: epoch - self.attempts(),
            displaced_epoch: late.epoch,
            coordinator: self.coordinator.clone().filter(|_| self.epoch > late.epoch),
            ..self.clone()
        })
    }

    /// The id under which this run returns if it is displaced.
    pub fn recovered_id(&self) -> String {
        format!("{}{:.8}", recovered_prefix(&self.run.id), self.facts.submission.to_string())
    }

    /// Whether this is a live run that may have been [set aside](Self::set_aside) from that name.
    pub fn may_have_been(&self, run: &RunKey) -> bool {
        !self.is_deleted()
            && self.run.generation == run.generation
            && self.run.id.starts_with(&recovered_prefix(&run.id))
    }

    /// Tombstones for those of its predecessors that the other run knows nothing of. This record has taken the place of their own,
    /// so it is all that can keep a witness that missed their deletes from bringing them back.
    pub fn tombstones_unknown_to(&self, other: &Self) -> Vec<Self> {
        let is_unknown = |it: &&Digest| **it != other.facts.submission && !other.predecessors.contains(it);
        self.predecessors.iter().filter(is_unknown).map(|&submission| self.tombstone_of(submission)).collect()
    }

    /// The tombstone of the predecessor that this run's successor has no room to name.
    pub fn tombstone_to_leave(&self) -> Option<Self> {
        self.predecessors.get(KEPT_PREDECESSORS - 1).map(|&submission| self.tombstone_of(submission))
    }

    /// That of a predecessor, under the id that it would return with.
    fn tombstone_of(&self, submission: Digest) -> Self {
        let mut record = Self::new(self.run.id.clone(), Facts { submission, ..self.facts.clone() }, None);
        record.run = RunKey { id: record.recovered_id(), ..self.run };
        // Its delete cannot have been a later order than this.
        (record.orders, record.ordered_in) = (self.first_order - 1, self.ordered_in);
        record.delete(self.facts.submitted_at_ms);
        record
    }

    /// A displaced run under an id of its own, on which all workers agree. It does not go on by itself, as the run that has
    /// its id is mostly doing the same work.
    pub fn set_aside(&self) -> Self {
        let (id, run) = (&self.run.id, RunKey { id: self.recovered_id(), ..self.run });
        let mut record = Self { run, coordinator: None, ..self.clone() };
        if !record.is_stopped() && record.control(Control::Pause).is_ok() {
            let cause = format!("the catalog had lost this run, and another has taken its id {id}");
            record.reason = Some(format!("recovered: {cause}. `baton resume` goes on").into());
        }
        record
    }

    /// Takes over what another copy of this run's record knows to be acknowledged.
    pub fn note_acknowledged(&mut self, other: &Self) {
        if self.facts.submission == other.facts.submission && other.acknowledged <= self.saved_version() {
            self.acknowledged = self.acknowledged.max(other.acknowledged);
        }
    }

    /// This record with the last order of a superseded one, if it has missed that.
    fn with_order_of(&self, late: &Self) -> Option<Self> {
        if !self.has_missed_order(late) {
            return None;
        } else if late.facts.submission != self.facts.submission {
            return late.may_follow(self).then(|| self.replaced_by(late));
        } else if late.is_deleted() || self.is_deleted() {
            return late.is_deleted().then(|| self.replaced_by(late));
        }
        let (orders, ordered_in, commands) = (late.orders, late.ordered_in, late.commands.clone());
        let mut ordered = Self { orders, ordered_in, commands, ..self.clone() };
        ordered.control(late.last_control()).is_ok().then_some(ordered)
    }

    /// Whether it was submitted after the other's delete. Earlier runs than it remembers have [left tombstones](Self::tombstone_to_leave).
    fn follows(&self, other: &Self) -> bool {
        self.predecessors.contains(&other.facts.submission)
    }

    /// The same, or it may have been. If not, the other's witnesses find it displaced, so a mistake loses nothing.
    fn may_follow(&self, other: &Self) -> bool {
        self.follows(other) || (self.predecessors.len() == KEPT_PREDECESSORS && other.first_order < self.first_order)
    }

    /// The [predecessors](Self::predecessors) of a run that follows this one's delete.
    pub(crate) fn lineage(&self) -> Vec<Digest> {
        [self.facts.submission].iter().chain(&self.predecessors).take(KEPT_PREDECESSORS).copied().collect()
    }

    /// Not if it has had an order in a later term, as nothing that was asked earlier may take effect after that.
    fn has_missed_order(&self, late: &Self) -> bool {
        late.orders > self.orders && late.ordered_in >= self.ordered_in
    }

    fn last_control(&self) -> Control {
        match self.phase {
            Phase::Cancelled => Control::Cancel,
            _ if self.held => Control::Pause,
            _ => Control::Resume,
        }
    }

    fn replaced_by(&self, late: &Self) -> Self {
        Self { sequence: self.sequence, coordinator: None, ..late.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Version,
        checkpoint::{FileName, is_valid_id},
        orders::Quote,
        record::{Saved, tests::led_under},
    };

    fn saved(version: Version, acknowledged: Version) -> RunRecord {
        let mut record = RunRecord { acknowledged, ..led_under(7) };
        record.commit(Saved { head: FileName { group: 0, epoch: 1, version, digest: Digest(2) }, history: Digest(3) });
        record
    }

    fn ordered(mut record: RunRecord, control: Control, ordered_in: u64) -> RunRecord {
        record.take_order(Quote::default()).and_then(|()| record.control(control)).unwrap();
        RunRecord { ordered_in, ..record }
    }

    #[test]
    fn a_missed_order_is_carried_out_unless_another_was_given_in_a_later_term() {
        let (mut current, mut late) = (led_under(7), ordered(led_under(7), Control::Pause, 0));
        let paused = current.with_missed(&late).unwrap();
        assert!(paused.held && paused.with_missed(&late).is_none());
        late.take_order(Quote::default()).unwrap();
        late.delete(1);
        assert!(paused.with_missed(&late).unwrap().is_deleted());
        (current.orders, current.ordered_in) = (current.orders + 1, 1);
        assert_eq!(current.with_missed(&late), None);
    }

    #[test]
    fn only_acknowledged_versions_return_after_a_cancel_and_the_cancel_stands() {
        let cancelled = ordered(saved(2, 0), Control::Cancel, 1);
        assert_eq!(cancelled.with_missed(&saved(3, 2)), None);
        for late in [saved(3, 3), ordered(saved(3, 3), Control::Pause, 0)] {
            let merged = cancelled.with_missed(&late).unwrap();
            assert_eq!((merged.phase, merged.saved_version(), merged.orders), (Phase::Cancelled, 3, 2));
            assert_eq!(merged.with_missed(&late), None);
        }
    }

    #[test]
    fn a_run_is_displaced_only_by_one_that_did_not_follow_its_delete() {
        let mut late = saved(3, 3);
        late.run.id = "x".repeat(128);
        let facts = crate::record::Facts { submission: Digest(9), ..late.facts.clone() };
        let [twin, successor] = [None, Some(&late)].map(|old| RunRecord::new(late.run.id.clone(), facts.clone(), old));
        assert!(twin.has_displaced(&late) && !twin.has_displaced(&saved(3, 0)) && !successor.has_displaced(&late));
        assert!(late.set_aside().held && is_valid_id(&late.set_aside().run.id));
    }

    #[test]
    fn skipped_epochs_are_no_attempts_also_once_a_late_record_is_merged() {
        let own = saved(1, 1);
        let displaced = |epoch| RunRecord { epoch, ..submitted(Digest(9), None) };
        let past = own.past_epochs_of(&displaced(5)).unwrap();
        assert_eq!((past.epoch, past.status().epoch, past.past_epochs_of(&displaced(5))), (5, Some(1), None));
        let merged = past.with_missed(&RunRecord { epoch: 2, ..saved(3, 3) }).unwrap();
        assert_eq!((merged.epoch, merged.displaced_epoch, merged.status().epoch), (5, 5, Some(2)));

        let goes_on = |epoch| RunRecord { epoch, ..own.clone() }.past_epochs_of(&displaced(2)).unwrap().coordinator;
        assert!(goes_on(2).is_none() && goes_on(3).is_some());
    }

    fn submitted(submission: Digest, deleted: Option<&RunRecord>) -> RunRecord {
        let facts = crate::record::Facts { submission, ..led_under(7).facts };
        RunRecord { acknowledged: 3, ..RunRecord::new("run".into(), facts, deleted) }
    }

    #[test]
    fn a_run_that_followed_a_missed_delete_replaces_the_deleted_one_unless_that_has_had_an_order_since() {
        let old = submitted(Digest(1), None);
        let late = submitted(Digest(2), Some(&old));
        assert!(!old.has_displaced(&late) && old.with_missed(&late).unwrap().facts == late.facts);
        assert!(ordered(old, Control::Pause, 1).has_displaced(&late));
    }

    #[test]
    fn the_delete_of_another_run_does_not_count_for_one_that_was_missed() {
        let (missed, mut later) = (submitted(Digest(1), None), submitted(Digest(3), Some(&submitted(Digest(2), None))));
        assert!(later.has_displaced(&missed) && missed.has_displaced(&later) && missed.with_missed(&later).is_none());
        let (deleted, mut tombstones) = (later.clone(), Vec::new());
        for submission in 4..20 {
            tombstones.extend(later.tombstone_to_leave());
            later = submitted(Digest(submission), Some(&later));
            let is_buried = |it: &RunRecord| {
                (&it.run.id, &it.facts) == (&deleted.recovered_id(), &deleted.facts)
                    && it.with_missed(&deleted).is_none()
            };
            assert!(later.has_displaced(&missed) && later.has_displaced(&deleted) == tombstones.iter().any(is_buried));
        }
    }

    #[test]
    fn a_successor_deletes_its_recovered_predecessor_unless_that_has_had_an_order_since() {
        let mut deleted = submitted(Digest(1), None);
        let recovered = deleted.set_aside();
        deleted.take_order(Quote::default()).unwrap();
        let successor = submitted(Digest(2), Some(&deleted));
        assert!(successor.tombstones_unknown_to(&submitted(Digest(3), Some(&deleted))).is_empty());
        let [tombstone] = &successor.tombstones_unknown_to(&submitted(Digest(3), None))[..] else { panic!() };
        assert!(tombstone.run.id == recovered.run.id && recovered.with_missed(tombstone).unwrap().is_deleted());
        assert_eq!(ordered(recovered, Control::Resume, 1).with_missed(tombstone), None);
    }
}
