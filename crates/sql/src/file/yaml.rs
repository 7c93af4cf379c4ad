//! YAML as a tree with positions. Deserialising would stop at the first error, and we report them all.

use std::{collections::HashMap, ops::Range, rc::Rc};

use baton_protocol::view::Diagnostic;
use granit_parser::{Event, Parser, ScalarStyle, Span};

use super::Text;

/// A workflow needs four levels.
const MAX_DEPTH: usize = 16;
/// The aliases of a small file can stand for billions, and a client reads it in no sandbox.
const MAX_ALIASED_VALUES: usize = 1_000_000;

/// A value, and where it starts. An alias shares the value of its anchor.
#[derive(Clone)]
pub struct Yaml {
    pub text: Text,
    pub shape: Shape,
    /// Where it is in the file.
    pub bytes: Range<usize>,
}

#[derive(Clone)]
pub enum Shape {
    Null,
    Scalar,
    List(Rc<[Yaml]>),
    /// Keys and values, in turn.
    Mapping(Rc<[Yaml]>),
}

impl Yaml {
    /// With itself, and with what its aliases stand for.
    fn count_values(&self) -> usize {
        match &self.shape {
            Shape::List(items) | Shape::Mapping(items) => 1 + items.iter().map(Self::count_values).sum::<usize>(),
            Shape::Null | Shape::Scalar => 1,
        }
    }
}

/// A list or mapping whose end has not come yet.
struct Open {
    text: Text,
    start: usize,
    anchor: usize,
    items: Vec<Yaml>,
}

pub fn parse(source: &str) -> Result<Yaml, Diagnostic> {
    let (mut open, mut anchors, mut root) = (Vec::<Open>::new(), HashMap::<usize, Yaml>::new(), None);
    let mut aliased_values = 0;
    for next in Parser::new_from_str(source) {
        let (event, span) = next.map_err(|error| Diagnostic {
            line: error.marker().line(),
            column: error.marker().col() + 1,
            cause: format!("bad YAML: {}", error.info()),
            hint: "check the indentation; SQL that has `: ` or ` #` in it, or spans lines, goes below a `|`".into(),
            mend: None,
        })?;
        let is_list = matches!(event, Event::SequenceEnd { .. });
        let bytes = span.byte_range().unwrap_or_default();
        let (node, anchor) = match event {
            Event::Scalar { value, style, anchor_id, .. } => {
                let is_null = matches!(style, ScalarStyle::Plain { .. }) && matches!(&*value, "" | "~" | "null");
                let shape = if is_null { Shape::Null } else { Shape::Scalar };
                (Yaml { text: text(source, span, &value), shape, bytes }, anchor_id)
            }
            Event::Alias { anchor_id, .. } => {
                let circular =
                    || text(source, span, "").diagnostic("this alias is inside its own anchor", "write it out");
                let node = anchors.get(&anchor_id).ok_or_else(circular)?;
                aliased_values += node.count_values();
                if aliased_values > MAX_ALIASED_VALUES {
                    let cause = format!("the aliases up to here stand for over {MAX_ALIASED_VALUES} values");
                    return Err(text(source, span, "").diagnostic(cause, "use fewer, or give them smaller anchors"));
                }
                (node.clone(), 0)
            }
            Event::SequenceStart { anchor_id, .. } | Event::MappingStart { anchor_id, .. } => {
                let text = text(source, span, "");
                if open.len() == MAX_DEPTH {
                    return Err(
                        text.diagnostic("this is nested too deeply", "docs/workflows.md shows a workflow's sections")
                    );
                }
                open.push(Open { text, start: bytes.start, anchor: anchor_id, items: vec![] });
                continue;
            }
            Event::SequenceEnd { .. } | Event::MappingEnd { .. } => {
                let Some(Open { text, start, anchor, items }) = open.pop() else { continue };
                // Only in flow style has its end a sign of its own.
                let is_flow = source[start..].starts_with(['{', '[']);
                let end = items.last().filter(|_| !is_flow).map_or(bytes.end, |last| last.bytes.end);
                (
                    Yaml {
                        text,
                        bytes: start..end.max(start),
                        shape: if is_list { Shape::List(items.into()) } else { Shape::Mapping(items.into()) },
                    },
                    anchor,
                )
            }
            _ => continue,
        };
        if anchor != 0 {
            anchors.insert(anchor, node.clone());
        }
        match open.last_mut() {
            Some(parent) => parent.items.push(node),
            None if root.is_none() => root = Some(node),
            None if matches!(node.shape, Shape::Null) => {}
            None => {
                return Err(node.text.diagnostic("a second YAML document starts here", "a file holds one workflow"));
            }
        }
    }
    let (cause, hint) = ("the file is empty".into(), "start from one of the workflows in examples/".into());
    root.ok_or(Diagnostic { line: 1, column: 1, cause, hint, mend: None })
}

fn text(source: &str, span: Span, value: &str) -> Text {
    let written = span.slice(source).unwrap_or_default().into();
    Text { value: value.into(), line: span.start.line(), column: span.start.col() + 1, written }
}
