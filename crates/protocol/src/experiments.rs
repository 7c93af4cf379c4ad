//! The requests that change a run without starting again, or start several at once. These are bodies of the HTTP API.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{
    Digest, Version,
    params::{Param, Params},
    sent_models::{self, SentModels},
    view::{Refusal, Submit},
};

/// The most runs of one sweep.
pub const MAX_SWEPT_RUNS: usize = 256;

/// A request for a new run that goes on from a saved version of another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fork {
    /// See [`Submit::id`].
    pub id: String,
    /// The parent's last iteration that the fork builds on.
    pub version: Version,
    /// The text of another workflow file.
    pub workflow: Option<String>,
    /// The parameters that are not to have their parent's values.
    pub params: Params,
    /// By state table: the rows that replace its parent's, in every version that the fork takes over.
    pub state: BTreeMap<String, GivenRows>,
    /// See [`Submit::models`]. It has its parent's others.
    pub models: SentModels,
    /// The inputs that are to be fixed anew.
    pub refresh: Vec<String>,
    /// Whether its sinks go to the databases that the workflow names.
    pub deliver: bool,
    /// See [`Submit::owner`].
    pub owner: String,
}

/// A request to give a live run new rows for a state table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amend {
    /// See [`crate::amendments::Amendment::id`].
    pub id: String,
    /// The table's name.
    pub table: String,
    /// All its rows.
    pub rows: GivenRows,
    /// Who gives them. A secured cluster goes by the token instead.
    #[serde(default)]
    pub by: String,
}

/// The answer to an [`Amend`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Amended {
    /// The version that has the rows.
    pub version: Version,
}

/// Rows for a state table, before they have been checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GivenRows {
    /// An Arrow IPC stream, in Base64.
    Arrow(String),
    /// A list of objects. It stays text, so that no number is rounded on its way.
    Json(Box<RawValue>),
}

/// A request for one run for each combination of some parameters' values.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sweep {
    /// The runs are called `ID-1`, `ID-2` and so on.
    pub id: String,
    /// See [`Submit::workflow`].
    pub workflow: String,
    /// See [`Submit::data`].
    pub data: String,
    /// See [`Submit::models`].
    pub models: SentModels,
    /// By parameter.
    pub values: BTreeMap<String, Vec<Param>>,
    /// See [`Fork::deliver`].
    pub deliver: bool,
    /// See [`Submit::owner`].
    pub owner: String,
    /// See [`Submit::workers`].
    pub workers: Option<usize>,
}

/// One of the runs of a [`Sweep`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SweptRun {
    /// Its id.
    pub id: String,
    /// Every parameter, with the value that it uses.
    pub params: Params,
}

impl Fork {
    /// Like [`Submit::digest`], for a fork of the run with the id `parent`.
    pub fn digest(&self, parent: &str) -> Digest {
        let Self { version, workflow, params, state, models, refresh, deliver, id: _, owner: _ } = self;
        let params = Vec::from_iter(params.iter().map(|(name, value)| (name, value.to_string())));
        let request = ("fork", parent, version, workflow, params, state, refresh, deliver);
        sent_models::digest(Digest::of(&serde_json::to_vec(&request).expect("a request is plain data")), models)
    }
}

impl Sweep {
    /// Its runs, of which there is at least one. The parameter whose name comes last changes fastest.
    pub fn submissions(&self) -> Result<Vec<Submit>, Refusal> {
        let runs = self.values.values().map(Vec::len).fold(1, usize::saturating_mul);
        if !(1..=MAX_SWEPT_RUNS).contains(&runs) {
            return Err(Refusal::Invalid(format!(
                "a sweep has 1 to {MAX_SWEPT_RUNS} runs, and this would have {runs}"
            )));
        }
        let submission = |number: usize| {
            let (mut params, mut rest) = (Params::new(), number);
            for (name, values) in self.values.iter().rev() {
                params.insert(name.clone(), values[rest % values.len()].clone());
                rest /= values.len();
            }
            let (workflow, data, owner) = (self.workflow.clone(), self.data.clone(), self.owner.clone());
            let id = format!("{}-{}", self.id, number + 1);
            let submit =
                Submit { id, workflow, data, params, models: self.models.clone(), owner, workers: self.workers };
            submit.validate().map(|()| submit)
        };
        (0..runs).map(submission).collect()
    }
}
