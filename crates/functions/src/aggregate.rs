//! What an aggregate function says about itself, and how it computes.

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Kernels};

use crate::{FloatSums, Frames, Grouping, Result};

/// An aggregate function. It skips every row in which one of its [needed](Self::needed_arguments) arguments is NULL.
pub trait Aggregate: Sync {
    /// Its name in SQL.
    fn name(&self) -> &'static str;

    /// Which arguments it takes, and what it gives.
    fn typing(&self) -> Typing;

    /// Whether it can fail for arguments that have not.
    fn failure(&self) -> Failure;

    /// The state of no groups yet. With [`Kernels::Plain`] it should take no shortcuts: tests compare the two.
    fn accumulator(&self, signature: &Signature, kernels: Kernels) -> Box<dyn Accumulator>;

    /// The result over each row's frame in a window. [`Frames::slide`] serves any state from which a row can be
    /// removed, and takes care of NULLs and `DISTINCT`. The function itself must give NULL for a frame in which no row
    /// counts, unless it has a result [for no rows](Self::of_no_rows). [`Frames::counts`] shows which those are.
    fn over_frames(&self, signature: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column>;

    /// Its other names in SQL.
    fn aliases(&self) -> &'static [&'static str] {
        &[]
    }

    /// How many of its first arguments make it skip a row by being NULL. Only a function for groups alone may say fewer than all.
    fn needed_arguments(&self) -> usize {
        usize::MAX
    }

    /// Its result for no rows, if that is not NULL.
    fn of_no_rows(&self) -> Option<i64> {
        None
    }

    /// How its result follows from those of the parts of a group, if a plan can express that.
    fn decomposition(&self) -> Option<Decomposition> {
        None
    }

    /// If its result follows from the exact sums of its arguments and of some products of two: which are multiplied. Its
    /// [terms](Accumulator::add_terms) are then the arguments, and each rounded product and what that lacks.
    fn products(&self) -> Option<&'static [[usize; 2]]> {
        None
    }

    /// Whether `DISTINCT` makes no difference to it.
    fn ignores_duplicates(&self) -> bool {
        false
    }

    /// Whether it matters only that an argument is not NULL. It must then also work without any argument.
    fn ignores_values(&self) -> bool {
        false
    }

    /// Whether it should be given integers as they are, where its [`Typing`] would cast them to floats.
    fn prefers_integers(&self) -> bool {
        false
    }

    /// Whether a group's state is a few numbers, so that it is cheap to keep one for every row.
    fn has_small_state(&self, _: &Signature) -> bool {
        false
    }
}

/// Two floats hold the product of any two of these sizes exactly.
pub const FACTOR_SIZES: [f64; 2] = [1e-120, 1e120];

/// The types of one call.
#[derive(Clone, Debug, PartialEq)]
pub struct Signature {
    /// `count(*)` has none.
    pub arguments: Vec<DataType>,
    /// It may be wider than the function's [`Typing`] says: see [`Failure::SumOverflows`] and [`Decomposition::Sum`].
    pub result: DataType,
}

/// How the types of a call are found.
#[derive(Clone, Copy)]
pub enum Typing {
    /// As for DataFusion's function of the same name.
    DataFusion,
    /// The same, except that it cannot give an `INTERVAL`.
    DataFusionWithoutIntervals,
    /// From the types of the arguments as written: those that they are cast to, and that of the result. An error says
    /// what the function takes, such as "one number".
    Own(fn(&[DataType]) -> Result<Signature, &'static str>),
}

/// When an aggregate fails. The optimizer must neither lose such an error nor raise it for a group that no one reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// It has a result for any rows.
    Never,
    /// It adds up its argument, and fails if that is too large for its result, which a float never is. It can give its
    /// result in a wider decimal type instead.
    SumOverflows,
}

/// How a result follows from the results for disjoint sets of rows. The optimizer then spreads a window over all
/// shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decomposition {
    /// It is the sum of their counts.
    Count,
    /// It is the sum of their exact sums. In a window, the function must include [`Frames::earlier`].
    Sum,
    /// It is that sum divided by that count, and the function must include [`Frames::earlier`] too.
    Mean,
    /// It is the least of them.
    Least,
    /// It is the greatest of them.
    Greatest,
}

/// The running states of one call, one for each group. It is never given a row in which a needed argument is NULL.
///
/// To cross the network, the **state** of each group becomes a row of a fixed number of columns, of any types. The
/// first is NULL for a group without rows.
pub trait Accumulator: Send {
    /// How many columns its state has.
    fn width(&self) -> usize;

    /// Whether [`Self::into_results`] needs the number of rows of each group. The caller keeps and merges those.
    fn needs_counts(&self) -> bool {
        false
    }

    /// Allocates for this many more groups.
    fn reserve(&mut self, groups: usize);

    /// Makes it have this many groups. The new ones have no rows.
    fn resize(&mut self, groups: usize);

    /// Adds rows to their groups.
    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()>;

    /// Adds values to one of its sums, or to its least or greatest. Only a function with [`Aggregate::products`] has several,
    /// and no argument behind those may be beyond [`FACTOR_SIZES`](crate::FACTOR_SIZES), unless it is zero.
    fn add_terms(&mut self, _position: usize, grouping: &Grouping, values: &Column) -> Result<()> {
        self.update(grouping, std::slice::from_ref(values))
    }

    /// Itself, if it only adds up floats. Several of those are updated in one pass.
    fn as_float_sums(&mut self) -> Option<&mut FloatSums> {
        None
    }

    /// Adds states to their groups. This must be commutative and associative, exactly. It is never given a state
    /// whose first column is NULL.
    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()>;

    /// The state of each group. Its first column has `nulls`, which mark the groups without rows.
    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>>;

    /// The state that each row would have as a group of its own. Here the first argument is NULL in each row that is to
    /// be skipped, and the first column of the state must be too.
    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>>;

    /// The result for each group. `nulls` marks those without rows.
    fn into_results(
        self: Box<Self>,
        signature: &Signature,
        counts: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column>;
}
