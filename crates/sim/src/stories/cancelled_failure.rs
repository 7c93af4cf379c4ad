//! A stream is about to fail, and has just written the digests of its last batches. Then its workers die, and it is cancelled.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use baton_store::parse_path;
use futures::future::join;
use tokio::time::sleep;

use super::{handovers, start_machines};
use crate::{
    cluster::Cluster,
    data,
    run::Run,
    scenario::{in_time, settle},
    workflows,
};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    start_machines(&cluster, 4).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("fails"), data::complete(), None);
    let files = || {
        let drives = cluster.world.drives.lock();
        Vec::from_iter(drives.iter().flat_map(|it| it.files().keys()).filter_map(|path| Some(parse_path(path)?.1)))
    };
    let until_written = async {
        // The error's message is written just before them.
        while !files().iter().any(|file| file.version == 11) {
            sleep(Duration::from_millis(1)).await;
        }
        let before = files();
        while !files().iter().any(|file| file.is_irreplaceable() && !before.contains(file))
            && !handovers::record(&cluster).phase.has_ended()
        {
            sleep(Duration::from_millis(1)).await;
        }
    };
    in_time(&cluster, "the error", join(run.submit(), until_written)).await;
    cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    in_time(&cluster, "the cancel", run.control(Control::Cancel)).await;
    settle(&cluster).await;
}
