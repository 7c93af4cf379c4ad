//! What to write in place of the functions that analysts bring from other databases. The nearest name is often a wrong
//! guess: `sign` is not a misspelt `sin`.

/// A hint for a function that is unknown or refused, if it is a familiar one.
pub fn instead_of(function: &str) -> Option<&'static str> {
    Some(match function {
        "sign" => "write `signum(x)`",
        "len" => "write `length(text)`, or `cardinality(list)`",
        "mod" => "write `x % y`",
        "if" | "iif" | "iff" => "write `CASE WHEN condition THEN x ELSE y END`",
        "count_if" | "countif" => "write `count(*) FILTER (WHERE condition)`",
        "datediff" | "date_diff" => "subtract one date from the other, which gives days",
        "dateadd" | "date_add" => "add a number of days, or an INTERVAL, to the date",
        "year" | "month" | "day" | "dayofweek" => "write `date_part('month', date)`, with the unit that you want",
        "hash" => "to draw a sample, write something like `id * 7919 % 1009 < 10`; or use `md5(text)`",
        "arg_max" | "arg_min" | "argmax" | "argmin" | "max_by" | "min_by" | "mode" => {
            "keep each group's first row: `QUALIFY row_number() OVER (PARTITION BY key ORDER BY x DESC) = 1`"
        }
        "median"
        | "approx_median"
        | "quantile"
        | "quantile_cont"
        | "quantile_disc"
        | "percentile_cont"
        | "percentile_disc"
        | "approx_percentile_cont" => {
            "rank the rows in a step with `cume_dist() OVER (ORDER BY x) AS share`, and take `min(x)` of those with \
             `share >= 0.5`"
        }
        "stddev" | "stddev_pop" | "stddev_samp" | "var" | "variance" | "var_pop" | "var_samp" => {
            "the variance of a population is `avg(x * x) - avg(x) * avg(x)`, for a DOUBLE `x`; its `sqrt` is the deviation"
        }
        _ => return None,
    })
}
