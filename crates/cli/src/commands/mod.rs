//! The commands that a person types, apart from the nodes.

pub mod amend;
pub mod backup;
pub mod check;
pub mod control;
pub mod delete;
pub mod demo;
pub mod describe;
pub mod diff;
pub mod digest;
pub mod drive;
pub mod explain;
mod fix;
pub mod fork;
pub mod generate;
pub mod lift;
pub mod preview;
pub mod provenance;
pub mod results;
pub mod run;
pub mod sql;
pub mod state;
pub mod status;
pub mod submit;
pub mod sweep;
pub mod table;
pub mod trust;
pub mod up;
pub mod why;

use anyhow::{Result, bail};
use baton_protocol::view::{Phase, RunStatus};

use crate::show;

/// Makes sure that no script takes a part of the answer for all of it, and warns of a loop that has not converged.
fn fail_if_cut_short(status: &RunStatus) -> Result<()> {
    let RunStatus { id, saved_version, .. } = status;
    let kept = match saved_version {
        0 => "no version was saved".to_owned(),
        _ => format!("the output holds its {}", show::count(*saved_version, "saved version")),
    };
    match status.phase {
        Phase::Failed => {
            bail!("run {id} failed: {}; {kept}", status.reason.as_deref().unwrap_or("no reason given"))
        }
        Phase::Cancelled => bail!("run {id} was cancelled; {kept}"),
        _ if status.converged == Some(false) => {
            let iterations = show::count(*saved_version, "iteration");
            show::note(format_args!(
                "warning: `until` was never true, and run {id} has ended at its limit of {iterations}"
            ));
            Ok(())
        }
        _ => Ok(()),
    }
}
