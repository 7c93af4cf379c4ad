//! Which columns may be structs.
//!
//! In a subquery, `a.b` is a field if that query has a struct `a`, even though a query further out has a table `a`. The
//! types of computed columns are not known yet, so each that is computed from any struct counts as one. If it is none,
//! the query is refused, and no other column is taken in silence. A map counts as a struct, for `a.b` reads its key.

use arrow::datatypes::DataType;
use datafusion_sql::sqlparser::ast;

use super::{Resolver, Result};
use crate::query::{folded_path, predict::Output};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Structs {
    None,
    /// It is no struct, but has some inside.
    Within,
    /// It may be one.
    Possibly,
}

impl Structs {
    pub fn of(data_type: &DataType) -> Self {
        use DataType::*;
        match data_type {
            Struct(_) | Map(..) => Self::Possibly,
            List(item) | LargeList(item) | FixedSizeList(item, _) => Self::of(item.data_type()).min(Self::Within),
            _ => Self::None,
        }
    }
}

pub fn makes_struct(expr: &ast::Expr) -> bool {
    const FUNCTIONS: [&str; 8] =
        ["struct", "row", "named_struct", "arrays_zip", "list_zip", "map", "make_map", "map_entries"];
    match expr {
        ast::Expr::Dictionary(_) | ast::Expr::Struct { .. } | ast::Expr::Tuple(_) | ast::Expr::Map(_) => true,
        ast::Expr::Cast { data_type, .. } => matches!(data_type, ast::DataType::Struct(..)),
        ast::Expr::Function(function) => {
            FUNCTIONS.contains(&&*folded_path(&function.name))
                || Output::of_bound(&function.name) == Some(Output::TopReasons)
        }
        _ => false,
    }
}

impl Resolver<'_> {
    /// Binds the names in `values`, and says whether what they compute may be a struct.
    pub(super) fn values(&mut self, values: &mut impl ast::VisitMut, scope: super::Scope) -> Result<Structs> {
        let before = self.structs_met;
        self.expressions(values, scope)?;
        Ok(if self.structs_met > before { Structs::Possibly } else { Structs::None })
    }

    pub(super) fn meet(&mut self, structs: Structs) {
        self.structs_met += usize::from(structs != Structs::None);
    }
}
