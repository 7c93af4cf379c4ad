//! CSV files: a header row, commas, and double quotes, inside which a line may break. An empty field is NULL.

mod records;
mod rows;
mod survey;
mod values;

pub(crate) use rows::Rows;
pub(crate) use survey::survey;
