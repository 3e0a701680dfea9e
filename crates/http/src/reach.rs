//! What a node cannot reach must not pass for absent. A request has no session to remember an incomplete `latest`.

use axum::extract::{FromRequestParts, Query};
use axum::http::Uri;
use axum::http::request::Parts;
use ogv_client::Client;
use ogv_core::Error;
use ogv_node::Node;
use serde::Deserialize;

use crate::error::Failure;
use crate::query::Caller;

#[derive(Clone, Copy)]
pub struct Reach {
    /// The node has lost touch with a replica group, and the request names no exact cut.
    is_in_doubt: bool,
}

#[derive(Deserialize)]
struct Cut {
    at: Option<String>,
}

impl Reach {
    pub fn of(node: &Node, uri: &Uri) -> Self {
        let is_exact = || Query::<Cut>::try_from_uri(uri).is_ok_and(|it| it.at.is_some());
        Self { is_in_doubt: !node.is_in_touch() && !is_exact() }
    }

    /// What to answer in place of `error`.
    pub async fn doubting(self, client: &ogv_transport::Client, error: Error) -> Error {
        match self.is_in_doubt {
            true => client.latest().await.map_or_else(|cause| cause, |_| client.doubting(error)),
            false => error,
        }
    }
}

/// A [`Caller`] for a list of files, which must be whole.
pub struct Lister(pub Client);

impl<S: Sync> FromRequestParts<S> for Lister {
    type Rejection = Failure;
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let Caller(client) = Caller::from_request_parts(parts, state).await?;
        client.require_whole_tree().await?;
        Ok(Self(client))
    }
}
