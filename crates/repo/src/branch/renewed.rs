//! Following a file through moves into protected paths, each of which deletes it and creates it anew.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::{Edit, EditId, FileId, FileView, OpId, Rename, Result, Signed, Wanted};
use ogv_edit::branch::renews;

use super::at::if_found;
use crate::Snapshot;

/// Finds the files of one tree that stand for others.
pub(super) struct Renewals<'a> {
    tree: &'a Snapshot,
    /// The changes that have been fetched, each by one of its operations.
    changes: BTreeMap<OpId, Vec<Arc<Signed>>>,
    /// The operations that have been fetched for the files that they create.
    creators: BTreeMap<OpId, Arc<Signed>>,
    /// The files that the change of such an operation has deleted.
    deleted: BTreeMap<OpId, Vec<FileView>>,
}

impl<'a> Renewals<'a> {
    pub fn in_tree(tree: &'a Snapshot) -> Self {
        let (changes, creators, deleted) = Default::default();
        Self { tree, changes, creators, deleted }
    }

    /// What a file that is deleted in the tree has become there.
    pub async fn later(&mut self, deleted: &FileView) -> Result<Option<FileView>> {
        let (mut view, mut passed) = (deleted.clone(), BTreeSet::new());
        while view.entry.is_none() && passed.insert(view.file) {
            let mut heirs = Vec::new();
            for signed in self.change_of(view.source(view.named_by).edit.op).await? {
                let creates = (0..).zip(signed.op.body.written()).filter(|(_, edit)| renews(edit, &view));
                heirs.extend(creates.map(|(index, _)| FileId(EditId { op: signed.id, index })));
            }
            let [heir] = heirs[..] else { break };
            let Some(next) = self.read(heir).await? else { break };
            view = next;
        }
        Ok(Some(view).filter(|it| it.in_tree))
    }

    /// What the tree has for a file that it does not know, if that was made of an older one.
    pub async fn earlier(&mut self, mut file: FileId) -> Result<Option<FileView>> {
        let mut passed = BTreeSet::new();
        while passed.insert(file) {
            let Some(older) = self.made_of(file).await? else { break };
            if let Some(view) = self.read(older).await? {
                return self.later(&view).await;
            }
            file = older;
        }
        Ok(None)
    }

    async fn made_of(&mut self, FileId(EditId { op, index }): FileId) -> Result<Option<FileId>> {
        let main = self.tree.live().on_main();
        let creator = match self.creators.entry(op) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(unknown) => unknown.insert(Arc::new(main.operation(op).await?)).clone(),
        };
        let create = creator.op.body.written().get(index as usize);
        let Some(create) = create.filter(|it| !it.terms().credits.is_empty()) else { return Ok(None) };
        if !self.deleted.contains_key(&op) {
            let mut reads = Vec::new();
            for edit in self.change_of(op).await?.iter().flat_map(|it| it.op.body.written()) {
                if let Edit::Name { file, change: Some(Rename { entry: None, .. }), .. } = edit {
                    reads.push((Target::File(FileId(*file)), Wanted::default()));
                }
            }
            let views = main.read_each(reads).await?.into_iter().filter_map(|it| if_found(it).transpose());
            self.deleted.insert(op, views.collect::<Result<_>>()?);
        }
        let mut sources = self.deleted[&op].iter().filter(|it| renews(create, it));
        Ok(sources.next().filter(|_| sources.next().is_none()).map(|it| it.file))
    }

    async fn read(&self, file: FileId) -> Result<Option<FileView>> {
        if_found(self.tree.read(Target::File(file), Wanted::default()).await)
    }

    async fn change_of(&mut self, op: OpId) -> Result<&[Arc<Signed>]> {
        if let Entry::Vacant(unknown) = self.changes.entry(op) {
            let change = self.tree.live().on_main().change_of(op).await?.share_of(op);
            unknown.insert(match change.work() {
                Some((_, work)) => self.tree.works_of_change(work).await?,
                None => change.operations.into_iter().map(Arc::new).collect(),
            });
        }
        Ok(&self.changes[&op])
    }
}
