//! The releases of etcd that a launcher runs.
//!
//! No two of them are ever in one cluster, or use one disk: etcd supports neither across a skipped release, and a member
//! of 3.6 that joins members of 3.4 destroys their cluster. So a launcher with another release counts as absent, and the
//! disk of another is [imported](super::import).

use std::{fs, io, os::unix::fs::DirBuilderExt, path::Path};

use anyhow::Context;

use super::process;

/// Those that the catalog's tests have passed with. `disk` reads and appends to files whose format etcd does not promise to
/// keep, so any other is refused. To add one, list it at the end and run the tests with it.
const TESTED: [&str; 2] = ["3.4.23", "3.6.17"];

/// The release of the `etcd` on the path. Fails, with advice, unless it is a tested one.
pub(super) async fn installed() -> anyhow::Result<&'static str> {
    let advice = format!("install etcd {} (Debian 12: apt-get install etcd-server)", TESTED.join(" or "));
    let output = process::etcd().arg("--version").output().await;
    let output = output.with_context(|| format!("cannot run etcd; {advice}"))?;
    let text = String::from_utf8_lossy(&output.stdout);
    let found = text.lines().find_map(|line| line.strip_prefix("etcd Version: ")).unwrap_or("of an unknown release");
    let release = TESTED.into_iter().find(|release| *release == found);
    release.with_context(|| format!("Baton has not been tested with etcd {found}; {advice}"))
}

/// The release that has written a data directory. Each but the first leaves an empty file with its name.
pub(super) fn of_data(data: &Path) -> &'static str {
    TESTED.into_iter().find(|release| data.join(release).exists()).unwrap_or(TESTED[0])
}

/// Comes before etcd writes to the directory.
pub(super) fn mark(data: &Path, release: &str) -> io::Result<()> {
    if of_data(data) == release {
        return Ok(());
    }
    fs::DirBuilder::new().recursive(true).mode(0o700).create(data)?;
    fs::File::create(data.join(release))?;
    fs::File::open(data)?.sync_all()
}
