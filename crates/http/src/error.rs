//! Errors as HTTP answers.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ogv_core::{Code, Error};
use serde::Serialize;
use utoipa::ToSchema;

use crate::json::{strings, word};

pub type Answer<T> = Result<Json<T>, Failure>;

#[derive(Clone)]
pub struct Failure(pub Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

pub fn malformed(message: impl Into<String>) -> Error {
    Error::new(Code::Malformed, message)
}

#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    error: Problem,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Problem {
    /// For programs, such as `not_found`, `unknown_key` or `no_majority`.
    code: String,
    /// For people: the cause and the next step.
    message: String,
    /// The next step alone, if there is one.
    hint: Option<String>,
    /// Whether the same request may succeed later, or at another node.
    retryable: bool,
    /// With `missing_parents`, the operations to send first.
    missing: Vec<String>,
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let error = match error.code {
            Code::UnknownKey => error.with_hint("have an admin grant this key"),
            Code::NoMajority | Code::NotConfirmed => {
                error.with_hint("send the same request again, to any node; see /v1/status")
            }
            _ => error,
        };
        let (message, Error { code, hint, missing, .. }) = (error.to_string(), error);
        Self { code: word(code), message, hint, retryable: code.retryable(), missing: strings(missing) }
    }
}

/// `body` with the status and headers that go with `code`.
pub fn refusal(code: Code, body: impl Serialize) -> Response {
    let status = match code {
        Code::BadSignature | Code::UnknownKey | Code::RevokedKey => StatusCode::UNAUTHORIZED,
        Code::Forbidden => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Ambiguous | Code::Invalid => StatusCode::CONFLICT,
        Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
        Code::Io | Code::Corrupt | Code::Untrusted => StatusCode::INTERNAL_SERVER_ERROR,
        code if code.retryable() => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    };
    let mut response = (status, Json(body)).into_response();
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Ogv"));
    }
    response
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let absence = (self.0.code == Code::NotFound).then(|| self.clone());
        let mut response = refusal(self.0.code, ErrorBody { error: self.0.into() });
        // The guard knows whether that is final.
        absence.map(|it| response.extensions_mut().insert(it));
        response
    }
}
