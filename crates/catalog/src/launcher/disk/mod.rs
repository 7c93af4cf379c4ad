//! What an etcd member has on its disk.
//!
//! This reads etcd's private files, as neither its API nor its tools can do what is needed without a quorum (see
//! journal/returning-catalog-members.md). That is why `release::installed` refuses every untested release.

mod database;
mod history;
mod wal;

use std::{
    fs::{self, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, ensure};
use serde::{Serialize, de::DeserializeOwned};

use self::{database::Records, wal::Log};
pub(super) use self::{history::History, wal::Position};
use super::report::Vote;

/// A file that says that the data beside it began as a learner's, and has not been seen in a quorum. Unless its log
/// holds the promotion, it has never voted and has promised nothing.
const LEARNER_MARK: &str = "learner";
/// A file that holds a [`Vote::GivenUp`]. It lies beside the data directory, which it must outlast.
const GIVEN_UP_MARK: &str = "etcd.left";
/// A file beside the data directory, with the generation to which this member is bound.
const GENERATION_MARK: &str = "etcd.generation";
/// A file that says that the data beside it was sound when it made room for a learner's, which has not yet replaced it.
const RESERVE_MARK: &str = "reserve";
const TERMS_PER_GENERATION: u64 = 1 << 32;
const DATABASE: &str = "member/snap/db";
/// A restored log skips at least so many terms, which is more than there are ever elections.
const LEAST_SKIPPED_TERMS: u64 = 1 << 32;

/// Damage that shows only once etcd runs. The data is then set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Damage {
    #[error("etcd's data is damaged: a record fails its checksum")]
    Record,
    #[error("etcd's data is damaged: most members have other records")]
    Diverged,
    #[error("etcd's data is damaged: etcd crashes with it, and runs without it")]
    Crashes,
}

#[derive(Clone)]
pub(super) struct Disk {
    pub root: PathBuf,
    /// Where the members that this one was given listen for their peers, as `host:port`.
    pub peers: Vec<String>,
    /// Of the etcd that is to run on it.
    pub release: &'static str,
}

/// What a look at the disk has found.
#[derive(Default)]
pub(super) struct Inspection {
    /// How far the log goes, if a member could vote with it: not if it is missing, damaged or has never met a leader.
    pub log: Option<Position>,
    /// Whether the data names a peer that is none of this member's, as a copy from another cluster does, or is of
    /// another release.
    pub is_foreign: bool,
    pub history: History,
}

impl Disk {
    /// etcd's data directory.
    pub fn data(&self) -> PathBuf {
        self.root.join("etcd")
    }

    fn aside(&self) -> PathBuf {
        self.root.join("etcd.old")
    }

    /// The data directory for a trial of etcd without its data.
    pub fn trial(&self) -> PathBuf {
        self.root.join("etcd.trial")
    }

    pub fn remove_trial(&self) {
        let _ = fs::remove_dir_all(self.trial());
    }

    /// Puts the trial's data in place of the member's.
    pub fn keep_trial(&self) -> io::Result<()> {
        self.set_aside()?;
        fs::rename(self.trial(), self.data())?;
        File::open(&self.root)?.sync_all()
    }

    /// Inspects the disk, having taken back the data that made room for a learner who got no vote. It may be the only copy of a
    /// write that is within reach. etcd must not be running.
    pub fn recover(&self) -> Inspection {
        if let Err(error) = self.take_back_reserve() {
            tracing::warn!("cannot take back etcd's data: {error}");
        }
        self.inspect()
    }

    fn take_back_reserve(&self) -> io::Result<()> {
        if self.aside().join(RESERVE_MARK).exists() && !self.has_data_of_a_voter() {
            self.discard(self.data())?;
            fs::rename(self.aside(), self.data())?;
            File::open(&self.root)?.sync_all()?;
        }
        set_mark(&self.aside(), RESERVE_MARK, false)?;
        set_mark(&self.data(), RESERVE_MARK, false)
    }

    fn has_data_of_a_voter(&self) -> bool {
        let is_learner =
            self.data().join(LEARNER_MARK).exists() && !self.log().is_ok_and(|log| log.promoted_at.is_some());
        !is_learner && self.data().join("member").exists()
    }

    fn inspect(&self) -> Inspection {
        if !self.has_data_of_a_voter() {
            return Inspection::default();
        }
        let found = self.check().inspect_err(|error| tracing::warn!("etcd's data is damaged: {error:#}")).ok();
        // Term 1 has only the list of founders, which each of them writes for itself.
        found.filter(|found| found.log.is_some_and(|position| position.term > 1)).unwrap_or_default()
    }

    pub fn records(&self) -> anyhow::Result<Records> {
        let mut records = Records::new();
        database::check(&self.data().join(DATABASE), Some(&mut records))?;
        Ok(records)
    }

    fn check(&self) -> anyhow::Result<Inspection> {
        let database::Summary { applied, peer_urls } =
            database::check(&self.data().join(DATABASE), None).context("the database")?;
        let log = self.log()?;
        let position = log.last;
        // Zeros within the log look like its end. etcd would start, and ignore new entries as having been applied.
        ensure!(applied <= position.index, "the log ends at entry {}, and the database has {applied}", position.index);
        let is_own = |url: &String| self.peers.iter().any(|peer| url.split_once("://").is_some_and(|it| it.1 == peer));
        let is_foreign = !peer_urls.iter().all(is_own) || super::release::of_data(&self.data()) != self.release;
        Ok(Inspection { log: Some(position), is_foreign, history: log.history(applied) })
    }

    /// How far the log goes. etcd may be running.
    pub fn position(&self) -> anyhow::Result<Position> {
        Ok(self.log()?.last)
    }

    /// What the log has committed, given that the entry `applied` is. etcd may be running.
    pub fn history(&self, applied: u64) -> anyhow::Result<History> {
        Ok(self.log()?.history(applied))
    }

    /// Whether etcd has taken or been sent a snapshot.
    pub fn has_snapshot(&self) -> bool {
        let mut files = fs::read_dir(self.data().join("member/snap")).into_iter().flatten().flatten();
        files.any(|file| file.path().extension().is_some_and(|extension| extension == "snap"))
    }

    /// Readies the log to be the only one of a rebuilt cluster.
    pub fn commit_all(&self) -> anyhow::Result<()> {
        self.log()?.commit_all()
    }

    /// A restored log counts terms from 1 again, and could arrive at the very term of the restored stamp (see
    /// `etcd/incarnation.rs`). So such a log goes on from a random term.
    pub fn adopt(&self) -> anyhow::Result<()> {
        let log = self.log()?;
        if log.is_restored && log.term() < LEAST_SKIPPED_TERMS {
            log.skip_terms(LEAST_SKIPPED_TERMS + (rand::random::<u64>() >> 16))?;
        }
        Ok(())
    }

    /// An absent member may have entries of terms that an old disk has forgotten, and Raft would take new entries of such a term
    /// for the same. So within its generation the log goes on from the number of seconds on the clock, which grows faster than
    /// elections are held.
    pub fn skip_forgotten_terms(&self) -> anyhow::Result<()> {
        let log = self.log()?;
        let terms =
            UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().saturating_sub(log.term() % TERMS_PER_GENERATION);
        if terms > 0 { log.skip_terms(terms) } else { Ok(()) }
    }

    /// That of the latest term that the log has seen.
    pub fn generation_of_term(&self) -> anyhow::Result<u64> {
        Ok(self.log()?.term() / TERMS_PER_GENERATION)
    }

    pub fn skip_to_generation(&self, generation: u64) -> anyhow::Result<()> {
        let log = self.log()?;
        let generations = generation - log.term() / TERMS_PER_GENERATION;
        log.skip_terms(generations * TERMS_PER_GENERATION)
    }

    fn log(&self) -> anyhow::Result<Log> {
        Log::read(&self.data().join("member/wal"))
    }

    /// Leaves an empty data directory. What was there is kept for an operator, until the next time.
    pub fn set_aside(&self) -> io::Result<()> {
        let (data, aside) = (self.data(), self.aside());
        if data.join(LEARNER_MARK).exists() {
            // Renamed first, lest a crash leave the data without its mark.
            self.discard(data.clone())?;
        } else if data.join("member").exists() {
            self.discard(aside.clone())?;
            fs::rename(&data, aside)?;
        }
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&data)?;
        File::open(&self.root)?.sync_all()
    }

    fn discard(&self, folder: PathBuf) -> io::Result<()> {
        let bin = self.root.join("etcd.deleted");
        let _ = fs::remove_dir_all(&bin);
        if folder.exists() { fs::rename(folder, &bin).and_then(|()| fs::remove_dir_all(&bin)) } else { Ok(()) }
    }

    pub fn vote(&self) -> Vote {
        self.read_note(GIVEN_UP_MARK).map_or(Vote::Kept, Vote::GivenUp)
    }

    pub fn mark_vote(&self, vote: Vote) -> io::Result<()> {
        match vote {
            _ if vote == self.vote() => Ok(()),
            Vote::GivenUp(position) => self.write_note(GIVEN_UP_MARK, position),
            Vote::Kept => set_mark(&self.root, GIVEN_UP_MARK, false),
        }
    }

    /// Fails unless the disk takes a write.
    pub fn probe(&self) -> io::Result<()> {
        fs::create_dir_all(&self.root)?;
        [true, false].into_iter().try_for_each(|is_set| set_mark(&self.root, "probe", is_set))
    }

    pub fn generation(&self) -> u64 {
        self.read_note(GENERATION_MARK).unwrap_or(0)
    }

    pub fn mark_generation(&self, generation: u64) -> io::Result<()> {
        self.write_note(GENERATION_MARK, generation)
    }

    fn read_note<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_slice(&fs::read(self.root.join(name)).ok()?).ok()
    }

    fn write_note(&self, name: &str, note: impl Serialize) -> io::Result<()> {
        let draft = self.root.join("etcd.draft");
        fs::write(&draft, serde_json::to_vec(&note)?)?;
        File::open(&draft)?.sync_all()?;
        fs::rename(draft, self.root.join(name))?;
        File::open(&self.root)?.sync_all()
    }

    /// Sets the data aside. If it `is_sound`, it is held in reserve until the learner has a vote.
    pub fn make_room_for_learner(&self, is_sound: bool) -> io::Result<()> {
        if is_sound {
            self.mark_voter()?;
            set_mark(&self.data(), RESERVE_MARK, true)?;
        }
        self.set_aside()?;
        set_mark(&self.data(), LEARNER_MARK, true)
    }

    pub fn mark_voter(&self) -> io::Result<()> {
        set_mark(&self.aside(), RESERVE_MARK, false)?;
        set_mark(&self.data(), LEARNER_MARK, false)
    }
}

fn set_mark(folder: &Path, name: &str, is_set: bool) -> io::Result<()> {
    let mark = folder.join(name);
    if is_set == mark.exists() {
        return Ok(());
    }
    if is_set { fs::write(mark, "") } else { fs::remove_file(mark) }?;
    File::open(folder)?.sync_all()
}
