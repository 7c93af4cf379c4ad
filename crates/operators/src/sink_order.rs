//! The order of a sink's rows, and the three uses that a sample sort has for it: to choose splitters from a sample, to
//! cut rows into ranges at those, and to sort one range. All three compare by [`Digits`], so they cannot disagree.
//!
//! Rows that are equal in every column may go into any range that their value touches. A random number decides which, as
//! if it were one more column. So the ranges are even though a sink may repeat one row a million times.

use baton_columns::{Batch, Column, Ints, Kernels, Selection, Values, hash_int};
use baton_plan::{Sink, has_floats};

use crate::{
    Result,
    order::{Buckets, Digits, Direction, Order},
};

/// See the module.
pub struct SinkOrder {
    /// Columns, the most significant first.
    keys: Vec<(usize, Direction)>,
    kernels: Kernels,
}

impl SinkOrder {
    /// By `order_by`, then by the other columns, and at last by the signs of zeros.
    pub fn new(sink: &Sink, kernels: Kernels) -> Self {
        let others = (0..sink.schema.fields().len()).filter(|column| !sink.order_by.contains(column));
        let columns = sink.order_by.iter().copied().chain(others);
        let floats = columns.clone().filter(|&column| has_floats(sink.schema.field(column).data_type()));
        let written = sink.answer.iter().flat_map(|answer| &answer.directions);
        let written =
            written.map(|&(descending, nulls_first)| Direction { descending, nulls_first, splits_zeros: false });
        let by_value = columns.zip(written.chain(std::iter::repeat(Direction::ASCENDING)));
        Self { keys: by_value.chain(floats.map(|column| (column, Direction::BY_BITS))).collect(), kernels }
    }

    /// The rows, in order.
    pub fn sort(&self, batch: &Batch) -> Result<Batch> {
        Ok(batch.take(&Selection::new(self.order(batch, &self.keys)?)).materialise())
    }

    /// Sorts a sample. `choose` gets the numbers of its rows in that order, and gives the places of the splitters.
    pub fn splitters(&self, sample: &Batch, choose: impl FnOnce(&[u32]) -> Vec<usize>) -> Result<Batch> {
        let (sample, keys) = self.with_tie_breaker(sample, 0);
        let order = self.order(&sample, &keys)?;
        let chosen = choose(&order).into_iter().map(|place| order[place]).collect();
        Ok(sample.take(&Selection::new(chosen)).materialise())
    }

    /// The rows of each range that has any, with the range's number. Each `seed` breaks ties in another way.
    pub fn partition(&self, splitters: &Batch, batch: &Batch, seed: u64) -> Result<Vec<(usize, Batch)>> {
        let Buckets { rows, starts } = Buckets::new(&self.ranges(splitters, batch, seed)?, splitters.rows() + 1);
        let dealt = batch.take(&Selection::new(rows)).materialise();
        let filled = starts.windows(2).enumerate().filter(|(_, ends)| ends[0] < ends[1]);
        Ok(filled.map(|(range, ends)| (range, dealt.slice(ends[0] as usize, (ends[1] - ends[0]) as usize))).collect())
    }

    /// For each row, how many splitters are less. This is a binary search by one column at a time, which reads a column
    /// only for the rows that tie with a splitter in the columns before it.
    fn ranges(&self, splitters: &Batch, batch: &Batch, seed: u64) -> Result<Vec<u32>> {
        let (batch, keys) = self.with_tie_breaker(batch, seed);
        // A row ties with the splitters from its `less` up to its `not_greater`.
        let (mut less, mut not_greater) = (vec![0; batch.rows()], vec![splitters.rows() as u32; batch.rows()]);
        let mut tied = Vec::from_iter(0..batch.rows() as u32);
        for (column, direction) in keys {
            tied.retain(|&row| less[row as usize] < not_greater[row as usize]);
            if tied.is_empty() {
                break;
            }
            let own = match batch.column(column) {
                all if tied.len() == batch.rows() => all.clone(),
                some => some.take(&Selection::new(tied.clone())),
            };
            let digits =
                Digits::new(&Column::concat(&[splitters.column(column).clone(), own]), direction, self.kernels)?;
            let (of_splitters, of_rows) = digits.values.split_at(splitters.rows());
            for (&row, &value) in tied.iter().zip(of_rows) {
                let (less, not_greater) = (&mut less[row as usize], &mut not_greater[row as usize]);
                let rivals = &of_splitters[*less as usize..*not_greater as usize];
                *not_greater = *less + rivals.partition_point(|&rival| rival <= value) as u32;
                *less += rivals.partition_point(|&rival| rival < value) as u32;
            }
        }
        Ok(less)
    }

    fn order(&self, batch: &Batch, keys: &[(usize, Direction)]) -> Result<Vec<u32>> {
        let mut order = Order::new(&Buckets::single(batch.rows()), batch.rows(), self.kernels);
        order.refine(keys.iter().map(|&(column, direction)| (batch.column(column).clone(), direction)))?;
        Ok(order.into_rows())
    }

    /// The rows with one more column, of random numbers, and the keys with that as the last.
    fn with_tie_breaker(&self, batch: &Batch, seed: u64) -> (Batch, Vec<(usize, Direction)>) {
        let first = hash_int(seed as i64) as i64;
        let numbers = (0..batch.rows() as i64).map(|row| hash_int(first.wrapping_add(row)) as i32);
        let numbers = Values::Int(Ints::new(numbers.collect::<Vec<_>>()));
        let columns = [batch.columns(), &[Column::new(arrow::datatypes::DataType::Int32, numbers, None)]].concat();
        let keys = [&self.keys[..], &[(batch.columns().len(), Direction::ASCENDING)]].concat();
        (Batch::new(columns, batch.rows()), keys)
    }
}
