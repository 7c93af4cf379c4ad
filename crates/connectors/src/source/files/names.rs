//! Which of the names in a folder are an input's files. A folder is read whole or refused: each name in it is a data
//! file, or is known to hold no rows, or is the reason for a refusal.

use std::collections::BTreeSet;

use crate::{
    InputError,
    error::Result,
    format::{self, FORMATS, Format},
    store::Entry,
};

/// Folders that hold a table format's log, which alone says which of the table's files count; with what they show.
pub(super) const LOGS: [(&str, &str); 3] = [
    ("_delta_log", "a Delta table"),
    (".hoodie", "a Hudi table"),
    ("_spark_metadata", "the output of a Spark streaming query"),
];
pub(super) const ICEBERG: &str = "an Iceberg table";

/// The paths of the data files among the `entries` of the folder `path`, in order.
pub(super) fn data_files(path: &str, mut entries: Vec<Entry>) -> Result<Vec<String>> {
    entries.sort_unstable();
    if let Some((table, sign)) = entries.iter().find_map(|entry| Some((table_format(entry)?, &entry.name))) {
        return Err(table_refusal(path, &format!("is {table}, as its `{sign}` shows")));
    }
    let (mut files, mut formats) = (Vec::new(), BTreeSet::new());
    for entry in &entries {
        if let Some(format) = format_of_entry(entry).map_err(|why| InputError::path(path, format!("holds {why}")))? {
            let file = join(path, &entry.name);
            if let Some(flaw) = entry.flaw {
                return Err(InputError::path(&file, flaw));
            }
            files.push(file);
            formats.insert(format.name());
        }
    }
    let mut kinds = FORMATS.iter().map(|format| format.name()).filter(|name| formats.contains(name));
    if let (Some(one), Some(other)) = (kinds.next(), kinds.next()) {
        return Err(InputError::path(path, format!("holds both {one} and {other} files; keep one kind in a folder")));
    }
    Ok(files)
}

/// `what` says that `path` is a table of some format, or a part of one.
pub(super) fn table_refusal(path: &str, what: &str) -> InputError {
    let why = "Baton cannot read its log yet, and its files alone would include deleted rows";
    InputError::path(path, format!("{what}. {why}; export the table to a folder of plain Parquet files"))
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

fn table_format(Entry { name, is_folder, .. }: &Entry) -> Option<&'static str> {
    match name.as_str() {
        "metadata" if *is_folder => Some(ICEBERG),
        name if name.starts_with("_committed_") => Some("a table under Databricks' commit protocol"),
        name => LOGS.iter().find(|(log, _)| *log == name).map(|(_, table)| *table),
    }
}

/// `None` for what holds no rows. An error completes the sentence "the folder holds ...".
fn format_of_entry(Entry { name, is_folder, .. }: &Entry) -> Result<Option<&'static dyn Format>, String> {
    // macOS keeps a file's attributes in `._NAME`.
    let (format, is_hidden) = (format::of(name).filter(|_| !name.starts_with("._")), name.starts_with(['_', '.']));
    let refusal = match name {
        // Such as `.snapshot` and `.ipynb_checkpoints`, which file systems and editors make.
        _ if *is_folder && name.starts_with('.') => return Ok(None),
        _ if *is_folder && name.contains('=') => {
            "the partition folder `{}`, and Baton cannot read those yet; give one partition, or export the table to \
             one folder with its partition columns in the files"
        }
        _ if *is_folder && name == "_temporary" => {
            "`{}`, so a job is still writing it or has failed; wait, or remove it"
        }
        _ if *is_folder => {
            "the folder `{}`, and folders inside an input are not read; move its files up, or move it out"
        }
        // Spark and pyarrow would pass over it, and DuckDB would read it.
        _ if is_hidden && format.is_some() => {
            "`{}`, which is hidden and yet looks like data; rename it, or move it out"
        }
        _ if format.is_some() => return Ok(format),
        _ if is_compressed(name) && !name.starts_with("._") => "`{}`, which is compressed as a whole; unpack it",
        _ if is_hidden || is_documentation(name) => return Ok(None),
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
