//! The functions that an expression can apply.

use std::sync::Arc;

use datafusion_common::ScalarValue;
use datafusion_expr::{Operator, ScalarUDF};

/// A step that needs all its arguments, for every row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Function {
    Binary(Operator),
    Not,
    Negate,
    IsNull,
    Cast,
    TryCast,
    /// Both casts of a [text that is rounded](super::rounded_text).
    RoundText,
    InList(Arc<[ScalarValue]>),
    RangeBucket(baton_expr::RangeBuckets),
    Scalar(Arc<ScalarUDF>),
}

impl Function {
    /// Whether it is a waste to try it on values that no row has: a length could make a result of any size.
    pub fn may_explode(&self) -> bool {
        let names = ["repeat", "lpad", "rpad", "array_repeat", "array_resize", "range", "generate_series"];
        matches!(self, Self::Scalar(function) if names.contains(&function.name()))
    }
}
