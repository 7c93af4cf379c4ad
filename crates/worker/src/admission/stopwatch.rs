//! Tells the usher how fast this machine is just now. Machines of one kind differ by a factor of two and more, with what
//! else their processors have to do, and that changes from one minute to the next.

use std::{sync::Arc, time::Duration};

use baton_protocol::admission::CHOOSY_FROM_WORKERS;
use tokio::time::sleep;

use super::ask_usher;
use crate::{message::Request, node::Node};

/// In a wide fleet there is this much more between two laps for each member, so that the usher's load has a bound.
const LAP_GAP: Duration = Duration::from_millis(250);
const LAP_GAP_PER_MEMBER: Duration = Duration::from_millis(4);
const LAPS: u32 = 8;

pub(crate) async fn report_laps(node: Arc<Node>) {
    let mut lately = None;
    loop {
        let members = node.fleet.known().len();
        let gap = LAP_GAP.max(LAP_GAP_PER_MEMBER * members as u32);
        if members < CHOOSY_FROM_WORKERS {
            sleep(gap * LAPS).await;
            continue;
        }
        let mut laps = Vec::new();
        for _ in 0..LAPS {
            sleep(gap).await;
            laps.push(node.host.runtime.lap());
        }
        // One interruption says nothing.
        laps.sort_unstable();
        laps.pop();
        let mean = laps.iter().sum::<Duration>() / laps.len() as u32;
        let lap = (mean + lately.unwrap_or(mean)) / 2;
        lately = Some(lap);
        tracing::debug!(?lap, "a lap has lately taken so long");
        ask_usher(&node, &Request::Lap(node.config.name.clone(), lap)).await;
    }
}
