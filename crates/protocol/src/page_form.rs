//! A [`Page`] on the wire, in a form that the clients of every release read.
//!
//! A [`Delivery`] has six fields there, but seven in ab9d6347. Neither a request nor an answer says which release has sent it.

use bytes::Bytes;

use crate::{
    codec,
    delivery::{Delivery, Destination},
    view::{Page, Phase},
};

/// The fields of a status that come before its deliveries, in ab9d6347.
type Before = (
    ([String; 4], Phase, [u64; 2], Option<String>, [Option<u64>; 3]),
    (Option<String>, Vec<String>, u64, [Option<u64>; 4], u64),
);

impl Page {
    /// Its deliveries, if it has any, come after its end, where the clients of earlier releases do not look.
    pub fn encode(mut self) -> Bytes {
        if self.status.deliveries.is_empty() {
            return codec::encode(&self);
        }
        let deliveries = std::mem::replace(&mut self.status.deliveries, blanks());
        codec::encode(&(self, deliveries))
    }

    /// Reads what a worker of any release has sent.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match postcard::take_from_bytes::<Self>(bytes) {
            Ok((page, [])) => Some(page),
            Ok((mut page, deliveries)) if page.status.deliveries == blanks() => {
                page.status.deliveries = codec::decode(deliveries).ok()?;
                Some(page)
            }
            _ => codec::decode(&without_seventh_fields(bytes)?).ok(),
        }
    }
}

/// Five deliveries that have not begun, so that an earlier release's `baton run` asks for the status and waits for the real ones.
/// They take 35 bytes, and so can be read as five of seven fields too. The length of the last one's name is then the fourth's version.
fn blanks() -> Vec<Delivery> {
    let blank = |sink: &str| Destination { sink: sink.into(), connection: String::new(), table: String::new() };
    ["", "", "", "", "\0\0\0\0\0"].map(|sink| blank(sink).unreported()).into()
}

fn without_seventh_fields(page: &[u8]) -> Option<Vec<u8>> {
    let ((before, deliveries), after) =
        postcard::take_from_bytes::<(Before, Vec<(Delivery, Option<u64>)>)>(page).ok()?;
    let deliveries = Vec::from_iter(deliveries.into_iter().map(|(delivery, _)| delivery));
    Some([&codec::encode(&(before, deliveries)), after].concat())
}

#[test]
fn the_blanks_are_undelivered_with_six_fields_and_with_seven() {
    let with_seven: Vec<(Delivery, Option<u64>)> = codec::decode(&codec::encode(&blanks())).unwrap();
    assert!(with_seven.iter().all(|(it, adjusted)| it.reason.is_none() && !it.is_inexact() && adjusted.is_none()));
    assert!(with_seven[0].0.backlog(1).is_some() && blanks()[0].backlog(1).is_some());
}
