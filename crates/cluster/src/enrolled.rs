//! The catalog's note of each worker that has enrolled, from which on every recovery knows its name.
//!
//! A worker with an empty disk cannot tell by itself whether it has a new name or an old one. A catalog that has lost a note
//! only makes someone wait, until that worker writes it again.

use std::collections::BTreeMap;

use baton_catalog::{Catalog, Unavailable};
use baton_protocol::{copies::Member, standing::Standing};

use crate::registry::parse;

const PREFIX: &str = "enrolled/";

/// By name, on which machine and under which standing each has last enrolled.
pub(crate) struct Enrolled(BTreeMap<String, (String, Standing)>);

impl Enrolled {
    pub async fn read(catalog: &dyn Catalog) -> Result<Self, Unavailable> {
        Ok(Self(catalog.list(PREFIX).await?.iter().map(parse).collect::<Result<_, _>>()?))
    }

    pub async fn write(catalog: &dyn Catalog, member: &Member, standing: Standing) -> Result<(), Unavailable> {
        let key = format!("{PREFIX}{}", member.name);
        let value = serde_json::to_vec(&(&member.name, (&member.machine, standing))).expect("a note is plain data");
        loop {
            let entry = catalog.get(&key).await?;
            if entry.as_ref().is_some_and(|entry| entry.value == value)
                || catalog.swap(&key, entry.map(|entry| entry.revision), value.clone().into()).await?.is_some()
            {
                return Ok(());
            }
        }
    }

    /// Whether this member has enrolled in the turn of that standing.
    pub fn has(&self, member: &Member, standing: Standing) -> bool {
        let found = self.0.get(&member.name);
        found.is_some_and(|(machine, enrolled_as)| *machine == member.machine && enrolled_as.is_in_turn_of(standing))
    }
}
