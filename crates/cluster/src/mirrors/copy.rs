//! A mirror's files: a snapshot of the mirrored keys, and a log of their changes.
//!
//! Both are numbered segments. One more file, the head, has the worker's report, names the segments, and holds the latest changes.
//! So a batch and its report reach the disk together, and a worker that starts reads nothing else. Two files take turns as the head,
//! as a power cut may tear the one that is being written.

use std::{io, sync::Arc};

use baton_host::{Disk, in_place};
use baton_mirror::{Position, Report};
use baton_protocol::{
    copies::Member,
    stored::{self, Never, Stored},
};
use serde::{Deserialize, Serialize};

use super::layout::{Changes, REVOKED, bytes_of};

const FOLDER: &str = "mirror";
const HEADS: [&str; 2] = ["mirror/head-0", "mirror/head-1"];
/// The changes in the head become a segment once they are larger than this.
const TAIL_BYTES: usize = 64 << 10;
/// A smaller log is not worth a new snapshot.
const LEAST_LOG_BYTES: usize = 4 << 20;

/// Some segments, and the changes that follow them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// Drawn for each snapshot.
    id: u64,
    segments: u64,
    bytes: usize,
    snapshot_bytes: usize,
    /// The revoked tokens always stay here, as a worker needs them without the catalog.
    pub tail: Changes,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub report: Report<String>,
    /// The batch that had been confirmed when the copy's last was cut.
    pub confirmed: Option<Position>,
    pub contents: Contents,
    /// A few mirrors, so that an empty catalog can say whom it waits for.
    pub others: Vec<Member>,
    /// Set by a stop, until the worker has caught up again. The roster may change without such a disk.
    #[serde(default)]
    pub has_stopped: bool,
}

/// It has its own name, so that it cannot pass for another.
#[derive(Serialize, Deserialize)]
struct Segment(String, Changes);

/// With the number of the write.
#[derive(Serialize, Deserialize)]
struct HeadFile(usize, Head);

impl Stored for HeadFile {
    type Format8 = Never;
}

impl Stored for Segment {
    type Format8 = Never;
}

impl Contents {
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }

    /// All that it has so far is its snapshot.
    pub fn end_snapshot(&mut self) {
        self.snapshot_bytes = self.bytes;
    }

    pub fn is_mostly_log(&self) -> bool {
        self.bytes > 3 * self.snapshot_bytes + LEAST_LOG_BYTES
    }

    /// The segments, and then the tail.
    pub fn parts(&self) -> std::ops::RangeInclusive<u64> {
        0..=self.segments
    }

    /// Adds changes. No head knows of them yet.
    pub async fn append(&mut self, disk: &dyn Disk, changes: Changes) -> io::Result<()> {
        let bytes =
            bytes_of(&self.tail) - self.tail.get(REVOKED).into_iter().flatten().map(|it| it.len()).sum::<usize>();
        if bytes > TAIL_BYTES {
            let segment = Segment(self.path(self.segments), self.tail.clone());
            disk.write_record(&segment.0, in_place(bytes, || stored::seal(&segment))).await?;
            (self.segments, self.bytes) = (self.segments + 1, self.bytes + bytes);
            self.tail.retain(|key, _| key == REVOKED);
        }
        self.tail.extend(changes);
        Ok(())
    }

    /// Gives none if the disk has lost or damaged it.
    pub async fn read(&self, disk: &dyn Disk, part: u64) -> io::Result<Option<Changes>> {
        if part == self.segments {
            return Ok(Some(self.tail.clone()));
        }
        let path = self.path(part);
        Ok(read_sealed(disk, &path).await?.filter(|Segment(name, _)| *name == path).map(|segment| segment.1))
    }

    fn path(&self, segment: u64) -> String {
        format!("{}{segment}", self.prefix())
    }

    fn prefix(&self) -> String {
        format!("{FOLDER}/{:016x}-", self.id)
    }
}

/// Gives none if the file is damaged, or certainly not there. After any other error it may be sound.
pub(crate) async fn read_sealed<T: Stored>(disk: &dyn Disk, path: &str) -> io::Result<Option<T>> {
    match disk.read(path).await {
        Ok(bytes) => Ok(in_place(bytes.len(), || stored::unseal(&bytes))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// What a mirror's files hold, for a check from outside: the report, and the changes, of which the newest come first.
pub fn inspect_mirror<'a>(file: impl Fn(&str) -> Option<&'a [u8]>) -> (Report<String>, impl Iterator<Item = Changes>) {
    let HeadFile(_, Head { report, contents, .. }) = newest(HEADS.map(|path| stored::unseal(file(path)?)));
    let (tail, numbers) = (contents.tail.clone(), (0..contents.segments).rev());
    let segments = numbers.map_while(move |number| stored::unseal(file(&contents.path(number))?));
    (report, [tail].into_iter().chain(segments.map(|Segment(_, changes)| changes)))
}

fn newest(heads: [Option<HeadFile>; 2]) -> HeadFile {
    heads.into_iter().flatten().max_by_key(|file| file.0).unwrap_or(HeadFile(0, Head::default()))
}

pub(crate) struct Files {
    pub disk: Arc<dyn Disk>,
    /// As it was found, or last written.
    pub head: Head,
    /// Whether this process has synced that, and tried no other since.
    pub is_synced: bool,
    /// How often it has removed segments, among which may have been those of a snapshot that was being taken.
    pub sweeps: u64,
    writes: usize,
    /// Whether the other file has the same.
    is_in_both: bool,
    next_scrubbed: u64,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            head: Head::default(),
            is_synced: false,
            sweeps: 0,
            writes: 0,
            is_in_both: false,
            next_scrubbed: 0,
        }
    }

    /// The head that an earlier process has left.
    pub async fn read(&mut self) -> io::Result<Head> {
        let HeadFile(writes, head) = newest(self.read_heads().await?);
        // That process may have died before its sync, and the other file is written over next.
        let _ = self.disk.sync(HEADS[writes % 2]).await;
        self.writes = writes;
        Ok(head)
    }

    async fn read_heads(&self) -> io::Result<[Option<HeadFile>; 2]> {
        Ok([read_sealed(&*self.disk, HEADS[0]).await?, read_sealed(&*self.disk, HEADS[1]).await?])
    }

    pub async fn write(&mut self, head: Head) -> io::Result<()> {
        if self.is_synced && head == self.head {
            return Ok(());
        }
        self.is_synced = false;
        let file = HeadFile(self.writes + 1, head);
        let bytes = in_place(bytes_of(&file.1.contents.tail), || stored::seal(&file));
        self.disk.write_record(HEADS[file.0 % 2], bytes).await?;
        let former = std::mem::replace(&mut self.head, file.1);
        (self.is_synced, self.writes, self.is_in_both) = (true, file.0, false);
        if former.contents.id != self.head.contents.id && former.contents.segments > 0 {
            self.remove_others().await;
        }
        Ok(())
    }

    /// Removes the segments that the head does not name. Gives the number of this sweep.
    pub async fn remove_others(&mut self) -> u64 {
        self.sweeps += 1;
        let own = self.head.contents.prefix();
        for path in self.disk.list(FOLDER).await.unwrap_or_default() {
            if self.is_synced && !HEADS.contains(&&*path) && !path.starts_with(&own) {
                let _ = self.disk.remove(&path).await;
            }
        }
        self.sweeps
    }

    /// Reads back the heads and the next segment, and makes the heads alike. Gives `false` if the copy is lost.
    pub async fn scrub(&mut self) -> io::Result<bool> {
        if !self.is_in_both || self.read_heads().await?.iter().any(Option::is_none) {
            let was_whole = std::mem::take(&mut self.is_synced) && !self.is_in_both;
            self.is_in_both = self.write(self.head.clone()).await.is_ok() && was_whole;
        }
        let contents = &self.head.contents;
        self.next_scrubbed = (self.next_scrubbed + 1) % contents.segments.max(1);
        Ok(contents.read(&*self.disk, self.next_scrubbed).await?.is_some())
    }
}
