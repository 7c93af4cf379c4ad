//! A large file is pinned only in the columns and row groups that its run reads. This says what such a pin covers, and
//! what names the values of a column in it.

use std::cell::LazyCell;

use baton_digest::Digest;

use crate::{File, InputError, file::Revision};

impl File {
    /// For any column, what tells its values from others with the same [`Self::name_of_rows`]. There is no such function
    /// if that name has all the file's contents.
    ///
    /// A column without a digest of its own is named by the whole pin, as a reader gives no byte that is not in that.
    pub(crate) fn names_of_columns(&self) -> Option<impl Fn(&str) -> Digest> {
        let digests = self.digests()?;
        let (own, whole) = (&digests.by_column.as_ref()?.columns, LazyCell::new(|| Digest::of(digests.as_bytes())));
        Some(move |column: &str| match self.is_partitioned_by(column) {
            true => Digest(0),
            false => own.get(column).copied().unwrap_or_else(|| *whole),
        })
    }

    /// Records that it was pinned for these `columns`. One that it does not store would otherwise seem to be left out.
    pub fn note_pinned(&mut self, columns: &[String]) {
        let names = (self.names_of_columns().filter(|_| self.is_pinned_in_part()))
            .map(|name| Vec::from_iter(self.unnamed(columns).map(|column| (column.clone(), name(column)))));
        if let (Some(names), Some(by_column)) = (names, self.by_column_mut()) {
            by_column.columns.extend(names);
        }
    }

    /// For a run that inherits it. If its pin lacks any of the `columns`, or of the row groups that are read, it is again
    /// as its table's log names it, or else as it was listed, so that [`crate::digest`] takes it only if it has not been
    /// written since. This then gives the old pin.
    pub fn unpin_if_too_narrow(&mut self, columns: &[String]) -> Result<Option<Self>, InputError> {
        let Some(pinned) = self.by_column().filter(|_| self.is_pinned_in_part()) else { return Ok(None) };
        let lacks_group = pinned.groups.as_ref().is_some_and(|pinned| {
            self.part.kept_groups().is_none_or(|kept| kept.iter().any(|group| pinned.binary_search(group).is_err()))
        });
        if !lacks_group && self.unnamed(columns).next().is_none() {
            return Ok(None);
        }
        let revision = match (self.commit(), pinned.stamp) {
            (Some(modified_ms), _) => Revision::Logged { modified_ms, is_object: false },
            (None, Some(stamp)) => Revision::Listed(stamp),
            (None, None) => return Err(InputError::path(&self.path, "was pinned in part")),
        };
        Ok(Some(Self { revision: std::mem::replace(&mut self.revision, revision), ..self.clone() }))
    }

    /// Leaves what a table's log would say of a file in a folder, so that any machine can pin its own copy.
    pub fn forget_pin(&mut self) {
        self.revision = Revision::Logged { modified_ms: self.commit().unwrap_or(0), is_object: false };
    }

    /// It is an error if it differs from an `earlier` pin of the same file, in a block that both have.
    pub fn check_against(&self, earlier: &Self) -> Result<(), InputError> {
        let agrees = self.digests().zip(earlier.digests()).is_some_and(|(own, earlier)| own.agrees_with(earlier));
        agrees.then_some(()).ok_or_else(|| InputError::changed(&self.path, 0, "its contents differ"))
    }

    /// Whether it is read, and some of its blocks were left out.
    fn is_pinned_in_part(&self) -> bool {
        !self.is_pruned() && self.digests().is_some_and(|digests| digests.omits_any())
    }

    fn unnamed<'a>(&'a self, columns: &'a [String]) -> impl Iterator<Item = &'a String> {
        let has_digest = |column: &str| self.by_column().is_some_and(|it| it.columns.contains_key(column));
        columns.iter().filter(move |column| !has_digest(column) && !self.is_partitioned_by(column))
    }

    fn is_partitioned_by(&self, column: &str) -> bool {
        self.part.partition_columns().any(|name| name == column)
    }
}
