//! Carries out orders that a recovery has missed.
//!
//! If an operator declares the only sound witness of an order gone, the run goes on without it, in a later term. Should that
//! witness return after all, its record is superseded, but its order is not.

use std::collections::BTreeMap;

use baton_catalog::Unavailable;
use baton_protocol::record::RunRecord;
use parking_lot::Mutex;

use crate::Registry;

/// By id, the records that were superseded by one which lacks their last order.
#[derive(Default)]
pub(crate) struct LateOrders(Mutex<BTreeMap<String, RunRecord>>);

impl LateOrders {
    /// Notes the older of two records of one id, if it has such an order.
    pub fn compare(&self, one: &RunRecord, other: &RunRecord) {
        let (older, newer) = if one.age() < other.age() { (one, other) } else { (other, one) };
        if newer.with_order_of(older).is_some() {
            self.0.lock().insert(older.run.id.clone(), older.clone());
        }
    }
}

pub(crate) async fn carry_out(registry: &Registry) -> Result<(), Unavailable> {
    let LateOrders(orders) = &registry.witness.late_orders;
    let noted = orders.lock().clone();
    for (id, late) in noted {
        let entry = registry.get(&id).await?;
        match entry.record.as_ref().and_then(|record| record.with_order_of(&late)) {
            Some(ordered) => {
                tracing::warn!(run = id, "a returning witness has an order that the catalog had lost; carrying it out");
                registry.swap(&entry, ordered).await?;
            }
            None => orders.lock().retain(|_, noted| *noted != late),
        }
    }
    Ok(())
}
