//! A query in which a name may repeat.

use baton_protocol::view::Refusal;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct Pairs(Vec<(String, String)>);

impl Pairs {
    /// Refuses any other name.
    pub fn only(self, known: &[&str]) -> Result<Self, Refusal> {
        match self.0.iter().find(|(name, _)| !known.contains(&name.as_str())) {
            Some((name, _)) => {
                Err(Refusal::Invalid(format!("unknown field `{name}`, expected `{}`", known.join("` or `"))))
            }
            None => Ok(self),
        }
    }

    pub fn all(&self, wanted: &str) -> Vec<String> {
        self.0.iter().filter(|(name, _)| name == wanted).map(|(_, value)| value.clone()).collect()
    }

    pub fn number(&self, name: &str) -> Result<Option<u64>, Refusal> {
        let parse =
            |value: String| value.parse().map_err(|_| format!("`{name}` is a whole number, and `{value}` is not"));
        self.all(name).pop().map(parse).transpose().map_err(Refusal::Invalid)
    }
}
