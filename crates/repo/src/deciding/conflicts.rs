//! Finds conflicts, and reads them in outline or with their sides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{ConflictFilter, OpenConflict, Response, Sites, Target};
use ogv_core::{
    Code, ConflictId, ConflictKind, FileId, FileView, OpId, Proposal, RepoPath, Result, Signed, Token,
    Wanted, WantedConflicts, fail,
};

use ogv_core::periods::CLAIM_STALLED;
use ogv_edit::{UNDO_LABEL, held_name};
use ogv_transport::FileReads;

use crate::deciding::reading::{Reading, WHOLE_FILES, deciding};
use crate::deciding::reporter::Reporter;
use crate::report::Conflict;
use crate::{Authors, Seen, Sight, Snapshot, Stream, wrong_reply};

/// The most conflicts in one page. A listing starts with fewer, as its reader may want only some.
const PAGE: u32 = 1000;
const FIRST_PAGE: u32 = 200;
/// A list does not fetch all the files of a change that it knows to have more than this, once it has a contested one.
const OUTLINED_FILES: usize = 10_000;
/// Few outlines take a further call. So many of a page may wait for one.
const OUTLINED_AT_ONCE: usize = 8;

/// What an outline is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// It may be one of thousands, and nobody may look further.
    Telling,
    /// Its author has just landed. If the whole conflict has to be read for it, that is kept for the sides.
    Deciding,
}

/// A whole file with its open conflicts and their sides.
#[derive(Clone, Debug)]
pub struct Conflicts {
    /// The file, whose `conflicts` have their sides.
    pub view: FileView,
    /// The grants of its lines' and contenders' authors.
    pub authors: Authors,
    /// Each contender's operation, for its message and labels.
    pub operations: BTreeMap<OpId, Signed>,
    /// The cut that was read.
    pub token: Token,
}

/// Which open conflicts to list.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Only those in this file or directory. The empty path is the whole tree.
    pub scope: RepoPath,
    /// Only those that name an edit by this grant.
    pub author: Option<OpId>,
}

/// Some conflicts, in outline.
#[derive(Clone, Debug)]
pub struct ConflictPage {
    /// By ascending id.
    pub conflicts: Vec<Conflict>,
    /// If there are more: what to go on after, with a client that reads exactly at `token`.
    pub next: Option<String>,
    /// The cut that was read.
    pub token: Token,
}

fn has_rival(view: &FileView, id: ConflictId) -> bool {
    view.conflict(id).is_some_and(|it| it.contenders.iter().any(|each| each.in_tree))
}

/// An outline cannot tell every file that is contested. Its text and its merge are of the one that it showed.
fn showing(mut reading: Reading, file: Option<FileId>) -> Reading {
    let is_shown = |view| reading.case().is_contested(view) && Some(view.file) == file;
    if let Some(place) = reading.others.iter().position(is_shown) {
        std::mem::swap(&mut reading.view, &mut reading.others[place]);
    }
    reading
}

impl Snapshot {
    /// Open conflicts in outline. Unless this client is exact, each is as it stands when its turn comes, so one that opens
    /// or closes meanwhile may be missing.
    pub fn list_conflicts(&self, listing: Listing) -> Stream<Conflict> {
        let skips_closed = !self.is_exact();
        let pages = stream::try_unfold(Some((self.clone(), None)), move |next| {
            let listing = listing.clone();
            async move {
                let Some((client, after)): Option<(Snapshot, Option<String>)> = next else { return Ok(None) };
                let limit = if after.is_none() { FIRST_PAGE } else { PAGE };
                let page = client.page_of(&listing, after.as_deref(), limit, skips_closed).await?;
                let next = page.next.map(|after| (client, Some(after)));
                Result::<_>::Ok(Some((stream::iter(page.conflicts).map(Ok), next)))
            }
        });
        pages.try_flatten().boxed()
    }

    /// One page of [`Snapshot::list_conflicts`], of at most `limit`.
    #[ogv_core::boxed]
    pub async fn conflict_page(
        &self,
        listing: &Listing,
        after: Option<&str>,
        limit: u32,
    ) -> Result<ConflictPage> {
        self.page_of(listing, after, limit, false).await
    }

    pub(crate) async fn page_of(
        &self,
        listing: &Listing,
        after: Option<&str>,
        limit: u32,
        skips_closed: bool,
    ) -> Result<ConflictPage> {
        if self.branch_name().is_some() {
            return Box::pin(self.branch_conflicts(listing, after, limit)).await;
        }
        // An exact answer must not depend on when it is asked for.
        let is_exact = self.is_exact() && !skips_closed;
        // A change that is landing, and has not stalled, is nobody's business yet.
        let pending_before = if is_exact {
            u64::MAX
        } else {
            self.cluster().now().saturating_sub(CLAIM_STALLED.as_millis() as u64)
        };
        let Listing { scope, author } = listing.clone();
        let filter =
            ConflictFilter { scope, author, pending_before, skips_closed, ..ConflictFilter::default() };
        let (page, token) =
            self.open_conflict_page(filter, after.map(str::parse).transpose()?, limit).await?;
        let files = page.items.iter().flat_map(|open| &open.files);
        self.authors(Vec::from_iter(files.flat_map(|view| &view.sources).map(|source| source.author)))
            .await?;
        let later = page.items.iter().filter_map(|open| open.token.as_ref());
        Vec::from_iter(later).chunk_by(|a, b| a == b).try_for_each(|same| self.observe(same[0]))?;
        let (items, listed_at) = (&page.items, &token);
        let outline = |place: usize| async move {
            let OpenConflict { id, files, file_count, token: later } = &items[place];
            let (files, count, token) =
                (Vec::from_iter(files), *file_count as usize, later.as_ref().unwrap_or(listed_at));
            match listing.scope.0.is_empty() && listing.author.is_none() && files.len() == count {
                true => self.outline(*id, &files, count, token).await,
                false => self.outline_from_some(*id, &files, count, token, skips_closed).await,
            }
        };
        let outlines = stream::iter(0..items.len()).map(outline).buffer_unordered(OUTLINED_AT_ONCE);
        let mut conflicts: Vec<Conflict> = outlines.boxed().try_collect().await?;
        conflicts.sort_by_key(|conflict| conflict.id);
        let next = page.items.last().filter(|_| page.more).map(|last| last.id.to_string());
        Ok(ConflictPage { conflicts, next, token })
    }

    /// Some files, and a cut that has them. If any has a conflict that is wanted, all were read exactly at that, since a
    /// conflict can be decided only as it was at a cut that is known.
    pub(crate) async fn read_at_one_cut(
        &self,
        reads: Vec<(Target, Wanted)>,
    ) -> Result<(Vec<FileView>, Token)> {
        let (is_few, reads) = ((1..=WHOLE_FILES).contains(&reads.len()), self.prepare_reads(reads));
        let response = if is_few { Some(self.call(reads.call()).await?) } else { None };
        self.finish_at_one_cut(reads, response).await
    }

    /// The same, given the response to the call of `reads` if that has been made.
    pub(crate) async fn finish_at_one_cut(
        &self,
        reads: FileReads,
        response: Option<Response>,
    ) -> Result<(Vec<FileView>, Token)> {
        let (views, cut) = match response {
            Some(response) => self.finish_reads(&reads, Some(response)).await?,
            None => (Box::pin(self.read_files(reads.wanted())).await?, None),
        };
        let views = views.into_iter().collect::<Result<Vec<_>>>()?;
        match cut {
            Some(cut) => Ok((views, cut)),
            None if self.is_exact() || views.iter().all(|view| view.conflicts.is_empty()) => {
                Ok((views, self.token()))
            }
            None => {
                let exact = Box::pin(self.snapshot()).await?;
                Ok((Box::pin(exact.read_all(reads.wanted())).await?, exact.token()))
            }
        }
    }

    /// From some of the views that have a conflict at `token`, which is in `count` files or more. A held change is
    /// decided whole, so it is told with all of its files. With `skips_closed`, one that has been decided since may lack some.
    pub(crate) async fn outline_from_some(
        &self,
        id: ConflictId,
        files: &[&FileView],
        count: usize,
        token: &Token,
        skips_closed: bool,
    ) -> Result<Conflict> {
        let changes = files.iter().filter_map(|view| view.conflict(id)?.change.as_ref());
        let attempts =
            BTreeSet::from_iter(changes.flat_map(|it| it.attempts.iter().copied().chain([it.age.first])));
        if (count <= OUTLINED_FILES || !files.iter().any(|view| has_rival(view, id))) && !attempts.is_empty()
        {
            let filter = ConflictFilter {
                ids: Some(id..=id),
                // Only a search of all files is sure to find what is built on an attempt that has been dropped.
                attempts: attempts.into_iter().filter(|_| skips_closed).collect(),
                pending_before: u64::MAX,
                skips_closed,
                ..ConflictFilter::default()
            };
            if let Some(all) = self.at(token.clone()).open_conflict_page(filter, None, 1).await?.0.items.pop()
            {
                // If it is being decided, that may lack the very file for which it was listed.
                let files =
                    BTreeMap::from_iter(files.iter().copied().chain(&all.files).map(|it| (it.file, it)));
                let count = count.max(files.len()).max(all.file_count as usize);
                return self.outline(id, &Vec::from_iter(files.into_values()), count, token).await;
            }
        }
        self.outline(id, files, count, token).await
    }

    /// From the views that have a conflict at `token`, of `count` files in all.
    pub(crate) async fn outline(
        &self,
        id: ConflictId,
        files: &[&FileView],
        count: usize,
        token: &Token,
    ) -> Result<Conflict> {
        self.outline_for(Purpose::Telling, id, files, count, token).await
    }

    pub(crate) async fn outline_for(
        &self,
        purpose: Purpose,
        id: ConflictId,
        files: &[&FileView],
        count: usize,
        token: &Token,
    ) -> Result<Conflict> {
        let mut files = files.to_vec();
        files.sort_by_key(|&view| (!has_rival(view, id), &view.last_entry.path));
        let first = *files.first().ok_or_else(wrong_reply)?;
        let seen = Seen::outline(id, token.clone(), first.file);
        self.known.met.note_place(id, first.file);
        // What it has met in such a file may be no contender there, and takes some finding.
        let may_have_met_more = |view: &&FileView| match held_name(view, id) {
            Some((_, entry)) => entry.is_none(),
            None => {
                view.entry.is_none()
                    && view.conflict(id).is_some_and(|it| it.kind != ConflictKind::DeletedAndEdited)
            }
        };
        // A decision that has been undone is in nobody's way.
        let has_met_a_decision = |view: &&FileView| {
            let mut contenders = view.conflict(id).into_iter().flat_map(|it| &it.contenders);
            count > 1 && contenders.any(|each| each.in_tree && !each.settles.is_empty())
        };
        let (then, is_kept) = (self.at(token.clone()), purpose == Purpose::Deciding);
        let deleted = Vec::from_iter(files.iter().copied().filter(may_have_met_more));
        let decided = Vec::from_iter(files.iter().copied().filter(has_met_a_decision));
        // A dossier takes a dozen calls between nodes, and as a rule one or two show that it would add nothing.
        let is_unexplained = async || {
            Result::<_>::Ok(match has_rival(first, id) {
                true if deleted.is_empty() && decided.is_empty() => false,
                true if !is_kept && deleted.len() <= 1 => {
                    !Box::pin(then.deletes_untouched(id, &deleted)).await?
                        || Box::pin(then.may_be_an_undo(id, &decided)).await?
                }
                _ => true,
            })
        };
        let paths = files.iter().filter_map(|view| Some(held_name(view, id)?.1.as_ref()?.path.clone()));
        let paths = BTreeSet::from_iter(paths);
        // Whoever is about to decide needs the dossier anyway, and that has the sites.
        let are_free = async || {
            let is_free = |sites: Sites| sites.notes.is_empty() && sites.occupants.is_empty();
            Result::<_>::Ok(paths.is_empty() || !is_kept && is_free(then.sites(paths.clone(), 1).await?))
        };
        if count <= WHOLE_FILES && (is_unexplained().await? || !are_free().await?) {
            let reading = Arc::new(then.read_conflict_as(first.file, id, deciding(id), is_kept).await?.0);
            let seen =
                Seen { file: Some(reading.view.file), reading: is_kept.then(|| reading.clone()), ..seen };
            return self.report(&reading, seen, false).await;
        }
        let contenders = files.iter().flat_map(|view| {
            view.conflict(id).into_iter().flat_map(|it| &it.contenders).map(|it| view.source(it.source))
        });
        let authors = self.authors(Vec::from_iter(contenders.map(|source| source.author))).await?;
        let reporter = Reporter { id, files, count, authors: &authors, reading: None, operations: None };
        self.suggesting_no_blend(reporter.report(seen)).await
    }

    /// Whether a held change deletes all of some files, and they are just as they were created.
    async fn deletes_untouched(&self, id: ConflictId, files: &[&FileView]) -> Result<bool> {
        let is_untouched = |view: &FileView| {
            let mut makers = view.gaps.iter().map(|run| run.edit).chain([view.deepest_content]);
            view.in_tree && makers.all(|maker| view.source(maker).edit == view.file.0)
        };
        for view in files {
            if held_name(view, id).is_none()
                || !is_untouched(view)
                || !is_untouched(&self.read(Target::File(view.file), Wanted::default()).await?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether in one of some files, a held change has nothing but an undo's edits and drops.
    async fn may_be_an_undo(&self, id: ConflictId, files: &[&FileView]) -> Result<bool> {
        let writers = |view: &&FileView| {
            let all = view.conflict(id).into_iter().flat_map(|it| &it.contenders);
            let held = all.filter(|each| !each.in_tree && each.proposal != Proposal::Drop);
            Vec::from_iter(held.map(|each| view.source(each.source).edit.op))
        };
        let by_file = Vec::from_iter(files.iter().map(writers));
        let operations = self.by_id(by_file.concat().into_iter().collect()).await?;
        let is_undo = |op| operations.get(op).is_none_or(|it| it.op.labels.contains_key(UNDO_LABEL));
        Ok(by_file.iter().any(|ops| ops.iter().all(is_undo)))
    }

    /// The one open conflict whose id starts with these hexadecimal digits, with its sides.
    #[ogv_core::boxed]
    pub async fn conflict(&self, prefix: &str) -> Result<Conflict> {
        if self.branch_name().is_some() {
            return self.sides(&Box::pin(self.find_on_branch(prefix)).await?).await;
        }
        let (reading, token) = self.seek_conflict(prefix, self, true).await?;
        let id = reading.id;
        self.sides(&Seen {
            file: Some(reading.view.file),
            reading: Some(Arc::new(reading)),
            ..Seen::at(id, token)
        })
        .await
    }

    /// Reads a conflict where this session has met it, or else where `finder` finds it open.
    async fn seek_conflict(
        &self,
        prefix: &str,
        finder: &Snapshot,
        with_messages: bool,
    ) -> Result<(Reading, Token)> {
        if let Some((id, file)) = prefix.parse().ok().and_then(|id| Some((id, self.known.met.place(id)?))) {
            match self.read_conflict_as(file, id, deciding(id), with_messages).await {
                Err(error) if error.code == Code::NotFound => {}
                read => return read,
            }
        }
        let (file, id) = Box::pin(finder.find_conflict(prefix)).await?;
        self.read_conflict_as(file, id, deciding(id), with_messages).await
    }

    /// A conflict with its sides. A live client that has seen only its outline is shown it as it is now, unless it has
    /// been closed. In any other case it is as it was seen. Decide on the result's `seen`, which covers what that shows.
    #[ogv_core::boxed]
    pub async fn sides(&self, seen: &Seen) -> Result<Conflict> {
        let is_live = !self.is_exact() && self.branch_name().is_none();
        let is_outline = is_live && seen.sight == Sight::Outline && seen.reading.is_none();
        if let Some(file) = seen.file.filter(|_| is_outline && self.known.met.reading(seen).is_none()) {
            self.observe(&seen.token)?;
            match self.read_conflict_as(file, seen.conflict, deciding(seen.conflict), true).await {
                Err(error) if error.code == Code::NotFound => {
                    return self.sides_as_seen(&Seen { was_closed: true, ..seen.clone() }).await;
                }
                read => {
                    let (reading, token) = read?;
                    let reading = Arc::new(showing(reading, seen.file));
                    let now = Seen { reading: Some(reading.clone()), token, ..seen.with_sight(Sight::File) };
                    return self.report(&reading, now, true).await;
                }
            }
        }
        self.sides_as_seen(seen).await
    }

    /// As [`Snapshot::sides`], but always as it was seen, for a caller that goes on with the `seen` that it has.
    #[ogv_core::boxed]
    pub async fn sides_as_seen(&self, seen: &Seen) -> Result<Conflict> {
        if self.branch_name().is_some() {
            return Box::pin(self.sides_on_branch(seen)).await;
        }
        let reading = self.read_as_seen(seen, true).await?;
        self.report(&reading, Seen { reading: Some(reading.clone()), ..seen.with_sight(Sight::File) }, true)
            .await
    }

    pub(crate) async fn report(&self, reading: &Reading, seen: Seen, has_sides: bool) -> Result<Conflict> {
        let (case, mut ops, mut grants) = (reading.case(), BTreeSet::new(), Vec::new());
        for (view, conflict) in case.files() {
            let implied = case.implied(view).into_iter().map(|it| it.source());
            for source in conflict.contenders.iter().map(|each| view.source(each.source)).chain(implied) {
                ops.extend(has_sides.then_some(source.edit.op));
                grants.push(source.author);
            }
            if has_sides {
                grants.extend(ogv_edit::involved(view).map(|source| source.author));
            }
        }
        let (authors, operations) =
            futures::try_join!(self.authors(grants), self.operations_for(reading, ops))?;
        let files = Vec::from_iter(case.files().map(|(view, _)| view));
        let (id, count, operations) = (reading.id, files.len(), has_sides.then_some(&operations));
        let reporter = Reporter { id, files, count, authors: &authors, reading: Some(reading), operations };
        self.suggesting_no_blend(reporter.report(seen)).await
    }

    pub(crate) async fn as_seen(&self, seen: &Seen) -> Result<Arc<Reading>> {
        self.read_as_seen(seen, false).await
    }

    async fn read_as_seen(&self, seen: &Seen, with_messages: bool) -> Result<Arc<Reading>> {
        self.observe(&seen.token)?;
        if let Some(reading) = seen.reading.clone().or_else(|| self.known.met.reading(seen)) {
            return Ok(reading);
        }
        let (then, id) = (self.at(seen.token.clone()), seen.conflict);
        let (reading, _) = match seen.file {
            Some(file) => then.read_conflict_as(file, id, deciding(id), with_messages).await?,
            // It is far cheaper to find as it is now, and as a rule still open.
            None => match then.seek_conflict(&id.to_string(), &self.live(), with_messages).await {
                Err(error) if error.code == Code::NotFound => {
                    then.seek_conflict(&id.to_string(), &then, with_messages).await?
                }
                found => found?,
            },
        };
        Ok(Arc::new(showing(reading, seen.file)))
    }

    /// All of a file's open conflicts, or only one.
    #[ogv_core::boxed]
    pub async fn conflicts(&self, target: Target, only: Option<ConflictId>) -> Result<Conflicts> {
        let conflicts =
            only.map_or(WantedConflicts::All, |id| WantedConflicts::Deciding { id, first: Vec::new() });
        let (view, token) = self.read_with_token(target, Wanted { conflicts, ..Wanted::default() }).await?;
        let contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
        let ops = BTreeSet::from_iter(contenders.map(|each| view.source(each.source).edit.op));
        let (authors, operations) = futures::try_join!(self.authors_of(&view), self.by_id(ops))?;
        Ok(Conflicts { view, authors, operations, token })
    }

    /// The one open conflict whose id starts with these hexadecimal digits, and its file.
    #[ogv_core::boxed]
    pub async fn find_conflict(&self, prefix: &str) -> Result<(FileId, ConflictId)> {
        if prefix.is_empty() {
            fail!(Invalid, "the conflict's id is empty"; "give the start of one");
        }
        if self.branch_name().is_some() {
            let seen = Box::pin(self.find_on_branch(prefix)).await?;
            return Ok((seen.file.unwrap_or_default(), seen.conflict));
        }
        let bound = |digit: char| {
            format!("{prefix}{}", String::from(digit).repeat(64usize.saturating_sub(prefix.len())))
        };
        let found = match [bound('0'), bound('f')].map(|id| id.to_ascii_lowercase().parse()) {
            [Ok(first), Ok(last)] => {
                let filter = ConflictFilter {
                    ids: Some(first..=last),
                    pending_before: u64::MAX,
                    ..ConflictFilter::default()
                };
                // At a past cut, one that is still open is far cheaper to find, and a whole id can be of no other.
                let skips_closed = !self.is_exact() || first == last;
                let cheap = ConflictFilter { skips_closed, ..filter.clone() };
                match self.open_conflict_page(cheap, None, 2).await?.0.items {
                    none if none.is_empty() && skips_closed && self.is_exact() => {
                        self.open_conflict_page(filter, None, 2).await?.0.items
                    }
                    found => found,
                }
            }
            _ => Vec::new(),
        };
        match &found[..] {
            [only] => Ok((only.files.first().ok_or_else(wrong_reply)?.file, only.id)),
            [] => {
                fail!(NotFound, "no open conflict's id starts with {prefix:?}"; "it may be decided already")
            }
            _ => fail!(Ambiguous, "several open conflicts start with {prefix:?}"; "give more digits"),
        }
    }
}
