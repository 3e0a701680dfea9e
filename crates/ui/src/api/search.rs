//! A page of the lines that match a pattern.

use std::time::Duration;

use axum::Json;
use ogv_client::by_name;
use ogv_core::api::{Hit, SearchCursor, Searching};
use serde::Deserialize;
use serde_json::json;

use super::Aimed;
use crate::wire::{self, Answer, Path, Who};

const MATCHES: usize = 200;
const PATIENCE: Duration = Duration::from_secs(3);
/// Of a long line, so many bytes are shown before the match, of it, and after it.
const SHOWN: [usize; 3] = [120, 200, 200];

#[derive(Deserialize)]
pub struct Sought {
    text: String,
    path: Path,
    name: Option<String>,
    regex: bool,
    word: bool,
    case: bool,
    /// The last page's token and cursor.
    next: Option<(String, String)>,
}

pub async fn search(Aimed(mut client): Aimed, Json(sought): Json<Sought>) -> Answer {
    let searching = Searching {
        pattern: Some(sought.text),
        fixed: !sought.regex,
        word: sought.word,
        ignore_case: !sought.case,
        paths: vec![sought.path.decode()],
        globs: sought.name.map_or(Vec::new(), |name| by_name(&name, Vec::new()).globs),
        ..Searching::default()
    };
    let mut from = SearchCursor::default();
    match sought.next {
        Some((token, cursor)) => (client, from) = (client.at(token.parse()?), cursor.parse()?),
        None if !client.is_exact() => drop(client.latest().await?),
        None => {}
    }
    let found = client.search(&searching, from, MATCHES, PATIENCE).await?;
    let matches = found.matches().map(|(path, hit, credit)| {
        json!({"path": Path::of(path), "line": hit.line + 1, "parts": parts(hit), "who": Who::from(&credit)})
    });
    let skipped = found.skipped.iter().map(|(path, why)| (Path::of(path), why.words()));
    let next = found.next.as_ref().map(|next| (found.token.to_string(), next.to_string()));
    Ok(Json(json!({"matches": Vec::from_iter(matches), "skipped": Vec::from_iter(skipped), "next": next})))
}

/// What is before the match, the match, and what is after it.
fn parts(Hit { text, at, .. }: &Hit) -> [String; 3] {
    let (text, start, end) = (text.trim_ascii_end(), at.start as usize, at.end as usize);
    let [start, end] = [start, end].map(|at| at.min(text.len()));
    let [before, matched, after] = [&text[..start], &text[start..end], &text[end..]].map(wire::text);
    let head = |text: &str, most| match text.split_at(text.floor_char_boundary(most)) {
        (head, "") => head.to_owned(),
        (head, _) => format!("{head}…"),
    };
    let before = match before.floor_char_boundary(before.len().saturating_sub(SHOWN[0])) {
        0 => before.trim_start().to_owned(),
        start => format!("…{}", &before[start..]),
    };
    [before, head(&matched, SHOWN[1]), head(&after, SHOWN[2])]
}
