//! Promise 1: every operator applied a row's own version of the state to it.

use arrow::{array::AsArray, datatypes::Int64Type};

use super::{Verdict, require, rows};
use crate::{output::WholeVersion, workflows::Workflow};

pub const RULE: &str = "promise 1, one version to a row";

/// Version `v` of the state was made by iteration `v - in_flight`, and carries that number as its tick.
pub fn check(workflow: &Workflow, saved: &WholeVersion) -> Verdict {
    let (version, tick) = (saved.version, saved.version.saturating_sub(workflow.in_flight) as i64);
    for table in saved.state.iter().chain(&saved.sinks) {
        let rows = rows(table)?;
        for (field, column) in rows.schema().fields().iter().zip(rows.columns()) {
            let name = field.name();
            if name == "tick" || name.starts_with("seen_") {
                let stray = column.as_primitive::<Int64Type>().iter().find(|&seen| seen != Some(tick));
                let (workflow, table) = (workflow.name, &table.name);
                require!(
                    RULE,
                    stray.is_none(),
                    "{workflow} version {version}: {table}.{name} is {stray:?}, not {tick}"
                );
            }
        }
    }
    Ok(())
}
