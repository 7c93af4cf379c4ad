//! Tells the open patterns: those that need no trailing space, and take any. Padding makes no difference to them.

use regex_syntax::hir::{Class, Dot, Hir, HirKind, Look};

use crate::lower::as_regex;

pub fn is_open_like(pattern: &str) -> bool {
    pattern.ends_with('%') && !pattern.trim_end_matches('%').ends_with([' ', '_', '\\'])
}

pub fn is_open_similar(pattern: &str) -> bool {
    regex_syntax::parse(as_regex(pattern, '\\').trim_end_matches('$'))
        .is_ok_and(|regex| ends_with_any_text(true, &regex))
}

/// Whether each branch does, after a part that [stops before the padding](stops_before_padding).
fn ends_with_any_text(has_stopped: bool, regex: &Hir) -> bool {
    match regex.kind() {
        HirKind::Repetition(it) => has_stopped && (it.min, it.max) == (0, None) && *it.sub == Hir::dot(Dot::AnyChar),
        HirKind::Concat(parts) if let [start @ .., last] = &parts[..] => {
            ends_with_any_text(start.iter().fold(has_stopped, stops_before_padding), last)
        }
        HirKind::Alternation(branches) => branches.iter().all(|it| ends_with_any_text(has_stopped, it)),
        _ => false,
    }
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
