//! Large reads that take longer than any other call may.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_catalog::{Catalog, connect};
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::cluster::{Cluster, STUCK, put, until};

const ENTRIES: usize = 300;
/// Only the answer to a large read is longer.
const SMALL_BYTES: usize = 4000;

/// What a path does to a large answer.
#[derive(Clone, Copy)]
enum Pace {
    /// It is held up for so many seconds, as by a member that works on it.
    Late(u64),
    /// The same, but the member that gave the first such answer takes 2 s more for its later ones.
    Uneven(u64),
    BytesASecond(u32),
}

/// Gives an address that leads to `member`, and counts the large answers.
async fn slow_path(member: String, pace: Pace, large: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let was_first = Arc::<AtomicBool>::default();
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let Ok((mut answers, mut requests)) = TcpStream::connect(&member).await.map(TcpStream::into_split) else {
                continue;
            };
            tokio::spawn(async move { copy(&mut from_client, &mut requests).await });
            let (large, was_first) = (large.clone(), was_first.clone());
            tokio::spawn(async move {
                let (mut buffer, mut carried) = ([0; 1000], 0);
                while let Ok(length @ 1..) = answers.read(&mut buffer).await {
                    let before = if buffer.starts_with(b"HTTP/") { 0 } else { carried };
                    carried = before + length;
                    let turns_large = (before..carried).contains(&SMALL_BYTES);
                    let is_first = large.fetch_add(turns_large.into(), Relaxed) == 0;
                    match pace {
                        Pace::Late(seconds) if turns_large => sleep(Duration::from_secs(seconds)).await,
                        Pace::Uneven(seconds) if turns_large => {
                            let more = if was_first.fetch_or(is_first, Relaxed) { 2 } else { 0 };
                            sleep(Duration::from_secs(seconds + more)).await;
                        }
                        Pace::BytesASecond(rate) if carried > SMALL_BYTES => {
                            sleep(Duration::from_secs(length as u64) / rate).await;
                        }
                        _ => {}
                    }
                    to_client.write_all(&buffer[..length]).await.ok()?;
                }
                Some(())
            });
        }
    });
    address
}

/// Gives a client that reaches each of so many members by such a path, and the number of large answers.
async fn slow_client(cluster: &Cluster, members: usize, pace: Pace) -> (Arc<dyn Catalog>, Arc<AtomicUsize>) {
    let large = Arc::<AtomicUsize>::default();
    let paths = stream::iter(0..members).then(|member| slow_path(cluster.address(member).into(), pace, large.clone()));
    let spec = format!("etcd://{}", paths.collect::<Vec<_>>().await.join(","));
    (connect(&spec, None).unwrap(), large)
}

async fn fill(cluster: &Cluster, entries: usize, bytes: usize) {
    let (client, value) = (cluster.client(), &*"x".repeat(bytes).leak());
    let write = async |number| _ = put(&*client, &format!("runs/{number}"), value).await;
    stream::iter(0..entries).for_each_concurrent(16, write).await;
}

#[tokio::test]
async fn a_long_list_is_waited_for_and_is_not_asked_for_again_and_again() {
    let cluster = Cluster::etcd(1).await;
    fill(&cluster, ENTRIES, 300).await;
    let (client, large) = slow_client(&cluster, 1, Pace::Late(6)).await;
    until("one list needs only one copy", async || {
        large.store(0, Relaxed);
        assert_eq!(client.list("runs/").await.ok()?.len(), ENTRIES);
        (large.load(Relaxed) == 1).then_some(())
    })
    .await;
}

#[tokio::test]
async fn it_is_confirmed_though_etcd_forgets_its_history_meanwhile() {
    let cluster = Cluster::etcd(3).await;
    fill(&cluster, ENTRIES, 1).await;
    let (client, direct) = (slow_client(&cluster, 3, Pace::Late(6)).await.0, cluster.client());
    let forget = async || {
        loop {
            put(&*direct, "other", "x").await;
            let then = cluster.call(0, "kv/range", json!({ "key": "AA==" })).await.unwrap_or_default();
            sleep(Duration::from_secs(2)).await;
            cluster.call(0, "kv/compaction", json!({ "revision": then["header"]["revision"] })).await;
        }
    };
    tokio::select! {
        list = until("the list is read", async || client.list("runs/").await.ok()) => assert_eq!(list.len(), ENTRIES),
        () = forget() => {}
    }
}

#[tokio::test]
async fn members_do_not_disagree_because_one_overtakes_another() {
    let cluster = Cluster::etcd(3).await;
    fill(&cluster, ENTRIES, 1).await;
    let (client, _) = slow_client(&cluster, 3, Pace::Uneven(6)).await;
    let list = async || {
        client.list("runs/").await.inspect_err(|it| assert!(!it.to_string().contains("disagree"), "{it}")).ok()
    };
    assert_eq!(until("the list is read", list).await.len(), ENTRIES);
}

#[tokio::test]
async fn a_large_value_comes_over_a_slow_link() {
    let cluster = Cluster::etcd(1).await;
    fill(&cluster, 1, 500_000).await;
    let (client, _) = slow_client(&cluster, 1, Pace::BytesASecond(100_000)).await;
    assert_eq!(until("it is read", async || client.get("runs/0").await.ok()?).await.value.len(), 500_000);
}

#[tokio::test]
async fn a_member_that_only_trickles_does_not_hold_a_read() {
    let cluster = Cluster::etcd(1).await;
    fill(&cluster, 1, 500_000).await;
    let (client, _) = slow_client(&cluster, 1, Pace::BytesASecond(1000)).await;
    assert!(timeout(STUCK, client.list("runs/")).await.expect("the list is held").is_err());
}

#[tokio::test]
async fn a_long_list_ends_when_the_quorum_is_lost() {
    let mut cluster = Cluster::etcd(3).await;
    fill(&cluster, ENTRIES, 1).await;
    let (client, _) = slow_client(&cluster, 3, Pace::Late(1000)).await;
    // It would else end only after 30 s of silence.
    let list = timeout(Duration::from_secs(25), client.list("runs/"));
    let lose = async {
        sleep(Duration::from_secs(2)).await;
        cluster.kill(&[1, 2]).await;
    };
    let error = tokio::join!(list, lose).0.expect("the list goes on").unwrap_err();
    assert!(matches!(error, baton_catalog::Unavailable::NoQuorum(_)), "{error}");
}
