//! Values that several calls share.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use ogv_client::report;
use ogv_core::{Entry, Kind, Mode, Result};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A string if the bytes are UTF-8, and otherwise an object with their Base64. Nothing is ever altered.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected a string, or an object with `base64`")]
pub enum Text {
    Utf8(String),
    Other { base64: String },
}

impl Text {
    pub fn of(bytes: &[u8]) -> Self {
        str::from_utf8(bytes)
            .map_or_else(|_| Text::Other { base64: to_base64(bytes) }, |text| Text::Utf8(text.into()))
    }

    pub fn into_bytes(self) -> Result<Bytes> {
        match self {
            Text::Utf8(text) => Ok(text.into()),
            Text::Other { base64 } => Ok(from_base64(&base64)?.into()),
        }
    }
}

pub fn to_base64(bytes: &[u8]) -> String {
    STANDARD.encode(bytes)
}

pub fn from_base64(text: &str) -> Result<Vec<u8>> {
    STANDARD
        .decode(text)
        .map_err(|cause| ogv_core::error!(Malformed, "a value is not standard Base64: {cause}"))
}

/// The name of a variant that has no fields.
pub fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant).and_then(serde_json::from_value).expect("the variant has no fields")
}

pub fn strings(items: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    items.into_iter().map(|item| item.to_string()).collect()
}

#[derive(Serialize, ToSchema)]
pub struct Page<T: ToSchema> {
    pub items: Vec<T>,
    /// If there is more: pass this as `cursor`, and `token` as `at`.
    pub next: Option<String>,
    pub token: String,
}

#[derive(Serialize, ToSchema)]
pub struct Place {
    path: Text,
    /// `file`, `executable` or `symlink`.
    #[schema(value_type = String)]
    mode: Mode,
}

impl From<&Entry> for Place {
    fn from(entry: &Entry) -> Self {
        Self { path: Text::of(&entry.path.0), mode: entry.mode }
    }
}

/// Who made an edit.
#[derive(Serialize, ToSchema)]
pub struct Credit {
    /// The signer's name, or the name that the signer vouched for.
    author: String,
    /// The signer's name, if `author` is only vouched for.
    vouched_by: Option<String>,
    /// Whether the signer is a `person`, an `agent` or a `node`.
    #[schema(value_type = String)]
    kind: Kind,
    /// Who granted this agent its key.
    sponsor: Option<String>,
    op: String,
    /// The author's clock, in milliseconds since 1970.
    stamp: u64,
}

impl From<&report::Credit> for Credit {
    fn from(credit: &report::Credit) -> Self {
        let report::Credit { op, author, kind, sponsor, vouched_by, stamp, .. } = credit.clone();
        Self { author, vouched_by, kind, sponsor, op: op.to_string(), stamp }
    }
}
