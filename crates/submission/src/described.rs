//! A run of an earlier release as this one would read it. That serves to describe the run, and never to compute its rows.

use std::collections::BTreeSet;

use baton_host::Turn;
use baton_protocol::{
    edition::EDITION,
    view::{Diagnostic, Edit, Refusal},
};
use baton_sql::Assembled;

use crate::{Definition, Plans};

impl Plans {
    /// The `definition` in this edition, with the mends of `check --fix`, and `//` for any other `/` that is refused.
    /// If it does not compile then, it stays as it is.
    pub async fn to_describe(&self, turn: Turn, definition: &Definition) -> Result<Definition, Refusal> {
        if definition.edition == EDITION {
            return Ok(definition.clone());
        }
        let mut today = Definition { edition: EDITION, ..definition.clone() };
        loop {
            match self.check(turn, &today, || ()).await {
                Ok(_) => return Ok(today),
                Err(Refusal::Diagnostics(all)) => match mended(&today.workflow, &all) {
                    Some(workflow) => today.workflow = workflow,
                    None => return Ok(definition.clone()),
                },
                Err(refusal) => return Err(refusal),
            }
        }
    }
}

/// `None` if no mend fits the text.
fn mended(workflow: &str, diagnostics: &[Diagnostic]) -> Option<String> {
    let whole = Assembled::from(workflow.trim_start_matches('\u{feff}').to_owned());
    let mut edits = BTreeSet::new();
    for Edit { line, column, old, new } in diagnostics.iter().flat_map(|it| &it.mend).flat_map(|mend| &mend.edits) {
        let (_, text, offset) = whole.find(*line, *column);
        edits.extend(text[offset..].starts_with(old).then_some((offset, old.len(), new.as_str())));
    }
    // It may have given a fraction, but no column's name depends on that.
    for diagnostic in diagnostics.iter().filter(|it| it.mend.is_none()) {
        let (_, text, offset) = whole.find(diagnostic.line, diagnostic.column);
        let is_slash =
            text[offset..].starts_with('/') && !text[offset..].starts_with("//") && !text[..offset].ends_with('/');
        edits.extend(is_slash.then_some((offset, 1, "//")));
    }
    let mut text = whole.text.clone();
    edits.iter().rev().for_each(|&(offset, bytes, new)| text.replace_range(offset..offset + bytes, new));
    (!edits.is_empty()).then_some(text)
}
