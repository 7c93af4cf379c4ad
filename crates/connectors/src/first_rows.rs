//! Reads only the beginning of an input, for a query that asks for any few of its rows.

use crate::{
    File,
    file::{KeptGroups, Layout, Selection},
    format::{Opener, parquet::Footer},
    source,
};

/// Prunes the surveyed `files` that come after the first so many `rows`, and has the others end there.
/// Where a file's rows cannot be counted, it gives up to that many, and so do those after it.
pub fn keep_first_rows(root: &str, files: &mut [File], rows: u64) {
    let mut wanted = rows;
    for file in files.iter_mut().filter(|file| file.part.selection == Selection::All && !file.is_captured()) {
        if wanted == 0 {
            file.part.selection = Selection::Nothing;
            continue;
        }
        file.part.first_rows = Some(wanted);
        wanted = wanted.saturating_sub(keep_first_groups(root, file, wanted).unwrap_or(0));
    }
}

/// Gives how many rows the file is sure to have. What is wrong with it is left for its reader to say.
fn keep_first_groups(root: &str, file: &mut File, wanted: u64) -> Option<u64> {
    if !matches!(file.layout, Layout::RowGroups { .. }) {
        return Some(file.part.live(file.part.rows?));
    }
    let source = source::open(file.root_or(root)).ok()?;
    let footer = Footer::read(&*Opener::Store(source.store()?).open(file).ok()?).ok()?;
    let (groups, mut positions, mut rows) = (footer.metadata.row_groups(), Vec::new(), 0);
    while positions.len() < groups.len() && file.part.live(rows) < wanted {
        rows += groups[positions.len()].num_rows() as u64;
        positions.push(positions.len());
    }
    if rows < footer.rows {
        let (footer, all_rows, all_groups) = (footer.digest(), footer.rows, groups.len());
        file.part.selection = Selection::Groups(KeptGroups { footer, positions, rows, all_groups, all_rows }.into());
    }
    Some(file.part.live(rows))
}
