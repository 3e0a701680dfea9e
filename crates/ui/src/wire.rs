//! The JSON between the page and this process. Both come from one binary, so it is no public interface.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use ogv_client::report::Credit;
use ogv_client::{Authors, Logged};
use ogv_core::api::Author;
use ogv_core::{Code, Error, FileId, Kind, Lines, RepoPath, Result, Source};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The bytes of a line or a message that the page shows.
pub const LINE_BYTES: usize = 4000;
const PARENTS_IN_ROW: usize = 32;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

pub type Answer = Result<Json<Value>, Failure>;

pub struct Failure(Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (code, message) = (self.0.code, self.0.to_string());
        let status = match code {
            Code::Forbidden => StatusCode::FORBIDDEN,
            _ if code.retryable() => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_REQUEST,
        };
        (status, axum::Extension(self.0), Json(json!({"code": code, "message": message}))).into_response()
    }
}

/// A path, percent-encoded: it may be any bytes, and goes into the page's links as it is.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Path(String);

impl Path {
    pub fn of(path: &RepoPath) -> Self {
        Self(percent_encode(path.as_bytes(), ESCAPED).to_string())
    }

    pub fn decode(&self) -> RepoPath {
        RepoPath::new(Vec::from_iter(percent_decode_str(&self.0)))
    }
}

pub fn file_id(text: &str) -> Result<FileId> {
    text.parse().map(FileId)
}

/// A byte that is not UTF-8 is spelled out, so that different texts never look alike.
pub fn text(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text += chunk.valid();
        text.extend(chunk.invalid().iter().map(|byte| format!("‹0x{byte:02X}›")));
    }
    text
}

/// Without its `\n`. What is left out of a long one is said in its place.
pub fn line(bytes: &[u8]) -> String {
    line_within(bytes, LINE_BYTES)
}

pub fn line_within(bytes: &[u8], most: usize) -> String {
    let bytes = bytes.strip_suffix(b"\n").unwrap_or(bytes);
    let (shown, rest) = bytes.split_at(bytes.len().min(most));
    match (text(shown), rest.len()) {
        (text, 0) => text,
        (text, more) => format!("{text}… ({more} more bytes)"),
    }
}

/// In words, what cannot be shown as lines.
pub fn opaque(lines: &Lines) -> Option<String> {
    let (size, hash) = match &lines.blob {
        Some(blob) => (blob.size, blob.hash),
        None if ogv_edit::is_binary(&lines.text) => {
            (lines.text.len() as u64, ogv_core::Hash::of(&lines.text))
        }
        None => return None,
    };
    Some(in_words((size, hash)))
}

pub fn in_words((size, hash): (u64, ogv_core::Hash)) -> String {
    format!("A large or binary file of {size} bytes, with hash {}", hash.short())
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Who {
    name: String,
    pub agent: bool,
    sponsor: Option<String>,
    vouched_by: Option<String>,
}

impl From<&Credit> for Who {
    fn from(Credit { author, kind, sponsor, vouched_by, .. }: &Credit) -> Self {
        let is_signer = vouched_by.is_none();
        let (agent, sponsor) = (is_signer && *kind != Kind::Person, sponsor.clone().filter(|_| is_signer));
        Self { name: author.clone(), agent, sponsor, vouched_by: vouched_by.clone() }
    }
}

impl Who {
    pub fn signer(author: &Author) -> Self {
        (&Credit::new(author.id, author, None, 0)).into()
    }

    pub fn of(source: &Source, authors: &Authors) -> Self {
        (&Credit::of(source, authors)).into()
    }
}

/// An operation as a row of a list.
pub fn row(Logged { credit, kind, message, parents, files, withdrawn, .. }: &Logged) -> Value {
    json!({
        "withdrawn": withdrawn,
        "id": credit.op, "kind": kind, "stamp": credit.stamp, "who": Who::from(credit),
        "subject": line(message.lines().next().unwrap_or_default().as_bytes()),
        "parents": parents[..parents.len().min(PARENTS_IN_ROW)], "parent_count": parents.len(),
        "first": files.first().map(|(file, path)| (Path::of(path), file.to_string())), "files": files.len(),
    })
}
