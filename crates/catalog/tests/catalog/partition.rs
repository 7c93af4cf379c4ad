//! Cuts members off from each other. That takes root, `nft` and a network namespace, so it is done only on request:
//!
//! `BATON_PARTITIONS=1 unshare -n sh -c 'ip link set lo up && cargo test --release -p baton-catalog chaos'`

use std::{os::unix::process::CommandExt, process::Command};

use crate::cluster::first_port;

pub fn is_possible() -> bool {
    std::env::var_os("BATON_PARTITIONS").is_some()
}

/// The members share an address, so their packets are told apart by the group of the sending process.
pub fn label(command: &mut Command, member: usize) {
    if is_possible() {
        command.gid(group(member));
    }
}

/// The members in `from` can no longer call those in `to`.
pub fn cut(from: &[usize], to: &[usize]) {
    nft("add table inet baton; add chain inet baton cuts { type filter hook output priority 0; }");
    for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
        let (group, port) = (group(from), first_port(to));
        nft(&format!("add rule inet baton cuts meta skgid {group} tcp dport {port}-{} drop", port + 2));
    }
}

pub fn heal() {
    nft("delete table inet baton");
}

fn group(member: usize) -> u32 {
    50_000 + member as u32
}

fn nft(script: &str) {
    assert!(Command::new("nft").arg(script).status().unwrap().success());
}
