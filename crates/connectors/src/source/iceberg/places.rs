//! Iceberg names every file by an absolute URI. This finds it in the data root, and leads nowhere else.

use serde::{Deserialize, Serialize};

use crate::{root::inside, source::join};

#[derive(Serialize, Deserialize)]
pub(super) struct Places {
    /// Where the metadata says that the table is, in [`plain`] form.
    pub location: String,
    /// Where it is in the data root. It may have been copied, or be mounted elsewhere than its writer saw it.
    pub folder: String,
    /// The names of the data root, in [`plain`] form.
    pub roots: Vec<String>,
}

impl Places {
    /// Of the table at `location`, whose metadata file has this path unless a catalog has sent it.
    pub fn new(location: &str, metadata_file: Option<&str>, roots: Vec<String>) -> Result<Self, String> {
        let mut parents = metadata_file.unwrap_or_default().rsplitn(3, '/').skip(1);
        let folder = match parents.next() {
            Some(super::METADATA) => parents.next().unwrap_or_default().into(),
            _ => in_root(&roots, &plain(location))?,
        };
        Ok(Self { location: plain(location), folder, roots })
    }

    /// A file's path in the data root.
    pub fn path(&self, uri: &str) -> Result<String, String> {
        let uri = plain(uri);
        below(&self.location, &uri).map_or_else(|| in_root(&self.roots, &uri), |path| Ok(join(&self.folder, &path)))
    }
}

/// As a data root is written. Unlike a URL's, the path has no escapes.
pub fn plain(uri: &str) -> String {
    let uri = uri.trim_end_matches('/');
    match uri.split_once(':') {
        Some(("file", path)) => format!("/{}", path.trim_start_matches('/')),
        Some(("s3a" | "s3n", rest)) => format!("s3:{rest}"),
        _ => uri.into(),
    }
}

fn in_root(roots: &[String], uri: &str) -> Result<String, String> {
    let outside = || format!("it names `{uri:.200}`, which is outside the table's folder and its data root");
    roots.iter().find_map(|root| below(root, uri)).ok_or_else(outside)
}

fn below(folder: &str, uri: &str) -> Option<String> {
    let rest = uri.strip_prefix(folder).filter(|rest| rest.is_empty() || rest.starts_with('/'))?;
    inside(rest.trim_start_matches('/')).ok()
}

#[test]
fn a_moved_table_is_found_and_nothing_outside_the_root() {
    let places = Places::new("s3a://old/t/", Some("new/metadata/v1.metadata.json"), vec!["/lake".into()]).unwrap();
    assert_eq!(places.path("s3://old/t/data/a%20b.parquet").unwrap(), "new/data/a%20b.parquet");
    assert_eq!(places.path("file:///lake/raw/a.parquet").unwrap(), "raw/a.parquet");
    for uri in ["s3://old/t2/a", "s3://old/t/../a", "file:/lake2/a", "/lake/../a", "a", "hdfs://host/lake/a"] {
        assert!(places.path(uri).is_err(), "{uri}");
    }
}
