//! A lambda function's body becomes a kernel, whose arguments are the list and whatever else the body reads.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind};
use baton_types::TextUse;
use datafusion_common::ScalarValue;
use datafusion_expr::{self as df, lit};

use super::{Result, Site};
use crate::{
    algebra::{
        Column,
        expr::{cast, null},
    },
    kernels::{PARAMETERS, of_lambda},
    query::{Lambda, scalar_function},
    sql_error::SqlError,
    types::{storable, type_name},
};

/// The number of a lambda function, and what stands for its item, its place and its total.
pub(super) type Parameters = (df::Expr, [Column; PARAMETERS]);

impl Site<'_, '_> {
    pub(super) fn lambda(&mut self, kind: Lambda, arguments: &[df::Expr], data_type: &DataType) -> Result<Expr> {
        let misplaced = || SqlError::unsupported("an aggregate or a window function of a lambda function's parameter");
        let (list, number, body) = match (kind, arguments) {
            (Lambda::Transform | Lambda::Filter | Lambda::Reduce, [list, number, body]) => (list, number, body),
            _ => {
                let number = arguments.get(1).cloned().unwrap_or(lit(ScalarValue::Null));
                let (_, columns) = self.lowering.lambdas.iter().rfind(|it| it.0 == number).ok_or_else(misplaced)?;
                let at = [Lambda::Item, Lambda::Place, Lambda::Total].iter().position(|it| *it == kind);
                return Ok(cast(columns[at.ok_or_else(misplaced)?].expr(), data_type));
            }
        };
        let list = self.expr(list)?;
        let item =
            storable(if let DataType::List(item) = &list.data_type { item.data_type() } else { &DataType::Null });
        let columns = [item.clone(), DataType::Int64, item.clone()].map(|it| Column::new("item", it));
        self.lowering.lambdas.push((number.clone(), columns.clone()));
        let body = self.expr(body);
        self.lowering.lambdas.pop();
        let (body, wanted) = match (kind, body?, data_type) {
            (Lambda::Transform, body, DataType::List(result)) => (body, result.data_type()),
            (Lambda::Filter, body, _) if matches!(body.data_type, DataType::Boolean | DataType::Null) => {
                (body, &DataType::Boolean)
            }
            (Lambda::Reduce, body, _) if keeps_its_value(&body.data_type, &item) => (body, &item),
            (Lambda::Filter, body, _) => {
                let cause = format!("`list_filter` needs a condition, and not a {}", type_name(&body.data_type));
                return Err(SqlError::new(cause, "compare it with something").near("list_filter"));
            }
            (_, body, _) => {
                let (made, own) = (type_name(&body.data_type), type_name(&item));
                let cause = format!("`list_reduce` keeps its total as a {own}, but its function gives a {made}");
                return Err(SqlError::new(cause, format!("cast the list to {made}[]")).near("list_reduce"));
            }
        };
        let (mut body, mut read) = (cast(body, wanted), vec![cast(list, &DataType::new_list(item.clone(), true))]);
        take_out_reads(&mut body, &columns, &mut read);
        show_text_uses(&body, &mut read);
        Ok(of_lambda(kind, body, data_type).of_rows(read))
    }
}

/// Whether a cast fails where it cannot keep a value.
fn keeps_its_value(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        (DataType::Decimal128(_, own) | DataType::Decimal256(_, own), DataType::Decimal128(_, places)) => own <= places,
        _ => from == to || from.is_null() || from.is_integer() && to.is_numeric(),
    }
}

/// The check of [texts that their source compares otherwise](baton_types::UnlikeText) cannot see into a kernel. So each
/// argument whose texts the body uses goes through a call that uses them as much, and changes nothing.
fn show_text_uses(body: &Expr, read: &mut [Expr]) {
    let uses = body.text_uses(None);
    for (at, value) in read.iter_mut().enumerate() {
        let own = uses.iter().filter(|(column, _)| (column + 1).saturating_sub(PARAMETERS) == at);
        let (name, arguments) = match own.map(|(_, used)| *used).max() {
            Some(TextUse::Order) => ("greatest", vec![value.clone()]),
            Some(_) => ("nullif", vec![value.clone(), null(&value.data_type)]),
            None => continue,
        };
        value.kind = ExprKind::Function(scalar_function(name).expect("DataFusion has it"), arguments);
    }
}

/// Makes `body` read its parameters and then the kernel's further arguments, which it adds to `read`.
fn take_out_reads(body: &mut Expr, parameters: &[Column], read: &mut Vec<Expr>) {
    let position = match body.kind {
        ExprKind::Column(id) if let Some(own) = parameters.iter().position(|it| it.id == id) => own,
        ExprKind::Column(_) | ExprKind::Iteration | ExprKind::Last | ExprKind::Rules(_) => {
            let known = read[1..].iter().position(|it| it == body);
            read.extend(known.is_none().then(|| body.clone()));
            PARAMETERS + known.unwrap_or_else(|| read.len() - 2)
        }
        _ => return body.children_mut().into_iter().for_each(|part| take_out_reads(part, parameters, read)),
    };
    body.kind = ExprKind::Column(position);
}
