//! Where backups are kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
};

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::{Digest, backup::ClusterFacts};
use bytes::Bytes;
use futures::{TryStreamExt, future::ok};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, local::LocalFileSystem, path::Path, prefix::PrefixStore};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const BACKUPS: &str = "backups";
const BLOBS: &str = "blobs";
/// Goes up when the release before would misread a backup.
const FORMAT: u32 = 1;

/// A folder, or a prefix in S3.
pub struct Place {
    pub(crate) name: String,
    store: Box<dyn ObjectStore>,
}

/// One backup.
#[derive(Serialize, Deserialize)]
pub(crate) struct Contents {
    pub facts: ClusterFacts,
    /// The blob of each run's [`RunBackup`](baton_protocol::backup::RunBackup), by id.
    pub runs: BTreeMap<String, Digest>,
}

/// What a backup's own file holds.
#[derive(Serialize, Deserialize)]
struct Root {
    format: u32,
    /// The blob of its [`Contents`].
    contents: Digest,
}

impl Place {
    /// A folder is made if need be, for this user alone.
    pub fn create(name: &str) -> Result<Self> {
        if !name.contains("://") {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(name);
            made.with_context(|| format!("cannot make the folder {name}"))?;
        }
        Self::open(name)
    }

    /// `name` is a folder, or `s3://bucket/prefix`.
    pub fn open(name: &str) -> Result<Self> {
        let store: Box<dyn ObjectStore> = match name.split_once("://") {
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Box::new(PrefixStore::new(baton_connectors::s3_client(bucket)?, Path::parse(prefix)?))
            }
            Some(_) => bail!("{name} is neither a folder nor s3://bucket/prefix"),
            None => {
                ensure!(std::path::Path::new(name).is_dir(), "there is no folder {name}");
                Box::new(LocalFileSystem::new_with_prefix(name)?.with_fsync(true))
            }
        };
        Ok(Self { name: name.into(), store })
    }

    /// Their numbers.
    pub(crate) async fn backups(&self) -> Result<BTreeSet<u64>> {
        self.list(BACKUPS, |it| it.location.filename()?.strip_suffix(".json")?.parse().ok()).await
    }

    pub(crate) async fn blobs(&self) -> Result<BTreeSet<Digest>> {
        self.list(BLOBS, |it| it.location.filename()?.parse().ok()).await
    }

    pub(crate) async fn list<T: Ord>(&self, folder: &str, parse: fn(&ObjectMeta) -> Option<T>) -> Result<BTreeSet<T>> {
        let listed = self.store.list(Some(&folder.into())).try_filter_map(|it| ok(parse(&it))).try_collect().await;
        listed.with_context(|| format!("cannot list {}", self.name))
    }

    pub(crate) async fn read_backup(&self, number: u64) -> Result<Contents> {
        self.read_json(self.contents_of(number).await?).await
    }

    /// The blob of a backup's [`Contents`].
    pub(crate) async fn contents_of(&self, number: u64) -> Result<Digest> {
        let (name, path) = (&self.name, backup_path(number));
        let root: Root =
            serde_json::from_slice(&self.get(&path).await?).with_context(|| format!("{name}/{path} is damaged"))?;
        ensure!(root.format <= FORMAT, "{name}/{path} was written by a later release of Baton; use that");
        Ok(root.contents)
    }

    pub(crate) async fn write_backup(&self, number: u64, contents: Digest) -> Result<()> {
        self.put(&backup_path(number), serde_json::to_vec(&Root { format: FORMAT, contents })?).await
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, digest: Digest) -> Result<T> {
        Ok(serde_json::from_slice(&self.read_blob(digest).await?)?)
    }

    pub(crate) async fn read_blob(&self, digest: Digest) -> Result<Bytes> {
        let (name, path) = (&self.name, blob_path(digest));
        let contents = self.get(&path).await?;
        ensure!(
            Digest::of(&contents) == digest,
            "{name}/{path} is damaged; once it is removed, a backup copies it again"
        );
        Ok(contents)
    }

    pub(crate) async fn write_blob(&self, digest: Digest, contents: Vec<u8>) -> Result<()> {
        ensure!(Digest::of(&contents) == digest, "the file with the digest {digest} was damaged on its way");
        self.put(&blob_path(digest), contents).await
    }

    pub(crate) async fn remove(&self, path: &Path) -> Result<()> {
        self.store.delete(path).await.with_context(|| format!("cannot remove {}/{path}", self.name))
    }

    pub(crate) async fn get(&self, path: &Path) -> Result<Bytes> {
        let read = async { self.store.get(path).await?.bytes().await };
        read.await.with_context(|| format!("cannot read {}/{path}", self.name))
    }

    pub(crate) async fn put(&self, path: &Path, contents: Vec<u8>) -> Result<()> {
        self.store
            .put(path, contents.into())
            .await
            .map(drop)
            .with_context(|| format!("cannot write {}/{path}", self.name))
    }
}

pub(crate) fn backup_path(number: u64) -> Path {
    format!("{BACKUPS}/{number:06}.json").into()
}

pub(crate) fn blob_path(digest: Digest) -> Path {
    let name = digest.to_string();
    format!("{BLOBS}/{}/{name}", &name[..2]).into()
}
