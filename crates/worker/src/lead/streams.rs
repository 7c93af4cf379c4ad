//! Streams: the inputs that have a batch of files for each version.

use std::{pin::pin, sync::Arc, time::Duration};

use baton_connectors::File;
use baton_plan::{Scope, Source};
use baton_protocol::{
    Version,
    balance::{Job, balance},
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::preparation::MAX_SPLIT_BYTES;
use crate::{
    message::{Body, Fault, Piece, Work},
    share::Share,
    submission::Submission,
};

/// After this the run's status says that it is the data root that is waited for, and not the batch's writer.
const SLOW_LISTING: Duration = Duration::from_secs(3);
/// With more versions in flight, the later ones are reading while the first ends.
const MOST_IN_FLIGHT_TO_READ_AHEAD: u64 = 3;

/// For each input, the files that this version reads. Only the lead lists them, so all workers agree.
/// Meanwhile `reason` says which batch is awaited.
pub(super) async fn await_batches(
    share: &Share,
    submission: &Submission,
    version: Version,
    reason: &Mutex<Option<String>>,
) -> Result<Vec<Vec<File>>, Fault> {
    let inputs = &share.plan.graph.inputs;
    let mut batches = vec![Vec::new(); inputs.len()];
    let mut awaited: Vec<usize> = (0..inputs.len()).filter(|&input| inputs[input].is_stream).collect();
    if version == 1 {
        awaited.drain(..).for_each(|input| batches[input] = submission.inputs[input].files.clone());
    }
    while !awaited.is_empty() {
        let root = submission.definition.data.clone();
        let paths: Vec<_> = awaited.iter().map(|&input| submission.inputs[input].path.clone()).collect();
        let list = move || Vec::from_iter(paths.iter().map(|path| baton_connectors::pin_batch(&root, path, version)));
        let folder = |&input: &usize| submission.inputs[input].path.replace("{iteration}", &version.to_string());
        let mut listing = pin!(share.node.host.compute(share.start.turn(0), list));
        let listed = match timeout(SLOW_LISTING, &mut listing).await {
            Ok(listed) => listed,
            Err(_) => {
                *reason.lock() = Some(format!("the data root is slow to say what is in {}", folder(&awaited[0])));
                listing.await
            }
        };
        for (input, files) in std::mem::take(&mut awaited).into_iter().zip(listed) {
            match files.map_err(|error| Fault::of_input(&inputs[input].name, &error))? {
                Some(files) => batches[input] = files,
                None => awaited.push(input),
            }
        }
        *reason.lock() = awaited.first().map(|input| format!("waiting for _SUCCESS in {}", folder(input)));
        if !awaited.is_empty() {
            sleep(baton_connectors::poll_gap(&submission.definition.data)).await;
        }
    }
    Ok(batches)
}

/// Now that `opened` is open, tells the workers what the version that waits for it will read, if that has arrived.
pub(super) fn announce_batches(share: &Arc<Share>, submission: &Submission, opened: Version) {
    let (graph, root) = (&share.plan.graph, submission.definition.data.clone());
    let version = opened + graph.in_flight;
    let path = |input: usize| graph.inputs[input].is_stream.then(|| submission.inputs[input].path.clone());
    let paths: Vec<Option<String>> = (0..graph.inputs.len()).map(path).collect();
    // A request to a bucket would hold a thread that an open version may want. In a grid the lead has few links.
    let is_worthwhile = graph.in_flight <= MOST_IN_FLIGHT_TO_READ_AHEAD && !root.contains("://") && !share.has_grid();
    if !is_worthwhile || version > graph.iterations || paths.iter().all(Option::is_none) {
        return;
    }
    let list = move || {
        let files = |path: &String| baton_connectors::pin_batch(&root, path, version).ok()?;
        paths.iter().map(|path| path.as_ref().map_or(Some(Vec::new()), files)).collect::<Option<Vec<_>>>()
    };
    let lead = share.clone();
    share.spawn(async move {
        let Some(batches) = lead.node.host.compute(lead.start.turn(0), list).await else { return };
        for (rank, work) in share_out_batches(&lead, version, &batches).into_iter().enumerate() {
            if !work.stages.is_empty() {
                lead.send(rank, Body::ReadAhead(version, work));
            }
        }
    });
}

/// Each worker's splits of the streams' batches.
pub(super) fn share_out_batches(share: &Share, version: Version, batches: &[Vec<File>]) -> Vec<Work> {
    let crew = &share.start.crew;
    let threads: usize = crew.iter().map(|member| member.threads).sum();
    let mut capacities = share.start.capacities.clone();
    capacities.rotate_left(version as usize % crew.len());
    let mut work = vec![Work::default(); crew.len()];
    for (id, stage) in share.plan.stages.iter().enumerate().filter(|(_, stage)| stage.scope == Scope::EachVersion) {
        let Source::Inputs { inputs, .. } = &stage.source else { continue };
        assert!(inputs.iter().all(|&input| share.plan.graph.inputs[input].is_stream), "fixed inputs are read once");
        let bytes: u64 = inputs.iter().flat_map(|&input| &batches[input]).map(|file| file.bytes).sum();
        let split_bytes = (bytes / threads as u64).clamp(share.start.tuning.min_split_bytes / 4, MAX_SPLIT_BYTES);
        let splits_of = |&input: &usize| {
            baton_connectors::split(&batches[input], split_bytes).into_iter().map(move |split| (input, split))
        };
        let splits: Vec<_> = inputs.iter().flat_map(splits_of).collect();
        let jobs: Vec<_> = splits.iter().map(|(_, split)| Job { weight: split.bytes(), holders: Vec::new() }).collect();
        for ((input, split), rank) in splits.into_iter().zip(balance(&jobs, &capacities)) {
            // The largest split goes to another worker in each version, so versions that overlap even each other out.
            let rank = (rank + version as usize) % crew.len();
            work[rank].stages.entry(id).or_default().push(Piece::Split(input, split));
        }
    }
    work
}
