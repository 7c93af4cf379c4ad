//! The names of a table's columns. They depend on no type and on no function's meaning, so a workflow of an earlier release has
//! them though it no longer compiles.

use std::collections::HashMap;

use arrow::datatypes::{DataType, SchemaRef};

use super::{Compiler, tables};
use crate::{
    InputFacts,
    file::{Kind, Sections},
    query::Binder,
    unique::distinct_names,
};

/// See [`crate::Workflow::carried_columns`].
pub fn carried_columns(sections: &Sections, facts: &[Option<&InputFacts>]) -> Vec<Option<Vec<String>>> {
    let (mut compiler, mut named) = (Compiler::new(sections, facts, &|_| ()), HashMap::new());
    let carried = (0..sections.tables.len()).filter(|&at| sections.tables[at].kind == Kind::Carried);
    let names = |schema: SchemaRef| schema.fields().iter().map(|field| field.name().clone()).collect();
    carried.map(|at| compiler.untyped(at, &mut named).map(names)).collect()
}

impl Compiler<'_> {
    /// The columns of the table at `position`, where only those of an input have their types.
    fn untyped(&mut self, position: usize, named: &mut HashMap<usize, SchemaRef>) -> Option<SchemaRef> {
        if let Some(schema) = named.get(&position) {
            return Some(schema.clone());
        } else if self.sections.tables[position].kind.is_input() {
            return Some(self.table(position)?.schema.clone());
        }
        let (query, mut binder) = (self.queries[position].take()?, Binder::default());
        for mention in &query.survey.tables {
            binder.tables.insert(mention.name.clone(), self.untyped(self.find(&mention.name).ok()?, named)?);
        }
        for mention in &query.survey.models {
            binder.models.insert(mention.name.clone(), self.model(&mention.name).ok()??);
        }
        let names = distinct_names(&binder.names(query).ok()?);
        let schema = tables::schema(names.iter().map(|name| (name, DataType::Null)));
        Some(named.entry(position).or_insert(schema).clone())
    }
}
