//! The answer to an order is lost, and the run has failed by the time that the client repeats it. That answer must tell of the
//! error as a status does.

use std::sync::Arc;

use baton_frontend::Terms;
use baton_protocol::{orders::Quote, view::Control};

use super::start_machines;
use crate::{checks::same_output, clients::insist, cluster::Cluster, data, run::Run, scenario::in_time, workflows};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    start_machines(&cluster, 2).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("fails"), data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    let quote = Quote { orders: run.last_status().map(|status| status.orders), command: Some(1) };
    let resume = || {
        insist(&cluster, move |worker| async move {
            worker.control("run", Control::Resume, Terms { quote, ..Terms::default() }).await
        })
    };
    let _ = in_time(&cluster, "the order", resume()).await;
    in_time(&cluster, "the output", run.follow()).await;
    if let Ok(status) = in_time(&cluster, "its repetition", resume()).await {
        cluster.world.report(same_output::check_ending(run.workflow, &status, false));
        cluster.world.count("orders that were repeated after the run had failed");
    }
}
