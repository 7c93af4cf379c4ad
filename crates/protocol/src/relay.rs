//! The end of a version on its way through the [grid](crate::grid), for one edge.
//!
//! On a wide worker group most channels carry little or nothing in a version. Such a channel is *quiet*: it sends
//! nothing itself, and its rows and markers go in the one [`Closing`] that its sender has for each relay. A relay waits
//! for those of all its senders, and gives each of its receivers one [`Merged`].
//!
//! A channel with many rows is *direct* in that version, and sends rows and markers as it would without a grid. So
//! either way a channel's markers take the same path as its rows, and cannot overtake them.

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
    /// The versions that some sender has closed and some has not: how many have, and what each receiver is to get.
    /// The ledger's bound on unfinished versions bounds it.
    waiting: BTreeMap<Version, (usize, Vec<Merged<R>>)>,
}

impl<R: Clone> Relay<R> {
    /// Between so many senders, and these receivers in order.
    pub fn new(senders: usize, receivers: Vec<Rank>) -> Self {
        Self { senders, receivers, waiting: BTreeMap::new() }
    }

    /// Takes one sender's part of a version. After the last, gives what to send to whom.
    pub fn accept(&mut self, closing: Closing<R>) -> Result<Vec<(Rank, Merged<R>)>, Violation> {
        let Closing { version, state, direct, rows } = closing;
        let position = |to: Rank| self.receivers.binary_search(&to).map_err(|_| Violation::Astray(version));
        let empty = Merged { version, state, channels: 0, rows: Vec::new() };
        let (closed, merged) = self.waiting.entry(version).or_insert_with(|| (0, vec![empty; self.receivers.len()]));
        if merged.first().ok_or(Violation::Astray(version))?.state != state {
            return Err(Violation::TwoStates(version));
        }
        let mut is_quiet = vec![true; merged.len()];
        for to in direct {
            is_quiet[position(to)?] = false;
        }
        let quiet = || (0..is_quiet.len()).filter(|&receiver| is_quiet[receiver]);
        quiet().for_each(|receiver| merged[receiver].channels += 1);
        for (to, data) in rows {
            match to.map(position).transpose()? {
                Some(receiver) if is_quiet[receiver] => merged[receiver].rows.push(data),
                Some(_) => return Err(Violation::Astray(version)),
                None => quiet().for_each(|receiver| merged[receiver].rows.push(data.clone())),
            }
        }
        *closed += 1;
        if *closed < self.senders {
            return Ok(Vec::new());
        }
        let merged = std::mem::take(merged);
        self.waiting.remove(&version);
        // A receiver whose channels were all direct may have finished the version, and must not hear of it again.
        Ok(self.receivers.iter().copied().zip(merged).filter(|(_, merged)| merged.channels > 0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn closing(version: Version, direct: &[Rank], rows: &[(Option<Rank>, char)]) -> Closing<char> {
        let rows = rows.iter().map(|&(to, rows)| (to, Data { part: 0, bytes: 1, rows })).collect();
        Closing { version, state: Digest(version.into()), direct: direct.into(), rows }
    }

    #[test]
    fn each_receiver_gets_one_message_once_every_sender_has_closed() {
        let mut relay = Relay::new(2, vec![1, 4, 7]);
        assert_eq!(relay.accept(closing(5, &[7], &[(Some(1), 'a')])), Ok(vec![]));
        assert_eq!(relay.accept(closing(6, &[], &[(Some(1), 'x')])), Ok(vec![]));
        let sent = relay.accept(closing(5, &[4, 7], &[(None, 'b')])).unwrap();
        let summary = |(to, merged): (_, Merged<_>)| {
            (to, merged.channels, merged.rows.iter().map(|data| data.rows).collect::<String>())
        };
        assert_eq!(Vec::from_iter(sent.into_iter().map(summary)), [(1, 2, "ab".into()), (4, 1, String::new())]);
    }

    #[test]
    fn what_no_sender_could_have_sent_is_refused() {
        let mut relay = Relay::new(3, vec![1]);
        assert_eq!(relay.accept(closing(5, &[2], &[])), Err(Violation::Astray(5)));
        assert_eq!(relay.accept(closing(5, &[1], &[(Some(1), 'a')])), Err(Violation::Astray(5)));
        assert_eq!(relay.accept(Closing { state: Digest(0), ..closing(5, &[], &[]) }), Err(Violation::TwoStates(5)));
    }
}
