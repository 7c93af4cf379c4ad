//! A client that writes in transactions, and keeps a mark as a consumer group's offset. All its calls block.

use std::{
    ffi::CString,
    mem::ManuallyDrop,
    ptr::null_mut,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use rdkafka::{
    ClientConfig, Offset, TopicPartitionList,
    bindings::*,
    config::{FromClientConfigAndContext, RDKafkaLogLevel},
    error::{KafkaError, RDKafkaErrorCode as Code},
    producer::{BaseProducer, Producer as _, PurgeConfig},
};

use super::{
    connection::{bad_setting, connection_in, properties, variable_of},
    detours::{Detours, named_brokers},
    native::{GLANCE, Owned, check, code_of},
    overheard::Overheard,
};

/// For any one answer. By default the brokers take up to 11 s to replace a dead leader.
const PATIENCE: Duration = Duration::from_secs(15);
/// For any message to be acknowledged. A quota holds an answer back for up to 30 s.
const LONGEST_SILENCE: Duration = Duration::from_secs(40);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// In place of a partition.
const BY_KEY: i32 = -1;

/// A connection may override these.
const DEFAULTS: [(&str, &str); 4] = [
    ("client.id", "baton"),
    ("ssl.ca.location", "probe"),
    ("reconnect.backoff.max.ms", "500"),
    ("retry.backoff.max.ms", "500"),
];
const TUNING: [(&str, &str); 8] = [
    // A search for a coordinator that the library has given up goes on only when some connection opens or closes.
    ("connections.max.idle.ms", "35000"),
    // Each transaction first finds the one before unfinished.
    ("retry.backoff.ms", "5"),
    // The most that brokers allow by default. A dead writer's transaction is ended much sooner, by the next.
    ("transaction.timeout.ms", "900000"),
    // As Java's clients do, so that topics with the same keys can be joined.
    ("partitioner", "murmur2_random"),
    ("compression.type", "lz4"),
    // The topic's own limit decides.
    ("message.max.bytes", "67108864"),
    ("queue.buffering.max.kbytes", "131072"),
    ("queue.buffering.max.messages", "200000"),
];

/// Why a [`Producer`] or a [`GroupReader`](super::GroupReader) has failed. It quotes no secret and no message.
#[derive(Debug)]
pub enum ProducerError {
    /// Another with its id has taken over, or its transaction has taken too long.
    Fenced,
    /// The brokers work, and refuse this topic, group or message.
    Refused(String),
    /// Anything else.
    Other(String),
}

impl ProducerError {
    pub(super) fn no_topic(topic: &str) -> Self {
        Self::Refused(format!("the brokers have no topic `{topic}`; create it"))
    }
}

type Result<T> = std::result::Result<T, ProducerError>;

/// A group's offset in one partition of a topic.
pub struct GroupOffset {
    /// The number.
    pub offset: u64,
    /// What was committed with it. By default it may have 4,096 bytes.
    pub metadata: String,
}

/// One that a topic has refused.
#[derive(Clone)]
pub struct Message {
    topic: String,
    partition: i32,
    key: Option<Vec<u8>>,
    value: Vec<u8>,
}

impl Message {
    pub(super) fn new((topic, partition): (&str, i32), (key, value): (Option<&[u8]>, &[u8])) -> Self {
        Self { topic: topic.into(), partition, key: key.map(Vec::from), value: value.into() }
    }
}

/// After an error it must be dropped, which aborts its transaction in the background.
pub struct Producer {
    client: ManuallyDrop<Arc<BaseProducer<Overheard>>>,
    variable: String,
    made_at: Instant,
    is_in_transaction: bool,
    /// The transaction's first message for each topic.
    firsts: Vec<Message>,
}

impl Producer {
    /// It does nothing with its transactional `id` before [`Producer::take_over`].
    pub fn new(connection: &str, id: &str) -> Result<Self> {
        let fixed = [
            ("transactional.id", id),
            ("enable.idempotence", "true"),
            ("acks", "all"),
            ("delivery.report.only.error", "true"),
            ("debug", "protocol"),
        ];
        let (variable, made_at) = (variable_of(connection), Instant::now());
        Ok(Self {
            client: ManuallyDrop::new(Arc::new(client(&variable, &TUNING, &fixed)?)),
            variable,
            made_at,
            is_in_transaction: false,
            firsts: Vec::new(),
        })
    }

    /// Fails unless the leader of each of the topic's partitions answers.
    pub fn reach(&self, topic: &str) -> Result<()> {
        let began = Instant::now();
        loop {
            let found = self.client.client().fetch_metadata(Some(topic), PATIENCE / 3).map_err(code_of);
            let reached = found.and_then(|found| {
                self.learn(found.brokers().iter().map(|it| format!("{}:{}", it.host(), it.port())).collect());
                let described = found.topics().first().ok_or(Code::BadMessage)?;
                described.error().map_or(Ok(()), check)?;
                let mut ends = TopicPartitionList::new();
                ends.add_partition_range(topic, 0, described.partitions().len() as i32 - 1);
                ends.set_all_offsets(Offset::End).map_err(code_of)?;
                // SAFETY: both are alive during the call.
                check(unsafe { rd_kafka_offsets_for_times(self.native(), ends.ptr(), PATIENCE.as_millis() as i32 / 3) })
            });
            self.poll()?;
            match reached {
                Ok(()) => return Ok(()),
                // One that is being made is unknown at first.
                Err(Code::UnknownTopicOrPartition | Code::UnknownTopic) if began.elapsed() > PATIENCE / 10 => {
                    return Err(ProducerError::no_topic(topic));
                }
                Err(code) if code == Code::TopicAuthorizationFailed || began.elapsed() > PATIENCE / 2 => {
                    return Err(self.explain(code));
                }
                Err(_) => std::thread::sleep(5 * GLANCE),
            }
        }
    }

    /// Returns once the last transaction with its id has ended, and no earlier producer with that id can commit another.
    pub fn take_over(&self) -> Result<()> {
        self.client.init_transactions(PATIENCE).map_err(|error| self.failure(error))
    }

    /// Begins a transaction.
    pub fn begin(&mut self) -> Result<()> {
        self.is_in_transaction = true;
        self.firsts.clear();
        self.client.begin_transaction().map_err(|error| self.failure(error))
    }

    /// Adds messages to the transaction, each a key and a value.
    pub fn send<'a>(
        &mut self,
        topic: &str,
        messages: impl Iterator<Item = (Option<&'a [u8]>, &'a [u8])>,
    ) -> Result<()> {
        let mut messages = messages.peekable();
        if let Some(&first) = messages.peek().filter(|_| !self.has_sent_to(topic)) {
            self.firsts.push(Message::new((topic, BY_KEY), first));
        }
        self.send_to((topic, BY_KEY), messages)
    }

    /// Whether the transaction has messages for this topic.
    pub fn has_sent_to(&self, topic: &str) -> bool {
        self.firsts.iter().any(|it| it.topic == topic)
    }

    /// Waits until the brokers have all messages.
    pub fn flush(&self) -> Result<()> {
        self.await_queue(0)
    }

    /// After [`ProducerError::Refused`]: a few messages that will meet the same refusal, for as long as that lasts.
    pub fn refused(&self) -> Vec<Message> {
        let refused = std::mem::take(&mut self.client.context().notes().refused);
        // A lack of rights may show before any message has left.
        if refused.is_empty() { self.firsts.clone() } else { refused }
    }

    /// Adds those to the transaction, each for the partition that it was for.
    pub fn send_again(&self, refused: &[Message]) -> Result<()> {
        refused.chunk_by(|one, other| (&one.topic, one.partition) == (&other.topic, other.partition)).try_for_each(
            |alike| {
                self.send_to(
                    (&alike[0].topic, alike[0].partition),
                    alike.iter().map(|it| (it.key.as_deref(), &*it.value)),
                )
            },
        )
    }

    fn send_to<'a>(
        &self,
        (topic, partition): (&str, i32),
        messages: impl Iterator<Item = (Option<&'a [u8]>, &'a [u8])>,
    ) -> Result<()> {
        let (name, given) = (topic, Vec::from_iter(messages));
        // SAFETY: the name is copied, and the handle is dropped before the client.
        let topic = unsafe {
            Owned::new(rd_kafka_topic_new(self.native(), c_string(topic).as_ptr(), null_mut()), rd_kafka_topic_destroy)
        };
        let topic = topic.ok_or_else(|| self.explain(Code::InvalidTopic))?;
        let mut messages = Vec::from_iter(given.iter().map(|&(key, value)| rd_kafka_message_t {
            err: rd_kafka_resp_err_t::RD_KAFKA_RESP_ERR_NO_ERROR,
            rkt: null_mut(),
            partition,
            payload: value.as_ptr().cast_mut().cast(),
            len: value.len(),
            key: key.map_or(null_mut(), |key| key.as_ptr().cast_mut().cast()),
            key_len: key.map_or(0, <[u8]>::len),
            offset: 0,
            _private: null_mut(),
        }));
        let mut rest = &mut messages[..];
        loop {
            // SAFETY: keys and values are only read, and are copied before the call ends.
            unsafe {
                rd_kafka_produce_batch(topic.0, partition, RD_KAFKA_MSG_F_COPY, rest.as_mut_ptr(), rest.len() as i32)
            };
            match rest.iter().enumerate().find_map(|(at, message)| Some((at, check(message.err).err()?))) {
                None => return self.check_complaints(),
                // Then it has taken none of the later ones either.
                Some((at, Code::QueueFull)) => rest = &mut rest[at..],
                Some((at, code)) => {
                    let refused = Message::new((name, partition), given[given.len() - rest.len() + at]);
                    self.client.context().notes().refused.extend(is_refusal(code).then_some(refused));
                    return Err(self.explain(code));
                }
            }
            self.await_queue(self.client.in_flight_count() / 8 * 7)?;
        }
    }

    /// Adds the group's new offsets to the transaction, once the brokers have all its messages. Each is for a topic and a partition.
    /// Gives the broker that has taken them.
    pub fn send_offsets(&self, group: &str, new: &[((&str, usize), GroupOffset)]) -> Result<i32> {
        self.flush()?;
        let (group, mut offsets) = (c_string(group), TopicPartitionList::new());
        for ((topic, partition), new) in new {
            let mut entry = offsets.add_partition(topic, *partition as i32);
            entry.set_metadata(&new.metadata);
            entry.set_offset(Offset::Offset(new.offset as i64)).map_err(|error| self.failure(error))?;
        }
        let (client, (answer, answers)) = (Arc::clone(&self.client), mpsc::channel());
        // SAFETY: the call copies its arguments, and an error is its caller's.
        let send = move || unsafe {
            let (group, limit_ms) = (rd_kafka_consumer_group_metadata_new(group.as_ptr()), PATIENCE.as_millis() as i32);
            let error =
                rd_kafka_send_offsets_to_transaction(client.client().native_ptr(), offsets.ptr(), group, limit_ms);
            rd_kafka_consumer_group_metadata_destroy(group);
            let error = Owned::new(error, rd_kafka_error_destroy);
            _ = answer.send(error.map_or(Ok(()), |error| check(rd_kafka_error_code(error.0))));
        };
        // The call does not keep to its limit while the group has no coordinator.
        _ = std::thread::Builder::new().name("kafka-offset".into()).spawn(send);
        answers.recv_timeout(PATIENCE).unwrap_or(Err(Code::OperationTimedOut)).map_err(|code| self.explain(code))?;
        self.await_queue(0)?;
        let taker = self.client.context().notes().offset_taker.take();
        taker.ok_or_else(|| self.explain(Code::WaitingForCoordinator))
    }

    /// Comes after [`Producer::send_offsets`]. If it fails, the transaction may be committed all the same.
    pub fn commit(&mut self) -> Result<()> {
        self.client.commit_transaction(PATIENCE).map_err(|error| self.failure(error))?;
        self.is_in_transaction = false;
        Ok(())
    }

    /// Whether it may begin another transaction. Most requests do not say which transaction they are for. So one that was sent
    /// again may still arrive, and commit a part of the next, or give it an old offset.
    pub fn is_reusable(&self) -> bool {
        self.await_queue(0).is_ok() && self.client.context().notes().unanswered == 0
    }

    fn learn(&self, brokers: Vec<String>) {
        Detours::of(&self.variable, |detours| detours.learn(brokers, &named_brokers(&self.variable)));
    }

    /// Waits until at most so many messages are unacknowledged.
    fn await_queue(&self, most: i32) -> Result<()> {
        let mut last_change = (self.client.in_flight_count(), Instant::now());
        while last_change.0 > most {
            self.poll()?;
            match self.client.in_flight_count() {
                // Lines of the log are counted too, so only a new low shows that a message has gone.
                count if count < last_change.0 => last_change = (count, Instant::now()),
                _ if last_change.1.elapsed() > LONGEST_SILENCE => return Err(self.explain(Code::OperationTimedOut)),
                _ => {}
            }
        }
        self.check_complaints()
    }

    fn poll(&self) -> Result<()> {
        self.client.poll(POLL_INTERVAL);
        self.check_complaints()
    }

    fn check_complaints(&self) -> Result<()> {
        let failure = self.client.context().notes().failure;
        failure.map_or(Ok(()), |code| Err(self.explain(code)))
    }

    fn native(&self) -> *mut rd_kafka_t {
        self.client.client().native_ptr()
    }

    fn failure(&self, error: KafkaError) -> ProducerError {
        self.explain(if let KafkaError::Transaction(error) = &error { error.code() } else { code_of(error) })
    }

    /// A call often fails only because something else has before.
    fn explain(&self, code: Code) -> ProducerError {
        self.client.poll(GLANCE);
        let fatal = self.client.client().fatal_error().map(|(code, _)| code);
        explain(&self.variable, self.made_at, fatal.or(self.client.context().notes().failure).unwrap_or(code))
    }
}

impl Drop for Producer {
    /// An open transaction holds up the readers of its partitions.
    fn drop(&mut self) {
        // SAFETY: the field is not used again.
        let (client, is_open) = (unsafe { ManuallyDrop::take(&mut self.client) }, self.is_in_transaction);
        let close = move || {
            client.purge(PurgeConfig::default().queue());
            if is_open && client.flush(PATIENCE).is_ok() {
                _ = client.abort_transaction(PATIENCE);
            }
        };
        _ = std::thread::Builder::new().name("kafka-close".into()).spawn(close);
    }
}

/// One with the connection in this variable, which overrides the `tuning` and not what is `fixed`.
pub(super) fn client<T>(variable: &str, tuning: &[(&str, &str)], fixed: &[(&str, &str)]) -> Result<T>
where
    T: FromClientConfigAndContext<Overheard>,
{
    let settings = connection_in(variable).ok_or_else(|| ProducerError::Other(format!("{variable} is not set")))?;
    let owned = |&(key, value): &(&str, &str)| (key.to_owned(), value.to_owned());
    let fixed = fixed.iter().chain(&[("allow.auto.create.topics", "false")]);
    let all = DEFAULTS.iter().chain(tuning).map(owned).chain(properties(settings)).chain(fixed.map(owned));
    let detour = Detours::of(variable, |detours| detours.brokers(Instant::now()));
    let all = all.chain(detour.map(|brokers| ("bootstrap.servers".into(), brokers)));
    let client =
        ClientConfig::from_iter(all).set_log_level(RDKafkaLogLevel::Debug).create_with_context(Overheard::default());
    client.map_err(|error| ProducerError::Other(bad_setting(variable, settings, error)))
}

/// The failure of a client that was `made_at` that time. If other brokers might do better, the next begins at those.
pub(super) fn explain(variable: &str, made_at: Instant, code: Code) -> ProducerError {
    let blame_brokers = |how: &str| blame_brokers(variable, made_at, how);
    let kind = if is_refusal(code) { ProducerError::Refused } else { ProducerError::Other };
    kind(match code {
        Code::Fenced | Code::ProducerFenced | Code::InvalidProducerEpoch => return ProducerError::Fenced,
        Code::Authentication => format!("the brokers refuse the login in {variable}"),
        Code::SSL => format!("TLS has failed; check the certificates that {variable} names"),
        Code::TopicAuthorizationFailed => format!("the user in {variable} needs Write and Read on the topic"),
        Code::GroupAuthorizationFailed => format!("the user in {variable} needs Read on the groups `baton-*`"),
        Code::TransactionalIdAuthorizationFailed => {
            format!("the user in {variable} needs Write on the transactional ids `baton-*`")
        }
        Code::InvalidTransactionTimeout => {
            format!("set transaction.timeout.ms in {variable} to at most the brokers' transaction.max.timeout.ms")
        }
        Code::MessageSizeTooLarge | Code::MessageBatchTooLarge => format!(
            "a message or a batch is too large; raise the topic's max.message.bytes, or lower batch.size in {variable}"
        ),
        Code::InvalidRecord | Code::InvalidDifferentRecord => {
            "the topic refuses a message, as a compacted one does if there is no key".into()
        }
        Code::OperationTimedOut | Code::TimedOutQueue | Code::BrokerTransportFailure | Code::AllBrokersDown => {
            blame_brokers("do not answer")
        }
        other => blame_brokers(&format!("have failed: {other}")),
    })
}

pub(super) fn is_refusal(code: Code) -> bool {
    matches!(
        code,
        Code::TopicAuthorizationFailed | Code::GroupAuthorizationFailed | Code::TransactionalIdAuthorizationFailed
    ) || matches!(
        code,
        Code::MessageSizeTooLarge | Code::MessageBatchTooLarge | Code::InvalidRecord | Code::InvalidDifferentRecord
    ) || matches!(code, Code::InvalidTimestamp | Code::UnsupportedCompressionType | Code::OffsetMetadataTooLarge)
}

pub(super) fn blame_brokers(variable: &str, made_at: Instant, how: &str) -> String {
    Detours::of(variable, |detours| detours.note_failure(made_at, Instant::now()));
    format!("the brokers in {variable} {how}")
}

fn c_string(name: &str) -> CString {
    CString::new(name).expect("names of groups and topics have been checked")
}
