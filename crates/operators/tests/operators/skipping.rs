//! What a skipper says that it holds. The tests of whole runs check its answers.

use std::sync::Arc;

use arrow::datatypes::DataType::Int64;
use baton_columns::{Batch, Column, Ints};
use baton_operators::{Decision, Part, Program};
use baton_plan::*;

use crate::{harness::Chain, table::schema};

fn numbers(range: std::ops::Range<i64>) -> Batch {
    let values = Vec::from_iter(range);
    Batch::new(vec![Column::from_ints(Int64, Ints::new(values.clone()), None)], values.len())
}

/// No row has a match, so none is in doubt, and the box with its copy of the table is all that is kept.
#[test]
fn a_box_counts_with_its_remainder() {
    let keys = vec![(Expr::column(0, Int64), Expr::column(0, Int64))];
    let join =
        Join { kind: JoinKind::Semi, keys, nulls_match: false, condition: None, is_subquery: false, domain: vec![] };
    let mut chain = Chain { types: vec![Int64], ..Chain::new(vec![Operator::Join(1, join)]) };
    let mut plan = chain.plan();
    let placement = Placement::Replicated;
    let table =
        |scope| Table { role: Role::Rows, scope, placement, schema: schema(&[Int64]), fingerprint: 0, by_split: None };
    plan.tables = vec![table(Scope::Once), table(Scope::EachVersion)];
    (plan.stages[0].source, plan.stages[0].skips_settled_rows) = (Source::Table(0), true);
    Arc::make_mut(&mut plan.graph).iterations = 100;
    let mut skipper = Program::new(Arc::new(plan)).skipper(0, &[numbers(0..100_000)], 1 << 20).unwrap();

    let state = numbers(200_000..210_000);
    let lookups = [Arc::new(Part::new(schema(&[Int64]), vec![state.clone()]))];
    let passes = (1..20).filter_map(|version| {
        chain.version = version;
        let Decision::Settle(pass) = skipper.begin(&chain.iteration(), &lookups) else { return None };
        let mut lane = pass.lane();
        while lane.step().unwrap() {}
        Some(skipper.finish(&pass, Some(vec![lane])))
    });
    assert!(matches!(passes.last(), Some(Decision::Run(Some(remainder))) if remainder.rows() == 0));
    assert!(skipper.bytes() >= state.bytes());
}
