//! `arg_min` and `arg_max` by a key that compares as an integer. Only the rows that have their group's best key so far are
//! asked for their value, and those are few.

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Int, Ints, Kernels, Selection, simd, with_ints};

use super::{Extremes, best_of_frames, extremes};
use crate::{Accumulator, Aggregate, Failure, Frames, Grouping, Result, Signature, Typing, ordering::fixed_ordinals};

/// It takes a value and then a key, which [has ordinals](crate::ordering::has_ordinals). Ties go to the least value.
pub(crate) struct ByKey {
    pub is_max: bool,
}

impl Aggregate for ByKey {
    fn name(&self) -> &'static str {
        if self.is_max { "arg_max" } else { "arg_min" }
    }

    fn typing(&self) -> Typing {
        Typing::Own(|arguments| Ok(Signature { arguments: arguments.into(), result: arguments[0].clone() }))
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn accumulator(&self, signature: &Signature, kernels: Kernels) -> Box<dyn Accumulator> {
        Box::new(Groups::new(self.is_max, &signature.arguments[0], kernels))
    }

    fn over_frames(&self, _: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        let (values, ranks) = ((frames.sort_keys)(&arguments[0], false)?, ranks(&arguments[1], self.is_max));
        let is_skipped = |row| frames.nulls.is_some_and(|nulls| nulls.is_null(row));
        Ok(best_of_frames(frames, &arguments[0], |row| (is_skipped(row), ranks[row], values[row])))
    }

    fn has_small_state(&self, signature: &Signature) -> bool {
        super::MIN.has_small_state(signature)
    }
}

/// The better a key, the less its rank.
pub(super) fn ranks(keys: &Column, is_max: bool) -> Vec<i64> {
    let (ordinals, flip) = (fixed_ordinals(keys, false).expect("the type has ordinals"), -i64::from(is_max));
    with_ints!(&ordinals, |ordinals| simd::map(ordinals, move |it| it.wide() ^ flip))
}

/// Each group's least rank, and the least value among the rows that have it. Its state is that value and that rank.
pub(super) struct Groups {
    pub is_max: bool,
    ranks: Vec<i64>,
    values: Box<dyn Extremes>,
}

impl Groups {
    pub fn new(is_max: bool, values: &DataType, kernels: Kernels) -> Self {
        Self { is_max, ranks: Vec::new(), values: extremes(values, false, kernels) }
    }

    /// It asks for the `values` of the rows that have their group's least rank.
    pub fn take(
        &mut self,
        grouping: &Grouping,
        ranks: &[i64],
        values: impl FnOnce(&Selection) -> Result<Column>,
    ) -> Result<()> {
        let (groups, least, mut rows) = (grouping.ids(), &mut self.ranks[..], Vec::new());
        for (row, (&group, &rank)) in groups.iter().zip(ranks).enumerate() {
            if rank <= least[group as usize] {
                if rank < std::mem::replace(&mut least[group as usize], rank) {
                    self.values.forget(group as usize);
                }
                rows.push(row as u32);
            }
        }
        rows.retain(|&row| ranks[row as usize] == least[groups[row as usize] as usize]);
        if rows.is_empty() {
            return Ok(());
        }
        let grouping = Grouping::Ids(rows.iter().map(|&row| groups[row as usize]).collect());
        self.values.update(&grouping, &[values(&Selection::new(rows))?])
    }
}

impl Accumulator for Groups {
    fn width(&self) -> usize {
        2
    }

    fn reserve(&mut self, groups: usize) {
        self.ranks.reserve(groups);
        self.values.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.ranks.resize(groups, i64::MAX);
        self.values.resize(groups);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        self.take(grouping, &ranks(&arguments[1], self.is_max), |rows| Ok(arguments[0].take(rows)))
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.take(grouping, &state[1].ints().expect("ranks are integers").to_buffer::<i64>(), |rows| {
            Ok(state[0].take(rows))
        })
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        Ok(vec![self.values.into_column(nulls)?, column_of(self.ranks)])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        Ok(vec![arguments[0].clone(), column_of(ranks(&arguments[1], self.is_max))])
    }

    fn into_results(self: Box<Self>, _: &Signature, _: Option<Vec<i64>>, nulls: Option<NullBuffer>) -> Result<Column> {
        self.values.into_column(nulls)
    }
}

fn column_of(ranks: Vec<i64>) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(ranks), None)
}
