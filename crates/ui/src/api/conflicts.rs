//! The open conflicts in outline, and one with its sides.

use axum::Json;
use ogv_client::{Client, reply};
use ogv_core::api::{Call, Target};
use ogv_core::{Conflict, ConflictId, ConflictKind, Contender, FileView, Lines, Proposal, Result};
use ogv_core::{Token, Wanted, WantedConflicts, fail, split_lines};
use ogv_edit::{Decision, Draft};
use serde::Deserialize;
use serde_json::json;

use super::Aimed;
use super::diff::Diff;
use crate::wire::{self, Answer, Path, Who};

const FILES: u32 = 100;
const CONFLICTS_IN_FILE: usize = 20;
const NAMED: usize = 2;
const CONTENDERS: usize = 12;
const CONTEXT: usize = 3;

#[derive(Deserialize)]
pub struct Scope {
    #[serde(default)]
    path: Path,
    after: Option<String>,
}

pub async fn conflicts(Aimed(client): Aimed, Json(Scope { path, after }): Json<Scope>) -> Answer {
    let after = after.as_deref().map(wire::file_id).transpose()?;
    let call = Call::Conflicts { scope: path.decode(), author: None, after, limit: FILES };
    let page = reply!(client.call(call).await?.reply, Conflicts);
    let grants = page.items.iter().flat_map(|file| &file.view.sources).map(|source| source.author);
    let authors = client.authors(Vec::from_iter(grants)).await?;
    let files = page.items.iter().map(|file| {
        let conflicts = file.view.conflicts.iter().take(CONFLICTS_IN_FILE).map(|conflict| {
            let named = conflict.contenders.iter().take(NAMED);
            let who = Vec::from_iter(named.map(|each| Who::of(file.view.source(each.source), &authors)));
            json!({"id": conflict.id, "contenders": conflict.contenders.len(), "who": who})
        });
        json!({
            "file": file.view.file.to_string(), "path": Path::of(&file.path),
            "open": file.view.open_conflicts, "conflicts": Vec::from_iter(conflicts),
        })
    });
    let next = page.items.last().filter(|_| page.more).map(|last| last.view.file.to_string());
    Ok(Json(json!({"files": Vec::from_iter(files), "next": next})))
}

/// A conflict as it stood at one cut, with all that a decision on it needs.
pub struct Seen {
    pub view: FileView,
    others: Vec<FileView>,
    conflict: Conflict,
    token: Token,
}

impl Seen {
    pub async fn read(client: &Client, file: &str, id: ConflictId) -> Result<Self> {
        let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
        let (view, token) = client.read_with_token(Target::File(wire::file_id(file)?), wanted).await?;
        let conflict = open_conflict(&view, id)?.clone();
        let others = client.at(token.clone()).other_files(&view, id).await?;
        Ok(Self { view, others, conflict, token })
    }

    pub fn draft(&self, decision: &Decision) -> Result<Draft> {
        let mut draft = Draft::new();
        draft.decide(&self.view, &self.others, self.conflict.id, decision).map(|()| draft)
    }

    /// What a contender does, where its lines do not say.
    fn words(&self, contender: &Contender) -> Option<String> {
        let dropped = contender.settles.iter().map(|(source, _)| self.view.source(*source).edit.op.short());
        Some(match &contender.proposal {
            Proposal::Hunks(sides) if sides.is_empty() => "Changes the file".into(),
            Proposal::Hunks(_) => return None,
            Proposal::Name(Some(entry)) => format!("Names it {} ({:?})", entry.path, entry.mode),
            Proposal::Name(None) => "Deletes the file".into(),
            Proposal::Drop => format!("A decision to drop {}", Vec::from_iter(dropped).join(", ")),
            Proposal::Malformed => "Malformed, so it can only be dropped".into(),
            Proposal::Omitted => "Too large to show beside the others; open its operation".into(),
        })
    }

    fn diff(&self, contender: &Contender, tree: &[&[u8]]) -> Diff {
        let mut diff = Diff::default();
        match (&contender.proposal, self.conflict.kind) {
            (Proposal::Hunks(sides), _) if !sides.is_empty() => {
                let context = |diff: &mut Diff, numbers: std::ops::Range<usize>| {
                    for number in numbers.take_while(|&number| number < tree.len()) {
                        diff.push(' ', Some(number + 1), tree[number]);
                    }
                };
                let mut done = 0;
                for (index, side) in sides.iter().enumerate() {
                    let (start, end) = (side.at.start as usize, side.at.end as usize);
                    if start > done + CONTEXT {
                        diff.push('@', None, b"");
                    }
                    context(&mut diff, start.saturating_sub(CONTEXT).max(done)..start);
                    diff.compare(&side.base, &side.lines);
                    done = (end + CONTEXT)
                        .min(sides.get(index + 1).map_or(usize::MAX, |it| it.at.start as usize));
                    context(&mut diff, end..done);
                }
            }
            (Proposal::Name(None), _) | (_, ConflictKind::Contended(_)) => {}
            // What is at stake is a whole file.
            _ => {
                let view = self.others.iter().find(|it| it.file == contender.file).unwrap_or(&self.view);
                diff.compare(&Lines::default(), &view.lines);
            }
        }
        diff
    }
}

pub fn open_conflict(view: &FileView, id: ConflictId) -> Result<&Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => {
            fail!(NotFound, "this conflict is no longer open; the file's history shows how it was decided")
        }
    }
}

#[derive(Deserialize)]
pub struct One {
    file: String,
    id: ConflictId,
    /// Later pages of contenders are read at the first one's cut.
    token: Option<String>,
    #[serde(default)]
    skip: usize,
}

pub async fn conflict(Aimed(client): Aimed, Json(One { file, id, token, skip }): Json<One>) -> Answer {
    let client = &client;
    let seen = Seen::read(&wire::aimed(client, token.as_deref())?, &file, id).await?;
    let (view, conflict) = (&seen.view, &seen.conflict);
    let mut shown = Vec::from_iter(&conflict.contenders);
    shown.sort_by_key(|each| (!each.in_tree, view.source(each.source).stamp));
    let shown = Vec::from_iter(shown.into_iter().skip(skip).take(CONTENDERS));
    let ops = Vec::from_iter(shown.iter().map(|each| view.source(each.source).edit.op));
    let (authors, ops) = futures::try_join!(client.authors_of(view), client.operations(&ops))?;
    let is_text = wire::opaque(&view.lines).is_none();
    let tree = Vec::from_iter(split_lines(&view.lines.text).filter(|_| is_text));
    let contenders = shown.iter().zip(&ops).map(|(each, (signed, _))| {
        let source = view.source(each.source);
        json!({
            "edit": source.edit.to_string(), "op": signed.id, "who": Who::of(source, &authors),
            "stamp": source.stamp, "message": wire::line(signed.op.message.as_bytes()), "labels": signed.op.labels,
            "in_tree": each.in_tree, "words": seen.words(each), "diff": seen.diff(each, &tree),
            "can_keep": !matches!(each.proposal, Proposal::Malformed | Proposal::Omitted),
        })
    });
    Ok(Json(json!({
        "token": seen.token.to_string(), "path": Path::of(&view.last_entry.path), "over": conflict.kind.dispute(),
        "total": conflict.contenders.len(), "contenders": Vec::from_iter(contenders),
        "cannot_keep_all": seen.draft(&Decision::All).err().map(|error| error.message),
    })))
}
