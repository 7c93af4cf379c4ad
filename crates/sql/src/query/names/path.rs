//! Dotted names, such as `claims.address.zip`.

use datafusion_sql::sqlparser::ast::{self, AccessExpr, Ident};

use crate::query::{folded, take};

/// The parts of a name, if `expr` is one.
pub fn path_of(expr: &ast::Expr) -> Option<&[Ident]> {
    match expr {
        ast::Expr::Identifier(name) => Some(std::slice::from_ref(name)),
        ast::Expr::CompoundIdentifier(path) => Some(path),
        _ => None,
    }
}

/// The parser reads `t.list[1].zip` as `t` with three steps, two of which look like columns. This makes `t.list` one
/// name, and `zip` a field.
pub fn separate_path(expr: &mut ast::Expr) {
    let ast::Expr::CompoundFieldAccess { root, access_chain } = expr else { return };
    for step in std::mem::take(access_chain) {
        match (step, path_of(root)) {
            (AccessExpr::Dot(ast::Expr::Identifier(name)), Some(path)) if access_chain.is_empty() => {
                **root = ast::Expr::CompoundIdentifier([path, &[name]].concat());
            }
            (AccessExpr::Dot(ast::Expr::Identifier(name)), _) => access_chain.push(field(&name)),
            (other, _) => access_chain.push(other),
        }
    }
    if access_chain.is_empty() {
        *expr = take(root);
    }
}

/// A field of `value`, then a field of that, and so on.
pub fn with_fields(value: ast::Expr, fields: &[Ident]) -> ast::Expr {
    match fields {
        [] => value,
        _ => ast::Expr::CompoundFieldAccess { root: Box::new(value), access_chain: fields.iter().map(field).collect() },
    }
}

fn field(name: &Ident) -> AccessExpr {
    AccessExpr::Dot(ast::Expr::value(ast::Value::SingleQuotedString(folded(name))))
}
