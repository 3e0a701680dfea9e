//! The JSON between the page and this process. Both come from one binary, so it is no public interface.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use ogv_client::{Authors, Client};
use ogv_core::api::{Author, OpKind, Summary};
use ogv_core::{Code, Error, FileId, Lines, RepoPath, Result, Source};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// The bytes of a line or a message that the page shows.
pub const LINE_BYTES: usize = 4000;
const FILES_IN_ROW: usize = 1;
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
        let Error { code, message, .. } = self.0;
        let status = match code {
            Code::Forbidden => StatusCode::FORBIDDEN,
            _ if code.retryable() => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_REQUEST,
        };
        (status, Json(json!({"code": code, "message": message}))).into_response()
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

/// Reads exactly at the token, if there is one.
pub fn aimed(client: &Client, token: Option<&str>) -> Result<Client> {
    Ok(match token {
        Some(token) => client.at(token.parse()?),
        None => client.clone(),
    })
}

/// Without its `\n`. What is left out of a long one is said in its place.
pub fn line(bytes: &[u8]) -> String {
    let bytes = bytes.strip_suffix(b"\n").unwrap_or(bytes);
    let (shown, rest) = bytes.split_at(bytes.len().min(LINE_BYTES));
    match (String::from_utf8_lossy(shown), rest.len()) {
        (text, 0) => text.into(),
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
    Some(format!("A large or binary file of {size} bytes, with hash {}", hash.short()))
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Who {
    name: String,
    pub agent: bool,
    sponsor: Option<String>,
    vouched_by: Option<String>,
}

impl Who {
    pub fn new(Author { grant, sponsor, .. }: &Author, vouched: Option<&str>) -> Self {
        Self {
            name: vouched.unwrap_or(&grant.name).into(),
            agent: vouched.is_none() && grant.kind == ogv_core::Kind::Agent,
            sponsor: sponsor.clone().filter(|_| vouched.is_none()),
            vouched_by: vouched.map(|_| grant.name.clone()),
        }
    }

    pub fn of(source: &Source, authors: &Authors) -> Self {
        Self::new(authors.get(source.author), source.vouched.as_deref())
    }
}

/// Operations as rows of a list. The parts of a large change are there only if `with_parts`.
pub async fn rows(client: &Client, summaries: &[Summary], with_parts: bool) -> Result<Vec<Value>> {
    let authors = client.authors(Vec::from_iter(summaries.iter().map(|op| op.author))).await?;
    let row = |op: &Summary| {
        json!({
            "id": op.id, "kind": op.kind, "stamp": op.stamp,
            "who": Who::new(authors.get(op.author), op.vouched.as_deref()),
            "subject": line(op.message.lines().next().unwrap_or_default().as_bytes()),
            "parents": op.parents[..op.parents.len().min(PARENTS_IN_ROW)], "parent_count": op.parents.len(),
            "paths": Vec::from_iter(op.files.iter().take(FILES_IN_ROW).map(|(file, path)| (Path::of(path), file.to_string()))),
            "files": op.files.len(),
        })
    };
    Ok(summaries.iter().filter(|op| with_parts || op.kind != OpKind::Staged).map(row).collect())
}
