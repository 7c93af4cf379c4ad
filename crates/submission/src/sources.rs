//! What a submission reads, and whether its client may.

use async_trait::async_trait;
use baton_connectors::{InputSpec, Snapshot};
use baton_protocol::{
    access::{Clearance, Sources},
    view::Refusal,
};
use baton_sql::InputPath;

/// Reads the inputs that are not files, for one client.
#[async_trait]
pub trait Captor: Send {
    /// What that client may use.
    fn clearance(&self) -> &Clearance;

    /// The newest edition that every worker of the cluster can compute.
    async fn edition(&mut self) -> Result<u32, Refusal>;

    /// Tells of an input that will be captured, before any is. If it is being refreshed, it was `earlier` until now.
    fn announce(&mut self, spec: &InputSpec, earlier: Option<&Snapshot>);

    /// All rows of an input that [is captured](InputSpec::is_captured). If they come from other `sources`, it adds those.
    async fn capture(&mut self, spec: &InputSpec, sources: &mut Sources) -> Result<Snapshot, Refusal>;
}

/// This comes before any input is looked at, as even a diagnostic would tell of its columns.
pub(crate) fn cleared(clearance: &Clearance, data: &str, inputs: &[InputPath]) -> Result<Sources, Refusal> {
    let paths = inputs.iter().filter(|input| input.spec.service.is_none()).map(|input| input.spec.path.clone());
    let mut sources = clearance.sources(data, &Vec::from_iter(paths))?;
    let mut connections = inputs.iter().filter_map(|input| input.spec.service.as_ref()?.connection());
    connections.try_for_each(|name| clearance.add_connection(&mut sources, name))?;
    Ok(sources)
}
