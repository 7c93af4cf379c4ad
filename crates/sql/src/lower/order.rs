//! The order that rows bring from their subquery or step. No operator keeps rows in an order, so it is a list of keys,
//! which those that follow it sort by: `LIMIT`, `DISTINCT ON`, `OVER ()`, `list` and its kin, and a query's answer.

use std::collections::BTreeSet;

use baton_plan::{Expr, SortKey};

use super::Result;
use crate::{
    algebra::{Column, Op, Rel, expr::*},
    sql_error::SqlError,
};

#[derive(Clone, Default, PartialEq)]
pub struct Order {
    /// Those of an `ORDER BY`.
    pub keys: Vec<SortKey>,
    /// The columns that its query selects, which break its ties.
    ties: Vec<Expr>,
    /// For each `unnest`, the column that has an item's place in its list.
    places: Vec<Expr>,
    /// The columns that are the same for all items of a list. Where they break ties first, they do so before the places.
    sources: BTreeSet<usize>,
    /// Whether the rows had an order that no keys can tell any more.
    is_lost: bool,
    /// Whether there is at most one row, whose order says nothing about the rows that it is joined to.
    pub is_of_one_row: bool,
}

impl Order {
    pub fn by(keys: Vec<SortKey>, selected: &[Column]) -> Self {
        Self::default().led_by(keys, selected)
    }

    /// With these `keys` in place of its own. The items of a list stay in their places where those leave them tied.
    pub fn led_by(self, keys: Vec<SortKey>, selected: &[Column]) -> Self {
        Self { keys, ties: selected.iter().map(Column::expr).collect(), is_lost: false, ..self }
    }

    /// After an `ORDER BY`, whose ties the `selected` columns break, whatever order the rows had before.
    pub fn sorted(&self, keys: Vec<SortKey>, selected: &[Column]) -> Self {
        Self { is_of_one_row: self.is_of_one_row, ..Self::by(keys, selected) }
    }

    /// Refuses the clause that is called `what`, if there is an order that it cannot follow.
    pub fn check(&self, what: &str) -> Result<()> {
        if !self.is_lost || self.is_of_one_row {
            return Ok(());
        }
        let cause = format!(
            "`{what}` would follow an ORDER BY that a DISTINCT, a UNION ALL or a join of two ordered tables has undone"
        );
        Err(SqlError::new(cause, "give it an ORDER BY of its own").near(what))
    }

    /// What breaks the ties of the keys: these `values`, left to right, with the places among them.
    pub fn with_places(&self, values: impl IntoIterator<Item = Expr>) -> Vec<Expr> {
        let mut values = Vec::from_iter(values);
        let at = values.iter().take_while(|value| self.is_of_sources(value)).count();
        values.splice(at..at, self.places.iter().cloned());
        values
    }

    /// The keys, and then what leaves no tie in the `selected` columns.
    pub fn total(&self, selected: &[Column]) -> Vec<SortKey> {
        let mut seen = BTreeSet::from_iter(self.keys.iter().filter_map(|key| key.value.as_column()));
        let ties = self.with_places(self.ties.iter().cloned().chain(selected.iter().map(Column::expr)));
        let ties = ties.into_iter().filter(|value| value.as_column().is_none_or(|id| seen.insert(id)));
        self.keys.iter().cloned().chain(ties.map(ascending)).collect()
    }

    /// The keys of an answer that has these `values`, which break all further ties.
    pub fn of_answer(&self, values: &[Expr]) -> Vec<SortKey> {
        let mut ties = self.with_places(values.iter().cloned());
        ties.truncate(ties.iter().rposition(|it| self.places.contains(it)).map_or(0, |last| last + 1));
        ties.retain(|value| self.keys.iter().all(|key| key.value != *value));
        self.keys.iter().cloned().chain(ties.into_iter().map(ascending)).collect()
    }

    /// The same for a table that has these `values`, with positions for columns. It adds the values that it needs.
    pub fn of_table(mut self, values: &mut Vec<Expr>) -> Self {
        let sources = (0..values.len()).filter(|&at| !self.places.is_empty() && self.is_of_sources(&values[at]));
        (self.sources, self.ties) = (sources.collect(), vec![]);
        for value in self.keys.iter_mut().map(|key| &mut key.value).chain(&mut self.places) {
            let at = values.iter().position(|other| other == value).unwrap_or_else(|| {
                values.push(value.clone());
                values.len() - 1
            });
            *value = Expr::column(at, crate::types::storable(&value.data_type));
        }
        self
    }

    /// The way back, for a reader of such a table. It adds the further ones to the table's `columns`.
    pub fn of_reader(mut self, columns: &mut Vec<Column>) -> Self {
        self.sources = self.sources.iter().map(|&at| columns[at].id).collect();
        self.ties = columns.iter().filter(|_| !self.keys.is_empty()).map(Column::expr).collect();
        for value in self.keys.iter_mut().map(|key| &mut key.value).chain(&mut self.places) {
            let at = value.as_column().expect("a table's keys are columns");
            if at == columns.len() {
                columns.push(Column::new("key", value.data_type.clone()));
            }
            *value = columns[at].expr();
        }
        self
    }

    /// Takes note of the columns that the topmost operator of `rel` computes.
    pub fn extended(mut self, rel: &Rel) -> Self {
        if let (Op::Extend(_, computed), false) = (&rel.op, self.places.is_empty()) {
            let alike = computed.iter().filter(|(_, value)| self.is_of_sources(value));
            let alike = Vec::from_iter(alike.map(|(column, _)| column.id));
            self.sources.extend(alike);
        }
        self
    }

    /// After lists of `input` have been unnested, with this column for the `place`.
    pub fn unnested(mut self, input: &Rel, place: &Column) -> Self {
        if self.places.is_empty() {
            self.sources = input.columns.iter().map(|column| column.id).collect();
        }
        self.places.push(place.expr());
        Self { is_lost: self.is_lost && !self.is_of_one_row, is_of_one_row: false, ..self }
    }

    /// After a `DISTINCT` has made the `new` columns of the `old`. It survives if they tell it.
    pub fn distinct(self, old: &[Column], new: &[Column]) -> Self {
        let renaming: Substitution = old.iter().zip(new).map(|(old, new)| (old.id, new.expr())).collect();
        let is_kept = |key: &&SortKey| columns_of(&key.value).iter().all(|id| renaming.contains_key(id));
        let kept = Vec::from_iter(self.keys.iter().take_while(is_kept));
        let is_whole = || old.iter().all(|column| kept.iter().any(|key| key.value == column.expr()));
        let order = match self.is_lost || (kept.len() < self.keys.len() && !is_whole()) {
            true => Self { is_lost: true, ..Self::default() },
            false if kept.is_empty() => Self::default(),
            false => {
                let renamed = |key: &&SortKey| SortKey { value: substituted(&key.value, &renaming), ..(*key).clone() };
                Self::by(kept.iter().map(renamed).collect(), new)
            }
        };
        Self { is_of_one_row: self.is_of_one_row, ..order }
    }

    /// For each `unnest`, the column that has an item's place in its list.
    pub fn places(&self) -> &[Expr] {
        &self.places
    }

    /// After a `UNION ALL` has made its `columns` of `sides` with these orders and values. The `numbers` are a row's side and places.
    pub fn appended(sides: &[(Self, Vec<Expr>)], columns: &[Column], numbers: &[Column]) -> Self {
        let is_lost = sides.iter().any(|(it, _)| !it.is_of_one_row && (it.is_lost || !it.keys.is_empty()));
        let is_source =
            |at: &usize| sides.iter().all(|(it, values)| it.places.is_empty() || it.is_of_sources(&values[*at]));
        let sources =
            (0..columns.len()).filter(|_| !numbers.is_empty()).filter(is_source).map(|at| columns[at].id).collect();
        Self { is_lost, sources, places: numbers.iter().map(Column::expr).collect(), ..Self::default() }
    }

    /// After a join with a table in the `other` order. This side `leads` if the other is looked up for each of its rows,
    /// as in a left or lateral join. `outer` are its columns, if each of its rows gets all items of the other's lists.
    pub fn joined(self, other: Self, leads: bool, outer: &[Column]) -> Self {
        let [mut own, other] = [self, other].map(|it| if it.is_of_one_row { Self::default() } else { it });
        let are_rivals = !leads && !own.keys.is_empty() && !other.keys.is_empty();
        if own.is_lost || (other.is_lost && !leads) || are_rivals {
            return Self { is_lost: true, ..Self::default() };
        }
        if own.places.is_empty() && !other.places.is_empty() {
            own.sources = other.sources.into_iter().chain(outer.iter().map(|column| column.id)).collect();
        }
        if own.keys.is_empty() {
            own.ties = other.ties;
        }
        own.keys.extend(other.keys);
        own.places.extend(other.places);
        own
    }

    fn is_of_sources(&self, value: &Expr) -> bool {
        columns_of(value).iter().all(|id| self.sources.contains(id))
    }
}
