//! The rows that a user gives for a state table, in a fork or in an amendment.

use base64::{Engine, prelude::BASE64_STANDARD};
use baton_host::Turn;
use baton_protocol::{experiments::GivenRows, view::Refusal};
use bytes::Bytes;

use crate::{Plans, Submission, dry_run};

impl Submission {
    /// The position of the state table `name`, and the `rows` as it will have them. They are checked in a sandbox.
    pub async fn state_rows(
        &self,
        plans: &Plans,
        turn: Turn,
        (name, rows): (&str, &GivenRows),
    ) -> Result<(usize, Bytes), Refusal> {
        let names = Vec::from_iter(self.tables.state.iter().map(|table| table.name.as_str()));
        let unknown = || format!("the workflow has no state table `{name:.128}`; it has: {}", names.join(", "));
        let table = names.iter().position(|known| *known == name).ok_or_else(|| Refusal::Invalid(unknown()))?;
        let (definition, rows) = (self.definition.clone(), rows.clone());
        match plans.dry_runs.run(turn, move || dry_run::state_rows(definition, table, &rows)).await? {
            Ok(rows) => Ok((table, rows)),
            Err(cause) => Err(Refusal::Invalid(format!("the rows for `{name}` are refused: {cause}"))),
        }
    }

    /// Why the state table at this position cannot have these saved rows, with any rules in them, if it cannot.
    pub async fn objection_to_state(
        &self,
        plans: &Plans,
        turn: Turn,
        (table, rows): (usize, &Bytes),
    ) -> Result<Option<String>, Refusal> {
        let (definition, rows) = (self.definition.clone(), GivenRows::Arrow(BASE64_STANDARD.encode(rows)));
        Ok(plans.dry_runs.run(turn, move || dry_run::state_rows(definition, table, &rows)).await?.err())
    }
}
