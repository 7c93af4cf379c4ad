//! Fan-in: follows the markers on several channels, and says when all have passed a version.
//!
//! It holds no rows. It tells the caller which version each frame belongs to, so channels may be versions apart.

use std::collections::BTreeMap;

use crate::{Digest, Version, frame::Frame};

/// A frame that no correct sender could have sent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// A frame was lost, repeated or moved.
    #[error("a frame is out of order in version {0}")]
    OutOfOrder(Version),
    /// Two workers gave one version different states.
    #[error("version {0} came with two different states")]
    TwoStates(Version),
    /// A relay or a receiver got what cannot be meant for it.
    #[error("markers of version {0} have gone astray")]
    Astray(Version),
}

/// Where a channel is within its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    BeforeOpen,
    Open,
    Closed,
}

/// How far all channels have come in one version.
#[derive(Debug)]
struct Tally {
    state: Digest,
    closed: usize,
    checkpointed: usize,
}

/// The markers of all channels that end in one place.
#[derive(Debug)]
pub struct Aligner {
    channels: Vec<(Version, Place)>,
    has_relays: bool,
    /// The versions that some channel has opened, until they are retired. The bound on unsaved versions bounds it.
    tallies: BTreeMap<Version, Tally>,
}

impl Aligner {
    /// Expects `Open(first)` on each of so many channels.
    pub fn new(channels: usize, first: Version) -> Self {
        Self { channels: vec![(first, Place::BeforeOpen); channels], has_relays: false, tallies: BTreeMap::new() }
    }

    /// The same, but a channel leaves out the versions in which a [relay](crate::relay) speaks for it.
    pub fn with_relays(channels: usize, first: Version) -> Self {
        Self { has_relays: true, ..Self::new(channels, first) }
    }

    /// Takes a channel's next frame, and gives the version that it belongs to.
    pub fn accept<R>(&mut self, channel: usize, frame: &Frame<R>) -> Result<Version, Violation> {
        let (version, place) = match (self.channels[channel], frame) {
            ((next, Place::BeforeOpen), &Frame::Open(opened, _)) if self.has_relays => {
                (opened.max(next), Place::BeforeOpen)
            }
            (position, _) => position,
        };
        if frame.marker().is_some_and(|(_, marked)| marked != version) {
            return Err(Violation::OutOfOrder(version));
        }
        self.channels[channel] = match (place, frame) {
            (Place::BeforeOpen, &Frame::Open(_, state)) => {
                self.expect_state(version, state)?;
                (version, Place::Open)
            }
            (Place::Open, Frame::Data(_) | Frame::EndOfWave) => (version, Place::Open),
            (Place::Open, Frame::Close(_)) => {
                self.tally(version).closed += 1;
                (version, Place::Closed)
            }
            (Place::Closed, Frame::Checkpoint(_)) => {
                self.tally(version).checkpointed += 1;
                (version + 1, Place::BeforeOpen)
            }
            _ => return Err(Violation::OutOfOrder(version)),
        };
        Ok(version)
    }

    /// Takes all the markers of `version` on so many channels at once.
    pub fn accept_merged(&mut self, version: Version, state: Digest, channels: usize) -> Result<(), Violation> {
        self.expect_state(version, state)?;
        if channels > self.channels.len().saturating_sub(self.tally(version).closed) {
            return Err(Violation::Astray(version));
        }
        let tally = self.tally(version);
        tally.closed += channels;
        tally.checkpointed += channels;
        Ok(())
    }

    /// Notes the state that someone applies to `version`: a sender, or the receiver itself. All must agree.
    pub fn expect_state(&mut self, version: Version, state: Digest) -> Result<(), Violation> {
        let tally = self.tallies.entry(version).or_insert(Tally { state, closed: 0, checkpointed: 0 });
        if tally.state == state { Ok(()) } else { Err(Violation::TwoStates(version)) }
    }

    /// Whether all the rows of `version` have arrived.
    pub fn is_closed(&self, version: Version) -> bool {
        self.tallies.get(&version).is_some_and(|tally| tally.closed == self.channels.len())
    }

    /// Whether `version` is the oldest that may still get rows, or is older than that.
    pub fn has_reached(&self, version: Version) -> bool {
        self.tallies.range(..version).all(|(_, tally)| tally.closed == self.channels.len())
    }

    /// Forgets `version`, if its `Checkpoint` has come on every channel.
    pub fn retire(&mut self, version: Version) -> bool {
        let is_cut = self.tallies.get(&version).is_some_and(|tally| tally.checkpointed == self.channels.len());
        is_cut && self.tallies.remove(&version).is_some()
    }

    fn tally(&mut self, version: Version) -> &mut Tally {
        self.tallies.get_mut(&version).expect("a version is retired only when every channel has left it")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::frame::Data;

    fn version(number: Version) -> [Frame<Version>; 4] {
        let data = Frame::Data(Data { part: 0, bytes: 1, rows: number });
        [Frame::Open(number, Digest(number.into())), data, Frame::Close(number), Frame::Checkpoint(number)]
    }

    #[test]
    fn a_second_state_for_one_version_is_refused() {
        let mut aligner = Aligner::new(2, 7);
        aligner.accept(0, &version(7)[0]).unwrap();
        assert_eq!(aligner.accept::<()>(1, &Frame::Open(7, Digest(8))), Err(Violation::TwoStates(7)));
    }

    #[test]
    fn the_loss_of_any_marker_is_noticed() {
        for lost in [0, 2, 3] {
            let mut frames = [version(1), version(2)].concat();
            frames.remove(lost);
            let mut aligner = Aligner::new(1, 1);
            assert!(frames.iter().any(|frame| aligner.accept(0, frame).is_err()));
        }
    }

    #[test]
    fn a_version_is_closed_by_its_direct_and_its_merged_channels_together() {
        let mut aligner = Aligner::with_relays(3, 1);
        aligner.accept_merged(2, Digest(2), 2).unwrap();
        for frame in version(2) {
            assert!(!aligner.retire(2));
            assert_eq!(aligner.accept(0, &frame), Ok(2));
        }
        assert_eq!(aligner.accept_merged(2, Digest(2), 1), Err(Violation::Astray(2)));
        assert_eq!(aligner.accept(0, &version(1)[0]), Err(Violation::OutOfOrder(3)));
        assert!(aligner.retire(2) && !aligner.is_closed(1));
    }

    proptest! {
        #[test]
        fn rows_get_their_own_version_however_channels_interleave(turns in prop::collection::vec(0usize..3, 0..200)) {
            let mut aligner = Aligner::new(3, 1);
            let mut sent = [0; 3];
            for channel in turns {
                let frame = &version(1 + sent[channel] / 4)[sent[channel] as usize % 4];
                let found = aligner.accept(channel, frame).unwrap();
                sent[channel] += 1;
                if let Frame::Data(data) = frame {
                    prop_assert_eq!(data.rows, found);
                }
                prop_assert_eq!(aligner.is_closed(found), sent.iter().all(|&frames| frames >= 4 * found - 1));
            }
        }
    }
}
