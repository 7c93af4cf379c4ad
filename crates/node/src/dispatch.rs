//! Hands each call and each message from another worker to the part that it is for.

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use baton_cluster::{
    Cluster, Health,
    rpc::{Rpc, refuse, serve},
};
use baton_coordinator::{CoordinatorService, DeliveredRequest, RefreshRequest};
use baton_frontend::{DelivererRequest, ProgressRequest, Worker};
use baton_inputs::Inputs;
use baton_net::{Service, Tag};
use baton_runtime::{Executors, Message};
use baton_scheduler::AdmissionQueue;
use bytes::Bytes;

/// It is made before the parts, as they need the network, and is given them before any of them starts.
#[derive(Default)]
pub(crate) struct Dispatcher(pub OnceLock<Services>);

/// The parts that answer other workers.
pub(crate) struct Services {
    pub cluster: Arc<Cluster>,
    pub inputs: Arc<Inputs>,
    pub queue: Arc<AdmissionQueue>,
    pub executors: Arc<Executors>,
    pub coordinator: Arc<CoordinatorService>,
    pub worker: Worker,
}

#[async_trait]
impl Service for Dispatcher {
    fn tag(&self) -> Option<Tag> {
        self.0.get()?.cluster.tag()
    }

    async fn renew_tag(&self, other: Tag) {
        if let Some(services) = self.0.get() {
            services.cluster.renew_tag(other).await;
        }
    }

    fn message(&self, bytes: Bytes) {
        match Message::decode(&bytes) {
            Ok(message) => self.0.get().map_or((), |services| services.executors.receive(message)),
            Err(error) => tracing::warn!(%error, "dropped a message"),
        }
    }

    async fn request(&self, bytes: Bytes) -> Bytes {
        let Some(Services { cluster, inputs, queue, executors, coordinator, worker }) = self.0.get() else {
            return refuse("the worker is not running");
        };
        let health = || Health { is_working: executors.count() > 0, outages: inputs.outages() };
        match bytes.first().copied() {
            Some(baton_cluster::Request::SERVICE) => serve(&bytes, |it| cluster.answer(it, health)).await,
            Some(baton_cluster::MirrorRequest::SERVICE) => serve(&bytes, |it| cluster.answer_as_mirror(it)).await,
            Some(baton_inputs::Request::SERVICE) => serve(&bytes, |it| inputs.answer(it)).await,
            Some(baton_scheduler::Request::SERVICE) => serve(&bytes, |it| queue.answer(it)).await,
            Some(baton_runtime::Request::SERVICE) => serve(&bytes, |it| executors.answer(it)).await,
            Some(baton_coordinator::Request::SERVICE) => serve(&bytes, |it| coordinator.answer(it)).await,
            Some(ProgressRequest::SERVICE) => serve(&bytes, |it| worker.sink_writers().answer(it)).await,
            Some(DelivererRequest::SERVICE) => serve(&bytes, |it| worker.answer_as_deliverer(it)).await,
            Some(DeliveredRequest::SERVICE) => serve(&bytes, |it| worker.delivered(it)).await,
            Some(RefreshRequest::SERVICE) => serve(&bytes, |it| Box::pin(worker.refresh_inputs(it))).await,
            _ => refuse("there is no such service"),
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::message::{decode, encode};
    use proptest::prelude::*;

    use super::Rpc;

    fn decode_as_call<R: Rpc>(bytes: &[u8]) {
        let _ = (decode::<R>(bytes), decode::<R::Reply>(bytes));
    }

    fn decode_as_anything(bytes: &[u8]) {
        decode_as_call::<baton_cluster::Request>(bytes);
        decode_as_call::<baton_cluster::MirrorRequest>(bytes);
        decode_as_call::<baton_inputs::Request>(bytes);
        decode_as_call::<baton_scheduler::Request>(bytes);
        decode_as_call::<baton_runtime::Request>(bytes);
        decode_as_call::<baton_coordinator::Request>(bytes);
        decode_as_call::<baton_frontend::ProgressRequest>(bytes);
        decode_as_call::<baton_frontend::DelivererRequest>(bytes);
        decode_as_call::<baton_coordinator::DeliveredRequest>(bytes);
        decode_as_call::<baton_coordinator::RefreshRequest>(bytes);
        let _ = baton_runtime::Message::decode(bytes);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        // These bytes are small numbers, and begin short maps and arrays, so they lead into a message.
        #[test]
        fn no_bytes_make_a_decoder_panic(bytes in prop::collection::vec(prop_oneof![4 => 0u8..8, 2 => 0x80u8..0x84, 2 => 0x90u8..0x94, 1 => any::<u8>()], 0..300)) {
            decode_as_anything(&bytes);
        }

        // Random bytes never get as far as a valid schema, whose decoder is Arrow's.
        #[test]
        fn no_damage_to_an_inputs_snapshot_makes_its_decoder_panic(damage in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
            let mut bytes = encode(&[], &baton_connectors::pin("synthetic:claims=10", &"claims".into()).unwrap()).to_vec();
            for (position, byte) in damage {
                let position = position % bytes.len();
                bytes[position] = byte;
            }
            let _ = decode::<baton_connectors::Snapshot>(&bytes);
        }
    }
}
