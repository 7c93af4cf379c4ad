//! The models that come with a request. Each is an input that is never read again, as its snapshot has its trees.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine, prelude::BASE64_STANDARD};
use baton_connectors::{InputError, MAX_MODEL_BYTES, Snapshot, sent_model};
use baton_protocol::{sent_models::SentModels, view::Refusal};
use baton_sql::InputPath;

use crate::Basis;

/// By name.
pub(crate) type SentSnapshots = BTreeMap<String, Result<Snapshot, InputError>>;

/// Those of the request, and those that it takes over from its `basis`.
pub(crate) fn names(models: &SentModels, basis: Option<&Basis>) -> BTreeSet<String> {
    let kept = basis
        .into_iter()
        .flat_map(|basis| basis.parent.definition.sent_models.iter().filter(|name| !basis.refresh.contains(name)));
    models.keys().chain(kept).cloned().collect()
}

/// Reads the `models` for a workflow with these inputs. It takes a compute thread.
pub(crate) fn read(models: &SentModels, paths: &[InputPath]) -> Result<SentSnapshots, Refusal> {
    let (mut snapshots, mut room) = (SentSnapshots::new(), MAX_MODEL_BYTES);
    for (name, model) in models {
        let refusal = |cause: &str| Refusal::Invalid(format!("the model `{name:.128}` that is sent {cause}"));
        let input = paths.iter().find(|input| input.name == *name && input.spec.is_sent());
        let input = input.ok_or_else(|| refusal("needs a name in lower case that no input has"))?;
        let contents = BASE64_STANDARD.decode(model.text()).map_err(|_| refusal("is not in Base64"))?;
        snapshots.insert(name.clone(), sent_model(&input.spec, contents, &mut room));
    }
    Ok(snapshots)
}
