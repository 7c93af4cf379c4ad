//! Where a fork goes on in a topic that it has pinned anew.

use std::sync::Arc;

use baton_protocol::cuts::{Slice, TopicCut};
use baton_types::Topic;
use rdkafka::Offset;

use super::{PinnedTopic, connection::Client, continuity::Approach};
use crate::{InputError, error::Result};

/// The parent's last `cut`, moved past the records that have expired. A search by time would pass over those that came late.
/// There is none if the cut is of another topic or timetable, or the brokers have lost records before it. This blocks.
pub fn rest_of_cut(topic: &Topic, pinned: &PinnedTopic, mut cut: TopicCut) -> Result<Option<TopicCut>> {
    if cut.topic_id != pinned.id || cut.until_ms != topic.until_ms(cut.version) {
        return Ok(None);
    }
    let (client, partitions) = (Arc::new(Client::new(topic, &[])?), cut.partitions.len());
    client.partitions_of(&pinned.id)?;
    let (oldest, ends) = (client.edges(partitions, Offset::Beginning)?, client.edges(partitions, Offset::End)?);
    let mut approaches = Vec::new();
    for (partition, slice) in cut.partitions.iter_mut().enumerate() {
        if slice.end > ends[partition] {
            return Ok(None);
        } else if slice.end < oldest[partition] {
            *slice = Slice::empty(oldest[partition], None);
        }
        approaches.push(Approach::new(&client, partition, &slice.next())?);
    }
    match approaches.into_iter().try_for_each(|approach| approach.finish(&pinned.id).map(drop)) {
        Err(InputError::Changed { .. }) => Ok(None),
        checked => checked.map(|()| Some(cut)),
    }
}
