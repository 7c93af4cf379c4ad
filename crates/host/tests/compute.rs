//! Jobs on the compute threads.

use baton_host::{Host, Turn};
use baton_sandbox::Supervisor;
use tokio::{net::TcpListener, sync::mpsc};

#[tokio::test]
async fn a_job_that_has_begun_ends_at_a_checkpoint_once_nobody_waits_for_it() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (host, _clients) = Host::real(dir.path(), listener, 1, None).unwrap();
    let ((steps, mut taken), (go_on, paused)) = (mpsc::unbounded_channel(), std::sync::mpsc::channel());
    let job = host.compute(Turn::brief("", ""), move || {
        steps.send("first").unwrap();
        paused.recv().unwrap();
        Supervisor::checkpoint();
        steps.send("second").unwrap();
    });
    tokio::select! {
        () = job => unreachable!("it is paused"),
        step = taken.recv() => assert_eq!(step, Some("first")),
    }
    go_on.send(()).unwrap();
    assert_eq!(taken.recv().await, None);
}
