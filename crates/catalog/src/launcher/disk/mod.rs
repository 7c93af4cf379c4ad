//! What an etcd member has on its disk.
//!
//! This reads etcd's private files, as neither its API nor its tools can do what is needed without a quorum (see
//! journal/returning-catalog-members.md). That is why `release::installed` refuses every untested release.

mod database;
mod wal;

use std::{
    fs::{self, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use anyhow::{Context, ensure};

pub(super) use self::wal::Position;
use self::{database::Records, wal::Log};

/// A file that says that the data beside it began as a learner's, and has not been seen in a quorum. Unless its log
/// holds the promotion, it has never voted and has promised nothing.
const LEARNER_MARK: &str = "learner";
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
}

impl Disk {
    /// etcd's data directory.
    pub fn data(&self) -> PathBuf {
        self.root.join("etcd")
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

    pub fn inspect(&self) -> Inspection {
        let is_learner =
            self.data().join(LEARNER_MARK).exists() && !self.log().is_ok_and(|log| log.promoted_at.is_some());
        if is_learner || !self.data().join("member").exists() {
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
        let position = self.position()?;
        // Zeros within the log look like its end. etcd would start, and ignore new entries as having been applied.
        ensure!(applied <= position.index, "the log ends at entry {}, and the database has {applied}", position.index);
        let is_own = |url: &String| self.peers.iter().any(|peer| url.split_once("://").is_some_and(|it| it.1 == peer));
        let is_foreign = !peer_urls.iter().all(is_own) || super::release::of_data(&self.data()) != self.release;
        Ok(Inspection { log: Some(position), is_foreign })
    }

    /// How far the log goes. etcd may be running.
    pub fn position(&self) -> anyhow::Result<Position> {
        Ok(self.log()?.last)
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

    fn log(&self) -> anyhow::Result<Log> {
        Log::read(&self.data().join("member/wal"))
    }

    /// Leaves an empty data directory. What was there is kept for an operator, until the next time.
    pub fn set_aside(&self) -> io::Result<()> {
        let (data, aside) = (self.data(), self.root.join("etcd.old"));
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

    pub fn mark_learner(&self, is_learner: bool) -> io::Result<()> {
        let mark = self.data().join(LEARNER_MARK);
        if is_learner == mark.exists() {
            return Ok(());
        }
        if is_learner { fs::write(mark, "") } else { fs::remove_file(mark) }?;
        File::open(self.data())?.sync_all()
    }
}
