//! Tells the scheduler how fast this machine is just now. Machines of one kind differ by a factor of two and more, with
//! what else their processors have to do, and that changes from one minute to the next.

use std::{sync::Arc, time::Duration};

use baton_cluster::Fleet;
use baton_protocol::admission::CHOOSY_FROM_WORKERS;
use tokio::time::sleep_until;

use crate::{Request, client::ask_scheduler};

/// There is this much between two speed probes for each so many members, so that the scheduler's load has a bound.
const SPEED_PROBE_GAP: Duration = Duration::from_millis(250);
const MEMBERS_PER_GAP: usize = 64;
const SPEED_PROBES: u32 = 8;
/// A process that is awake for more of the time than this is taken never to be held still.
const AWAKE: f64 = 0.8;

pub(crate) async fn report_speed_probes(fleet: Arc<Fleet>) {
    let (mut lately, mut was_held) = (None::<Duration>, false);
    let awake = || Some(fleet.host.runtime.pulse().awake).filter(|&awake| awake < AWAKE);
    let report = async |time: Duration| {
        let time = time.div_f64(awake().map_or(1.0, |awake| awake.max(0.1)));
        ask_scheduler(&fleet, &Request::SpeedProbe { worker: fleet.me.name.clone(), time }).await;
    };
    loop {
        let members = fleet.size();
        let gap = SPEED_PROBE_GAP * members.div_ceil(MEMBERS_PER_GAP) as u32;
        if members < CHOOSY_FROM_WORKERS {
            sleep_until(fleet.tick(gap * SPEED_PROBES)).await;
            continue;
        }
        let mut samples = Vec::new();
        for _ in 0..SPEED_PROBES {
            sleep_until(fleet.tick(gap)).await;
            samples.push(fleet.host.runtime.speed_probe());
            // A spell may be over before the next report is due.
            let is_held = awake().is_some();
            if let Some(time) = lately.filter(|_| std::mem::replace(&mut was_held, is_held) != is_held) {
                report(time).await;
            }
        }
        // One interruption says nothing.
        samples.sort_unstable();
        samples.pop();
        let mean = samples.iter().sum::<Duration>() / samples.len() as u32;
        let time = (mean + lately.unwrap_or(mean)) / 2;
        lately = Some(time);
        tracing::debug!(?time, "a speed probe has lately taken so long");
        report(time).await;
    }
}
