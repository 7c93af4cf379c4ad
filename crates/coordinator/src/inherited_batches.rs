//! A fork or a scratch run reads the very batches that its parent has read, or fails.

use std::{collections::BTreeMap, time::Duration};

use baton_connectors::{File, InputError};
use baton_protocol::{
    Digest,
    batch_digests::{BatchDigest, BatchDigests, Digested},
    checkpoint::FileName,
};
use baton_runtime::Fault;
use tokio::time::sleep;

use crate::{
    streams::{digest_of, digest_of_stream},
    topics::Opening,
};

const RETRY_GAP: Duration = Duration::from_millis(500);

/// The files of digests that the newest open version has needed.
#[derive(Default)]
pub(crate) struct ParentsDigests(BTreeMap<Digest, BatchDigests>);

impl ParentsDigests {
    /// Compares the `batches` of a version that is about to open.
    pub async fn check(&mut self, opening: &Opening<'_>, batches: &[Vec<File>]) -> Result<(), Fault> {
        let &Opening { lease, submission, reason, version, .. } = opening;
        let due = Vec::from_iter(submission.inheritance.batches.iter().filter(|it| it.versions.contains(&version)));
        self.0.retain(|file, _| due.iter().any(|inherited| inherited.file == *file));
        for inherited in due {
            while !self.0.contains_key(&inherited.file) {
                let loaded = lease.service.store.load(&lease.run, &[FileName::irreplaceable(inherited.file)]).await;
                let explain = |missing| crate::given::lacks_file("the digests of its parent's batches are", missing);
                *reason.lock() = loaded.as_ref().err().map(explain);
                match loaded {
                    Ok(digests) => drop(self.0.insert(inherited.file, digests)),
                    Err(_) => sleep(RETRY_GAP).await,
                }
            }
            if let Some(then) = self.0[&inherited.file].get(&version) {
                compare(opening, batches, &inherited.of, then)?;
            }
        }
        Ok(())
    }
}

fn compare(opening: &Opening<'_>, batches: &[Vec<File>], of: &Digested, then: &BatchDigest) -> Result<(), Fault> {
    let &Opening { graph, submission, version, .. } = opening;
    let position = |name: &str| graph.inputs.iter().position(|input| input.name == name);
    let (streams, may_need_more) = match of {
        Digested::Stream { input, omitted } => {
            let stream = position(input).expect("a fork keeps its parent's inputs");
            let (now, needs_more) =
                (digest_of_stream(&batches[stream]), submission.inputs[stream].scope.omitted != *omitted);
            if now.contents == then.contents || (needs_more && now.writes == then.writes) {
                return Ok(());
            }
            (vec![stream], needs_more)
        }
        Digested::All(inputs) => {
            let files = |name: &String| position(name).map(|input| batches[input].clone()).unwrap_or_default();
            if digest_of(&Vec::from_iter(inputs.iter().map(files))) == then.contents {
                return Ok(());
            }
            let inputs = inputs.iter().filter_map(|name| position(name));
            (Vec::from_iter(inputs.filter(|&input| graph.inputs[input].has_own_batches())), true)
        }
    };
    let names = Vec::from_iter(streams.iter().map(|&stream| graph.inputs[stream].name.as_str()));
    let mut how = format!("batch {version} of `{}` is not as its parent has read it", names.join("` or `"));
    // Carried tables are computed again from the batches as they were, whatever is refreshed.
    if submission.definition.queries.as_ref().is_none_or(|queries| !queries.is_empty()) {
        how += if may_need_more { ", or this needs columns that the run never fixed" } else { "" };
        how += &format!("; `--refresh {}` reads it as it is now", names.join(" --refresh "));
    }
    let path = submission.inputs[streams[0]].scope.path.replace("{iteration}", &version.to_string());
    Err(Fault::of_input(names[0], &InputError::Changed { path, offset: 0, how }))
}
