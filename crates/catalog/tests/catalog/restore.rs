//! An operator puts an old snapshot back with etcd's own tools. Clients must see that the catalog has gone back.

use std::{fs, process::Stdio};

use tokio::{process::Command, time::timeout};

use crate::cluster::{Cluster, STUCK, first_port};

async fn etcdctl(arguments: &[&str]) -> bool {
    Command::new("etcdctl").env("ETCDCTL_API", "3").args(arguments).output().await.unwrap().status.success()
}

#[tokio::test]
async fn a_restored_snapshot_is_a_new_incarnation_even_in_the_term_of_its_stamp() {
    restore_with("etcd-cluster", "").await;
}

#[tokio::test]
async fn so_is_one_that_gets_the_same_cluster_id() {
    restore_with("baton", "").await;
}

#[tokio::test]
async fn so_is_one_that_is_moved_into_the_launchers_own_folder() {
    restore_with("baton", "member").await;
}

/// The restored files take the place of this `part` of etcd's folder.
async fn restore_with(token: &str, part: &str) {
    // A cluster of one has one election for each start. This one is in its second start when the snapshot is taken.
    let mut cluster = Cluster::etcd(1).await;
    cluster.kill(&[0]).await;
    cluster.start_all().await;
    let (client, address) = (cluster.client(), cluster.address(0).to_owned());
    let [snapshot, restored, data] =
        ["snapshot", "restored", "disk/etcd"].map(|what| cluster.path(0, what).display().to_string());
    client.swap("before", None, "x".into()).await.unwrap().unwrap();
    assert!(etcdctl(&["--endpoints", &address, "snapshot", "save", &snapshot]).await);
    client.swap("after", None, "x".into()).await.unwrap().unwrap();
    let incarnation = client.era().incarnation;

    cluster.kill(&[0]).await;
    let peer_url = format!("https://{}:{}", address.split_once(':').unwrap().0, first_port(0) + 1);
    let member = ["--name=member-0", "--data-dir", &restored];
    let peers = ["--initial-advertise-peer-urls", &peer_url, &format!("--initial-cluster=member-0={peer_url}")];
    let restore = [&["snapshot", "restore", &snapshot, "--initial-cluster-token", token], &member[..], &peers].concat();
    // After 3.4, etcd has another tool for this.
    match Command::new("etcdutl").args(&restore).output().await {
        Ok(output) => assert!(output.status.success()),
        Err(_) => assert!(etcdctl(&restore).await),
    }

    // The operator starts etcd by hand to look at the data, so the launcher's start is the second here too.
    let url = format!("http://{address}");
    let urls = ["--listen-client-urls", &url, "--advertise-client-urls", &url, "--listen-peer-urls", &peer_url];
    let mut etcd = Command::new("etcd")
        .args(member)
        .args(urls)
        .arg("--peer-auto-tls")
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    timeout(STUCK, async { while !etcdctl(&["--endpoints", &address, "get", "any"]).await {} }).await.unwrap();
    etcd.kill().await.unwrap();
    fs::remove_dir_all(format!("{data}/{part}")).unwrap();
    fs::rename(format!("{restored}/{part}"), format!("{data}/{part}")).unwrap();

    cluster.start_all().await;
    let client = cluster.client();
    assert!(client.get("before").await.unwrap().is_some() && client.get("after").await.unwrap().is_none());
    assert_ne!(client.era().incarnation, incarnation);
}
