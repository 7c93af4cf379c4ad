//! A constant that meets a decimal has as many digits as it is written with. So a parameter's value can change the type of a
//! `start`, and a fork's tables have their parent's types all the same.

use arrow::datatypes::SchemaRef;
use baton_columns::ipc;
use baton_plan::Graph;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// See [`baton_sql::Workflow::with_kept_types`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum KeptTypes {
    /// Each table has the types of its `start`.
    #[default]
    None,
    /// By table, an Arrow IPC stream without rows.
    Of(Vec<(String, Bytes)>),
    /// Each also has the zones of its `start`, as the run that it carries on had.
    Zones,
}

/// Before it, `next` was cast to the zones of `start`.
const FIRST_EDITION_THAT_SHARES_ZONES: u32 = 6;

impl KeptTypes {
    /// Those of all its state and carried tables.
    pub fn of(graph: &Graph) -> Self {
        let state = graph.state.iter().map(|table| (&table.name, &table.schema));
        let tables = state.chain(graph.carried.iter().map(|table| (&table.name, &table.schema)));
        let encode = |schema: &SchemaRef| ipc::encode(schema, &[]).expect("a table of the loop can be encoded");
        Self::Of(tables.map(|(name, schema)| (name.clone(), encode(schema))).collect())
    }

    /// Those of a fork that carries on a run of this `edition`, which has these.
    pub fn carried_from(&self, edition: u32) -> Self {
        if matches!(self, Self::None) && edition < FIRST_EDITION_THAT_SHARES_ZONES { Self::Zones } else { self.clone() }
    }

    pub(crate) fn keeps_zones(&self, edition: u32) -> bool {
        matches!(self.carried_from(edition), Self::Zones)
    }

    pub(crate) fn schemas(&self) -> impl Iterator<Item = (String, SchemaRef)> {
        let tables = if let Self::Of(tables) = self { &tables[..] } else { &[] };
        tables
            .iter()
            .map(|(name, stream)| (name.clone(), ipc::schema_of(stream).expect("it was encoded from a schema")))
    }
}
