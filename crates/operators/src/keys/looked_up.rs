//! Numbers the first columns of a key once for each row of the table that a join has taken them from.
//!
//! Sales that are grouped by their customer's name and address have those texts from one row of the customers. So the
//! position of that row stands for them all, and no text is hashed a second time.

use baton_columns::{Column, Int, Selection, with_ints};

use super::{Id, MISSING};
use crate::Result;

/// The ids of a larger table would take too much memory in each lane.
const MOST_TABLE_ROWS: usize = 1 << 20;
/// The ids are set up once a row has come for so many of the table's.
const TABLE_ROWS_PER_ROW: usize = 8;
/// In place of an id that is being found.
const PENDING: Id = MISSING - 1;

#[derive(Default)]
pub(super) struct LookedUpIds {
    /// The columns that the latest keys began with rows of.
    table: Vec<Column>,
    rows_seen: usize,
    /// For each of their rows, and then for a row of NULLs.
    ids: Vec<Id>,
}

impl LookedUpIds {
    /// How many of the key's first columns it has numbered, and each row's id for those; if that pays. `insert` numbers
    /// the rows that are new.
    pub fn insert(
        &mut self,
        key: &[Column],
        insert: impl FnOnce(&[Column]) -> Result<Vec<Id>>,
    ) -> Result<Option<(usize, Vec<Id>)>> {
        let Some((width, selection)) = self.select(key) else { return Ok(None) };
        let null = self.ids.len() - 1;
        let mut places: Vec<u32> =
            with_ints!(selection.positions(), |at| at.iter().map(|at| (at.wide() as usize).min(null) as u32).collect());
        selection
            .nulls()
            .iter()
            .for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| places[row] = null as u32));

        let mut new_rows = Vec::new();
        for (&place, row) in places.iter().zip(0..) {
            if self.ids[place as usize] == MISSING {
                self.ids[place as usize] = PENDING;
                new_rows.push(row);
            }
        }
        if !new_rows.is_empty() {
            let new = Selection::new(new_rows.clone());
            let ids = insert(&Vec::from_iter(key[..width].iter().map(|column| column.take(&new))))?;
            new_rows.iter().zip(ids).for_each(|(&row, id)| self.ids[places[row as usize] as usize] = id);
        }
        places.iter_mut().for_each(|place| *place = self.ids[*place as usize]);
        Ok(Some((width, places)))
    }

    /// How many of the key's first columns come from one table, and the rows of that.
    fn select(&mut self, key: &[Column]) -> Option<(usize, Selection)> {
        let first = key[0].as_joined().filter(|first| first.table.rows() <= MOST_TABLE_ROWS)?;
        let others = key[1..].iter().map_while(|column| column.as_joined().filter(|other| other.goes_with(&first)));
        let table: Vec<&Column> = [first.table].into_iter().chain(others.map(|other| other.table)).collect();
        if table.len() == 1 && key[0].data_type().is_primitive() {
            return None;
        }
        if table.len() != self.table.len() || table.iter().zip(&self.table).any(|(new, known)| !new.ptr_eq(known)) {
            *self = Self { table: table.iter().copied().cloned().collect(), ..Self::default() };
        }
        self.rows_seen += key[0].rows();
        (self.rows_seen * TABLE_ROWS_PER_ROW >= first.table.rows()).then_some(())?;
        self.ids.resize(first.table.rows() + 1, MISSING);
        Some((table.len(), first.selection()))
    }
}
