//! Reads what became of a change.

use std::collections::{BTreeMap, BTreeSet};

use futures::{TryStreamExt, future};
use ogv_core::api::Target;
use ogv_core::{Body, EditId, FileId, FileView, OpId, RepoPath, Result, Signed, Wanted, WantedConflicts};
use ogv_core::{Fate, split_lines};
use ogv_edit::{Account, Left, Loss, Sealed};

use crate::plan::Notes;
use crate::report::{Credit, Reporter};
use crate::{Client, Landed, Lost, Outcome, Seen};

/// The files of a change that are each read back. Of a larger one, only those with conflicts are.
const READ_BACK_FILES: usize = 64;

/// The operations that edit each file of a change.
type Edited = BTreeMap<FileId, BTreeSet<OpId>>;

/// The file of each of an operation's edits.
pub(crate) fn files_of(signed: &Signed) -> impl Iterator<Item = FileId> {
    (0..).zip(signed.op.edits()).map(|(index, edit)| edit.file(EditId { op: signed.id, index }))
}

fn edited_by<'a>(operations: impl IntoIterator<Item = &'a Signed>) -> Edited {
    let mut files = Edited::new();
    for signed in operations {
        files_of(signed).for_each(|file| _ = files.entry(file).or_default().insert(signed.id));
    }
    files
}

impl Client {
    /// What has become of a saved change by now.
    pub async fn outcome(&self, op: OpId) -> Result<Landed> {
        let (author, files) = self.edited(op).await?;
        self.live().outcome_in(op, author, files, &Notes::default()).await
    }

    /// Waits until no open conflict names a saved change, and gives its outcome then.
    pub async fn wait_for(&self, op: OpId) -> Result<Landed> {
        let (author, files) = self.edited(op).await?;
        loop {
            let since = self.live().token();
            let landed = self.live().outcome_in(op, author, files.clone(), &Notes::default()).await?;
            if landed.conflicts.is_empty() {
                return Ok(landed);
            }
            futures::join!(self.wait_past(since), tokio::time::sleep(crate::watch::PACE)).0?;
        }
    }

    /// As [`Client::wait_for`].
    pub async fn decided(&self, sealed: &Sealed) -> Result<Landed> {
        self.wait_for(sealed.op).await
    }

    /// A change's author and its files.
    async fn edited(&self, op: OpId) -> Result<(OpId, Edited)> {
        let signed = self.live().operation(op).await?;
        let parts = if let Body::Publish(parts) = &signed.op.body { &parts[..] } else { &[] };
        let parts = self.live().operations(parts).await?;
        Ok((signed.op.author, edited_by(parts.iter().map(|(part, _)| part).chain([&signed]))))
    }

    pub(crate) async fn read_back(&self, sealed: &Sealed, notes: &Notes) -> Result<Landed> {
        let mut files = edited_by(sealed.operations());
        for part in &notes.staged {
            part.files.iter().for_each(|&file| _ = files.entry(file).or_default().insert(part.op));
        }
        self.outcome_in(sealed.op, self.signer().author, files, notes).await
    }

    async fn outcome_in(&self, op: OpId, author: OpId, mut files: Edited, notes: &Notes) -> Result<Landed> {
        let own = BTreeSet::from_iter(files.values().flatten().copied());
        let swept = BTreeSet::from_iter(notes.sweeps.iter().map(|(file, _)| *file));
        if files.len() > READ_BACK_FILES {
            let mine = self.conflicted(RepoPath::default(), Some(author));
            let mine: BTreeSet<FileId> =
                mine.and_then(|each| future::ok(each.view.file)).try_collect().await?;
            files.retain(|file, _| mine.contains(file) || swept.contains(file));
        }
        let reads = files.into_iter().map(|(file, ops)| {
            let (fates, has_lines) = (Vec::from_iter(ops), notes.reads_lines || swept.contains(&file));
            let conflicts = WantedConflicts::Naming(fates.clone());
            (Target::File(file), Wanted { lines: (!has_lines).then_some(0..0), conflicts, fates })
        });
        let views = self.read_all(reads.collect()).await?;
        let mut landed = self.accounted(&notes.account).await?;
        (landed.op, landed.saved) = (op, true);
        for view in views {
            let names_it = |conflict: &&ogv_core::Conflict| {
                view.fates.iter().any(|(_, fate)| *fate == Fate::Open(conflict.id))
                    || conflict.contenders.iter().any(|each| own.contains(&view.source(each.source).edit.op))
            };
            for conflict in view.conflicts.iter().filter(names_it) {
                let grants =
                    Vec::from_iter(conflict.contenders.iter().map(|each| view.source(each.source).author));
                let (authors, seen) =
                    (self.authors(grants).await?, Seen::outline(conflict.id, self.token(), view.file));
                landed.met.push(Reporter::outlines(&view, &authors).conflict(conflict, seen));
            }
            let outcome = Outcome::of(view);
            for (_, old) in
                notes.sweeps.iter().filter(|(file, _)| *file == outcome.view.file && !outcome.is_held())
            {
                landed.left.extend(missed(&outcome.view, old, &own));
            }
            landed.held |= outcome.is_held();
            landed.files.push(outcome);
        }
        landed.conflicts = Vec::from_iter(BTreeSet::from_iter(landed.met.iter().map(|each| each.id)));
        Ok(landed)
    }

    /// A result that has only what a draft does to others' work.
    pub(crate) async fn accounted(&self, account: &Account) -> Result<Landed> {
        let losses = account.removed.iter().chain(&account.dropped);
        let authors = self.authors(Vec::from_iter(losses.map(|loss| loss.source.author))).await?;
        let lost = |loss: &Loss| Lost {
            path: loss.path.clone(),
            credit: Credit::of(&loss.source, &authors),
            lines: loss.lines,
        };
        Ok(Landed {
            token: self.token(),
            removed: account.removed.iter().map(lost).collect(),
            dropped: account.dropped.iter().map(lost).collect(),
            left: account.left.clone(),
            read_back: true,
            ..Landed::default()
        })
    }
}

/// The places where others have written `old`, which was to be replaced everywhere.
fn missed(view: &FileView, old: &[u8], own: &BTreeSet<OpId>) -> Vec<Left> {
    let writers = Vec::from_iter(view.authors(&view.lines));
    let (mut lines, mut end, mut number) = (split_lines(&view.lines.text), 0, 0);
    let mut line_of = |at: usize| {
        while end <= at {
            (end, number) = (end + lines.next().map_or(usize::MAX / 2, <[u8]>::len), number + 1);
        }
        number - 1
    };
    let found =
        memchr::memmem::find_iter(&view.lines.text, old).map(|at| line_of(at)..=line_of(at + old.len() - 1));
    let theirs = found.filter(|lines| writers[lines.clone()].iter().all(|by| !own.contains(&by.edit.op)));
    let left = theirs.map(|lines| Left {
        path: view.last_entry.path.clone(),
        line: Some(*lines.start() as u32),
        reason: format!("line {} has the text too, and landed after the file was read", lines.start() + 1),
    });
    left.collect()
}
