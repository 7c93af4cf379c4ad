//! Connections that outlive their sockets, and the order in which messages leave.

use std::{io::ErrorKind, time::Duration};

use baton_net::{Cause, Traffic};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{MINUTE, pair, pattern};

#[tokio::test(start_paused = true)]
async fn sockets_that_keep_closing_lose_nothing_and_repeat_nothing() {
    for every in [5, 7, 12] {
        let (wires, a, b) = pair();
        wires.conditions.lock().close_every = Some(every);
        let messages = Vec::from_iter((0..200).map(|n| pattern(n * n * n % 70_001)));
        let link = a.peers.link("b");
        messages.iter().for_each(|message| link.send(0, std::slice::from_ref(message)));
        let call = |n: usize| a.peers.call("b", Traffic::Bulk, pattern(1 + n * 100_000));
        let replies = join_all((0..10).map(call)).await;
        assert!((0..10).zip(replies).all(|(n, reply)| reply == Ok(pattern(1 + n * 100_000))));
        assert!(timeout(MINUTE, link.broken()).await.is_err());
        assert!(*b.echo.0.lock() == messages && wires.conditions.lock().sockets > 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stuck_socket_is_replaced_and_its_late_bytes_are_ignored() {
    let (wires, a, b) = pair();
    let link = a.peers.link("b");
    sleep(MINUTE).await;
    wires.conditions.lock().stuck_sockets = 1;
    link.send(0, &["first".into()]);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(*b.echo.0.lock(), ["first"]);
    wires.conditions.lock().stuck_sockets = 0;
    link.send(0, &["second".into()]);
    assert!(timeout(MINUTE, link.broken()).await.is_err());
    assert_eq!(*b.echo.0.lock(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_answers_only_probes_is_given_up_at_last() {
    let (wires, a, _b) = pair();
    wires.conditions.lock().stuck_sockets = usize::MAX;
    let started = Instant::now();
    assert_eq!(a.peers.link("b").broken().await.cause, Cause::Stuck);
    assert_eq!((started.elapsed().as_secs(), wires.conditions.lock().sockets), (20, 4));
}

#[tokio::test(start_paused = true)]
async fn also_by_a_node_that_is_held_up_now_and_then() {
    let (wires, a, _b) = pair();
    wires.conditions.lock().stuck_sockets = usize::MAX;
    let link = a.peers.link("b");
    for _ in 0..3 {
        assert!(timeout(Duration::from_secs(6), link.broken()).await.is_err());
        tokio::time::advance(MINUTE).await;
    }
    assert_eq!(timeout(Duration::from_secs(6), link.broken()).await.unwrap().cause, Cause::Stuck);
}

#[tokio::test(start_paused = true)]
async fn a_peer_whose_large_replies_vanish_is_given_up_until_they_get_through_again() {
    let (wires, a, _b) = pair();
    let call = async |traffic, bytes| {
        let started = Instant::now();
        let answer = timeout(MINUTE, a.peers.call("b", traffic, pattern(bytes))).await.unwrap();
        (answer.err().map(|error| error.cause), started.elapsed().as_secs())
    };
    {
        let mut conditions = wires.conditions.lock();
        (conditions.drops_large_replies, conditions.packet_time) = (true, Duration::from_millis(1));
    }
    assert_eq!(call(Traffic::Bulk, 1).await, (None, 0));
    assert!(matches!(call(Traffic::Bulk, 100_000).await, (Some(Cause::Stuck), 20..=22)));
    for traffic in [Traffic::Control, Traffic::Bulk] {
        assert!(matches!(call(traffic, 1).await, (Some(Cause::Stuck), 1..=4)));
    }
    wires.conditions.lock().drops_large_replies = false;
    assert_eq!(call(Traffic::Bulk, 100_000).await, (None, 0));
}

/// Two workers of a run may never call each other.
#[tokio::test(start_paused = true)]
async fn a_link_that_has_healed_gets_its_full_time_again_without_a_call() {
    let (wires, a, _b) = pair();
    wires.conditions.lock().stuck_sockets = usize::MAX;
    assert_eq!(a.peers.link("b").broken().await.cause, Cause::Stuck);
    wires.conditions.lock().stuck_sockets = 0;
    let link = a.peers.link("b");
    link.send(0, &[pattern(100_000)]);
    sleep(MINUTE).await;

    wires.conditions.lock().stuck_sockets = usize::MAX;
    link.send(0, &["late".into()]);
    assert!(timeout(Duration::from_secs(15), link.broken()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_freezes_as_its_socket_breaks_is_not_called_dead() {
    let (wires, a, _b) = pair();
    let link = a.peers.link("b");
    sleep(MINUTE).await;
    wires.conditions.lock().close_every = Some(1);
    wires.conditions.lock().packet_time = Duration::from_millis(10);
    link.send(0, &["first".into()]);
    sleep(Duration::from_millis(5)).await;
    wires.conditions.lock().hold_forward = true;
    assert_eq!(link.broken().await.cause, Cause::Silent);
    assert!(wires.conditions.lock().sockets > 1);
}

#[tokio::test(start_paused = true)]
async fn a_new_process_at_the_address_is_not_sent_the_old_ones_requests() {
    let (wires, a, b) = pair();
    let restart = async {
        sleep(Duration::from_secs(1)).await;
        wires.kill("b", &b);
        wires.node("b")
    };
    let (answer, _b) = tokio::join!(a.peers.call("b", Traffic::Control, Bytes::from(vec![5])), restart);
    assert!(answer.unwrap_err().is_gone());
}

#[tokio::test(start_paused = true)]
async fn a_marker_overtakes_the_rows_of_other_streams_and_never_its_own() {
    let (wires, a, b) = pair();
    wires.conditions.lock().packet_time = Duration::from_millis(1);
    let link = a.peers.link("b");
    (0..100).for_each(|_| link.send(1, &[pattern(100_000)]));
    link.send(1, &["own".into()]);
    sleep(Duration::from_millis(10)).await;
    link.send(2, &["other".into()]);
    sleep(MINUTE).await;
    let position = |marker: &str| b.echo.0.lock().iter().position(|message| message == marker).unwrap();
    assert!(position("other") < 35 && position("own") == 101);
}

#[tokio::test(start_paused = true)]
async fn a_stuck_link_does_not_keep_the_pacer_from_others() {
    let (wires, a, _b) = pair();
    let (c, link) = (wires.node("c"), a.peers.link("b"));
    sleep(MINUTE).await;
    wires.conditions.lock().stuck_sockets = 1;
    (0..100).for_each(|_| link.send(0, &[pattern(100_000)]));
    sleep(Duration::from_millis(1)).await;
    (0..100).for_each(|_| a.peers.link("c").send(0, &[pattern(100_000)]));
    sleep(Duration::from_millis(100)).await;
    assert_eq!(c.echo.0.lock().len(), 0);
    sleep(Duration::from_millis(900)).await;
    assert_eq!(c.echo.0.lock().len(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_socket_that_has_worked_is_replaced_whatever_its_error() {
    for kind in [ErrorKind::ConnectionAborted, ErrorKind::HostUnreachable] {
        let (wires, a, _b) = pair();
        wires.conditions.lock().closing_error = Some(kind);
        assert_eq!(a.peers.call("b", Traffic::Bulk, pattern(1)).await, Ok(pattern(1)));
        let packets = wires.conditions.lock().packets;
        wires.conditions.lock().close_every = Some(packets + 20);
        for _ in 0..12 {
            assert_eq!(a.peers.call("b", Traffic::Bulk, pattern(1)).await, Ok(pattern(1)));
        }
        assert_eq!(wires.conditions.lock().sockets, 2);
    }
}
