//! A run with a stream may last for months, so it gets its own copy of each small fixed input.

use baton_cluster::LONGEST_SUBMISSION;
use baton_connectors::InputError;
use baton_inputs::{DataRoot, make_copy};
use baton_protocol::{
    checkpoint::{FileName, RunKey},
    view::Refusal,
};
use baton_store::Store;
use tokio::time::timeout;

use crate::{PinnedInput, Submission};

impl PinnedInput {
    /// The index of the run's own copy of it, if it has one.
    pub fn copy(&self) -> Option<FileName> {
        Some(FileName::kept_until(self.copy_until.unwrap_or(1), self.copy?))
    }

    /// Whether it has a batch for each version.
    pub fn is_stream(&self) -> bool {
        self.scope.path.contains("{iteration}") || self.scope.is_topic
    }
}

impl Submission {
    /// Whether any of its inputs is a stream.
    pub fn has_stream(&self) -> bool {
        self.inputs.iter().any(PinnedInput::is_stream)
    }

    /// Whether any is a Kafka topic.
    pub fn has_topic(&self) -> bool {
        self.inputs.iter().any(|input| input.scope.is_topic)
    }

    /// Gives the `run` a durable copy of each captured input. It also gets one of each fixed input whose files have at
    /// most `most_bytes`, if it has a stream or that input has `refresh`.
    pub async fn copy_small_inputs(
        &mut self,
        root: DataRoot<'_>,
        store: &Store,
        run: &RunKey,
        most_bytes: u64,
    ) -> Result<(), Refusal> {
        let has_files = baton_connectors::is_bucket(root.name) || baton_connectors::is_folder(root.name) == Ok(true);
        let has_stream = self.has_stream();
        let copying = async {
            // A model's file is never read again.
            let all = self.inputs.iter_mut().zip(&self.definition.inputs);
            for (input, _) in all.filter(|(_, snapshot)| snapshot.model.is_none()) {
                let bytes = input.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add);
                let is_small = !input.is_stream() && (1..=most_bytes).contains(&bytes);
                let may_change = has_stream || input.refresh.is_some();
                if input.captured.is_some() || (input.copy.is_none() && may_change && has_files && is_small) {
                    input.copy_until = self.refreshed_for.and_then(|version| input.lasts_until(version));
                    let copy = make_copy(
                        root,
                        store,
                        (run, input.copy_until.unwrap_or(1)),
                        &input.files,
                        input.captured.take(),
                    )
                    .await;
                    input.copy = Some(copy.map_err(|error| refusal(input, &error))?);
                }
            }
            Ok(())
        };
        let too_slow = |_| Refusal::Unavailable("the run's own copies of its inputs have taken too long".into());
        timeout(LONGEST_SUBMISSION, copying).await.map_err(too_slow)?
    }
}

fn refusal(input: &PinnedInput, error: &InputError) -> Refusal {
    let path = &input.scope.path;
    let say = |cause: &dyn std::fmt::Display| format!("the run's own copy of `{path}` cannot be made: {cause}");
    match error {
        InputError::Io { cause, transient: true, .. } => Refusal::Unavailable(say(cause)),
        InputError::Changed { .. } | InputError::Missing { .. } if input.is_inherited => {
            Refusal::Invalid(say(&format!("{error}; a fork with `--refresh` reads that input as it is now")))
        }
        // The client's next attempt pins what is there by then.
        InputError::Changed { .. } | InputError::Missing { .. } => Refusal::Unavailable(say(error)),
        _ => Refusal::Invalid(say(error)),
    }
}
