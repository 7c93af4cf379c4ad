//! Compares the rows of each group, a whole layer at a time.

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer};
use baton_columns::{
    Column, Ints,
    simd::{self, Side},
};
use baton_functions::ordering::float_to_ordinal;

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
                Some(floats) if !direction.splits_zeros => {
                    let flip = -i64::from(direction.descending);
                    self.least(floats, move |float| float_to_ordinal(float + 0.0) ^ flip)
                }
                _ => {
                    let Some(standings) = standings(column, direction) else { break };
                    let standings = simd::blend(&firsts, Side::Slots(&standings), Side::Constant(i64::MAX));
                    &firsts & &self.least(&standings, |standing| standing)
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

    /// The rows that have the least `standing` of their group.
    #[inline(always)]
    fn least<T: Copy>(&self, values: &[T], standing: impl Fn(T) -> i64 + Copy) -> BooleanBuffer {
        let mut least = simd::map(&values[..self.groups], standing);
        for layer in values.chunks(self.groups).skip(1) {
            least = simd::zip(Side::Slots(&least), Side::Slots(layer), self.groups, move |least, value| {
                least.min(standing(value))
            });
        }
        let mut rows = BooleanBufferBuilder::new(values.len());
        for layer in values.chunks(self.groups) {
            let own = simd::map(layer, standing);
            rows.append_buffer(&simd::zip_bits(Side::Slots(&own), Side::Slots(&least), self.groups, |own, least| {
                own == least
            }));
        }
        rows.finish()
    }
}
