//! A prepared predicate is the very expression that its own text gives.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::datatypes::DataType::{self, *};
use baton_columns::PreparedPredicates;
use baton_plan::{EvalError, Expr, PredicateParser, ScopeColumn};
use baton_sql::Predicates;

const WHOLE: &str = "6 9 7 0 007 128 40000 3000000000 9007199254740993 9223372036854775807 9223372036854775808";
const FRACTIONS: &str = "0.5 0.25 0.75 0.123456789012 2.718281828459 0.1 0.0 12.50 16777217.0 0.30000000000000004";

#[derive(Debug, Default)]
struct Counting(Predicates, AtomicUsize);

impl PredicateParser for Counting {
    fn parse(&self, text: &str, scope: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        self.1.fetch_add(1, Relaxed);
        self.0.parse(text, scope)
    }
}

/// Tries each of the numbers in place of `#`, and gives how often a text was parsed.
fn check(pattern: &str, data_type: &DataType, numbers: &str) -> usize {
    let columns = [("x", data_type.clone()), ("n", Int32), ("t", Utf8), ("x 6", Int64), ("x 9", Int64)];
    let scope: Arc<[_]> = columns.map(|(name, data_type)| ScopeColumn::new(None, name.into(), data_type)).into();
    let parser = Arc::new(Counting::default());
    let prepared = PreparedPredicates::new(parser.clone(), scope.clone());
    for text in numbers.split(' ').map(|number| pattern.replace('#', number)) {
        assert_eq!(prepared.parse(&text).ok(), parser.0.parse(&text, &scope).ok(), "{text}, of {data_type}");
    }
    parser.1.load(Relaxed)
}

#[test]
fn a_prepared_predicate_is_what_its_text_says() {
    let patterns = "x > #; x > -#; x = -(#); # <= x; x + # > 9; x * # - n > #; x // # > 1; x % # = 1; # - x > n; \
        x > # // 3 * 3; x > # * 1; n * # > x; n + # > sqrt(x); x BETWEEN # AND 90; # BETWEEN x AND n; x IN (1, #); n IN (1, 2) AND x > #; \
        NOT (x > # OR t = 'a 5'); x > '#'; t = 'é #' AND x > #; t LIKE '%#%'; \"x #\" > 1; x > 1 -- #; x > 1e-#; \
        round(x, #) > 1; abs(x) > #; coalesce(x, #) > 2; CAST(x AS DOUBLE) > #; x > CAST(# AS BIGINT); \
        CAST(x AS DECIMAL(20, #)) > 1; CASE WHEN x > # THEN # ELSE n END > 2; (x > #) IS NOT TRUE; t || # = 'a6'; \
        x IS DISTINCT FROM #; x & # > 0; x << # > 1; length(t) > #; (x, n) > (#, 2); # > 7";
    let types = [Int8, Int32, Int64, UInt8, UInt64, Float32, Float64, Decimal128(12, 2), Date32, Utf8, Boolean];
    for (pattern, data_type) in patterns.split("; ").flat_map(|pattern| types.iter().map(move |it| (pattern, it))) {
        check(pattern, data_type, WHOLE);
        check(pattern, data_type, FRACTIONS);
    }
}

#[test]
fn a_rule_whose_numbers_move_is_parsed_three_times() {
    for pattern in ["x > #", "1000 - x > -#", "t IN ('a', 'b 2') AND x - 4 * n > #", "abs(x) BETWEEN 1 AND #"] {
        assert_eq!(check(pattern, &Int32, "1 2 3 4 5 600 70000000000"), 3, "{pattern}");
        assert_eq!(check(pattern, &Float64, FRACTIONS), 3, "{pattern}");
    }
}
