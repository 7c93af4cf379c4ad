//! Gives the pairs in [layers](crate::layers), where each left row has the same few matches, and a later operator groups
//! the pairs by their left row.

use baton_columns::{BATCH_ROWS, Batch, Column, Int, Ints, Selection, simd, with_ints};

use super::{Index, Join};
use crate::{Result, keys::Codes, lane::Downstream, layers::Layers, order::changes_if_sorted};

/// With more, a batch would have too few groups for a loop over each layer to pay.
const MOST_LAYERS: usize = BATCH_ROWS / 64;

impl Join {
    /// Takes all rows between two punctuations. They are cut into pieces whose pairs make one batch, and each of those gets a
    /// punctuation of its own.
    pub(super) fn push_layers(&mut self, left: Batch, next: &mut Downstream) -> Result<()> {
        let (index, spec) = (self.index(next)?, self.spec.clone());
        let key = left.project(&spec.row_key);
        let Some(changes) = changes_if_sorted(&key.columns()[..1], left.rows()) else {
            return self.push_now(left, next);
        };
        let Some((_, layers)) = self.first_matches(&left.slice(0, 1), &index, next)? else {
            return self.push_now(left, next);
        };
        // Smaller pieces would fit the cache better, but starting each operator costs more than that saves.
        let pieces = (layers * BATCH_ROWS).div_ceil(Layers::MOST_ROWS);
        // Each layer then begins with a word of a bitmap.
        let most_rows = BATCH_ROWS.div_ceil(pieces).next_multiple_of(64).min(Layers::MOST_ROWS / layers / 64 * 64);
        let mut start = 0;
        while start < left.rows() {
            let is_cut = |&row: &usize| row == left.rows() || changes.value(row);
            let end = (start + 1..=left.rows().min(start + most_rows)).rfind(is_cut).unwrap_or(left.rows());
            let (piece, rows) = (left.slice(start, end - start), end - start);
            let suits = (2..=most_rows).contains(&rows)
                && Layers::by_key(piece.project(&spec.row_key).columns(), rows).is_some();
            match if suits { self.first_matches(&piece, &index, next)? } else { None } {
                Some((firsts, count)) if count == layers => {
                    let right = index.rows.take(&in_layers(&firsts, layers));
                    next.emit(spec.pairs(&piece.take(&Selection::cycle(rows, layers)), &right))?;
                }
                // The key is not one of single rows after all, and whole batches keep their digests.
                _ if start == 0 => return self.push_now(left, next),
                _ => self.push_now(piece, next)?,
            }
            next.punctuate_readers()?;
            start = end;
        }
        Ok(())
    }

    /// The first of each row's matches, and their number, if all have the same few. The integers are wide enough for
    /// the later matches too.
    pub(super) fn first_matches(
        &self,
        left: &Batch,
        index: &Index,
        next: &Downstream,
    ) -> Result<Option<(Ints, usize)>> {
        let (spec, last) = (&self.spec, index.rows.rows() as i64 - 1);
        if spec.right_exprs.is_empty() {
            let firsts = || (Ints::of_each(&vec![0i8; left.rows()], 0, last, i64::from), index.rows.rows());
            return Ok((2..=MOST_LAYERS).contains(&index.rows.rows()).then(firsts));
        }
        let key = spec.left_key.evaluate(left, next.iteration)?;
        let find = |key: &[Column], rows: usize| {
            let matches = Vec::from_iter(
                index.keys.find(key, rows, spec.nulls_match)?.into_iter().map(|id| index.keys.rows_of(id)),
            );
            let count = matches[0].len();
            let suits = (2..=MOST_LAYERS).contains(&count) && matches.iter().all(|rows| rows.len() == count);
            Result::<_>::Ok(suits.then(|| (Vec::from_iter(matches.iter().map(|rows| rows.start)), count)))
        };
        let firsts = match Codes::of(&key, left.rows()) {
            None => find(&key, left.rows())?,
            Some(codes) => {
                let used = Codes::used(&codes.tally());
                find(&codes.keys(&used), used.len())?.map(|(firsts, count)| {
                    let mut by_code = vec![0; codes.count];
                    used.iter().zip(firsts).for_each(|(&code, first)| by_code[code as usize] = first);
                    (codes.codes.look_up(&by_code), count)
                })
            }
        };
        Ok(firsts.map(|(firsts, count)| (Ints::of_each(&firsts, 0, last, i64::from), count)))
    }
}

/// `firsts`, then the row after each, and so on.
fn in_layers(firsts: &Ints, layers: usize) -> Selection {
    let bounds = firsts.narrowed();
    if bounds.min() == bounds.max() {
        return Selection::each_repeated(bounds.min()..bounds.min() + layers as i64, firsts.len());
    }
    fn count_on<T: Int>(firsts: &[T], layers: usize) -> Vec<T> {
        let mut rows = Vec::with_capacity(layers * firsts.len());
        (0..layers as i64)
            .map(T::wrap)
            .for_each(|layer| simd::extend(&mut rows, firsts, move |first| first.add_wrapping(layer)));
        rows
    }
    Selection::from_ints(with_ints!(firsts, |slots| Ints::bounded(count_on(slots, layers), 0, firsts.max())), None)
}
