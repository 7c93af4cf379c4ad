//! The metrics of one scrape. Each scrape has a registry of its own, as what it shows depends on the caller.

use axum::{
    http::header,
    response::{IntoResponse, Response},
};
use prometheus::{
    Counter, Registry, TEXT_FORMAT, TextEncoder,
    core::{AtomicU64, Collector, GenericGauge, GenericGaugeVec},
    opts,
};

#[derive(Default)]
pub(super) struct Page(Registry);

impl Page {
    pub fn add<M: Collector + Clone + 'static>(&self, metric: prometheus::Result<M>) -> M {
        let metric = metric.expect("the name is valid");
        self.0.register(Box::new(metric.clone())).expect("the name is distinct");
        metric
    }

    pub fn counter(&self, name: &str, help: &str, value: f64) {
        self.add(Counter::new(name, help)).inc_by(value);
    }

    pub fn gauge(&self, name: &str, help: &str, value: u64) {
        self.add(GenericGauge::<AtomicU64>::new(name, help)).set(value);
    }

    pub fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> GenericGaugeVec<AtomicU64> {
        self.add(GenericGaugeVec::new(opts!(name, help), labels))
    }
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        let text = TextEncoder::new().encode_to_string(&self.0.gather()).expect("no family is empty");
        ([(header::CONTENT_TYPE, format!("{TEXT_FORMAT}; charset=utf-8"))], text).into_response()
    }
}
