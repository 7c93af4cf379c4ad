//! The workflows that analysts submit. Each has a state table `clock`, whose `tick` names its version, and each
//! operator copies the tick that it met into a column `seen_...` of its rows.

use std::sync::OnceLock;

use baton_protocol::view::Phase;

use crate::output::WholeVersion;

pub struct Workflow {
    pub name: &'static str,
    pub text: &'static str,
    pub in_flight: u64,
    /// How it ends, and with how many saved versions, as its text implies.
    pub ending: (Phase, u64),
    /// Its output when nothing fails.
    pub answer: OnceLock<Answer>,
}

pub struct Answer {
    pub versions: Vec<WholeVersion>,
    pub reason: Option<String>,
}

macro_rules! workflow {
    ($name:literal, in_flight: $in_flight:literal, $phase:ident after $versions:literal) => {
        Workflow {
            name: $name,
            text: include_str!(concat!("../workflows/", $name, ".yaml")),
            in_flight: $in_flight,
            ending: (Phase::$phase, $versions),
            answer: OnceLock::new(),
        }
    };
}

pub static WORKFLOWS: [Workflow; 7] = [
    workflow!("thresholds", in_flight: 3, Finished after 24),
    workflow!("history", in_flight: 2, Finished after 36),
    workflow!("settles", in_flight: 1, Finished after 10),
    workflow!("fails", in_flight: 4, Failed after 10),
    workflow!("spreads", in_flight: 5, Finished after 20),
    workflow!("widens", in_flight: 2, Finished after 10),
    workflow!("marathon", in_flight: 40, Finished after 270),
];

pub fn named(name: &str) -> &'static Workflow {
    WORKFLOWS.iter().find(|workflow| workflow.name == name).expect("there is such a workflow")
}
