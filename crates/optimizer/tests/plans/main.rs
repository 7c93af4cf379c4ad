//! What plans look like. That they give the right rows is tested on real runs, under each [`Strategy`].

mod examples;
mod replanning;
mod rewrites;
mod rules;

use std::sync::Arc;

use baton_datagen::Table;
use baton_models::Forest;
use baton_optimizer::plan;
use baton_plan::{Graph, Operator, Pipe, Plan, Scope, Sizing, Stage, Strategy};
use baton_sql::{InputFacts, Workflow};

const MODEL: &str =
    "tree\nnum_tree_per_iteration=1\nfeature_names=day\nfeature_infos=[0:9]\nend of trees\npandas_categorical:null\n";

/// The graph of a workflow over the claims data, of so many claims.
fn compile(text: &str, claims: u64) -> Arc<Graph> {
    let workflow = Workflow::parse(text).unwrap();
    let facts = workflow.inputs().iter().map(|input| {
        let (table, rows) = match input.spec.path.split('/').next().unwrap() {
            "policies" => (Table::Policies, claims / 10),
            "providers" => (Table::Providers, claims / 1000),
            "days" => (Table::Claims, claims / 60),
            "offices" => (Table::Claims, claims / 60 / 64),
            _ => (Table::Claims, claims),
        };
        InputFacts {
            model: input.spec.is_model.then(|| Forest::read(MODEL.as_bytes()).unwrap().into()),
            projection: None,
            schema: Arc::new(table.schema()),
            rows,
            variety: vec![],
            ranges: vec![],
            sorted_columns: vec![0],
            column_fingerprints: vec![],
            fingerprint: rows.into(),
        }
    });
    Arc::new(workflow.compile(&facts.collect::<Vec<_>>()).unwrap())
}

fn sizing(workers: usize) -> Sizing {
    Sizing {
        workers,
        shards: workers * 8,
        threads: 8,
        is_loopback: false,
        neighbours: 0,
        quiet_bytes: None,
        all_rule_columns: false,
        all_tie_breakers: false,
        tracks_errors: false,
        table_bytes: 2 << 30,
        strategy: Strategy::Cheapest,
        disabled_rules: 0,
    }
}

/// The plan for ten million claims on four workers.
fn usual_plan(text: &str) -> Plan {
    plan(compile(text, 10_000_000), sizing(4))
}

fn example(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../examples/{name}.yaml", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn stages(plan: &Plan, scope: Scope) -> impl Iterator<Item = &Stage> {
    plan.stages.iter().filter(move |stage| stage.scope == scope)
}

/// The operators of a scope that pass a test.
fn operators(plan: &Plan, scope: Scope, test: impl Fn(&Operator) -> bool) -> Vec<&Pipe> {
    stages(plan, scope).flat_map(Stage::operators).filter(|pipe| test(&pipe.operator)).collect()
}
