//! Takes back a commit that has landed in another log than the one that it was made for.
//!
//! A store compares only the commit's own name. So if the table is dropped, made anew or restored while a commit is on its way, that is
//! written all the same. It would leave a log that nobody can read, or a mark that counts versions which this table never got.
//!
//! So each commit names its predecessor. Its sender looks for that at once. As the sender may die first, so does whoever next reads the mark.

use std::collections::BTreeMap;

use baton_connectors::DeltaHead;
use baton_protocol::Version;
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    audit::read_commit,
    log::{self, Log, State, in_time, unless_missing, version_of},
    marks::Marks,
    now_ms,
    place::Place,
};
use crate::sink::{Result, RetryableFailure};

/// Under this name a commit's `commitInfo` has its [`Predecessor`].
pub const PREDECESSOR: &str = "batonPredecessor";
pub const TAKEN_BACK: &str = "the table has been dropped or replaced during a commit";

/// What a commit was made to follow.
#[derive(Serialize, Deserialize)]
pub struct Predecessor {
    /// That of the commit before. A copy of the table may have another.
    e_tag: Option<String>,
    /// The run's.
    mark: Option<Version>,
}

/// By the name of a run's marks, its last commit that was found in its place: the table's version, and the file if it was listed.
#[derive(Default)]
pub struct Vouched(Mutex<BTreeMap<String, (u64, Option<ObjectMeta>)>>);

impl Predecessor {
    /// There is none unless the table has the file of its newest commit.
    pub fn new(before: &State, mark: Option<Version>) -> Option<Self> {
        Some(Self { e_tag: before.commit(before.head.as_ref()?.version)?.e_tag.clone(), mark })
    }
}

impl Log {
    /// Fails if the commit that has set these marks in the `state` was a stray, which it takes back.
    pub async fn vouch(&self, state: &State, marks: &Marks) -> Result<()> {
        let Some((version, _)) = state.head.as_ref().and_then(|head| marks.last_commit(head)) else { return Ok(()) };
        let file = state.commit(version);
        let is_it =
            |(at, known): &(u64, Option<ObjectMeta>)| *at == version && (file.is_none() || file == known.as_ref());
        if self.vouched.0.lock().get(marks.name()).is_some_and(is_it) {
            return Ok(());
        }
        let commit = read_commit(&state.place, version).await?.unwrap_or_default();
        let mut actions = serde_json::Deserializer::from_slice(&commit).into_iter::<Value>().map_while(Result::ok);
        // A person's transaction may have named another's commit, and earlier releases named no predecessor.
        if let Some(info) = actions.next().filter(|it| it["commitInfo"].get(marks.name()).is_some())
            && let Ok(predecessor) = Predecessor::deserialize(&info["commitInfo"][PREDECESSOR])
            && let Fit::Stray(earlier) = fit(&state.place, version, &predecessor, marks).await?
            && let actions = Vec::from_iter(actions)
            && state.head.as_ref().is_some_and(|head| stands(&actions, head))
        {
            withdraw(&state.place, version, &actions, marks, &earlier).await?;
            self.forget().await;
            return Err(RetryableFailure::Other(TAKEN_BACK.into()));
        }
        self.vouched.0.lock().insert(marks.name().into(), (version, file.cloned()));
        Ok(())
    }
}

/// Comes right after the commit of these `actions`. Gives whether it was a stray.
pub async fn withdraw_if_stray(
    (place, version): (&Place, u64),
    predecessor: &Predecessor,
    actions: &[Value],
    marks: &Marks,
) -> Result<bool> {
    match fit(place, version, predecessor, marks).await? {
        Fit::Sound => Ok(false),
        Fit::AfterGap => in_time(place.store.delete(&place.commit(version))).await.map(|()| true),
        Fit::Stray(earlier) => withdraw(place, version, actions, marks, &earlier).await.map(|()| true),
    }
}

/// How a commit fits the log that it is in.
enum Fit {
    Sound,
    /// It is the last, and has no predecessor.
    AfterGap,
    /// It follows this table, which has another mark.
    Stray(Box<DeltaHead>),
}

async fn fit(place: &Place, version: u64, expected: &Predecessor, marks: &Marks) -> Result<Fit> {
    let found = in_time(async { unless_missing(place.store.head(&place.commit(version - 1)).await) }).await?;
    if found.as_ref().is_some_and(|it| it.e_tag.is_some() && it.e_tag == expected.e_tag) {
        return Ok(Fit::Sound);
    }
    let mut files = log::list(place, "0").await?;
    let is_checkpointed = log::start_of(&files).is_some_and(|start| start + 1 >= version);
    let later = files.extract_if(.., |file| version_of(&file.location).is_none_or(|it| it >= version));
    let last = later.filter_map(|file| version_of(&file.location)).max();
    // A checkpoint has taken the commit in, and those before it have been cleaned up.
    if is_checkpointed && (found.is_none() || log::start_of(&files).is_none()) {
        return Ok(Fit::Sound);
    } else if found.is_none() {
        // No writer can add to a log with a gap, so one that has later commits was whole when this landed.
        return Ok(if last == Some(version) { Fit::AfterGap } else { Fit::Sound });
    }
    let earlier = log::replay(place, &files, false).await?;
    Ok(if marks.version(&earlier) == expected.mark { Fit::Sound } else { Fit::Stray(earlier.into()) })
}

/// Undoes a commit's `actions` by a further one, unless another worker or a person has moved its marks since.
async fn withdraw(place: &Place, version: u64, actions: &[Value], marks: &Marks, earlier: &DeltaHead) -> Result<()> {
    let removals = actions.iter().filter_map(|it| it.get("add")).map(|file| {
        json!({"remove": {"path": file["path"], "partitionValues": file["partitionValues"], "deletionTimestamp": now_ms(), "dataChange": true}})
    });
    let info = json!({"commitInfo": {"timestamp": now_ms(), "operation": "DELETE", "userMetadata": format!("takes back commit {version}")}});
    let lines =
        [info].into_iter().chain(marks.set_back(actions, earlier)).chain(removals).map(|action| format!("{action}\n"));
    let correction = bytes::Bytes::from(String::from_iter(lines));
    for _ in 0..super::session::ATTEMPTS {
        let head = log::replay(place, &log::list(place, "0").await?, false).await?;
        if !stands(actions, &head) || place.put_commit(head.version + 1, correction.clone()).await? {
            return Ok(());
        }
    }
    Err(RetryableFailure::Other("other writers of the table keep coming first".into()))
}

/// Whether the table's marks are still those that these actions have set.
fn stands(actions: &[Value], head: &DeltaHead) -> bool {
    let number = |txn: &Value| head.transactions.get(txn["appId"].as_str()?).copied();
    actions.iter().filter_map(|it| it.get("txn")).all(|txn| number(txn) == txn["version"].as_i64())
}
