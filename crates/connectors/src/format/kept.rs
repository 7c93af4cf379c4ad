//! A refreshed input keeps the types and the decimal signs that its run was accepted with. Otherwise a file whose amounts
//! happen to be whole today would turn `paid / billed` into a division of integers.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef, TimeUnit};
use baton_types::{Doubt, Suspicion};

use super::csv::Signs;
use crate::{
    File, InputError, InputSpec, Snapshot,
    file::{Layout, fingerprint},
};

impl Snapshot {
    /// By column, what its CSV files show of their decimal signs.
    pub fn decimal_signs(&self) -> BTreeMap<String, u8> {
        self.schema
            .metadata()
            .iter()
            .filter_map(|(key, bits)| Some((key.strip_prefix(SIGNS)?.into(), bits.parse().ok()?)))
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
        let mut fields = self.schema.fields().to_vec();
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
            if old.data_type() != field.data_type() && (holds(old.data_type(), own) || self.doubts.iter().any(is_empty))
            {
                *field = Arc::new(old.clone());
                self.doubts.retain(|it| it.column != name || it.suspicion == Suspicion::Totals);
                let is_of_type = |it: &&Doubt| it.column == name && it.suspicion != Suspicion::Totals;
                self.doubts.extend(earlier.doubts.iter().filter(is_of_type).cloned());
            }
            stored.extend(signs.stored().map(|bits| (name, bits)));
        }
        if fields[..] != self.schema.fields()[..] {
            self.lineage = fingerprint((self.lineage, &fields));
        }
        self.schema = with_signs(fields, &stored);
        // It has no fingerprint until its files are pinned.
        let files = std::mem::take(&mut self.files);
        Ok(if self.fingerprint == 0 { Self { files, ..self } } else { self.with_files(files) })
    }
}

/// Before a column's name, a key of a schema's metadata. A snapshot is in messages, whose form is fixed, and a schema is not.
const SIGNS: &str = "decimal signs of ";

pub(crate) fn with_signs(fields: Vec<FieldRef>, signs: &BTreeMap<String, u8>) -> SchemaRef {
    let metadata = signs.iter().map(|(column, bits)| (format!("{SIGNS}{column}"), bits.to_string()));
    Arc::new(Schema::new_with_metadata(fields, metadata.collect::<std::collections::HashMap<_, _>>()))
}

/// Whether texts that were found to be of type `own` can be read as `wanted`.
fn holds(wanted: &DataType, own: &DataType) -> bool {
    use DataType::*;
    match (wanted, own) {
        (Utf8, _) | (Float64 | Decimal128(..), Int64) | (Timestamp(_, None), Date32) => true,
        (Timestamp(TimeUnit::Nanosecond, wanted), Timestamp(_, own)) => wanted == own,
        _ => wanted == own,
    }
}
