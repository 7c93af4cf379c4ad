//! The column names in `* EXCLUDE (..)` and `* REPLACE (..)`.
//!
//! DataFusion compares them as they are written, capitals included, and skips a replacement that matches no column.

use datafusion_sql::sqlparser::ast::{self, Ident};

use super::folded;

/// The name of a replacement that is meant to match no column.
const NO_COLUMN: &str = "\0";

/// Folds the names as any others are, and makes it an error to replace a column that is not there.
pub fn resolve_wildcard_names(item: &mut ast::SelectItem) {
    use ast::{SelectItem::*, SelectItemQualifiedWildcardKind::ObjectName};
    let (table, options) = match item {
        Wildcard(options) => (vec![], options),
        QualifiedWildcard(ObjectName(table), options) => {
            (table.0.iter().filter_map(|part| part.as_ident().cloned()).collect(), options)
        }
        _ => return,
    };
    let fold = |name: &mut Ident| *name = Ident::with_quote_and_span('"', name.span, folded(name));
    let excluded = match &mut options.opt_exclude {
        Some(ast::ExcludeSelectItem::Single(name)) => std::slice::from_mut(name),
        Some(ast::ExcludeSelectItem::Multiple(names)) => names,
        None => &mut [],
    };
    for part in excluded.iter_mut().flat_map(|name| &mut name.0) {
        if let ast::ObjectNamePart::Identifier(name) = part {
            fold(name);
        }
    }
    if let Some(except) = &mut options.opt_except {
        except.additional_elements.iter_mut().chain([&mut except.first_element]).for_each(fold);
    }
    let Some(replace) = &mut options.opt_replace else { return };
    replace.items.iter_mut().for_each(|item| fold(&mut item.column_name));
    // DataFusion resolves the expression of every replacement, even of one that it then skips.
    let reference = |name: &Ident| match &table[..] {
        [] => ast::Expr::Identifier(name.clone()),
        table => ast::Expr::CompoundIdentifier([table, std::slice::from_ref(name)].concat()),
    };
    let check = |item: &ast::ReplaceSelectElement| {
        let (expr, column_name) = (reference(&item.column_name), Ident::with_quote('"', NO_COLUMN));
        Box::new(ast::ReplaceSelectElement { expr, column_name, as_keyword: true })
    };
    let checks: Vec<_> = replace.items.iter().map(|item| check(item)).collect();
    replace.items.extend(checks);
}
