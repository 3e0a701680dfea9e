//! Keeps other sites and other local users out.
//!
//! A link's ticket works once, because links end up in process lists and browser histories. It buys the
//! session's secret, which travels in a header: a cookie would go to every other port of this machine too.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use ogv_core::{Code, Error};
use parking_lot::Mutex;
use rand::RngCore;
use serde::Deserialize;
use serde_json::json;

use crate::wire::{Answer, Failure};

const HEADERS: [(&str, &str); 6] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types 'none'",
    ),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
];

type NextLink = Box<dyn Fn(&str) + Send + Sync>;

pub struct Guard {
    port: u16,
    ticket: Mutex<Secret>,
    session: Secret,
    next_link: NextLink,
}

struct Secret(String);

impl Secret {
    fn new() -> Self {
        let mut bytes = [0; 16];
        rand::rngs::OsRng.fill_bytes(&mut bytes);
        Self(hex::encode(bytes))
    }

    /// Hashes are compared in constant time.
    fn is(&self, given: &[u8]) -> bool {
        blake3::hash(self.0.as_bytes()) == blake3::hash(given)
    }
}

impl Guard {
    pub fn new(port: u16, next_link: NextLink) -> Self {
        Self { port, ticket: Mutex::new(Secret::new()), session: Secret::new(), next_link }
    }

    pub fn link(&self) -> String {
        format!("http://127.0.0.1:{}/#ticket={}", self.port, self.ticket.lock().0)
    }

    /// A site whose name was pointed at this machine still sends that name as its `Host`. Any port will
    /// do, so that a tunnel works: the `Origin` of a page on another port differs from the `Host` it calls.
    fn is_own_site(request: &Request) -> bool {
        let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        let host = text(header::HOST).unwrap_or_default();
        let name = host.rsplit_once(':').map_or(host, |(name, _)| name);
        let is_own_origin =
            text(header::ORIGIN).and_then(|origin| origin.strip_prefix("http://")) == Some(host);
        matches!(name, "127.0.0.1" | "localhost") && (request.method() == Method::GET || is_own_origin)
    }
}

/// Every call is a `POST`. A `GET` gives only the page's own code, which is no secret.
pub async fn require_own_site(request: Request, next: Next) -> Response {
    let mut response = if Guard::is_own_site(&request) {
        next.run(request).await
    } else {
        forbidden("only this page may call here; open the link that `ogv ui` printed").into_response()
    };
    for (name, value) in HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

pub async fn require_session(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let given = request.headers().get(header::AUTHORIZATION);
    match given.and_then(|value| value.as_bytes().strip_prefix(b"Bearer ")) {
        Some(secret) if guard.session.is(secret) => next.run(request).await,
        _ => forbidden("this browser has not been let in; open the last link that `ogv ui` printed")
            .into_response(),
    }
}

#[derive(Deserialize)]
pub struct Entry {
    ticket: String,
}

pub async fn enter(State(guard): State<Arc<Guard>>, Json(entry): Json<Entry>) -> Answer {
    {
        let mut ticket = guard.ticket.lock();
        if !ticket.is(entry.ticket.as_bytes()) {
            return Err(forbidden("a link works once; open the last one that `ogv ui` printed"));
        }
        *ticket = Secret::new();
    }
    (guard.next_link)(&guard.link());
    Ok(Json(json!({"session": guard.session.0})))
}

fn forbidden(message: &str) -> Failure {
    Error::new(Code::Forbidden, message).into()
}
