//! The wait for a client's answer, before a version opens. See [`baton_protocol::turns`].

use std::{collections::VecDeque, time::Duration};

use baton_protocol::{
    Version,
    checkpoint::FileName,
    reasons::Reason,
    record::RunRecord,
    turns::{AnsweredRows, Answers, RecordedAnswer},
};
use baton_store::{Missing, Store};
use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    given::lacks_file,
    lease::{Lease, RENEWAL_GAP},
};

const RETRY: Duration = Duration::from_millis(500);

/// One epoch's way through the answers.
#[derive(Default)]
pub(crate) struct Turns {
    /// Those of the next iterations, as far as they are known. Only a replay has several.
    known: Mutex<VecDeque<RecordedAnswer>>,
    awaited: Mutex<Option<Version>>,
    obstacle: Mutex<Option<Reason>>,
}

impl Turns {
    /// The iteration whose answer the next version waits for.
    pub fn awaited(&self) -> Option<Version> {
        *self.awaited.lock()
    }

    /// Why an answer that has been given cannot be used.
    pub fn obstacle(&self) -> Option<Reason> {
        self.obstacle.lock().clone()
    }

    /// The answer to this iteration, once no restart of the catalog can put another in its place. Ask for them in order.
    pub async fn await_answer(&self, lease: &Lease, iteration: Version) -> AnsweredRows {
        while lease.record().answers.newest() < iteration {
            *self.awaited.lock() = Some(iteration);
            // If word of it is lost, the next renewal of the lease comes across it.
            if timeout(RENEWAL_GAP / 2, lease.service.tasks.until_answered(&lease.run.id)).await.is_ok() {
                lease.catch_up().await;
            }
        }
        *self.awaited.lock() = None;
        let note = |obstacle| *self.obstacle.lock() = obstacle;
        loop {
            match join(self.load(lease, iteration), lease.confirm(note)).await {
                (Ok(rows), ()) => return rows,
                (Err(missing), ()) => note(Some(lacks_file("a client's answer is", &missing))),
            }
            let _ = lease.service.fleet.refresh().await;
            sleep(RETRY).await;
        }
    }

    async fn load(&self, lease: &Lease, iteration: Version) -> Result<AnsweredRows, Missing> {
        let store = &lease.service.store;
        if self.known.lock().is_empty() {
            let answers = answers_from(store, &lease.record(), iteration).await?;
            *self.known.lock() = answers.into();
        }
        let answer = self.known.lock().front().copied().filter(|answer| answer.iteration == iteration);
        let rows = store.load(&lease.run, &[answer.expect("a run's answers have no gap").file()]).await?;
        self.known.lock().pop_front();
        Ok(rows)
    }
}

/// The run's answers to this iteration and the later ones, in order. It must not be before the run's oldest checkpoint.
pub async fn answers_from(store: &Store, record: &RunRecord, first: Version) -> Result<Vec<RecordedAnswer>, Missing> {
    Ok(walk(store, record, first).await?.0)
}

/// The files of all answers that the run may still need.
pub(crate) async fn files(store: &Store, record: &RunRecord) -> Result<Vec<FileName>, Missing> {
    let (answers, lists) = walk(store, record, record.base_version()).await?;
    Ok(answers.iter().map(RecordedAnswer::file).chain(lists).collect())
}

/// Also gives the files that list them.
async fn walk(
    store: &Store,
    record: &RunRecord,
    first: Version,
) -> Result<(Vec<RecordedAnswer>, Vec<FileName>), Missing> {
    let (mut list, mut answers, mut files) = (record.answers.clone(), Vec::new(), Vec::new());
    loop {
        answers.extend(list.recent.iter().rev().take_while(|answer| answer.iteration >= first));
        let Some(file) = list.earlier.filter(|file| file.version > first) else { break };
        list = store.load::<Answers>(&record.run, &[file]).await?;
        files.push(file);
    }
    answers.reverse();
    Ok((answers, files))
}
