//! A client of one topic, by a connection that the operator has given this process.
//!
//! A connection may hold secrets. So no message quotes it, or what the library says of it.

use std::{collections::HashMap, sync::OnceLock, time::Instant};

use baton_protocol::delivery::is_valid_connection;
use baton_types::Topic;
use percent_encoding::percent_decode_str;
use rdkafka::{
    ClientConfig, Offset, TopicPartitionList,
    config::RDKafkaLogLevel,
    consumer::Consumer,
    error::{KafkaError, RDKafkaErrorCode as Code},
};

use super::{
    canvass::Canvass,
    detours::Detours,
    listener::Listener,
    native::{Handle, code_of},
    retries::patiently,
    silence::LONGEST_SILENCE,
};
use crate::{InputError, error::Result};

/// How the variables begin that hold the connections.
pub const KAFKA_VARIABLES: &str = "BATON_KAFKA_";

/// Each partition has a buffer in the coordinator, and a slice in every cut.
const MAX_PARTITIONS: usize = 1024;
/// For all partitions together. About twice as much can wait to be looked at.
const FETCH_BYTES: usize = 16 << 20;

static CONNECTIONS: OnceLock<HashMap<String, String>> = OnceLock::new();

/// A connection may override these.
const DEFAULTS: [(&str, &str); 8] = [
    ("client.id", "baton"),
    ("ssl.ca.location", "probe"),
    ("reconnect.backoff.max.ms", "500"),
    ("retry.backoff.max.ms", "500"),
    ("fetch.error.backoff.ms", "100"),
    ("fetch.queue.backoff.ms", "1"),
    ("topic.metadata.refresh.interval.ms", "500"),
    ("metadata.max.age.ms", "900000"),
];

/// The rows depend on these.
const FIXED: [(&str, &str); 6] = [
    ("consume.callback.max.messages", "1"),
    ("auto.offset.reset", "error"),
    ("allow.auto.create.topics", "false"),
    ("enable.partition.eof", "true"),
    ("enable.auto.offset.store", "false"),
    ("enable.auto.commit", "false"),
];

/// Gives this process its connections, from among these variables.
pub fn use_kafka_clusters(variables: impl Iterator<Item = (String, String)>) {
    CONNECTIONS.get_or_init(|| variables.filter(|(name, _)| name.starts_with(KAFKA_VARIABLES)).collect());
}

/// What workflows call those.
pub fn kafka_connections() -> impl Iterator<Item = String> {
    let names =
        CONNECTIONS.get().into_iter().flat_map(HashMap::keys).map(|it| it[KAFKA_VARIABLES.len()..].to_lowercase());
    names.filter(|name| is_valid_connection(name) && connection_in(&variable_of(name)).is_some())
}

pub(super) fn variable_of(connection: &str) -> String {
    format!("{KAFKA_VARIABLES}{}", connection.to_ascii_uppercase())
}

pub(super) fn connection_in(variable: &str) -> Option<&'static str> {
    CONNECTIONS.get()?.get(variable).map(String::as_str)
}

/// Why no client could be made with the `connection` in this variable.
pub(super) fn bad_setting(variable: &str, connection: &str, error: KafkaError) -> String {
    match error {
        KafkaError::ClientConfig(_, _, key, _) if may_name(connection, &key) => {
            format!("in {variable}, `{key}` is unknown or invalid")
        }
        _ => format!("in {variable}, a property is unknown, is missing or names a file that cannot be used"),
    }
}

/// Which records a client sees.
#[derive(PartialEq)]
pub(super) enum Isolation {
    Committed,
    Uncommitted,
}

fn settings(connection: &str, tuning: &[(&str, &str)], isolation: Isolation) -> ClientConfig {
    let owned = |&(key, value): &(&str, &str)| (key.to_owned(), value.to_owned());
    // A fetch may take long on a slow link or under a quota, and would begin anew.
    let timeout = [("socket.timeout.ms", &*LONGEST_SILENCE.as_millis().to_string())].map(|pair| owned(&pair));
    let defaults = timeout.into_iter().chain(DEFAULTS.iter().chain(tuning).map(owned));
    let mut all = ClientConfig::from_iter(defaults.chain(properties(connection)).chain(FIXED.iter().map(owned)));
    all.set("isolation.level", if isolation == Isolation::Committed { "read_committed" } else { "read_uncommitted" });
    all.set_log_level(RDKafkaLogLevel::Info);
    all
}

fn handle(settings: &ClientConfig, topic: &str) -> std::result::Result<Handle, KafkaError> {
    Handle::new(settings.create_with_context(Listener::default())?, topic)
}

pub(super) struct Client {
    pub handle: Handle,
    /// What messages call the topic.
    pub path: String,
    name: String,
    variable: String,
    pub canvass: Canvass,
}

impl Client {
    /// Like each other kind, it knows the partitions' leaders before it is used.
    pub fn new(topic: &Topic, tuning: &[(&str, &str)]) -> Result<Self> {
        Self::with_isolation(topic, tuning, Isolation::Committed)
    }

    /// One that is only for questions. For it, a partition does not end where an open transaction begins.
    pub fn inquirer(topic: &Topic) -> Result<Self> {
        // A frozen broker closes no connection, and only the others can say who has replaced it.
        Self::with_isolation(topic, &[("socket.timeout.ms", "5000")], Isolation::Uncommitted)
    }

    /// One that fetches from so many partitions at once.
    pub fn follower(topic: &Topic, partitions: usize, isolation: Isolation) -> Result<Self> {
        let bytes = (FETCH_BYTES / partitions.max(1)).clamp(32 << 10, 1 << 20);
        // An idle partition's fetch holds up those of the busy ones for as long as it waits.
        let tuning = [
            ("check.crcs", "true"),
            ("fetch.wait.max.ms", "10"),
            ("fetch.min.bytes", &*bytes.to_string()),
            ("fetch.max.bytes", &*(FETCH_BYTES / 4).to_string()),
            ("max.partition.fetch.bytes", &*bytes.to_string()),
            ("queued.max.messages.kbytes", &*(bytes >> 10).to_string()),
            ("queued.min.messages", &*(bytes >> 7).to_string()),
        ];
        Self::with_isolation(topic, &tuning, isolation)
    }

    fn with_isolation(topic: &Topic, tuning: &[(&str, &str)], isolation: Isolation) -> Result<Self> {
        let (path, variable) = (topic.to_string(), variable_of(&topic.connection));
        let Some(connection) = connection_in(&variable) else {
            let advice = format!("an operator sets {variable} to its brokers, such as host:9092,other:9092");
            return Err(InputError::missing(&path, format!("needs the connection `{}`; {advice}", topic.connection)));
        };
        let handle = handle(&settings(connection, tuning, isolation), &topic.name)
            .map_err(|error| InputError::denied(&path, bad_setting(&variable, connection, error)))?;
        let client = Self { handle, path, name: topic.name.clone(), variable, canvass: Canvass::default() };
        client.describe().map(|_| client)
    }

    /// An [inquirer](Self::inquirer) for a topic that rows are delivered to. It knows nothing of that yet.
    pub fn of_sink(variable: &str, topic: &str) -> std::result::Result<Self, String> {
        let connection = connection_in(variable).ok_or_else(|| format!("{variable} is not set"))?;
        let detour = Detours::of(variable, |detours| detours.brokers(Instant::now()));
        let tuning = [("socket.timeout.ms", "5000"), ("fetch.wait.max.ms", "1"), ("max.partition.fetch.bytes", "1024")];
        let mut settings = settings(connection, &tuning, Isolation::Uncommitted);
        settings.extend(detour.map(|brokers| ("bootstrap.servers".into(), brokers)));
        let handle = handle(&settings, topic).map_err(|error| bad_setting(variable, connection, error))?;
        Ok(Self {
            handle,
            path: topic.into(),
            name: topic.into(),
            variable: variable.into(),
            canvass: Canvass::default(),
        })
    }

    /// The topic's id, and how many partitions it has.
    pub fn describe(&self) -> Result<(String, usize)> {
        let (id, partitions) =
            patiently(|limit| self.canvass.run(&self.handle, limit)).map_err(|code| self.explain(code))?;
        let too_many = || InputError::unsupported(&self.path, format!("has over {MAX_PARTITIONS} partitions"));
        (partitions <= MAX_PARTITIONS).then_some((id, partitions)).ok_or_else(too_many)
    }

    /// How many partitions the topic has, if it is still the one with this id.
    pub fn partitions_of(&self, id: &str) -> Result<usize> {
        let (found, partitions) = self.describe()?;
        let how = "the topic was deleted, and this is another of its name";
        (found == id).then_some(partitions).ok_or_else(|| InputError::changed(&self.path, 0, how))
    }

    /// Refuses a topic whose configuration lets the brokers compact it.
    pub fn check_uncompacted(&self) -> Result<()> {
        let settings = patiently(|limit| self.handle.settings(limit)).map_err(|code| self.explain(code))?;
        if settings.get("cleanup.policy").is_some_and(|policy| policy.contains("compact")) {
            let problem = "is compacted, so its batches would depend on when they are read; use a topic with cleanup.policy=delete";
            return Err(InputError::unsupported(&self.path, problem));
        }
        Ok(())
    }

    /// For each of so many partitions: its beginning, its end, or its first offset with at least some
    /// timestamp, if it has one.
    pub fn offsets(&self, partitions: usize, at: Offset) -> Result<Vec<Option<i64>>> {
        let ask = |limit| {
            let mut asked = TopicPartitionList::new();
            asked.add_partition_range(&self.name, 0, partitions as i32 - 1);
            asked.set_all_offsets(at)?;
            let mut offsets = vec![None; partitions];
            for answer in self.handle.consumer.offsets_for_times(asked, limit)?.elements() {
                answer.error()?;
                offsets[answer.partition() as usize] = answer.offset().to_raw().filter(|offset| *offset >= 0);
            }
            Ok(offsets)
        };
        patiently(|limit| self.canvass.run(&self.handle, limit).and_then(|_| ask(limit).map_err(code_of)))
            .map_err(|code| self.explain(code))
    }

    /// The same for the beginning or the end, which every partition has.
    pub fn edges(&self, partitions: usize, edge: Offset) -> Result<Vec<i64>> {
        Option::from_iter(self.offsets(partitions, edge)?).ok_or_else(|| self.explain(Code::LeaderNotAvailable))
    }

    pub fn explain(&self, code: Code) -> InputError {
        let Self { path, variable, .. } = self;
        match code {
            Code::UnknownTopic | Code::UnknownTopicOrPartition => {
                InputError::missing(path, "is no topic of those brokers")
            }
            Code::Authentication => InputError::denied(path, format!("the brokers refuse the login in {variable}")),
            Code::InvalidConfig => InputError::denied(
                path,
                format!(
                    "the brokers in {variable} hang up; unless they are down, its `security.protocol` is not theirs: \
                     PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL"
                ),
            ),
            Code::SSL => {
                InputError::denied(path, format!("TLS has failed; check the certificates that {variable} names"))
            }
            Code::TopicAuthorizationFailed => {
                InputError::denied(path, format!("the user in {variable} needs Read and DescribeConfigs on the topic"))
            }
            Code::OperationTimedOut => {
                let which = self.canvass.silent().map(|it| format!(": broker {it} is in sync, and must be heard"));
                InputError::unsettled(
                    path,
                    format!("the brokers in {variable} do not answer{}", which.unwrap_or_default()),
                )
            }
            _ => InputError::unsettled(path, code),
        }
    }

    /// The same, for an error in fetching from an offset of a partition of the topic with this id.
    pub fn explain_fetch(&self, code: Code, id: &str, (partition, offset): (usize, i64)) -> InputError {
        if code == Code::OperationTimedOut {
            return self.explain(code);
        }
        let how = format!("offset {offset} of partition {partition} has expired, or the brokers have lost it");
        let is_there = |partitions| -> Result<bool> {
            let edge = |edge| self.edges(partition + 1, edge).map(|edges| edges[partition]);
            Ok(code == Code::AutoOffsetReset
                && partition < partitions
                && (edge(Offset::Beginning)?..=edge(Offset::End)?).contains(&offset))
        };
        match (self.partitions_of(id).and_then(is_there), code) {
            (Err(error), _) => error,
            (Ok(true), _) => self.explain(Code::NotLeaderForPartition),
            (_, Code::AutoOffsetReset | Code::LogTruncation) => InputError::changed(&self.path, 0, how),
            _ => self.explain(code),
        }
    }
}

/// What follows a secret may be the rest of it, after a bare `&`.
fn may_name(connection: &str, key: &str) -> bool {
    let is_secret = |key: &str| ["pass", "secret", "key", "oauth", "jaas"].iter().any(|word| key.contains(word));
    key.contains('.') && properties(connection).find(|it| it.0 == key || is_secret(&it.0)).is_some_and(|it| it.0 == key)
}

/// Those of `host:9092,other:9092?key=value&...`. The keys are librdkafka's.
pub(super) fn properties(connection: &str) -> impl Iterator<Item = (String, String)> {
    let (brokers, query) = connection.split_once('?').unwrap_or((connection, ""));
    let pairs = query.split('&').filter(|pair| !pair.is_empty()).map(|pair| pair.split_once('=').unwrap_or(("", "")));
    // A run keeps its own offsets, and a member of a group could not read at will.
    let pairs = pairs.filter(|(key, _)| *key != "group.id");
    let all = pairs.chain([("bootstrap.servers", brokers.trim_start_matches("kafka://").trim_end_matches('/'))]);
    all.map(|(key, value)| (key.into(), percent_decode_str(value).decode_utf8_lossy().into()))
}
