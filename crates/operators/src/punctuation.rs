//! Finds the places in a shard after which no earlier value of its sorted column comes again.
//!
//! A lane announces each such place to its operators. That is called a punctuation, and a streaming operator may then
//! finish its groups. The places are found from the rows themselves, so nothing rests on how the shard was sorted.

use baton_columns::{Batch, Int, Kernels, Selection, with_ints};

use crate::{
    Result,
    keys::{Id, KeyTable, run_starts},
};

/// Those places that lie between two batches, each as the number of rows before it. They ascend.
pub(crate) fn places(batches: &[Batch], column: usize) -> Result<Vec<usize>> {
    if batches.is_empty() {
        return Ok(Vec::new());
    }
    between_single_runs(batches, column).map_or_else(|| by_a_table(batches, column), Ok)
}

fn by_a_table(batches: &[Batch], column: usize) -> Result<Vec<usize>> {
    let mut values = KeyTable::new([batches[0].column(column).data_type()], Kernels::Fast);
    // For each batch: the rows and the values before it, and the least id that it has.
    let (mut starts, mut rows) = (Vec::new(), 0);
    for batch in batches {
        let key = batch.project(&[column]);
        let key = run_starts(key.columns(), key.rows()).map_or(key.clone(), |starts| key.take(&Selection::new(starts)));
        let known = values.len() as Id;
        starts.push((rows, known, values.insert(key.columns(), key.rows())?.into_iter().min().unwrap_or(Id::MAX)));
        rows += batch.rows();
    }
    let (mut places, mut least_later) = (vec![rows], Id::MAX);
    for &(rows, known, least) in starts[1..].iter().rev() {
        least_later = least_later.min(least);
        places.extend((least_later >= known).then_some(rows));
    }
    places.reverse();
    Ok(places)
}

/// The same without a table, if the values are integers and each has just one run, as in a few sorted shards.
fn between_single_runs(batches: &[Batch], column: usize) -> Option<Vec<usize>> {
    let (mut heads, mut places, mut rows) = (Vec::new(), Vec::new(), 0);
    for batch in batches {
        let key = batch.column(column);
        let values = key.ints().filter(|_| key.nulls().is_none())?;
        let first = values.get(0);
        if heads.last() != Some(&first) {
            places.extend((rows > 0).then_some(rows));
            heads.push(first);
        }
        let changes = values.changes(batch.rows());
        with_ints!(values, |values| heads.extend(changes.set_indices().map(|row| values[row + 1].wide())));
        rows += batch.rows();
    }
    // It merges the stretches that ascend.
    (heads.chunk_by(|one, next| one < next).count() <= batches.len()).then(|| heads.sort())?;
    places.push(rows);
    heads.is_sorted_by(|one, next| one < next).then_some(places)
}

#[test]
fn single_runs_give_the_places_that_a_table_gives() {
    use baton_columns::{Column, Ints};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    let (mut random, mut without_a_table) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..2000 {
        // Shards have no value in common, unless there is a stray.
        let (shards, mut values) = (random.random_range(1..4), Vec::new());
        for (key, shard) in (0..shards).flat_map(|shard| (0..6).map(move |key| (key, shard))) {
            values.extend(std::iter::repeat_n(key * shards + shard, random.random_range(0..4)));
        }
        if values.is_empty() || random.random_bool(0.3) {
            values.insert(random.random_range(0..=values.len()), random.random_range(0..18i64));
        }
        let column =
            |values: &[i64]| Column::from_ints(arrow::datatypes::DataType::Int64, Ints::new(values.to_vec()), None);
        let batches = values.chunks(random.random_range(1..9)).map(|rows| Batch::new(vec![column(rows)], rows.len()));
        let batches = Vec::from_iter(batches);
        without_a_table += usize::from(between_single_runs(&batches, 0).is_some());
        assert_eq!(places(&batches, 0).unwrap(), by_a_table(&batches, 0).unwrap(), "{values:?}");
    }
    assert!(without_a_table > 1000);
}
