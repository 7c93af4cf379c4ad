//! The end of a version on its way through the [grid](crate::grid), for one edge.
//!
//! On a wide worker group most channels carry little or nothing in a version. Such a channel is *quiet*: it sends
//! nothing itself, and its rows and markers go in the one [`Closing`] that its sender has for each relay. A relay waits
//! for those of all its senders, and gives each of its receivers one [`Merged`].
//!
//! A channel with many rows is *direct* in that version, and sends rows and markers as it would without a grid. So
//! either way a channel's markers take the same path as its rows, and cannot overtake them.
//!
//! A sender may also leave it to the relay to cut a *bundle* of rows by receiver. On an edge that allows that, the way
//! from a relay to a receiver counts as one more channel, so that the receiver waits for it even if all others are direct.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Digest, Rank, Version, align::Violation, frame::Data};

/// From a sender to a relay: a whole version of its channels to that relay's receivers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing<R> {
    /// The version that ends.
    pub version: Version,
    /// The state that its rows were made with.
    pub state: Digest,
    /// The receivers whose channels speak for themselves.
    pub direct: Vec<Rank>,
    /// Each with its receiver, or with none if it is for every quiet channel.
    pub rows: Vec<(Option<Rank>, Data<R>)>,
    /// Rows for any of the relay's receivers, quiet or not.
    pub bundles: Vec<R>,
}

/// A version that all of a relay's senders have closed.
#[derive(Debug, PartialEq, Eq)]
pub struct Complete<R> {
    /// What to send to whom, in the order of their ranks.
    pub merged: Vec<(Rank, Merged<R>)>,
    /// Their rows must be added to those first.
    pub bundles: Vec<R>,
}

/// From a relay to a receiver: `Open`, rows, `Close` and `Checkpoint` of several quiet channels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merged<R> {
    /// The version that ends.
    pub version: Version,
    /// The state that its rows were made with.
    pub state: Digest,
    /// How many channels it stands for.
    pub channels: usize,
    /// All their rows.
    pub rows: Vec<Data<R>>,
}

/// One worker's part in relaying one edge.
#[derive(Debug)]
pub struct Relay<R> {
    senders: usize,
    /// In order.
    receivers: Vec<Rank>,
    has_bundles: bool,
    /// The versions that some sender has closed and some has not: how many have, and what each receiver is to get.
    /// The ledger's bound on unfinished versions bounds it.
    waiting: BTreeMap<Version, (usize, Complete<R>)>,
}

impl<R: Clone> Relay<R> {
    /// Between so many senders, and these receivers in order.
    pub fn new(senders: usize, receivers: Vec<Rank>, has_bundles: bool) -> Self {
        Self { senders, receivers, has_bundles, waiting: BTreeMap::new() }
    }

    /// Takes one sender's part of a version. After the last, gives the whole.
    pub fn accept(&mut self, closing: Closing<R>) -> Result<Option<Complete<R>>, Violation> {
        let Closing { version, state, direct, rows, bundles } = closing;
        let position = |to: Rank| self.receivers.binary_search(&to).map_err(|_| Violation::Astray(version));
        let empty = |&to| (to, Merged { version, state, channels: self.has_bundles.into(), rows: Vec::new() });
        let begin = || (0, Complete { merged: self.receivers.iter().map(empty).collect(), bundles: Vec::new() });
        let (closed, whole) = self.waiting.entry(version).or_insert_with(begin);
        let merged = &mut whole.merged;
        if merged.first().ok_or(Violation::Astray(version))?.1.state != state {
            return Err(Violation::TwoStates(version));
        } else if !self.has_bundles && !bundles.is_empty() {
            return Err(Violation::Astray(version));
        }
        let mut is_quiet = vec![true; merged.len()];
        for to in direct {
            is_quiet[position(to)?] = false;
        }
        let quiet = || (0..is_quiet.len()).filter(|&receiver| is_quiet[receiver]);
        quiet().for_each(|receiver| merged[receiver].1.channels += 1);
        for (to, data) in rows {
            match to.map(position).transpose()? {
                Some(receiver) if is_quiet[receiver] => merged[receiver].1.rows.push(data),
                Some(_) => return Err(Violation::Astray(version)),
                None => quiet().for_each(|receiver| merged[receiver].1.rows.push(data.clone())),
            }
        }
        whole.bundles.extend(bundles);
        *closed += 1;
        if *closed < self.senders {
            return Ok(None);
        }
        // A receiver whose channels were all direct may have finished the version, and must not hear of it again.
        merged.retain(|(_, merged)| merged.channels > 0);
        Ok(self.waiting.remove(&version).map(|(_, whole)| whole))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn closing(version: Version, direct: &[Rank], rows: &[(Option<Rank>, char)]) -> Closing<char> {
        let rows = rows.iter().map(|&(to, rows)| (to, Data { part: 0, bytes: 1, rows })).collect();
        Closing { version, state: Digest(version.into()), direct: direct.into(), rows, bundles: Vec::new() }
    }

    #[test]
    fn each_receiver_gets_one_message_once_every_sender_has_closed() {
        let mut relay = Relay::new(2, vec![1, 4, 7], false);
        assert_eq!(relay.accept(closing(5, &[7], &[(Some(1), 'a')])), Ok(None));
        assert_eq!(relay.accept(closing(6, &[], &[(Some(1), 'x')])), Ok(None));
        let sent = relay.accept(closing(5, &[4, 7], &[(None, 'b')])).unwrap().unwrap().merged;
        let summary = |(to, merged): (_, Merged<_>)| {
            (to, merged.channels, merged.rows.iter().map(|data| data.rows).collect::<String>())
        };
        assert_eq!(Vec::from_iter(sent.into_iter().map(summary)), [(1, 2, "ab".into()), (4, 1, String::new())]);
    }

    #[test]
    fn a_receiver_that_may_get_bundled_rows_always_hears_from_its_relay() {
        let mut relay = Relay::new(1, vec![1], true);
        let complete = relay.accept(Closing { bundles: vec!['a'], ..closing(5, &[1], &[]) }).unwrap().unwrap();
        assert_eq!((complete.merged[0].1.channels, complete.bundles), (1, vec!['a']));
    }

    #[test]
    fn what_no_sender_could_have_sent_is_refused() {
        let mut relay = Relay::new(3, vec![1], false);
        assert_eq!(relay.accept(closing(5, &[2], &[])), Err(Violation::Astray(5)));
        assert_eq!(relay.accept(closing(5, &[1], &[(Some(1), 'a')])), Err(Violation::Astray(5)));
        assert_eq!(relay.accept(Closing { state: Digest(0), ..closing(5, &[], &[]) }), Err(Violation::TwoStates(5)));
    }
}
