//! Looks again for the files of recent commits, and writes anew those that have gone. See journal/delta-sinks.md.
//!
//! A vacuum chooses its files by the table as it was, and removes them at any later time. If it spares too little, it can so take a
//! file before or after the commit that names it, and the format gives a writer no way to stop that.
//! All that is needed is in the log, so a worker that takes over goes on with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_frontend::Scrutiny;
use baton_protocol::Version;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::{
    Lake,
    log::{Log, State, in_time, unless_missing},
    marks::Marks,
    place::Place,
};
use crate::sink::Result;

/// Under this name a commit's `commitInfo` has its [`Recipe`].
pub const RECIPE: &str = "batonRecipe";

/// A worker that is new to a table looks at so many of its last commits.
const FIRST_COMMITS: u64 = 64;
/// Before a run is deleted, its commits are looked for among so many of the last.
const RECALLED_COMMITS: u64 = 4096;
/// Not every vacuum tells the log. So files are also looked for whenever they have become four times as old, up to this age.
const WATCHED_FOR: Duration = Duration::from_secs(3600);
const LEAST_GAP: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(30);
/// A question about progress waits so long for the audit, which then goes on by itself.
const PATIENCE: Duration = Duration::from_secs(1);
const REQUESTS_AT_ONCE: usize = 16;

/// How a commit's files were made.
#[derive(Serialize, Deserialize)]
pub struct Recipe {
    pub id: String,
    pub uid: String,
    pub connection: String,
    /// The run's progress before the commit.
    pub after: Version,
    /// In the order of the commit's files.
    pub jobs: Vec<JobRecipe>,
}

#[derive(Serialize, Deserialize)]
pub struct JobRecipe {
    /// Each batch's version, and how many rows that has before it.
    pub batches: Vec<(Version, u64)>,
    /// Of the rows of them all.
    pub digest: u64,
    /// How many it has made.
    pub files: usize,
}

/// A file, as its commit describes it.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Named {
    #[serde(deserialize_with = "super::partitions::from_uri")]
    pub path: String,
    #[serde(default)]
    pub size: u64,
    pub stats: Option<String>,
    pub partition_values: Option<BTreeMap<String, Option<String>>>,
    /// Its place among its job's files, where that alone tells them apart.
    #[serde(skip)]
    pub position: Option<usize>,
}

/// What matters here of a line of a commit.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Action {
    commit_info: Option<Info>,
    add: Option<Named>,
    remove: Option<Named>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Info {
    operation: Option<String>,
    baton_recipe: Option<Recipe>,
}

/// That of one table.
#[derive(Default)]
pub struct Audit {
    watch: Arc<tokio::sync::Mutex<Watch>>,
    /// By the table's version.
    damage: Mutex<BTreeMap<u64, Damage>>,
}

/// A commit that names a missing file.
#[derive(Clone)]
pub struct Damage {
    /// The run's uid, and the connection.
    of: (String, String),
    /// The run's progress before it.
    pub after: Version,
    pub reason: String,
}

#[derive(Default)]
struct Watch {
    /// The first of the table's versions that has not been read.
    next: u64,
    /// By the table's version.
    commits: BTreeMap<u64, Watched>,
}

struct Watched {
    recipe: Recipe,
    /// Those that no later commit has removed, each with its job.
    files: Vec<(usize, Named)>,
    seen_at: Instant,
    due_at: Instant,
}

impl Audit {
    /// The first in the run's commits.
    pub fn damage(&self, uid: &str, connection: &str) -> Option<Damage> {
        self.damage.lock().values().find(|it| it.of.0 == uid && it.of.1 == connection).cloned()
    }
}

impl Log {
    /// Does what is due, given the table as of a moment `after` this one.
    pub async fn audit(self: &Arc<Self>, lake: &Arc<Lake>, after: Instant) {
        let audit = async {
            let (mut watch, log, lake) = (self.audit.watch.clone().lock_owned().await, self.clone(), lake.clone());
            tokio::spawn(async move { watch.pass(&log, &lake, after).await }).await
        };
        if let Ok(Err(failure)) = timeout(PATIENCE, audit).await.map(|it| it.expect("an audit does not panic")) {
            tracing::debug!(%failure, "a table's recent files have not been looked for");
        }
    }

    /// Looks for a run's files, whether or not they are due. What it cannot mend becomes the run's [`Damage`].
    pub async fn audit_run(
        self: Arc<Self>,
        lake: Arc<Lake>,
        (uid, connection): (String, String),
        scrutiny: Scrutiny,
    ) -> Result<()> {
        let (asked_at, mut watch) = (Instant::now(), self.audit.watch.lock().await);
        watch.catch_up(&self, &lake, asked_at, None).await?;
        if scrutiny == Scrutiny::AllFiles {
            watch.recall(&*self.read(&lake, asked_at).await?, &uid, &connection).await?;
        }
        let is_its = |it: &&mut Watched| it.recipe.uid == uid && it.recipe.connection == connection;
        watch.commits.values_mut().filter(is_its).for_each(|it| it.due_at = asked_at);
        watch.pass(&self, &lake, asked_at).await
    }
}

impl Watch {
    async fn pass(&mut self, log: &Arc<Log>, lake: &Arc<Lake>, after: Instant) -> Result<()> {
        let damage = &log.audit.damage;
        let (mut place, now) = (self.catch_up(log, lake, after, None).await?, Instant::now());
        let due = BTreeSet::from_iter(self.commits.iter().filter(|(_, it)| it.due_at <= now).map(|(&at, _)| at));
        let missing = self.find_missing(&place, &due).await?;
        // A commit may have removed them meanwhile, or the table may be another.
        if let Some(&(first, _)) = missing.first() {
            place = self.catch_up(log, lake, Instant::now(), Some(first)).await?;
        }
        for (&version, watched) in self.commits.iter_mut().filter(|(version, _)| due.contains(version)) {
            let Watched { recipe, files, seen_at, due_at } = watched;
            let gone = Vec::from_iter(files.iter().filter(|(_, file)| missing.contains(&(version, file.path.clone()))));
            let (of, after) = ((recipe.uid.clone(), recipe.connection.clone()), recipe.after);
            let note = |reason| damage.lock().insert(version, Damage { of: of.clone(), after, reason });
            let mut outcome = Ok(());
            for of_job in gone.chunk_by(|one, other| one.0 == other.0) {
                let (job, files) = (&recipe.jobs[of_job[0].0], Vec::from_iter(of_job.iter().map(|(_, file)| file)));
                // Its folder has a partition's values, which no log may have.
                let name = files[0].path.rsplit('/').next().unwrap_or_default();
                let what = format!("{name} is missing, though commit {version} names it");
                note(format!("{what}; it is being written again"));
                let rewriting = lake.worker.on_behalf_of(
                    &recipe.id,
                    &recipe.uid,
                    lake.rewrite((&place, None), recipe, job, &files),
                );
                outcome =
                    rewriting.await.and_then(|it| it.map_err(|failure| failure.to_string())).map_err(|it| (what, it));
                if outcome.is_err() {
                    break;
                }
                tracing::warn!(
                    run = recipe.id,
                    version,
                    "missing files of a table are written again; a vacuum may spare too little"
                );
            }
            if let Err((what, cause)) = outcome {
                tracing::error!(run = recipe.id, table = place.name, what, cause, "a table has lost rows");
                note(format!("{what}, and cannot be written again: {cause}. Put it back, or remove it from the table"));
                *due_at = Instant::now() + RETRY_GAP;
            } else {
                damage.lock().remove(&version);
                *due_at = Instant::now() + LEAST_GAP.max(3 * seen_at.elapsed());
            }
        }
        let mut damage = damage.lock();
        self.commits.retain(|version, it| it.seen_at.elapsed() < WATCHED_FOR || damage.contains_key(version));
        damage.retain(|version, _| self.commits.contains_key(version));
        Ok(())
    }

    /// Watches the run's older commits too. Whether a missing file of theirs has been removed is found out when it is missed.
    async fn recall(&mut self, State { place, head, .. }: &State, uid: &str, connection: &str) -> Result<()> {
        let marks = Marks::new(uid, connection);
        let Some((head, (last, _))) = head.as_ref().and_then(|head| Some((head, marks.last_commit(head)?))) else {
            return Ok(());
        };
        let versions = head.version.saturating_sub(RECALLED_COMMITS)..self.next.min(last + 1);
        let read =
            versions.rev().map(|version| read_commit(place, version).map(move |commit| (version, commit)).boxed());
        let mut commits = stream::iter(Vec::from_iter(read)).buffered(REQUESTS_AT_ONCE);
        while let Some((version, commit)) = commits.next().await {
            let Some(commit) = commit?.filter(|commit| !marks.is_first_in(commit)) else { break };
            let mut alone = Self { next: version, ..Self::default() };
            _ = alone.take_in(&commit);
            for (version, watched) in alone.commits.into_iter().filter(|(_, it)| it.recipe.uid == uid) {
                self.commits.entry(version).or_insert(watched);
            }
        }
        Ok(())
    }

    /// Reads the commits that are new, and `again` those from some version on.
    async fn catch_up(
        &mut self,
        log: &Arc<Log>,
        lake: &Arc<Lake>,
        after: Instant,
        again: Option<u64>,
    ) -> Result<Place> {
        let state = log.read(lake, after).await?;
        let (place, end) = (state.place.clone(), state.head.as_ref().map_or(0, |head| head.version + 1));
        if self.next == 0 || self.next > end {
            *self = Self { next: end.saturating_sub(FIRST_COMMITS), ..Self::default() };
        } else if let Some(first) = again {
            self.commits.split_off(&first);
            self.next = first;
        }
        let read = (self.next..end).map(|version| read_commit(&place, version).boxed());
        let mut commits = stream::iter(Vec::from_iter(read)).buffered(REQUESTS_AT_ONCE);
        while let Some(commit) = commits.try_next().await? {
            // Without it, nothing is known of what it has removed.
            if commit.is_none_or(|commit| self.take_in(&commit).is_err()) {
                self.commits.clear();
            }
            self.next += 1;
        }
        Ok(place)
    }

    fn take_in(&mut self, commit: &[u8]) -> serde_json::Result<()> {
        let (mut recipe, mut added, mut removed, now) = (None, Vec::new(), BTreeSet::new(), Instant::now());
        for action in serde_json::Deserializer::from_slice(commit).into_iter() {
            let Action { commit_info, add, remove } = action?;
            if let Some(Info { operation, baton_recipe }) = commit_info {
                recipe = baton_recipe;
                if operation.is_some_and(|it| it.starts_with("VACUUM")) {
                    self.commits.values_mut().for_each(|it| it.due_at = now);
                }
            }
            added.extend(add.filter(|_| recipe.is_some()));
            removed.extend(remove.map(|file| file.path));
        }
        for watched in self.commits.values_mut().filter(|_| !removed.is_empty()) {
            if watched.files.extract_if(.., |(_, file)| removed.contains(&file.path)).count() > 0 {
                watched.due_at = now;
            }
        }
        if let Some(recipe) = recipe {
            let jobs = recipe.jobs.iter().enumerate().flat_map(|(at, job)| std::iter::repeat_n(at, job.files));
            let files = jobs.zip(added).collect();
            self.commits.insert(self.next, Watched { recipe, files, seen_at: now, due_at: now });
        }
        Ok(())
    }

    /// Each with its commit's version.
    async fn find_missing(&self, place: &Place, versions: &BTreeSet<u64>) -> Result<BTreeSet<(u64, String)>> {
        let mut looks = Vec::new();
        for &version in versions {
            for (_, Named { path, .. }) in &self.commits[&version].files {
                let look = async move {
                    let found = unless_missing(place.store.head(&place.file(path)).await)?;
                    Ok(found.is_none().then(|| (version, path.clone())))
                };
                looks.push(in_time(look).boxed());
            }
        }
        let found: Vec<_> = stream::iter(looks).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }
}

pub(super) fn read_commit(place: &Place, version: u64) -> impl Future<Output = Result<Option<bytes::Bytes>>> + use<> {
    let (store, file) = (place.store.clone(), place.commit(version));
    in_time(async move { unless_missing(async { store.get(&file).await?.bytes().await }.await) })
}
