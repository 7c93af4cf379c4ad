//! Finds the SQL that means something else than it did when its run was submitted.
//!
//! Every epoch compiles a run's text again. Had the meaning changed, its versions would follow two definitions, and
//! its tables could change their types. So each rule that an edition has added says when it applies.

use std::cell::Cell;

/// Goes up with each release in which a query that ran before gives other values or types. Commit fc3fce1 has 0.
pub const EDITION: u32 = 1;

thread_local! {
    /// The rules are called from within DataFusion's planner, through which nothing can be passed to them.
    static FIRST_CHANGE: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Says that the SQL at hand has `what`, whose meaning is new in this edition.
pub(crate) fn note(what: &'static str) {
    FIRST_CHANGE.set(FIRST_CHANGE.get().or(Some(what)));
}

/// The result of `compile`, or what to tell the user if its SQL may have meant something else in `edition`.
pub fn as_in_edition<T>(edition: u32, compile: impl FnOnce() -> T) -> Result<T, String> {
    let outer = FIRST_CHANGE.take();
    let result = compile();
    match FIRST_CHANGE.replace(outer).filter(|_| edition != EDITION) {
        None => Ok(result),
        Some(what) => Err(format!("it has {what}, whose meaning has changed")),
    }
}
