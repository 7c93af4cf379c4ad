//! A refreshed input keeps the types and the decimal signs that its run was accepted with. Otherwise a file whose amounts
//! happen to be whole today would turn `paid / billed` into a division of integers.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use baton_types::{Comparison, Doubt, Habit, Suspicion};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

use super::csv::{Signs, parse_text};
use crate::{
    File, InputError, InputSpec, Snapshot,
    file::{Layout, fingerprint},
    source::table::Progress,
};

impl Snapshot {
    /// By column, what its CSV files show of their decimal signs.
    pub fn decimal_signs(&self) -> BTreeMap<String, u8> {
        self.notes(SIGNS)
    }

    /// By column, what else they show.
    pub fn habits(&self) -> BTreeMap<String, Habit> {
        self.notes(HABIT)
    }

    /// By column, a file that has other values in it than its partition's folder gives.
    pub fn shadowed(&self) -> BTreeMap<String, String> {
        self.notes(SHADOWED)
    }

    /// Whether it is of the same table as an `earlier` one, from a log that lacks some of the commits which that has seen.
    pub fn is_behind(&self, earlier: &Self) -> bool {
        self.table.as_ref().zip(earlier.table.as_ref()).is_some_and(|(own, old)| match &*own.format {
            _ if own.id != old.id || own.version == old.version => false,
            "delta" => own.version < old.version,
            _ => self.progress().zip(earlier.progress()).is_some_and(|(own, old)| own < old),
        })
    }

    fn progress(&self) -> Option<Progress> {
        self.notes(PROGRESS).into_values().next()
    }

    fn notes<T: DeserializeOwned>(&self, prefix: &str) -> BTreeMap<String, T> {
        self.schema
            .metadata()
            .iter()
            .filter_map(|(key, note)| Some((key.strip_prefix(prefix)?.into(), serde_json::from_str(note).ok()?)))
            .collect()
    }

    /// Whether the column is text only for want of any value.
    pub fn lacks_type(&self, column: &str) -> bool {
        self.doubts.iter().any(|doubt| doubt.column == column && doubt.suspicion == Suspicion::NoValue)
    }

    /// Gives the columns that are read from texts their `earlier` types, where those hold the values.
    pub fn following(mut self, earlier: Option<&Self>, spec: &InputSpec) -> Result<Self, InputError> {
        let is_plain = self.table.is_none() && spec.service.is_none();
        let (Some(earlier), Some(file), true) = (earlier, self.files.first(), is_plain) else { return Ok(self) };
        let (mut stored, accepted) = (self.decimal_signs(), earlier.decimal_signs());
        let all = Signs::of_all(&Vec::from_iter(stored.keys().map(|column| Signs::restored(&stored, column))));
        let (mut fields, mut habits, old_habits) = (self.schema.fields().to_vec(), self.habits(), earlier.habits());
        for field in &mut fields {
            let name = field.name().clone();
            let is_text = match file.part.partition_columns().any(|it| it == name) {
                // Pruning has gone by the type that it has.
                true => self.partition_bounds.is_empty() && !self.files.iter().any(File::is_pruned),
                false => matches!(file.layout, Layout::Records { .. }),
            };
            let Some(old) =
                earlier.schema.field_with_name(&name).ok().filter(|_| is_text && !earlier.lacks_type(&name))
            else {
                continue;
            };
            let mut signs = Signs::restored(&stored, &name);
            if !signs.follow(&accepted, &name, &all) && old.data_type().is_numeric() {
                return Err(signs.refusal(&spec.path, &name));
            }
            let own = if signs.is_needy() { &DataType::Float64 } else { field.data_type() };
            let is_empty = |it: &Doubt| it.column == name && it.suspicion == Suspicion::NoValue && it.quoted.is_none();
            let fits = || {
                let partitions = self.files.iter().flat_map(|file| &file.part.partition);
                let mut values = partitions.filter(|it| it.0 == name).filter_map(|it| it.1.as_deref());
                holds(old.data_type(), own, habits.get(&name)) && values.all(|it| parse_text(it, old, spec).is_some())
            };
            if (old.data_type() != field.data_type() || self.lacks_type(&name))
                && (fits() || self.doubts.iter().any(is_empty))
            {
                let has_numbers = own.is_numeric();
                *field = Arc::new(old.clone());
                self.doubts.retain(|it| it.column != name || it.suspicion == Suspicion::Totals);
                let is_of_type = |it: &&Doubt| it.column == name && it.suspicion != Suspicion::Totals;
                self.doubts.extend(earlier.doubts.iter().filter(is_of_type).cloned());
                if let Some(&Habit::Words(words)) = old_habits.get(&name) {
                    habits.insert(name.clone(), Habit::Words(words));
                    if has_numbers && self.rows > 1 && words <= 2 * self.rows {
                        self.doubts.retain(|it| !is_of_type(&it));
                        self.doubts.push(numbers_after_words(&name, &file.path));
                    }
                }
            }
            stored.extend(signs.stored().map(|bits| (name, bits)));
        }
        if fields[..] != self.schema.fields()[..] {
            self.lineage = fingerprint((self.lineage, &fields));
        }
        self.schema = with_notes(fields, &stored, &habits, &self.shadowed(), self.progress());
        // It has no fingerprint until its files are pinned.
        let files = std::mem::take(&mut self.files);
        Ok(if self.fingerprint == 0 { Self { files, ..self } } else { self.with_files(files) })
    }
}

/// Before a column's name, a key of a schema's metadata. A snapshot is in messages, whose form is fixed, and a schema is not.
const SIGNS: &str = "decimal signs of ";
const HABIT: &str = "habit of ";
const SHADOWED: &str = "shadowed values of ";
/// A whole key.
const PROGRESS: &str = "progress of the log";

pub(crate) fn with_notes(
    fields: Vec<FieldRef>,
    signs: &BTreeMap<String, u8>,
    habits: &BTreeMap<String, Habit>,
    shadowed: &BTreeMap<String, String>,
    progress: Option<Progress>,
) -> SchemaRef {
    fn noted<T: Serialize>(prefix: &str, notes: &BTreeMap<String, T>) -> impl Iterator<Item = (String, String)> {
        notes.iter().map(move |(column, note)| (format!("{prefix}{column}"), json!(note).to_string()))
    }
    let metadata = noted(SIGNS, signs).chain(noted(HABIT, habits)).chain(noted(SHADOWED, shadowed));
    let metadata = metadata.chain(progress.map(|it| (PROGRESS.into(), json!(it).to_string())));
    Arc::new(Schema::new_with_metadata(fields, metadata.collect::<std::collections::HashMap<_, _>>()))
}

/// Words such as `pending` may only have stood in for the numbers that have taken their place.
fn numbers_after_words(column: &str, file: &str) -> Doubt {
    let (suspicion, refused) = (Suspicion::Numbers, Some(Comparison::Order));
    Doubt { column: column.into(), file: file.into(), suspicion, refused, quoted: None }
}

/// Whether texts that were found to be of type `own` can be read as `wanted`.
fn holds(wanted: &DataType, own: &DataType, habit: Option<&Habit>) -> bool {
    use DataType::*;
    match (wanted, own) {
        (Utf8, _) | (Decimal128(..), Int64) | (Timestamp(TimeUnit::Microsecond, None), Date32) => true,
        _ if habit == Some(&Habit::Extreme) => false,
        (Float64, Int64) | (Timestamp(_, None), Date32) => true,
        (Timestamp(TimeUnit::Nanosecond, wanted), Timestamp(_, own)) => wanted == own,
        _ => wanted == own,
    }
}
