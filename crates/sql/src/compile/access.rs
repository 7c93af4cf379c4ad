//! What each kind of query may read.

use crate::{
    file::{Definition, Kind},
    query::Mention,
    sql_error::SqlError,
};

/// The part that a query plays in the loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Step,
    Start,
    Next,
    Update,
    Delete,
    Until,
}

impl Role {
    /// The query of the table `name`, as an error names it.
    pub fn origin(self, name: &str) -> String {
        match self {
            Self::Step => format!("step `{name}`"),
            Self::Start => format!("start of `{name}`"),
            Self::Next => format!("next of `{name}`"),
            Self::Update => format!("update of `{name}`"),
            Self::Delete => format!("delete of `{name}`"),
            Self::Until => "`until`".into(),
        }
    }

    /// `varies_with` names something in the loop that a step depends on, if there is any.
    pub fn check_table(self, table: &Definition, varies_with: Option<&str>) -> Result<(), SqlError> {
        let hint = match (self, table.kind) {
            (_, Kind::Model) => "a model is no table: it is the first argument of `predict`",
            (Self::Step | Self::Update | Self::Delete, _) | (Self::Next | Self::Until, Kind::State) => return Ok(()),
            (Self::Next, Kind::Step) | (Self::Start, Kind::FixedInput) => return Ok(()),
            (Self::Start, Kind::Step) if varies_with.is_none() => return Ok(()),
            (Self::Start, _) => {
                "`start` runs before the loop: it reads fixed inputs, and steps that depend on nothing else"
            }
            (Self::Next, _) => "`next` reads state tables and steps: add a step that computes what it needs",
            (Self::Until, _) => "`until` reads only state tables: have a `next` put what it needs into one",
        };
        let reason = varies_with.filter(|_| self == Self::Start).map(|cause| format!(", which depends on `{cause}`"));
        let (noun, name) = (table.kind.noun(), &table.name.value);
        Err(SqlError::new(format!("it cannot read the {noun} `{name}`{}", reason.unwrap_or_default()), hint))
    }

    pub fn check_variable(self, variable: &Mention) -> Result<(), SqlError> {
        let hint = match variable.name.as_str() {
            "$last" if self != Self::Step => "`$last` is allowed only in steps",
            "$iteration" if self == Self::Start => "`start` runs before the first iteration; write a number",
            _ => return Ok(()),
        };
        Err(SqlError::new(format!("it cannot use `{}`", variable.name), hint).at(variable.span))
    }
}
