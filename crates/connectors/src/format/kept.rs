//! What a snapshot keeps beside its columns, and what a refreshed one keeps of the one before.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::csv::parse_text;
use crate::{File, InputSpec, Snapshot, objection::Ground, source::table::Progress};

impl Snapshot {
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

    /// Gives the columns that the names of folders give their `earlier` types, where those hold the values.
    pub fn following(self, earlier: Option<&Self>, spec: &InputSpec) -> Self {
        // Pruning has gone by the types that it has.
        let is_pruned = !self.partition_bounds.is_empty() || self.files.iter().any(File::is_pruned);
        let Some(earlier) = earlier.filter(|_| !is_pruned) else { return self };
        let (mut fields, mut mapping) = (self.schema.fields().to_vec(), self.mapping.as_ref().clone());
        for column in self.partition_types(spec).iter().map(|it| &it.name).filter(|it| !earlier.is_refused(it)) {
            let (Some((_, old)), Ok(at)) = (earlier.schema.fields().find(column), self.schema.index_of(column)) else {
                continue;
            };
            let partitions = self.files.iter().flat_map(|file| &file.part.partition).filter(|it| it.0 == *column);
            let format = earlier.mapping.date_formats.get(column);
            if partitions.filter_map(|it| it.1.as_deref()).all(|it| parse_text(it, old, spec, format).is_some()) {
                fields[at] = old.clone();
                mapping.withdraw(column, |ground| ground == Ground::Ambiguous);
                mapping.date_formats.remove(column);
                mapping.date_formats.extend(format.map(|format| (column.clone(), format.clone())));
            }
        }
        self.with_columns(fields, mapping)
    }
}

/// Before a column's name, a key of a schema's metadata.
const SHADOWED: &str = "shadowed values of ";
/// A whole key.
const PROGRESS: &str = "progress of the log";

pub(crate) fn with_notes(
    fields: Vec<FieldRef>,
    shadowed: &BTreeMap<String, String>,
    progress: Option<Progress>,
) -> SchemaRef {
    let metadata = shadowed.iter().map(|(column, path)| (format!("{SHADOWED}{column}"), json!(path).to_string()));
    let metadata = metadata.chain(progress.map(|it| (PROGRESS.into(), json!(it).to_string())));
    Arc::new(Schema::new_with_metadata(fields, metadata.collect::<std::collections::HashMap<_, _>>()))
}
