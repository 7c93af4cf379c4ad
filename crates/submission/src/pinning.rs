//! Pins a submission's inputs, without reading the columns that its workflow cannot read.
//!
//! Only the dry run can tell which columns those are, and it needs the inputs' schemas. So the first pin leaves out the
//! columns that the workflow's text does not mention. If one may be read all the same, by way of a `*`, that input
//! is pinned again. Both happen before the submission is accepted.

use std::collections::BTreeMap;

use baton_connectors::{InputError, Snapshot};
use baton_inputs::{DataRoot, InputScope, pin_input};
use baton_protocol::{
    codec,
    view::{Diagnostic, Refusal},
};
use baton_sql::InputPath;
use futures::future::join_all;

use crate::{Definition, PinnedInput, Summary};

const INPUTS_AT_ONCE: usize = 8;

/// The lists of all inputs' files are there several times while a submission is stored or loaded. Once encoded they may
/// take this part of a worker's memory for tables, or else so many bytes.
const LISTS_DIVISOR: u64 = 8;
const LEAST_LISTS_BYTES: u64 = 32 << 20;

/// Each input's pin, and its scope unless it has failed. A worker has `table_bytes` of memory for tables.
pub(crate) async fn pin_likely_columns(
    root: DataRoot<'_>,
    paths: &[InputPath],
    workflow: &str,
    table_bytes: u64,
) -> Result<(Vec<Result<Snapshot, InputError>>, Vec<InputScope>), Refusal> {
    let text = workflow.to_lowercase();
    let is_mentioned = |column: &str| text.contains(&column.to_lowercase());
    let (mut pins, mut bytes, most_bytes) = (Vec::new(), 0, LEAST_LISTS_BYTES.max(table_bytes / LISTS_DIVISOR));
    for paths in paths.chunks(INPUTS_AT_ONCE) {
        let pinned = join_all(Vec::from_iter(paths.iter().map(|it| pin_input(root, &it.spec, is_mentioned)))).await;
        for (input, pin) in paths.iter().zip(pinned) {
            bytes += pin.as_ref().map_or(0, |(snapshot, _)| codec::encode(snapshot).len() as u64);
            if bytes > most_bytes {
                return Err(too_many_files(input, most_bytes));
            }
            pins.push(pin);
        }
    }
    let scopes = pins.iter().flatten().map(|(_, scope)| scope.clone()).collect();
    Ok((pins.into_iter().map(|pin| pin.map(|(snapshot, _)| snapshot)).collect(), scopes))
}

fn too_many_files(InputPath { name, line, column, .. }: &InputPath, most_bytes: u64) -> Refusal {
    let cause = format!("input `{name}`: the lists of the inputs' files take over {} MiB in all", most_bytes >> 20);
    let hint = "name each folder only once, merge small files, or give the workers more memory".into();
    Refusal::Diagnostics(vec![Diagnostic { line: *line, column: *column, cause, hint }])
}

/// Makes sure that all columns that the run may read are pinned, and notes which its streams' batches can do without.
pub(crate) async fn pin_the_rest(
    root: DataRoot<'_>,
    paths: &[InputPath],
    definition: &mut Definition,
    inputs: &mut [PinnedInput],
    first_scopes: &[InputScope],
    summary: &Summary,
) -> Result<(), Refusal> {
    for (position, (input, checked)) in inputs.iter_mut().zip(&mut definition.inputs).enumerate() {
        let unread = &summary.unread_columns[position];
        input.scope = InputScope { omitted: unread.clone(), ..first_scopes[position].clone() };
        if first_scopes[position].omitted.iter().all(|column| unread.contains(column)) {
            continue;
        }
        let pinned = pin_input(root, &paths[position].spec, |column| !unread.iter().any(|it| it == column)).await;
        let (mut whole, scope) = pinned.map_err(|error| Refusal::Unavailable(error.to_string()))?;
        input.scope.is_provisional = scope.is_provisional;
        input.files = std::mem::take(&mut whole.files);
        checked.column_fingerprints = whole.column_fingerprints.clone();
        // The dry run vouches only for plans that are made from the same facts.
        if whole != *checked {
            return Err(changed(input));
        }
    }
    match changed_twin(&definition.inputs, &summary.unread_columns) {
        Some(twin) => Err(changed(&inputs[twin])),
        None => Ok(()),
    }
}

fn changed(input: &PinnedInput) -> Refusal {
    Refusal::Unavailable(format!("{} changed while it was being pinned", input.scope.path))
}

/// An input that has the files and the footers of an earlier one, but other values in a column that both read. The cache
/// takes the splits of such inputs to be interchangeable.
fn changed_twin(inputs: &[Snapshot], unread_columns: &[Vec<String>]) -> Option<usize> {
    let mut seen = BTreeMap::new();
    inputs.iter().zip(unread_columns).position(|(input, unread)| {
        let schema = input.schema();
        let columns = schema.fields().iter().zip(&input.column_fingerprints).enumerate();
        let mut read = columns.filter(|(_, (field, _))| !unread.contains(field.name()));
        read.any(|(column, (_, contents))| *seen.entry((input.fingerprint, column)).or_insert(contents) != contents)
    })
}

#[test]
fn two_inputs_over_one_file_must_have_been_pinned_to_the_same_values() {
    let mut old = baton_connectors::pin("synthetic:claims=10", &"claims/".into()).unwrap();
    old.column_fingerprints = vec![1, 2];
    let mut new = old.clone();
    new.column_fingerprints[1] = 3;
    let (all_read, second) = ([vec![], vec![]], old.schema().field(1).name().clone());
    assert_eq!(changed_twin(&[old.clone(), old.clone()], &all_read), None);
    assert_eq!(changed_twin(&[old.clone(), new.clone()], &all_read), Some(1));
    assert_eq!(changed_twin(&[old, new], &[vec![second], vec![]]), None);
}
