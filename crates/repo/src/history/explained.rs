//! One operation, explained: who made it and why, its lines, and what became of each edit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{Body, Edit, EditId, Fate, FileId, FileView, OpId, Position, RepoPath, Result, Signed};
use ogv_core::{Mode, Token, Wanted, split_lines};

use crate::reader::is_shown_as_text;
use crate::report::{CONTEXT, Credit};
use crate::{Seen, Snapshot, TracedHunk, Tracer};

/// Files that are in memory at once, to place hunks in them.
const BATCH: usize = 64;
/// The parts of a large change that are fetched at once.
const PARTS: usize = 8;

/// How much of an operation to tell.
#[derive(Clone, Debug)]
pub struct Telling {
    /// Whether to fetch each edit's hunks.
    pub with_lines: bool,
    /// This file's edits come before the others.
    pub first: Option<FileId>,
    /// Counted in that order.
    pub edits: Range<usize>,
}

/// An operation as `ogv show` prints it, from [`Snapshot::tell`].
#[derive(Clone, Debug)]
pub struct Told {
    /// Its id, author and time.
    pub credit: Credit,
    /// Its author's message.
    pub message: String,
    /// Such as the model and the run.
    pub labels: BTreeMap<String, String>,
    /// The operations that it builds on.
    pub parents: Vec<OpId>,
    /// What it does, if it changes no file.
    pub purpose: Option<String>,
    /// The large change that it is a part of.
    pub part_of: Option<OpId>,
    /// How many edits it has, with those of its parts.
    pub total: usize,
    /// Those that were asked for.
    pub edits: Vec<ToldEdit>,
}

/// What an operation does to one file.
#[derive(Clone, Debug)]
pub struct ToldEdit {
    /// The file's id.
    pub file: FileId,
    /// The file's path now, or the last that it had.
    pub path: RepoPath,
    /// Such as "new file" or "changed".
    pub what: String,
    /// What has become of the edit, if that is known.
    pub fate: Option<Fate>,
    /// Empty unless lines were asked for.
    pub hunks: Vec<TracedHunk>,
}

impl ToldEdit {
    /// Such as "applied", for a person to read.
    pub fn fate_in_words(&self) -> Option<String> {
        Some(match self.fate? {
            Fate::Applied => "applied".into(),
            Fate::Open(conflict) => format!("held in conflict {}", conflict.short()),
            Fate::Settled(by) => format!("settled by {}", by.op.short()),
            Fate::Quiet(by) => format!("repeats or was overruled by {}", by.op.short()),
            Fate::Pending(_) => "still landing".into(),
            Fate::Withdrawn => "withdrawn".into(),
        })
    }
}

impl Telling {
    /// Every edit.
    pub fn whole(with_lines: bool) -> Self {
        Self { with_lines, first: None, edits: 0..usize::MAX }
    }
}

impl Snapshot {
    /// The operation whose id starts with `prefix`.
    #[ogv_core::boxed]
    pub async fn tell(&self, prefix: &str, telling: Telling) -> Result<Told> {
        let (signed, receipt) = self.operations(&[self.find(prefix).await?]).await?.remove(0);
        let listed = listed_by(&signed);
        let mut parts = BTreeMap::new();
        for some in Vec::from_iter(BTreeSet::from_iter(listed.iter().map(|(op, _)| *op))).chunks(PARTS) {
            for (part, _) in self.operations(some).await? {
                let keep = if telling.with_lines { Edit::clone } else { Edit::without_text };
                parts.insert(part.id, Vec::from_iter(part.op.edits().iter().map(keep)));
            }
        }
        let of_parts = listed
            .iter()
            .flat_map(|(op, places)| numbered(*op, &parts[op]).filter(|(id, _)| places.contains(&id.index)));
        let mut all = Vec::from_iter(of_parts.chain(numbered(signed.id, signed.op.edits())));
        all.retain(|(_, edit)| !edit.entry().is_some_and(|entry| entry.is_note()));
        all.sort_by_key(|(id, edit)| Some(edit.file(*id)) != telling.first);
        let mut total = all.len();
        let (mut tracer, mut edits) = (Tracer::new(self), Vec::new());
        for batch in all[telling.edits.start.min(total)..telling.edits.end.min(total)].chunks(BATCH) {
            let (mut told, notes) = self.on_main().fates(batch).await?;
            if telling.with_lines {
                for (told, (_, edit)) in told.iter_mut().zip(batch) {
                    told.hunks = tracer.hunks(edit).await?;
                }
                self.on_main().place(batch, &mut told, receipt.position).await?;
            }
            told.retain(|it| !notes.contains(&it.file));
            total -= batch.len() - told.len();
            edits.extend(told);
        }
        if signed.op.work().is_some() {
            (edits, total) = Box::pin(self.tell_work(&signed, receipt.position, &telling)).await?;
        }
        let (id, op) = (signed.id, &signed.op);
        let grant = if matches!(op.body, Body::Genesis { .. }) { id } else { op.author };
        Ok(Told {
            credit: Credit::new(id, self.authors([grant]).await?.get(grant), op.vouched.as_deref(), op.stamp),
            message: op.message.clone(),
            labels: op.labels.clone(),
            parents: op.parents.clone(),
            purpose: op.purpose(),
            part_of: Some(self.whole_of(id).await?).filter(|whole| *whole != id),
            total,
            edits,
        })
    }

    /// The text of the file that a contender for a path would put there, unless that is large or binary.
    #[ogv_core::boxed]
    pub async fn contenders_file(&self, seen: &Seen, edit: EditId) -> Result<Option<Bytes>> {
        let signed = self.operation(edit.op).await?;
        let Some(made) = signed.op.edits().get(edit.index as usize) else { return Ok(None) };
        let view = self.at(seen.token.clone()).read(Target::File(made.file(edit)), Wanted::default()).await?;
        Ok(is_shown_as_text(&view).then_some(view.lines.text))
    }

    /// Also gives those of their files that are notes, which a delete does not say.
    async fn fates(&self, edits: &[(EditId, &Edit)]) -> Result<(Vec<ToldEdit>, Vec<FileId>)> {
        let read = |(id, edit): &(EditId, &Edit)| {
            (
                Target::File(edit.file(*id)),
                Wanted { lines: Some(0..0), fates: vec![id.op], ..Wanted::default() },
            )
        };
        // A part that was never published may create a file that no view has.
        let views = Vec::from_iter(
            self.read_each(edits.iter().map(read).collect()).await?.into_iter().map(Result::ok),
        );
        let notes = views.iter().flatten().filter(|it| it.last_entry.is_note()).map(|it| it.file).collect();
        let tell = |(&(id, edit), view): (&(EditId, &Edit), Option<FileView>)| {
            let entry = view.as_ref().map(|view| &view.last_entry).or(edit.entry());
            let fate = view.iter().flat_map(|view| &view.fates).find(|each| each.0 == id).map(|each| each.1);
            let is_created = view.is_some() && matches!(edit, Edit::Create { .. });
            ToldEdit {
                file: edit.file(id),
                path: entry.map(|entry| entry.path.clone()).unwrap_or_default(),
                what: what(edit),
                fate: fate.or(is_created.then_some(Fate::Applied)),
                hunks: Vec::new(),
            }
        };
        Ok((edits.iter().zip(views).map(tell).collect(), notes))
    }

    /// Finds each hunk in its file as that was just after the operation, or else as it is now.
    async fn place(
        &self,
        edits: &[(EditId, &Edit)],
        told: &mut [ToldEdit],
        saved_at: Position,
    ) -> Result<()> {
        let then = self.at(Token { cluster: self.token().cluster, packs: [saved_at].into_iter().collect() });
        for client in [&then, self] {
            let is_open = |(told, (_, edit)): &(&mut ToldEdit, &(EditId, &Edit))| {
                let is_placed = told.hunks.iter().all(|hunk| hunk.line.is_some() || hunk.is_binary());
                matches!(edit, Edit::Content { .. }) && told.fate == Some(Fate::Applied) && !is_placed
            };
            let open = Vec::from_iter(told.iter_mut().zip(edits).filter(is_open));
            let reads = open.iter().map(|(told, _)| (Target::File(told.file), Wanted::default())).collect();
            for ((told, (id, _)), view) in open.into_iter().zip(client.read_each(reads).await?) {
                view.iter().for_each(|view| place_in(view, *id, &mut told.hunks));
            }
        }
        Ok(())
    }
}

/// A hunk makes one more gap than lines, and an edit numbers its gaps in order. A hunk whose gaps all stand
/// together is as it was made.
fn place_in(view: &FileView, edit: EditId, hunks: &mut [TracedHunk]) {
    let (mut places, mut line) = (BTreeMap::new(), 0);
    for run in &view.gaps {
        if view.source(run.edit).edit == edit {
            places.extend((run.start..run.start + run.count).zip(line..));
        }
        line += run.count as usize;
    }
    let (lines, mut gap) = (Vec::from_iter(split_lines(&view.lines.text)), 0);
    let starts = Vec::from_iter(hunks.iter().map(|hunk| {
        let (first, count) = (gap, hunk.added.len());
        gap += count as u32 + 1;
        places.get(&first).copied().filter(|start| places.get(&(gap - 1)) == Some(&(start + count)))
    }));
    let copied = |range: Range<usize>| {
        Vec::from_iter(lines.get(range).into_iter().flatten().map(|it| Bytes::copy_from_slice(it)))
    };
    let mut shown = 0;
    for (index, hunk) in hunks.iter_mut().enumerate() {
        let Some(start) = starts[index].filter(|_| hunk.line.is_none()) else { continue };
        let (end, next) = (start + hunk.added.len(), starts.get(index + 1).copied().flatten());
        hunk.above = copied(start.saturating_sub(CONTEXT as usize).max(shown)..start);
        shown = (end + CONTEXT as usize).min(next.unwrap_or(lines.len()));
        (hunk.line, hunk.below) = (Some(start as u32), copied(end..shown));
    }
}

/// The other operations whose edits belong to this change, each with which of its edits.
fn listed_by(signed: &Signed) -> Vec<(OpId, Range<u32>)> {
    match &signed.op.body {
        Body::Publish(parts) => parts.iter().map(|&part| (part, 0..u32::MAX)).collect(),
        Body::Claim(claim) => claim.lists.iter().map(|it| (it.op, it.start..it.start + it.count)).collect(),
        _ => Vec::new(),
    }
}

fn numbered(op: OpId, edits: &[Edit]) -> impl Iterator<Item = (EditId, &Edit)> {
    (0..).zip(edits).map(move |(index, edit)| (EditId { op, index }, edit))
}

pub(crate) fn what(edit: &Edit) -> String {
    let mode = |mode| match mode {
        Mode::File => "file",
        Mode::Executable => "executable",
        Mode::Symlink => "symlink",
        Mode::Note => "note",
    };
    let (verb, settles) = match edit {
        Edit::Create { entry, .. } => return format!("new {}", mode(entry.mode)),
        Edit::Content { hunks, settles, .. } => ((!hunks.is_empty()).then(|| "changed".into()), settles),
        Edit::Name { change, settles, .. } => {
            let named = |entry: &ogv_core::Entry| format!("named {} ({})", entry.path, mode(entry.mode));
            (change.as_ref().map(|change| change.entry.as_ref().map_or("deleted".into(), named)), settles)
        }
    };
    let settled = Vec::from_iter(BTreeSet::from_iter(settles.iter().map(|edit| edit.op.short()))).join(", ");
    match verb {
        Some(verb) if settles.is_empty() => verb,
        Some(verb) => format!("{verb}, taking in {settled}"),
        None if settles.is_empty() && matches!(edit, Edit::Content { .. }) => "keeps its lines".into(),
        None if settles.is_empty() => "keeps its name".into(),
        None => format!("drops {settled}"),
    }
}
