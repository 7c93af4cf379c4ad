//! Division by a uniform value, without the processor's divider, which takes as long as thirty multiplications.
//!
//! A reciprocal in two floats gives the quotient to 103 bits, and so one of the two floats beside it. Its remainder is
//! then exact, and by Markstein's theorem one correction with the rounded reciprocal gives the nearest. So the bits are
//! those of a division, unless a step overflows or underflows. A **hopeful** program guards against that.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;

use crate::{
    Builder, Op, Value,
    builder::{Kind, NodeId},
};

/// Within these, no step overflows, and none loses bits to an underflow.
const DIVISORS: [f64; 2] = [1e-40, 1e40];
const DIVIDENDS: [f64; 2] = [1e-220, 1e220];
/// A sum of products of so many inputs and parameters within the limits of divisors is within those of dividends, or zero.
const MOST_FACTORS: usize = 3;
/// That is looked for in at most so many steps.
const MOST_STEPS: usize = 16;
/// If a divisor's last `n` bits are zero, no quotient is within `107 - n` bits of the middle between two floats. With so
/// many, as a whole number mostly has, none needs a correction.
const SHORT_ZEROS: u32 = 8;
/// The divider works beside the other units, so it is left one division in so many.
const DIVIDERS_SHARE: usize = 4;

#[derive(Default)]
pub(crate) struct Quotients {
    pub may_hope: bool,
    pub has_hoped: bool,
    known: HashMap<[NodeId; 2], NodeId>,
    /// The inputs whose sizes are guarded.
    guarded: BTreeSet<NodeId>,
    /// For each phase, and for its dividends and their inputs: just under the least size but zero, and the greatest.
    sizes: BTreeMap<(usize, bool), [NodeId; 2]>,
}

impl Builder {
    /// Its program may be [hopeful](crate::Program::is_hopeful).
    pub fn hopeful() -> Self {
        let builder = Self::default();
        builder.0.borrow_mut().quotients.may_hope = true;
        builder
    }

    pub(crate) fn guard_dividends(&self) {
        let sizes = std::mem::take(&mut self.0.borrow_mut().quotients.sizes);
        for ((_, is_source), [least, greatest]) in sizes {
            let limits = if is_source { DIVISORS } else { DIVIDENDS };
            (self.at(least).zip(Op::Less, limits[0]) | self.at(greatest).zip(Op::NotAtMost, limits[1])).forbid();
        }
    }
}

impl Value<'_> {
    /// The bits of `self / divisor`. `is_whole` says that this is a whole number of at most 64 bits.
    pub fn over(self, divisor: Self, is_whole: bool) -> Self {
        let (builder, fits) = (self.builder(), |by: &f64| (DIVISORS[0]..=DIVISORS[1]).contains(by));
        let zeros = divisor.as_float().filter(fits).map(|by| by.to_bits().trailing_zeros());
        let (may_hope, turn, known) = {
            let quotients = &builder.0.borrow().quotients;
            (quotients.may_hope, quotients.known.len(), quotients.known.get(&[self.id, divisor.id]).copied())
        };
        match zeros {
            _ if self.is_uniform() || !divisor.is_uniform() => self / divisor,
            Some(52..) => self * (builder.float(1.0) / divisor),
            Some(zeros) if is_whole => self.by_reciprocal(divisor, zeros >= SHORT_ZEROS),
            _ if !may_hope || (zeros.is_none() && divisor.as_word().is_some()) => self / divisor,
            _ if let Some(known) = known => builder.at(known),
            _ => {
                let is_short = zeros.is_some_and(|zeros| zeros >= SHORT_ZEROS);
                let quotient = match turn % DIVIDERS_SHARE {
                    0 => self / divisor,
                    _ => (self.hope(divisor, is_whole), self.by_reciprocal(divisor, is_short)).1,
                };
                builder.0.borrow_mut().quotients.known.insert([self.id, divisor.id], quotient.id);
                quotient
            }
        }
    }

    fn by_reciprocal(self, divisor: Self, is_short: bool) -> Self {
        let builder = self.builder();
        // Neither part is negative, so a zero keeps its sign.
        let (reciprocal, rest) = (builder.float(1.0) / divisor, |part: Self| part.mul_add(-divisor, 1.0));
        let high = reciprocal.zip(Op::SubtractInts, rest(reciprocal).zip(Op::Less, 0.0).map(Op::SignBit));
        let near = self.mul_add(high, self * (rest(high) / divisor));
        if is_short {
            near
        } else {
            builder.apply(Op::MultiplySubtract, &[near, divisor, self]).mul_add(-reciprocal, near)
        }
    }

    fn hope(self, divisor: Self, is_whole: bool) {
        let builder = self.builder();
        (divisor.zip(Op::Less, DIVISORS[0]) | divisor.zip(Op::NotAtMost, DIVISORS[1])).forbid();
        builder.0.borrow_mut().quotients.has_hoped = true;
        if is_whole {
            return;
        }
        // The copies of an unrolled join share their inputs, so it is cheaper to guard those.
        let (mut sources, mut steps) = (Vec::new(), 0);
        let is_simple = self.factors(&mut sources, &mut steps).is_some_and(|factors| factors <= MOST_FACTORS);
        let is_new =
            |id: &&NodeId| !builder.at(**id).is_uniform() && !builder.0.borrow().quotients.guarded.contains(id);
        if !is_simple || sources == [self.id] || sources.iter().filter(is_new).count() > 1 {
            return self.guard_size(false);
        }
        for source in sources.into_iter().map(|id| builder.at(id)) {
            if source.is_uniform() {
                let is_outside = source.abs().zip(Op::Less, DIVISORS[0]) | source.abs().zip(Op::NotAtMost, DIVISORS[1]);
                (is_outside & source.zip(Op::NotEqual, 0.0)).forbid();
            } else if builder.0.borrow_mut().quotients.guarded.insert(source.id) {
                source.guard_size(true);
            }
        }
    }

    /// If it is made of inputs and uniform values by adding and multiplying: the most factors of a product. It notes those
    /// `sources` that are not integers.
    fn factors(self, sources: &mut Vec<NodeId>, steps: &mut usize) -> Option<usize> {
        let (kind, arguments) = {
            let node = &self.builder().0.borrow().nodes[self.id as usize];
            (node.kind, Vec::from_iter(node.arguments.iter().map(|&id| self.builder().at(id))))
        };
        *steps = Some(*steps + 1).filter(|steps| *steps <= MOST_STEPS)?;
        let mut of = |at: usize| arguments[at].factors(sources, steps);
        match kind {
            _ if self.is_uniform() || matches!(kind, Kind::Load(..) | Kind::Gather(..)) => {
                sources.extend((!sources.contains(&self.id)).then_some(self.id));
                Some(1)
            }
            Kind::Apply(Op::FromInt) => Some(1),
            Kind::Apply(Op::Add | Op::Subtract) => Some(of(0)?.max(of(1)?)),
            Kind::Apply(Op::Multiply) => Some(of(0)? + of(1)?),
            Kind::Apply(Op::And) if arguments[1].as_word() == Some(u64::MAX >> 1) => of(0),
            _ => None,
        }
    }

    /// Has it be zero, or within the limits of dividends, or of divisors if it `is_source`.
    fn guard_size(self, is_source: bool) {
        let (builder, key) = (self.builder(), (self.phase(), is_source));
        let earlier = builder.0.borrow().quotients.sizes.get(&key).copied();
        // The bits before those of zero are a NaN, which these pass over.
        let [least, greatest] = earlier.map_or([builder.float(1.0); 2], |ids| ids.map(|id| builder.at(id)));
        let own =
            [self.abs().zip(Op::SubtractInts, builder.word(1)).zip(Op::Min, least), self.abs().zip(Op::Max, greatest)];
        builder.0.borrow_mut().quotients.sizes.insert(key, own.map(|value| value.id));
    }
}
