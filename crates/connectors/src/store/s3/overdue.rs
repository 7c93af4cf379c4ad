//! What becomes of a read whose answer has not begun in time.
//!
//! It may be lost, or a busy store may be working on it. To drop it would waste that work, and a store that is a little too slow
//! would finish nothing. So it stays for as long as its caller vouches for it. If it is lost, a [copy](super::hedge) overtakes it.

use tokio::{sync::watch, time::sleep};

use super::{http::READ_TIMEOUT, window::Window};

tokio::task_local! {
    static VOUCHED: watch::Receiver<()>;
}

/// Until this is dropped, the store is taken to be working on the requests of one attempt.
pub(super) struct Voucher(#[expect(dead_code, reason = "its receivers see it go")] watch::Sender<()>);

pub(super) fn vouch_for<F: Future>(attempt: F) -> (Voucher, impl Future<Output = F::Output>) {
    let (voucher, vouched) = watch::channel(());
    (Voucher(voucher), VOUCHED.scope(vouched, attempt))
}

/// There is none if the `answer` is overdue and has no [`Voucher`].
pub(super) async fn while_vouched<F: Future>(window: &Window, answer: F) -> Option<F::Output> {
    let overdue = async {
        sleep(READ_TIMEOUT).await;
        window.note(true);
        if let Ok(mut vouched) = VOUCHED.try_with(Clone::clone) {
            let _ = vouched.changed().await;
        }
    };
    tokio::select! {
        biased;
        () = overdue => None,
        answer = answer => Some(answer),
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use tokio::time::Instant;

    use super::{super::hedge::Hedger, *};

    /// After how many seconds the read has ended, which request was answered, and how many were sent.
    async fn play(delays_s: [u64; 3], vouched_s: u64) -> (u64, Option<usize>, usize) {
        let (began, sent, hedger, window) = (Instant::now(), Cell::new(0), Hedger::default(), Window::default());
        let send = || {
            let number = sent.replace(sent.get() + 1);
            async move {
                sleep(Duration::from_secs(*delays_s.get(number).unwrap_or(&999))).await;
                number
            }
        };
        let (voucher, read) = vouch_for(while_vouched(&window, hedger.run(send, || true, |_| true)));
        tokio::spawn(async move {
            sleep(Duration::from_secs(vouched_s)).await;
            drop(voucher);
        });
        let answered = read.await;
        (began.elapsed().as_secs(), answered, sent.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_request_stays_and_a_lost_one_is_overtaken_while_the_store_serves() {
        assert_eq!(play([13, 13, 13], 60).await, (13, Some(0), 2));
        assert_eq!(play([999, 1, 1], 60).await, (11, Some(1), 2));
        assert_eq!(play([999, 5, 5], 60).await, (50, Some(2), 3), "a later copy stays for longer");
        assert_eq!(play([999, 999, 1], 60).await, (46, Some(2), 3));
        assert_eq!(play([999, 999, 999], 20).await, (20, None, 2));
        assert_eq!(play([13, 13, 13], 0).await, (10, None, 1));
    }
}
