//! Counts what the reference machines see of an input. It calls no one and reads no clock.
//!
//! A view needs more than half of them. One that is down, sees nothing or cannot look stays in the total, and supports
//! no view.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A reason names so many machines for each thing that is wrong.
const NAMED_MACHINES: usize = 5;

/// Why a machine has no view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lack {
    /// It has not answered.
    Silent,
    /// It sees nothing there, as if its mount were missing.
    Nothing,
    /// It has the stream, but not yet this batch.
    NotYet,
    /// It could not look just now.
    Unable,
}

/// The answers so far.
pub(crate) struct Tally<'a, View> {
    needed: usize,
    /// Of every reference machine, by its label.
    answers: BTreeMap<&'a str, Result<View, Lack>>,
    /// Each view with its number of machines. The one with the most is first.
    counts: Vec<(View, usize)>,
}

impl<'a, View: Clone + PartialEq> Tally<'a, View> {
    /// Most of these `machines` must agree.
    pub fn new(machines: impl IntoIterator<Item = &'a str>) -> Self {
        let answers = BTreeMap::from_iter(machines.into_iter().map(|machine| (machine, Err(Lack::Silent))));
        Self { needed: answers.len() / 2 + 1, answers, counts: Vec::new() }
    }

    /// For an input of which any one listing is right.
    pub fn content_with_one(self) -> Self {
        Self { needed: 1, ..self }
    }

    /// The answer of a machine that is no reference is dropped.
    pub fn add(&mut self, machine: &str, answer: Result<View, Lack>) {
        let Some(noted) = self.answers.get_mut(machine) else { return };
        if let Ok(view) = &answer {
            match self.counts.iter_mut().find(|(seen, _)| seen == view) {
                Some((_, count)) => *count += 1,
                None => self.counts.push((view.clone(), 1)),
            }
            self.counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        }
        *noted = answer;
    }

    /// How many more machines the leading view needs.
    pub fn shortfall(&self) -> usize {
        self.needed.saturating_sub(self.support())
    }

    /// How many machines have the leading view.
    pub fn support(&self) -> usize {
        self.counts.first().map_or(0, |(_, count)| *count)
    }

    /// The view that enough machines have.
    pub fn winner(&self) -> Option<&View> {
        self.counts.first().filter(|_| self.shortfall() == 0).map(|(view, _)| view)
    }

    /// Whether machines have different views.
    pub fn is_disputed(&self) -> bool {
        self.counts.len() > 1
    }

    /// The machines that have given this answer.
    pub fn machines_with(&self, answer: Result<&View, &Lack>) -> Vec<&'a str> {
        self.answers.iter().filter(|(_, given)| given.as_ref() == answer).map(|(machine, _)| *machine).collect()
    }

    /// Whether enough machines have looked, and found nothing to read.
    pub fn is_absent(&self) -> bool {
        self.count(Lack::Nothing) + self.count(Lack::NotYet) >= self.needed
    }

    /// Whether the leading view may win just by the batch reaching those that wait for it.
    pub fn is_arriving(&self) -> bool {
        self.count(Lack::NotYet) >= self.shortfall()
    }

    /// Whether each machine has this view, or has yet to answer or to get the batch.
    pub fn is_unopposed(&self, view: &View) -> bool {
        self.machines_with(Ok(view)).len() + self.count(Lack::Silent) + self.count(Lack::NotYet) == self.answers.len()
    }

    /// Says who is waited for. The operator may have `named` the reference machines.
    pub fn explain(&self, path: &str, are_named: bool) -> String {
        let (needed, all, support) = (self.needed, self.answers.len(), self.support());
        let (if_lost, if_bare) = match are_named {
            true => ("name others in BATON_REFERENCE_MACHINES", "Or name others in BATON_REFERENCE_MACHINES"),
            false => (
                "run `baton forget WORKER` for each that is gone for good",
                "Drain those that are not meant to have it",
            ),
        };
        let lacking = |lack| self.machines_with(Err(&lack));
        // The order of equal counts depends on timing, and the reason must not.
        let mut camps = Vec::from_iter(self.counts.iter().map(|(view, _)| name_some(&self.machines_with(Ok(view)))));
        camps.sort();
        let mut reason = format!(
            "too few workers confirm what is in `{path}`: {needed} of {all} machines must see the same files, and \
             {support} do."
        );
        if camps.len() > 1 {
            reason += &format!(" These groups see different files there: {}.", camps.join("; "));
        }
        for (machines, before, after) in [
            (lacking(Lack::Silent), "No answer from", format!(": start them, or {if_lost}")),
            (lacking(Lack::Nothing), "Nothing is there on", format!("; is it mounted on them? {if_bare}")),
            (lacking(Lack::Unable), "It cannot be read on", String::new()),
            (lacking(Lack::NotYet), "It has no _SUCCESS yet on", String::new()),
        ] {
            if !machines.is_empty() {
                reason += &format!(" {before} {}{after}.", name_some(&machines));
            }
        }
        reason.trim_end_matches('.').into()
    }

    fn count(&self, lack: Lack) -> usize {
        self.machines_with(Err(&lack)).len()
    }
}

fn name_some(machines: &[&str]) -> String {
    match machines.split_at(machines.len().min(NAMED_MACHINES)) {
        (all, []) => all.join(", "),
        (first, rest) => format!("{} and {} more", first.join(", "), rest.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINES: [&str; 6] = ["m0", "m1", "m2", "m3", "m4", "m5"];

    /// A letter is a view. `-` sees nothing, `.` waits for the batch, `?` cannot look, and `_` is down.
    fn tally(answers: &str) -> Tally<'static, u8> {
        let mut tally = Tally::new(MACHINES.into_iter().take(answers.len()));
        for (machine, answer) in MACHINES.into_iter().zip(answers.bytes()) {
            let lacks = [(b'-', Lack::Nothing), (b'.', Lack::NotYet), (b'?', Lack::Unable), (b'_', Lack::Silent)];
            tally.add(machine, lacks.iter().find(|(sign, _)| *sign == answer).map_or(Ok(answer), |it| Err(it.1)));
        }
        tally
    }

    #[test]
    fn a_view_needs_more_than_half_of_all_machines_whatever_ails_the_others() {
        for answers in ["aa___", "aa---", "aa...", "aa???", "aa-.?", "aabb", "aaa___", "a_", "abc", ""] {
            assert_eq!(tally(answers).winner(), None, "{answers}");
        }
        for answers in ["a", "aa", "bbaaa", "a_a-a", "aaaa__"] {
            assert_eq!(tally(answers).winner(), Some(&b'a'), "{answers}");
        }
    }

    #[test]
    fn a_machine_that_is_no_reference_has_no_say() {
        let mut tally = tally("a__");
        tally.add("another", Ok(b'a'));
        assert_eq!(tally.shortfall(), 1);
    }

    #[test]
    fn the_reason_names_every_machine_that_is_waited_for() {
        let reason = tally("ba_-?.").explain("days/2/", false);
        for part in ["4 of 6", "files there: m0; m1.", "from m2:", "there on m3;", "read on m4.", "yet on m5"] {
            assert!(reason.contains(part), "{reason}");
        }
    }
}
