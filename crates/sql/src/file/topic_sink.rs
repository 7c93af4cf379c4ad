//! A sink's `kafka` key.

use arrow::datatypes::Schema;
use baton_protocol::{
    bounds::{MAX_DESTINATIONS, MAX_KEY_BYTES},
    delivery::{ADDED_COLUMNS, has_room_for_key, is_valid_connection},
    view::Diagnostic,
};

use super::{
    Sections, Text,
    input::CONNECTION_RULE,
    topic::{TOPIC_RULE, is_topic},
    yaml::Yaml,
};

#[derive(Clone, Debug)]
pub struct TopicSection {
    pub connection: Text,
    pub topic: Text,
    pub key: Vec<Text>,
}

impl Sections {
    pub(super) fn read_topic_sink(&mut self, kafka: &Yaml) -> Option<TopicSection> {
        let [connection, topic, key] = self.fields(Some(kafka), "`kafka`", ["connection", "topic", "key"]);
        let owner = Text { value: "kafka".into(), ..kafka.text.clone() };
        let [connection, topic] = [("connection", connection), ("topic", topic)]
            .map(|(key, value)| self.required(&owner, key, value).and_then(|it| self.scalar(it, "a name")));
        let key = key.map(|key| self.column_names(key)).unwrap_or_default();
        let section = TopicSection { connection: connection?, topic: topic?, key };
        self.check_topic_sink(&section).map_err(|diagnostic| self.diagnostics.push(diagnostic)).ok()?;
        Some(section)
    }

    fn check_topic_sink(&self, TopicSection { connection, topic, key }: &TopicSection) -> Result<(), Diagnostic> {
        let is_same =
            |other: &&TopicSection| other.connection.value == connection.value && other.topic.value == topic.value;
        // The value is not repeated: it may have a password.
        if !is_valid_connection(&connection.value) {
            Err(connection.diagnostic("this is not a connection's name", CONNECTION_RULE))
        } else if !is_topic(&topic.value) {
            Err(topic.diagnostic(format!("a sink cannot go to the topic `{}`", topic.value), TOPIC_RULE))
        } else if topic.value.starts_with("__") {
            Err(topic.diagnostic("names that begin with `__` are Kafka's own", "choose another topic"))
        } else if !has_room_for_key(&Vec::from_iter(key.iter().map(|column| &*column.value))) {
            Err(key[0].diagnostic("this `key` is too long", format!("its list may take {MAX_KEY_BYTES} bytes in JSON")))
        } else if let Some(other) = self.sinks.iter().filter_map(|sink| sink.kafka.as_ref()).find(is_same) {
            let cause = format!("the sink on line {} goes to `{}` already", other.topic.line, topic.value);
            Err(topic.diagnostic(cause, "give each sink a topic of its own, or join them with UNION ALL"))
        } else if self.sinks.iter().filter(|sink| sink.is_delivered()).count() >= MAX_DESTINATIONS {
            let cause = format!("at most {MAX_DESTINATIONS} sinks may be delivered");
            Err(connection.diagnostic(cause, "join sinks with UNION ALL, or split the workflow"))
        } else {
            Ok(())
        }
    }
}

impl TopicSection {
    /// The first of a sink's columns that a message cannot have, as a diagnostic.
    pub fn check_columns(&self, schema: &Schema) -> Option<Diagnostic> {
        let name = ADDED_COLUMNS.into_iter().find(|name| schema.index_of(name).is_ok())?;
        let hint = format!("rename it with AS: each message has {} already", ADDED_COLUMNS.join(", "));
        Some(self.topic.diagnostic(format!("a message cannot have a column `{name}`"), hint))
    }
}
