//! Makes a cluster of its own from the disk of a member of another.
//!
//! etcd's data names its peers. Started on a copy of that, it would dial the original's members, pass for one of them, and send
//! them its clients' writes. So etcd never runs on such a disk. Its keys go into a new cluster of one, which the others then join.
//! Writes that only its log had are left behind, and the workers bring those back.

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::{
    Launcher, POLL,
    disk::Disk,
    process::{Etcd, Start},
};

const WRITTEN_AT_ONCE: usize = 16;

impl Launcher {
    /// No worker uses the new cluster meanwhile, as it has no stamp.
    pub(super) async fn import(&self) -> anyhow::Result<()> {
        let records = self.on_disk(Disk::records).await?;
        self.on_disk(Disk::remove_trial).await;
        let mut etcd = Etcd::start(&self.peers, self.bound, &self.disk.trial(), Start::NewAlone).await?;
        let own = self.peers.endpoint(self.peers.me);
        let put = async |(key, value)| own.call(|mut etcd| async move { etcd.put(key, value, None).await }).await;
        let fill = async {
            while own.probe().await.is_err() {
                sleep(POLL).await;
            }
            stream::iter(records).map(put).buffer_unordered(WRITTEN_AT_ONCE).try_for_each(async |_| Ok(())).await
        };
        tokio::select! {
            status = etcd.exit() => anyhow::bail!("etcd stopped: {}", status?),
            outcome = fill => outcome?,
        }
        etcd.stop().await;
        self.bind_to(0).await?;
        Ok(self.on_disk(Disk::keep_trial).await?)
    }
}
