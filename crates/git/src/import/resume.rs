//! What an interrupted import has left: the side commits of a merge without that merge, or a visit to a tag without the return.
//!
//! The side commits are undone, so that the stretch can be made afresh. But people may have worked on a file since, or taken its old path. That
//! one stays as it is, and what Git does to it is measured from [what is left there](super::remains). For a visit, see [`returns`](super::returns).

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::{OpKind, Summary, Target};
use ogv_core::{Code, Entry, FileId, FileView, OpId, RepoPath, Result, Wanted, WantedConflicts};
use ogv_edit::{About, Draft};

use super::importer::Importer;
use super::outbox::Outbox;
use super::past::Past;
use super::remains::Remains;
use super::touched::path_of;
use crate::record::{self, Progress, Record};
use crate::remote;
use crate::source::Change;

pub(super) const TAKE_BACK: &str = "Take back the part of a merge that an interrupted import left";

/// Files that stay, by the last commit that each has, and with what that calls them.
type Staying = BTreeMap<ObjectId, BTreeMap<FileId, (RepoPath, Remains)>>;

#[derive(Default)]
pub(super) struct LeftOver {
    pub of_sides: Staying,
    pub of_visits: BTreeMap<FileId, Remains>,
}

/// A file that side commits have changed.
struct Left<'a> {
    view: FileView,
    /// The last of them.
    last: &'a Record,
    remains: Remains,
    /// Where undoing them would put it, if they have changed its name.
    old_path: Option<RepoPath>,
}

/// Takes out the files that cannot go back, as one that stays in the tree is in the way. `None` if there are none.
fn blocked<'a>(files: &mut Vec<Left<'a>>, tree: &[(FileId, Entry)]) -> Option<Vec<Left<'a>>> {
    let undone = BTreeSet::from_iter(files.iter().map(|it| it.view.file));
    let staying = tree.iter().filter(|(file, _)| !undone.contains(file)).map(|(_, entry)| &entry.path);
    let (paths, directories) =
        (BTreeSet::from_iter(staying.clone()), BTreeSet::from_iter(staying.flat_map(RepoPath::directories)));
    let is_taken = |path: &RepoPath| {
        directories.contains(path) || path.directories().chain([path.clone()]).any(|it| paths.contains(&it))
    };
    Some(Vec::from_iter(files.extract_if(.., |it| it.old_path.as_ref().is_some_and(is_taken))))
        .filter(|it| !it.is_empty())
}

/// The undo is recorded as part of the stretch, and is undone with it if the next attempt is cut short too.
pub(super) async fn take_back(
    client: &Client,
    outbox: &mut Outbox,
    Progress { last: home, unfinished }: &Progress,
    name: &str,
) -> Result<LeftOver> {
    let (records, files) = extent(client, unfinished).await?;
    let undone: ogv_edit::Undone = records.keys().map(|&op| (op, op)).collect();
    let (client, mut draft, mut left_over) = (client.snapshot().await?, Draft::new(), LeftOver::default());
    let (mut untouched, mut touched) = (Vec::new(), Vec::new());
    for file in files {
        let wanted = Wanted {
            conflicts: WantedConflicts::Undoing(records.keys().copied().collect()),
            ..Wanted::default()
        };
        let view = match client.read(Target::File(file), wanted).await {
            // It only holds lines that are in no tree.
            Err(error) if error.code == Code::NotFound => continue,
            view => view?,
        };
        // Newest first. An earlier attempt that was taken back has left nothing.
        let history = remote::history(&client, file).await?;
        let own = history.iter().filter_map(|op| records.get(&op.id));
        let own = Vec::from_iter(own.take_while(|record| record.summary.message != TAKE_BACK));
        let Some((&last, first)) = own.first().zip(own.last()) else { continue };
        // A new file that is no part of a visited tree is Git's held side of a clash, which will be made again.
        let is_visited = last.is_visit() && (first.has_tree() || first.summary.id != file.0.op);
        let home = home.as_ref().filter(|_| is_visited);
        let (before, _) = client.at(home.unwrap_or(first).token(&client)).cut().await?;
        let is_untouched =
            history.iter().all(|op| records.contains_key(&op.id) || before.contains(op.position));
        let own_ops = BTreeSet::from_iter(own.iter().map(|it| it.summary.id));
        let pack = |op: &Summary| {
            records.get(&op.id).filter(|it| own_ops.contains(&it.summary.id)).map(|it| it.summary.position)
        };
        let packs = Vec::from_iter(history.iter().rev().map(pack));
        let runs = packs.split(Option::is_none).filter_map(|run| Some([(*run.first()?)?, (*run.last()?)?]));
        let held = record::held_blobs(&last.summary.labels).map(|[_, to]| to);
        let remains = Remains { commit: last.commit, runs: runs.collect(), held, is_untouched };
        if is_visited {
            left_over.of_visits.insert(file, remains);
            continue;
        }
        // A held edit may have replaced an earlier one, and only a decision ends a held change.
        if held.is_some() || own.iter().any(|it| it.summary.is_claimed || it.summary.kind == OpKind::Decision)
        {
            touched.push(Left { view, last, remains, old_path: None });
            continue;
        }
        let mut undo = Draft::new();
        undo.undo(&view, &undone, &Default::default())?;
        let old_path = undo.edits().find_map(|edit| Some(edit.entry()?.path.clone()));
        if is_untouched { &mut untouched } else { &mut touched }.push(Left { view, last, remains, old_path });
    }
    if untouched.iter().any(|it| it.old_path.is_some()) {
        let tree = remote::tree(&client).await?;
        while let Some(blocked) = blocked(&mut untouched, &tree) {
            touched.extend(blocked);
        }
    }
    for Left { view, remains, .. } in &untouched {
        draft.undo(view, &undone, &Default::default())?;
        // An undo makes a plain file of a link whose target has several lines.
        let past = Past::new(&client, view.file, None);
        if let Some(entry) =
            past.view_at(past.cut_before(remains.runs[0][0]).await?).await?.and_then(|it| it.entry)
        {
            draft.restore(view, entry)?;
        }
    }
    for Left { view, last, remains, .. } in touched {
        let path = remote::view(&client.at(last.token(&client)), view.file).await?.last_entry.path;
        left_over.of_sides.entry(last.commit).or_default().insert(view.file, (path, remains));
    }
    if let (Some(first), false) = (unfinished.first(), draft.is_empty()) {
        let about = About {
            stamp: first.summary.stamp,
            message: TAKE_BACK.into(),
            labels: first.labels_of_a_part(),
            vouched: Some(name.into()),
            ..client.about("")
        };
        let sealed = outbox.seal(draft, &about, Draft::seal_unstaged)?;
        outbox.follow(sealed).await?;
        outbox.drain().await?;
    }
    Ok(left_over)
}

/// The files in which an import has since undone these operations, which were unfinished at an earlier cut. It does so
/// to make a merge afresh, and to return from a tagged commit.
pub(super) async fn taken_back(client: &Client, unfinished: &[Record]) -> Result<BTreeSet<FileId>> {
    let (ops, files) = extent(client, unfinished).await?;
    let mut found = BTreeSet::new();
    for file in files {
        let later =
            remote::history(client, file).await?.into_iter().take_while(|op| !ops.contains_key(&op.id));
        let is_undone =
            later.filter_map(Record::of).any(|it| it.is_visit() || it.summary.message == TAKE_BACK);
        found.extend(is_undone.then_some(file));
    }
    Ok(found)
}

/// The operations that these records stand for, and their files. One that publishes parts has no edit of its own.
async fn extent<'a>(
    client: &Client,
    records: &'a [Record],
) -> Result<(BTreeMap<OpId, &'a Record>, BTreeSet<FileId>)> {
    let (mut ops, mut files) = (BTreeMap::new(), BTreeSet::new());
    for record @ Record { summary, .. } in records {
        ops.insert(summary.id, record);
        files.extend(summary.files.iter().map(|(file, _)| *file));
        if summary.kind == OpKind::Publish {
            let (parts, changed) = client.extent_of(summary.id).await?;
            ops.extend(parts.into_iter().map(|part| (part, record)));
            files.extend(changed);
        }
    }
    Ok((ops, files))
}

impl Importer<'_> {
    /// Brings the files that stay into the stretch.
    pub(super) async fn take_over(&mut self, left_over: Staying) -> Result<()> {
        for (commit, files) in left_over.into_iter().filter(|(commit, _)| self.git.has(*commit)) {
            let base = self.last.map(|last| self.git.merge_base(last, commit)).transpose()?.flatten();
            let changes = self.git.changes(self.git.tree(base)?, self.git.tree(Some(commit))?)?.files;
            let (changes, mut found) = (self.git.with_moves(changes)?, BTreeMap::new());
            let by_path = BTreeMap::from_iter(files.iter().map(|(file, (path, _))| (path, *file)));
            self.find_owners(&changes).await?;
            for Change { before, after } in changes {
                let owner = match &before {
                    Some(old) => self.owner(&old.entry.path).await?.filter(|file| files.contains_key(file)),
                    None => None,
                };
                if let Some(file) = owner.or_else(|| by_path.get(&after.as_ref()?.entry.path).copied()) {
                    found.insert(file, after.as_ref().map(path_of));
                }
            }
            self.touch(files.keys().copied().collect()).await?;
            for (&id, (_, remains)) in &files {
                if self.measure_from(id, remains).await? {
                    let file = self.stretch.files.get_mut(&id).expect("it was touched");
                    let left = file.exported.last().and_then(|it| it.version.as_ref());
                    file.path = found.remove(&id).unwrap_or(left.map(path_of));
                    self.stretch.named.extend(file.path.clone().map(|path| (path, id)));
                }
            }
        }
        Ok(())
    }

    /// Whether a side commit may put a new file at this path, or else the `moved` one.
    pub(super) fn is_free(&self, path: &RepoPath, moved: Option<FileId>) -> bool {
        let named = self.stretch.named.get(path).and_then(|file| self.stretch.files.get(file));
        self.files.is_free_for(path, moved) && !named.is_some_and(|file| file.is_left_over())
    }
}
