//! Which of the names in a folder are an input's files.

use crate::{InputError, error::Result, file::Layout};

/// The paths of the data files among the `names` in the folder `path`, in order.
pub(crate) fn data_files(path: &str, mut names: Vec<String>) -> Result<Vec<(String, Layout)>> {
    // Names that begin with `_` or `.` are, by custom, not data.
    names.retain(|name| !name.starts_with(['_', '.']));
    names.sort_unstable();
    let mut files = Vec::new();
    for name in &names {
        let file = join(path, name);
        files.extend(layout_of(&file)?.map(|layout| (file, layout)));
    }
    if let ([], [other, ..]) = (&files[..], &names[..]) {
        return Err(InputError::path(path, format!("holds no .parquet or .csv file, only others, such as `{other}`")));
    }
    if files.iter().any(|(_, layout)| *layout != files[0].1) {
        return Err(InputError::path(path, "holds both Parquet and CSV files; keep one kind in a folder"));
    }
    Ok(files)
}

/// The format of a file that a workflow names by itself.
pub(crate) fn layout_of_single(path: &str) -> Result<Layout> {
    layout_of(path)?.ok_or_else(|| InputError::path(path, "is neither a .parquet file nor a .csv file"))
}

/// Either part may be empty.
pub(crate) fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() || name.is_empty() { format!("{folder}{name}") } else { format!("{folder}/{name}") }
}

fn layout_of(path: &str) -> Result<Option<Layout>> {
    match path.to_ascii_lowercase().rsplit('.').take(2).collect::<Vec<_>>()[..] {
        ["parquet" | "parq" | "pq", _] => Ok(Some(Layout::Parquet { row_groups: None })),
        ["csv", _] => Ok(Some(Layout::Csv { cuts: Vec::new() })),
        // To pass over these, like a stray README, would lose rows without a word.
        ["gz" | "zst" | "bz2" | "xz" | "zip", "csv" | "parquet"] => {
            Err(InputError::path(path, "is compressed as a whole, which Baton cannot read; unpack it"))
        }
        _ => Ok(None),
    }
}
