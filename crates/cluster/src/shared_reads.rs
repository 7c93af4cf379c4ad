//! Lets the tasks that have found one revision of an entry share a costly read that must come after it.
//!
//! A lock would not do, as its holder may be a future that nobody polls just now. Here any task that waits drives the read.

use baton_catalog::{Revision, Unavailable};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use parking_lot::Mutex;

type Read<T> = BoxFuture<'static, Result<T, Unavailable>>;

pub(crate) struct SharedReads<T> {
    /// It ends with the last task that waits for it.
    latest: Mutex<Option<(Revision, WeakShared<Read<T>>)>>,
}

impl<T: Clone> SharedReads<T> {
    pub fn new() -> Self {
        Self { latest: Mutex::new(None) }
    }

    /// The answer to a `read` that began after `revision` had been found.
    pub async fn after<F>(&self, revision: Revision, read: impl Fn() -> F) -> Result<T, Unavailable>
    where
        F: Future<Output = Result<T, Unavailable>> + Send + 'static,
    {
        let (shared, is_own) = self.join(revision, &read);
        match shared.await {
            // An earlier read may have met an outage that was over before this call.
            Err(_) if !is_own => self.join(revision, &read).0.await,
            answer => answer,
        }
    }

    /// The read that is under way, or else a new one, and whether it is new.
    fn join<F>(&self, revision: Revision, read: impl Fn() -> F) -> (Shared<Read<T>>, bool)
    where
        F: Future<Output = Result<T, Unavailable>> + Send + 'static,
    {
        let mut latest = self.latest.lock();
        let earlier = latest.as_ref().filter(|(found, _)| *found == revision).and_then(|(_, read)| read.upgrade());
        if let Some(under_way) = earlier.filter(|read| read.peek().is_none()) {
            return (under_way, false);
        }
        let new = read().boxed().shared();
        *latest = new.downgrade().map(|read| (revision, read));
        (new, true)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::channel::oneshot::{self, Sender};

    use super::*;

    /// Each read waits until the test answers it, and fails if its sender is dropped.
    #[derive(Default)]
    struct Server(RefCell<Vec<Sender<u32>>>);

    impl Server {
        fn read(&self) -> Read<u32> {
            let (sender, answer) = oneshot::channel();
            self.0.borrow_mut().push(sender);
            answer.map(|answer| answer.map_err(|_| Unavailable::NoQuorum("lost".into()))).boxed()
        }
    }

    #[test]
    fn a_read_is_shared_for_one_revision_even_if_its_first_task_stands_still() {
        let (reads, server) = (SharedReads::new(), Server::default());
        let mut tasks = [1, 1, 2].map(|revision| Box::pin(reads.after(revision, || server.read())));
        assert!(tasks.iter_mut().all(|task| task.now_or_never().is_none()));
        let [first, second] = server.0.take().try_into().unwrap();
        assert!(first.send(10).is_ok() && second.send(20).is_ok());
        assert_eq!(
            Vec::from_iter(tasks.iter_mut().rev().map(|task| task.now_or_never().unwrap().unwrap())),
            [20, 10, 10]
        );
    }

    #[test]
    fn those_who_joined_a_read_that_fails_share_another() {
        let (reads, server) = (SharedReads::new(), Server::default());
        let [mut first, mut others @ ..] = [1; 3].map(|revision| Box::pin(reads.after(revision, || server.read())));
        assert!(first.as_mut().now_or_never().is_none() && others.iter_mut().all(|task| task.now_or_never().is_none()));
        server.0.take();
        assert!(others.iter_mut().all(|task| task.now_or_never().is_none()));
        let [second] = server.0.take().try_into().unwrap();
        second.send(10).unwrap();
        assert!(others.iter_mut().all(|task| task.now_or_never().unwrap().unwrap() == 10));
        assert!(first.now_or_never().unwrap().is_err());
    }
}
