//! Finding a file on the fleet's local stores.
//!
//! No one records where a file is, and any member may be silent. So a search is hedged: it asks the likeliest member
//! first, and more and more of the others while the earlier ones may still answer. A copy that is in reach is then
//! found in a time that does not depend on how many members are silent, and a slow member is never given up on.
//! One whose disk has stalled says so, and counts as not heard. This worker's own disk is hedged like any other.

use std::{
    collections::{BTreeSet, VecDeque},
    fmt,
    pin::pin,
    time::Duration,
};

use baton_host::in_place;
use baton_protocol::{
    checkpoint::{FileName, RunKey},
    stored,
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Reply, Request, Store, local_store::matches_name};

/// The time that the likeliest member has for itself. A large file is mostly sent within it, and so only once.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// From then on, a wave of further members is asked this often.
const WAVE_GAP: Duration = Duration::from_millis(100);
/// Each wave is this many times as large as the one before, so five of them cover 1,000 members.
const WAVE_GROWTH: usize = 4;
const STALLED_COPY_TIME: Duration = Duration::from_secs(30);
const REMEMBERED_SUPPLIERS: usize = 256;
/// A reason names so many of the members that were not heard.
const NAMED_MEMBERS: usize = 3;

/// A search has found no copy of a file. That never proves the file lost: a member that is silent may have it, and so
/// may one that has started before its disk was mounted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Missing {
    /// The file.
    pub file: FileName,
    /// The members that did not answer, or could not read their disks.
    pub unheard: BTreeSet<String>,
    /// Whether one of those believes that it has a copy, on a disk that does not answer.
    pub is_on_stalled_disk: bool,
}

impl Missing {
    /// Whether to look again before an epoch is ended for a file that has been missed `since` then. A disk that is only
    /// slow soon supplies it, which costs less than computing all versions again.
    pub fn is_worth_awaiting(&self, since: Instant) -> bool {
        self.is_on_stalled_disk && since.elapsed() < STALLED_COPY_TIME
    }
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let named = Vec::from_iter(self.unheard.iter().take(NAMED_MEMBERS).map(String::as_str)).join(", ");
        match self.unheard.len() {
            0 => write!(f, "every worker has answered, and none has a copy"),
            1..=NAMED_MEMBERS => write!(f, "no answer from {named}, which may have a copy"),
            all => write!(f, "no answer from {named} and {} more, which may have a copy", all - NAMED_MEMBERS),
        }
    }
}

/// For the groups of files that were read lately, the member that supplied the last one. A reader needs many files of
/// a group, and should have to get past the silent members only once.
#[derive(Default)]
pub(crate) struct Suppliers(Mutex<VecDeque<(RunKey, usize, String)>>);

impl Suppliers {
    fn of(&self, run: &RunKey, group: usize) -> Option<String> {
        self.0.lock().iter().find(|known| (&known.0, known.1) == (run, group)).map(|(.., name)| name.clone())
    }

    fn note(&self, run: &RunKey, group: usize, name: &str) {
        let mut suppliers = self.0.lock();
        suppliers.retain(|known| (&known.0, known.1) != (run, group));
        suppliers.truncate(REMEMBERED_SUPPLIERS - 1);
        suppliers.push_front((run.clone(), group, name.into()));
    }
}

impl Store {
    /// The file, from whichever member has it.
    pub async fn get(&self, run: &RunKey, name: FileName) -> Result<Bytes, Missing> {
        let mut own = pin!(self.local_store.get(run, &name).fuse());
        if let Ok(Some(contents)) = timeout(FIRST_HEDGE_DELAY, &mut own).await {
            return Ok(contents);
        }
        tokio::select! {
            biased;
            Some(contents) = own => Ok(contents),
            found = self.search(run, name) => found,
        }
    }

    async fn search(&self, run: &RunKey, name: FileName) -> Result<Bytes, Missing> {
        let (members, supplier) = (self.local_stores.members(), self.suppliers.of(run, name.group));
        let mut order = self.likely_replicas(&members, run, name.group);
        order.sort_by_key(|member| Some(&member.name) != supplier.as_ref() || self.local_stores.is_suspect(member));

        let ask = async |member| (member, self.local_stores.ask(member, Request::Get { run: run.clone(), name }).await);
        let (mut untried, mut asked, mut unheard) = (order.into_iter(), FuturesUnordered::new(), BTreeSet::new());
        let (mut wave, mut next_wave_at) = (1, Instant::now() + FIRST_HEDGE_DELAY);
        let mut is_on_stalled_disk = false;
        asked.extend(untried.next().map(ask));
        loop {
            match timeout_at(next_wave_at, asked.next()).await {
                Ok(Some((member, Reply::Contents(contents)))) if matches_name(&contents, &name) => {
                    self.suppliers.note(run, name.group, &member.name);
                    return Ok(contents);
                }
                Ok(Some((member, reply))) => {
                    is_on_stalled_disk |= matches!(reply, Reply::Stalled);
                    if !matches!(reply, Reply::Lacking) {
                        unheard.insert(member.name.clone());
                    }
                    asked.extend(untried.next().map(ask));
                }
                Ok(None) => return Err(Missing { file: name, unheard, is_on_stalled_disk }),
                Err(_) => {
                    (wave, next_wave_at) = (members.len().min(wave * WAVE_GROWTH), Instant::now() + WAVE_GAP);
                    asked.extend(untried.by_ref().take(wave).map(ask));
                }
            }
        }
    }

    /// Reads something that was saved in these files, or names one that no member in reach can supply.
    pub async fn load<T: stored::Stored>(&self, run: &RunKey, files: &[FileName]) -> Result<T, Missing> {
        let parts: Vec<Bytes> = try_join_all(files.iter().map(|&file| self.get(run, file))).await?;
        let decode = || if let [only] = &parts[..] { stored::decode(only) } else { stored::decode(&parts.concat()) };
        in_place(parts.iter().map(Bytes::len).sum(), decode).map_err(|_| Missing {
            file: files[0],
            unheard: BTreeSet::new(),
            is_on_stalled_disk: false,
        })
    }
}
