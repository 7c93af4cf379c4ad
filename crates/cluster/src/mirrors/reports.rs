//! What each worker tells a closed catalog.

use baton_mirror::Report;
use baton_protocol::{
    copies::Member,
    stored::{Never, Stored},
};
use serde::{Deserialize, Serialize};

pub(crate) const REPORTS: &str = "mirrors/reports/";

#[derive(Serialize, Deserialize)]
pub(crate) struct Published {
    pub report: Report<String>,
    pub member: Member,
    /// How many workers it has been told that a new cluster has.
    pub founders: Option<usize>,
    /// See [`Head::others`](super::copy::Head::others).
    pub others: Vec<Member>,
    /// See [`Head::has_stopped`](super::copy::Head::has_stopped).
    #[serde(default)]
    pub has_stopped: bool,
}

impl Stored for Published {
    type Format8 = Never;
}

pub(crate) fn report_key(name: &str) -> String {
    format!("{REPORTS}{name}")
}
