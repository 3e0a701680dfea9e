//! The HTTP API: JSON over the same calls, and the same jobs, as the Rust client's.

mod auth;
mod batch;
mod body;
mod branches;
mod conflicts;
mod contain;
mod drafts;
mod error;
mod files;
mod history;
mod idle;
mod json;
mod keys;
mod operations;
mod outcomes;
mod query;
mod reach;
mod repository;
mod search;
mod sending;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use axum::{Json, Router, middleware};
use http_body_util::BodyExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use ogv_core::{Code, Error, NodeId, Result};
use ogv_net::{Pin, TlsStream};
use ogv_node::Node;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};
use utoipa::openapi::security::{ApiKey, ApiKeyValue, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{ContentBuilder, InfoBuilder, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use auth::authorization;
use auth::{Guard, Proved};
pub use contain::is_contained;
use error::Failure;
use idle::Usage;
use sending::HangUp;

/// How long a connection is kept without a request by a granted key.
const STRANGER_TIME: Duration = Duration::from_secs(10);
/// How long one that is being closed is kept for its last requests.
const CLOSING_TIME: Duration = Duration::from_secs(60);
const HEADER_BYTES: usize = 64 << 10;
const STREAMS: u32 = 256;

/// One node's HTTP API.
#[derive(Clone)]
pub struct Api(Router);

impl Api {
    /// Requests are signed for `pin`, so that none is good in another cluster.
    pub fn new(node: Arc<Node>, id: NodeId, pin: Pin) -> Result<Self> {
        let guard = middleware::from_fn_with_state(Arc::new(Guard::new(node, id, pin)?), auth::admit);
        let unknown = async |unread: Body| {
            drop(body::Unread(unread));
            Failure(Error::new(Code::NotFound, "there is no such call; see /v1/openapi.json"))
        };
        let description = Arc::new(openapi());
        let parameters = Arc::new(query::parameters(&description));
        let router = Router::from(calls())
            .route_layer(middleware::from_fn_with_state(parameters, query::refuse_unknown))
            .route_layer(guard)
            .route("/v1/openapi.json", get(async move || Json(description)))
            .fallback(unknown)
            .method_not_allowed_fallback(unknown)
            .layer(DefaultBodyLimit::disable());
        Ok(Self(router))
    }

    /// Serves HTTP/1.1 or HTTP/2 until the connection ends.
    #[ogv_core::boxed]
    pub async fn serve(&self, stream: Box<TlsStream>) {
        let hang_up = HangUp::default();
        tokio::select! {
            () = self.converse(stream, &hang_up) => {}
            () = hang_up.0.notified() => {}
        }
    }

    async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, hang_up: &HangUp) {
        let (router, proved) = (TowerToHyperService::new(self.0.clone()), Arc::new(AtomicBool::new(false)));
        let usage = Usage::from_now();
        let service = service_fn(|mut request: hyper::Request<_>| {
            request.extensions_mut().insert(hang_up.clone());
            if proved.load(Relaxed) {
                request.extensions_mut().insert(Proved);
            }
            let (response, proved, in_hand) = (router.call(request), proved.clone(), usage.begin());
            async move {
                response.await.map(|response| {
                    proved.fetch_or(response.extensions().get::<Proved>().is_some(), Relaxed);
                    // Of the adapters that could own it, only this one keeps the body's length.
                    response.map(|body| body.map_err(move |error| (&in_hand, error).1))
                })
            }
        });
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).header_read_timeout(None).max_buf_size(HEADER_BYTES);
        builder.http2().max_concurrent_streams(STREAMS).max_header_list_size(HEADER_BYTES as u32);
        let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
        let unused = async {
            sleep(STRANGER_TIME).await;
            if proved.load(Relaxed) {
                usage.until_idle().await;
            }
        };
        tokio::select! {
            _ = &mut connection => return,
            () = unused => connection.as_mut().graceful_shutdown(),
        }
        timeout(CLOSING_TIME, connection).await.ok();
    }
}

fn calls() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(files::file))
        .routes(routes!(files::raw))
        .routes(routes!(files::list))
        .routes(routes!(files::changes))
        .routes(routes!(search::search))
        .routes(routes!(conflicts::conflicts))
        .routes(routes!(conflicts::sides))
        .routes(routes!(conflicts::conflict))
        .routes(routes!(outcomes::outcome))
        .routes(routes!(outcomes::watch))
        .routes(routes!(history::log))
        .routes(routes!(history::operation))
        .routes(routes!(branches::branches))
        .routes(routes!(branches::branch))
        .routes(routes!(branches::rules))
        .routes(routes!(drafts::draft))
        .routes(routes!(operations::submit))
        .routes(routes!(repository::welcome))
        .routes(routes!(repository::latest))
        .routes(routes!(repository::authors))
        .routes(routes!(repository::tags))
        .routes(routes!(repository::digest))
        .routes(routes!(repository::status))
}

/// The description of the API, as served at `/v1/openapi.json`.
pub fn openapi() -> OpenApi {
    #[derive(utoipa::OpenApi)]
    #[openapi(components(schemas(error::ErrorBody)))]
    struct Errors;

    let mut api = calls().into_openapi().merge_from(<Errors as utoipa::OpenApi>::openapi());
    api.info =
        InfoBuilder::new().title("ogv").version("1").description(Some(include_str!("overview.md"))).build();
    let header =
        ApiKeyValue::with_description("Authorization", "`Ogv KEY.TIME.BODY.SIGNATURE`; see the overview.");
    api.components
        .get_or_insert_default()
        .add_security_scheme("signed", SecurityScheme::ApiKey(ApiKey::Header(header)));
    api.security = Some(vec![SecurityRequirement::new("signed", [""; 0])]);
    let body = ContentBuilder::new().schema(Some(Ref::from_schema_name("ErrorBody"))).build();
    let error = ResponseBuilder::new().description("An error").content("application/json", body).build();
    for call in api.paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post)) {
        if let Some(RefOr::T(success)) = call.responses.responses.get_mut("200") {
            success.description = "Done".into();
        }
        call.responses.responses.insert("default".into(), error.clone().into());
    }
    api
}

#[tokio::test(start_paused = true)]
async fn a_connection_outlasts_a_long_answer_but_not_silence_or_unfinished_headers() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let late = async || std::io::Result::Ok((sleep(Duration::from_secs(1000)).await, "late").1);
    let answer = async move || (axum::Extension(Proved), Body::from_stream(futures::stream::once(late())));
    let (api, hang_up) = (Api(Router::new().route("/", get(answer))), HangUp::default());
    for next in ["", "GET / HTTP/1.1\r\nHo"] {
        let ((mut client, server), mut heard) = (tokio::io::duplex(1 << 10), String::new());
        client.write_all(format!("GET / HTTP/1.1\r\nHost: node\r\n\r\n{next}").as_bytes()).await.unwrap();
        let began = tokio::time::Instant::now();
        timeout(Duration::from_secs(1361), api.converse(server, &hang_up)).await.unwrap();
        client.read_to_string(&mut heard).await.unwrap();
        assert!(heard.contains("late") && began.elapsed().as_secs() >= 1300, "{heard}");
    }
}
