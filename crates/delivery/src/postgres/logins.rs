//! Tries a URL's hosts side by side, so that those that hang are not waited for in turn. Their order still decides.
//!
//! Several hosts may lead to one database, which is promised few sessions. So a login that succeeds ends all that come
//! after it in the order, and no further host is tried.

use std::time::Duration;

use futures::future::select_all;
use tokio::time::timeout;

/// After this long the next host is tried too.
const HEAD_START: Duration = Duration::from_millis(500);

/// The first of the `logins` that succeeds, or else the failure of the last. There must be one.
pub async fn first_in_order<T, E, F: Future<Output = Result<T, E>>>(logins: Vec<F>) -> Result<T, E> {
    let (mut untried, mut under_way) = (logins.into_iter().map(Box::pin), Vec::new());
    // The outcome of the login that comes after all those under way.
    let mut fallback = None;
    loop {
        if fallback.is_none() {
            under_way.extend(untried.next());
        }
        if let Some(outcome) = fallback.take_if(|_| under_way.is_empty()) {
            return outcome;
        }
        let Ok((outcome, place, _)) = timeout(HEAD_START, select_all(&mut under_way)).await else { continue };
        let is_last = fallback.is_none() && untried.len() == 0 && place + 1 == under_way.len();
        if outcome.is_ok() || is_last {
            under_way.truncate(place);
            fallback = Some(outcome);
        } else {
            under_way.remove(place);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_order_decides_and_one_login_at_most_waits_for_those_before_it() {
    use std::rc::Rc;

    // Each host takes so many milliseconds, and then lets the client in or not.
    let hosts = [10, 700, 1300, 5000].into_iter().flat_map(|ms| [(ms, true), (ms, false)]);
    for number in 0..8_usize.pow(4) {
        let hosts = [1, 8, 64, 512].map(|digit| hosts.clone().nth(number / digit % 8).unwrap());
        let (sessions, began) = (&Rc::new(()), tokio::time::Instant::now());
        let log_in = |place: usize| async move {
            tokio::time::sleep(Duration::from_millis(hosts[place].0)).await;
            assert!(Rc::strong_count(sessions) <= 2, "{hosts:?}");
            hosts[place].1.then(|| (place, sessions.clone())).ok_or(place)
        };
        let chosen = first_in_order(Vec::from_iter((0..4).map(log_in))).await.map(|(place, _)| place);
        assert_eq!(chosen, hosts.iter().position(|host| host.1).ok_or(3), "{hosts:?}");
        assert!(began.elapsed() <= Duration::from_millis(5010) + 3 * HEAD_START, "{hosts:?}");
    }
}
