//! Granting a key to an agent.

use ogv_client::Client;
use ogv_core::{Grant, Kind, Limits, Result};
use ogv_edit::Outgoing;
use serde::Deserialize;
use utoipa::ToSchema;

use crate::drafts::typed;
use crate::json::Text;

/// The limits that it does not give are those of your own key.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewKey {
    /// The agent's public key, in hexadecimal.
    key: String,
    name: String,
    /// The files and directories that it may change. With none, it may only read.
    write: Option<Vec<Text>>,
    /// When it stops working, in milliseconds since 1970.
    expires: Option<u64>,
    /// Whether it may grant keys to other agents.
    #[serde(default)]
    can_grant: bool,
    /// Whether it can land only on branches.
    #[serde(default)]
    branches_only: bool,
}

impl NewKey {
    pub async fn sign(self, client: &Client, message: &str) -> Result<Outgoing> {
        let Self { key, name, write, expires, can_grant, branches_only } = self;
        let grant = Grant { key: key.parse()?, name, kind: Kind::Agent, admin: false, vouch: false };
        client
            .sign_grant(
                grant,
                Limits { write: write.map(typed).transpose()?, expires, can_grant, branches_only },
                message,
            )
            .await
    }
}
