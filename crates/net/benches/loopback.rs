//! What a hop between two nodes costs on loopback, and a trip through a compute thread.
//!
//! `cargo bench -p baton-net`

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use async_trait::async_trait;
use baton_host::{Host, Turn};
use baton_net::{Peers, Service, Traffic};
use bytes::Bytes;

/// Answers every call with the number of messages so far.
#[derive(Default)]
struct Counter(AtomicUsize);

#[async_trait]
impl Service for Counter {
    fn message(&self, _: Bytes) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    async fn request(&self, _: Bytes) -> Bytes {
        self.0.load(Ordering::Relaxed).to_string().into()
    }
}

fn main() {
    let (sender, addresses) = mpsc::channel();
    std::thread::spawn(move || {
        on_a_node(async |_, _, address| {
            sender.send(address).unwrap();
            std::future::pending().await
        })
    });
    let address = &addresses.recv().unwrap();
    on_a_node(async |host, peers, _| {
        let count = async || peers.call(address, Traffic::Control, Bytes::new()).await.unwrap();
        latency("call", async || drop(count().await)).await;
        latency("compute", async || host.compute(Turn { analyst: 0, run: 0, rank: 0 }, || ()).await).await;
        let mut sent = 0;
        for (bytes, messages) in [(64, 1_000_000), (64 << 10, 8000), (128 << 20, 4)] {
            let (link, message, began) = (peers.link(address), [Bytes::from(vec![1; bytes])], Instant::now());
            for burst in 0..messages {
                link.send(&message);
                if burst % 100 == 0 {
                    tokio::task::yield_now().await;
                }
            }
            sent += messages;
            while count().await != sent.to_string() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let rate = messages as f64 / began.elapsed().as_secs_f64();
            println!("link, {bytes} bytes: {rate:.0} messages/s, {:.0} MB/s", rate * bytes as f64 / 1e6);
        }
    });
}

fn on_a_node(work: impl AsyncFnOnce(Host, Peers, String)) {
    let dir = tempfile::tempdir().unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let listener = baton_host::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (host, _) = Host::real(dir.path(), listener, 4, None).unwrap();
        work(host.clone(), Peers::start(host, address.clone(), Arc::new(Counter::default())), address).await;
    });
}

async fn latency(name: &str, trip: impl AsyncFn()) {
    let mut times = Vec::new();
    for _ in 0..10_000 {
        let began = Instant::now();
        trip().await;
        times.push(began.elapsed());
    }
    times.sort();
    println!("{name}: median {:.1?}, 99th percentile {:.1?}", times[5000], times[9900]);
}
