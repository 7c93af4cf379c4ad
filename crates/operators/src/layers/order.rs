//! Compares the rows of each group, a whole layer at a time.

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer};
use baton_columns::{
    Column, Int, Ints,
    simd::{self, Side},
    with_ints,
};

use super::Layers;
use crate::{order::Direction, partial_top_k::standings};

impl Layers {
    /// Ranking compares each layer with each other.
    pub const MOST_RANKED: usize = 16;

    /// The first row of each group in this order, those that tie with it, and perhaps more.
    pub fn firsts(&self, order: &[Column], directions: &[Direction]) -> BooleanBuffer {
        let mut firsts = BooleanBuffer::new_set(self.groups * self.count);
        for (column, direction) in self.deciding(order, directions) {
            firsts = match column.floats().filter(|_| column.nulls().is_none() && !firsts.has_false()) {
                // NaN is the greatest, and ties with itself.
                Some(floats) if !direction.splits_zeros => {
                    let ties = |a: f64, b: f64| (a == b) | a.is_nan() & b.is_nan();
                    match direction.descending {
                        false => self.best(floats, |best, next| (next < best) | best.is_nan(), ties),
                        true => self.best(floats, |best, next| (next > best) | next.is_nan(), ties),
                    }
                }
                _ if let Some(ints) = column.ints().filter(|_| column.nulls().is_none()) => with_ints!(ints, |slots| {
                    let worst = Side::Constant(Int::wrap(if direction.descending { ints.min() } else { ints.max() }));
                    let left = firsts.has_false().then(|| simd::blend(&firsts, Side::Slots(slots), worst));
                    let slots = left.as_deref().unwrap_or(slots);
                    &firsts
                        & &match direction.descending {
                            false => self.best(slots, |best, next| next < best, |a, b| a == b),
                            true => self.best(slots, |best, next| next > best, |a, b| a == b),
                        }
                }),
                _ => {
                    let Some(standings) = standings(column, direction) else { break };
                    let standings = simd::blend(&firsts, Side::Slots(&standings), Side::Constant(i64::MAX));
                    &firsts & &self.best(&standings, |best, next| next < best, |a, b| a == b)
                }
            };
            // A NULL shares its standing with the least or the greatest integer, and does not tie with it.
            if column.nulls().is_some() || simd::count_set(&firsts) == self.groups {
                break;
            }
        }
        firsts
    }

    /// The `rank` of each row in this order, and whether any two tie; if its columns are simple enough.
    pub fn ranks(&self, order: &[Column], directions: &[Direction]) -> Option<(Ints, bool)> {
        (self.count <= Self::MOST_RANKED).then_some(())?;
        let mut ranks = vec![1i8; self.groups * self.count];
        let pairs = (0..self.count).flat_map(|later| (0..later).map(move |earlier| [earlier, later]));
        let mut ties = Vec::from_iter(pairs.map(|pair| (pair, BooleanBuffer::new_set(self.groups))));
        let mut order = self.deciding(order, directions);
        while !ties.is_empty()
            && let Some((column, direction)) = order.next()
        {
            let standings = standings(column, direction).filter(|_| column.nulls().is_none())?;
            let layer = |layer: usize| Side::Slots(&standings[layer * self.groups..][..self.groups]);
            for ([a, b], tied) in &mut ties {
                for (own, other) in [(*a, *b), (*b, *a)] {
                    let behind =
                        &*tied & &simd::zip_bits(layer(own), layer(other), self.groups, |own, other| own > other);
                    let steps = simd::blend(&behind, Side::Constant(1), Side::Constant(0));
                    ranks[own * self.groups..].iter_mut().zip(steps).for_each(|(rank, step)| *rank += step);
                    *tied = &*tied ^ &behind;
                }
            }
            ties.retain(|(_, tied)| tied.has_true());
        }
        Some((Ints::bounded(ranks, 1, self.count as i64), !ties.is_empty()))
    }

    /// The columns of an order that may differ within a group.
    fn deciding<'a>(
        &'a self,
        order: &'a [Column],
        directions: &'a [Direction],
    ) -> impl Iterator<Item = (&'a Column, Direction)> {
        order.iter().zip(directions.iter().copied()).filter(|(column, _)| self.of_group(column).is_none())
    }

    /// The rows that tie with the best of their group. A value replaces the best so far if that `yields_to` it.
    #[inline(always)]
    fn best<T: Copy>(
        &self,
        values: &[T],
        yields_to: impl Fn(T, T) -> bool + Copy,
        ties: impl Fn(T, T) -> bool + Copy,
    ) -> BooleanBuffer {
        let better = move |best, next| std::hint::select_unpredictable(yields_to(best, next), next, best);
        let best = self.fold(values, |value| value, better);
        let mut rows = BooleanBufferBuilder::new(values.len());
        for layer in values.chunks(self.groups) {
            rows.append_buffer(&simd::zip_bits(Side::Slots(layer), Side::Slots(&best), self.groups, ties));
        }
        rows.finish()
    }
}
