//! Health and Prometheus metrics over plain HTTP. It needs no key, so it shows only numbers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use ogv_core::api::{CallFigures, Health, NodeStatus};
use ogv_node::Node;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::accept::next_socket;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const CONNECTIONS: usize = 32;
const CONNECTION_TIME: Duration = Duration::from_secs(5);

pub async fn serve(listener: TcpListener, node: Arc<Node>) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= CONNECTIONS {
            connections.join_next().await;
        }
        let (socket, node) = (TokioIo::new(next_socket(&listener).await), node.clone());
        let service = service_fn(move |request: Request<_>| {
            std::future::ready(Ok::<_, Infallible>(answer(request.uri().path(), &node.status())))
        });
        let serving = http1::Builder::new().keep_alive(false).serve_connection(socket, service);
        connections.spawn(tokio::time::timeout(CONNECTION_TIME, serving));
    }
}

pub fn is_serving(health: Health) -> bool {
    matches!(health, Health::Ready | Health::Recovering)
}

fn answer(path: &str, status: &NodeStatus) -> Response<String> {
    let verdict = |good| {
        let code = if good { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        (code, format!("{:?}, {} alarms\n", status.health, status.alarms.len()).to_lowercase())
    };
    let (code, body) = match path {
        "/livez" => verdict(true),
        "/readyz" => verdict(is_serving(status.health)),
        "/healthz" => verdict(status.health == Health::Ready && status.alarms.is_empty()),
        "/metrics" => (StatusCode::OK, metrics(status)),
        _ => (StatusCode::NOT_FOUND, "try /livez, /readyz, /healthz or /metrics\n".into()),
    };
    let kind = if path == "/metrics" { OPEN_METRICS } else { "text/plain" };
    let response = Response::builder().status(code).header(header::CONTENT_TYPE, kind);
    response.body(body).expect("the header is valid")
}

fn metrics(status: &NodeStatus) -> String {
    let own = [
        ("serving", f64::from(is_serving(status.health))),
        ("recovering", f64::from(status.health == Health::Recovering)),
        ("alarms", status.alarms.len() as f64),
        ("lag_packs", status.lag as f64),
        ("layout_version", status.layout_version as f64),
    ];
    let all = own.into_iter().chain(status.metrics.iter().map(|(name, value)| (name.as_str(), *value)));
    let mut registry = Registry::with_prefix("ogv");
    for (name, value) in all {
        match name.strip_suffix("_total") {
            Some(name) => registry.register(name, name.replace('_', " "), ConstCounter::new(value)),
            None => registry.register(name, name.replace('_', " "), ConstGauge::new(value)),
        }
    }
    registry.register_collector(Box::new(Calls(status.calls.clone())));
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}

#[derive(Debug)]
struct Calls(BTreeMap<String, CallFigures>);

impl Collector for Calls {
    fn encode(&self, mut out: DescriptorEncoder) -> std::fmt::Result {
        let seconds = |micros: u64| micros as f64 / 1e6;
        let kinds = || self.0.iter().map(|(kind, figures)| (("kind", kind.as_str()), figures));
        let mut counts =
            out.encode_descriptor("calls", "Calls that have ended.", None, MetricType::Counter)?;
        for (kind, it) in kinds() {
            for (outcome, count) in [
                ("answered", it.answered.iter().sum()),
                ("put_off", it.put_off),
                ("failed", it.failed),
                ("abandoned", it.abandoned),
            ] {
                ConstCounter::new(count).encode(counts.encode_family(&[kind, ("outcome", outcome)])?)?;
            }
        }
        let mut cpu =
            out.encode_descriptor("call_cpu_seconds", "Processor time.", None, MetricType::Counter)?;
        for (kind, it) in kinds() {
            ConstCounter::new(seconds(it.cpu_micros)).encode(cpu.encode_family(&[kind])?)?;
        }
        let mut times =
            out.encode_descriptor("call_seconds", "From arrival to answer.", None, MetricType::Histogram)?;
        for (kind, it) in kinds() {
            let bounds = CallFigures::BOUNDS_MICROS.map(seconds).into_iter().chain([f64::MAX]);
            let (buckets, count) = (Vec::from_iter(bounds.zip(it.answered)), it.answered.iter().sum());
            times.encode_family(&[kind])?.encode_histogram::<NoLabelSet>(
                seconds(it.micros),
                count,
                &buckets,
                None,
            )?;
        }
        Ok(())
    }
}
