//! The types of the sweep, and awkward values of each.

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use baton_columns::Column;

use crate::engine::constant;

pub struct Kind {
    pub name: &'static str,
    /// The SQL that makes a value of this type from `#`.
    pub maker: String,
    pub data_type: DataType,
    pub values: Vec<Value>,
}

pub struct Value {
    pub sql: String,
    /// One row.
    pub column: Column,
}

impl Kind {
    /// These are tried first, and are the only ones in calls with many arguments.
    pub fn is_common(&self) -> bool {
        ["BIGINT", "DOUBLE", "VARCHAR", "TIMESTAMP", "TIMESTAMP(9)", "BIGINT[]", "VARCHAR[]"].contains(&self.name)
    }
}

/// Each type with its values, which `;` separates. NULL is added to each.
const VALUES: [(&str, &str); 17] = [
    ("BIGINT", "0;1;2;3;-1;-2;7;70;9223372036854775807;'-9223372036854775808'"),
    ("INT", "0;1;-1;12;2147483647;-2147483648"),
    ("BIGINT UNSIGNED", "0;2;'18446744073709551615'"),
    ("DOUBLE", "0.0;'-0.0';1.0;2.5;-2.5;0.1;1e300;5e-324;'NaN';'Infinity';'-Infinity'"),
    ("FLOAT", "0.0;'-0.0';2.5;-0.1;'NaN';'Infinity'"),
    ("DECIMAL(12, 2)", "0;2.55;-1.5;9999999999.99"),
    ("BOOLEAN", "true;false"),
    ("VARCHAR", r"'';'a';'a,b,,a';' É ßü😀';'12';'%a_';'(a)|\';'i';'day';'hex';'md5';'%Y-%m-%d';'2024-02-29'"),
    ("BYTEA", "'';'61';'é'"),
    ("DATE", "'1970-01-01';'2024-02-29';'2024-03-31';'1969-12-31';'9999-12-31'"),
    ("TIMESTAMP", "'1970-01-01';'2024-02-29T23:59:59.5';'1969-12-31T12:00:00.25';'9999-12-31'"),
    ("TIMESTAMP(9)", "'1970-01-01';'2024-02-29T23:59:59.5';'1969-12-31T12:00:00.25';'2262-04-11T23:47:16.854775807'"),
    // These name their unit, as `TIMESTAMP(9)` does. A bare text's digits decide the unit of its sum with a date.
    ("TIME", "arrow_cast('00:00:00', 'Time64(ns)');arrow_cast('23:59:59.5', 'Time64(ns)');'00:00:00.000000001'"),
    ("INTERVAL", "'0 days';'1 month';'-400 days';'9000 hours'"),
    ("BIGINT[]", "[];[1];[3, 1, NULL, 1];[-1, 2, 7];[NULL]"),
    ("DOUBLE[]", "[];[0.0];[-0.0];[2.5, -0.0, 0.0, NULL];[CAST('NaN' AS DOUBLE), 1.0]"),
    ("VARCHAR[]", "[];['a'];['', NULL, 'a', 'a'];['12', 'i']"),
];

/// The types that `CAST` cannot name: what each is called here, the SQL that makes one of `#`, and the values.
const MADE_VALUES: [(&str, &str, &str); 5] = [
    (
        "zoned timestamp",
        r#"arrow_cast(#, 'Timestamp(us, "America/New_York")')"#,
        "'1970-01-01T00:00:00Z';'2024-03-09T07:30:00Z';'2024-11-03T05:30:00.5Z';'9999-12-31T00:00:00Z'",
    ),
    ("duration", "arrow_cast(#, 'Duration(ms)')", "0;-1500;86400000"),
    ("list of lists", "CAST(# AS BIGINT[][])", "[[1], [1, NULL]];[[2, 3], NULL];[[]]"),
    ("struct", "CASE WHEN # IS NOT NULL THEN named_struct('a', CAST(# AS DOUBLE)) END", "0.0;-0.0;2.5"),
    ("map", "CASE WHEN # IS NOT NULL THEN map(['a', 'i'], [CAST(# AS BIGINT), 1]) END", "0;1"),
];

pub static KINDS: LazyLock<Vec<Kind>> = LazyLock::new(|| {
    let cast = VALUES.map(|(name, values)| kind(name, format!("CAST(# AS {name})"), values));
    cast.into_iter().chain(MADE_VALUES.map(|(name, maker, values)| kind(name, maker.into(), values))).collect()
});

fn kind(name: &'static str, maker: String, values: &str) -> Kind {
    let value = |value| {
        let sql = format!("({})", maker.replace('#', value));
        Value { column: constant(&sql), sql }
    };
    let values: Vec<_> = values.split(';').chain(["NULL"]).map(value).collect();
    Kind { name, maker, data_type: values[0].column.data_type().clone(), values }
}
