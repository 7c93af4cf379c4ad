//! Tells the open patterns: those that need no trailing space, and take any. Padding makes no difference to them.

use regex_syntax::hir::{Class, Hir, HirKind, Look};

use crate::lower::as_regex;

pub fn is_open_like(pattern: &str) -> bool {
    pattern.ends_with('%') && !pattern.trim_end_matches('%').ends_with([' ', '_', '\\'])
}

pub fn is_open_similar(pattern: &str) -> bool {
    let mut depth = 0;
    let mut branches = pattern.split(|it| {
        depth += i32::from(it == '(') - i32::from(it == ')');
        it == '|' && depth == 0
    });
    let is_open = |start: &str| !start.ends_with('\\') && is_open_regex(as_regex(start, '\\').trim_end_matches('$'));
    branches.all(|branch| branch.strip_suffix('%').is_some_and(is_open))
}

pub fn is_open_regex(pattern: &str) -> bool {
    regex_syntax::parse(pattern).is_ok_and(|regex| stops_before_padding(true, &regex))
}

/// Whether the shortest match does, given whether what comes before it `has_stopped` there.
fn stops_before_padding(has_stopped: bool, regex: &Hir) -> bool {
    match regex.kind() {
        HirKind::Empty | HirKind::Look(Look::Start | Look::WordUnicode) => has_stopped,
        HirKind::Literal(text) => !text.0.ends_with(b" "),
        HirKind::Class(Class::Unicode(class)) => !class.iter().any(|it| (it.start()..=it.end()).contains(&' ')),
        HirKind::Repetition(it) if it.min == 0 => has_stopped,
        HirKind::Repetition(it) => stops_before_padding(has_stopped, &it.sub),
        HirKind::Capture(it) => stops_before_padding(has_stopped, &it.sub),
        HirKind::Concat(parts) => parts.iter().fold(has_stopped, stops_before_padding),
        HirKind::Alternation(branches) => branches.iter().all(|it| stops_before_padding(has_stopped, it)),
        _ => false,
    }
}
