//! What an interrupted import has left: the side commits of a merge without that merge, or a visit to a tag without the return.
//!
//! They are undone, so that the stretch can be made afresh. But people may have worked on a file since, or taken its old path. That one stays
//! as it is, and what Git does to it is measured from the commit that it has.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, Entry, FileId, FileView, OpId, RepoPath, Result, Wanted, WantedConflicts};
use ogv_edit::{About, Draft};

use super::blame::Blame;
use super::combine::holds;
use super::importer::Importer;
use super::outbox::Outbox;
use super::past::Past;
use super::touched::{Exported, path_of};
use crate::record::{self, Record};
use crate::remote;
use crate::source::{Change, Version};

pub(super) const TAKE_BACK: &str = "Take back the part of a merge that an interrupted import left";

/// Files that stay, by the last commit that each has.
type Staying = BTreeMap<ObjectId, BTreeMap<FileId, Stays>>;

pub(super) struct Stays {
    /// What that commit calls it.
    path: RepoPath,
    /// The first operation on it that is not taken back.
    first: OpId,
}

#[derive(Default)]
pub(super) struct LeftOver {
    pub of_sides: Staying,
    pub of_visits: Staying,
}

/// A file that side commits have changed.
struct Left<'a> {
    view: FileView,
    /// The first of them, and the last.
    first: &'a Record,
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
    let (client, mut draft, mut left_over) = (client.snapshot().await?, Draft::new(), LeftOver::default());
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
        // A return that was cut short is made again, from the commit that was visited.
        let whole = own.iter().find(|it| !it.is_visit() || it.has_tree());
        let Some((last, first)) = whole.or(own.first()).zip(own.last()) else { continue };
        let (before, _) = client.at(first.token(&client)).cut().await?;
        let is_untouched =
            history.iter().all(|op| records.contains_key(&op.id) || before.contains(op.position));
        // A held edit has all of its commit's change, and may have replaced an earlier one.
        if record::held_blobs(&own[0].summary.labels).is_some() {
            touched.push(Left { view, first, last, old_path: None });
            continue;
        }
        let mut undo = Draft::new();
        undo.undo(&view, &undone, &Default::default())?;
        let old_path = undo.edits().find_map(|edit| Some(edit.entry()?.path.clone()));
        if is_untouched { &mut untouched } else { &mut touched }.push(Left { view, first, last, old_path });
    }
    if untouched.iter().any(|it| it.old_path.is_some()) {
        let tree = remote::tree(&client).await?;
        while let Some(blocked) = blocked(&mut untouched, &tree) {
            touched.extend(blocked);
        }
    }
    untouched.iter().try_for_each(|it| draft.undo(&it.view, &undone, &Default::default()))?;
    for Left { view, first, last, .. } in touched {
        let path = remote::view(&client.at(last.token(&client)), view.file).await?.last_entry.path;
        let staying = if last.is_visit() { &mut left_over.of_visits } else { &mut left_over.of_sides };
        staying.entry(last.commit).or_default().insert(view.file, Stays { path, first: first.summary.id });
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
    /// Returns from a visit in the files that stay. As with any commit, what clashes with people's work is held.
    pub(super) async fn end_visits(&mut self, left_over: Staying, signer: &str) -> Result<()> {
        let Some(home) = self.last.filter(|_| !left_over.is_empty()) else { return Ok(()) };
        // The lines that come back have the writers that they had before the visit.
        for (&file, Stays { first, .. }) in left_over.values().flatten() {
            if let Some(view) = Past::new(self.client, file, None).before(*first).await?
                && let Some(Version { entry, blob }) = self.git.find(self.tree, &view.last_entry.path)?
                && holds(&view, &self.git.blob(blob)?)
                && let Some(blames) = self.ancestry.get_mut(home)
            {
                blames.insert_mut(entry.path, (blob, Blame::of_view(&view)));
            }
        }
        self.take_over(left_over, true).await?;
        self.go_through(&[], home, signer).await
    }

    /// Brings the files that stay into the stretch. A side commit adds to what the tree had, but a visit replaces that.
    pub(super) async fn take_over(&mut self, left_over: Staying, is_visit: bool) -> Result<()> {
        for (commit, files) in left_over.into_iter().filter(|(commit, _)| self.git.has(*commit)) {
            let base = match self.last {
                Some(last) if !is_visit => self.git.merge_base(last, commit)?,
                last => last,
            };
            let changes = self.git.changes(self.git.tree(base)?, self.git.tree(Some(commit))?)?.files;
            let (changes, mut found) = (self.git.with_moves(changes)?, BTreeMap::new());
            let by_path = BTreeMap::from_iter(files.iter().map(|(file, it)| (&it.path, *file)));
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

    /// Whether a side commit may put a new file at this path, or else the `moved` one.
    pub(super) fn is_free(&self, path: &RepoPath, moved: Option<FileId>) -> bool {
        let named = self.stretch.named.get(path).and_then(|file| self.stretch.files.get(file));
        self.files.is_free_for(path, moved) && !named.is_some_and(|file| file.is_left_over())
    }
}
