//! Requests run on threads of their own, which a process without S3 never starts. Readers block, and wait for them.

use std::sync::{LazyLock, mpsc};

use baton_host::while_others_compute;
use bytes::Bytes;
use tokio::{
    runtime::{Builder, Runtime},
    task::AbortHandle,
};

use crate::error::Result;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4).min(4);
    let runtime = Builder::new_multi_thread().worker_threads(threads).thread_name("baton-s3").enable_all().build();
    runtime.expect("the system has a thread to spare")
});

/// A request that is under way. Dropping this cancels it.
pub(crate) struct Pending<T = Result<Bytes>> {
    answer: mpsc::Receiver<T>,
    task: AbortHandle,
}

impl<T: Send + 'static> Pending<T> {
    pub(super) fn start(request: impl Future<Output = T> + Send + 'static) -> Self {
        let (sender, answer) = mpsc::sync_channel(1);
        Self { answer, task: RUNTIME.spawn(async move { drop(sender.send(request.await)) }).abort_handle() }
    }

    /// Blocks this thread until the answer is there.
    pub fn wait(self) -> T {
        let answer = self.answer.try_recv().or_else(|_| while_others_compute(|| self.answer.recv()));
        answer.expect("a request does not panic")
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Nothing here cancels it.
pub(super) fn spawn(request: impl Future<Output = ()> + Send + 'static) {
    RUNTIME.spawn(request);
}

pub(crate) fn wait<T: Send + 'static>(request: impl Future<Output = T> + Send + 'static) -> T {
    Pending::start(request).wait()
}
