//! Keeps web pages out of an etcd that has no credentials.
//!
//! etcd carries out a request from any origin. A page could enrol a worker of its own, add a member, or remove every key,
//! and by DNS rebinding it could also send Raft's messages. So each port asks for something that no browser can give.
//! Neither is a secret: any other program that reaches the ports can still use them.

use std::{fs, path::Path};

use crate::etcd::gateway::HOST;

/// The settings of an etcd that is about to start on this data directory.
pub(super) fn keep_out(data: &Path) -> [String; 2] {
    // etcd makes these certificates if they are missing, and would not start with ones that a crash has left half written.
    let _ = fs::remove_dir_all(data.join("fixtures"));
    // The clients' port takes one `Host`, which no URL has. The peers' port cannot check that, so it shows a certificate
    // that nobody has signed.
    [format!("--host-whitelist={HOST}"), "--peer-auto-tls=true".into()]
}
