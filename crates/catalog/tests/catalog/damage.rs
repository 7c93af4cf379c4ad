//! Damage that etcd does not notice itself is neither believed nor spread, and does not keep the catalog down.

use std::{
    fs::{self, File},
    net::TcpListener,
    os::unix::fs::FileExt,
    path::PathBuf,
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use crate::cluster::{Cluster, Disk, first_port, put, until};

const PAGE_BYTES: usize = 4096;

fn database(cluster: &Cluster, member: usize) -> PathBuf {
    cluster.path(member, "disk").join("etcd/member/snap/db")
}

fn log_file(cluster: &Cluster, member: usize) -> PathBuf {
    cluster.path(member, "disk").join("etcd/member/wal/0000000000000000-0000000000000000.wal")
}

/// Where the member's database has these bytes.
fn find(cluster: &Cluster, member: usize, bytes: &[u8]) -> Vec<usize> {
    let contents = fs::read(database(cluster, member)).unwrap();
    Vec::from_iter((0..contents.len()).filter(|&at| contents[at..].starts_with(bytes)))
}

/// The same, once it has them.
async fn places(cluster: &Cluster, member: usize, bytes: &[u8]) -> Vec<usize> {
    let find = |bytes: &[u8]| find(cluster, member, bytes);
    until("the database has the write", async || find(bytes).pop()).await;
    // etcd answers from memory until that commit has ended, which it has once a later one is in the file.
    let later = format!("later/{}", rand::random::<u64>());
    put(&*cluster.client_of(member), &later, "").await;
    until("the database has a later write", async || find(later.as_bytes()).pop()).await;
    // That one may have moved the page, which is written before the one that points at it.
    sleep(Duration::from_millis(500)).await;
    find(bytes)
}

fn write_at(file: &File, places: &[usize], bytes: &[u8]) {
    places.iter().for_each(|&at| file.write_all_at(bytes, at as u64).unwrap());
}

fn open(path: PathBuf) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

async fn value_at(cluster: &Cluster, member: usize, key: &str) -> Option<Bytes> {
    let client = cluster.client_of(member);
    until("the member answers", async || client.get(key).await.ok()).await.map(|entry| entry.value)
}

/// Has member 1 skip the swap from "old" to "new", by damaging what the swap compares. Gives a way to undo the damage.
async fn skip_a_write(cluster: &Cluster) -> impl FnOnce() {
    // A database of less than a page may be read from a copy in memory.
    put(&*cluster.client_of(0), &"x".repeat(PAGE_BYTES), "").await;
    let revision = put(&*cluster.client_of(0), "key", "old").await;
    // In etcd's record, a value of 12 bytes: the revision and its checksum.
    let record = |revision: u64| [&b"\x2a\x0c"[..], &revision.to_le_bytes()].concat();
    let (places, file) = (places(cluster, 1, &record(revision)).await, open(database(cluster, 1)));
    write_at(&file, &places, &record(revision ^ 1));
    put(&*cluster.client_of(0), "key", "new").await;
    move || write_at(&file, &places, &record(revision))
}

#[tokio::test]
async fn a_member_that_has_skipped_a_write_does_not_serve_the_old_value() {
    let cluster = Cluster::etcd(3).await;
    let _undo = skip_a_write(&cluster).await;
    let clients = Vec::from_iter((0..20).map(|_| cluster.client()));
    for entry in join_all(clients.iter().map(|client| client.get("key"))).await.into_iter().flatten() {
        assert_eq!(entry.unwrap().value, "new");
    }
    assert_eq!(value_at(&cluster, 1, "key").await.unwrap(), "new");
}

#[tokio::test]
async fn a_member_that_has_skipped_a_write_is_replaced_even_if_no_damage_is_left() {
    let cluster = Cluster::etcd(3).await;
    let undo = skip_a_write(&cluster).await;
    cluster.answers(1).await;
    undo();
    put(&*cluster.client_of(0), "another key", "").await;
    until("the member has the write", async || value_at(&cluster, 1, "key").await.filter(|it| it == "new")).await;
}

#[tokio::test]
async fn so_is_one_that_has_skipped_the_last_write_of_all() {
    let cluster = Cluster::etcd(3).await;
    let undo = skip_a_write(&cluster).await;
    cluster.answers(1).await;
    undo();
    until("the member has the write", async || value_at(&cluster, 1, "key").await.filter(|it| it == "new")).await;
}

#[tokio::test]
async fn nor_does_it_serve_the_old_value_until_it_is_replaced() {
    // The bug did not show if a comparison came first, or if etcd copied the damaged page.
    for _ in 0..3 {
        let cluster = Cluster::etcd(3).await;
        let undo = skip_a_write(&cluster).await;
        cluster.answers(1).await;
        undo();
        // Each client asks a random member first.
        for _ in 0..40 {
            let entry = cluster.client().get("key").await.ok().flatten();
            assert!(entry.is_none_or(|entry| entry.value == "new"), "a member served an old value");
        }
    }
}

#[tokio::test]
async fn a_rolling_restart_does_not_spread_the_leaders_damage() {
    let mut cluster = Cluster::etcd(3).await;
    let catalog = &*cluster.client();
    put(catalog, "key", "a sound value").await;
    // After so many writes, a member that catches up is sent the leader's file.
    let write = async |writer: usize| {
        let (key, mut revision) = (&writer.to_string(), None);
        for _ in 0..175 {
            revision = match catalog.swap(key, revision, "".into()).await {
                Ok(Some(revision)) => Some(revision),
                _ => Some(put(catalog, key, "").await),
            };
        }
    };
    join_all((0..64).map(write)).await;

    let leader = cluster.leader().await;
    let places = places(&cluster, leader, b"a sound value").await;
    write_at(&open(database(&cluster, leader)), &places, b"A");
    for member in (1..=3).map(|turn| (leader + turn) % 3) {
        cluster.kill(&[member]).await;
        cluster.start_all().await;
    }
    for member in 0..3 {
        assert_eq!(value_at(&cluster, member, "key").await.unwrap(), "a sound value");
    }
}

#[tokio::test]
async fn a_database_that_would_hide_a_record_is_not_used() {
    let mut cluster = Cluster::etcd(1).await;
    for hides_the_last in [false, true] {
        put(&*cluster.client(), "key", "value").await;
        places(&cluster, 0, b"baton/value/key").await;
        cluster.kill(&[0]).await;
        let (places, file) = (find(&cluster, 0, b"baton/value/key"), open(database(&cluster, 0)));
        if hides_the_last {
            write_at(&file, &Vec::from_iter(places.iter().map(|at| at - at % PAGE_BYTES + 10)), &[1, 0]);
        } else {
            write_at(&file, &places, b"c");
        }
        let logged = cluster.log(0).len();
        cluster.start_all().await;
        assert!(cluster.log(0)[logged..].contains("data is damaged: the database"));
    }
}

#[tokio::test]
async fn a_record_that_is_out_of_order_does_not_keep_a_lone_member_crashing() {
    let mut cluster = Cluster::etcd(1).await;
    put(&*cluster.client(), "key", "value").await;
    places(&cluster, 0, b"baton/value/key").await;
    cluster.kill(&[0]).await;
    // Before the record come two bytes of its own, and before those the last of the number that it is filed under.
    let places = Vec::from_iter(find(&cluster, 0, b"baton/value/key").iter().map(|at| at - 3));
    write_at(&open(database(&cluster, 0)), &places, &[2]);
    cluster.start_all().await;
    let client = cluster.client();
    until("all can be read", async || client.list("").await.ok()).await;
}

#[tokio::test]
async fn a_key_of_someone_else_is_no_damage() {
    let mut cluster = Cluster::etcd(3).await;
    put(&*cluster.client(), "key", "value").await;
    let foreign = json!({ "key": BASE64_STANDARD.encode("baton/health"), "value": BASE64_STANDARD.encode("ok") });
    until("it is written", async || cluster.call(0, "kv/put", foreign.clone()).await).await;
    // A member that returns checks what it is sent, and after a power cut each checks its disk.
    for members in [&[0][..], &[0, 1, 2]] {
        cluster.kill(members).await;
        cluster.start_all().await;
        assert_eq!(value_at(&cluster, 0, "key").await.unwrap(), "value");
    }
}

#[tokio::test]
async fn a_zeroed_page_in_the_log_does_not_keep_a_lone_member_down() {
    let mut cluster = Cluster::etcd(1).await;
    for key in 0..200 {
        put(&*cluster.client_of(0), &key.to_string(), "value").await;
    }
    places(&cluster, 0, b"baton/value/199").await;
    cluster.kill(&[0]).await;
    write_at(&open(log_file(&cluster, 0)), &[PAGE_BYTES], &[0; PAGE_BYTES]);
    cluster.start_all().await;
    put(&*cluster.client(), "key", "value").await;
}

#[tokio::test]
async fn the_last_disk_is_given_up_if_etcd_cannot_start_from_it() {
    let mut cluster = Cluster::etcd(3).await;
    cluster.kill(&[0, 1, 2]).await;
    (0..2).for_each(|member| cluster.change(member, Disk::Empty));
    // The name says at which entry the file begins, which only etcd looks at.
    let log = log_file(&cluster, 2);
    fs::rename(&log, log.with_file_name("0000000000000000-0000000000000100.wal")).unwrap();
    cluster.start_all().await;
}

#[tokio::test]
async fn so_is_that_of_a_member_that_refuses_browsers() {
    let mut cluster = Cluster::etcd(1).await;
    cluster.kill(&[0]).await;
    let log = log_file(&cluster, 0);
    fs::rename(&log, log.with_file_name("0000000000000000-0000000000000100.wal")).unwrap();
    cluster.requires_own_host = true;
    cluster.start_all().await;
}

#[tokio::test]
async fn the_last_disk_is_kept_if_etcd_cannot_start_for_another_reason() {
    let mut cluster = Cluster::etcd(1).await;
    put(&*cluster.client(), "key", "value").await;
    cluster.kill(&[0]).await;
    let peer_port = (cluster.address(0).split_once(':').unwrap().0, first_port(0) as u16 + 1);
    let squatter = until("the port is free", async || TcpListener::bind(peer_port).ok()).await;
    cluster.start(0);
    sleep(Duration::from_secs(8)).await;
    drop(squatter);
    assert_eq!(value_at(&cluster, 0, "key").await.unwrap(), "value");
}
