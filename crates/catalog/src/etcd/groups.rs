//! Lets the calls of a busy worker share requests. What a request costs etcd hardly depends on how many keys it has.
//!
//! A call goes alone and at once while few are under way. Otherwise it waits until one has ended, and then goes with all others
//! that have come meanwhile. Their request begins after each of them has, and ends before, so each is as linearizable as ever.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

/// So many requests of one kind may be under way before calls wait.
const UNDER_WAY: usize = 2;
/// One of those may hang, so no group waits longer.
const LONGEST_WAIT: Duration = Duration::from_millis(40);
const MOST_CALLS: usize = 32;

/// The calls of one request, each with the way to its caller.
pub(super) type Group<Call, Answer> = Vec<(Call, oneshot::Sender<Answer>)>;
type Gathering<Call, Answer> = Arc<Mutex<Option<Group<Call, Answer>>>>;

pub(super) struct Groups<Call, Answer> {
    requests: Arc<Semaphore>,
    /// Each is emptied when it sets out.
    gathering: Mutex<Vec<Gathering<Call, Answer>>>,
}

impl<Call: Send + 'static, Answer: Send + 'static> Groups<Call, Answer> {
    pub fn new() -> Self {
        Self { requests: Arc::new(Semaphore::new(UNDER_WAY)), gathering: Mutex::default() }
    }

    /// Leave to go alone, for as long as it is held.
    pub fn try_alone(&self) -> Option<impl Sized> {
        self.requests.try_acquire().ok()
    }

    /// Adds a call to a group with whose calls it `agrees`. If that is a new one, `send` will get it, in a task of its own.
    pub async fn join<F: Future<Output = ()> + Send>(
        &self,
        call: Call,
        agrees: impl Fn(&Call, &Call) -> bool,
        send: impl FnOnce(Group<Call, Answer>) -> F + Send + 'static,
    ) -> Option<Answer> {
        let (sender, answer) = oneshot::channel();
        if let Some(new) = self.add((call, sender), agrees) {
            let requests = self.requests.clone();
            tokio::spawn(async move {
                let _request = timeout(LONGEST_WAIT, requests.acquire()).await;
                let mut group = new.lock().take().unwrap_or_default();
                group.retain(|(_, caller)| !caller.is_closed());
                if !group.is_empty() {
                    send(group).await;
                }
            });
        }
        answer.await.ok()
    }

    fn add(
        &self,
        new: (Call, oneshot::Sender<Answer>),
        agrees: impl Fn(&Call, &Call) -> bool,
    ) -> Option<Gathering<Call, Answer>> {
        let mut gathering = self.gathering.lock();
        gathering.retain(|group| group.lock().as_ref().is_some_and(|calls| calls.len() < MOST_CALLS));
        for group in gathering.iter() {
            if let Some(calls) = group.lock().as_mut().filter(|it| it.iter().all(|(call, _)| agrees(call, &new.0))) {
                calls.push(new);
                return None;
            }
        }
        gathering.push(Arc::new(Mutex::new(Some(vec![new]))));
        gathering.last().cloned()
    }
}
