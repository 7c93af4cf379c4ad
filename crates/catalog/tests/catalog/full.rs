//! An etcd that has reached its quota.

use serde_json::json;

use crate::cluster::{Cluster, put, until};

#[tokio::test]
async fn a_full_etcd_keeps_its_members_and_is_read_after_an_election_but_not_after_a_restart() {
    let mut cluster = Cluster::etcd(3).await;
    let client = cluster.client();
    let revision = put(&*client, "key", "value").await;
    let alarm = |action| json!({ "action": action, "alarm": "NOSPACE", "memberID": 1 });
    until("etcd is full", async || cluster.call(0, "maintenance/alarm", alarm("ACTIVATE")).await).await;

    let leader = cluster.leader().await;
    cluster.kill(&[leader]).await;
    assert_eq!(until("a read succeeds", async || client.get("key").await.ok()).await.unwrap().revision, revision);
    let write = async || client.swap("key", Some(revision), "more".into()).await;
    until("a write is refused", async || write().await.err().filter(|error| error.is_refusal())).await;
    let logged = cluster.log(leader).len();
    cluster.start(leader);
    until("it is back", async || cluster.log(leader)[logged..].find("part of a quorum")).await;

    assert!((0..3).all(|member| !cluster.log(member).contains("setting its data aside")));

    let incarnation = client.era().incarnation;
    cluster.kill(&[0, 1, 2]).await;
    (0..3).for_each(|member| cluster.start(member));
    let refusal =
        async || Some(client.get("key").await.expect_err("its disks may be old")).filter(|it| it.is_refusal());
    until("a read is refused", refusal).await;

    until("there is room", async || cluster.call(0, "maintenance/alarm", alarm("DEACTIVATE")).await).await;
    assert_eq!(until("a read succeeds", async || client.get("key").await.ok()).await.unwrap().revision, revision);
    assert_ne!(client.era().incarnation, incarnation);
}
