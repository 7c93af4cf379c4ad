//! What an input must say of the columns that its workflow reads: those that a file lacks are `optional`, and those of
//! CSV files that have yet to come have a type under `columns`.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema};

use crate::{
    ColumnMapping, File, InputSpec, Snapshot,
    file::fingerprint,
    objection::{Ground, Objection, Remedy},
    snapshot::ITERATION,
};

impl ColumnMapping {
    /// Brings its objections into line with what the `spec` declares of these `files`, which have this `schema`.
    pub(crate) fn hold_to(&mut self, spec: &InputSpec, schema: &Schema, files: &[File]) {
        let Some(first) = files.first().filter(|_| self.stored.is_none()) else { return };
        let must_declare = first.has_header_row() && (spec.is_refreshed || spec.path.contains(ITERATION));
        for field in schema.fields() {
            let (name, is_declared) = (field.name(), spec.declared(field.name()).is_some());
            self.withdraw(name, |ground| match ground {
                Ground::Missing => spec.is_optional(name),
                Ground::Undeclared => is_declared || !must_declare,
                Ground::Ambiguous => is_declared,
                Ground::Unreadable => false,
            });
            let has =
                |this: &Self, ground| this.objections.get(name).into_iter().flatten().any(|it| it.ground == ground);
            // An earlier release has not noted which file it is.
            let is_missing = self.optional.contains(name) && first.part.partition_columns().all(|it| it != name);
            if is_missing && !spec.is_optional(name) && !has(self, Ground::Missing) {
                self.object(name, Objection::missing(&format!("a file of `{}`", spec.path), name));
            }
            if must_declare && !is_declared && !has(self, Ground::Undeclared) && !has(self, Ground::Ambiguous) {
                self.object(name, self.undeclared(&first.path, field));
            }
        }
    }

    pub(crate) fn undeclared(&self, path: &str, field: &Field) -> Objection {
        let name = field.name();
        let message = format!("`{name}` is not declared, and the CSV files to come could give it another type");
        let date_format = self.date_formats.get(name).cloned();
        match field.data_type() {
            DataType::Null => Objection {
                ground: Ground::Ambiguous,
                quotes_cells: false,
                message: format!("{message}: `{path}` has no value in it"),
                remedy: Remedy {
                    otherwise: Some(format!(
                        "If `{name}` will have numbers, `{}: DOUBLE`",
                        crate::objection::scalar(name)
                    )),
                    ..Remedy::declaring(name, DataType::Utf8)
                },
            },
            own => {
                let remedy =
                    Remedy { was_text: date_format.is_some(), date_format, ..Remedy::declaring(name, own.clone()) };
                Objection { ground: Ground::Undeclared, message, remedy, quotes_cells: false }
            }
        }
    }
}

impl Snapshot {
    /// Whether its files can be read by a `spec` that declares more than it was surveyed with. Only a survey can tell how
    /// fixed files fit another type, but a stream's reader checks its files itself.
    pub fn takes(&self, spec: &InputSpec) -> bool {
        spec.columns.iter().all(|declared| {
            let field = self.schema.fields().iter().find(|field| declared.names(field.name()));
            field
                .map(|field| field.data_type())
                .is_some_and(|own| *own == declared.data_type || (spec.path.contains(ITERATION) && !own.is_nested()))
        })
    }

    /// With its files, for a run that takes it over with a `spec` that it [takes](Self::takes).
    pub fn redeclared(self, spec: &InputSpec) -> Self {
        if spec.service.is_some() || spec.is_model {
            return self;
        }
        let retyped = |field: &FieldRef| match spec.declared(field.name()) {
            Some(declared) => Arc::new(field.as_ref().clone().with_data_type(declared.clone())),
            None => field.clone(),
        };
        let (fields, mut mapping) =
            (Vec::from_iter(self.schema.fields().iter().map(retyped)), self.mapping.as_ref().clone());
        mapping.hold_to(spec, &Schema::new(fields.clone()), &self.files);
        self.with_columns(fields, mapping)
    }

    pub(crate) fn with_columns(mut self, fields: Vec<FieldRef>, mapping: ColumnMapping) -> Self {
        if fields[..] == self.schema.fields()[..] && mapping == *self.mapping {
            return self;
        }
        self.lineage = fingerprint((self.lineage(), &fields, &mapping));
        self.schema = Arc::new(Schema::new_with_metadata(fields, self.schema.metadata().clone()));
        self.mapping = mapping.into();
        // It has no fingerprint until its files are pinned.
        let files = std::mem::take(&mut self.files);
        if self.fingerprint == 0 { Self { files, ..self } } else { self.with_files(files) }
    }
}
