//! Runs a join as a fetch from several holders. `join.rs` compares that with its model, for every join that it tries.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use baton_columns::{Batch, Kernels, Selection, hash_rows, shard_of};
use baton_operators::{Answer, Directory, Holder, Lane, MatchCache, Output, Program};
use baton_plan::{Join, JoinKind, Operator, Partitioning, Placement, Role, Scope};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    harness::{Chain, SHARDS},
    model,
    table::{Row, Table, rows_of, schema},
};

/// The join's rows, with the right side cut among some workers in a random way, and with windows of a random size.
pub fn rows(random: &mut StdRng, kernels: Kernels, left: &Table, right: &Table, join: &Join) -> Vec<Row> {
    let partitioning = match Partitioning::may_be_by_range(join) && random.random() {
        true => Partitioning::Range,
        false => Partitioning::Hash((random.random_range(0..join.keys.len())..join.keys.len()).collect()),
    };
    let workers = random.random_range(1..5);
    let owners: Vec<usize> = (0..SHARDS).map(|_| random.random_range(0..workers)).collect();
    let parts = parts(random, right, &partitioning, &owners, workers);

    let added = match join.kind {
        JoinKind::Semi | JoinKind::Anti => Vec::new(),
        JoinKind::Mark => vec![arrow::datatypes::DataType::Boolean],
        _ => right.types.clone(),
    };
    let operator = Operator::Fetch(0, join.clone(), partitioning);
    let chain = Chain { types: [left.types.clone(), added].concat(), ..Chain::new(vec![operator]) };
    let (role, scope, placement, schema) = (Role::Rows, Scope::Once, Placement::Scattered, schema(&right.types));
    let tables =
        vec![baton_plan::Table { role, scope, placement, schema, fingerprint: 0, by_split: None, has_repeats: false }];
    let program = Program::with_kernels(Arc::new(baton_plan::Plan { tables, ..chain.plan() }), kernels);

    let iteration = chain.iteration();
    let holders: Vec<_> = parts.into_iter().map(|part| program.holder(0, 0, part, &iteration).unwrap()).collect();
    let summaries = holders.iter().map(|holder| holder.summary().clone()).collect();
    let directory = Directory::new(summaries, owners, *[1, 2000, usize::MAX].choose(random).unwrap());
    let cache = random.random::<bool>().then(|| Box::<Remembered>::default() as Box<dyn MatchCache>);
    // With a cache, the second lane finds the matches of the first.
    let (lanes, directory) = (1 + usize::from(cache.is_some()), Arc::new(directory.with_cache(cache)));
    let (batches, mut outputs) = (left.batches(random), Vec::new());
    for _ in 0..lanes {
        outputs.clear();
        let mut lane =
            program.fetching_lane(0, iteration.clone(), Vec::new(), vec![directory.clone()], &[], Box::new(|_| Ok(())));
        for batch in &batches {
            lane.push(batch.clone(), &mut outputs).unwrap();
            catch_up(&mut lane, &holders, &mut outputs);
        }
        while !lane.drain(&mut outputs).unwrap() {
            catch_up(&mut lane, &holders, &mut outputs);
        }
        lane.finish(&mut outputs).unwrap();
    }
    outputs.iter().flat_map(|output| rows_of(&output.batch)).collect()
}

#[derive(Default)]
struct Remembered(Mutex<BTreeMap<u128, Batch>>);

impl MatchCache for Remembered {
    fn get(&self, keys: u128, _: &[usize]) -> Option<Batch> {
        self.0.lock().unwrap().get(&keys).cloned()
    }

    fn keep(&self, keys: u128, _: &[usize], matches: Batch) -> Batch {
        self.0.lock().unwrap().entry(keys).or_insert(matches.compact()).clone()
    }
}

/// Each worker's batches. Ranges are made of sorted rows half of the time, and else overlap.
fn parts(random: &mut StdRng, table: &Table, by: &Partitioning, owners: &[usize], workers: usize) -> Vec<Vec<Batch>> {
    let mut table = Table { types: table.types.clone(), rows: table.rows.clone() };
    if random.random() {
        table.rows.sort_by(|a, b| model::compare_rows(a, b));
    }
    let mut parts = vec![Vec::new(); workers];
    for rows in table.rows.chunks(table.rows.len() / 12 + 1) {
        let home = random.random_range(0..workers);
        for batch in (Table { types: table.types.clone(), rows: rows.to_vec() }).batches(random) {
            let Partitioning::Hash(key) = by else {
                parts[home].push(batch);
                continue;
            };
            let hashes = hash_rows(batch.project(key).columns(), batch.rows());
            for (worker, part) in parts.iter_mut().enumerate() {
                let own = (0..).zip(&hashes).filter(|(_, hash)| owners[shard_of(**hash, SHARDS)] == worker);
                part.push(batch.take(&Selection::new(own.map(|(row, _)| row).collect())));
            }
        }
    }
    parts
}

/// Resumes the lane until it needs more rows. Its keys and their matches go over the wire.
fn catch_up(lane: &mut Lane, holders: &[Holder], outputs: &mut Vec<Output>) {
    let sent = |batch: &Batch| Batch::decode(batch.encode_packed()).unwrap();
    let answer = |(worker, keys): &(usize, Batch)| {
        let Answer { counts, rows } = holders[*worker].answer(&sent(keys)).unwrap();
        Some(Answer { counts: sent(&counts), rows: sent(&rows) }).filter(|answer| answer.fits(keys.rows())).unwrap()
    };
    while lane.resume(outputs).unwrap() {
        if let Some(question) = lane.question() {
            let answers = question.requests.iter().map(answer).collect();
            question.answer(answers);
        }
    }
}
