//! A weighted sum of integers, such as a model's score. No product and no widened column is ever written out.
//!
//! The terms are added to a strip of sums that stays in the nearest cache.

use arrow::{buffer::NullBuffer, datatypes::DataType};
use datafusion_expr::Operator;

use super::{
    arithmetic,
    operand::{IntOperand, int_column, within},
};
use crate::{
    Column, Int, Ints,
    column::{Width, constant_int, with_width},
    simd::{prefetch, vectorised},
    with_ints,
};

const STRIP_ROWS: usize = 256;

/// One or two factors, added or subtracted.
pub(crate) struct Term<T> {
    pub is_subtracted: bool,
    pub factors: (T, Option<T>),
}

/// The terms added from left to right, if no step of that can overflow.
pub(crate) fn sum(terms: &[Term<Column>], data_type: &DataType) -> Option<Column> {
    // Constants alone are remembered, and stay constants.
    terms.iter().flat_map(Term::factors).find(|factor| factor.as_constant().is_none())?;
    int_sum(terms, data_type)
}

impl<T> Term<T> {
    pub fn factors(&self) -> impl Iterator<Item = &T> {
        std::iter::once(&self.factors.0).chain(&self.factors.1)
    }
}

impl Term<Column> {
    /// The term as a constant and a column. `None` for the constant stands for one.
    fn split(&self, multiply: impl Fn(&Column, &Column) -> Option<Column>) -> Option<(Option<i64>, Column)> {
        let (first, Some(second)) = &self.factors else { return Some((None, self.factors.0.clone())) };
        Some(match [first, second].map(|factor| factor.as_constant().and_then(constant_int)) {
            [Some(weight), _] => (Some(weight), second.clone()),
            [_, Some(weight)] => (Some(weight), first.clone()),
            _ => (None, multiply(first, second)?),
        })
    }
}

fn int_sum(terms: &[Term<Column>], data_type: &DataType) -> Option<Column> {
    let multiply = |x: &Column, y: &Column| arithmetic::binary(Operator::Multiply, x, y, data_type);
    if terms.iter().flat_map(Term::factors).any(|factor| factor.data_type() != data_type) {
        return None;
    }
    let split = terms.iter().map(|term| term.split(multiply)).collect::<Option<Vec<_>>>()?;
    // The product of two columns is already the result.
    if let ([Term { is_subtracted: false, factors: (_, Some(_)) }], [(None, product)]) = (terms, &split[..]) {
        return Some(product.clone());
    }
    let (mut bounds, mut constant, mut weighted) = ((0, 0), 0i64, Vec::new());
    for (term, (weight, column)) in terms.iter().zip(&split) {
        let (weight, x) = (weight.unwrap_or(1), IntOperand::new(column)?);
        let [a, b] = [x.min, x.max].map(|bound| i128::from(bound) * i128::from(weight));
        within(data_type, a.min(b), a.max(b))?;
        let (weight, a, b) = if term.is_subtracted { (weight.wrapping_neg(), -a, -b) } else { (weight, a, b) };
        bounds = within(data_type, i128::from(bounds.0) + a.min(b), i128::from(bounds.1) + a.max(b))?;
        match x.ints {
            Some(ints) => weighted.push((weight, ints)),
            None => constant = constant.wrapping_add(weight.wrapping_mul(x.min)),
        }
    }
    // The low bits of the sum depend only on the low bits of the terms. Processors cannot multiply bytes.
    Some(with_width!(Width::holding(bounds.0, bounds.1).max(Width::I16), |T| {
        int_column(data_type, add_ints::<T>(constant, &weighted, split[0].1.rows()), bounds, nulls(&split))
    }))
}

pub(super) fn add_ints<T: Int>(constant: i64, terms: &[(i64, &Ints)], rows: usize) -> Vec<T> {
    by_strips(
        T::wrap(constant),
        rows,
        #[inline(always)]
        |sums, first| {
            for &(weight, ints) in terms {
                with_ints!(ints, |slots| match T::wrap(weight) {
                    one if one == T::ONE => add(sums, &slots[first..], |sum, x| sum.add_wrapping(T::wrap(x.wide()))),
                    w => add(sums, &slots[first..], |sum, x| sum.add_wrapping(w.mul_wrapping(T::wrap(x.wide())))),
                })
            }
        },
    )
}

fn nulls<W>(split: &[(W, Column)]) -> Option<NullBuffer> {
    NullBuffer::union_many(split.iter().map(|(_, column)| column.nulls()))
}

/// Calls `add_terms` with each strip of sums, and its first row.
#[inline(always)]
fn by_strips<T: Copy>(start: T, rows: usize, add_terms: impl Fn(&mut [T], usize)) -> Vec<T> {
    let mut sums = Vec::with_capacity(rows);
    let slots = &mut sums.spare_capacity_mut()[..rows];
    vectorised(
        #[inline(always)]
        move |_| {
            for (number, strip) in slots.chunks_mut(STRIP_ROWS).enumerate() {
                for slot in &mut *strip {
                    slot.write(start);
                }
                // SAFETY: the loop above wrote the strip.
                add_terms(unsafe { strip.assume_init_mut() }, number * STRIP_ROWS);
            }
        },
    );
    // SAFETY: every strip has been written.
    unsafe { sums.set_len(rows) };
    sums
}

#[inline(always)]
fn add<T: Copy, X: Copy>(sums: &mut [T], values: &[X], step: impl Fn(T, X) -> T) {
    // The processor's own prefetcher falls behind when several columns are read in turns.
    prefetch(values.as_ptr().wrapping_add(4 * STRIP_ROWS).cast(), STRIP_ROWS * size_of::<X>());
    for (sum, &value) in sums.iter_mut().zip(values) {
        *sum = step(*sum, value);
    }
}
