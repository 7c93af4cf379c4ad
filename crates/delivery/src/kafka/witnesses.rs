//! Ties a run's mark to its rows. The brokers keep the two in different partitions, of which either may go back alone.
//!
//! So a transaction also commits where each partition of its topics has ended, as the metadata of the group's offset in that
//! partition. A mark counts only while the partitions have all up to there.

use std::{collections::BTreeMap, sync::Arc};

use baton_connectors::{End, GroupOffset, GroupReader, ProducerError, TopicEnds};
use baton_protocol::delivery::{Delivery, operators_name};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{IDLE_TIME, marks::Mark};

/// No more clients are kept.
const MOST_TOPICS: usize = 16;

/// By topic and partition.
pub type Ends = BTreeMap<(String, usize), End>;

/// Those of one connection.
pub struct Witnesses {
    /// The operator's name for it.
    connection: String,
    /// By topic, each with when it was made.
    clients: Mutex<BTreeMap<String, (Instant, Arc<TopicEnds>)>>,
}

/// Each once, beginning with that of the mark.
pub fn topics_of<'a>(sinks: impl IntoIterator<Item = &'a Delivery>) -> Vec<String> {
    let mut topics = Vec::new();
    for sink in sinks {
        if !topics.contains(&sink.table) {
            topics.push(sink.table.clone());
        }
    }
    topics
}

/// Those that were committed with the `mark`, or since.
pub fn committed_ends(reader: &GroupReader, topics: &[String], mark: &Mark) -> Result<Ends, ProducerError> {
    let places = topics.iter().zip(&mark.partitions).flat_map(|(topic, &count)| (0..count).map(|at| (&**topic, at)));
    let others = Vec::from_iter(places.filter(|&place| place != (&topics[0], 0)));
    let found = reader.offsets(&others)?.into_iter().map(|it| serde_json::from_str(&it?.metadata).ok());
    let all = others.into_iter().zip(found).chain([((&*topics[0], 0), mark.end.clone())]);
    Ok(all.filter_map(|((topic, partition), end)| Some(((topic.into(), partition), end?))).collect())
}

/// The group's offsets that hold the `mark` and these `ends`.
pub fn offsets<'a>(topics: &'a [String], mark: &Mark, ends: &'a Ends) -> Vec<((&'a str, usize), GroupOffset)> {
    let others = ends.iter().map(|((topic, partition), end)| {
        let metadata = serde_json::to_string(end).expect("it is plain data");
        ((&**topic, *partition), GroupOffset { offset: end.offset as u64, metadata })
    });
    let own = (&*topics[0], 0);
    others.filter(|(place, _)| *place != own).chain([(own, mark.to_offset())]).collect()
}

impl Witnesses {
    pub fn new(connection: &str) -> Arc<Self> {
        Arc::new(Self { connection: operators_name(connection).into(), clients: Mutex::default() })
    }

    /// Where these topics end now. It blocks.
    pub fn read<'a>(self: &Arc<Self>, topics: impl IntoIterator<Item = &'a String>) -> Result<Ends, ProducerError> {
        let mut ends = Ends::new();
        for topic in topics {
            let found = self.ask(topic, TopicEnds::read)?.into_iter().enumerate();
            ends.extend(found.map(|(partition, end)| ((topic.clone(), partition), end)));
        }
        Ok(ends)
    }

    /// Fails if the partitions, as they end `now`, have lost any of what the `group` has `committed`. It blocks.
    pub fn vouch(
        self: &Arc<Self>,
        (group, first_topic): (&str, &str),
        committed: &Ends,
        now: &Ends,
    ) -> Result<(), ProducerError> {
        for (place @ (topic, partition), before) in committed {
            let Some(now) = now.get(place) else { continue };
            if self.ask(topic, |client| client.has_lost(*partition, before, now))? {
                return Err(ProducerError::Refused(format!(
                    "partition {partition} of `{topic}` has lost messages below offset {}, so versions that the run's mark counts may \
                     be missing. Set the offset of the group {group} in {first_topic}:0, without metadata, to the last version that \
                     must not come again",
                    before.offset
                )));
            }
        }
        Ok(())
    }

    fn ask<T>(
        self: &Arc<Self>,
        topic: &str,
        question: impl FnOnce(&TopicEnds) -> Result<T, ProducerError>,
    ) -> Result<T, ProducerError> {
        question(&*self.client(topic)?).inspect_err(|_| _ = self.clients.lock().remove(topic))
    }

    fn client(self: &Arc<Self>, topic: &str) -> Result<Arc<TopicEnds>, ProducerError> {
        let (mut clients, witnesses) = (self.clients.lock(), self.clone());
        if let Some((_, client)) = clients.get(topic) {
            return Ok(client.clone());
        }
        let client = Arc::new(TopicEnds::new(&self.connection, topic)?);
        if clients.len() < MOST_TOPICS {
            clients.insert(topic.into(), (Instant::now(), client.clone()));
            tokio::spawn(async move {
                sleep(IDLE_TIME).await;
                witnesses.clients.lock().retain(|_, (made_at, _)| made_at.elapsed() < IDLE_TIME);
            });
        }
        Ok(client)
    }
}
