//! The values of the claims table.

use std::{cell::OnceCell, fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanArray, StringArray, StringBuilder},
    buffer::{BooleanBuffer, NullBuffer, OffsetBuffer},
};

use crate::{
    DAYS, Spec, Table,
    draw::{Draw, exp2, log2, scale},
    tables::{crooked, ints, longs, tenure, words},
};

const CLAIM_TYPES: [&str; 8] = ["collision", "glass", "injury", "theft", "water", "fire", "dental", "liability"];
const CHANNELS: [&str; 4] = ["web", "app", "agent", "phone"];
const OPENINGS: [&str; 3] = [
    "The insured called the next morning and said that nobody was home at the time.",
    "A neighbour made the first report, which the insured signed a few days later.",
    "Our inspector noticed the damage while on site for an unrelated appointment.",
];
const FINDINGS: [&str; 3] = [
    "The file holds a detailed bill, along with a competing quote.",
    "Nobody else saw what happened, and the police were not called.",
    "We have twice requested proof of purchase and are still waiting.",
];

/// Some claims. What several of their columns depend on is computed once, when it is first needed.
pub(crate) struct Claims<'a> {
    spec: &'a Spec,
    ids: &'a [i64],
    policies: OnceCell<Vec<i64>>,
    providers: OnceCell<Vec<i64>>,
    fraud: OnceCell<Vec<bool>>,
}

impl<'a> Claims<'a> {
    pub fn new(spec: &'a Spec, ids: &'a [i64]) -> Self {
        Self { spec, ids, policies: OnceCell::new(), providers: OnceCell::new(), fraud: OnceCell::new() }
    }

    pub fn column(&self, name: &str) -> ArrayRef {
        let ids = self.ids.iter().copied();
        match name {
            "claim_id" => longs(ids),
            "policy_id" => longs(self.policies().iter().copied()),
            "provider_id" => longs(self.providers().iter().copied()),
            "day" => ints(ids.map(day(self.spec.seed))),
            "region" => {
                let draw = self.draw(15);
                ints(self.policies().iter().map(|&policy| draw.unit(policy)).map(|u| scale(64, u * u)))
            }
            "claim_type" => words(&CLAIM_TYPES, self.units(6).map(|u| scale(8, u * u.sqrt()))),
            "amount_cents" => longs(self.tails(7, 90_000.0, 330_000.0).map(|cents| 2000 + cents)),
            "report_delay_days" => ints(self.tails(8, 9.0, 28.0)),
            "line_items" => ints(self.tails(9, 3.0, 7.0).map(|more| 1 + more)),
            "diagnosis_code" => self.diagnosis_codes(),
            "channel" => words(&CHANNELS, self.units(32).map(|u| scale(4, u))),
            "confirmed_fraud" => {
                let audited: NullBuffer = self.units(33).map(|u| u < 0.05).collect();
                Arc::new(BooleanArray::new(&BooleanBuffer::from(self.fraud()) & audited.inner(), Some(audited)))
            }
            "notes" => self.notes(),
            _ => unreachable!("claims have no column {name}"),
        }
    }

    fn policies(&self) -> &[i64] {
        let count = Table::Policies.row_count(self.spec);
        self.policies.get_or_init(|| {
            // In two passes, because short loops let the processor work on several rows at once.
            let logarithms: Vec<f64> = self.units(1).map(log2).collect();
            logarithms.into_iter().map(|logarithm| scale(count, exp2(1.3 * logarithm))).collect()
        })
    }

    /// Half of the claims go to a provider drawn by Zipf's law, half to one of three that are near the policy's holder.
    fn providers(&self) -> &[i64] {
        let count = Table::Providers.row_count(self.spec);
        let doublings = log2(count as f64 + 1.0);
        let [way, which, place] = [2, 3, 14].map(|salt| self.draw(salt));
        let provider = |(&id, &policy): (&i64, &i64)| {
            let by_fame = (exp2(doublings * which.unit(id)) as i64 - 1).clamp(0, count as i64 - 1);
            let near = place.below(count, policy) + which.below(3, id);
            let near = if near < count as i64 { near } else { near - count as i64 };
            std::hint::select_unpredictable(way.bits(id) >> 63 == 0, by_fame, near)
        };
        self.providers.get_or_init(|| self.ids.iter().zip(self.policies()).map(provider).collect())
    }

    /// The truth, which `confirmed_fraud` shows for audited claims only.
    fn fraud(&self) -> &[bool] {
        let (crooked, tenure) = (crooked(self.spec.seed), tenure(self.spec.seed));
        let is_fraud = |((u, &provider), &policy): ((f64, &i64), &i64)| {
            let chance = if crooked(provider) { 0.258 } else { 0.008 };
            u < chance + 0.03 && (u < chance || tenure(policy) < 120)
        };
        self.fraud.get_or_init(|| self.units(4).zip(self.providers()).zip(self.policies()).map(is_fraud).collect())
    }

    fn diagnosis_codes(&self) -> ArrayRef {
        let codes = self.units(30).zip(self.units(31)).flat_map(|(letter, u)| {
            let number = scale(1000, u * u * u);
            let digit = |place: i64| b'0' + (number / place % 10) as u8;
            [b'A' + scale(26, letter) as u8, digit(100), digit(10), digit(1)]
        });
        let offsets = OffsetBuffer::from_repeated_length(4, self.ids.len());
        Arc::new(StringArray::new(offsets, codes.collect::<Vec<u8>>().into(), None))
    }

    fn notes(&self) -> ArrayRef {
        let [opening, finding, reference] = [34, 35, 36].map(|salt| self.draw(salt));
        let mut notes = StringBuilder::with_capacity(self.ids.len(), self.ids.len() * 230);
        for &id in self.ids {
            let (opening, finding) = (OPENINGS[opening.below(3, id) as usize], FINDINGS[finding.below(3, id) as usize]);
            let closing = "The provider will be paid directly when the review has ended. Case";
            write!(notes, "{opening} {finding} {closing} {:016x}", reference.bits(id)).expect("memory takes any text");
            notes.append_value("");
        }
        Arc::new(notes.finish())
    }

    fn tails(&self, salt: u64, honest_mean: f64, fraud_mean: f64) -> impl Iterator<Item = i64> {
        let draw = self.draw(salt);
        let means = self.fraud().iter().map(move |&fraud| if fraud { fraud_mean } else { honest_mean });
        self.ids.iter().zip(means).map(move |(&id, mean)| draw.tail(mean, id))
    }

    fn units(&self, salt: u64) -> impl Iterator<Item = f64> {
        let draw = self.draw(salt);
        self.ids.iter().map(move |&id| draw.unit(id))
    }

    fn draw(&self, salt: u64) -> Draw {
        Draw::new(self.spec.seed, salt)
    }
}

/// The day of a claim.
pub(crate) fn day(seed: u64) -> impl Fn(i64) -> i64 {
    let draw = Draw::new(seed, 5);
    move |claim| 1 + draw.below(DAYS, claim)
}
