//! Health and Prometheus metrics over plain HTTP. It needs no key, so it shows only numbers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use ogv_core::api::{Health, NodeStatus};
use ogv_node::Node;
use prometheus_client::encoding::text::encode;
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
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}
