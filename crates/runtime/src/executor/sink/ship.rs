//! A sender's part: it cuts its rows at the splitters, and sends each range to its owner.

use baton_columns::Batch;
use baton_protocol::Rank;

use super::{
    Buffers, Sort,
    offer::{claim_and_concat, repeated_bytes},
    size_of_rows,
};
use crate::{
    executor::{
        inlet::Rows,
        topology::{check_savable, slices},
    },
    message::{Fault, Shipment, SinkStep, Splitters},
};

/// A worker has at most this much on its way to owners. It goes through them in turn, beginning at its own rank, so
/// each owner hears from only a few senders at a time.
pub(super) const WINDOW_BYTES: usize = 2 << 20;
/// A longer message would keep markers waiting.
const MESSAGE_BYTES: usize = 512 << 10;
/// However unevenly long values are spread over the rows, a piece of several takes no more than this.
const MOST_PIECE_BYTES: usize = 16 << 20;
/// A sender's last message to an owner takes no credit if it is this short, which saves the message back.
const QUIET_BYTES: usize = 4 << 10;

/// Rows for one owner, each with the number of its range.
type Pieces = Vec<(usize, Rows)>;

impl Sort {
    /// A hub passes the splitters on to the other senders of its row.
    pub(super) fn accept_splitters(&self, senders: Vec<Rank>, splitters: Splitters) {
        for sender in senders {
            if sender == self.executor.topology.rank {
                self.sinks().splitters.update(|all| all.insert(self.key(), splitters.clone()));
            } else if sender < self.sinks().sizes.workers {
                self.send(sender, SinkStep::Splitters { senders: vec![sender], splitters: splitters.clone() });
            }
        }
    }

    /// Waits for the splitters, and ships these rows, of which there are some. They are taken a range's worth at a time.
    pub(super) async fn ship(&self, mut buffers: Buffers) -> Result<(), Fault> {
        let splitters = self.sinks().splitters.wait(|all| all.remove(&self.key())).await;
        let (rank, workers) = (self.executor.topology.rank, self.sinks().sizes.workers);
        let _turn = self.sinks().shipping.acquire().await;
        while !buffers.is_empty() {
            let cut_at = splitters.clone();
            let cut = move |sort: &Self| sort.cut_some(&mut buffers, &cut_at).map(|by_owner| (by_owner, buffers));
            let mut by_owner;
            (by_owner, buffers) = self.compute(cut).await?;
            by_owner.sort_by_key(|(owner, _)| (owner + workers - rank) % workers);
            for (owner, pieces) in by_owner {
                self.ship_to(owner, pieces, buffers.is_empty(), &splitters).await;
            }
        }
        Ok(())
    }

    /// Takes some of the rows, and gives what each owner gets of them.
    fn cut_some(&self, buffers: &mut Buffers, splitters: &Splitters) -> Result<Vec<(Rank, Pieces)>, Fault> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while let Some(buffer) = buffers.pop_if(|_| bytes < self.sinks().sizes.range_bytes as usize) {
            bytes += size_of_rows(&buffer);
            taken.push(buffer);
        }
        taken.reverse();
        let (mut claim, batch) = claim_and_concat(&self.executor, &taken)?;
        drop(taken);
        let Splitters { assignment, rows, .. } = splitters;
        let ranges = match Batch::decode(rows.clone()).map_err(Fault::garbled)? {
            none if none.rows() == 0 => vec![(0, batch)],
            splitters => self.order().partition(&splitters, &batch, self.seed(buffers.len()))?,
        };
        let mut by_owner = Vec::from_iter(assignment.owners.iter().map(|&owner| (owner, Vec::new())));
        for (range, rows) in ranges {
            let (owner, pieces) = &mut by_owner[range % assignment.owners.len()];
            if *owner == self.executor.topology.rank {
                // A slice would keep all the other rows in memory.
                pieces.push((range, Rows::Batch(rows.compact())));
            } else {
                let even = slices(rows, 2 * MESSAGE_BYTES);
                for rows in even.flat_map(|rows| rows.cut(MOST_PIECE_BYTES, Batch::unshared_bytes)) {
                    let encoded = self.executor.topology.encode(&rows);
                    check_savable("a row of a sink", encoded.len())?;
                    claim.grow(repeated_bytes(&rows, &encoded))?;
                    pieces.push((range, Rows::Encoded(encoded)));
                }
            }
        }
        Ok(by_owner)
    }

    /// After a sender's last rows every owner hears from it, also those that get none.
    async fn ship_to(&self, owner: Rank, pieces: Pieces, is_last: bool, splitters: &Splitters) {
        let (senders, is_inline) = (splitters.senders, splitters.assignment.is_inline);
        if owner == self.executor.topology.rank {
            return self.accept_shipment(owner, Shipment { pieces, is_last, senders, is_inline, credit: 0 });
        }
        let mut rest = pieces.into_iter().map(|(range, rows)| (range, rows.encode())).peekable();
        while is_last || rest.peek().is_some() {
            let (mut pieces, mut bytes) = (Vec::new(), 0);
            while let Some((range, rows)) = rest.next_if(|_| bytes < MESSAGE_BYTES) {
                bytes += rows.len();
                pieces.push((range, rows));
            }
            let is_last = is_last && rest.peek().is_none();
            let is_quiet = is_last && bytes <= QUIET_BYTES;
            let credit = if is_quiet { 0 } else { bytes.min(WINDOW_BYTES) };
            self.sinks().credit.acquire_many(credit as u32).await.expect("it is never closed").forget();
            self.count_sent(bytes);
            self.send(owner, SinkStep::Shipment(Shipment { pieces, is_last, senders, is_inline, credit }));
            if is_last {
                return;
            }
        }
    }
}
