//! Nodes that are scripted. One that hangs does so for good, so a request that waits for it never ends.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::timeout,
};

use super::*;
use crate::Access;

const NEVER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
enum Answer {
    Gives,
    Refuses,
    RefusesSlowly,
    Hangs,
}
use Answer::*;

/// What a node does when it is asked for its role, and for a page. The last answer of each is repeated.
type Script = (&'static [Answer], &'static [Answer]);

const STUCK: Script = (&[Gives], &[Hangs]);
const UNABLE: Script = (&[Gives], &[Refuses]);
const DOWN: Script = (&[Refuses], &[Refuses]);

#[tokio::test]
async fn a_node_that_was_away_when_it_was_first_asked_is_found() {
    assert_last_gives_the_page(&[STUCK, (&[Refuses, Gives], &[Gives])]).await;
}

#[tokio::test]
async fn nodes_that_have_failed_are_tried_again() {
    assert_last_gives_the_page(&[STUCK, UNABLE, UNABLE, (&[Gives], &[Refuses, Gives])]).await;
}

#[tokio::test]
async fn four_stuck_nodes_do_not_hide_a_fifth() {
    assert_last_gives_the_page(&[STUCK, STUCK, STUCK, STUCK, (&[Refuses, Refuses, Gives], &[Gives])]).await;
}

#[tokio::test]
async fn nor_do_more_stuck_nodes_than_attempts_may_be_open() {
    let mut scripts = vec![STUCK; MAX_OPEN_ATTEMPTS + 1];
    // So it has its turn after all the others.
    scripts.push((&[Gives], &[Refuses, Gives]));
    assert_last_gives_the_page(&scripts).await;
}

#[tokio::test]
async fn a_frozen_node_does_not_hide_one_that_has_recovered() {
    let frozen: Script = (&[Hangs], &[Hangs]);
    assert_last_gives_the_page(&[DOWN, frozen, (&[Refuses, Gives], &[Gives])]).await;
}

#[tokio::test]
async fn an_outage_ends_the_request() {
    assert_eq!(ask(&[UNABLE; 6]).await, None);
    assert_eq!(ask(&[DOWN; 6]).await, None);
}

#[tokio::test]
async fn hedges_do_not_keep_each_other_going() {
    let slow: Script = (&[Gives], &[RefusesSlowly]);
    assert_eq!(ask(&[slow; 6]).await, None);
}

#[tokio::test]
async fn a_client_asks_few_nodes_of_a_large_fleet_for_their_roles() {
    // None coordinates the run, so no search finds what it wants.
    let counts = Arc::<[AtomicUsize; 2]>::default();
    let addresses = vec![start_counting(UNABLE, counts.clone()).await; 400];
    let (transport, request) = (Transport::new(Access::default()), Request::new(Method::GET, &["page"]));
    let (began, requests) = (Instant::now(), 3);
    for _ in 0..requests {
        let mut hedged = Hedged::new(&transport, &addresses, (Some("run"), &request), Duration::ZERO, NEVER);
        while hedged.next().await.is_some() {}
    }
    let [roles, pages] = [0, 1].map(|kind| counts[kind].load(Relaxed));
    let wide_searches = 1 + began.elapsed().div_duration_f64(WIDE_SEARCH_GAP) as usize;
    assert!(roles <= wide_searches * WIDE_SAMPLE + requests * SAMPLE + pages, "{roles}");
}

#[tokio::test]
async fn a_node_is_found_among_more_dead_ones_than_a_search_asks() {
    let (stuck, down, sound) = (start(STUCK).await, start(DOWN).await, start((&[Gives], &[Gives])).await);
    let addresses = [vec![stuck], vec![down; 3 * WIDE_SAMPLE], vec![sound]].concat();
    assert_eq!(ask_at(&addresses).await, Some(addresses.len() - 1));
}

async fn assert_last_gives_the_page(scripts: &[Script]) {
    assert_eq!(ask(scripts).await, Some(scripts.len() - 1));
}

/// Which node gives the page, if any.
async fn ask(scripts: &[Script]) -> Option<usize> {
    ask_at(&futures::future::join_all(scripts.iter().copied().map(start)).await).await
}

async fn ask_at(addresses: &[String]) -> Option<usize> {
    let (transport, request) = (Transport::new(Access::default()), Request::new(Method::GET, &["page"]));
    let request = Request { limit: NEVER, ..request };
    let mut hedged = Hedged::new(&transport, addresses, (Some("run"), &request), Duration::ZERO, NEVER);
    let first_success = async {
        loop {
            if let (address, Ok(_)) = hedged.next().await? {
                return addresses.iter().position(|it| it == address);
            }
        }
    };
    timeout(Duration::from_secs(60), first_success).await.expect("the request waits for a node that hangs")
}

async fn start(script: Script) -> String {
    start_counting(script, Arc::default()).await
}

async fn start_counting(script: Script, counts: Arc<[AtomicUsize; 2]>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(serve(socket, script, counts.clone()));
        }
    });
    address
}

async fn serve(socket: TcpStream, (roles, pages): Script, counts: Arc<[AtomicUsize; 2]>) -> std::io::Result<()> {
    let (mut socket, mut head) = (BufReader::new(socket), String::new());
    while socket.read_line(&mut head).await? > "\r\n".len() {}
    let next = |answers: &[Answer], count: &AtomicUsize| answers[count.fetch_add(1, Relaxed).min(answers.len() - 1)];
    let answer = match head.split(' ').nth(1) {
        Some("/v1/runs/run/role") => next(roles, &counts[0]),
        Some("/page") => next(pages, &counts[1]),
        _ => Gives,
    };
    let status = match answer {
        Gives => "200 OK",
        Refuses => "503 Service Unavailable",
        RefusesSlowly => sleep(6 * HEDGE_GAP).map(|()| "503 Service Unavailable").await,
        Hangs => std::future::pending().await,
    };
    socket.write_all(format!("HTTP/1.1 {status}\r\nconnection: close\r\n\r\n\"replica\"").as_bytes()).await
}
