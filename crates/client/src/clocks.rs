//! Whether a token is out of date, or only one worker's clock is wrong.
//!
//! Each worker judges a token's dates by its own clock. So others are asked before such a refusal ends a command. If the
//! client's own clock is against the token too, it is enough that most workers refuse it, or that none accepts it. If not,
//! there must be others, and all must refuse it: one machine may have most of the workers, and the rest may be down.

use std::{collections::BTreeSet, time::Duration};

use baton_protocol::view::Refusal;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::Method;

use crate::{
    Error,
    nodes::Nodes,
    transport::{Request, Transport},
};

/// Each that refuses writes a line in its audit log.
const MAX_ASKED: usize = 16;
const TIME_LIMIT: Duration = Duration::from_secs(2);

/// What the workers make of a token that one of them has refused for its dates.
enum Verdict {
    Bad,
    /// With a worker that accepts it, if one has answered.
    MayBeGood(Option<String>),
}

/// Passes on the answer of the worker at `address`, but makes an outage of a refusal that may be due to its clock.
pub(crate) async fn doubt_clock(
    transport: &Transport,
    nodes: &Mutex<Nodes>,
    address: &str,
    answer: Result<Vec<u8>, Error>,
) -> Result<Vec<u8>, Error> {
    let reason = match &answer {
        Err(Error::Refused(Refusal::Untimely(reason))) => reason,
        _ => return answer,
    };
    let others = Vec::from_iter(nodes.lock().addresses().iter().filter(|other| *other != address).cloned());
    let Verdict::MayBeGood(accepted_by) = second_opinion(transport, others).await else { return answer };
    accepted_by.inspect(|other| nodes.lock().prefer(other));
    Err(Error::Unreachable(format!("by the clock of {address}, {reason}")))
}

async fn second_opinion(transport: &Transport, others: Vec<String>) -> Verdict {
    let (others, request) = (on_many_hosts(others), Request::new(Method::GET, &["v1", "whoami"]));
    let ask = |address| {
        let request = &request;
        async move { (address, transport.send_briefly(address, request, TIME_LIMIT).await) }
    };
    let mut answers = FuturesUnordered::from_iter(others.iter().map(String::as_str).map(ask));
    let (mut refusals, mut accepted_by, looks_bad) = (1, None, transport.is_token_out_of_date());
    let is_most = |refusals: usize| 2 * refusals > others.len() + 1;
    while let Some((address, answer)) = answers.next().await {
        match answer {
            Err(Error::Refused(Refusal::Unauthenticated(_) | Refusal::Untimely(_))) => refusals += 1,
            // A worker looks at the token before it finds that it cannot answer.
            Ok(_) | Err(Error::Refused(_)) => accepted_by = accepted_by.or(Some(address)),
            Err(_) => {}
        }
        let is_decided = if looks_bad { is_most(refusals) } else { accepted_by.is_some() };
        if is_decided {
            break;
        }
    }
    let is_bad = match looks_bad {
        true => is_most(refusals) || accepted_by.is_none(),
        false => !others.is_empty() && refusals > others.len(),
    };
    if is_bad { Verdict::Bad } else { Verdict::MayBeGood(accepted_by.map(str::to_owned)) }
}

/// A machine's workers share its clock.
fn on_many_hosts(mut addresses: Vec<String>) -> Vec<String> {
    let mut hosts = BTreeSet::new();
    addresses.shuffle(&mut rand::rng());
    addresses.sort_by_cached_key(|address| !hosts.insert(address.rsplit_once(':').map(|(host, _)| host.to_owned())));
    addresses.truncate(MAX_ASKED);
    addresses
}
