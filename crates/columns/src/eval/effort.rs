//! Guesses what a node costs, to decide whether it pays to compute it for [`Combinations`] and not for rows.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::dag::{Form, Node, Step};
use crate::{Column, fast::Combinations, plain::Function};

/// The unit is one simple pass over narrow integers, about a tenth of a nanosecond a row.
const LOOK_UP: usize = 4;
/// Floats are mostly looked up one at a time, which costs as much as many steps over a tile.
const FLOAT_LOOK_UP: usize = 10;
const AXIS: usize = 3;
/// A function that has no kernel of ours.
const PLAIN: usize = 150;
/// More columns will hardly have few combinations.
const MOST_COLUMNS: usize = 8;

/// All that a node computes from the columns of a batch.
#[derive(Clone, Debug)]
pub(super) struct Effort {
    /// The nodes of those columns.
    pub columns: Vec<usize>,
    passes: usize,
}

impl Effort {
    /// `None` if the node must be computed for the rows themselves. `id` is its place after `nodes`.
    pub fn of(form: &Form, id: usize, nodes: &[Node]) -> Option<Self> {
        let own = match &form.step {
            Step::Column(_) => return Some(Self { columns: vec![id], passes: 0 }),
            Step::Rules(_) | Step::Try | Step::ErrorOf(_) | Step::InRow(_) | Step::Raise => return None,
            Step::Apply(function) if function.may_explode() => return None,
            Step::Apply(function) => passes(function, form, nodes),
            Step::Case => form.arguments.len() / 2,
            _ => 0,
        };
        let mut all = Self { columns: Vec::new(), passes: own };
        for &argument in &form.arguments {
            let below = nodes[argument].effort.as_ref()?;
            all.columns.extend(&below.columns);
            all.passes = all.passes.saturating_add(below.passes);
        }
        all.columns.sort_unstable();
        all.columns.dedup();
        all.passes = if all.columns.is_empty() { 0 } else { all.passes.min(100 * PLAIN) };
        (all.columns.len() <= MOST_COLUMNS).then_some(all)
    }

    /// Whether any combinations could repay their look-up.
    pub fn is_notable(&self) -> bool {
        self.passes > LOOK_UP
    }

    /// Whether these do, for a result of this type.
    pub fn is_saved_by(&self, combinations: &Combinations, columns: &[Column], result: &DataType) -> bool {
        let look_up = |of: &DataType, otherwise| if *of == DataType::Float64 { FLOAT_LOOK_UP } else { otherwise };
        let unread = columns.iter().filter(|column| column.as_unread_take().is_some());
        let (unread, rows) = (unread.map(|column| look_up(column.data_type(), 1)).sum::<usize>(), columns[0].rows());
        let combining = if combinations.axes() == 1 { 0 } else { AXIS * combinations.axes() };
        // Listing, and making the results compact, is not vectorised.
        let listing = (self.passes + 20 * combinations.axes() + LOOK_UP * columns.len()) * combinations.count();
        (self.passes + unread) * rows > (look_up(result, LOOK_UP) + combining) * rows + listing
    }
}

fn passes(function: &Function, form: &Form, nodes: &[Node]) -> usize {
    let varying = || form.arguments.iter().zip(&form.is_literal).filter(|(_, is_literal)| !**is_literal);
    let types = || varying().map(|(&argument, _)| &nodes[argument].form.data_type);
    let is_simple = |of: &DataType| of.is_integer() || matches!(of, DataType::Float64 | DataType::Boolean);
    match function {
        // A function of one dictionary is remembered for each entry anyway.
        _ if types().eq([&DataType::Utf8]) => 1,
        Function::Binary(operator) if operator.supports_propagation() && form.data_type == DataType::Boolean => {
            types().find(|of| **of == DataType::Utf8).map_or(1, |_| PLAIN)
        }
        _ if !types().chain([&form.data_type]).all(is_simple) => PLAIN,
        Function::Binary(Operator::Divide | Operator::Modulo) if form.is_literal[1] => 3,
        Function::Binary(Operator::Divide | Operator::Modulo) => 8,
        Function::InList(list) => list.len().min(PLAIN),
        Function::Scalar(function) => match function.name() {
            "abs" | "least" | "greatest" | "nullif" | "floor" | "ceil" | "trunc" | "signum" => 1,
            "round" | "sqrt" => 8,
            "exp" | "ln" | "log2" | "log10" => 25,
            _ => PLAIN,
        },
        Function::Cast if form.data_type.is_integer() => 0,
        _ => 1,
    }
}
