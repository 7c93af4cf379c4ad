//! What to write in place of the functions that analysts bring from other databases. The nearest name is often a wrong
//! guess: `sign` is not a misspelt `sin`.
//!
//! An analyst copies a formula and trusts it, so `tests/test_hints.py` runs whatever stands between backticks here and
//! compares it with DuckDB's function. A function that has no short and exact formula is given none.

/// A hint for a function that is unknown or refused, if it is a familiar one.
pub fn instead_of(function: &str) -> Option<String> {
    Some(match function {
        "sign" => "write `signum(x)`".into(),
        "len" => "write `length(text)`, or `cardinality(list)`".into(),
        "mod" => "write `x % y`".into(),
        "if" | "iif" | "iff" => "write `CASE WHEN condition THEN x ELSE y END`".into(),
        "count_if" | "countif" => "write `count(*) FILTER (WHERE condition)`".into(),
        "datediff" | "date_diff" => "for the days between two dates, write `later - earlier`".into(),
        "dateadd" | "date_add" => "write `date + days`, or `date + INTERVAL '1' MONTH`".into(),
        "year" | "month" | "day" => format!("write `date_part('{function}', date)`"),
        "dayofweek" => "write `date_part('dow', date)`, which is 0 on a Sunday".into(),
        "hash" => "to draw a sample of 1 in 16, write `md5(CAST(id AS VARCHAR)) < '1'`".into(),
        "arg_max" | "argmax" | "max_by" => value_at_extreme("max"),
        "arg_min" | "argmin" | "min_by" => value_at_extreme("min"),
        "median" | "approx_median" => {
            format!("write {}", ranked("avg(x) FILTER (WHERE 2 * place BETWEEN n AND n + 2)"))
        }
        "quantile" | "quantile_disc" | "percentile_disc" => {
            format!("for the 90th percentile, write {}", ranked("min(x) FILTER (WHERE 100 * place >= 90 * n)"))
        }
        "mode" | "quantile_cont" | "percentile_cont" | "approx_percentile_cont" => {
            "there is no short formula for it; docs/workflows.md lists the aggregates and window functions".into()
        }
        _ => return None,
    })
}

fn value_at_extreme(extreme: &str) -> String {
    format!(
        "for the y of the row with the {extreme} of x, write `SELECT key, min(y) FILTER (WHERE x = best) FROM (SELECT \
         key, x, y, {extreme}(x) FILTER (WHERE y IS NOT NULL) OVER (PARTITION BY key) AS best FROM t) GROUP BY key`"
    )
}

/// NULLs are ranked last and are not counted, so they never have one of the places up to `n`.
fn ranked(aggregate: &str) -> String {
    format!(
        "`SELECT key, {aggregate} FROM (SELECT key, x, row_number() OVER (PARTITION BY key ORDER BY x) AS place, \
         count(x) OVER (PARTITION BY key) AS n FROM t) GROUP BY key`"
    )
}
