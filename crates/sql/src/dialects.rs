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
        "approx_median" => "write `SELECT key, median(x) FROM t GROUP BY key`".into(),
        "percentile_disc" => "write `SELECT key, quantile_disc(x, 0.9) FROM t GROUP BY key`".into(),
        "percentile_cont" | "approx_percentile_cont" => {
            "write `SELECT key, quantile_cont(x, 0.9) FROM t GROUP BY key`".into()
        }
        "mode" => "there is no short formula for it; docs/sql.md lists the aggregates and window functions".into(),
        _ => return None,
    })
}
