//! Some of a client's addresses have gone to another catalog. A cluster of one stands in for all members of each.

use baton_catalog::connect;

use crate::cluster::{Cluster, put, until};

async fn is_left_alone(own_members: usize, moved_members: usize) {
    let (own, other) = tokio::join!(Cluster::etcd(1), Cluster::etcd(1));
    put(&*own.client(), "ours", "value").await;
    put(&*other.client(), "theirs", "value").await;
    let theirs = other.client().list("").await.unwrap();
    let addresses = [vec![own.address(0); own_members], vec![other.address(0); moved_members]].concat();
    // Each client asks a random member first.
    let client = || connect(&format!("etcd://{}", addresses.join(",")), None).unwrap();
    for round in 0..40 {
        let _ = client().swap(&round.to_string(), None, "value".into()).await;
        until("a removal succeeds", async || client().remove("theirs").await.ok()).await;
        assert_eq!(other.client().list("").await.unwrap(), theirs);
        assert_eq!(until("a list succeeds", async || client().revisions("theirs").await.ok()).await, []);
        assert!(until("a read succeeds", async || client().get("ours").await.ok()).await.is_some());
    }
}

#[tokio::test]
async fn one_member_of_three_that_has_moved_is_neither_written_to_nor_believed() {
    is_left_alone(2, 1).await;
}

#[tokio::test]
async fn nor_are_two_of_five() {
    is_left_alone(3, 2).await;
}
