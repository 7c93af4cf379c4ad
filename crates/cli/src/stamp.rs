//! Keeps a node out of a folder that it would misread, or take for empty.
//!
//! A stamp is the name of an empty file, such as `.format=1`. So damage to the folder's contents, which the node
//! repairs by itself, is never mistaken for another release's files, which it must leave alone.

use std::{fs, path::Path};

use anyhow::{Context, Result, bail};

/// Goes up with any change to what a worker or the catalog keeps on disk.
const DISK_FORMAT: &str = "8";

/// For every node.
pub fn check_format(dir: &Path) -> Result<()> {
    let Some(found) = other_stamp(dir, ".format=", DISK_FORMAT)? else { return Ok(()) };
    bail!(
        "{} was written by a release of Baton with disk format {found}, and this one has format {DISK_FORMAT}; run \
         that release, or give an empty --dir",
        dir.display()
    )
}

/// etcd keeps its members' URLs with its data, so a member cannot change between plain and TLS.
pub fn check_etcd_scheme(dir: &Path, has_tls: bool) -> Result<()> {
    if other_stamp(dir, ".scheme=", if has_tls { "https" } else { "http" })?.is_some() {
        let (dir, was) = (dir.display(), if has_tls { "without" } else { "with" });
        bail!("the etcd member in {dir} was started {was} --tls, which cannot change; give an empty --dir");
    }
    Ok(())
}

/// The folder's stamp of this kind, if it is not `own`. A folder that has none gets it.
fn other_stamp(dir: &Path, kind: &str, own: &str) -> Result<Option<String>> {
    let look = || {
        let _claim = baton_host::claim_folder(dir)?;
        let stamp = |entry: fs::DirEntry| Some(entry.file_name().to_str()?.strip_prefix(kind)?.to_owned());
        let other = fs::read_dir(dir)?.flatten().filter_map(stamp).find(|found| found != own);
        if other.is_none() {
            // A full disk must not keep a node down. The name becomes durable with the folder's first synced file.
            let _ = fs::File::create(dir.join(format!("{kind}{own}")));
        }
        std::io::Result::Ok(other)
    };
    look().with_context(|| format!("cannot use the folder {}", dir.display()))
}
