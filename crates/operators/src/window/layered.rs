//! Ranks and totals of partitions that come in [layers](crate::layers). No row is sorted or copied.

use baton_columns::{Batch, Column, Iteration};
use baton_plan::WindowFunction;

use super::WindowSpec;
use crate::{Result, layers::Layers, order::Direction};

impl WindowSpec {
    /// `rows` with the results beside them, if that can be done by layers. They are all rows of their partitions.
    pub(super) fn of_layers(&self, rows: &Batch, iteration: &Iteration) -> Result<Option<Batch>> {
        let key = self.partition_by.evaluate_unless_wide(rows, iteration)?;
        let Some(layers) = Layers::by_key(&key, rows.rows()) else { return Ok(None) };
        let mut order = self.order_by.evaluate_unless_wide(rows, iteration)?;
        order.extend(self.window.tie_breakers.iter().map(|&column| rows.column(column).clone()));
        let mut directions = Vec::from_iter(self.window.order_by.iter().map(Direction::of));
        directions.resize(order.len(), Direction::ASCENDING);
        let mut columns = rows.columns().to_vec();
        for (call, arguments) in self.window.calls.iter().zip(&self.arguments) {
            if let Some(total) = self.window.total(call) {
                columns.push(layers.spread(layers.total(total, &arguments.evaluate_unless_wide(rows, iteration)?)?));
                continue;
            }
            let ranks = match call.function {
                WindowFunction::RowNumber => layers.ranks(&order, &directions).filter(|(_, has_ties)| !has_ties),
                _ => layers.ranks(&order[..self.window.order_by.len()], &directions),
            };
            let Some((ranks, _)) = ranks else { return Ok(None) };
            columns.push(Column::from_ints(call.data_type.clone(), ranks, None));
        }
        Ok(Some(Batch::new(columns, rows.rows())))
    }
}
