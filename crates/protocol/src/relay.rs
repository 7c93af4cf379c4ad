//! The end of a version on its way through the [grid](crate::grid), for one edge.
//!
//! On a wide worker group most channels carry little or nothing in a version. Such a channel is *quiet*: it sends
//! nothing itself, and its rows and markers go in the one [`Closing`] that its sender has for each relay. A relay waits
//! for those of all its senders, and joins them. It then gives each of its receivers one [`Merged`]; or, if the
//! [way](crate::grid::Way) has a second relay, each of those one `Closing`.
//!
//! A channel with many rows is *direct* in that version, and sends rows and markers as it would without a grid. So
//! either way a channel's markers take the same path as its rows, and cannot overtake them.
//!
//! A sender may also leave it to the relays to cut a *bundle* of rows by receiver. On an edge that allows that, its
//! bundles count as a second channel to each receiver, so that one waits for them even if the first is direct.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};

use crate::{Digest, Rank, Version, align::Violation, frame::Data};

/// To a relay: a whole version of some senders' channels to that relay's receivers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing<R> {
    /// The version that ends.
    pub version: Version,
    /// The state that its rows were made with.
    pub state: Digest,
    /// How many columns of the grid relay the edge in this version.
    pub columns: usize,
    /// Whether it comes from the first of two relays.
    pub is_relayed: bool,
    /// How many senders it speaks for.
    pub senders: usize,
    /// All that those have sent down the edge in this version, by any way.
    pub sent_bytes: usize,
    /// The receiver of each channel that speaks for itself.
    pub direct: Vec<Rank>,
    /// Each with its receiver.
    pub rows: Vec<(Rank, Data<R>)>,
    /// Rows for all of the receivers, or bundles.
    pub shared: Vec<R>,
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
    /// The mean of [`Closing::sent_bytes`] for one of their senders.
    pub sent_bytes: usize,
    /// All their rows.
    pub rows: Vec<Data<R>>,
}

impl<R> Closing<R> {
    /// Cuts it into one for each worker that is the `next` on the way to some of the `receivers`. The shared rows are left
    /// to the caller.
    pub fn cut(self, receivers: &[Rank], next: impl Fn(Rank) -> Rank) -> Result<BTreeMap<Rank, Self>, Violation> {
        let mut pieces = BTreeMap::new();
        for &to in receivers {
            let empty = || Self { direct: Vec::new(), rows: Vec::new(), shared: Vec::new(), ..self };
            pieces.entry(next(to)).or_insert_with(empty);
        }
        let next = |to| receivers.binary_search(&to).map(|_| next(to)).map_err(|_| Violation::Astray(self.version));
        for to in self.direct {
            pieces.entry(next(to)?).and_modify(|piece| piece.direct.push(to));
        }
        for rows in self.rows {
            pieces.entry(next(rows.0)?).and_modify(|piece| piece.rows.push(rows));
        }
        Ok(pieces)
    }

    /// What its one receiver is told. One whose channels were all direct may have finished the version, and must not
    /// hear of it again.
    pub fn merged(self, has_bundles: bool) -> Option<Merged<R>> {
        let Self { version, state, senders, sent_bytes, direct, rows, .. } = self;
        let channels = senders.saturating_sub(direct.len()) + if has_bundles { senders } else { 0 };
        let rows = rows.into_iter().map(|(_, data)| data).collect();
        (channels > 0).then(|| Merged { version, state, channels, sent_bytes: sent_bytes / senders, rows })
    }
}

/// One worker's part in relaying one edge.
#[derive(Debug)]
pub struct Relay<R> {
    senders_in_row: usize,
    senders: usize,
    /// What some sender has closed and some has not, by version and by [`Closing::is_relayed`]. The ledger's bound on
    /// unfinished versions bounds it.
    waiting: BTreeMap<(Version, bool), Closing<R>>,
}

impl<R> Relay<R> {
    /// For an edge with so many senders in this worker's row, and in all.
    pub fn new(senders_in_row: usize, senders: usize) -> Self {
        Self { senders_in_row, senders, waiting: BTreeMap::new() }
    }

    /// Takes some senders' part of a version. After the last, gives the whole.
    pub fn accept(&mut self, mut closing: Closing<R>) -> Result<Option<Closing<R>>, Violation> {
        let key @ (version, is_relayed) = (closing.version, closing.is_relayed);
        if closing.senders == 1 && closing.rows.iter().any(|(to, _)| closing.direct.contains(to)) {
            return Err(Violation::Astray(version));
        }
        let whole = match self.waiting.entry(key) {
            Entry::Vacant(entry) => entry.insert(closing),
            Entry::Occupied(entry) if entry.get().state != closing.state => return Err(Violation::TwoStates(version)),
            Entry::Occupied(entry) if entry.get().columns != closing.columns => return Err(Violation::Astray(version)),
            Entry::Occupied(entry) => {
                let whole = entry.into_mut();
                whole.senders += closing.senders;
                whole.sent_bytes += closing.sent_bytes;
                whole.direct.append(&mut closing.direct);
                whole.rows.append(&mut closing.rows);
                whole.shared.append(&mut closing.shared);
                whole
            }
        };
        let expected = if is_relayed { self.senders } else { self.senders_in_row };
        match expected.checked_sub(whole.senders).ok_or(Violation::Astray(version))? {
            0 => Ok(self.waiting.remove(&key)),
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn closing(version: Version, direct: &[Rank], rows: &[(Rank, char)]) -> Closing<char> {
        Closing {
            version,
            state: Digest(version.into()),
            columns: 1,
            is_relayed: false,
            senders: 1,
            sent_bytes: 0,
            direct: direct.into(),
            rows: rows.iter().map(|&(to, rows)| (to, Data { part: 0, bytes: 1, rows })).collect(),
            shared: Vec::new(),
        }
    }

    #[test]
    fn each_receiver_gets_one_message_once_every_sender_has_closed() {
        let mut relay = Relay::new(2, 6);
        assert_eq!(relay.accept(closing(5, &[7], &[(1, 'a')])), Ok(None));
        assert_eq!(relay.accept(closing(6, &[], &[(1, 'x')])), Ok(None));
        assert_eq!(relay.accept(Closing { is_relayed: true, senders: 2, ..closing(5, &[], &[(1, 'y')]) }), Ok(None));
        let whole = relay.accept(closing(5, &[4, 7], &[(1, 'b')])).unwrap().unwrap();
        let summary = |(to, piece): (_, Closing<_>)| {
            let merged = piece.merged(false)?;
            Some((to, merged.channels, merged.rows.iter().map(|data| data.rows).collect::<String>()))
        };
        let sent = whole.cut(&[1, 4, 7], |to| to).unwrap().into_iter().filter_map(summary);
        assert_eq!(Vec::from_iter(sent), [(1, 2, "ab".into()), (4, 1, String::new())]);
    }

    #[test]
    fn a_receiver_that_may_get_bundled_rows_always_hears_from_its_relay() {
        assert_eq!(closing(5, &[1], &[]).merged(true).unwrap().channels, 1);
    }

    #[test]
    fn what_no_sender_could_have_sent_is_refused() {
        assert_eq!(closing(5, &[2], &[]).cut(&[1], |to| to), Err(Violation::Astray(5)));
        assert_eq!(closing(5, &[], &[(2, 'a')]).cut(&[1], |to| to), Err(Violation::Astray(5)));
        let mut relay = Relay::new(3, 3);
        assert_eq!(relay.accept(closing(5, &[1], &[(1, 'a')])), Err(Violation::Astray(5)));
        assert_eq!(relay.accept(closing(5, &[], &[])), Ok(None));
        assert_eq!(relay.accept(Closing { state: Digest(0), ..closing(5, &[], &[]) }), Err(Violation::TwoStates(5)));
        assert_eq!(relay.accept(Closing { columns: 2, ..closing(5, &[], &[]) }), Err(Violation::Astray(5)));
        assert_eq!(relay.accept(Closing { senders: 3, ..closing(5, &[], &[]) }), Err(Violation::Astray(5)));
    }
}
