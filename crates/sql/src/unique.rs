//! The names that DataFusion is given in place of those that were written.
//!
//! Each is the written name and then a mark, as in `claims⟦0.3⟧`. No two tables or selected columns that one place in a
//! query can see have the same mark. The marks are taken out of whatever a user reads.

use std::{borrow::Cow, collections::HashSet};

const OPEN: char = '⟦';
const CLOSE: char = '⟧';
const UNWRITTEN: &str = "⟦⟧";

/// Hands out the marks of one query, apart from the subqueries in its expressions.
#[derive(Default)]
pub struct Marks {
    depth: usize,
    count: usize,
}

impl Marks {
    pub fn unique(&mut self, name: &str) -> String {
        self.count += 1;
        format!("{name}{OPEN}{}.{}{CLOSE}", self.depth, self.count)
    }

    /// A name for a table that nobody wrote. It is taken out together with the dot after it.
    pub fn unwritten(&mut self) -> String {
        self.unique(UNWRITTEN)
    }

    /// The marks of a subquery in an expression. No other expression sees into it, so each counts from the start. A
    /// subquery that is written twice thus stays the same, as a key of a `GROUP BY` must.
    pub fn of_subquery(&self) -> Self {
        Self { depth: self.depth + 1, count: 0 }
    }
}

/// Whether it is the name of a table that nobody wrote.
pub fn is_unwritten(name: &str) -> bool {
    name.starts_with(UNWRITTEN)
}

/// `name` with a mark that is the same throughout the statement.
pub fn numbered(name: &str, number: usize) -> String {
    format!("{name}{OPEN}{number}{CLOSE}")
}

/// `text` without its marks.
pub fn as_written(text: &str) -> Cow<'_, str> {
    let Some((first, rest)) = text.split_once(OPEN) else { return text.into() };
    let mut written = first.to_owned();
    let mut is_unwritten = false;
    for part in rest.split(OPEN) {
        match part.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.').strip_prefix(CLOSE) {
            Some(after) if is_unwritten => written.push_str(after.strip_prefix('.').unwrap_or(after)),
            Some(after) => written.push_str(after),
            None => written.extend([OPEN].into_iter().chain(part.chars())),
        }
        is_unwritten = part.chars().eq([CLOSE]);
    }
    written.into()
}

/// Renames the second `id` to `id:1`.
pub fn distinct_names(names: &[String]) -> Vec<String> {
    let mut taken: HashSet<_> = names.iter().cloned().collect();
    let mut seen = HashSet::new();
    let distinct = |name: &String| match seen.insert(name.clone()) {
        true => name.clone(),
        false => {
            (1..).map(|number| format!("{name}:{number}")).find(|it| taken.insert(it.clone())).expect("one is free")
        }
    };
    names.iter().map(distinct).collect()
}
