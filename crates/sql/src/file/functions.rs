//! An entry of `functions`.

use super::{
    Sections, Text,
    yaml::{Shape, Yaml},
};
use crate::query::{Declarations, FunctionText};

impl Sections {
    pub(super) fn read_function(&mut self, name: &Text, function: &Yaml) {
        let [args, sql] = self.fields(Some(function), "a function", ["args", "sql"]);
        let written = match args {
            Some(Yaml { shape: Shape::List(names), .. }) => names,
            other => other.map_or(&[][..], std::slice::from_ref),
        };
        let mut arguments = Vec::new();
        for argument in written {
            let folded = argument.text.value.to_ascii_lowercase();
            if !is_plain_name(&folded) || arguments.contains(&folded) || arguments.len() == MAX_ARGUMENTS {
                let hint = format!("give up to {MAX_ARGUMENTS} distinct names of letters, digits and underscores");
                return self.diagnostics.push(argument.text.diagnostic("this cannot be an argument's name", hint));
            }
            arguments.push(folded);
        }
        let Some(sql) = self.required(name, "sql", sql).and_then(|sql| self.query(sql)) else { return };
        let cause = match &*name.value {
            name if Declarations::is_built_in(name) => format!("SQL has a function `{name}` already"),
            name if !is_plain_name(name) => format!("`{name}` could not be called in a query"),
            name => {
                return self
                    .functions
                    .push((FunctionText { name: name.into(), arguments, sql: sql.value.to_string() }, sql));
            }
        };
        self.diagnostics.push(name.diagnostic(cause, "give the function another name"));
    }

    pub fn function_texts(&self) -> Vec<FunctionText> {
        self.functions.iter().map(|(function, _)| function.clone()).collect()
    }
}

const MAX_ARGUMENTS: usize = 256;

fn is_plain_name(name: &str) -> bool {
    name.starts_with(|it: char| !it.is_ascii_digit()) && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
}
