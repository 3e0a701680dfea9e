//! What an interrupted import has left: the side commits of a merge, without that merge.
//!
//! They are undone, so that the stretch can be made afresh. But people may have worked on a file since, or taken its old path. That one stays
//! as it is, and what Git does to it is measured from the side commit that it has.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, Entry, FileId, FileView, RepoPath, Result, Wanted, WantedConflicts};
use ogv_edit::{About, Draft};

use super::importer::Importer;
use super::outbox::Outbox;
use super::touched::{Exported, path_of};
use crate::record::{self, Record};
use crate::remote;
use crate::source::Change;

pub(super) const TAKE_BACK: &str = "Take back the part of a merge that an interrupted import left";

/// The files that stay, by the last side commit that each has, and with the path that this gave it.
pub(super) type LeftOver = BTreeMap<ObjectId, BTreeMap<FileId, RepoPath>>;

/// A file that side commits have changed.
struct Left<'a> {
    view: FileView,
    /// The last of them.
    last: &'a Record,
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
    unfinished: &[Record],
    name: &str,
) -> Result<LeftOver> {
    let records = BTreeMap::from_iter(unfinished.iter().map(|record| (record.summary.id, record)));
    let undone: ogv_edit::Undone = records.keys().map(|&op| (op, op)).collect();
    let (client, mut draft, mut left_over) = (client.snapshot().await?, Draft::new(), LeftOver::new());
    let (mut untouched, mut touched) = (Vec::new(), Vec::new());
    for file in files_of(unfinished) {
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
        let Some((last, first)) = own.first().zip(own.last()) else { continue };
        let (before, _) = client.at(first.token(&client)).cut().await?;
        let is_untouched =
            history.iter().all(|op| records.contains_key(&op.id) || before.contains(op.position));
        // A held edit has all of its commit's change, and may have replaced an earlier one.
        if record::held_blobs(&last.summary.labels).is_some() {
            touched.push(Left { view, last, old_path: None });
            continue;
        }
        let mut undo = Draft::new();
        undo.undo(&view, &undone, &Default::default())?;
        let old_path = undo.edits().find_map(|edit| Some(edit.entry()?.path.clone()));
        if is_untouched { &mut untouched } else { &mut touched }.push(Left { view, last, old_path });
    }
    if untouched.iter().any(|it| it.old_path.is_some()) {
        let tree = remote::tree(&client).await?;
        while let Some(blocked) = blocked(&mut untouched, &tree) {
            touched.extend(blocked);
        }
    }
    untouched.iter().try_for_each(|it| draft.undo(&it.view, &undone, &Default::default()))?;
    for Left { view, last, .. } in touched {
        let path = remote::view(&client.at(last.token(&client)), view.file).await?.last_entry.path;
        left_over.entry(last.commit).or_default().insert(view.file, path);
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
    let ops = BTreeSet::from_iter(unfinished.iter().map(|record| record.summary.id));
    let mut found = BTreeSet::new();
    for file in files_of(unfinished) {
        let later = remote::history(client, file).await?.into_iter().take_while(|op| !ops.contains(&op.id));
        let is_undone =
            later.filter_map(Record::of).any(|it| it.is_visit() || it.summary.message == TAKE_BACK);
        found.extend(is_undone.then_some(file));
    }
    Ok(found)
}

fn files_of(records: &[Record]) -> BTreeSet<FileId> {
    records.iter().flat_map(|record| &record.summary.files).map(|(file, _)| *file).collect()
}

impl Importer<'_> {
    /// Brings the files that stay into the stretch.
    pub(super) async fn take_over(&mut self, left_over: LeftOver) -> Result<()> {
        for (commit, files) in left_over.into_iter().filter(|(commit, _)| self.git.has(*commit)) {
            let base = self.last.map(|last| self.git.merge_base(last, commit)).transpose()?.flatten();
            let changes = self.git.changes(self.git.tree(base)?, self.git.tree(Some(commit))?)?.files;
            let (changes, mut found) = (self.git.with_moves(changes)?, BTreeMap::new());
            let by_path = BTreeMap::from_iter(files.iter().map(|(file, path)| (path, *file)));
            self.find_owners(&changes).await?;
            for Change { before, after } in changes {
                let owner = match &before {
                    Some(old) => self.owner(&old.entry.path).await?.filter(|file| files.contains_key(file)),
                    None => None,
                };
                if let Some(file) = owner.or_else(|| by_path.get(&after.as_ref()?.entry.path).copied()) {
                    found.insert(
                        file,
                        Exported {
                            commit,
                            base: before,
                            version: after,
                            is_left_over: true,
                            is_older: false,
                        },
                    );
                }
            }
            self.touch(found.keys().copied().collect()).await?;
            for (id, exported) in found {
                let file = self.stretch.files.get_mut(&id).expect("it was touched");
                file.path = exported.version.as_ref().map(path_of);
                self.stretch.named.extend(file.path.clone().map(|path| (path, id)));
                (file.is_diverged, file.exported) = (true, vec![exported]);
            }
        }
        Ok(())
    }

    /// Whether a side commit may put a file at this path.
    pub(super) fn is_free(&self, path: &RepoPath) -> bool {
        let named = self.stretch.named.get(path).and_then(|file| self.stretch.files.get(file));
        self.files.is_free(path) && !named.is_some_and(|file| file.is_left_over())
    }
}
