//! Both sides of a join, cut by the hash of their keys into divisions that fit in memory, as in a Grace hash join.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Evaluator, Selection, hash_int, hash_rows, shard_of};

use crate::{Block, Part, Result, Spill, lane::Downstream, order::Buckets};

/// With more, the piece that each gets of a block would be too small to write.
const MOST_DIVISIONS: usize = 128;

/// The rows of one side, for each division.
pub(super) struct Divided {
    spill: Arc<dyn Spill>,
    pub divisions: Vec<Vec<Box<dyn Block>>>,
}

/// Several blocks as one.
struct Pieces(Vec<Box<dyn Block>>);

impl Divided {
    /// For a right side of so many blocks. A few more divisions leave each within one block, unless a key is hot.
    pub fn new(spill: Arc<dyn Spill>, blocks: usize) -> Self {
        Self { spill, divisions: (0..MOST_DIVISIONS.min(blocks + blocks / 4 + 1)).map(|_| Vec::new()).collect() }
    }

    /// As many divisions, for the other side.
    pub fn emptied(&self) -> Self {
        Self { spill: self.spill.clone(), divisions: self.divisions.iter().map(|_| Vec::new()).collect() }
    }

    pub fn add(&mut self, rows: &Batch, key: &Evaluator, next: &mut Downstream) -> Result<()> {
        let (count, mut targets) = (self.divisions.len(), Vec::with_capacity(rows.rows()));
        for piece in rows.clone().cut(BATCH_ROWS, Batch::rows) {
            key.each_piece(&piece, next.iteration, |rows, key| {
                // All rows of a shard have like hashes.
                let hashes = hash_rows(key.columns(), rows.rows()).into_iter().map(|hash| hash_int(hash as i64));
                targets.extend(hashes.map(|hash| shard_of(hash, count) as u32));
                Ok(())
            })?;
            next.reserve(0)?;
        }
        let Buckets { rows: order, starts } = Buckets::new(&targets, count);
        for (division, ends) in self.divisions.iter_mut().zip(starts.windows(2)).filter(|(_, ends)| ends[0] < ends[1]) {
            let own = Selection::new(order[ends[0] as usize..ends[1] as usize].to_vec());
            division.push(self.spill.put(rows.take(&own).materialise())?);
        }
        Ok(())
    }
}

/// One division of `whole`, in blocks of about so many bytes.
pub(super) fn in_blocks(whole: &Part, pieces: Vec<Box<dyn Block>>, block_bytes: usize) -> Arc<Part> {
    let (mut blocks, mut filled) = (Vec::<Pieces>::new(), 0);
    for piece in pieces {
        filled += piece.bytes();
        match blocks.last_mut() {
            Some(block) if filled <= block_bytes => block.0.push(piece),
            _ => {
                filled = piece.bytes();
                blocks.push(Pieces(vec![piece]));
            }
        }
    }
    let blocks = blocks.into_iter().map(|block| Box::new(block) as Box<dyn Block>);
    Arc::new(Part::in_blocks(whole.schema().clone(), blocks.collect()))
}

impl Block for Pieces {
    fn bytes(&self) -> usize {
        self.0.iter().map(|piece| piece.bytes()).sum()
    }

    fn load(&self) -> Result<Batch> {
        Ok(Batch::concat(&self.0.iter().map(|piece| piece.load()).collect::<Result<Vec<_>>>()?))
    }
}
