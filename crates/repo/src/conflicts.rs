//! Finds conflicts, and reads them in outline or with their sides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{Call, Target};
use ogv_core::{
    ConflictId, FileId, FileView, OpId, RepoPath, Result, Signed, Token, Wanted, WantedConflicts, fail,
};

use crate::report::{Conflict, Reporter, text_of};
use crate::{Authors, Client, Seen, Sight, Stream, reply};

/// Files in one page of a listing that its caller does not page.
const PAGE: u32 = 1000;

/// A whole file with its open conflicts and their sides.
#[derive(Clone, Debug)]
pub struct Conflicts {
    pub view: FileView,
    pub authors: Authors,
    /// Each contender's operation, for its message and labels.
    pub operations: BTreeMap<OpId, Signed>,
    pub token: Token,
}

/// Which open conflicts to list.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub scope: RepoPath,
    /// Only those that name an edit by this grant.
    pub author: Option<OpId>,
}

/// Some conflicts, in outline.
#[derive(Clone, Debug)]
pub struct ConflictPage {
    pub conflicts: Vec<Conflict>,
    /// If there are more: what to go on after, with a client that reads exactly at `token`.
    pub next: Option<String>,
    pub token: Token,
}

/// All that a decision on one conflict is made from, at one cut.
pub(crate) struct Reading {
    pub view: FileView,
    /// Where two files claim a path, the one that has it.
    pub others: Vec<FileView>,
}

impl Client {
    /// Open conflicts in outline, all at one cut.
    pub fn list_conflicts(&self, listing: Listing) -> Stream<Conflict> {
        let pages = stream::try_unfold(Some((self.clone(), None)), move |next| {
            let listing = listing.clone();
            async move {
                let Some((client, after)): Option<(Client, Option<String>)> = next else { return Ok(None) };
                let page = client.conflict_page(&listing, after.as_deref(), PAGE).await?;
                let next = page.next.map(|after| (client.at(page.token), Some(after)));
                Result::<_>::Ok(Some((stream::iter(page.conflicts).map(Ok), next)))
            }
        });
        pages.try_flatten().boxed()
    }

    /// One page of [`Client::list_conflicts`], of about `limit`.
    pub async fn conflict_page(
        &self,
        listing: &Listing,
        after: Option<&str>,
        limit: u32,
    ) -> Result<ConflictPage> {
        let (Listing { scope, author }, after) = (listing.clone(), after.map(str::parse).transpose()?);
        let response = self.call(Call::Conflicts { scope, author, after: after.map(FileId), limit }).await?;
        let (page, token) = (reply!(response.reply, Conflicts), response.token);
        let grants = page.items.iter().flat_map(|file| &file.view.sources).map(|source| source.author);
        let (authors, mut conflicts) = (self.authors(Vec::from_iter(grants)).await?, Vec::new());
        for view in page.items.iter().map(|file| &file.view) {
            let reporter = Reporter::outlines(view, &authors);
            let all = view
                .conflicts
                .iter()
                .map(|it| reporter.conflict(it, Seen::outline(it.id, token.clone(), view.file)));
            conflicts.extend(all.filter(|conflict| author.is_none_or(|author| conflict.names(author))));
        }
        let next = page.items.last().filter(|_| page.more).map(|last| last.view.file.to_string());
        Ok(ConflictPage { conflicts, next, token })
    }

    /// The one open conflict whose id starts with these hexadecimal digits, with its sides.
    pub async fn conflict(&self, prefix: &str) -> Result<Conflict> {
        let (file, id) = self.find_conflict(prefix).await?;
        let (reading, token) = self.read_conflict(file, id).await?;
        self.report(Seen { file: Some(file), reading: Some(reading), ..Seen::at(id, token) }).await
    }

    /// A conflict with its sides, as it was when it was listed.
    pub async fn sides(&self, seen: &Seen) -> Result<Conflict> {
        self.report(Seen { reading: Some(self.as_seen(seen).await?), ..seen.with_sight(Sight::File) }).await
    }

    async fn report(&self, seen: Seen) -> Result<Conflict> {
        let reading = self.as_seen(&seen).await?;
        let (view, conflict) = (&reading.view, open(&reading.view, seen.conflict)?);
        let ops =
            BTreeSet::from_iter(conflict.contenders.iter().map(|each| view.source(each.source).edit.op));
        let (authors, operations) = futures::try_join!(self.authors_of(view), self.by_id(ops))?;
        let report = Reporter::with_sides(view, &authors, &operations).conflict(conflict, seen);
        Ok(Conflict { text: text_of(&reading.others.last().unwrap_or(view).lines), ..report })
    }

    pub(crate) async fn by_id(&self, ops: BTreeSet<OpId>) -> Result<BTreeMap<OpId, Signed>> {
        let found = self.operations(&Vec::from_iter(ops)).await?;
        Ok(found.into_iter().map(|(signed, _)| (signed.id, signed)).collect())
    }

    pub(crate) async fn as_seen(&self, seen: &Seen) -> Result<Arc<Reading>> {
        if let Some(reading) = &seen.reading {
            return Ok(reading.clone());
        }
        self.observe(&seen.token)?;
        let then = self.at(seen.token.clone());
        let file = match seen.file {
            Some(file) => file,
            None => then.find_conflict(&seen.conflict.to_string()).await?.0,
        };
        Ok(then.read_conflict(file, seen.conflict).await?.0)
    }

    pub(crate) async fn read_conflict(&self, file: FileId, id: ConflictId) -> Result<(Arc<Reading>, Token)> {
        let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
        let (view, token) = self.read_with_token(Target::File(file), wanted).await?;
        open(&view, id)?;
        let others = self.at(token.clone()).other_files(&view, id).await?;
        Ok((Arc::new(Reading { view, others }), token))
    }

    /// All of a file's open conflicts, or only one.
    pub async fn conflicts(&self, target: Target, only: Option<ConflictId>) -> Result<Conflicts> {
        let conflicts = only.map_or(WantedConflicts::All, WantedConflicts::Only);
        let (view, token) = self.read_with_token(target, Wanted { conflicts, ..Wanted::default() }).await?;
        let contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
        let ops = BTreeSet::from_iter(contenders.map(|each| view.source(each.source).edit.op));
        let (authors, operations) = futures::try_join!(self.authors_of(&view), self.by_id(ops))?;
        Ok(Conflicts { view, authors, operations, token })
    }

    /// The one open conflict whose id starts with these hexadecimal digits, and its file.
    pub async fn find_conflict(&self, prefix: &str) -> Result<(FileId, ConflictId)> {
        if prefix.is_empty() {
            fail!(Invalid, "the conflict's id is empty"; "give the start of one");
        }
        let (digits, mut found) = (prefix.to_ascii_lowercase(), Vec::new());
        let mut files = self.conflicted(RepoPath::default(), None);
        while let Some(file) = files.try_next().await? {
            let ids = file.view.conflicts.iter().map(|conflict| (file.view.file, conflict.id));
            found.extend(ids.filter(|(_, id)| id.to_string().starts_with(&digits)));
        }
        match found[..] {
            [only] => Ok(only),
            [] => {
                fail!(NotFound, "no open conflict's id starts with {prefix:?}"; "it may be decided already")
            }
            _ => fail!(Ambiguous, "{} open conflicts start with {prefix:?}", found.len(); "give more digits"),
        }
    }

    /// The views, besides the conflict's own file, that a decision on it needs.
    pub async fn other_files(&self, view: &FileView, conflict: ConflictId) -> Result<Vec<FileView>> {
        let others = ogv_edit::other_files(view, conflict).into_iter();
        self.read_all(others.map(|file| (Target::File(file), Wanted::default())).collect()).await
    }
}

pub(crate) fn open(view: &FileView, id: ConflictId) -> Result<&ogv_core::Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => fail!(NotFound, "conflict {} is not open", id.short(); "it may be decided already"),
    }
}
