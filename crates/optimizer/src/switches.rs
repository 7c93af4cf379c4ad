//! Switches rewrite rules off: to test that they change no answer, or to see what one is worth.

use std::{fmt, hash::Hash, str::FromStr};

use baton_plan::{Graph, Sizing};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::rules::{FETCH_BY_KEY, KEEP_PARTIAL_GROUPS, OVERLAP_VERSIONS, RULES, When, position_of};

/// The rules that the optimizer leaves out. It is written as their names with commas between them, or as `none`, `all`
/// or `random`. With `random`, each workflow leaves out its own half of the rules, and the same half in every run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DisabledRules(pub(crate) u64);

/// The other bits are for the positions in [`RULES`].
const RANDOM: DisabledRules = DisabledRules(1 << 63);
/// The rules that move work make only the moves without which a workflow may never end.
const CAUTIOUS: u64 = 1 << 62;
const _: () = assert!(RULES.len() < 62);

/// These spend memory to save time.
const SPENDING: [&str; 4] = ["window-row-totals", "skip-settled-rows", "reuse-fixed-keys", "exchange-by-machine"];
/// These may do work for rows that never get to it as the workflow is written.
const VENTURING: [&str; 7] = [
    "join-partition-totals",
    "filter-shared-steps",
    "infer-filters",
    "distribute-joins-over-unions",
    "reduce-by-semi-joins",
    "hoist-fixed-parts",
    "search-text-early",
];

/// The names of the rules that can be switched off, in the order in which they run.
pub fn optional_rules() -> impl Iterator<Item = &'static str> {
    switches().map(|(_, name)| name)
}

/// The same `sizing`, with the rules off that no earlier edition had. A run's stored figures fit only the plan that it had then.
pub fn without_new_rules(sizing: Sizing) -> Sizing {
    let disabled =
        DisabledRules(sizing.disabled_rules).and(&["split-searched-joins", KEEP_PARTIAL_GROUPS, OVERLAP_VERSIONS]);
    Sizing { disabled_rules: disabled.0, ..sizing }
}

fn switches() -> impl Iterator<Item = (usize, &'static str)> {
    let optional =
        RULES.iter().enumerate().filter(|(_, rule)| matches!(rule.when, When::Enabled | When::Speculative(_)));
    optional.map(|(position, rule)| (position, rule.name))
}

impl DisabledRules {
    /// Every rule that has a switch.
    pub fn all() -> Self {
        Self(switches().map(|(position, _)| 1 << position).sum())
    }

    pub(crate) fn contains(self, position: usize) -> bool {
        self.0 & 1 << position != 0
    }

    /// These, and also the rule that lets a join fetch by key.
    pub fn and_fetching(self) -> Self {
        self.and(&[FETCH_BY_KEY])
    }

    /// These, and also the rules that spend memory to save time.
    pub fn and_spending(self) -> Self {
        self.and(&SPENDING)
    }

    /// These, and also the moves that may make more work of a workflow than it is as written.
    pub fn and_venturing(self) -> Self {
        Self(self.and(&VENTURING).0 | CAUTIOUS)
    }

    fn and(self, names: &[&str]) -> Self {
        Self(names.iter().fold(self.0, |bits, name| bits | 1 << position_of(name)))
    }

    pub(crate) fn is_cautious(self) -> bool {
        self.0 & CAUTIOUS != 0
    }

    /// Makes the draw, if it is `random`. All workers come to the same one.
    pub(crate) fn drawn_for(self, graph: &Graph) -> Self {
        if self.0 & RANDOM.0 == 0 {
            return self;
        }
        let mut hasher = Xxh3::new();
        (0..graph.nodes.len()).for_each(|node| (graph.width(node), &graph.nodes[node].origin).hash(&mut hasher));
        Self((self.0 | hasher.digest() & !CAUTIOUS) & !RANDOM.0)
    }
}

impl FromStr for DisabledRules {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bit = |name: &str| match switches().find(|(_, known)| *known == name.trim()) {
            Some((position, _)) => Ok(1 << position),
            None => {
                let known = Vec::from_iter(optional_rules()).join(", ");
                Err(format!("`{name}` is not `none`, `all`, `random` or one of these rules: {known}"))
            }
        };
        match text {
            "" | "none" => Ok(Self(0)),
            "all" => Ok(Self::all()),
            "random" => Ok(RANDOM),
            names => names.split(',').try_fold(0, |bits, name| Ok(bits | bit(name)?)).map(Self),
        }
    }
}

impl fmt::Display for DisabledRules {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names = Vec::from_iter(switches().filter(|(position, _)| self.contains(*position)).map(|(_, name)| name));
        match *self {
            RANDOM => f.write_str("random"),
            _ if names.is_empty() => f.write_str("none"),
            _ => f.write_str(&names.join(",")),
        }
    }
}

impl TryFrom<String> for DisabledRules {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<DisabledRules> for String {
    fn from(rules: DisabledRules) -> Self {
        rules.to_string()
    }
}

impl From<DisabledRules> for u64 {
    fn from(rules: DisabledRules) -> Self {
        rules.0
    }
}
