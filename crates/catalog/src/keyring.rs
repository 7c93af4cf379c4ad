//! The keys under which a catalog's values may be encrypted: the present authority's, and those of former ones.
//!
//! A worker keeps each key that it has known in its folder. So a new authority needs no step by hand, and no value is ever rewritten
//! for it. Workers with new disks get the former keys from the catalog, which has them under the present one.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use baton_security::Cipher;
use bytes::Bytes;
use parking_lot::RwLock;

use crate::Unavailable;

/// In a worker's folder. Each file is a copy of a `tokens.pub`, by any name.
const FOLDER: &str = "catalog-keys";
/// An encrypted value has this, the id of its key, and a random salt. No earlier release has begun a value so.
const MAGIC: [u8; 8] = *b"\xc1baton\x00\x01";
type Salt = [u8; 16];

/// See the module.
pub(crate) struct Keyring {
    /// A worker without credentials has none, and only decrypts.
    present: Option<(u64, Cipher)>,
    all: RwLock<BTreeMap<u64, Cipher>>,
    folder: PathBuf,
}

/// A value is encrypted under a key that the ring lacks.
pub(crate) struct UnknownKey;

impl From<UnknownKey> for Unavailable {
    fn from(_: UnknownKey) -> Self {
        Self::Other(format!(
            "the catalog is encrypted by another authority. Start a worker that has run under that one, with its disk and \
             --tls; or copy that one's tokens.pub into {FOLDER}/ in a worker's --dir, and restart it"
        ))
    }
}

impl Keyring {
    /// That of the worker whose folder is `dir`.
    pub fn open(dir: &Path, present: Option<Cipher>) -> Self {
        let folder = dir.join(FOLDER);
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        let kept = files.filter_map(|file| Cipher::from_pem(&fs::read(file.path()).ok()?));
        let all = RwLock::new(kept.map(|cipher| (cipher.id(), cipher)).collect());
        let ring = Self { present: present.clone().map(|cipher| (cipher.id(), cipher)), all, folder };
        present.into_iter().for_each(|cipher| _ = ring.add(cipher));
        ring
    }

    /// Whether it is that of a cluster which has never been secured.
    pub(crate) fn is_empty(&self) -> bool {
        self.all.read().is_empty()
    }

    /// Whether the key is new. This may wait for the disk.
    pub(crate) fn add(&self, cipher: Cipher) -> bool {
        let id = cipher.id();
        let is_new = self.all.write().insert(id, cipher.clone()).is_none();
        if is_new && let Err(error) = self.save(id, &cipher) {
            tracing::warn!(%error, "cannot keep a copy of the catalog's key");
        }
        is_new
    }

    fn save(&self, id: u64, cipher: &Cipher) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let mut file = File::create(self.folder.join(format!("{id:016x}.pub")))?;
        file.write_all(cipher.pem())?;
        file.sync_all()?;
        self.folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
    }

    /// Each former key, under a name that is its own for as long as the present key is.
    pub(crate) fn former(&self) -> Vec<(String, Cipher)> {
        let Some((present, _)) = self.present else { return Vec::new() };
        let all = self.all.read();
        let former = all.iter().filter(|(id, _)| **id != present);
        former.map(|(id, cipher)| (format!("{present:016x}/{id:016x}"), cipher.clone())).collect()
    }

    pub(crate) fn encrypt(&self, value: &Bytes) -> Bytes {
        let Some((id, cipher)) = &self.present else { return value.clone() };
        let salt: Salt = rand::random();
        [&MAGIC[..], &id.to_be_bytes(), &salt, &cipher.encrypt(&salt, value)].concat().into()
    }

    /// A value in the clear is left as it is. So is a damaged one, which its reader then finds malformed.
    pub(crate) fn decrypt(&self, value: &Bytes) -> Result<Bytes, UnknownKey> {
        let parts = || {
            let (id, rest) = value.strip_prefix(&MAGIC)?.split_first_chunk()?;
            Some((u64::from_be_bytes(*id), rest.split_first_chunk::<{ size_of::<Salt>() }>()?))
        };
        let Some((id, (salt, encrypted))) = parts() else { return Ok(value.clone()) };
        let cipher = self.all.read().get(&id).cloned().ok_or(UnknownKey)?;
        Ok(cipher.decrypt(salt, encrypted).map_or_else(|| value.clone(), Bytes::from))
    }
}
