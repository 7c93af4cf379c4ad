//! Operators with fixed keys, and streaming ones, against the same operators without those marks. Each case runs for
//! several versions with one cache. Between versions the filter changes, and now and then the "fixed" rows do too, or the
//! cache is emptied or refuses memory.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_columns::{Batch, Column, Ints, Iteration, Kernels, RuleCache, Selection};
use baton_operators::{KeyCache, Output, Part, Program, Reservation};
use baton_plan::*;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom, seq::SliceRandom};

use crate::{
    harness::Chain,
    model,
    table::{Table, any_types, for_seeds, rows_of, schema},
};

const VERSIONS: u64 = 7;

/// One stage, compiled with marks and without.
struct Stages {
    plan: Arc<Plan>,
    marked: Arc<Program>,
    plain: Arc<Program>,
    cache: Arc<KeyCache>,
    /// How many more reservations the cache gets.
    allowed: Arc<AtomicUsize>,
}

impl Stages {
    /// The chain reads table 0, a prepared one with these `types`. Its joins look rows up in table 1.
    fn new(chain: &Chain, types: &[DataType], right_scope: Scope, reuse: &Reuse) -> Self {
        let mut plan = chain.plan();
        let table = |scope| baton_plan::Table {
            role: Role::Rows,
            scope,
            placement: Placement::Sharded,
            schema: schema(types),
            fingerprint: 0,
            by_split: None,
            has_repeats: false,
        };
        plan.tables = vec![table(Scope::Once), table(right_scope)];
        (plan.stages[0].source, plan.stages[0].placement) = (Source::Table(0), Placement::Sharded);
        let plain = Program::with_kernels(Arc::new(plan.clone()), Kernels::Plain);
        let mut pipes = &mut plan.stages[0].pipes;
        while let Some(pipe) = pipes.first_mut() {
            pipe.reuse = reuse.clone();
            pipes = &mut pipe.readers;
        }
        let (plan, allowed) = (Arc::new(plan), Arc::new(AtomicUsize::new(usize::MAX)));
        let left = allowed.clone();
        let cache = KeyCache::new(move |_| {
            left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).ok().map(|_| Box::new(()) as Reservation)
        });
        Self { marked: Program::with_kernels(plan.clone(), Kernels::Fast), plain, plan, cache, allowed }
    }

    /// The outputs with marks, and those without.
    fn run(
        &self,
        version: u64,
        batches: [&[Batch]; 2],
        right: Option<&Arc<Part>>,
    ) -> [Result<Vec<Output>, EvalError>; 2] {
        [(&self.marked, batches[0]), (&self.plain, batches[1])].map(|(program, batches)| {
            let rules = RuleCache::new(self.plan.graph.predicates.clone(), self.plan.graph.state_names());
            let iteration = Arc::new(Iteration::new(version, false, Vec::new(), rules.into()));
            let (mut lane, mut outputs) =
                (program.lane(0, iteration, right.into_iter().cloned().collect(), Box::new(|_| Ok(()))), Vec::new());
            lane.remember_in(self.cache.clone(), 0);
            lane.read_in_order(&Part::new(self.plan.tables[0].schema.clone(), batches.to_vec()));
            batches.iter().try_for_each(|batch| lane.push(batch.clone(), &mut outputs))?;
            lane.finish(&mut outputs).map(|_| outputs)
        })
    }

    /// Checks that both give the same rows to the same destinations, or the same error.
    fn check(&self, version: u64, batches: [&[Batch]; 2], right: Option<&Arc<Part>>) {
        let lines = |outputs: Vec<Output>| {
            let of = |output: &Output| {
                Vec::from_iter(rows_of(&output.batch).iter().map(|row| format!("{:?} {row:?}", output.shard)))
            };
            let mut lines: Vec<String> = outputs.iter().flat_map(of).collect();
            lines.sort();
            lines
        };
        let [marked, plain] =
            self.run(version, batches, right).map(|outputs| outputs.map(lines).map_err(|error| error.to_string()));
        assert_eq!(marked, plain, "in version {version}");
    }

    fn disturb(&self, random: &mut StdRng) {
        match random.random_range(0..12) {
            0 => self.cache.clear(),
            1 => self.allowed.store(random.random_range(0..4), Relaxed),
            _ => self.allowed.store(usize::MAX, Relaxed),
        }
    }
}

fn fixed(batches: Vec<Batch>) -> Vec<Batch> {
    let batches: Vec<Batch> = batches.iter().map(Batch::materialise).collect();
    batches.iter().flat_map(Batch::columns).for_each(Column::fix);
    batches
}

/// What filters leave of fixed batches in one version. Rarely a batch is left out, repeated, or no longer fixed.
fn filtered(random: &mut StdRng, batches: &[Batch]) -> Vec<Batch> {
    let (filters, share) = (*[0, 0, 1, 1, 2].choose(random).unwrap(), *[0.05, 0.6, 0.97].choose(random).unwrap());
    let mut kept = Vec::new();
    for batch in batches {
        let mut rows = batch.clone();
        for _ in 0..filters {
            rows = rows.filter(&BooleanBuffer::collect_bool(rows.rows(), |_| random.random_bool(share)));
        }
        match random.random_range(0..40) {
            0 => {}
            1 => kept.extend([rows.clone(), rows]),
            2 => kept.push(Batch::decode(rows.encode()).unwrap()),
            _ => kept.push(rows),
        }
    }
    kept.retain(|batch| batch.rows() > 0);
    kept
}

fn any_aggregation(random: &mut StdRng, table: &Table) -> (Aggregation, Reuse) {
    let keys = table.columns(0..random.random_range(1..4));
    let calls =
        table.columns(random.random_range(1..5)..4).into_iter().map(|value| model::any_call(random, value, false));
    let calls: Vec<_> = calls.filter(|call| call.function.has_small_state(&call.signature())).collect();
    let fixed_calls = (0..calls.len()).filter(|_| random.random()).collect();
    (Aggregation { keys, calls }, Reuse { has_fixed_keys: true, fixed_calls, ..Reuse::default() })
}

#[test]
fn an_aggregate_in_one_lane() {
    for_seeds(500, |random| {
        let types = any_types(random, 4..5);
        let table = Table::random(random, types, 200);
        let (aggregation, reuse) = any_aggregation(random, &table);
        let reuse = Reuse { is_streaming: random.random(), has_fixed_keys: random.random_bool(0.8), ..reuse };
        let chain = Chain { route: Route::Hash(vec![0]), ..Chain::new(vec![Operator::Aggregate(aggregation)]) };
        let (stages, mut batches) =
            (Stages::new(&chain, &table.types, Scope::Once, &reuse), fixed(table.batches(random)));
        for version in 1..=VERSIONS {
            if random.random_bool(0.1) {
                batches = fixed(table.batches(random));
            }
            stages.disturb(random);
            // A lane's punctuations are remembered, and hold only while its source is the same.
            if reuse.is_streaming {
                stages.cache.clear();
            }
            stages.check(version, [&filtered(random, &batches); 2].map(Vec::as_slice), None);
        }
    });
}

#[test]
fn an_aggregate_in_two_halves() {
    for_seeds(400, |random| {
        let types = any_types(random, 4..5);
        let table = Table::random(random, types, 200);
        let (aggregation, reuse) = any_aggregation(random, &table);
        let stages = |chain| Stages::new(&chain, &table.types, Scope::Once, &reuse);
        let partial = Chain::new(vec![Operator::PartialAggregate(aggregation.clone())]);
        let partial = stages(Chain { route: Route::Hash(vec![0]), ..partial });
        let (merge, batches) =
            (stages(Chain::new(vec![Operator::MergeAggregate(aggregation)])), fixed(table.batches(random)));
        for version in 1..=VERSIONS {
            partial.disturb(random);
            merge.disturb(random);
            let states = partial.run(version, [&filtered(random, &batches); 2].map(Vec::as_slice), None);
            let [mut marked, plain] =
                states.map(|outputs| Vec::from_iter(outputs.unwrap().into_iter().map(|output| output.batch)));
            marked.shuffle(random);
            merge.check(version, [&marked, &plain], None);
        }
    });
}

#[test]
fn a_join() {
    use JoinKind::*;
    for_seeds(400, |random| {
        let types = any_types(random, 3..4);
        let (left, mut right) = (Table::random(random, types.clone(), 150), Table::random(random, types, 60));
        let width = random.random_range(1..3);
        right.rows.extend(left.rows.iter().filter(|_| random.random_bool(0.9)).cloned());
        right.rows = model::groups(&right.rows, width).into_iter().map(|mut group| group.swap_remove(0)).collect();
        let repeats = if random.random_bool(0.2) { right.rows.len() / 2 } else { 0 };
        right.rows.extend_from_within(..repeats);
        let join = Join {
            kind: *[Inner, Inner, Left, Right, Full, Semi, Anti, Mark].choose(random).unwrap(),
            keys: left.columns(0..width).into_iter().zip(right.columns(0..width)).collect(),
            nulls_match: random.random(),
            condition: None,
            is_subquery: false,
            domain: vec![],
        };
        let chain =
            Chain { types: [&left.types[..], &right.types].concat(), ..Chain::new(vec![Operator::Join(1, join)]) };
        let scope = *[Scope::Once, Scope::EachVersion].choose(random).unwrap();
        let stages = Stages::new(&chain, &left.types, scope, &Reuse { has_fixed_keys: true, ..Reuse::default() });
        let (lefts, rights) = (fixed(left.batches(random)), fixed(right.batches(random)));
        let mut part = Arc::new(Part::new(schema(&right.types), rights.clone()));
        for version in 1..=VERSIONS {
            if scope == Scope::EachVersion || random.random_bool(0.1) {
                let mut batches = filtered(random, &rights);
                batches.shuffle(random);
                part = Arc::new(Part::new(schema(&right.types), batches));
            }
            stages.disturb(random);
            stages.check(version, [&filtered(random, &lefts); 2].map(Vec::as_slice), Some(&part));
        }
    });
}

/// So many rows of a key in runs, a second key, and a value, in batches that mostly end where the first key changes.
fn large_sorted_shard(random: &mut StdRng, rows: usize) -> Vec<Batch> {
    let (run_rows, seconds) = (*[1, 5, 40].choose(random).unwrap(), *[1, 4, 1 << 20].choose(random).unwrap());
    let spread = *[100, 1 << 27, 1 << 31, 1 << 50].choose(random).unwrap();
    let mut row = || {
        [
            random.random_range(0..rows as i64 / run_rows) * 3,
            random.random_range(0..seconds),
            random.random_range(-spread..spread),
        ]
    };
    let mut rows: Vec<[i64; 3]> = (0..rows).map(|_| row()).collect();
    rows.sort();
    let (mut batches, mut rest) = (Vec::new(), &rows[..]);
    while !rest.is_empty() {
        let mut end = random.random_range(2000..6000).min(rest.len());
        if random.random_bool(0.8) {
            end = rest.partition_point(|row| row[0] <= rest[end - 1][0]);
        }
        let rows = rest.split_off(..end).unwrap();
        let column = |at: usize| {
            Column::from_ints(
                DataType::Int64,
                Ints::new(Vec::from_iter(rows.iter().map(|row| row[at]))).narrowed(),
                None,
            )
        };
        batches.push(Batch::new((0..3).map(column).collect(), rows.len()));
    }
    if random.random_bool(0.2) {
        batches.shuffle(random);
    }
    fixed(batches)
}

#[test]
fn a_large_sorted_shard_is_streamed_and_sent_in_pieces() {
    for_seeds(12, |random| {
        let (table, batches) = (Table::of_ints::<3>([]), large_sorted_shard(random, 20_000));
        let call = |name: &str| AggregateCall {
            function: AggregateFunction::named(name).unwrap(),
            arguments: vec![table.column(2)],
            distinct: false,
            data_type: DataType::Int64,
        };
        let calls = ["sum", "min", "max", "count"].map(call).into();
        let aggregate = Operator::Aggregate(Aggregation { keys: table.columns(0..random.random_range(1..3)), calls });
        let chain = Chain { route: Route::Hash(vec![0]), ..Chain::new(vec![aggregate]) };
        let reuse =
            Reuse { has_fixed_keys: random.random(), fixed_calls: vec![1, 3], is_streaming: true, ..Reuse::default() };
        let [grouped, sent] = [chain, Chain { route: Route::Hash(vec![1, 0]), ..Chain::new(Vec::new()) }]
            .map(|chain| Stages::new(&chain, &table.types, Scope::Once, &reuse));
        for version in 1..=3 {
            grouped.check(version, [&batches; 2].map(Vec::as_slice), None);
            sent.check(version, [&filtered(random, &batches); 2].map(Vec::as_slice), None);
        }
    });
}

/// The table and the groups are too large for a core's caches, so their slots are asked for ahead.
#[test]
fn links_are_joined_with_a_large_table_and_grouped() {
    const KEYS: i64 = 600_000;
    let ints = |values: &[i64]| Column::from_ints(DataType::Int64, Ints::new(values.to_vec()).narrowed(), None);
    for_seeds(3, |random| {
        let (gap, run_rows) = (*[1, 40, 1 << 20].choose(random).unwrap(), *[1, 4].choose(random).unwrap());
        let mut keys = Vec::from_iter((1..=KEYS).map(|key| key * gap));
        keys.shuffle(random);
        let links = (0..KEYS).flat_map(|_| std::iter::repeat_n(*keys.choose(random).unwrap(), run_rows));
        let links = Vec::from_iter(links);
        let column = |keys: &[i64]| Batch::new(vec![ints(keys)], keys.len());
        let [lefts, rights] = [&links, &keys].map(|all| fixed(all.chunks(30_001).map(column).collect()));

        let table = Table::of_ints::<4>([]);
        let keys = vec![(table.column(0), table.column(0))];
        let join = Join {
            kind: JoinKind::Inner,
            keys,
            nulls_match: false,
            condition: None,
            is_subquery: false,
            domain: vec![],
        };
        let call = |name: &str, argument: Expr| AggregateCall {
            function: AggregateFunction::named(name).unwrap(),
            data_type: argument.data_type.clone(),
            arguments: vec![argument],
            distinct: false,
        };
        let float = Expr::column(3, DataType::Float64);
        let calls = ["sum", "max", "count"].map(|name| call(name, table.column(2)));
        let calls = calls.into_iter().chain([call("sum", float)]).collect();
        let aggregate = Operator::Aggregate(Aggregation { keys: table.columns(0..1), calls });
        let types = [DataType::Int64, DataType::Int64, DataType::Int64, DataType::Float64];
        let chain = Chain { types: types.to_vec(), ..Chain::new(vec![Operator::Join(1, join), aggregate]) };
        let reuse = Reuse { has_fixed_keys: true, ..Reuse::default() };
        let stages =
            Stages::new(&Chain { route: Route::Hash(vec![0]), ..chain }, &types[..1], Scope::EachVersion, &reuse);

        let mut counts = BTreeMap::new();
        links.iter().for_each(|&key| *counts.entry(key).or_insert(0) += 1);
        for version in 1..=2 {
            let value = |key: i64| key % 1009 - 500 * version;
            let with_values = |keys: &Batch| {
                let values = Vec::from_iter(keys.column(0).ints().unwrap().to_buffer().iter().copied().map(value));
                let floats = Column::from_floats(Vec::from_iter(values.iter().map(|&it| it as f64 / 2.0)), None);
                Batch::new(vec![keys.column(0).clone(), ints(&values), floats], keys.rows())
            };
            let part = Arc::new(Part::new(schema(&types[1..]), rights.iter().map(with_values).collect()));
            let [marked, _] = stages.run(version as u64, [&lefts, &[]], Some(&part));
            let mut groups = Vec::new();
            for Output { batch, .. } in marked.unwrap() {
                let (ints, floats) = (|at: usize| batch.column(at).ints().unwrap(), batch.column(4).floats().unwrap());
                groups.extend((0..batch.rows()).map(|row| ([0, 1, 2, 3].map(|at| ints(at).get(row)), floats[row])));
            }
            groups.sort_by_key(|(ints, _)| ints[0]);
            let group = |(&key, &rows): (&i64, &i64)| {
                ([key, rows * value(key), value(key), rows], (rows * value(key)) as f64 / 2.0)
            };
            assert!(groups.into_iter().eq(counts.iter().map(group)), "in version {version}");
        }
    });
}

#[test]
fn a_window_over_a_large_sorted_shard() {
    for_seeds(40, |random| {
        let (table, batches) = (Table::of_ints::<3>([]), large_sorted_shard(random, 12_000));
        let calls = (0..4).map(|_| crate::window::any_call(random, table.column(2), Some(&DataType::Int64))).collect();
        let (partition_by, order_by) = (table.columns(0..1), table.any_order(random, 1..2));
        let window = Window { partition_by, order_by, tie_breakers: vec![2], calls, ..Default::default() };
        let (chain, reuse) =
            (Chain::new(vec![Operator::Window(window)]), Reuse { is_streaming: true, ..Reuse::default() });
        Stages::new(&chain, &table.types, Scope::Once, &reuse).check(1, [&batches; 2].map(Vec::as_slice), None);
    });
}

#[test]
fn totals_and_best_rows_of_layers() {
    for_seeds(300, |random| {
        let types = any_types(random, 3..4);
        let values = Table::random(random, types, 300);
        let Some(batch) = values.batches(random).into_iter().next() else { return };
        let (groups, layers) = (random.random_range(2..200), random.random_range(1..6));
        let ids = Column::from_ints(DataType::Int64, Ints::new(Vec::from_iter(0..groups as i64)), None);
        let any_rows = (0..groups * layers).map(|_| random.random_range(0..batch.rows() as u32)).collect();
        let columns =
            [&[ids.take(&Selection::cycle(groups, layers))], batch.take(&Selection::new(any_rows)).columns()].concat();
        let table = Table { types: columns.iter().map(|column| column.data_type().clone()).collect(), rows: vec![] };
        let (input, keys) = ([Batch::new(columns, groups * layers)], table.columns(0..1));
        let calls = table.columns(1..4).into_iter().map(|value| model::any_call(random, value, false)).collect();
        let order_by = table.any_order(random, 1..4);
        let rank = WindowCall {
            function: WindowFunction::Rank,
            frame: datafusion_expr::WindowFrame::new(Some(false)),
            data_type: DataType::Int64,
        };
        let is_first = ExprKind::Binary(
            datafusion_expr::Operator::Eq,
            Expr::column(4, DataType::Int64).into(),
            Expr::literal(1i64.into()).into(),
        );
        let best = vec![
            Operator::PartialTopK {
                keys: keys.clone(),
                order_by: order_by.clone(),
                limit: Limit::Rows(1),
                share: None,
            },
            Operator::Window(Window {
                partition_by: keys.clone(),
                domain: vec![],
                is_of_groups: false,
                implied_keys: 0,
                lane_share: None,
                order_by,
                tie_breakers: vec![],
                pruned: None,
                calls: vec![rank],
            }),
            Operator::Filter(Expr { kind: is_first, data_type: DataType::Boolean }),
        ];
        let mut aggregation = Aggregation { keys, calls };
        aggregation.calls.extend(baton_functions::ordering::has_ordinals(&table.types[2]).then(|| AggregateCall {
            function: *[AggregateFunction::ARG_MIN, AggregateFunction::ARG_MAX].choose(random).unwrap(),
            arguments: table.columns(1..3),
            distinct: false,
            data_type: table.types[1].clone(),
        }));
        for operators in [vec![Operator::Aggregate(aggregation)], best] {
            let reuse = Reuse { is_streaming: true, ..Reuse::default() };
            Stages::new(&Chain::new(operators), &table.types, Scope::Once, &reuse).check(1, [&input; 2], None);
        }
    });
}

#[test]
fn the_same_rows_give_the_very_same_keys_and_fixed_results() {
    let table = Table::of_ints((0..3000).map(|row| [row * 7919 % 1009 * 1000, row]));
    let count = AggregateCall {
        function: AggregateFunction::COUNT,
        arguments: Vec::new(),
        distinct: false,
        data_type: DataType::Int64,
    };
    let chain = Chain::new(vec![Operator::Aggregate(Aggregation { keys: table.columns(0..1), calls: vec![count] })]);
    let reuse = Reuse { has_fixed_keys: true, fixed_calls: vec![0], ..Reuse::default() };
    for_seeds(3, |random| {
        let stages = Stages::new(&chain, &table.types, Scope::Once, &reuse);
        let batches = fixed(vec![Batch::concat(&table.batches(random))]);
        let [first, second] = [1, 2].map(|version| {
            let [marked, _] = stages.run(version, [&batches, &[]], None);
            marked.unwrap().remove(0).batch
        });
        assert!(first.columns().iter().zip(second.columns()).all(|(first, second)| first.ptr_eq(second)));
    });
}
