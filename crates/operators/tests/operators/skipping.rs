//! What a skipper says that it holds. The tests of whole runs check its answers.

use std::sync::Arc;

use arrow::datatypes::DataType::Int64;
use baton_columns::{Batch, Column, Ints};
use baton_operators::{Decision, Part, Program, Skipper};
use baton_plan::*;
use baton_sandbox::Supervisor;

use crate::{harness::Chain, table::schema};

const STATE: std::ops::Range<i64> = 200_000..210_000;

fn numbers(range: std::ops::Range<i64>) -> Batch {
    let values = Vec::from_iter(range);
    Batch::new(vec![Column::from_ints(Int64, Ints::new(values.clone()), None)], values.len())
}

/// After 19 versions with one state. No row has a match, so none is in doubt.
fn settled() -> (Skipper, Chain, [Arc<Part>; 1]) {
    let keys = vec![(Expr::column(0, Int64), Expr::column(0, Int64))];
    let join =
        Join { kind: JoinKind::Semi, keys, nulls_match: false, condition: None, is_subquery: false, domain: vec![] };
    let mut chain = Chain { types: vec![Int64], ..Chain::new(vec![Operator::Join(1, join)]) };
    let mut plan = chain.plan();
    let placement = Placement::Replicated;
    let table = |scope| Table {
        role: Role::Rows,
        scope,
        placement,
        schema: schema(&[Int64]),
        fingerprint: 0,
        by_split: None,
        has_repeats: false,
    };
    plan.tables = vec![table(Scope::Once), table(Scope::EachVersion)];
    (plan.stages[0].source, plan.stages[0].skips_settled_rows) = (Source::Table(0), true);
    Arc::make_mut(&mut plan.graph).iterations = 100;
    let mut skipper = Program::new(Arc::new(plan)).skipper(0, &[numbers(0..100_000)], 1 << 20).unwrap();

    let lookups = [Arc::new(Part::new(schema(&[Int64]), vec![numbers(STATE)]))];
    let passes = (1..20).filter_map(|version| {
        chain.version = version;
        let Decision::Settle(pass) = skipper.begin(&chain.iteration(), &lookups) else { return None };
        let mut lane = pass.lane();
        while lane.step().unwrap() {}
        Some(skipper.finish(&pass, Some(vec![lane])))
    });
    assert!(matches!(passes.last(), Some(Decision::Run(Some(remainder))) if remainder.rows() == 0));
    (skipper, chain, lookups)
}

/// The box with its copy of the table is all that is kept.
#[test]
fn a_box_counts_with_its_remainder() {
    let (skipper, ..) = settled();
    assert!(skipper.bytes() >= numbers(STATE).bytes());
}

#[test]
fn a_version_that_begins_as_its_epoch_ends_costs_no_box() {
    let (mut skipper, mut chain, lookups) = settled();
    let ended = Arc::new(Supervisor::new(0, None, || ()));
    ended.cancel();
    chain.version += 1;
    ended.run(|| skipper.begin(&chain.iteration(), &lookups));
    chain.version += 1;
    let next = skipper.begin(&chain.iteration(), &lookups);
    assert!(matches!(next, Decision::Run(Some(remainder)) if remainder.rows() == 0));
}
