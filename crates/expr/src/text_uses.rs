//! What an expression does with the texts of its columns.

use arrow::datatypes::DataType;
use baton_types::TextUse::{self, Equality, Order, Search};
use datafusion_expr::Operator;

use crate::{Expr, ExprKind};

impl Expr {
    /// The columns whose texts it searches, compares or orders, if its own value is `used` so.
    pub fn text_uses(&self, used: Option<TextUse>) -> Vec<(usize, TextUse)> {
        use Operator::*;
        // A number can be an ordered category too, for as long as it is only passed on.
        let used = used.filter(|_| match &self.kind {
            ExprKind::Column(_) | ExprKind::Case(..) | ExprKind::Try(_) => true,
            ExprKind::Cast(value) | ExprKind::TryCast(value) => value.may_hold_texts() == self.may_hold_texts(),
            ExprKind::Function(function, _)
                if function.name() == "nullif" || function.name().starts_with("unpacked") =>
            {
                true
            }
            _ => self.may_hold_texts(),
        });
        let mut found = Vec::new();
        let of_operands = match &self.kind {
            ExprKind::Column(column) => return Vec::from_iter(used.map(|used| (*column, used))),
            ExprKind::Binary(Lt | LtEq | Gt | GtEq, ..) => Some(Order),
            ExprKind::Binary(Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom, ..) | ExprKind::InList(..) => {
                Some(Equality)
            }
            ExprKind::Binary(StringConcat, ..) | ExprKind::Rules(_) => None,
            ExprKind::Binary(..) => Some(Search),
            ExprKind::Function(function, arguments) => match function.name() {
                "least" | "greatest" | "array_sort" | "array_min" | "array_max" => Some(Order),
                "nullif" | "array_has" | "array_position" | "array_distinct" => used.max(Some(Equality)),
                "lower" | "upper" | "concat" | "concat_ws" => None,
                name if name.starts_with("packed[")
                    && let [keys @ .., _] = &arguments[..] =>
                {
                    found.extend(keys.iter().flat_map(|key| key.text_uses(Some(Order))));
                    used
                }
                _ if self.data_type.is_nested() || arguments.iter().any(|it| it.data_type.is_nested()) => used,
                name if name.starts_with("unpacked") => used,
                _ => Some(Search),
            },
            _ => used,
        };
        found.extend(self.children().into_iter().flat_map(|operand| operand.text_uses(of_operands)));
        found
    }

    fn may_hold_texts(&self) -> bool {
        self.data_type.is_nested() || matches!(self.data_type, DataType::Utf8 | DataType::Binary)
    }
}
