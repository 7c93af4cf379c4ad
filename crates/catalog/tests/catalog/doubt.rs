//! A swap takes effect, its answer is lost, and the client asks another member.

use std::time::Duration;

use baton_catalog::connect;
use tokio::{
    io::{copy, sink},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use crate::cluster::Cluster;

/// An address at which requests reach `member`, and no answer ever comes.
async fn swallow_answers_of(member: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let (mut answers, mut requests) = TcpStream::connect(&member).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut client, &mut requests).await });
            tokio::spawn(async move { copy(&mut answers, &mut sink()).await });
        }
    });
    address
}

#[tokio::test]
async fn a_swap_that_took_effect_is_never_reported_as_refused() {
    let cluster = Cluster::etcd(1).await;
    let (direct, member) = (cluster.client(), cluster.address(0));
    let spec = format!("etcd://{},{member}", swallow_answers_of(member.into()).await);
    // A client begins with a member at random, so about half of the rounds lose their first answer.
    for round in 0..30 {
        let (key, is_overwritten) = (round.to_string(), round % 2 == 0);
        let client = connect(&spec, None).unwrap();
        let first = direct.swap(&key, None, "first".into()).await.unwrap();
        let overwrite = async {
            while is_overwritten
                && let Some(entry) = direct.get(&key).await.unwrap().filter(|entry| entry.value != "third")
            {
                if entry.value == "second" {
                    direct.swap(&key, Some(entry.revision), "third".into()).await.unwrap();
                }
                sleep(Duration::from_millis(5)).await;
            }
        };
        match tokio::join!(client.swap(&key, first, "second".into()), overwrite).0 {
            Ok(revision) => assert!(revision.is_some(), "round {round}"),
            Err(error) => assert!(is_overwritten, "{error}"),
        }
    }
}
