//! Outlasts a change of leader. To give up would end the run's epoch, and the next would meet the same brokers.

use std::{
    thread,
    time::{Duration, Instant},
};

use baton_sandbox::Supervisor;
use rdkafka::error::RDKafkaErrorCode as Code;

/// After brokers have been silent for so long, another worker is tried. By default they take up to 11 s to replace a dead leader.
const PATIENCE: Duration = Duration::from_secs(15);
/// A slow broker has this long to answer. After that, attempts are short, as each stays with the broker that it has chosen.
const FIRST_ATTEMPT: Duration = Duration::from_secs(5);
const LATER_ATTEMPT: Duration = Duration::from_millis(500);
const RETRY_GAP: Duration = Duration::from_millis(50);

/// Whether it says only that a broker has gone, or that a partition is between two leaders.
pub(super) fn is_passing(code: Code) -> bool {
    use Code::*;
    matches!(code, AllBrokersDown | BrokerTransportFailure | DestroyBroker | NetworkException)
        || matches!(code, OperationTimedOut | RequestTimedOut | TimedOutQueue)
        || matches!(code, FencedLeaderEpoch | UnknownLeaderEpoch | LeaderNotAvailable | NotLeaderForPartition)
        || matches!(code, OffsetNotAvailable | ReplicaNotAvailable | KafkaStorageError)
}

/// Asks until there is an answer. `ask` is told how long it may wait.
pub(super) fn patiently<T>(mut ask: impl FnMut(Duration) -> Result<T, Code>) -> Result<T, Code> {
    let began = Instant::now();
    while began.elapsed() < PATIENCE {
        match ask(LATER_ATTEMPT.max(FIRST_ATTEMPT.saturating_sub(began.elapsed()))) {
            Err(code) if is_passing(code) => thread::sleep(RETRY_GAP),
            outcome => return outcome,
        }
        Supervisor::checkpoint();
    }
    Err(Code::OperationTimedOut)
}

#[test]
fn a_question_outlasts_a_change_of_leader_but_not_a_refusal() {
    for last in [Ok(7), Err(Code::TopicAuthorizationFailed)] {
        let mut answers = vec![last, Err(Code::OffsetNotAvailable), Err(Code::FencedLeaderEpoch)];
        assert_eq!(patiently(|_| answers.pop().unwrap()), last);
    }
}
