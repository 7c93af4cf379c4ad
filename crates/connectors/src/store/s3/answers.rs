//! What has been requested for one split, kept so that the split's next reader need not ask the store again.
//!
//! A request goes on while nobody waits for it. It is known by its pinned object and its range, so its answer is the right one for
//! whoever asks for the same.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{RemoteHandle, Shared},
};
use parking_lot::Mutex;

use super::pending::spawn;
use crate::error::Result;

/// In all [`Answers`] of this process, whether they have arrived or not.
static KEPT_BYTES: AtomicU64 = AtomicU64::new(0);

/// The request is cancelled when the last clone is dropped.
type Answer = Shared<RemoteHandle<Result<Bytes>>>;

/// An object, and the start and end of a range.
type Place = (Arc<str>, u64, u64);

/// See the module.
pub struct Answers {
    most_bytes: u64,
    kept: Mutex<BTreeMap<Place, Answer>>,
}

impl Answers {
    /// It takes no further request once those of all splits come to so many bytes.
    pub fn new(most_bytes: u64) -> Self {
        Self { most_bytes, kept: Mutex::default() }
    }

    /// Lets go of all. Gives whether there was any.
    pub fn forget(&self) -> bool {
        let kept = std::mem::take(&mut *self.kept.lock());
        KEPT_BYTES.fetch_sub(kept.keys().map(|(_, start, end)| end - start).sum(), Relaxed);
        !kept.is_empty()
    }

    /// The answer to an earlier request for this, unless that has failed; or else that to a new `request`. None if there is no room.
    pub(super) fn get<F>(&self, object: &Arc<str>, range: &Range<u64>, request: impl FnOnce() -> F) -> Option<Answer>
    where
        F: Future<Output = Result<Bytes>> + Send + 'static,
    {
        let (key, mut kept) = ((object.clone(), range.start, range.end), self.kept.lock());
        match kept.get(&key) {
            Some(answer) if !matches!(answer.clone().now_or_never(), Some(Err(_))) => return Some(answer.clone()),
            Some(_) => {}
            None => {
                let add = |bytes: u64| Some(bytes + (range.end - range.start)).filter(|all| *all <= self.most_bytes);
                KEPT_BYTES.fetch_update(Relaxed, Relaxed, add).ok()?;
            }
        }
        let (request, answer) = request().remote_handle();
        spawn(request);
        let answer = answer.shared();
        kept.insert(key, answer.clone());
        Some(answer)
    }
}

impl Drop for Answers {
    fn drop(&mut self) {
        self.forget();
    }
}

#[test]
fn a_request_outlives_its_reader_and_is_made_again_only_if_it_has_failed() {
    use futures::channel::oneshot;

    use super::wait;

    let (answers, [a, b]) = (Answers::new(10), ["a", "b"].map(Arc::from));
    let gives = |text: &'static str| move || async move { Ok(Bytes::from(text)) };
    let (sender, receiver) = oneshot::channel();
    drop(answers.get(&a, &(0..4), || async { Ok(receiver.await.unwrap()) }));
    sender.send(Bytes::from("once")).unwrap();
    assert_eq!(wait(answers.get(&a, &(0..4), gives("anew")).unwrap()).unwrap(), "once");

    let fails = || async { Err(crate::InputError::unsettled("b", "it is down")) };
    assert!(wait(answers.get(&b, &(0..4), fails).unwrap()).is_err());
    assert_eq!(wait(answers.get(&b, &(0..4), gives("anew")).unwrap()).unwrap(), "anew");

    assert!(answers.get(&a, &(4..8), gives("more")).is_none(), "it has no room");
    assert!(answers.forget() && answers.get(&a, &(4..8), gives("more")).is_some());
}
