//! Admission and placement: when a run may begin, and on which workers.
//!
//! The scheduler is the first worker by name or, while that is suspected of being dead, the next machine's first. Each worker finds it
//! for itself, so a worker that reaches no other is its own. It keeps nothing durable. The decisions are made by a pure state
//! machine, [`baton_protocol::admission`], and this crate gives that its messages and its clock. It knows nothing of plans,
//! rows or markers.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `admission_queue` | the scheduler's side |
//! | `client` | finding the scheduler, and asking where runs stand |
//! | `reservation` | a run's side: waiting to be admitted, and renewing its reservation |
//! | `speed_probe` | a small benchmark, by which the scheduler knows the fast workers |

mod admission_queue;
mod client;
mod reservation;
mod speed_probe;

use std::time::Duration;

use baton_cluster::rpc::Rpc;
use baton_protocol::{
    Epoch,
    admission::{Application, Demand, Place, Placement, Verdict},
    checkpoint::RunKey,
    reasons::Reason,
};
use serde::{Deserialize, Serialize};

pub use crate::{
    admission_queue::AdmissionQueue,
    client::{add_places, foresee, places, time_limit, withdraw},
    reservation::{Reservation, admit_unrecorded, queue_up},
};

/// A call to the scheduler.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Request {
    /// From a worker that knows of so many members. Gets [`Reply::Verdict`], perhaps after a while.
    Apply { application: Box<Application>, members: usize },
    /// This epoch needs no reservation.
    Leave { run: RunKey, epoch: Epoch },
    /// The speed probe has lately taken this worker so long.
    SpeedProbe { worker: String, time: Duration },
    /// Where the run with this id stands, or all that wait. Gets [`Reply::Queue`].
    Queue { id: Option<String> },
    /// Where such a run would go now. Gets [`Reply::Placement`].
    Foresee(Box<Demand>),
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Reply {
    /// The request needs no answer, or was not understood.
    Nothing,
    /// Whether the run may begin, or go on.
    Verdict(Verdict),
    /// The places of runs that wait, and why none of them could save, if too few disks answer.
    Queue { places: Vec<Place>, lack_of_disks: Option<Reason> },
    /// It is empty if the run would have to wait.
    Placement(Placement),
}

impl Rpc for Request {
    const SERVICE: u8 = 2;
    type Reply = Reply;

    fn failed(_: String) -> Reply {
        Reply::Nothing
    }
}
