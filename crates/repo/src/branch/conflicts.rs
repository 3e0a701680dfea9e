//! A branch's conflicts, one for each file, in the form that main's have.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{
    ConflictId, ConflictKind, Edit, FileId, FileView, Hash, RepoPath, Result, Source, TrackKind, Wanted,
    fail, split_lines,
};
use ogv_edit::branch::{LaidFile, Sides, conflict_id};
use ogv_edit::is_binary;
use ogv_edit::predict::items;

use super::rivals::{Stretch, by_author};
use super::stuck::last_path;
use super::{BranchAt, Stuck};
use crate::report::{CONTEXT, Conflict, Contender, Credit, Proposes, Side, Suggested};
use crate::{ConflictPage, Listing, Seen, Sight, Snapshot};

/// One file's conflict at one cut.
pub(super) struct Contest {
    pub at: BranchAt,
    pub id: FileId,
    pub file: LaidFile,
    pub stuck: Vec<Stuck>,
    /// What other authors have among those.
    pub beneath: Vec<Stuck>,
    /// If it has no stuck edit, the files that keep it from its path.
    pub occupants: Vec<FileView>,
    /// Then a keep replaces all of it.
    pub is_generated: bool,
}

/// A contender, before its author and message are known.
struct Party<'a> {
    source: Source,
    in_tree: bool,
    is_built_on: bool,
    change: Option<Sides>,
    /// The file that its sides are placed in.
    now: Option<&'a FileView>,
    /// Where it has sides.
    stretches: Vec<Stretch>,
}

impl Snapshot {
    /// [`Snapshot::conflict_page`], on a branch.
    pub(crate) async fn branch_conflicts(
        &self,
        listing: &Listing,
        after: Option<&str>,
        limit: u32,
    ) -> Result<ConflictPage> {
        let (at, after) = (self.branch_at().await?, after.map(str::parse::<ConflictId>).transpose()?);
        let files = BTreeSet::from_iter(
            at.contested().await?.iter().map(|(file, _)| (conflict_id(at.name(), *file), *file)),
        );
        let mut page = ConflictPage { conflicts: Vec::new(), next: None, token: at.token().clone() };
        for (_, file) in files.into_iter().filter(|(id, _)| Some(*id) > after).collect::<Vec<_>>() {
            if page.conflicts.len() >= limit as usize {
                page.next = page.conflicts.last().map(|last| last.id.to_string());
                break;
            }
            let conflict = self.report_contest(&self.contest(&at, file).await?, false).await?;
            let grants = conflict.contenders.iter().map(|it| it.credit.grant).collect();
            let is_theirs = match listing.author {
                Some(author) => !self.of_same_key(author, grants).await?.is_empty(),
                None => true,
            };
            page.conflicts.extend(Some(conflict).filter(|it| is_theirs && it.path.is_within(&listing.scope)));
        }
        Ok(page)
    }

    /// [`Snapshot::find_conflict`], on a branch.
    pub(crate) async fn find_on_branch(&self, prefix: &str) -> Result<Seen> {
        let at = self.branch_at().await?;
        let all = at.contested().await?.into_iter().map(|(file, _)| (conflict_id(at.name(), file), file));
        let digits = prefix.to_ascii_lowercase();
        match Vec::from_iter(all.filter(|(id, _)| id.to_string().starts_with(&digits)))[..] {
            _ if prefix.is_empty() => fail!(Invalid, "the conflict's id is empty"; "give the start of one"),
            [(id, file)] => Ok(Seen::outline(id, at.token().clone(), file)),
            [] => {
                fail!(NotFound, "no open conflict of the branch {} starts with {prefix:?}", at.name(); "it may be decided already")
            }
            _ => fail!(Ambiguous, "several open conflicts start with {prefix:?}"; "give more digits"),
        }
    }

    /// [`Snapshot::sides`], on a branch.
    pub(crate) async fn sides_on_branch(&self, seen: &Seen) -> Result<Conflict> {
        self.report_contest(&self.contest_as_seen(seen).await?, true).await
    }

    pub(super) async fn contest_as_seen(&self, seen: &Seen) -> Result<Contest> {
        self.observe(&seen.token)?;
        let then = self.at(seen.token.clone());
        let file = then.find_on_branch(&seen.conflict.to_string()).await?.file.unwrap_or_default();
        self.contest(&then.branch_at().await?, file).await
    }

    /// This is on the branch of `at`.
    pub(super) async fn contest(&self, at: &BranchAt, id: FileId) -> Result<Contest> {
        let (file, then, mut occupants) = (at.file(id).await?, self.at(at.token().clone()), Vec::new());
        if let Some(entry) =
            file.view.as_ref().and_then(|it| it.entry.as_ref()).filter(|_| file.stuck.is_empty())
        {
            let others = then.sites([entry.path.clone()].into(), 2).await?.occupants.into_iter();
            let reads = Vec::from_iter(
                others.filter(|it| it.0 != id).map(|(other, _)| (Target::File(other), Wanted::default())),
            );
            occupants = then.read_all(reads).await?;
        }
        let stuck = at.stuck(&file).await?;
        let beneath = at.stuck_beneath(&stuck, &file).await?;
        let is_generated = self.rules().await?.is_generated(&last_path(&file, &stuck));
        Ok(Contest { at: at.clone(), id, stuck, beneath, file, occupants, is_generated })
    }

    pub(super) async fn report_contest(&self, contest: &Contest, has_sides: bool) -> Result<Conflict> {
        let (parties, path) = (contest.parties(), contest.path());
        // A merge starts from the file that the tree has at this path.
        let view =
            contest.occupants.iter().find(|it| it.last_entry.path == path).or(contest.file.view.as_ref());
        let ops = parties.iter().filter(|_| has_sides).map(|it| it.source.edit.op).collect();
        let grants = Vec::from_iter(parties.iter().map(|it| it.source.author));
        let (authors, operations) = futures::try_join!(self.authors(grants), self.by_id(ops))?;
        let contender = |Party { source, in_tree, is_built_on, change, now, stretches }: &Party| {
            let (op, (proposes, does)) =
                (operations.get(&source.edit.op).map(|it| &it.op), proposal(change.as_ref()));
            Contender {
                edit: source.edit,
                credit: Credit::of(source, &authors),
                in_tree: *in_tree,
                message: op.map(|op| op.message.clone()),
                labels: op.map(|op| op.labels.clone()).unwrap_or_default(),
                proposes,
                entry: change
                    .as_ref()
                    .filter(|it| it.changes_name())
                    .and_then(|it| it.ours.as_ref()?.entry.clone()),
                settles: Vec::new(),
                does,
                sides: change
                    .iter()
                    .flat_map(|change| sides_of(change, *now, stretches, &path))
                    .map(|side| Side { is_built_on: *is_built_on, ..side })
                    .collect(),
            }
        };
        let mut contenders = Vec::from_iter(parties.iter().map(contender));
        let only_adds =
            |it: &Contender| it.does.is_none() && it.sides.iter().all(|side| side.base == Some(Bytes::new()));
        let tops = || contenders.iter().zip(&parties).filter(|(_, it)| !it.is_built_on).map(|(it, _)| it);
        let suggested = if tops().all(only_adds) { Suggested::All } else { Suggested::Keep };
        let proposed = |what| tops().filter(|it| it.proposes == what).count();
        let kind = match () {
            () if contest.stuck.is_empty() => ConflictKind::PathTaken,
            () if proposed(Proposes::Delete) > 0 => ConflictKind::DeletedAndEdited,
            () if proposed(Proposes::Lines) > 0 => ConflictKind::Contended(TrackKind::Content),
            () => ConflictKind::Contended(TrackKind::Name),
        };
        contenders.iter_mut().for_each(|it| it.sides.retain(|_| has_sides));
        Box::pin(contest.name_other_files(&mut contenders)).await?;
        let id = conflict_id(contest.at.name(), contest.id);
        let seen = Seen::outline(id, contest.at.token().clone(), contest.id);
        self.suggesting_no_blend(Conflict {
            id,
            kind,
            file: contest.id,
            paths: vec![path.clone()],
            path,
            files: 1,
            total: contenders.len() as u32,
            contenders,
            has_sides,
            text: view.filter(|it| has_sides && it.lines.blob.is_none()).map(|it| it.lines.text.clone()),
            suggested,
            seen: if has_sides { seen.with_sight(Sight::File) } else { seen },
        })
        .await
    }
}

impl Contest {
    pub fn path(&self) -> RepoPath {
        last_path(&self.file, &self.stuck)
    }

    /// The edit in the tree that stands for what the stuck ones have met, and the first change that it meets.
    pub fn rival(&self) -> Option<(&Source, &Sides)> {
        let mut all = self.stuck.iter().flat_map(|it| &it.sides);
        all.find_map(|sides| Some((rival_of(sides, self.file.view.as_ref()?)?, sides)))
    }

    /// Those in the tree come first.
    fn parties(&self) -> Vec<Party<'_>> {
        let now = self.file.view.as_ref();
        if self.stuck.is_empty() {
            let party = |view| {
                let (source, change) = (
                    FileView::source(view, view.named_by).clone(),
                    Sides { base: None, ours: Some(view.clone()) },
                );
                Party {
                    source,
                    in_tree: view.file != self.id,
                    is_built_on: false,
                    stretches: stretches_of(Some(&change), Some(view)),
                    change: Some(change),
                    now: Some(view),
                }
            };
            return self.occupants.iter().chain(now).map(party).collect();
        }
        let held = |(it, is_built_on): (&Stuck, bool)| {
            Some(Party {
                source: self.at.edit(it.last())?.source(),
                in_tree: false,
                is_built_on,
                change: it.sides.clone(),
                stretches: stretches_of(it.sides.as_ref(), now),
                now,
            })
        };
        let all = self.beneath.iter().map(|it| (it, true)).chain(self.stuck.iter().map(|it| (it, false)));
        let held = Vec::from_iter(all.filter_map(held));
        self.rivals(&held).into_iter().chain(held).collect()
    }

    /// One for each author of what the `held` ones meet. Of all that the file has had since, only that is shown.
    fn rivals(&self, held: &[Party]) -> Vec<Party<'_>> {
        let Some(((first, sides), now)) = self.rival().zip(self.file.view.as_ref()) else {
            return Vec::new();
        };
        let change = Sides { base: sides.base.clone(), ours: Some(now.clone()) };
        let held = Vec::from_iter(held.iter().flat_map(|it| &it.stretches).map(|[.., at]| at));
        let mut met = stretches_of(Some(&change), Some(now));
        met.retain(|[.., at]| {
            self.is_generated
                || held.is_empty()
                || held.iter().any(|it| it.start <= at.end && at.start <= it.end)
        });
        let party = |(source, stretches): (&Source, _)| {
            let mut change = change.clone();
            // A change of its name is the first one's.
            if let Some(base) = change.base.as_mut().filter(|_| source.edit != first.edit) {
                base.entry.clone_from(&now.entry);
            }
            let (source, change) = (source.clone(), Some(change));
            Party { source, in_tree: true, is_built_on: false, change, now: Some(now), stretches }
        };
        by_author(&change, now, first, met).into_iter().map(party).collect()
    }
}

fn stretches_of(change: Option<&Sides>, now: Option<&FileView>) -> Vec<Stretch> {
    change.filter(|it| it.changes_lines()).map(|it| it.stretches(now)).unwrap_or_default()
}

/// The latest of the edits that a change has met in the file as it is now. One whose lines stand there comes before a
/// removal, and before the merge that has brought them.
fn rival_of<'a>(sides: &Sides, now: &'a FileView) -> Option<&'a Source> {
    let base = sides.base.as_ref()?;
    let (known, named_by) =
        (BTreeSet::from_iter(base.sources.iter().map(|it| it.edit)), now.source(now.named_by));
    if !now.in_tree || sides.changes_name() && base.entry != now.entry {
        return Some(named_by);
    }
    let stretches = Vec::from_iter(sides.stretches(Some(now)).into_iter().map(|[.., at]| at));
    let latest = |runs, reach: usize| {
        let is_near = |index: usize| {
            stretches.is_empty() || stretches.iter().any(|at| (at.start..at.end + reach).contains(&index))
        };
        let near = items(runs)
            .enumerate()
            .filter(|(index, _)| is_near(*index))
            .map(|(_, (edit, _))| now.source(edit));
        near.filter(|it| !known.contains(&it.edit)).max_by_key(|it| it.stamp)
    };
    latest(&now.lines.origins, 0).or_else(|| latest(&now.gaps, 1))
}

fn proposal(change: Option<&Sides>) -> (Proposes, Option<String>) {
    let Some(change) = change else {
        return (
            Proposes::Omitted,
            Some("was made on a version that is not known; `ogv show` has it".into()),
        );
    };
    let kind = if change.changes_lines() && change.base.is_some() { Proposes::Lines } else { Proposes::Name };
    let [old, new] = [&change.base, &change.ours].map(|view| view.as_ref().and_then(|it| it.entry.as_ref()));
    match (old, new) {
        (_, None) => (Proposes::Delete, Some("deletes the file".into())),
        (None, Some(new)) => (kind, Some(format!("puts a file at {:?}", new.path))),
        (Some(old), Some(new)) if old.path != new.path => {
            (kind, Some(format!("moves the file to {:?}", new.path)))
        }
        (Some(old), Some(new)) if old != new => (kind, Some("changes the file's mode".into())),
        _ => (Proposes::Lines, None),
    }
}

/// The size and the hash of a file that has no lines to show.
pub(super) fn opaque(view: Option<&FileView>) -> Option<(u64, Hash)> {
    let (blob, text) = (&view?.lines.blob, &view?.lines.text);
    blob.as_ref()
        .map(|it| (it.size, it.hash))
        .or_else(|| is_binary(text).then(|| (text.len() as u64, Hash::of(text))))
}

fn sides_of(change: &Sides, now: Option<&FileView>, stretches: &[Stretch], path: &RepoPath) -> Vec<Side> {
    let views = [change.base.as_ref(), change.ours.as_ref(), now];
    let lines = views.map(|view| Vec::from_iter(view.iter().flat_map(|it| split_lines(&it.lines.text))));
    let opaque = views.map(opaque);
    let text = |version: usize, at: Range<usize>| {
        let all = &lines[version];
        opaque[version].is_none().then(|| Bytes::from(all[at.start..at.end.min(all.len())].concat()))
    };
    let side = |[base, ours, at]: Stretch| Side {
        path: path.clone(),
        start: at.start as u32,
        end: at.end as u32,
        base: text(0, base),
        text: text(1, ours),
        now: text(2, at.clone()),
        rewritten_by: Vec::new(),
        above: text(2, at.start.saturating_sub(CONTEXT as usize)..at.start).unwrap_or_default(),
        below: text(2, at.end..at.end + CONTEXT as usize).unwrap_or_default(),
        opaque: [opaque[0], opaque[1]],
        is_built_on: false,
    };
    stretches.iter().cloned().map(side).collect()
}

/// Whether an edit only gives up others.
pub(super) fn is_idle(edit: &Edit) -> bool {
    edit.hunks().is_empty() && matches!(edit, Edit::Content { .. } | Edit::Name { change: None, .. })
}
