//! A sink's `iceberg` key.

use arrow::datatypes::Schema;
use baton_protocol::{delivery::catalog_table, view::Diagnostic};

use super::{SinkSection, Text, delta::check_in_lake, sections::Sections, yaml::Yaml};

#[derive(Clone, Debug)]
pub struct IcebergSection {
    /// Its [`catalog_table`], at the place of the key.
    pub table: Text,
}

impl Sections {
    pub(super) fn read_iceberg_sink(&mut self, iceberg: &Yaml) -> Option<IcebergSection> {
        let named = self.read_connected_table(iceberg, "`iceberg`")?;
        let table = Text { value: catalog_table(&named.connection, &named.table).into(), ..iceberg.text.clone() };
        if !named.table.contains('.') {
            self.diagnostics.push(table.diagnostic("this table has no namespace", "give a name such as fraud.scores"));
            return None;
        }
        Some(IcebergSection { table })
    }
}

impl IcebergSection {
    /// The first thing that is wrong with it, given the sinks before.
    pub fn check(&self, earlier: &[SinkSection], schema: &Schema) -> Result<(), Diagnostic> {
        let mut others = earlier.iter().filter_map(|sink| Some(&sink.iceberg.as_ref()?.table));
        check_in_lake(&self.table, others.find(|other| other.value == self.table.value), earlier, schema)
    }
}
