//! Mistakes in a workflow, each with its line.

use baton_protocol::view::Mistake;
use serde_json::json;

use super::{Format, count, note, print_json};
use crate::args::Source;

/// Shows each mistake, and gives the error with which the command ends.
pub fn mistakes(source: &Source, mistakes: &[Mistake], format: Format) -> anyhow::Error {
    for mistake in mistakes {
        note(render(&source.file, &source.text, mistake));
        if format == Format::Json {
            let Mistake { line, column, cause, hint } = mistake;
            print_json(json!({ "file": source.file, "line": line, "column": column, "cause": cause, "hint": hint }));
        }
    }
    anyhow::anyhow!("{} has {}; nothing was run", source.file, count(mistakes.len(), "mistake"))
}

fn render(file: &str, text: &str, mistake: &Mistake) -> String {
    let Mistake { line, column, cause, hint } = mistake;
    let margin = " ".repeat(line.to_string().len());
    let mut shown = format!("{file}:{line}:{column}: {cause}\n");
    if let Some(source) = line.checked_sub(1).and_then(|index| text.lines().nth(index)) {
        let before = source.chars().take(column.saturating_sub(1));
        let indent: String = before.map(|c| if c == '\t' { c } else { ' ' }).collect();
        shown += &format!(" {line} | {source}\n {margin} | {indent}^\n");
    }
    if !hint.is_empty() {
        shown += &format!(" {margin} hint: {hint}\n");
    }
    shown
}

#[test]
fn points_at_the_column() {
    let mistake = Mistake { line: 2, column: 13, cause: "no column `y`".into(), hint: "try `x`".into() };
    assert_eq!(
        render("w.yaml", "steps:\n  é: SELECT y\n", &mistake),
        "w.yaml:2:13: no column `y`\n 2 |   é: SELECT y\n   |             ^\n   hint: try `x`\n"
    );
    assert!(!render("w.yaml", "", &mistake).contains('|'));
}
