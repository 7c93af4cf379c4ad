//! What to write in place of the functions that analysts bring from other databases. The nearest name is often a wrong
//! guess: `sha1` is not a misspelt `sha256`.
//!
//! An analyst copies a formula and trusts it, so `tests/test_hints.py` runs whatever stands between backticks here and
//! compares it with DuckDB's function. A function that has no short and exact formula is given none.

/// A hint for a function that is unknown or refused, if it is a familiar one.
pub fn instead_of(function: &str) -> Option<String> {
    Some(match function {
        "dateadd" => "write `date + days`, or `date + INTERVAL '1' MONTH`".into(),
        "percentile_disc" => "write `SELECT key, quantile_disc(x, 0.9) FROM t GROUP BY key`".into(),
        "percentile_cont" => "write `SELECT key, quantile_cont(x, 0.9) FROM t GROUP BY key`".into(),
        "approx_top_k" => "count the rows of each value in a GROUP BY".into(),
        "try" => "use TRY_CAST, or a CASE that leaves out the rows that would fail".into(),
        "typeof" => "baton sql with DESCRIBE before a query gives the types of its columns".into(),
        "sha1" | "bin" => "there is no short formula for it; docs/functions.md lists the functions".into(),
        _ => return None,
    })
}
