//! The scalar functions that DuckDB has and DataFusion lacks, with DuckDB's names and values; and `hash` and the random
//! draws, whose values are Baton's own.
//!
//! Each module has one kind, in a constant `FUNCTIONS`. A row's result depends on that row alone, and a constant is read
//! just as a column is. A function that is only another wording of others is not here, but in `sql/src/query/macros.sql`.

mod arguments;
mod dates;
mod draws;
mod function;
mod hash;
mod json;
mod lists;
mod numbers;
mod printf;
mod regexes;
mod similarity;
mod texts;
mod time_formats;

use datafusion_expr::ScalarUDF;
pub use function::{EXPECTS, Scalar};
pub use json::{
    JSON_OR_NULL, JSON_PARTS, LOOSE_JSON_PARTS, TRY_JSON_PARTS, WRITTEN_JSON, has_wildcard, joined_path,
    type_of_structure,
};
pub use numbers::TIES_TO_EVEN;
pub use texts::{HAS_ONLY_NULLS, LOWER_HEX, SIGNED_SUBSTRING, TEXT_SLICE};
pub use time_formats::reads_an_offset;

/// Every function.
pub fn all() -> impl Iterator<Item = ScalarUDF> {
    let kinds = [
        dates::FUNCTIONS,
        draws::FUNCTIONS,
        hash::FUNCTIONS,
        json::FUNCTIONS,
        lists::FUNCTIONS,
        numbers::FUNCTIONS,
        printf::FUNCTIONS,
        regexes::FUNCTIONS,
        similarity::FUNCTIONS,
        texts::FUNCTIONS,
        time_formats::FUNCTIONS,
    ];
    kinds.into_iter().flatten().map(|&function| function.into())
}
