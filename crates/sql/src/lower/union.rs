//! `UNION ALL`. If a side has unnested items, each row also gets its side's number and its places, by which it keeps its order.

use arrow::datatypes::DataType;
use baton_plan::Expr;
use datafusion_expr as df;

use super::{Lowered, Lowering, Order, Result};
use crate::algebra::{Column, Op, Rel, expr::*};

impl Lowering<'_> {
    pub(super) fn union(&mut self, union: &df::Union, columns: Vec<Column>) -> Result<Lowered> {
        let (mut sides, mut orders) = (Vec::<(Rel, Vec<Expr>, Vec<Expr>)>::new(), vec![]);
        for input in &union.inputs {
            let input = self.relation(input)?;
            let (order, Lowered { rel, scope, .. }) = (input.order(), input);
            let values = scope.values().into_iter().zip(&columns).map(|(value, column)| cast(value, &column.data_type));
            let values: Vec<_> = values.collect();
            match &rel.op {
                Op::Union(nested, own)
                    if own.iter().map(Column::expr).eq(values.iter().chain(order.places()).cloned()) =>
                {
                    sides.extend(nested.iter().map(|(rel, all)| {
                        let (values, numbers) = all.split_at(columns.len());
                        (rel.clone(), values.into(), numbers.iter().skip(1).cloned().collect())
                    }));
                }
                _ => sides.push((rel, values.clone(), order.places().into())),
            }
            orders.push((order, values));
        }
        let depth = sides.iter().map(|(.., places)| places.len()).max().filter(|&depth| depth > 0);
        let numbers =
            Vec::from_iter(depth.iter().flat_map(|&depth| 0..=depth).map(|_| Column::new("place", DataType::Int64)));
        let inputs = sides.into_iter().zip(0..).map(|((rel, values, places), side)| {
            let own = [integer(side)].into_iter().chain(places).chain(std::iter::repeat(integer(0)));
            (rel, values.into_iter().chain(own.take(numbers.len())).collect())
        });
        let rel = Rel::new(Op::Union(inputs.collect(), [&columns[..], &numbers].concat()));
        let order = Order::appended(&orders, &columns, &numbers);
        Ok(Lowered { order, ..Lowered::table(rel, union.schema.clone(), columns) })
    }
}
