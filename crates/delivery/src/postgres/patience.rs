//! Waits for a statement that moves rows. A slow link or a trigger may make it take any time, and the next attempt would
//! take as long. So it is given up only when the database, asked through another session, has long shown no work on it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, types::Type};

use super::errors::promptly;
use crate::sink::{Result, RetryableFailure};

const LOOK_GAP: Duration = Duration::from_secs(5);
const LONGEST_STANDSTILL: Duration = Duration::from_secs(60);

/// One that waits for a lock is another attempt's.
const IS_AT_WORK: &str = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = $1 AND state = 'active' \
                          AND coalesce(wait_event_type, '') NOT IN ('Client', 'Lock'))";
const COPIED_BYTES: &str = "SELECT max(bytes_processed) FROM pg_stat_progress_copy JOIN pg_stat_activity USING (pid) \
                            WHERE application_name = $1";

/// What the database shows of a transaction.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    is_at_work: bool,
    copied_bytes: i64,
}

impl Activity {
    /// Of the session with this name.
    pub async fn of(name: &str, observer: &Client) -> Result<Self> {
        let is_at_work = promptly(observer.query_typed_one(IS_AT_WORK, &[(&name, Type::TEXT)])).await?.try_get(0)?;
        // That view came with PostgreSQL 14.
        let copy = promptly(observer.query_typed_one(COPIED_BYTES, &[(&name, Type::TEXT)])).await;
        Ok(Self { is_at_work, copied_bytes: copy.ok().and_then(|row| row.try_get(0).ok()).unwrap_or(0) })
    }
}

/// Waits for `answer` for as long as `look` shows that it is on its way.
pub async fn while_moving<T, F>(
    answer: impl Future<Output = Result<T, tokio_postgres::Error>>,
    look: impl Fn() -> F,
) -> Result<T>
where
    F: Future<Output = Result<Activity>>,
{
    let standstill = async {
        let (mut moved_at, mut copied_bytes) = (Instant::now(), 0);
        while moved_at.elapsed() < LONGEST_STANDSTILL {
            sleep(LOOK_GAP).await;
            let activity = look().await.unwrap_or_default();
            if activity.is_at_work || activity.copied_bytes > copied_bytes {
                (moved_at, copied_bytes) = (Instant::now(), copied_bytes.max(activity.copied_bytes));
            }
        }
    };
    tokio::select! {
        biased;
        answer = answer => Ok(answer?),
        () = standstill => Err(RetryableFailure::Timeout),
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_statement_that_stands_still_is_given_up() {
    let is_answered = async |activity: fn(i64) -> Activity| {
        let began = Instant::now();
        let answer = async {
            sleep(10 * LONGEST_STANDSTILL).await;
            Ok(())
        };
        while_moving(answer, || async { Ok(activity(began.elapsed().as_secs() as i64)) }).await.is_ok()
    };
    assert!(is_answered(|_| Activity { is_at_work: true, copied_bytes: 0 }).await);
    assert!(is_answered(|seconds| Activity { is_at_work: false, copied_bytes: seconds / 30 }).await);
    assert!(!is_answered(|seconds| Activity { is_at_work: false, copied_bytes: seconds.min(100) }).await);
}
