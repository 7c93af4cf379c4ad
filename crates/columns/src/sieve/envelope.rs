//! A rule set that is true of at least the rows that those of the next versions are likely to be; and by how much any
//! one of those can score higher.

use std::sync::Arc;

use hashbrown::HashMap;

use crate::rules::{Bounded, MOST_MAGNITUDE, RuleSet, Weights};

/// A bound gets room for so many of its largest recent steps.
const SLACK_STEPS: f64 = 16.0;
/// What is left of a step after each version.
const STEP_FADING: f64 = 0.95;
/// The first versions are all alike. Rules that have not changed after so many are taken to stand still.
const STILL_VERSIONS: u64 = 5;
/// See [`Excess`].
const SCALES: [f64; 7] = [1.0, 1.05, 1.1, 1.2, 1.35, 1.5, 2.0];
/// Far more than floats can be rounded by, in any sum of weights.
const ROUNDING: f64 = 1e-6;

/// How a rule set has been changing.
#[derive(Debug, Default)]
pub(super) struct Movements {
    first_version: u64,
    newest: Option<(u64, Arc<RuleSet>)>,
    has_changed: bool,
    /// By rule, for each of its bounds.
    steps: HashMap<i64, Vec<f64>>,
    /// The last one made, and its version.
    envelope: Option<(u64, Arc<Envelope>)>,
}

#[derive(Debug)]
pub(super) struct Envelope {
    /// No weight is negative.
    pub rules: RuleSet,
}

/// For each of [`SCALES`], a number such that no row scores more than that, plus its envelope's score times the scale.
pub(super) struct Excess {
    by_scale: [f64; SCALES.len()],
    magnitude: f64,
}

impl Movements {
    pub fn note(&mut self, version: u64, rules: &Arc<RuleSet>) {
        match &self.newest {
            None => self.first_version = version,
            Some((newest, _)) if *newest >= version => return,
            Some((_, before)) => {
                let mut steps = HashMap::new();
                for (id, now, weight) in rules.each() {
                    let then = before.get(id).filter(|(then, _)| then.shape == now.shape);
                    self.has_changed |= then.is_none_or(|(then, was)| then.bounds != now.bounds || was != weight);
                    let Some((then, _)) = then else { continue };
                    let earlier = self.steps.remove(&id).unwrap_or_else(|| vec![0.0; now.bounds.len()]);
                    let step = |(at, earlier): (usize, f64)| {
                        (now.bounds[at] - then.bounds[at]).abs().max(earlier * STEP_FADING)
                    };
                    steps.insert(id, earlier.into_iter().enumerate().map(step).collect());
                }
                self.steps = steps;
            }
        }
        self.newest = Some((version, rules.clone()));
    }

    /// One that covers the rules of `version`, unless it is too early to say how they move.
    pub fn envelope(&mut self, version: u64, rules: &RuleSet) -> Option<Arc<Envelope>> {
        if !self.has_changed && version < self.first_version + STILL_VERSIONS {
            return None;
        }
        if self.envelope.as_ref().is_none_or(|(made, _)| *made != version) {
            let loosened = |(id, rule, _): (i64, &Bounded, f64)| {
                let steps = self.steps.get(&id).into_iter().flatten().chain(std::iter::repeat(&0.0));
                rule.loosened(steps.map(|step| step * SLACK_STEPS))
            };
            let weights = match rules.weights() {
                Weights::Int(weights) => Weights::Int(weights.iter().map(|weight| *weight.max(&0)).collect()),
                Weights::Float(weights) => Weights::Float(weights.iter().map(|weight| weight.max(0.0)).collect()),
            };
            let rules = rules.with(rules.each().map(loosened).collect(), weights);
            self.envelope = Some((version, Arc::new(Envelope { rules })));
        }
        self.envelope.as_ref().map(|(_, envelope)| envelope.clone())
    }
}

impl Envelope {
    /// `None` if scoring by `rules` could fail for a row that scoring by the envelope did not.
    pub fn excess_of(&self, rules: &RuleSet) -> Option<Excess> {
        let mut excess = Excess { by_scale: [0.0; SCALES.len()], magnitude: 0.0 };
        for (id, rule, weight) in rules.each() {
            let allowed = match self.rules.get(id) {
                Some((own, allowed)) if own.covers(rule) => allowed,
                _ if rule.shape.can_fail() => return None,
                // It may be true of any row.
                _ => 0.0,
            };
            excess.by_scale.iter_mut().zip(SCALES).for_each(|(sum, scale)| *sum += (weight - scale * allowed).max(0.0));
            excess.magnitude += weight.abs() + allowed;
        }
        (excess.magnitude <= MOST_MAGNITUDE).then_some(excess)
    }
}

impl Excess {
    /// For rows that the envelope scored at no more than `ceiling`, of which at least `least_bonus` came from no rule.
    pub fn most_score(&self, ceiling: f64, least_bonus: f64) -> f64 {
        let by_scale = SCALES.iter().zip(self.by_scale).map(|(scale, excess)| scale * (ceiling - least_bonus) + excess);
        let rounding = ROUNDING * (1.0 + self.magnitude + ceiling.abs() + least_bonus.abs());
        by_scale.fold(f64::INFINITY, f64::min) + least_bonus + rounding
    }
}
