//! What every catalog must do.

use baton_catalog::{Catalog, Entry, MAX_OPERATIONS, Range, Revision, Unavailable, Watch, Write, connect};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    cluster::{Cluster, Disk, STUCK, put, until},
    load::Load,
};

#[tokio::test]
async fn the_embedded_catalog_keeps_the_interface() {
    check(Cluster::embedded().await, &[0]).await;
}

#[tokio::test]
async fn etcd_keeps_the_interface() {
    check(Cluster::etcd(3).await, &[0, 1, 2]).await;
}

#[tokio::test]
async fn one_etcd_member_keeps_the_interface() {
    check(Cluster::etcd(1).await, &[0]).await;
}

#[test]
fn a_bad_address_is_refused() {
    for spec in ["", "a:1", "etcd://", "etcd://a", "etcd://a:1,", "embedded://a:1,b:2", "http://a:1", "etcd://a/b:1"] {
        assert!(connect(spec, None).is_err(), "{spec}");
    }
    assert!(connect("etcd://a:1, [::1]:2", None).is_ok());
}

async fn check(mut cluster: Cluster, all: &[usize]) {
    let catalog = &*cluster.client();
    swaps_need_the_right_revision(catalog).await;
    lists_are_by_prefix_and_in_order(catalog).await;
    one_of_many_racing_swaps_wins(catalog).await;
    a_transaction_is_whole_and_its_keys_are_read_in_pages(catalog).await;
    a_watch_follows_its_range_through_a_restart(&mut cluster, all).await;
    acknowledged_writes_survive_kills(&mut cluster, all).await;
    revisions_do_not_return_with_a_new_disk(&mut cluster, all).await;
}

/// A refusal is left in doubt if a member is half a second late with a copy of the request, so it is asked for again.
async fn beyond_doubt<T>(write: impl AsyncFn() -> Result<T, Unavailable>) -> T {
    until("the write is answered", async || match write().await {
        Err(Unavailable::NoQuorum(reason)) if reason.contains("in the middle of a write") => None,
        answer => Some(answer.unwrap()),
    })
    .await
}

async fn is_refused(catalog: &dyn Catalog, expected: Option<Revision>) {
    let before = catalog.get("key").await.unwrap();
    let answer = beyond_doubt(async || catalog.swap("key", expected, "no".into()).await).await;
    assert_eq!((answer, catalog.get("key").await.unwrap()), (None, before));
}

async fn swaps_need_the_right_revision(catalog: &dyn Catalog) {
    let swap = async |expected, value: &'static str| catalog.swap("key", expected, value.into()).await.unwrap();
    assert_eq!(catalog.get("key").await.unwrap(), None);
    is_refused(catalog, Some(0)).await;
    let first = swap(None, "").await.unwrap();
    is_refused(catalog, None).await;
    let entry = Entry { key: "key".into(), value: Bytes::new(), revision: first };
    assert_eq!(catalog.get("key").await.unwrap(), Some(entry));

    let second = swap(Some(first), "").await.unwrap();
    is_refused(catalog, Some(first)).await;
    for _ in 0..2 {
        catalog.remove("key").await.unwrap();
    }
    assert_eq!(catalog.get("key").await.unwrap(), None);
    is_refused(catalog, Some(second)).await;
    let third = swap(None, "again").await.unwrap();
    is_refused(catalog, Some(first)).await;
    is_refused(catalog, Some(second)).await;

    for (revision, stays) in [(second, true), (third, false), (third, false)] {
        catalog.remove_at("key", revision).await.unwrap();
        assert_eq!(catalog.get("key").await.unwrap().is_some(), stays);
    }
    let fourth = swap(None, "once more").await.unwrap();

    let other = catalog.swap("other", None, Bytes::new()).await.unwrap().unwrap();
    for (of_key, of_other, stays) in [(fourth, third, true), (third, other, true), (fourth, other, false)] {
        catalog.remove_if("key", &[("key", of_key), ("other", of_other)]).await.unwrap();
        assert_eq!(catalog.get("key").await.unwrap().is_some(), stays);
    }
    catalog.remove("other").await.unwrap();
    let fifth = swap(None, "once more").await.unwrap();
    catalog.remove_if("key", &[("key", fifth), ("other", other)]).await.unwrap();
    assert!(catalog.get("key").await.unwrap().is_some());
}

async fn lists_are_by_prefix_and_in_order(catalog: &dyn Catalog) {
    let large: Bytes = (0..1 << 20).map(|index| (index % 251) as u8).collect();
    for key in ["runs/é", "runs/b", "runs0", "runs/", "runs", "runs/a/1", "runs/a", "runs/\u{10FFFF}"] {
        catalog.swap(key, None, large.clone()).await.unwrap().unwrap();
    }
    let entries = catalog.list("runs/").await.unwrap();
    let keys: Vec<_> = entries.iter().map(|entry| &entry.key).collect();
    assert_eq!(keys, ["runs/", "runs/a", "runs/a/1", "runs/b", "runs/é", "runs/\u{10FFFF}"]);
    assert!(entries.iter().all(|entry| entry.value == large));
    assert_eq!((catalog.list("").await.unwrap().len(), catalog.list("none").await.unwrap().len()), (9, 0));
}

async fn one_of_many_racing_swaps_wins(catalog: &dyn Catalog) {
    let mut expected = None;
    for _ in 0..5 {
        let outcomes = join_all((0..20u8).map(|racer| catalog.swap("race", expected, vec![racer].into()))).await;
        let entry = catalog.get("race").await.unwrap().unwrap();
        for (racer, outcome) in outcomes.into_iter().enumerate() {
            let Ok(outcome) = outcome else { continue };
            assert_eq!(outcome, (entry.value[0] == racer as u8).then_some(entry.revision));
        }
        assert_ne!(expected.replace(entry.revision), Some(entry.revision));
    }
}

async fn a_transaction_is_whole_and_its_keys_are_read_in_pages(catalog: &dyn Catalog) {
    let key = |number: usize| format!("paged/{number:03}");
    let puts = Vec::from_iter((0..MAX_OPERATIONS).map(|number| Write::put(key(number), vec![7; 8000], number as u64)));
    let absent = Vec::from_iter((0..MAX_OPERATIONS).map(|number| (key(number), None)));
    let unmet = [(key(0), None), (key(1), Some(1))];
    assert!(!beyond_doubt(async || catalog.transact(&unmet, &puts).await).await);
    assert!(catalog.transact(&absent, &puts).await.unwrap());

    let removals = [Write::RemoveAt(key(3), 3), Write::RemoveAt(key(4), 5), Write::Remove(key(5))];
    assert!(catalog.transact(&[(key(0), Some(0))], &removals).await.unwrap());
    let all = Range::prefix("paged/");
    let pages = [all.clone().after(&key(1)).limit(3), all.clone().before(&key(2)).keys_only(), all.after("q")];
    let found = catalog.read(&pages).await.unwrap();
    let shape = |page: &Vec<Entry>| Vec::from_iter(page.iter().map(|entry| (entry.revision, entry.value.len())));
    assert_eq!(
        Vec::from_iter(found.iter().map(shape)),
        [&[(2, 8000), (4, 8000), (6, 8000)][..], &[(0, 0), (1, 0)], &[]]
    );
}

async fn a_watch_follows_its_range_through_a_restart(cluster: &mut Cluster, all: &[usize]) {
    let catalog = cluster.client();
    let mut watch = Watch::new(cluster.client(), Range::prefix("watched/"));
    // Gives whether it was interrupted.
    let mut comes_to = async |values: &[&str]| {
        let mut was_interrupted = false;
        while !watch.entries().values().map(|entry| &entry.value).eq(values) {
            was_interrupted |= timeout(STUCK, watch.changed()).await.expect("the watch is stuck").is_err();
        }
        was_interrupted
    };
    put(&*catalog, "watched/a", "early").await;
    comes_to(&["early"]).await;
    put(&*catalog, "watchee", "outside").await;
    put(&*catalog, "watched/b", "late").await;
    catalog.remove("watched/a").await.unwrap();
    assert!(!comes_to(&["late"]).await);

    cluster.kill(all).await;
    all.iter().for_each(|&member| cluster.change(member, Disk::Empty));
    cluster.start_all().await;
    put(&*catalog, "watched/c", "anew").await;
    assert!(comes_to(&["anew"]).await);
}

async fn acknowledged_writes_survive_kills(cluster: &mut Cluster, all: &[usize]) {
    let mut load = Load::start(cluster).await;
    for _ in 0..2 {
        cluster.kill(all).await;
        assert!(cluster.client().get("key").await.is_err());
        cluster.start_all().await;
        load.advances().await;
    }
    load.finish(cluster, all.len()).await;
}

async fn revisions_do_not_return_with_a_new_disk(cluster: &mut Cluster, all: &[usize]) {
    let (mut stale, bystander) = (None, cluster.client());
    for _ in 0..2 {
        bystander.get("key").await.unwrap();
        let era = bystander.era();
        cluster.kill(all).await;
        all.iter().for_each(|&member| cluster.change(member, Disk::Empty));
        cluster.start_all().await;
        while bystander.get("key").await.is_err() {}
        assert_ne!(bystander.era(), era);
        let revision = cluster.client().swap("key", None, "same".into()).await.unwrap().unwrap();
        is_refused(&*cluster.client(), stale.replace(revision)).await;
    }
}
