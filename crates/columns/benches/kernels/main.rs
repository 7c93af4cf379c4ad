//! Nanoseconds a row of expressions and rule sets, on one thread, over more claims than the caches hold.
//!
//! `cargo bench -p baton-columns -- [NAME] [--plain] [--avx2 | --baseline]`

mod claims;

use std::{hint::black_box, sync::Arc, time::Instant};

use baton_columns::{BATCH_ROWS, Batch, Evaluator, Iteration, Kernels, RuleCache, simd::Level};

#[global_allocator]
static ALLOCATOR: baton_columns::Allocator = baton_columns::Allocator;

const BATCHES: u64 = 306;
const VERSIONS: i64 = 5;

/// A name, an expression, a filter that comes before it, and each version's rules.
type Case = (&'static str, &'static str, Option<&'static str>, fn(i64) -> Vec<String>);

const CASES: [Case; 15] = [
    ("rules: calibrate", "score", None, claims::calibrate_rules),
    ("rules: 300, all move", "score", None, |version| claims::many_rules(version, 300)),
    ("rules: 300, 30 move", "score", None, |version| claims::many_rules(version, 30)),
    ("overhead: 64 rows", "score", None, claims::calibrate_rules),
    ("hits: 1% of rows", "hits", Some("amount 437000 >"), claims::calibrate_rules),
    ("hits: all rows", "hits", None, claims::calibrate_rules),
    ("calibrate's score", "score 99 amount 10000 / least + 400 >", None, claims::calibrate_rules),
    ("divide by a constant", "amount 10000 /", None, |_| vec![]),
    ("divide by a column", "100 amount * premium 1 + /", None, |_| vec![]),
    ("case", "delay 9 > amount 0 case", None, |_| vec![]),
    ("guarded division", "prior 0 > amount prior / 0 case", None, |_| vec![]),
    ("weighted sum", "amount 1000 / 8 delay * + 25 items * + 330 >", None, |_| vec![]),
    ("linear model", "amount float 0.1 * delay float 0.2 * + x 0.3 * + 0.5 >", None, |_| vec![]),
    ("sigmoid", "1.0 1.0 0.0 x - exp + /", None, |_| vec![]),
    ("ln", "x ln", None, |_| vec![]),
];

fn main() {
    for argument in std::env::args() {
        match argument.as_str() {
            "--plain" => Kernels::Plain.use_everywhere(),
            "--avx2" => Level::Avx2.use_at_most(),
            "--baseline" => Level::Baseline.use_at_most(),
            _ => {}
        }
    }
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    let batches: Vec<Batch> = (0..BATCHES).map(claims::batch).collect();
    for (name, text, filter, rules) in CASES.into_iter().filter(|case| case.0.contains(&wanted)) {
        let evaluator = |text| Evaluator::new(&[claims::expression(text)]);
        let (expression, filter) = (evaluator(text), filter.map(evaluator));
        let rows = if name.contains("64 rows") { 64 } else { BATCH_ROWS };
        let batches: Vec<Batch> = batches.iter().map(|batch| batch.slice(0, rows)).collect();
        let cache = Arc::new(RuleCache::new(Arc::new(claims::Postfix), vec!["rules".into()]));
        let (mut binds, mut passes) = (Vec::new(), Vec::new());
        for version in 0..VERSIONS {
            let at = Iteration::new(1, false, vec![claims::rule_table(rules(version), version)], cache.clone());
            binds.push(seconds(|| expression.bind(&at).unwrap()));
            passes.extend(batches.iter().map(|batch| {
                seconds(|| {
                    let kept = filter.as_ref().map(|f| batch.filter(&f.evaluate(batch, &at).unwrap()[0].true_rows()));
                    black_box(expression.evaluate(kept.as_ref().unwrap_or(batch), &at).unwrap()[0].values());
                })
            }));
        }
        let at = Iteration::new(1, false, vec![claims::rule_table(rules(4), 4)], cache.clone());
        let plain = Evaluator::with_kernels(&[claims::expression(text)], Kernels::Plain);
        let result =
            |evaluator: &Evaluator, batch: &Batch| evaluator.evaluate(batch, &at).unwrap()[0].to_arrow().unwrap();
        assert_eq!(&result(&expression, &batches[0]), &result(&plain, &batches[0]), "{name}");
        let first_ms = passes[0] * 1e3;
        let (row_ns, bind_us) = (median(passes) * 1e9 / rows as f64, median(binds) * 1e6);
        println!("{name:24}{row_ns:8.2} ns a row{bind_us:8.0} us to bind{first_ms:8.2} ms for the first batch");
    }
}

fn seconds(work: impl FnOnce()) -> f64 {
    let start = Instant::now();
    work();
    start.elapsed().as_secs_f64()
}

/// The median batch is one that no other process interrupted.
fn median(mut times: Vec<f64>) -> f64 {
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}
