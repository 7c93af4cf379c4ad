//! How a table keeps a run's progress and its receipt: in one property, which outlives the snapshots. Each of those has a copy.

use baton_protocol::{Version, delivery::Progress};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::sink::{Committed, Doubt, Receipt, Run};

/// One that a person has set is only a number.
#[derive(Default, Serialize, Deserialize)]
pub struct Mark {
    pub version: Version,
    pub receipt: Option<Receipt>,
    /// How many values have been rounded.
    #[serde(default)]
    pub adjusted: u64,
}

/// That of the property.
pub fn name(uid: &str, connection: &str) -> String {
    format!("baton.{uid}.{connection}")
}

impl Mark {
    /// From a table's properties, or a snapshot's summary.
    pub fn find(properties: &Value, name: &str) -> Option<Self> {
        let text = properties[name].as_str()?;
        text.parse().map(|version| Self { version, ..Self::default() }).or_else(|_| serde_json::from_str(text)).ok()
    }

    pub fn committed(self, id: &str, table: &str) -> Committed {
        let progress =
            Progress { version: self.version, counts: [(Progress::adjusted_in(table), self.adjusted)].into() };
        Committed { id: Some(id.into()), progress, receipt: self.receipt, ..Committed::default() }
    }
}

pub fn advice(run: &Run, doubt: Doubt) -> String {
    let set = format!("set the table's property `{}` to", name(&run.uid, &run.connection));
    match doubt {
        Doubt::Lost | Doubt::LostAfter(_) => format!(
            "the table has lost this run's mark, or the run was restored without one. If it should get all the rows, run `baton \
             redeliver RUN`. Otherwise {set} the last version that must not come again"
        ),
        Doubt::DiffersAfter(kept) => format!(
            "To have its own rows instead, delete those with that _uid and a _version above {kept}, and {set} {kept}"
        ),
        Doubt::Incomparable => format!("{set} that number"),
        Doubt::Unranked(_) => unreachable!("no row replaces another"),
    }
}
