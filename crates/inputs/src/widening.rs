//! Pins what a fork reads of a plain folder beyond its parent.
//!
//! Only a worker that sees the very files which the parent has listed can tell that they were not written since. But no
//! other machine has vouched for the rest of those files, so most must have the same.

use std::sync::Arc;

use baton_connectors::{File, InputError, Snapshot, identity};

use crate::{
    DataRoot,
    pin::{list_one, narrow},
    references::References,
    tables::TablePart,
    view::{Source, View},
    vote::{self, Vote},
};

/// Prunes the `inherited` snapshot anew, and pins what it then lacks.
pub(crate) async fn pin(root: DataRoot<'_>, source: Source, mut inherited: Snapshot) -> Result<Snapshot, InputError> {
    let pinned = narrow(root, &source, inherited.clone()).await.map_err(|error| match error {
        // A file that was written since stays so.
        InputError::Io { path, cause, transient: _ } => InputError::Io { path, cause, transient: false },
        error => error,
    })?;
    let is_wider =
        inherited.files.iter().any(File::needs_digest) || identity(&inherited.files) != identity(&pinned.files);
    if !is_wider {
        return Ok(pinned);
    }
    inherited.files.iter_mut().for_each(File::forget_pin);
    let source = Source { table: Some(TablePart::Files(Arc::new(inherited))), ..source };
    let (references, own) = (References::usual(root.inputs), list_one(root, &source).await);
    let mut vote = Vote::new(root, &references, source, own).await;
    vote::hold(root, &references, std::slice::from_mut(&mut vote)).await;
    let path = vote.source.folder();
    match vote.tally.winner() {
        Some(View::Same) => Ok(pinned),
        Some(_) => Err(InputError::Changed { path, offset: 0, how: "most machines see other files there".into() }),
        None => Err(InputError::unsettled(&path, vote.explain(root))),
    }
}
