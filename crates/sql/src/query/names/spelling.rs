//! Tells whether two expressions are written alike, before their names are bound.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, Ident, ObjectNamePart};

use super::path::separate_path;
use crate::query::{folded, quoted, slashes::unmarked, take};

/// An expression without what makes no difference in SQL: parentheses, and the case and the quotes of names.
#[derive(PartialEq)]
pub struct Spelling(ast::Expr);

impl Spelling {
    pub fn of(expr: &ast::Expr) -> Self {
        let fold = |name: &mut Ident| *name = quoted(&folded(name));
        let mut expr = unmarked(expr);
        // Parentheses do matter in `(s).list[1]`, which is a field even if `s.list[1]` is of a table.
        _ = ast::visit_expressions_mut(&mut expr, |part| {
            separate_path(part);
            ControlFlow::<()>::Continue(())
        });
        _ = ast::visit_expressions_mut(&mut expr, |part| {
            match part {
                ast::Expr::Nested(inner) => *part = take(inner),
                ast::Expr::Identifier(name) => fold(name),
                ast::Expr::CompoundIdentifier(path) => path.iter_mut().for_each(fold),
                ast::Expr::Function(function) => {
                    for part in &mut function.name.0 {
                        if let ObjectNamePart::Identifier(name) = part {
                            fold(name);
                        }
                    }
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        Self(expr)
    }
}
