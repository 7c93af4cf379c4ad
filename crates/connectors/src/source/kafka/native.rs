//! What librdkafka has and `rdkafka` does not wrap: a topic's id, and reading a partition outside of any consumer group.
//!
//! The wrapped consumer needs a group, and does not say at which offset it has met a partition's end. Only that tells a reader
//! that all which is left has been aborted.

use std::{
    collections::{BTreeSet, HashMap},
    ffi::{CStr, CString, c_char, c_void},
    ptr::{null, null_mut},
    sync::Arc,
    time::{Duration, Instant},
};

use baton_sandbox::Supervisor;
use rdkafka::{
    TopicPartitionList,
    bindings::*,
    consumer::{BaseConsumer, Consumer},
    error::{KafkaError, RDKafkaErrorCode as Code},
};

use super::{connection::Client, listener::Listener, retries::is_passing, silence::Silence};

/// A wait ends so often, to see whether it is still wanted.
pub(super) const GLANCE: Duration = Duration::from_millis(20);

/// Something that the library has made, with the function that frees it. It is never null.
pub(super) struct Owned<T>(pub *mut T, unsafe extern "C" fn(*mut T));

// SAFETY: all of librdkafka's objects may be used and freed on any thread.
unsafe impl<T> Send for Owned<T> {}
// SAFETY: the library locks a topic for each call.
unsafe impl Sync for Owned<rd_kafka_topic_t> {}

impl<T> Owned<T> {
    /// # Safety
    /// `free` must be the function for `pointer`, which no one else may free.
    pub unsafe fn new(pointer: *mut T, free: unsafe extern "C" fn(*mut T)) -> Option<Self> {
        if pointer.is_null() { None } else { Some(Self(pointer, free)) }
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: see `new`.
        unsafe { self.1(self.0) }
    }
}

/// A topic as one broker knows it.
pub(super) struct Description {
    /// Unless the library has chosen it.
    pub broker: Option<i32>,
    pub id: String,
    pub partitions: usize,
    /// The brokers that lead one of them, or could be elected to.
    pub in_sync: BTreeSet<i32>,
}

/// A topic, and the client that must outlive it.
pub(super) struct Handle {
    topic: Owned<rd_kafka_topic_t>,
    name: CString,
    pub consumer: BaseConsumer<Listener>,
}

impl Handle {
    pub fn new(consumer: BaseConsumer<Listener>, name: &str) -> Result<Self, KafkaError> {
        let (name, client) = (CString::new(name)?, consumer.client().native_ptr());
        // SAFETY: the name is copied, and the field `topic` is dropped before the client.
        let topic =
            unsafe { Owned::new(rd_kafka_topic_new(client, name.as_ptr(), null_mut()), rd_kafka_topic_destroy) };
        Ok(Self { topic: topic.ok_or(KafkaError::Global(Code::InvalidTopic))?, name, consumer })
    }

    /// Begins by asking any broker.
    pub fn inquire(&self) -> Result<Inquiry<'_>, Code> {
        let mut inquiry = Inquiry { handle: self, queue: self.queue()?, asked: Vec::new(), answers: 0 };
        inquiry.send(None).map(|()| inquiry)
    }

    /// The ids of all that are up.
    pub fn brokers(&self, limit: Duration) -> Result<Vec<i32>, Code> {
        let metadata = self.consumer.fetch_metadata(self.name.to_str().ok(), limit).map_err(code_of)?;
        Ok(metadata.brokers().iter().map(|it| it.id()).collect())
    }

    /// The topic's configuration.
    pub fn settings(&self, limit: Duration) -> Result<HashMap<String, String>, Code> {
        let (queue, kind) = (self.queue()?, rd_kafka_ResourceType_t::RD_KAFKA_RESOURCE_TOPIC);
        // SAFETY: the request copies its arguments. All that is read belongs to `event`, which lives to the end of the block.
        unsafe {
            let mut resource = rd_kafka_ConfigResource_new(kind, self.name.as_ptr());
            rd_kafka_DescribeConfigs(self.consumer.client().native_ptr(), &mut resource, 1, null(), queue.0);
            rd_kafka_ConfigResource_destroy(resource);
            let event = self.answer(&queue, limit)?;
            let result = rd_kafka_event_DescribeConfigs_result(event.0);
            let topic = *list(rd_kafka_DescribeConfigs_result_resources, result).first().ok_or(Code::BadMessage)?;
            check(rd_kafka_ConfigResource_error(topic))?;
            let entries = list(rd_kafka_ConfigResource_configs, topic).into_iter();
            Ok(entries.map(|it| (text(rd_kafka_ConfigEntry_name(it)), text(rd_kafka_ConfigEntry_value(it)))).collect())
        }
    }

    /// The greatest timestamp in a partition's log, if that has any.
    pub fn newest_ms(&self, partition: usize, limit: Duration) -> Result<Option<i64>, Code> {
        let queue = self.queue()?;
        self.list_offset(&queue, partition, rd_kafka_OffsetSpec_t::RD_KAFKA_OFFSET_SPEC_MAX_TIMESTAMP);
        listed_offset(&self.answer(&queue, limit)?).map(|(_, time_ms)| Some(time_ms).filter(|time_ms| *time_ms >= 0))
    }

    /// Asks the partition's leader, with no regard to transactions.
    fn list_offset(&self, queue: &Owned<rd_kafka_queue_t>, partition: usize, which: rd_kafka_OffsetSpec_t) {
        let asked = TopicPartitionList::new();
        // SAFETY: the request copies its arguments. The new entry belongs to `asked`.
        unsafe {
            (*rd_kafka_topic_partition_list_add(asked.ptr(), self.name.as_ptr(), partition as i32)).offset =
                which as i64;
            rd_kafka_ListOffsets(self.consumer.client().native_ptr(), asked.ptr(), null(), queue.0);
        }
    }

    /// Those of a request to this broker, or to any.
    fn options(&self, broker: Option<i32>) -> Result<Owned<rd_kafka_AdminOptions_t>, Code> {
        let (client, kind) = (self.consumer.client().native_ptr(), rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_ANY);
        // SAFETY: the client is alive, and the options are their maker's.
        unsafe {
            let options =
                Owned::new(rd_kafka_AdminOptions_new(client, kind), rd_kafka_AdminOptions_destroy).ok_or(Code::Fail)?;
            broker.map_or(Ok(()), |it| check(rd_kafka_AdminOptions_set_broker(options.0, it, null_mut(), 0)))?;
            Ok(options)
        }
    }

    fn queue(&self) -> Result<Owned<rd_kafka_queue_t>, Code> {
        // SAFETY: the client is alive, and each caller drops the queue before it.
        unsafe { Owned::new(rd_kafka_queue_new(self.consumer.client().native_ptr()), rd_kafka_queue_destroy) }
            .ok_or(Code::Fail)
    }

    /// The library would try a refused login again until the time is up.
    fn answer(&self, queue: &Owned<rd_kafka_queue_t>, limit: Duration) -> Result<Owned<rd_kafka_event_t>, Code> {
        let began = Instant::now();
        while began.elapsed() < limit {
            // SAFETY: the queue is alive, and an event is its taker's.
            unsafe {
                let event = rd_kafka_queue_poll(queue.0, GLANCE.as_millis() as i32);
                if let Some(event) = Owned::new(event, rd_kafka_event_destroy) {
                    let error = check(rd_kafka_event_error(event.0));
                    return error.map(|()| self.consumer.context().note_answer()).map(|()| event);
                }
            }
            while let Some(Err(error)) = self.consumer.poll(Duration::ZERO) {
                if let Some(refusal @ (Code::Authentication | Code::SSL)) = error.rdkafka_error_code() {
                    return Err(refusal);
                }
            }
            if self.consumer.context().is_hung_up_on() {
                return Err(Code::InvalidConfig);
            }
            Supervisor::checkpoint();
        }
        Err(Code::OperationTimedOut)
    }
}

/// Has brokers describe a topic, side by side.
pub(super) struct Inquiry<'a> {
    handle: &'a Handle,
    queue: Owned<rd_kafka_queue_t>,
    asked: Vec<Option<i32>>,
    answers: usize,
}

impl Inquiry<'_> {
    /// None is asked twice.
    pub fn ask(&mut self, brokers: impl IntoIterator<Item = i32>) -> Result<(), Code> {
        brokers.into_iter().map(Some).try_for_each(|it| if self.asked.contains(&it) { Ok(()) } else { self.send(it) })
    }

    fn send(&mut self, broker: Option<i32>) -> Result<(), Code> {
        let (options, mut name) = (self.handle.options(broker)?, self.handle.name.as_ptr());
        // SAFETY: the request copies its arguments. Its opaque pointer is only a number.
        unsafe {
            rd_kafka_AdminOptions_set_opaque(options.0, std::ptr::without_provenance_mut(self.asked.len()));
            let topics = rd_kafka_TopicCollection_of_topic_names(&mut name, 1);
            rd_kafka_DescribeTopics(self.handle.consumer.client().native_ptr(), topics, options.0, self.queue.0);
            rd_kafka_TopicCollection_destroy(topics);
        }
        self.asked.push(broker);
        Ok(())
    }

    /// There is one outcome for each question, in the order in which they come.
    pub fn next(&mut self, limit: Duration) -> Option<Result<Description, Code>> {
        (self.answers < self.asked.len()).then(|| {
            self.answers += 1;
            let event = self.handle.answer(&self.queue, limit)?;
            // SAFETY: all that is read belongs to `event`.
            unsafe {
                let result = rd_kafka_event_DescribeTopics_result(event.0);
                let topic = *list(rd_kafka_DescribeTopics_result_topics, result).first().ok_or(Code::BadMessage)?;
                check(rd_kafka_error_code(rd_kafka_TopicDescription_error(topic)))?;
                let id = text(rd_kafka_Uuid_base64str(rd_kafka_TopicDescription_topic_id(topic)));
                let partitions = list(rd_kafka_TopicDescription_partitions, topic);
                let in_sync = partitions.iter().flat_map(|&it| list(rd_kafka_TopicPartitionInfo_isr, it));
                Ok(Description {
                    broker: self.asked[rd_kafka_event_opaque(event.0).addr()],
                    id: id.replace('+', "-").replace('/', "_"),
                    partitions: partitions.len(),
                    in_sync: in_sync.map(|it| rd_kafka_Node_id(it)).collect(),
                })
            }
        })
    }
}

/// Asks where a partition ends, and waits for no answer.
pub(super) struct Probe {
    queue: Owned<rd_kafka_queue_t>,
    partition: usize,
    client: Arc<Client>,
}

impl Probe {
    pub fn new(client: &Arc<Client>, partition: usize) -> Result<Self, Code> {
        Ok(Self { queue: client.handle.queue()?, partition, client: client.clone() })
    }

    /// A frozen leader closes no connection. So the others are asked about the topic too, from which the library learns who has
    /// replaced it.
    pub fn ask(&self) -> Result<(), Code> {
        let Client { handle, canvass, .. } = &*self.client;
        handle.list_offset(&self.queue, self.partition, rd_kafka_OffsetSpec_t::RD_KAFKA_OFFSET_SPEC_LATEST);
        handle.inquire()?.ask(canvass.last_heard())
    }

    /// Among the answers that have come since the last call.
    pub fn greatest_end(&self) -> Option<i64> {
        // SAFETY: the queue is alive, and an event is its taker's.
        let answers =
            std::iter::from_fn(|| unsafe { Owned::new(rd_kafka_queue_poll(self.queue.0, 0), rd_kafka_event_destroy) });
        answers.filter_map(|event| listed_offset(&event).ok()).map(|(offset, _)| offset).max()
    }
}

/// The offset and the timestamp in an answer to [`Handle::list_offset`].
fn listed_offset(event: &Owned<rd_kafka_event_t>) -> Result<(i64, i64), Code> {
    // SAFETY: all that is read belongs to `event`.
    unsafe {
        check(rd_kafka_event_error(event.0))?;
        let result = rd_kafka_event_ListOffsets_result(event.0);
        let found = *list(rd_kafka_ListOffsets_result_infos, result).first().ok_or(Code::BadMessage)?;
        let place = &*rd_kafka_ListOffsetsResultInfo_topic_partition(found);
        check(place.err).map(|()| (place.offset, rd_kafka_ListOffsetsResultInfo_timestamp(found)))
    }
}

/// The committed records of one partition, in order. A client can have only one for a partition at a time.
pub(super) struct Cursor {
    next: Option<Owned<rd_kafka_message_t>>,
    queue: Owned<rd_kafka_queue_t>,
    partition: i32,
    /// All records before this offset have been passed.
    pub position: i64,
    client: Arc<Client>,
}

pub(super) struct Record<'a> {
    pub offset: i64,
    /// It is -1 if there is none.
    pub timestamp_ms: i64,
    pub value: Option<&'a [u8]>,
}

impl Cursor {
    pub fn open(client: &Arc<Client>, partition: usize, position: i64) -> Result<Self, Code> {
        let (queue, partition) = (client.handle.queue()?, partition as i32);
        // SAFETY: the topic and the queue live until `drop` has stopped the fetching.
        match unsafe { rd_kafka_consume_start_queue(client.handle.topic.0, partition, position, queue.0) } {
            0 => Ok(Self { next: None, queue, partition, position, client: client.clone() }),
            _ => Err(Code::InvalidArgument),
        }
    }

    /// Goes to an offset that the partition had reached in this leader's `epoch`. If it has gone back since, `peek` fails.
    pub fn seek(&mut self, offset: i64, epoch: i32, limit: Duration) -> Result<(), Code> {
        let (Handle { name, consumer, .. }, asked) = (&self.client.handle, TopicPartitionList::new());
        (self.next, self.position) = (None, offset);
        // SAFETY: the new entry belongs to `asked`, and an error is its caller's.
        unsafe {
            let entry = rd_kafka_topic_partition_list_add(asked.ptr(), name.as_ptr(), self.partition);
            (*entry).offset = offset;
            rd_kafka_topic_partition_set_leader_epoch(entry, epoch);
            let error = rd_kafka_seek_partitions(consumer.client().native_ptr(), asked.ptr(), limit.as_millis() as i32);
            let error = Owned::new(error, rd_kafka_error_destroy);
            error.map_or(Ok(()), |error| check(rd_kafka_error_code(error.0))).and(check((*entry).err))
        }
    }

    /// The next record, unless the `wait` or the partition ends first.
    pub fn peek(&mut self, wait: Duration) -> Result<Option<Record<'_>>, Code> {
        // SAFETY: a message is its taker's. It and its value stay until `next` is replaced, which the borrow forbids.
        unsafe {
            let take =
                || Owned::new(rd_kafka_consume_queue(self.queue.0, wait.as_millis() as i32), rd_kafka_message_destroy);
            let Some(owned) = self.next.take().or_else(take) else { return Ok(None) };
            let message = &*owned.0;
            if message.err == rd_kafka_resp_err_t::RD_KAFKA_RESP_ERR__PARTITION_EOF {
                self.position = self.position.max(message.offset);
                return Ok(None);
            }
            match check(message.err) {
                // The library fetches the same offset again.
                Err(code) if is_passing(code) => return Ok(None),
                checked => checked?,
            }
            (self.position, self.next) = (message.offset, Some(owned));
            let value =
                (!message.payload.is_null()).then(|| std::slice::from_raw_parts(message.payload.cast(), message.len));
            Ok(Some(Record {
                offset: message.offset,
                timestamp_ms: rd_kafka_message_timestamp(message, null_mut()),
                value,
            }))
        }
    }

    /// Waits for the next record, if there is one before `end`. The brokers must have all offsets up to there.
    pub fn peek_before(&mut self, end: i64) -> Result<Option<Record<'_>>, Code> {
        if self.position < end && self.peek(GLANCE)?.is_none() {
            let mut silence = Silence::new(&self.client, self.partition as usize)?;
            while self.position < end && self.peek(GLANCE)?.is_none() {
                silence.check(self.position, end)?;
            }
        }
        if self.position < end { self.peek(Duration::ZERO) } else { Ok(None) }
    }

    /// Passes the record that `peek` has given.
    pub fn advance(&mut self) {
        self.position += i64::from(self.next.take().is_some());
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        // SAFETY: `open` has started this partition. This waits for one of the library's threads, and not for a broker.
        unsafe { rd_kafka_consume_stop(self.client.handle.topic.0, self.partition) };
    }
}

/// All offsets that a partition's log has, even those of the markers that end transactions. The library passes on no
/// marker, but each moves its position, and the client's settings make it take one step at a time.
pub(super) struct Offsets {
    partition: i32,
    /// The one after the last that has been met.
    pub position: i64,
    client: Arc<Client>,
}

impl Offsets {
    pub fn open(client: &Arc<Client>, partition: usize, position: i64) -> Result<Self, Code> {
        let partition = partition as i32;
        // SAFETY: the topic lives until `drop` has stopped the fetching.
        match unsafe { rd_kafka_consume_start(client.handle.topic.0, partition, position) } {
            0 => Ok(Self { partition, position, client: client.clone() }),
            _ => Err(Code::InvalidArgument),
        }
    }

    /// The next, unless the `wait` ends first.
    pub fn next(&mut self, wait: Duration) -> Result<Option<i64>, Code> {
        type Met = Option<Result<i64, Code>>;
        unsafe extern "C" fn note(message: *mut rd_kafka_message_t, met: *mut c_void) {
            // SAFETY: both are alive during the call below.
            unsafe { *met.cast::<Met>() = Some(check((*message).err).map(|()| (*message).offset)) }
        }
        let (Handle { topic, name, consumer }, mut met) = (&self.client.handle, Met::None);
        // SAFETY: `note` is called on this thread, before the call ends. The new entry belongs to `asked`.
        let offset = unsafe {
            rd_kafka_consume_callback(
                topic.0,
                self.partition,
                wait.as_millis() as i32,
                Some(note),
                (&raw mut met).cast(),
            );
            match met {
                Some(Err(code)) if code == Code::PartitionEOF || is_passing(code) => return Ok(None),
                Some(met) => met?,
                None => {
                    let asked = TopicPartitionList::new();
                    let entry = rd_kafka_topic_partition_list_add(asked.ptr(), name.as_ptr(), self.partition);
                    check(rd_kafka_position(consumer.client().native_ptr(), asked.ptr()))?;
                    (*entry).offset - 1
                }
            }
        };
        let is_new = offset >= self.position;
        self.position = self.position.max(offset + 1);
        Ok(is_new.then_some(offset))
    }
}

impl Drop for Offsets {
    fn drop(&mut self) {
        // SAFETY: as for a `Cursor`.
        unsafe { rd_kafka_consume_stop(self.client.handle.topic.0, self.partition) };
    }
}

pub(super) fn code_of(error: KafkaError) -> Code {
    error.rdkafka_error_code().unwrap_or(Code::Fail)
}

pub(super) fn check(error: rd_kafka_resp_err_t) -> Result<(), Code> {
    if error == rd_kafka_resp_err_t::RD_KAFKA_RESP_ERR_NO_ERROR { Ok(()) } else { Err(error.into()) }
}

/// # Safety
/// `owner` must be null or alive, and `items` must give an array of its own with the length.
pub(super) unsafe fn list<O, T: Copy>(
    items: unsafe extern "C" fn(*const O, *mut usize) -> *mut T,
    owner: *const O,
) -> Vec<T> {
    let mut count = 0;
    // SAFETY: see above.
    unsafe {
        let first = if owner.is_null() { null_mut() } else { items(owner, &mut count) };
        (0..count).map(|index| *first.add(index)).collect()
    }
}

/// # Safety
/// `pointer` must be null or a C string.
unsafe fn text(pointer: *const c_char) -> String {
    // SAFETY: see above.
    if pointer.is_null() { String::new() } else { unsafe { CStr::from_ptr(pointer) }.to_string_lossy().into() }
}
