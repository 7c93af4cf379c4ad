//! Where a fork goes on in a topic that it has pinned anew.

use std::sync::Arc;

use baton_protocol::{
    Version,
    cuts::{Slice, TopicCut},
};
use baton_types::{Topic, TopicStart};
use rdkafka::Offset;

use super::{PinnedTopic, connection::Client, continuity::Approach, now_ms, start::resolve};
use crate::{InputError, error::Result};

/// The cut after which the `input` of a fork at this `version` goes on. That is its parent's, if it can be, as a search by time
/// would pass over the records that came late. This blocks.
pub fn resume(
    (input, topic): (String, &Topic),
    pinned: &PinnedTopic,
    version: Version,
    parents: Option<TopicCut>,
) -> Result<TopicCut> {
    let (topic_id, until_ms) = (pinned.id.clone(), pinned.timetable.until_ms(version));
    let inquirer = Client::inquirer(topic)?;
    let partitions = inquirer.partitions_of(&topic_id)?;
    if let Some(cut) = parents.filter(|cut| (&cut.topic_id, cut.until_ms) == (&topic_id, until_ms))
        && let Some(rest) = rest_of_cut(topic, &inquirer, cut)?
    {
        return Ok(rest);
    }
    let partitions = resolve(topic, &TopicStart::Time(until_ms), &inquirer, (&topic_id, partitions))?.slices;
    Ok(TopicCut { input, version, topic_id, until_ms, at_ms: now_ms(), partitions })
}

/// The `cut`, moved past the records that have expired. There is none if the brokers have lost records before its end.
fn rest_of_cut(topic: &Topic, inquirer: &Client, mut cut: TopicCut) -> Result<Option<TopicCut>> {
    let (client, partitions) = (Arc::new(Client::new(topic, &[])?), cut.partitions.len());
    let (oldest, ends) = (inquirer.edges(partitions, Offset::Beginning)?, inquirer.edges(partitions, Offset::End)?);
    let mut approaches = Vec::new();
    for (partition, slice) in cut.partitions.iter_mut().enumerate() {
        if slice.end > ends[partition] {
            return Ok(None);
        } else if slice.end < oldest[partition] {
            *slice = Slice::empty(oldest[partition], None);
        }
        approaches.push(Approach::new(&client, partition, &slice.next())?);
    }
    match approaches.into_iter().try_for_each(|approach| approach.finish(&cut.topic_id).map(drop)) {
        Err(InputError::Changed { .. }) => Ok(None),
        checked => checked.map(|()| Some(cut)),
    }
}
