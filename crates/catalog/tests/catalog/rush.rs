//! So many calls of one client at once that they share requests.

use baton_catalog::{Catalog, Range, Write};
use futures::future::join_all;
use serde_json::json;

use crate::{
    cluster::{Cluster, put, until},
    load::Load,
};

const CALLERS: usize = 60;

/// Six callers race for each key. Gives how many have won, and how many were refused for lack of room.
async fn race(catalog: &dyn Catalog, round: usize) -> (usize, usize) {
    let call = async |caller: usize| {
        let (key, own) = (format!("round-{round}/{}", caller % 10), format!("own-{round}/{caller}"));
        let writes = [&key, &own].map(|key| Write::put(key, caller.to_string(), catalog.new_revision()));
        let outcome = catalog.transact(&[(key.clone(), None)], &writes).await;
        let found = catalog.read(&[Range::key(&key), Range::key(&own)]).await.unwrap();
        let is_own = found[0].first().is_some_and(|entry| entry.value == caller.to_string());
        assert_eq!([is_own, !found[1].is_empty()], [outcome == Ok(true); 2], "{outcome:?}");
        assert!(outcome != Ok(false) || !found[0].is_empty(), "it was refused without a reason");
        outcome
    };
    let outcomes = join_all((0..CALLERS).map(call)).await;
    let refused = outcomes.iter().filter(|it| it.as_ref().is_err_and(|error| error.is_refusal())).count();
    (outcomes.iter().filter(|it| **it == Ok(true)).count(), refused)
}

#[tokio::test]
async fn each_call_has_its_own_outcome_and_a_full_etcd_takes_none() {
    let cluster = Cluster::etcd(3).await;
    let client = cluster.client();
    put(&*client, "key", "value").await;
    let writes = async || {
        let status = until("a status", async || cluster.call(0, "kv/range", json!({ "key": "AA==" })).await).await;
        status["header"]["revision"].as_str().unwrap().parse::<usize>().unwrap()
    };
    let before = writes().await;
    for round in 0..5 {
        assert_eq!(race(&*client, round).await, (10, 0));
    }
    assert!(writes().await - before < 50, "no two have shared a write");

    let alarm = json!({ "action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1 });
    until("etcd is full", async || cluster.call(0, "maintenance/alarm", alarm.clone()).await).await;
    assert_eq!(race(&*client, 5).await, (0, CALLERS));
}

#[tokio::test]
async fn shared_requests_lose_and_repeat_nothing_while_members_die() {
    let mut cluster = Cluster::etcd(3).await;
    let mut load = Load::through(vec![cluster.client(); 16]).await;
    for member in 0..3 {
        cluster.kill(&[member]).await;
        load.advances().await;
        cluster.start_all().await;
    }
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_leader_that_is_stopped_hands_over_first() {
    let cluster = Cluster::etcd(3).await;
    let (client, leader) = (cluster.client(), cluster.leader().await);
    let revision = put(&*client, "key", "value").await;
    cluster.signal(leader, libc::SIGTERM);
    until("it has handed over", async || cluster.log(leader).find("has handed the lead over")).await;
    assert_eq!(until("a read succeeds", async || client.get("key").await.ok()).await.unwrap().revision, revision);
}
