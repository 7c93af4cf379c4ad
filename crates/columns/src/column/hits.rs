//! What `rules_hit` gives, before its lists are written out.
//!
//! A workflow often names the reasons beside the score, for every row, and then keeps one row in a hundred. Writing the
//! lists costs more than testing the rules, so it waits until the rows are known.

use std::sync::{Arc, OnceLock};

use arrow::{
    array::{BooleanBufferBuilder, Int64Array, ListArray},
    buffer::{BooleanBuffer, OffsetBuffer},
    datatypes::{DataType, Field},
};

use super::{Column, Ints, Selection, Stored, Values, gather, width::most_bytes};
use crate::simd;

/// The bits of so many rules take no more than a list of three.
pub(crate) const MOST_KEPT_RULES: usize = 256;

/// For each rule, its id and the rows of which it is true; and how many bits are set in all, once that has been counted.
pub(crate) struct Hits(Vec<(i64, BooleanBuffer)>, OnceLock<usize>);

impl Column {
    /// If it is a `rules_hit` that nobody has read, or a filter of one: the same rows, still unread, and free of the
    /// batch that they came from. They take a bit for each rule, so there must not be many rules.
    pub fn detached_hits(&self) -> Option<Column> {
        let Some((from, selection)) = self.as_unread_take() else {
            return self.as_unread_hits().filter(|hits| hits.0.len() <= MOST_KEPT_RULES).map(|_| self.clone());
        };
        let from = from.detached_hits().filter(|_| selection.is_filter())?;
        let taken = |(id, rows): &(i64, BooleanBuffer)| (*id, gather::selected_bits(rows, selection));
        Some(Self::from_hits(Hits::new(from.as_unread_hits()?.0.iter().map(taken).collect())?, self.rows()))
    }

    /// The same, with any number of rules unless it has been filtered.
    pub(crate) fn with_own_hits(&self) -> Option<Column> {
        self.as_unread_hits().map(|_| self.clone()).or_else(|| self.detached_hits())
    }

    /// If all parts are unread calls of `rules_hit` with the same few rules: their rows, still unread.
    pub(super) fn concat_hits(parts: &[&Column], rows: usize) -> Option<Column> {
        let parts = parts.iter().map(|part| Some(&part.as_unread_hits()?.0)).collect::<Option<Vec<_>>>()?;
        let ids = |part: usize| parts[part].iter().map(|(id, _)| *id);
        (parts[0].len() <= MOST_KEPT_RULES && (1..parts.len()).all(|part| ids(part).eq(ids(0)))).then_some(())?;
        let joined = |(rule, id): (usize, i64)| {
            let mut bits = BooleanBufferBuilder::new(rows);
            parts.iter().for_each(|part| bits.append_buffer(&part[rule].1));
            (id, bits.finish())
        };
        Some(Self::from_hits(Hits::new(ids(0).enumerate().map(joined).collect())?, rows))
    }

    /// If it is a `rules_hit` that nobody has read, or a filter of one: for each hit, its row and its rule's id. They come rule by rule.
    pub fn unnest_hits(&self) -> Option<(Selection, Column)> {
        let own = self.with_own_hits()?;
        let Hits(rules, _) = own.as_unread_hits()?;
        let (mut rows, mut ids) = (Vec::new(), Vec::new());
        for (id, hit) in rules {
            rows.extend(simd::set_positions(hit, simd::count_set(hit)));
            ids.resize(rows.len(), *id);
        }
        let rows = Selection::from_ints(Ints::bounded(rows, 0, self.rows().max(1) as i64 - 1), None);
        Some((rows, Column::from_ints(DataType::Int64, Ints::new(ids).narrowed(), None)))
    }
}

impl Hits {
    /// `None` if their lists would take more than one step of an evaluation may give. A bit here is eight bytes there.
    pub fn new(rules: Vec<(i64, BooleanBuffer)>) -> Option<Self> {
        let rows = rules.first().map_or(0, |(_, rows)| rows.len());
        let fits = |count: usize| count * size_of::<i64>() <= most_bytes(rows);
        Some(Self(rules, OnceLock::new())).filter(|hits| fits(hits.0.len() * rows) || fits(hits.count()))
    }

    /// The rows of which this rule is true, if there is such a rule.
    pub fn of_rule(&self, id: i64) -> Option<&BooleanBuffer> {
        self.0.iter().find(|rule| rule.0 == id).map(|rule| &rule.1)
    }

    /// The rows of each rule.
    pub fn masks(&self) -> Vec<BooleanBuffer> {
        self.0.iter().map(|rule| rule.1.clone()).collect()
    }

    /// About how much memory the lists of all rows take.
    pub(super) fn list_bytes(&self, rows: usize) -> usize {
        4 * rows + 8 * self.count()
    }

    /// The lists of some rows, if that is less work than writing them all.
    pub(super) fn take(&self, selection: &Selection, all_rows: usize) -> Option<Stored> {
        let is_sparse = selection.nulls().is_none() && selection.rows() * self.0.len() <= all_rows + 4 * self.count();
        let taken = |(id, rows): &(i64, BooleanBuffer)| (*id, gather::selected_bits(rows, selection));
        let hits = (is_sparse || selection.is_filter()).then(|| Self::new(self.0.iter().map(taken).collect()))??;
        Some(hits.lists(selection.rows()))
    }

    pub(super) fn lists(&self, rows: usize) -> Stored {
        // `ends[row + 1]` is first the row's count, then its start, and is then moved to its end.
        let mut ends = vec![0i32; rows + 1];
        self.0.iter().for_each(|(_, hit)| hit.set_indices().for_each(|row| ends[row + 1] += 1));
        let mut start = 0;
        for end in &mut ends {
            start += std::mem::replace(end, start);
        }
        let mut ids = vec![0; start as usize];
        for (id, hit) in &self.0 {
            for row in hit.set_indices() {
                ids[ends[row + 1] as usize] = *id;
                ends[row + 1] += 1;
            }
        }
        let item = Arc::new(Field::new_list_field(DataType::Int64, true));
        let lists = ListArray::new(item, OffsetBuffer::new(ends.into()), Arc::new(Int64Array::from(ids)), None);
        Stored::new(Values::Arrow(Arc::new(lists)), None)
    }

    fn count(&self) -> usize {
        *self.1.get_or_init(|| self.0.iter().map(|(_, rows)| simd::count_set(rows)).sum())
    }
}
