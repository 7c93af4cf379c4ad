//! The values of the claims table.

use std::{cell::OnceCell, fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanArray, StringArray, StringBuilder},
    buffer::{BooleanBuffer, NullBuffer, OffsetBuffer},
};

use crate::{
    DAYS, Spec, Table,
    draw::{Draw, exp2, exponential, least, log2, scale, whole},
    loops::{map, zip},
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
        match name {
            "claim_id" => longs(self.ids, |id| id),
            "policy_id" => longs(self.policies(), |policy| policy),
            "provider_id" => longs(self.providers(), |provider| provider),
            "day" => ints(self.ids, day(self.spec.seed)),
            "region" => {
                let draw = self.draw(15);
                ints(self.policies(), move |policy| scale(64, draw.unit(policy) * draw.unit(policy)))
            }
            "claim_type" => words(&CLAIM_TYPES, &self.units(6), |u| scale(8, u * u.sqrt())),
            "amount_cents" => longs(&self.tails(7, 90_000.0, 330_000.0), |cents| 2000 + cents),
            "report_delay_days" => ints(&self.tails(8, 9.0, 28.0), |days| days),
            "line_items" => ints(&self.tails(9, 3.0, 7.0), |more| 1 + more),
            "diagnosis_code" => self.diagnosis_codes(),
            "channel" => words(&CHANNELS, &self.units(32), |u| scale(4, u)),
            "confirmed_fraud" => {
                let (units, fraud) = (self.units(33), self.fraud());
                let audited = BooleanBuffer::collect_bool(units.len(), |row| units[row] < 0.05);
                let fraud = BooleanBuffer::collect_bool(fraud.len(), |row| fraud[row]);
                Arc::new(BooleanArray::new(&fraud & &audited, Some(NullBuffer::new(audited))))
            }
            "notes" => self.notes(),
            _ => unreachable!("claims have no column {name}"),
        }
    }

    fn policies(&self) -> &[i64] {
        let count = Table::Policies.row_count(self.spec);
        self.policies.get_or_init(|| {
            // In two passes, because short loops let the processor work on several rows at once.
            map(&map(&self.units(1), log2), move |logarithm| scale(count, exp2(1.3 * logarithm)))
        })
    }

    /// Half of the claims go to a provider drawn by Zipf's law, half to one of three that are near the policy's holder.
    fn providers(&self) -> &[i64] {
        self.providers.get_or_init(|| {
            let count = u32::try_from(Table::Providers.row_count(self.spec)).expect("claims have a limit");
            let (doublings, last) = (log2(f64::from(count) + 1.0), i64::from(count) - 1);
            let [way, which, place] = [2, 3, 14].map(|salt| self.draw(salt));
            let by_fame = map(&self.units(3), move |u| whole(least(exp2(doublings * u).floor() - 1.0, last as f64)));
            // It is negative for a claim that goes by fame.
            let near = zip(self.ids, self.policies(), move |id, policy| {
                let near = place.below(count, policy) + which.below(3, id);
                (if near <= last { near } else { near - last - 1 }) | !(way.bits(id) as i64 >> 63)
            });
            zip(&by_fame, &near, |by_fame, near| if near < 0 { by_fame } else { near })
        })
    }

    /// The truth, which `confirmed_fraud` shows for audited claims only.
    fn fraud(&self) -> &[bool] {
        self.fraud.get_or_init(|| {
            let (crooked, tenure, units) = (crooked(self.spec.seed), tenure(self.spec.seed), self.units(4));
            let chances = map(self.providers(), move |provider| if crooked(provider) { 0.258 } else { 0.008 });
            let mut fraud = zip(&units, &chances, |u, chance| u < chance + 0.03);
            for (row, (is_fraud, &policy)) in fraud.iter_mut().zip(self.policies()).enumerate() {
                if *is_fraud {
                    *is_fraud = units[row] < chances[row] || tenure(policy) < 120;
                }
            }
            fraud
        })
    }

    fn diagnosis_codes(&self) -> ArrayRef {
        let codes = zip(&self.units(30), &self.units(31), |letter, u| {
            let number = scale(1000, u * u * u) as u16;
            let digit = |place: u16| b'0' + (number / place % 10) as u8;
            [b'A' + scale(26, letter) as u8, digit(100), digit(10), digit(1)]
        });
        let offsets = OffsetBuffer::from_repeated_length(4, self.ids.len());
        Arc::new(StringArray::new(offsets, codes.into_flattened().into(), None))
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

    fn tails(&self, salt: u64, honest_mean: f64, fraud_mean: f64) -> Vec<i64> {
        let means = move |is_fraud| if is_fraud { fraud_mean } else { honest_mean };
        zip(&self.units(salt), self.fraud(), move |u, is_fraud| exponential(means(is_fraud), u))
    }

    fn units(&self, salt: u64) -> Vec<f64> {
        let draw = self.draw(salt);
        map(self.ids, move |id| draw.unit(id))
    }

    fn draw(&self, salt: u64) -> Draw {
        Draw::new(self.spec.seed, salt)
    }
}

/// The day of a claim.
pub(crate) fn day(seed: u64) -> impl Fn(i64) -> i64 {
    let draw = Draw::new(seed, 5);
    move |claim| 1 + draw.below(DAYS as u32, claim)
}
