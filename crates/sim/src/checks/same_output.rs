//! Promise 2: the output is that of a run without failures.

use arrow::util::pretty::pretty_format_batches;
use baton_protocol::{
    failure::{Failure, MESSAGE_OUT_OF_REACH},
    view::{NamedTable, Phase, RunStatus},
};

use super::{Verdict, require, rows};
use crate::{
    data,
    output::WholeVersion,
    workflows::{self, Workflow},
};

pub const RULE: &str = "promise 2, the same output";

pub fn check_version(workflow: &Workflow, got: &WholeVersion, with_sinks: bool) -> Verdict {
    let (name, version) = (workflow.name, got.version);
    require!(RULE, (1..=workflow.ending.1).contains(&version), "{name} has no version {version}");
    let Some(answer) = workflow.answer.get() else { return Ok(()) };
    let wanted = &answer.versions[version as usize - 1];
    let place = format!("{name} version {version}");
    check_tables(&place, &wanted.state, &got.state)?;
    if with_sinks { check_tables(&place, &wanted.sinks, &got.sinks) } else { Ok(()) }
}

/// A run that has ended by itself has ended where and how it should.
pub fn check_ending(workflow: &Workflow, status: &RunStatus, was_cancelled: bool) -> Verdict {
    if !status.phase.has_ended() || (status.phase == Phase::Cancelled && was_cancelled) {
        return Ok(());
    }
    let is_same_reason = workflow.answer.get().is_none_or(|answer| tells_the_same(&answer.reason, &status.reason));
    require!(
        RULE,
        (status.phase, status.saved_version) == workflow.ending && is_same_reason,
        "it ended so: {status:?}"
    );
    Ok(())
}

/// While there are no faults, a status has the full message of an error.
pub fn check_full_message(status: &RunStatus) -> Verdict {
    let is_summary = status.reason.as_ref().is_some_and(|reason| reason.ends_with(MESSAGE_OUT_OF_REACH));
    require!(RULE, !is_summary, "without a fault, it has only a summary: {status:?}");
    Ok(())
}

/// All rows of a batch of `fails` fail at once, and the message may quote any. Gives it without the two values in which
/// they differ, provided that one of them has both.
fn for_any_row(message: &str) -> Vec<&str> {
    let mut parts = Vec::from_iter(message.split(", ").flat_map(|column| column.split(" = ")));
    let value_of = |name| parts.windows(2).position(|pair| pair[0].ends_with(name)).map(|at| at + 1);
    let (Some(region), Some(amount)) = (value_of("region"), value_of("amount")) else { return parts };
    if data::has_event(workflows::named("fails").ending.1 + 1, parts[region], parts[amount]) {
        (parts[region], parts[amount]) = ("any", "any");
    }
    parts
}

/// The full message of an error is a file, which faults may take out of reach. The status must then say so, and have
/// the summary of the right message: that of an input's error is its beginning.
fn tells_the_same(wanted: &Option<String>, got: &Option<String>) -> bool {
    let summary = got.as_ref().and_then(|got| got.strip_suffix(MESSAGE_OUT_OF_REACH));
    let (Some(wanted), Some(summary)) = (wanted, summary) else {
        return wanted.as_deref().map(for_any_row) == got.as_deref().map(for_any_row);
    };
    let (iteration, message) =
        wanted.split_at(if wanted.starts_with("iteration ") { wanted.find(": ").map_or(0, |at| at + 2) } else { 0 });
    match message.starts_with("input `") {
        true => summary.starts_with(&format!("{iteration}input `")) && wanted.starts_with(summary),
        false => summary == format!("{iteration}{}", Failure::of_evaluation(message).summary()),
    }
}

fn check_tables(place: &str, wanted: &[NamedTable], got: &[NamedTable]) -> Verdict {
    let names = |tables: &[NamedTable]| tables.iter().map(|table| table.name.clone()).collect::<Vec<_>>();
    require!(RULE, names(wanted) == names(got), "{place} has the tables {:?}", names(got));
    for (wanted, got) in wanted.iter().zip(got).filter(|(wanted, got)| wanted != got) {
        let (table, wanted, got) = (&got.name, rows(wanted)?, rows(got)?);
        let show = |rows| pretty_format_batches(&[rows]).map(|table| table.to_string()).unwrap_or_default();
        if wanted != got {
            tracing::error!("{table} is\n{}\nand should be\n{}", show(got.clone()), show(wanted.clone()));
        }
        require!(RULE, wanted == got, "{place}: {table} differs ({} rows, for {})", got.num_rows(), wanted.num_rows());
    }
    Ok(())
}

#[test]
fn only_a_row_that_fails_may_be_quoted() {
    let message =
        |amount: u64| Some(format!("Divide by zero, in the row with region = 1, amount = {amount}, tick = 7"));
    let (real, made_up): (Vec<_>, Vec<_>) = (0..1000).partition(|it: &u64| data::has_event(11, "1", &it.to_string()));
    assert!(tells_the_same(&message(real[0]), &message(real[1])));
    assert!(!tells_the_same(&message(real[0]), &message(made_up[0])));
}
