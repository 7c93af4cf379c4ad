//! Runs a model, and makes a column of what it gives.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Float64Array, ListArray, StringBuilder, StructArray},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::{DataType, Field, Fields},
};
use baton_models::Forest;
use datafusion_common::{DataFusionError, Result, resources_err};

use super::Output;

/// For a larger result the caller tries fewer rows.
const MOST_BYTES: usize = 64 << 20;
const PREDICTED_AT_ONCE: usize = 4096;

pub(super) fn data_type(output: Output) -> DataType {
    match output {
        Output::Only => DataType::Float64,
        Output::List | Output::Contributions => DataType::new_list(DataType::Float64, true),
        Output::TopReasons => DataType::new_list(DataType::Struct(reason_fields()), true),
    }
}

/// With a column for each feature. Only `top_reasons` has a `count`.
pub(super) fn compute(forest: &Forest, output: Output, count: usize, columns: &[&[f64]]) -> Result<ArrayRef> {
    let rows = columns[0].len();
    let (width, items): (_, ArrayRef) = match output {
        Output::Only => return predictions(forest, columns, Forest::scores),
        Output::List => {
            check_size(rows, 8 * forest.outputs())?;
            (forest.outputs(), predictions(forest, columns, Forest::predict)?)
        }
        Output::Contributions => {
            let width = forest.contributions_per_row();
            check_size(rows, 8 * width)?;
            let mut all = Vec::with_capacity(rows * width);
            in_parts(forest.rows_of_a_part(), columns, |part| all.extend(forest.contributions(part)))?;
            (width, Arc::new(Float64Array::from(all)))
        }
        Output::TopReasons => {
            let names = Vec::from_iter((0..forest.features.len()).map(|at| forest.name_of(at)));
            let count = count.min(names.len());
            check_size(
                rows,
                names.iter().map(|name| 12 + name.len()).sum::<usize>().min(count * (12 + longest(&names))),
            )?;
            let (mut features, mut contributions) = (StringBuilder::new(), Vec::with_capacity(rows * count));
            in_parts(forest.rows_of_a_part(), columns, |part| {
                for (feature, contribution) in forest.top_reasons(part, count) {
                    features.append_value(&names[feature]);
                    contributions.push(contribution);
                }
            })?;
            let fields = vec![Arc::new(features.finish()) as _, Arc::new(Float64Array::from(contributions)) as _];
            (count, Arc::new(StructArray::new(reason_fields(), fields, None)))
        }
    };
    let item = Field::new_list_field(items.data_type().clone(), true);
    Ok(Arc::new(ListArray::new(item.into(), OffsetBuffer::from_repeated_length(width, rows), items, None)))
}

/// What is no number is NULL. NaN would be the greatest, and a claim with a missing feature would top a queue.
fn predictions(forest: &Forest, columns: &[&[f64]], predict: fn(&Forest, &[&[f64]]) -> Vec<f64>) -> Result<ArrayRef> {
    let mut all = Vec::new();
    in_parts(PREDICTED_AT_ONCE, columns, |part| all.append(&mut predict(forest, part)))?;
    let nulls = all.iter().any(|it| it.is_nan()).then(|| NullBuffer::from_iter(all.iter().map(|it| !it.is_nan())));
    Ok(Arc::new(Float64Array::new(all.into(), nulls)))
}

fn reason_fields() -> Fields {
    vec![Field::new("feature", DataType::Utf8, true), Field::new("contribution", DataType::Float64, true)].into()
}

fn longest(names: &[String]) -> usize {
    names.iter().map(String::len).max().unwrap_or(0)
}

fn check_size(rows: usize, row_bytes: usize) -> Result<()> {
    if rows > 1 && rows * row_bytes > MOST_BYTES {
        return resources_err!("a model gives over {} MiB for {rows} rows", MOST_BYTES >> 20);
    }
    Ok(())
}

/// A batch can take seconds, so between its parts other runs get the thread, and this one may end.
fn in_parts(step: usize, columns: &[&[f64]], mut take: impl FnMut(&[&[f64]])) -> Result<()> {
    let rows = columns[0].len();
    for first in (0..rows).step_by(step) {
        baton_columns::check_wanted().map_err(|error| DataFusionError::External(error.into()))?;
        take(&Vec::from_iter(columns.iter().map(|column| &column[first..rows.min(first + step)])));
    }
    Ok(())
}
