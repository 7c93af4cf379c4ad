//! A workflow that answers queries about its own tables, in place of filling its sinks.

use super::{Definition, Kind, Sections, SinkSection, Text};

/// As the only query, it leaves a loop that hands its tables on as they have started, and has no last iteration.
pub const ONLY_STARTS: &str = "-- only the starts";

impl Sections {
    /// See [`crate::Workflow::asking`].
    pub fn ask(&mut self, queries: &[String]) {
        self.sinks.clear();
        self.unlisted_models.clear();
        self.checks.clear();
        if !queries.is_empty() {
            self.tables.iter_mut().for_each(|table| (table.feedback, table.delete) = (None, None));
        }
        if queries == [ONLY_STARTS] {
            (self.until, self.iterations) = (None, baton_protocol::ENDLESS);
            return;
        }
        for (query, number) in queries.iter().zip(1..) {
            // No file can give a table this name.
            let (name, source) = (Text::unwritten(&format!("query {number}")), Some(Text::unwritten(query)));
            self.define(Definition { is_question: true, ..Definition::new(&name, Kind::Step, source) });
            self.sinks.push(SinkSection::plain(name));
        }
    }
}
