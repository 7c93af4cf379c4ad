//! Reads etcd's write-ahead log, to learn how far it goes and whether it is whole.
//!
//! A file is a series of records, each behind a word that gives its length and padding, and then zeros. Checksums
//! are cumulative, and the first record of a file carries over that of the file before.

use std::{
    fs::{self, File},
    io::{BufReader, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use prost::Message;
use serde::{Deserialize, Serialize};

use super::{History, TERMS_PER_GENERATION};

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const HARD_STATE: i64 = 3;
const CARRIED_CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;
const ADD_VOTER: i32 = 0;
const MAX_RECORD_BYTES: u64 = 16 << 20;
const SECTOR_BYTES: u64 = 512;

/// The last entry of a log. Raft's order: the greater position has all that the lesser had committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    pub fn generation(self) -> u64 {
        self.term / TERMS_PER_GENERATION
    }
}

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(uint32, tag = 2)]
    checksum: u32,
    #[prost(bytes = "vec", tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = 1)]
    member: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(bool, tag = 1)]
    changes_members: bool,
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
    #[prost(bytes = "vec", tag = 4)]
    data: Vec<u8>,
}

#[derive(Message)]
struct ChangeOfMembers {
    #[prost(int32, tag = 2)]
    kind: i32,
    #[prost(uint64, tag = 3)]
    member: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(uint64, tag = 2)]
    term: u64,
}

#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = 1)]
    term: u64,
    #[prost(uint64, tag = 2)]
    vote: u64,
    #[prost(uint64, tag = 3)]
    commit: u64,
}

#[derive(Default)]
pub(super) struct Log {
    pub last: Position,
    /// The index of the entry that makes this log's member a voter, if that is in the files.
    pub promoted_at: Option<u64>,
    /// Whether it has a snapshot of term 1, which only `etcdctl snapshot restore` writes, as that term has no leader.
    pub is_restored: bool,
    /// The first entry of each term, as far as the files tell.
    beginnings: Vec<Position>,
    member: u64,
    state: HardState,
    checksum: u32,
    /// Where the next record would go.
    end: (PathBuf, u64),
}

impl Log {
    pub fn read(folder: &Path) -> anyhow::Result<Log> {
        let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
        paths.sort();
        let mut log = Log::default();
        for path in &paths {
            log.read_file(path).with_context(|| path.display().to_string())?;
        }
        Ok(log)
    }

    fn read_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufReader::new(File::open(path)?);
        self.end = (path.into(), 0);
        let mut word = [0; 8];
        while file.read_exact(&mut word).is_ok() && word != [0; 8] {
            let (length, padding) = (u64::from_le_bytes(word) & ((1 << 56) - 1), u64::from(word[7] & 7));
            ensure!(length <= MAX_RECORD_BYTES, "a record at byte {} is too long", self.end.1);
            let mut bytes = Vec::new();
            let is_cut_short =
                (&mut file).take(length + padding).read_to_end(&mut bytes)? < (length + padding) as usize;
            match Record::decode(&bytes[..bytes.len().min(length as usize)]) {
                Ok(record) if !is_cut_short && self.continues_with(&record) => self.note(record)?,
                // A power cut leaves this, and nobody was told of the write. If it is not the end of the log, the next
                // file's checksum will not match.
                _ if is_cut_short || has_unwritten_sector(self.end.1 + 8, &bytes) => break,
                _ => bail!("the record at byte {} is damaged", self.end.1),
            }
            self.end.1 += 8 + length + padding;
        }
        Ok(())
    }

    fn continues_with(&self, record: &Record) -> bool {
        let is_first = record.kind == CARRIED_CHECKSUM && self.checksum == 0;
        is_first || record.checksum == crc32c::crc32c_append(self.checksum, &record.data)
    }

    fn note(&mut self, record: Record) -> anyhow::Result<()> {
        self.checksum = record.checksum;
        match record.kind {
            METADATA => self.member = Metadata::decode(&*record.data)?.member,
            ENTRY => {
                // An entry replaces any at or after its index.
                let Entry { changes_members, term, index, data } = Entry::decode(&*record.data)?;
                self.last = Position { term, index };
                self.beginnings.truncate(self.beginnings.partition_point(|first| first.index < index));
                if self.beginnings.last().is_none_or(|first| first.term != term) {
                    self.beginnings.push(self.last);
                }
                let change = changes_members.then(|| ChangeOfMembers::decode(&*data)).transpose()?;
                let promotes = change.is_some_and(|change| change.kind == ADD_VOTER && change.member == self.member);
                self.promoted_at = self.promoted_at.filter(|&at| at < index).or(promotes.then_some(index));
            }
            SNAPSHOT => {
                let Snapshot { term, index } = Snapshot::decode(&*record.data)?;
                // One that the leader has sent replaces the log.
                if self.last < (Position { term, index }) {
                    self.last = Position { term, index };
                    self.beginnings = vec![self.last];
                }
                self.is_restored |= term == 1;
            }
            HARD_STATE => self.state = HardState::decode(&*record.data)?,
            _ => {}
        }
        Ok(())
    }

    /// The latest term that it has seen.
    pub fn term(&self) -> u64 {
        self.state.term.max(self.last.term)
    }

    /// The mark of what is committed lags, so it takes the index of an entry that has been `applied`.
    pub fn history(&self, applied: u64) -> History {
        History::new(&self.beginnings, self.state.commit.max(applied).min(self.last.index))
    }

    /// Marks every entry as committed, as a new leader would. A follower's mark lags behind what clients were told,
    /// and `--force-new-cluster` throws away whatever lies beyond the mark.
    pub fn commit_all(self) -> anyhow::Result<()> {
        self.append(HardState { term: self.term(), commit: self.last.index, ..self.state })
    }

    /// Moves on by so many terms, as if they had all passed without a leader.
    pub fn skip_terms(self, terms: u64) -> anyhow::Result<()> {
        self.append(HardState { term: self.term() + terms, vote: 0, ..self.state })
    }

    fn append(&self, state: HardState) -> anyhow::Result<()> {
        let data = state.encode_to_vec();
        let checksum = crc32c::crc32c_append(self.checksum, &data);
        let mut record = Record { kind: HARD_STATE, checksum, data }.encode_to_vec();
        let (length, padding) = (record.len(), record.len().next_multiple_of(8) - record.len());
        record.resize(length + padding, 0);
        let word = length as u64 | if padding == 0 { 0 } else { (0x80 | padding as u64) << 56 };

        let mut file = File::options().write(true).open(&self.end.0)?;
        file.set_len(self.end.1)?;
        file.seek(SeekFrom::End(0))?;
        file.write_all(&[&word.to_le_bytes(), &record[..]].concat())?;
        Ok(file.sync_all()?)
    }
}

fn has_unwritten_sector(offset: u64, bytes: &[u8]) -> bool {
    let (first, rest) = bytes.split_at(bytes.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize));
    std::iter::once(first).chain(rest.chunks(SECTOR_BYTES as usize)).any(|sector| sector.iter().all(|&byte| byte == 0))
}
