//! The zones of a state or carried table. As in any column, instants of two do not meet, and a constant takes the zone of the others.
//!
//! A `next` is typed after its `start`, and may read the table. So when a constant of `start` takes a zone, all is compiled again.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use baton_plan::Expr;
use baton_types::is_utc;

use super::{Compiler, Lowered, Table};
use crate::{
    algebra::{Rel, expr::cast},
    query::zones::{differ, in_zone, zone_of, zones},
    sql_error::SqlError,
};

/// The zones that constants in UTC have taken, by their table's position and their column's.
pub type Taken = BTreeMap<(usize, usize), String>;

impl Compiler<'_> {
    pub(super) fn has_constant_instants(&self, rel: &Rel, value: &Expr) -> bool {
        let is_of_step = |node, at| {
            let mut steps = self.tables.values().flatten().filter(|it| it.node == it.start);
            let step = steps.find(|it| it.node == node || it.ordered.as_ref().is_some_and(|it| it.node == node));
            step.is_some_and(|it| it.constants.get(at) == Some(&true))
        };
        zone_of(&value.data_type).is_some() && rel.gives_constants(value, &is_of_step)
    }

    /// Moves the constants among the `values` of a `start` to the zones that their columns have.
    pub(super) fn give_zones(&self, position: usize, values: &mut [Expr], constants: &[bool]) {
        let kept = self.sections.kept_types.get(&*self.sections.tables[position].name.value);
        for (at, value) in values.iter_mut().enumerate().filter(|(at, _)| constants[*at]) {
            let kept = kept.and_then(|table| zone_of(table.fields().get(at)?.data_type()));
            if let Some(zone) =
                kept.as_ref().or(self.zones.get(&(position, at))).filter(|_| is_in_utc(&value.data_type))
            {
                *value = cast(value.clone(), &in_zone(&value.data_type, zone));
            }
        }
    }

    /// Has the `table` meet its `next` or `update`.
    pub(super) fn share_zones(&mut self, position: usize, table: &Table, next: &Lowered) -> Result<(), SqlError> {
        let name = &*self.sections.tables[position].name.value;
        if self.sections.keeps_zones || self.sections.kept_types.contains_key(name) {
            return Ok(());
        }
        let mut outcome = Ok(());
        for (at, (field, value)) in table.schema.fields().iter().zip(&next.values).enumerate() {
            if !differ(&value.data_type, field.data_type())
                || self.has_constant_instants(&next.rel, value) && is_weak(value, table, at)
            {
                continue;
            } else if let Some(zone) =
                zone_of(&value.data_type).filter(|_| table.constants[at] && is_in_utc(field.data_type()))
            {
                self.zones.entry((position, at)).or_insert(zone);
                continue;
            }
            let [own, other] = [&value.data_type, field.data_type()].map(|it| zones(it).join(" and "));
            let cause = format!("it gives instants in {own} for `{}`, whose zone is {other}", field.name());
            let hint = "write `AT TIME ZONE` and the zone that is meant after one of them, or cast both to TIMESTAMPTZ for UTC";
            outcome = outcome.and(Err(SqlError::new(cause, hint)));
        }
        outcome
    }
}

/// Whether a constant of `next` yields. It does not if it names its zone, and that of `start` is in UTC for want of one.
fn is_weak(constant: &Expr, table: &Table, at: usize) -> bool {
    is_in_utc(&constant.data_type) || !table.constants[at] || !is_in_utc(table.schema.field(at).data_type())
}

fn is_in_utc(data_type: &DataType) -> bool {
    zone_of(data_type).is_some_and(|zone| is_utc(&zone))
}
