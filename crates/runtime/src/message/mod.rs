//! What the workers of an epoch say to each other: calls, one-way messages, and faults.

mod call;
mod epoch;
mod fault;
mod fetch;
mod sink;

pub use self::{
    call::{Donor, Effort, Forecast, Haste, Holding, Holdings, Joined, Reply, Request, Start},
    epoch::{Body, Forward, Hindrance, Message, Open, Piece, ShareStep, Supply, Topic, Waves, Work},
    fault::{Fault, RetryableFailure},
    fetch::{FetchId, Fetching},
    sink::{Held, Offer, Offers, Shipment, SinkStep, Sorted, Splitters},
};
