//! Everything that workers say to each other: calls, and the one-way messages of an epoch.

mod call;
mod epoch;
mod fault;

pub(crate) use self::{
    call::{Effort, Holding, Holdings, Joined, Reply, Request, Start},
    epoch::{Body, Message, Open, Piece, Supply, Work},
    fault::{Fault, RetryableFailure},
};

#[cfg(test)]
mod tests {
    use baton_protocol::codec::{decode, encode};
    use proptest::prelude::*;

    use super::*;

    fn decode_as_anything(bytes: &[u8]) {
        let _ = (decode::<Request>(bytes), decode::<Reply>(bytes), decode::<Message>(bytes));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        // Small bytes are valid tags and lengths, so they lead deep into a message.
        #[test]
        fn no_bytes_make_a_decoder_panic(bytes in prop::collection::vec(prop_oneof![4 => 0u8..8, 1 => any::<u8>()], 0..300)) {
            decode_as_anything(&bytes);
        }

        // Random bytes never get as far as a valid schema, whose decoder is Arrow's.
        #[test]
        fn no_damage_to_an_inputs_snapshot_makes_its_decoder_panic(damage in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
            let mut bytes = encode(&baton_connectors::pin("synthetic:claims=10", "claims").unwrap()).to_vec();
            for (position, byte) in damage {
                let position = position % bytes.len();
                bytes[position] = byte;
            }
            let _ = decode::<baton_connectors::Snapshot>(&bytes);
        }
    }
}
