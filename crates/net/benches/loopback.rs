//! What a hop between two nodes costs on loopback, plain and with TLS, and a trip through a compute thread.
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
use baton_security::{Authority, Credentials};
use bytes::Bytes;

/// Answers every call with the number of messages so far.
#[derive(Default)]
struct Counter(AtomicUsize);

#[async_trait]
impl Service for Counter {
    fn tag(&self) -> Option<u64> {
        Some(1)
    }

    fn message(&self, _: Bytes) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    async fn request(&self, _: Bytes) -> Bytes {
        self.0.load(Ordering::Relaxed).to_string().into()
    }
}

fn main() {
    let dir = tempfile::tempdir().unwrap();
    let machine = Authority::open_or_found(dir.path()).unwrap().certify(&["127.0.0.1"], 1).unwrap();
    println!("plain");
    measure(None);
    println!("TLS");
    measure(Some(Credentials::load(&machine, "127.0.0.1:0").unwrap().into()));
}

fn measure(credentials: Option<Arc<Credentials>>) {
    let ((sender, addresses), theirs) = (mpsc::channel(), credentials.clone());
    std::thread::spawn(move || {
        on_a_node(theirs, async |_, _, address| {
            sender.send(address).unwrap();
            std::future::pending().await
        })
    });
    let address = &addresses.recv().unwrap();
    on_a_node(credentials, async |host, peers, _| {
        let count = async || peers.call(address, Traffic::Control, Bytes::new()).await.unwrap();
        latency("call", async || drop(count().await)).await;
        latency("compute", async || {
            host.compute(Turn { analyst: 0, run: 0, workers: 1, is_fleet_wide: false, backlog: None, rank: 0 }, || ())
                .await
        })
        .await;
        let mut sent = 0;
        for (bytes, messages) in [(64, 1_000_000), (64 << 10, 8000), (128 << 20, 4)] {
            let (link, message, began) = (peers.link(address), [Bytes::from(vec![1; bytes])], Instant::now());
            let cpu_before_s = cpu_s();
            for burst in 0..messages {
                link.send(0, &message);
                if burst % 100 == 0 {
                    tokio::task::yield_now().await;
                }
            }
            sent += messages;
            while count().await != sent.to_string() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let rate = messages as f64 / began.elapsed().as_secs_f64();
            let cpu = (cpu_s() - cpu_before_s) / (bytes * messages) as f64 * 1e9;
            println!(
                "link, {bytes} bytes: {rate:.0} messages/s, {:.0} MB/s, {cpu:.2} processor s/GB",
                rate * bytes as f64 / 1e6
            );
        }
    });
}

fn on_a_node(credentials: Option<Arc<Credentials>>, work: impl AsyncFnOnce(Host, Peers, String)) {
    let dir = tempfile::tempdir().unwrap();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let listener = baton_host::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (host, _) = Host::real(dir.path(), listener, 4, credentials).unwrap();
        work(host.clone(), Peers::start(host, address.clone(), Arc::new(Counter::default())), address).await;
    });
}

/// Of both ends. Unlike the rates, it says much the same on a busy machine.
fn cpu_s() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it gets a pointer to a live `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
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
