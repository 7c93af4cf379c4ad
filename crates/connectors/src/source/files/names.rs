//! Which of the names in a folder are an input's files. A folder is read whole or refused: each name in it is a data
//! file, or is known to hold no rows, or is the reason for a refusal.

use std::collections::BTreeSet;

use super::partitions;
use crate::{
    InputError,
    error::Result,
    format::{self, FORMATS, Format},
    store::Entry,
};

/// What a name in a folder stands for.
pub(super) enum Kind {
    Data,
    /// One whose files belong to the input too.
    Folder,
    NoRows,
}

/// Refuses the folder at `path` if its data `files` are of several formats.
pub(super) fn check_one_format<'a>(path: &str, files: impl Iterator<Item = &'a String>) -> Result<()> {
    let formats = BTreeSet::from_iter(files.filter_map(|file| Some(format::of(file)?.name())));
    let mut kinds = FORMATS.iter().map(|format| format.name()).filter(|name| formats.contains(name));
    let (Some(one), Some(other)) = (kinds.next(), kinds.next()) else { return Ok(()) };
    Err(InputError::path(path, format!("holds both {one} and {other} files; keep one kind in a folder")))
}

/// The format of a data file.
pub(super) fn format_of(path: &str) -> Result<&'static dyn Format> {
    format::of(path).ok_or_else(|| match is_compressed(path) {
        true => InputError::path(path, "is compressed as a whole, which Baton cannot read; unpack it"),
        false => InputError::path(path, format!("is {}", of_no_format())),
    })
}

/// Either part may be empty.
pub(crate) fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() || name.is_empty() { format!("{folder}{name}") } else { format!("{folder}/{name}") }
}

/// Whether it is a folder of some program's own, which no wildcard leads into.
pub(super) fn is_private_folder(Entry { name, is_folder, .. }: &Entry) -> bool {
    *is_folder && (name.starts_with('.') || name == "_temporary")
}

/// An error completes the sentence "the folder holds ...".
pub(super) fn kind_of(Entry { name, is_folder, .. }: &Entry) -> Result<Kind, String> {
    // macOS keeps a file's attributes in `._NAME`.
    let (format, is_hidden) = (format::of(name).filter(|_| !name.starts_with("._")), name.starts_with(['_', '.']));
    let refusal = match name {
        // Such as `.snapshot` and `.ipynb_checkpoints`, which file systems and editors make.
        _ if *is_folder && name.starts_with('.') => return Ok(Kind::NoRows),
        _ if *is_folder && partitions::is_folder(name) => return Ok(Kind::Folder),
        _ if *is_folder && name == "_temporary" => {
            "`{}`, so a job is still writing it or has failed; wait, or remove it"
        }
        _ if *is_folder => {
            "the folder `{}`, which is no partition such as `year=2026`; move it out, or give a glob such as `**/*.parquet`"
        }
        // Spark and pyarrow would pass over it, and DuckDB would read it.
        _ if is_hidden && format.is_some() => {
            "`{}`, which is hidden and yet looks like data; rename it, or move it out"
        }
        _ if format.is_some() => return Ok(Kind::Data),
        _ if is_compressed(name) && !name.starts_with("._") => "`{}`, which is compressed as a whole; unpack it",
        // Hadoop marks a folder in S3 with an empty object beside it.
        _ if is_hidden || is_documentation(name) || name.ends_with("_$folder$") => return Ok(Kind::NoRows),
        _ => &format!("`{{}}`, which is {}; move it out, or begin its name with `_`", of_no_format()),
    };
    Err(refusal.replace("{}", name))
}

/// Completes the sentence "the file is ...".
fn of_no_format() -> String {
    format!("neither a {} file", format::extensions(" file nor a "))
}

fn is_compressed(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    matches!(name.rsplit_once('.'), Some((rest, "gz" | "zst" | "bz2" | "xz" | "zip")) if format::of(rest).is_some())
}

fn is_documentation(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    matches!(name.split('.').next(), Some("readme" | "license")) || name.ends_with(".md") || name.ends_with(".crc")
}
