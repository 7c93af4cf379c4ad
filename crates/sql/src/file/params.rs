//! An entry of `params`, and the names of those in a path.

use baton_protocol::params::Param;

use super::{
    Sections, Text,
    yaml::{Shape, Yaml},
};
use crate::{
    params::{MAX_TEXT_BYTES, unquoted},
    paths,
    sql_error::suggest,
};

impl Sections {
    /// Notes each `${name}`, which must be a parameter's.
    pub(super) fn read_params_in(&mut self, path: &Text) {
        for name in paths::names(&path.value) {
            let hint = match name {
                Some(name) if self.params.contains_key(name) => {
                    self.params_in_paths.push(name.into());
                    continue;
                }
                None => return self.diagnostics.push(path.diagnostic("a `${` has no `}`", "write `${name}`")),
                Some("iteration") => "for a stream, write `{iteration}`, without the `$`".into(),
                Some(_) if self.params.is_empty() => "give it a default under `params`".into(),
                Some(name) => suggest(name, "parameters", self.params.keys().map(String::as_str)),
            };
            let cause = format!("the workflow has no parameter `{}`", name.unwrap_or_default());
            return self.diagnostics.push(path.diagnostic(cause, hint));
        }
    }

    pub(super) fn read_param(&mut self, name: &Text, Yaml { text, shape, .. }: &Yaml) {
        if matches!(&*name.value, "iteration" | "last") {
            let cause = format!("`{0}` is reserved: `${0}` belongs to the loop", name.value);
            return self.diagnostics.push(name.diagnostic(cause, "give the parameter another name"));
        } else if name.value.contains('-') || name.value.starts_with(|it: char| it.is_ascii_digit()) {
            let hint = "a parameter's name is letters, digits and underscores, and does not begin with a digit";
            self.diagnostics.push(name.diagnostic(format!("`${}` could not be written in a query", name.value), hint));
        }
        let default = match shape {
            _ if text.value.len() > MAX_TEXT_BYTES => None,
            Shape::Scalar if text.written.trim() == &*text.value => unquoted(&text.value),
            Shape::Scalar => Some(Param::Text(text.value.to_string())),
            Shape::Null | Shape::List(_) | Shape::Mapping(_) => None,
        };
        if default.is_none() {
            let hint = "give true or false, a number, a date such as 2024-02-29, or a text of at most 16 KiB";
            self.diagnostics
                .push(name.diagnostic(format!("the parameter `{}` has no valid default", name.value), hint));
        }
        self.params.insert(name.value.to_string(), default.unwrap_or(Param::Text("0".into())));
    }
}
