//! What a lead does about a worker that cannot read an input, perhaps because it alone is cut off from the store.
//! One that cannot spill is treated in the same way.
//!
//! The worker's name goes into the record, as it may be the lead itself, and the next lead must know whom to leave out.

use std::{ops::ControlFlow, time::Duration};

use baton_protocol::{copies::Member, record::RunRecord, view::Phase};
use tokio::time::sleep;

use super::tenure::Tenure;
use crate::{
    message::{Reply, Request},
    node::Node,
};

/// If no worker can read, the run would otherwise go from lead to lead as fast as the store can refuse.
const RESIGNING_GAP: Duration = Duration::from_millis(500);
/// A worker that has failed to read leads all the same, if no other has begun to in this time.
const OTHERS_HEAD_START: Duration = Duration::from_secs(2);

/// Breaks if this worker leads no longer.
pub(super) async fn note(tenure: &Tenure, crew: &[Member], unable: &Member, cause: &str) -> ControlFlow<()> {
    let node = &tenure.node;
    let resigns = unable.name == node.config.name;
    if resigns {
        sleep(RESIGNING_GAP).await;
    }
    let change = |record: &mut RunRecord| {
        record.trouble.note_unable(&unable.name, cause);
        record.report(Phase::Running, record.trouble.reason());
        record.lead.take_if(|_| resigns);
    };
    if tenure.write(change).await.is_err() {
        return ControlFlow::Break(());
    } else if !resigns {
        return ControlFlow::Continue(());
    }
    let unable = tenure.record().trouble.unable;
    let mut heirs = Vec::from_iter(crew.iter().filter(|member| member.name != node.config.name));
    heirs.sort_by_key(|member| unable.contains(&member.name));
    for heir in heirs {
        if matches!(node.fleet.call(heir, &Request::Lead(tenure.run.id.clone(), None)).await, Ok(Reply::Yes)) {
            break;
        }
    }
    ControlFlow::Break(())
}

/// Called before this worker takes up a run that has no lead.
pub(super) async fn let_others_go_first(node: &Node, record: &RunRecord) {
    if record.trouble.unable.contains(&node.config.name) {
        sleep(OTHERS_HEAD_START).await;
    }
}
