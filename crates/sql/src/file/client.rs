//! `next: {client: [STEPS]}`. To the graph, such a table has no `next`, and the steps are sinks.

use super::{
    Sections, SinkSection, Text,
    yaml::{Shape, Yaml},
};

/// A state table whose next version comes from a client.
#[derive(Clone, Debug)]
pub struct ClientTable {
    pub name: Text,
    /// What the client is shown beside it.
    pub steps: Vec<Text>,
}

impl Sections {
    /// The query of this state table's `next`, unless that is a client.
    pub(super) fn read_next(&mut self, name: &Text, next: &Yaml) -> Option<Text> {
        let Shape::Mapping(items) = &next.shape else { return self.query(next) };
        if items.first().is_none_or(|key| &*key.text.value == "file") {
            return self.query(next);
        }
        let [client] = self.fields(Some(next), "`next`", ["client"]);
        let listed = match client {
            Some(Yaml { shape: Shape::List(steps), .. }) => &steps[..],
            other => other.map_or(&[][..], std::slice::from_ref),
        };
        let steps = listed.iter().filter_map(|step| self.scalar(step, "a step's name")).collect();
        if self.in_flight > 1 {
            let cause = format!("the `next` of `{}` is a client, and `in_flight` is {}", name.value, self.in_flight);
            self.diagnostics.push(next.text.diagnostic(cause, "a client needs `in_flight: 1`"));
        }
        self.client_tables.push(ClientTable { name: name.clone(), steps });
        None
    }

    /// Makes a sink of each step that a client is shown, unless the file has that sink.
    pub(super) fn add_sinks_for_client(&mut self) {
        for step in Vec::from_iter(self.client_tables.iter().flat_map(|table| table.steps.clone())) {
            match self.sinks.iter().find(|sink| sink.name.value == step.value) {
                Some(sink) if sink.from.value == step.value => {}
                Some(SinkSection { name, from, .. }) => {
                    let cause = format!("the sink `{}` has the rows of `{}`", name.value, from.value);
                    let hint = "a step that a client is shown becomes a sink of its name; rename one of the two";
                    self.diagnostics.push(step.diagnostic(cause, hint));
                }
                None => self.sinks.push(SinkSection::plain(step)),
            }
        }
    }
}
