//! How large expressions and types are, and how large they may be.
//!
//! Everything that handles an expression or a type recurses into it: the planner, the kernels, the file writers and the
//! clients. So their depth is bounded once, where they are compiled.

use arrow::datatypes::{DataType, FieldRef};

use crate::Expr;

/// The SQL front end allows 1,000 levels, and may write one of them as several.
pub(crate) const MAX_EXPR_DEPTH: usize = 4000;
/// Arrow's readers give up at 64 levels, of which a schema uses some for itself.
const MAX_TYPE_DEPTH: usize = 32;
/// Types share their parts, so one with a billion fields can be written in a few lines.
const MAX_TYPE_FIELDS: usize = 10_000;

/// What is beyond the bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TooLarge {
    /// An expression.
    #[error("an expression has more than {MAX_EXPR_DEPTH} levels")]
    Expr,
    /// A type.
    #[error("a type has more than {MAX_TYPE_DEPTH} levels, or more than {MAX_TYPE_FIELDS} fields")]
    Type,
}

impl Expr {
    /// Checks its depth, and every type in it.
    pub fn check_size(&self) -> Result<(), TooLarge> {
        if self.depth() > MAX_EXPR_DEPTH {
            return Err(TooLarge::Expr);
        }
        if self.any(&|part| check_type(&part.data_type).is_err()) { Err(TooLarge::Type) } else { Ok(()) }
    }

    /// How many expressions it consists of, counting itself.
    pub fn size(&self) -> usize {
        let mut parts = 0;
        self.visit(&mut |_| parts += 1);
        parts
    }

    pub(crate) fn depth(&self) -> usize {
        1 + self.children().into_iter().map(Self::depth).max().unwrap_or(0)
    }
}

/// Checks how deep a type is, and how many fields it has.
pub fn check_type(data_type: &DataType) -> Result<(), TooLarge> {
    fn count_fields(data_type: &DataType, levels: usize, count: &mut usize) -> Result<(), TooLarge> {
        use DataType::*;
        let fields: &[FieldRef] = match data_type {
            List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => std::slice::from_ref(item),
            Struct(fields) => fields,
            _ => return Ok(()),
        };
        *count += fields.len();
        if levels == MAX_TYPE_DEPTH || *count > MAX_TYPE_FIELDS {
            return Err(TooLarge::Type);
        }
        fields.iter().try_for_each(|field| count_fields(field.data_type(), levels + 1, count))
    }
    count_fields(data_type, 0, &mut 0)
}
