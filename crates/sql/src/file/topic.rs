//! An input's `kafka`, and its `rejects`.

use baton_protocol::delivery::is_valid_connection;
use baton_types::{InputSpec, Service, Topic, TopicStart};
use chrono::DateTime;

use super::{
    Sections, Text,
    input::CONNECTION_RULE,
    yaml::{Shape, Yaml},
};

pub(super) const TOPIC_RULE: &str = "a topic's name is 1 to 249 letters, digits, `.`, `_` and `-`";
const DEFAULT_GRACE_MS: i64 = 200;
const DAY_MS: i64 = 24 * 60 * 60 * 1000;

impl Sections {
    pub(super) fn read_topic(&mut self, kafka: &Yaml, has_rejects: bool) -> Option<Service> {
        let keys = ["connection", "topic", "from", "every", "grace"];
        let [connection, name, from, every, grace] = self.fields(Some(kafka), "`kafka`", keys);
        let owner = Text { value: "kafka".into(), ..kafka.text.clone() };
        let [connection, name, from, every] =
            [("connection", connection), ("topic", name), ("from", from), ("every", every)]
                .map(|(key, value)| self.required(&owner, key, value));
        let connection =
            self.option(connection, "connection", CONNECTION_RULE, |it| is_valid_connection(it).then(|| it.into()));
        let name = self.option(name, "topic", TOPIC_RULE, |name| is_topic(name).then(|| name.into()));
        let from = self.read_start(from);
        let hint = "give a whole number of ms, s, m, h or d, from 10ms to 31d";
        let every_ms = self.option(every, "every", hint, |text| milliseconds(text).filter(|ms| *ms >= 10));
        let grace_ms = self.option(grace, "grace", "give a whole number of ms, s, m, h or d, up to 31d", milliseconds);
        Some(Service::Kafka(Topic {
            connection: connection?,
            name: name?,
            from: from?,
            every_ms: every_ms?,
            grace_ms: grace_ms.unwrap_or(DEFAULT_GRACE_MS),
            has_rejects,
            rejects_of: None,
            base: 0,
        }))
    }

    fn read_start(&mut self, from: Option<&Yaml>) -> Option<TopicStart> {
        let hint = r#"give a past time with its offset, such as "2027-01-01T00:00:00Z", or `now`, `earliest`, or a list with an offset for each partition"#;
        if let Shape::List(offsets) = &from?.shape {
            let offset =
                |it| self.option(Some(it), "from", hint, |text| text.parse().ok().filter(|offset| *offset >= 0));
            return offsets.iter().map(offset).collect::<Option<_>>().map(TopicStart::Offsets);
        }
        self.option(from, "from", hint, |text| match text {
            "now" => Some(TopicStart::Now),
            "earliest" => Some(TopicStart::Earliest),
            _ => {
                // A record's timestamp is in whole milliseconds.
                let microseconds = u64::try_from(DateTime::parse_from_rfc3339(text).ok()?.timestamp_micros()).ok()?;
                Some(TopicStart::Time(microseconds.div_ceil(1000) as i64))
            }
        })
    }

    /// The table of rejects is a second stream, which reads the batches of the `input`.
    pub(super) fn define_rejects(&mut self, rejects: &Yaml, input: &Text, mut spec: InputSpec, source: Option<Text>) {
        let Some(name) = self.scalar(rejects, "a table's name") else { return };
        if let Some(Service::Kafka(topic)) = &mut spec.service {
            topic.rejects_of = Some(input.value.to_string());
        }
        let name = self.table_name(&name);
        self.define_input(&name, spec, source);
    }
}

pub(super) fn is_topic(name: &str) -> bool {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it));
    is_plain && (1..=249).contains(&name.len()) && !matches!(name, "." | "..")
}

fn milliseconds(text: &str) -> Option<i64> {
    let (number, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit())?);
    let units = [("ms", 1), ("s", 1000), ("m", 60_000), ("h", 3_600_000), ("d", DAY_MS)];
    let (_, each) = units.into_iter().find(|(name, _)| *name == unit.trim())?;
    number.parse::<i64>().ok()?.checked_mul(each).filter(|ms| *ms <= 31 * DAY_MS)
}
