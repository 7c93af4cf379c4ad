//! What a client asks of the members while there is no quorum.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use baton_catalog::connect;
use futures::future::join_all;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{Instant, timeout},
};

use crate::cluster::{Cluster, STUCK};

const CALLS: usize = 50;

/// An address that leads to `member`, and the number of connections that have been made to it.
async fn count_connections_to(member: String) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind((member.rsplit_once(':').unwrap().0, 0)).await.unwrap();
    let (address, count) = (listener.local_addr().unwrap().to_string(), Arc::<AtomicUsize>::default());
    let counted = count.clone();
    tokio::spawn(async move {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            counted.fetch_add(1, Relaxed);
            if let Ok(mut server) = TcpStream::connect(&member).await {
                tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
            }
        }
    });
    (address, count)
}

#[tokio::test]
async fn without_a_quorum_calls_share_one_probe_and_go_on_afterwards() {
    let mut cluster = Cluster::etcd(3).await;
    let (survivor, connections) = count_connections_to(cluster.address(0).into()).await;
    let client = connect(&format!("etcd://{survivor},{},{}", cluster.address(1), cluster.address(2)), None).unwrap();
    cluster.kill(&[1, 2]).await;
    assert!(client.get("key").await.is_err());

    let (before, began) = (connections.load(Relaxed), Instant::now());
    assert!(join_all((0..CALLS).map(|_| client.get("key"))).await.iter().all(Result::is_err));
    let (made, took) = (connections.load(Relaxed) - before, began.elapsed());
    assert!(made as u64 <= took.as_secs(), "{CALLS} calls made {made} connections in {took:?}");

    let write = async |key: usize| while client.swap(&key.to_string(), None, "x".into()).await.is_err() {};
    let writes = timeout(STUCK, join_all((0..CALLS).map(write)));
    tokio::join!(writes, cluster.start_all()).0.expect("the calls do not go on");
}
