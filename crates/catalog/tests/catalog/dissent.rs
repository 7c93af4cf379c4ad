//! One member of three has skipped a write, and shows no damage. A cluster of its own stands in for it, as no launcher
//! replaces that.

use std::sync::Arc;

use baton_catalog::{Catalog, Revision, connect};
use serde_json::json;

use crate::cluster::{Cluster, put, until};

/// Gives the clusters, a way to make a client of them, and the revision of the old value.
async fn with_a_member_out_of_step() -> ([Cluster; 2], impl Fn() -> Arc<dyn Catalog>, Revision) {
    let (sound, faulty) = tokio::join!(Cluster::etcd(1), Cluster::etcd(1));
    let old = put(&*sound.client(), "key", "old").await;
    let all = json!({ "key": "AA==", "range_end": "AA==" });
    let pairs = until("all is read", async || sound.call(0, "kv/range", all.clone()).await).await;
    let puts = pairs["kvs"].as_array().unwrap().iter().filter(|pair| pair["key"] != "YmF0b24vaW5jYXJuYXRpb24=");
    let puts = Vec::from_iter(puts.map(|it| json!({ "request_put": { "key": it["key"], "value": it["value"] } })));
    until("it is copied", async || faulty.call(0, "kv/txn", json!({ "success": puts })).await).await;
    put(&*sound.client(), "key", "new").await;
    let spec = format!("etcd://{0},{0},{1}", sound.address(0), faulty.address(0));
    ([sound, faulty], move || connect(&spec, None).unwrap(), old)
}

#[tokio::test]
async fn its_old_value_is_outvoted() {
    let (_clusters, client, _) = with_a_member_out_of_step().await;
    // Each client asks a random member first.
    for _ in 0..40 {
        assert_eq!(until("a read succeeds", async || client().get("key").await.ok()).await.unwrap().value, "new");
    }
}

#[tokio::test]
async fn a_swap_that_it_alone_carries_out_does_not_count() {
    let (_clusters, client, old) = with_a_member_out_of_step().await;
    for _ in 0..40 {
        assert!(!matches!(client().swap("key", Some(old), "stale".into()).await, Ok(Some(_))));
    }
}
