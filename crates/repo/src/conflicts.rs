//! Conflicts with all that a decider wants to see, and decisions on them.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::Target;
use ogv_core::{
    Body, Conflict, ConflictId, EditId, FileId, FileView, OpId, Proposal, RepoPath, Result, Signed, Source,
    Token, Wanted, WantedConflicts, fail,
};
use ogv_edit::{Decision, Draft};

use crate::{Authors, Client, Landed};

/// A whole file with its open conflicts and their sides.
#[derive(Clone, Debug)]
pub struct Conflicts {
    pub view: FileView,
    pub authors: Authors,
    /// Each contender's operation, for its message and labels.
    pub operations: BTreeMap<OpId, Signed>,
    pub token: Token,
}

impl Client {
    /// All of a file's open conflicts, or only one.
    pub async fn conflicts(&self, target: Target, only: Option<ConflictId>) -> Result<Conflicts> {
        let conflicts = only.map_or(WantedConflicts::All, WantedConflicts::Only);
        let (view, token) = self.read_with_token(target, Wanted { conflicts, ..Wanted::default() }).await?;
        let contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
        let ops =
            Vec::from_iter(BTreeSet::from_iter(contenders.map(|each| view.source(each.source).edit.op)));
        let (authors, operations) = futures::try_join!(self.authors_of(&view), self.operations(&ops))?;
        let operations = operations.into_iter().map(|(signed, _)| (signed.id, signed)).collect();
        Ok(Conflicts { view, authors, operations, token })
    }

    /// The one open conflict whose id starts with these hexadecimal digits, and its file.
    pub async fn find_conflict(&self, prefix: &str) -> Result<(FileId, ConflictId)> {
        let (digits, mut found) = (prefix.to_ascii_lowercase(), Vec::new());
        let mut files = self.conflicted(RepoPath::default(), None);
        while let Some(file) = files.try_next().await? {
            let ids = file.view.conflicts.iter().map(|conflict| (file.view.file, conflict.id));
            found.extend(ids.filter(|(_, id)| id.to_string().starts_with(&digits)));
        }
        match found[..] {
            [only] => Ok(only),
            [] => fail!(NotFound, "no open conflict's id starts with {prefix:?}; it may be decided already"),
            _ => fail!(Ambiguous, "{} open conflicts start with {prefix:?}; give more digits", found.len()),
        }
    }

    /// Closes a conflict as it stands now.
    pub async fn decide(
        &self,
        file: FileId,
        conflict: ConflictId,
        decision: &Decision,
        message: &str,
    ) -> Result<Landed> {
        let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
        self.decide_seen(&self.read(Target::File(file), wanted).await?, conflict, decision, message).await
    }

    /// Closes a conflict as it stood in `view`, a whole file with `WantedConflicts::All`. Contenders that
    /// came since stay open, so use this for what a person or a tool has looked at.
    pub async fn decide_seen(
        &self,
        view: &FileView,
        conflict: ConflictId,
        decision: &Decision,
        message: &str,
    ) -> Result<Landed> {
        self.land(self.deciding(view, conflict, decision).await?, message).await
    }

    /// The draft that [`Client::decide_seen`] lands.
    pub async fn deciding(
        &self,
        view: &FileView,
        conflict: ConflictId,
        decision: &Decision,
    ) -> Result<Draft> {
        let others = self.other_files(view, conflict).await?;
        let mut draft = Draft::new();
        draft.decide(view, &others, conflict, decision)?;
        Ok(draft)
    }

    /// The contender that `name` means: the start of its operation's id, or of the id of the large change that
    /// it is a part of; or its author's name.
    pub async fn contender(&self, view: &FileView, conflict: &Conflict, name: &str) -> Result<EditId> {
        let (authors, digits) = (self.authors_of(view).await?, name.to_ascii_lowercase());
        let is_named = |source: &Source| {
            !name.is_empty() && source.edit.op.to_string().starts_with(&digits)
                || authors.name(source) == name
        };
        let is_listed = conflict.contenders.iter().any(|each| is_named(view.source(each.source)));
        let parts = if is_listed { Vec::new() } else { self.parts_of(name).await? };
        let is_meant = |source: &Source| is_named(source) || parts.contains(&source.edit.op);
        let named = conflict.contenders.iter().filter(|each| is_meant(view.source(each.source)));
        // The end of a held chain stands for all of it.
        let under = BTreeSet::from_iter(named.clone().flat_map(|each| &each.builds_on));
        let ends = named.filter(|each| !under.contains(&each.source));
        let mut meant =
            Vec::from_iter(ends.map(|each| (each.proposal == Proposal::Drop, view.source(each.source).edit)));
        // One operation may be here as a change and as the drops that go with it.
        meant.sort();
        match meant.first() {
            Some((_, first)) if meant.iter().all(|(_, other)| other.op == first.op) => Ok(*first),
            Some(_) => {
                fail!(
                    Ambiguous,
                    "{name:?} could be {} contenders; give more of an operation's id",
                    meant.len()
                )
            }
            None => fail!(NotFound, "{name:?} is no contender in this conflict; choose one that it lists"),
        }
    }

    /// The parts of the large change whose id starts with `prefix`, if there is one.
    async fn parts_of(&self, prefix: &str) -> Result<Vec<OpId>> {
        let op = match self.find(prefix).await {
            Err(error) if !error.retryable() => return Ok(Vec::new()),
            found => found?,
        };
        let (signed, _) = self.operations(&[op]).await?.remove(0);
        Ok(if let Body::Publish(parts) = signed.op.body { parts } else { Vec::new() })
    }

    /// The views, besides the conflict's own file, that a decision on it needs.
    pub async fn other_files(&self, view: &FileView, conflict: ConflictId) -> Result<Vec<FileView>> {
        let mut others = Vec::new();
        for file in ogv_edit::other_files(view, conflict) {
            others.push(self.read(Target::File(file), Wanted::default()).await?);
        }
        Ok(others)
    }
}
