//! Flow control for one channel. A receiver that cannot use a channel's rows gives no credit, and the sender stops.
//!
//! Credit belongs to the channel and not to the socket, so a stopped channel never blocks another. Markers need none,
//! but they never overtake rows that do. As versions follow each other on a channel, a later version can never use up
//! the credit that an earlier one needs.

use std::collections::VecDeque;

use crate::frame::Frame;

/// The sending end.
#[derive(Debug)]
pub struct Sender<R> {
    window_bytes: usize,
    /// Sent, and not yet credited. It passes the window by less than one frame.
    owed_bytes: usize,
    queue: VecDeque<Frame<R>>,
}

impl<R> Sender<R> {
    /// A channel that stops once `window_bytes` have not been credited.
    pub fn new(window_bytes: usize) -> Self {
        Self { window_bytes, owed_bytes: 0, queue: VecDeque::new() }
    }

    /// Queues a frame. The caller bounds the queue.
    pub fn push(&mut self, frame: Frame<R>) {
        self.queue.push_back(frame);
    }

    /// The next frame, if it may leave now.
    pub fn poll(&mut self) -> Option<Frame<R>> {
        if let Frame::Data(data) = self.queue.front()? {
            if self.owed_bytes >= self.window_bytes {
                return None;
            }
            self.owed_bytes += data.bytes;
        }
        self.queue.pop_front()
    }

    /// The receiver has used this many bytes.
    pub fn credit(&mut self, bytes: usize) {
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes);
    }
}

/// The receiving end.
#[derive(Debug)]
pub struct Receiver {
    window_bytes: usize,
    used_bytes: usize,
}

impl Receiver {
    /// The other end of [`Sender::new`].
    pub fn new(window_bytes: usize) -> Self {
        Self { window_bytes, used_bytes: 0 }
    }

    /// Rows have been used. Gives the credit to send, once it is worth a message: a quiet channel never costs one.
    /// So a sender that has stopped has more than half a window waiting here.
    pub fn used(&mut self, bytes: usize) -> Option<usize> {
        self.used_bytes += bytes;
        (self.used_bytes >= self.window_bytes / 2).then(|| std::mem::take(&mut self.used_bytes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::frame::Data;

    fn data(bytes: usize) -> Frame<()> {
        Frame::Data(Data { part: 0, bytes, rows: () })
    }

    #[test]
    fn a_marker_needs_no_credit_but_waits_behind_rows() {
        let mut sender = Sender::new(10);
        for frame in [data(10), Frame::Close(1), data(1), Frame::Close(2)] {
            sender.push(frame);
        }
        assert_eq!([sender.poll(), sender.poll(), sender.poll()], [Some(data(10)), Some(Frame::Close(1)), None]);
        sender.credit(5);
        assert_eq!([sender.poll(), sender.poll()], [Some(data(1)), Some(Frame::Close(2))]);
    }

    proptest! {
        #[test]
        fn everything_arrives_and_little_is_held(window in 1usize..100, sizes in prop::collection::vec(1usize..50, 0..100)) {
            let (mut sender, mut receiver) = (Sender::new(window), Receiver::new(window));
            sizes.iter().for_each(|&bytes| sender.push(data(bytes)));
            let (mut held, mut used) = (VecDeque::new(), Vec::new());
            loop {
                while let Some(Frame::Data(data)) = sender.poll() {
                    held.push_back(data.bytes);
                }
                prop_assert!(held.iter().sum::<usize>() < window + 50);
                let Some(bytes) = held.pop_front() else { break };
                used.push(bytes);
                sender.credit(receiver.used(bytes).unwrap_or(0));
            }
            prop_assert_eq!(used, sizes);
        }
    }
}
