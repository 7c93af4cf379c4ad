//! Errors in a workflow, each with its line.

use baton_protocol::view::Diagnostic;
use serde_json::json;

use super::{Format, Lines, count, note, print_json};
use crate::args::Source;

/// Shows each diagnostic, and gives the error with which the command ends.
pub fn diagnostics(source: &Source, diagnostics: &[Diagnostic], format: Format) -> anyhow::Error {
    for diagnostic in diagnostics {
        let (name, text, diagnostic) = source.workflow.locate(diagnostic);
        let file = source.path_of(name);
        note(render(&file, text, &diagnostic));
        if format == Format::Json {
            let Diagnostic { line, column, cause, hint, .. } = diagnostic;
            print_json(json!({ "file": file, "line": line, "column": column, "cause": cause, "hint": hint }));
        }
    }
    anyhow::anyhow!("{} has {}; nothing was run", source.file, count(diagnostics.len(), "error"))
}

fn render(file: &str, text: &str, diagnostic: &Diagnostic) -> Lines {
    let Diagnostic { line, column, cause, hint, .. } = diagnostic;
    let margin = " ".repeat(line.to_string().len());
    let mut shown = Lines::from(format!("{file}:{line}:{column}: {cause}"));
    if let Some(source) = line.checked_sub(1).and_then(|index| text.lines().nth(index)) {
        let before = source.chars().take(column.saturating_sub(1));
        let indent: String = before.map(|c| if c == '\t' { c } else { ' ' }).collect();
        shown = shown.and(format!(" {line} | {source}")).and(format!(" {margin} | {indent}^"));
    }
    if !hint.is_empty() {
        shown = shown.and(format!(" {margin} hint: {hint}"));
    }
    shown.and("")
}

#[test]
fn points_at_the_column() {
    let diagnostic =
        Diagnostic { line: 2, column: 13, cause: "no column `y`".into(), hint: "try `x`".into(), mend: None };
    assert_eq!(
        render("w.yaml", "steps:\n  é: SELECT y\n", &diagnostic).escaped(),
        "w.yaml:2:13: no column `y`\n 2 |   é: SELECT y\n   |             ^\n   hint: try `x`\n\n"
    );
    assert!(!render("w.yaml", "", &diagnostic).escaped().contains('|'));
}
