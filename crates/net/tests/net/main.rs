//! Calls and links, on a paused clock unless a test needs real sockets.

mod resuming;
mod wires;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use baton_host::{Host, Network};
use baton_net::{Cause, MAX_MESSAGE_BYTES, Peers, Service, Traffic};
use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, advance, sleep, timeout},
};
use wires::{Echo, Node, Wires};

const MINUTE: Duration = Duration::from_secs(60);

fn pair() -> (Wires, Node, Node) {
    let wires = Wires::default();
    let (a, b) = (wires.node("a"), wires.node("b"));
    (wires, a, b)
}

/// Begins with 0, so that as a request it is answered at once.
fn pattern(length: usize) -> Bytes {
    (0..length).map(|index| (index * 31 % 251) as u8).collect()
}

#[tokio::test(start_paused = true)]
async fn messages_of_any_size_arrive_in_order_at_a_peer_and_at_oneself() {
    let (_wires, a, b) = pair();
    let messages = [0, 1, 24, 25, 4095, 4096, 32 << 10, 7, (1 << 20) + 1, 9 << 20, 3].map(pattern);
    for (address, receiver) in [("b", &b), ("a", &a)] {
        for message in &messages {
            a.peers.link(address).send(0, &[message.slice(..message.len() / 3), message.slice(message.len() / 3..)]);
        }
        assert!(timeout(MINUTE, a.peers.link(address).broken()).await.is_err());
        assert!(*receiver.echo.0.lock() == messages);
        assert_eq!(a.peers.call(address, Traffic::Bulk, pattern(3 << 20)).await, Ok(pattern(3 << 20)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_takes_one_packet_and_one_acknowledgement_and_idling_takes_none() {
    let (wires, a, b) = pair();
    let link = a.peers.link("b");
    sleep(MINUTE).await;
    wires.conditions.lock().packets = 0;
    (0..500).for_each(|_| link.send(0, &[pattern(20)]));
    sleep(60 * MINUTE).await;
    assert_eq!((b.echo.0.lock().len(), wires.conditions.lock().packets), (500, 2));
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_is_waited_for_and_holds_up_no_other() {
    let (_wires, a, _b) = pair();
    let call = |seconds| a.peers.call("b", Traffic::Control, Bytes::from(vec![seconds]));
    assert!(timeout(Duration::from_secs(1), call(5)).await.is_err());
    let started = Instant::now();
    let (slow, quick) = tokio::join!(call(200), async { (call(0).await, started.elapsed().as_secs()) });
    assert_eq!((slow, quick), (Ok(vec![200].into()), (Ok(vec![0].into()), 0)));
}

#[tokio::test(start_paused = true)]
async fn progress_within_a_large_frame_is_a_sign_of_life() {
    let (wires, a, _b) = pair();
    wires.conditions.lock().packet_time = Duration::from_millis(200);
    assert_eq!(a.peers.call("b", Traffic::Bulk, pattern(8 << 20)).await, Ok(pattern(8 << 20)));
}

#[tokio::test(start_paused = true)]
async fn a_silent_link_stays_broken_and_the_next_one_dials_again() {
    let (wires, a, b) = pair();
    let link = a.peers.link("b");
    sleep(MINUTE).await;
    wires.conditions.lock().hold_forward = true;
    let started = Instant::now();
    link.send(0, &["first".into()]);
    assert_eq!(link.broken().await.cause, Cause::Silent);
    assert!((1400..1800).contains(&started.elapsed().as_millis()));

    wires.conditions.lock().hold_forward = false;
    link.send(0, &["dropped".into()]);
    sleep(MINUTE).await;
    a.peers.link("b").send(0, &["anew".into()]);
    sleep(MINUTE).await;
    assert_eq!(*b.echo.0.lock(), ["first", "anew"]);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_talks_but_does_not_hear_is_silent() {
    let (wires, a, _b) = pair();
    let later = async {
        sleep(Duration::from_secs(5)).await;
        wires.conditions.lock().hold_forward = true;
        timeout(Duration::from_secs(2), a.peers.call("b", Traffic::Control, pattern(1))).await.unwrap()
    };
    let (_, outcome) = tokio::join!(a.peers.call("b", Traffic::Control, vec![200].into()), later);
    assert_eq!(outcome.unwrap_err().cause, Cause::Silent);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_paused_gives_its_peer_time() {
    let (wires, a, _b) = pair();
    wires.conditions.lock().hold_forward = true;
    let pause = async {
        sleep(Duration::from_millis(1400)).await;
        advance(MINUTE).await;
        sleep(Duration::from_millis(800)).await;
        wires.conditions.lock().hold_forward = false;
    };
    assert!(tokio::join!(a.peers.call("b", Traffic::Control, pattern(1)), pause).0.is_ok());
}

#[tokio::test(start_paused = true)]
async fn the_dead_are_told_from_the_silent() {
    let (wires, a, b) = pair();
    let link = a.peers.link("b");
    sleep(MINUTE).await;
    wires.kill("b", &b);
    assert!(timeout(Duration::from_millis(10), link.broken()).await.unwrap().is_gone());
    assert!(a.peers.call("b", Traffic::Control, pattern(1)).await.unwrap_err().is_gone());
    assert_eq!(a.peers.link("black hole").broken().await.cause, Cause::Silent);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_has_a_bound() {
    let (_wires, a, _b) = pair();
    let parts = vec![pattern(1 << 20); MAX_MESSAGE_BYTES >> 20];
    for address in ["a", "b"] {
        let link = a.peers.link(address);
        (0..3).for_each(|_| link.send(0, &parts));
        assert_eq!(link.broken().await.cause, Cause::Overflow);
    }
}

#[tokio::test(start_paused = true)]
async fn the_wrong_node_and_the_wrong_version_are_refused_in_words() {
    let (wires, a, _b) = pair();
    let _c = wires.node_known_as("d", "c");
    let error = a.peers.call("d", Traffic::Bulk, pattern(1 << 20)).await.unwrap_err();
    assert_eq!(error.to_string(), "d is gone: this is c, not d");

    let (mut socket, mut answer) = (a.machine.connect("b").await.unwrap(), Vec::new());
    socket.write_all(b"\xB7baton\xFF\x00\x01\x00b").await.unwrap();
    socket.read_to_end(&mut answer).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("and its caller version 255"));
}

#[tokio::test(start_paused = true)]
async fn another_worker_at_the_address_is_not_taken_for_the_one_that_was_meant() {
    let (wires, a, _b) = pair();
    let _new = wires.node_known_as("c", "new@c");
    assert_eq!(a.peers.call("new@c", Traffic::Control, pattern(1)).await, Ok(pattern(1)));
    let error = a.peers.call("old@c", Traffic::Control, pattern(1)).await.unwrap_err();
    assert!(error.is_gone() && error.to_string() == "c is gone: this is new@c, not old@c");
}

#[tokio::test(start_paused = true)]
async fn a_node_of_another_cluster_takes_no_message_and_answers_no_probe() {
    let (wires, a, b) = pair();
    let earlier = a.peers.link("b");
    sleep(MINUTE).await;
    b.echo.1.store(7, Ordering::Relaxed);
    assert!(a.peers.call("b", Traffic::Control, pattern(1)).await.unwrap_err().is_gone());
    assert!(b.peers.link("a").broken().await.is_gone());

    // Had its probes been answered, this would end as a connection that is stuck.
    wires.conditions.lock().stuck_sockets = usize::MAX;
    earlier.send(0, &[pattern(1)]);
    assert_eq!((earlier.broken().await.cause, b.echo.0.lock().len()), (Cause::Silent, 0));
}

#[tokio::test(start_paused = true)]
async fn a_link_outlives_a_new_tag_only_if_both_ends_get_it() {
    for (tags, delivered) in [([7, 7], 2), ([7, 0], 1), ([0, 7], 1)] {
        let (_wires, a, b) = pair();
        let link = a.peers.link("b");
        for tags in [[0, 0], tags] {
            [&a, &b].iter().zip(tags).for_each(|(node, tag)| node.echo.1.store(tag, Ordering::Relaxed));
            link.send(0, &[pattern(1)]);
            sleep(MINUTE).await;
        }
        assert_eq!(b.echo.0.lock().len(), delivered, "{tags:?}");
    }
}

/// What a link with these messages puts on the wire to "b".
async fn recording(messages: &[Bytes]) -> Vec<u8> {
    let (wires, mut bytes) = (Wires::default(), Vec::with_capacity(1024));
    let (a, b) = (wires.node("a"), wires.node("b"));
    b.machine.stop_tasks();
    messages.iter().for_each(|message| a.peers.link("b").send(0, std::slice::from_ref(message)));
    // Frames follow only a welcome, so another "b" is given the bytes, and answers them.
    let other = Wires::default().node("b");
    let (mut near, mut far) = (b.machine.accept().await, other.machine.connect("b").await.unwrap());
    let mut welcome = [0; 25];
    near.read_buf(&mut bytes).await.unwrap();
    far.write_all(&bytes).await.unwrap();
    far.read_exact(&mut welcome).await.unwrap();
    near.write_all(&welcome).await.unwrap();
    near.read_to_end(&mut bytes).await.unwrap();
    bytes
}

#[tokio::test(start_paused = true)]
async fn damage_at_any_byte_closes_that_connection_alone_and_delivers_only_what_came_before() {
    let messages = [5, 0, 40, 9].map(pattern);
    let intact = recording(&messages).await;
    let (_wires, a, b) = pair();
    let bystander = a.peers.link("b");
    for (index, bit) in (0..intact.len()).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
        let mut bytes = intact.clone();
        bytes[index] ^= 1 << bit;
        let mut socket = a.machine.connect("b").await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
        let delivered = std::mem::take(&mut *b.echo.0.lock());
        assert!(delivered.len() < messages.len() && messages.starts_with(&delivered), "byte {index}, bit {bit}");
    }
    assert!(timeout(MINUTE, bystander.broken()).await.is_err());
}

#[tokio::test]
async fn real_sockets_carry_a_large_call_and_shrug_off_random_bytes() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for name in ["a", "b"] {
        let listener = baton_host::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (host, _) = Host::real(&dir.path().join(name), listener, 1, None).unwrap();
        nodes.push((Peers::start(host.clone(), address.clone(), Arc::new(Echo::default())), address, host));
    }
    let ((peers, _, host), (_, address, _)) = (&nodes[0], &nodes[1]);
    let hello = [b"\xB7baton\x01\x00", &[address.len() as u8, 0][..], address.as_bytes()].concat();
    for kept in 1..=hello.len() {
        let noise: Vec<u8> = (0..500).map(|_| host.runtime.random() as u8).collect();
        let mut socket = host.network.connect(address).await.unwrap();
        socket.write_all(&[&hello[..kept], &noise].concat()).await.unwrap();
        socket.shutdown().await.unwrap();
        assert!(socket.read_to_end(&mut Vec::new()).await.unwrap() > 0);
    }
    let request = pattern(200 << 20);
    assert!(peers.call(address, Traffic::Bulk, request.clone()).await.unwrap() == request);
}

/// It takes a message only once it has answered a call, as if that were very long work.
#[derive(Default)]
struct Slow {
    has_begun: AtomicBool,
    was_called: AtomicBool,
    has_waited_in_vain: AtomicBool,
}

#[async_trait::async_trait]
impl Service for Slow {
    fn tag(&self) -> Option<u64> {
        Some(1)
    }

    fn message(&self, _: Bytes) {
        self.has_begun.store(true, Ordering::SeqCst);
        let began = std::time::Instant::now();
        while !self.was_called.load(Ordering::SeqCst) && began.elapsed() < MINUTE / 2 {
            std::thread::sleep(Duration::from_millis(10));
        }
        self.has_waited_in_vain.store(!self.was_called.load(Ordering::SeqCst), Ordering::SeqCst);
    }

    async fn request(&self, request: Bytes) -> Bytes {
        self.was_called.store(true, Ordering::SeqCst);
        request
    }
}

#[test]
fn calls_are_answered_while_a_large_message_is_taken_in() {
    // As in a worker, it is never shut down: a task that has given its thread away would outlive the timers.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    Box::leak(Box::new(runtime)).block_on(call_during_large_messages());
}

async fn call_during_large_messages() {
    let dir = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for name in ["a", "b"] {
        let listener = baton_host::listen("127.0.0.1:0").await.unwrap();
        let (address, service) = (listener.local_addr().unwrap().to_string(), Arc::new(Slow::default()));
        let (host, _) = Host::real(&dir.path().join(name), listener, 1, None).unwrap();
        nodes.push((Peers::start(host, address.clone(), service.clone()), address, service));
    }
    let peers = &nodes[0].0;
    peers.set_members(nodes.iter().map(|(_, address, _)| (address.clone(), "")));
    nodes[1].0.set_members(nodes.iter().map(|(_, address, _)| (address.clone(), "")));
    for (_, address, service) in &nodes {
        peers.link(address).send(0, &[pattern(baton_host::MANY_BYTES)]);
        while !service.has_begun.load(Ordering::SeqCst) {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(peers.call(address, Traffic::Control, pattern(1)).await.is_ok());
        assert!(!service.has_waited_in_vain.load(Ordering::SeqCst));
    }
}

#[tokio::test(start_paused = true)]
async fn hanging_up_ends_an_idle_link_to_a_process_that_was_replaced_without_a_word() {
    let (wires, a, _old) = pair();
    let link = a.peers.link("b");
    sleep(MINUTE).await;
    let _new = wires.node("b");
    assert!(timeout(MINUTE, link.broken()).await.is_err());
    a.peers.hang_up("b");
    let next = a.peers.link("b");
    assert!(timeout(Duration::from_millis(10), link.broken()).await.unwrap().is_gone());
    assert!(timeout(MINUTE, next.broken()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn late_news_of_a_restart_spares_a_link_and_a_call_to_the_new_process() {
    let (_wires, a, b) = pair();
    let link = a.peers.link("b");
    let hang_up = async {
        sleep(Duration::from_secs(1)).await;
        a.peers.hang_up("b");
    };
    let (answer, ()) = tokio::join!(a.peers.call("b", Traffic::Control, Bytes::from(vec![5])), hang_up);
    link.send(0, &["still".into()]);
    assert!(answer.is_ok() && timeout(MINUTE, link.broken()).await.is_err());
    assert_eq!(*b.echo.0.lock(), ["still"]);
}
