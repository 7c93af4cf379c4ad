//! Keeps sessions with a database open from one use to the next.

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::sink::{Result, Session, Sink};

/// At most so many sessions, handed out in the order of asking.
pub struct Pool {
    permits: Semaphore,
    idle: Mutex<Vec<Box<dyn Session>>>,
}

impl Pool {
    pub fn new(size: usize) -> Self {
        Self { permits: Semaphore::new(size), idle: Mutex::default() }
    }

    /// Lends a session. It is used again only if `work` hands it back, as it may else be in mid-transaction.
    pub async fn lend<T, F>(&self, sink: &dyn Sink, work: impl FnOnce(Box<dyn Session>) -> F) -> Result<T>
    where
        F: Future<Output = Result<(Box<dyn Session>, T)>>,
    {
        let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let idle = self.idle.lock().pop().filter(|session| !session.is_closed());
        let session = match idle {
            Some(session) => session,
            None => sink.connect().await?,
        };
        // What broke one session has most likely broken the others.
        let (session, outcome) = work(session).await.inspect_err(|_| self.idle.lock().clear())?;
        self.idle.lock().push(session);
        Ok(outcome)
    }
}
