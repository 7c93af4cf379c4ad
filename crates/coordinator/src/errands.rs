//! What a coordinator asks of its own worker's front end, which alone knows of databases and of other runs.

use baton_cluster::rpc::Rpc;
use baton_protocol::{
    Version,
    checkpoint::{FileName, RunKey},
    real_places::RealPlaces,
};
use serde::{Deserialize, Serialize};

/// Asks for the newest version that all of the run's databases say that they have, or 0.
#[derive(Serialize, Deserialize)]
pub struct DeliveredRequest(pub RunKey);

impl Rpc for DeliveredRequest {
    const SERVICE: u8 = 8;
    type Reply = Version;

    fn failed(_: String) -> Version {
        0
    }
}

/// Asks for the inputs that are due in this version to be fixed anew. Nothing is changed until the coordinator records the reply.
#[derive(Serialize, Deserialize)]
pub struct RefreshRequest(pub RunKey, pub Version);

/// All files of a refresh are durable.
#[derive(Serialize, Deserialize)]
pub struct Refreshed {
    /// See [`RunRecord::refreshes`](baton_protocol::record::RunRecord::refreshes).
    pub refreshes: FileName,
    /// Where links have led to the inputs' files.
    pub real_places: RealPlaces,
}

impl Rpc for RefreshRequest {
    const SERVICE: u8 = 9;
    /// An error quotes no data.
    type Reply = Result<Refreshed, String>;

    fn failed(cause: String) -> Self::Reply {
        Err(cause)
    }
}
