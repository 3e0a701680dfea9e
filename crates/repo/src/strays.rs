//! Strays: files that are put in a directory while it moves, or by someone who has not seen it move.
//!
//! A claim's look finds them. The move then takes them along, or the change that has missed the move is held. Where
//! that cannot be, because the stray has no claim or the move can make no second attempt, a further change moves them.
//! A node cannot sign one, so there the result names them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{TryFutureExt, TryStreamExt};
use ogv_core::api::{Answer, Call, FILES_PER_READ, Hindrance, Listed, Query, Reply, Target};
use ogv_core::{
    DirectoryMove, Driver, EditId, FileId, Hash, Level, OpId, Placement, RepoPath, Result, Signed, Source,
    Step, Token, Wanted, limits,
};
use ogv_edit::{Draft, Left, Sealed};
use tokio::time::timeout;

use crate::outcome::files_of;
use crate::reading::Reading;
use crate::whole::Whole;
use crate::{Client, Landed, Plan, wrong_reply};

/// On a change that knowingly has new paths in directories that have moved: a short hash of each.
const STAYS_LABEL: &str = "ogv.stays";
/// A saved change waits so long to hear of moves in other regions.
const LOOK: Duration = Duration::from_secs(2);
/// With `global` placement a move can land beyond a cut that has just begun. This is enough for another region to answer,
/// or for the node to give up and say what it knows.
const GLOBAL_LOOK: Duration = Duration::from_secs(8);
/// How often a file is moved after a directory that keeps moving.
const FOLLOWS: usize = 4;

/// The directory of a path, unless that is the root.
pub(crate) fn directory_of(path: &RepoPath) -> Option<RepoPath> {
    path.directories().last()
}

fn outline(file: FileId) -> (Target, Wanted) {
    (Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() })
}

fn mark(directory: &RepoPath) -> String {
    Hash::of(directory.as_bytes()).to_string()[..12].into()
}

/// The label for [`Plan::stays`].
pub(crate) fn label_staying(directories: &BTreeSet<RepoPath>) -> Option<(String, String)> {
    let marks = Vec::from_iter(directories.iter().map(mark).take(limits::NAME_BYTES / 13));
    (!marks.is_empty()).then(|| (STAYS_LABEL.into(), marks.join(" ")))
}

/// For [`Plan::stays`]: the directory of `path`, if it goes to that of `to` and nowhere else. No path has a NUL.
pub(crate) fn only_move(path: &RepoPath, to: &RepoPath) -> RepoPath {
    RepoPath::new([path, to].map(|it| directory_of(it).unwrap_or_default().0).join(&0))
}

/// Whether a change with these labels means a file to be at `path`, though its directory's move would put it at `to`.
/// With `None`, wherever that has gone.
pub(crate) fn stays(labels: &BTreeMap<String, String>, path: &RepoPath, to: Option<&RepoPath>) -> bool {
    let mut names = directory_of(path).into_iter().chain(to.map(|to| only_move(path, to)));
    labels.get(STAYS_LABEL).is_some_and(|marks| names.any(|it| marks.contains(&mark(&it))))
}

/// The paths in directories that a change gives its files, each with the edit that does so.
pub(crate) struct Placed<'a> {
    files: BTreeMap<FileId, (EditId, &'a RepoPath)>,
    labels: Option<&'a BTreeMap<String, String>>,
}

impl<'a> Placed<'a> {
    pub fn by(sealed: &'a Sealed) -> Self {
        let files = sealed.edits().filter_map(|(id, edit)| {
            Some((edit.file(id), (id, &edit.entry().filter(|it| directory_of(&it.path).is_some())?.path)))
        });
        Self { files: files.collect(), labels: sealed.operations().last().map(|last| &last.op.labels) }
    }

    /// See [`stays`].
    pub fn stays(&self, file: FileId, to: Option<&RepoPath>) -> bool {
        self.labels.zip(self.files.get(&file)).is_some_and(|(labels, (_, path))| stays(labels, path, to))
    }
}

/// The new path that a draft gives each file which exists, or `None` if it deletes that.
fn renames(draft: &Draft) -> BTreeMap<FileId, Option<RepoPath>> {
    let names = draft.edits().filter(|edit| matches!(edit, ogv_core::Edit::Name { change: Some(_), .. }));
    names.map(|edit| (edit.file(EditId::default()), edit.entry().map(|it| it.path.clone()))).collect()
}

/// What a result says of a file that was at `at`, in a directory that has moved.
fn account_of(at: RepoPath, to: RepoPath, has_followed: bool) -> Left {
    let (reason, path) = match has_followed {
        true => (format!("its directory has been moved, so it is here and not at {at:?}"), to),
        false => (format!("its directory has been moved, and it could not follow to {to:?}"), at),
    };
    Left { path, line: None, reason }
}

impl Plan {
    /// The paths in directories that it gives files, but for those that [stay](Plan::stays).
    pub(crate) fn placed(&self) -> impl Iterator<Item = &RepoPath> {
        let paths = self.draft.edits().filter_map(|edit| Some(&edit.entry()?.path));
        paths.filter(|path| directory_of(path).is_some_and(|it| !self.stays.contains(&it)))
    }
}

impl Client {
    /// Has a decision that takes a held change make that change's directory moves, with all that is there by now.
    pub(crate) async fn carry_moves(&self, draft: &mut Draft, reading: &Reading) -> Result<()> {
        let (renames, live) = (renames(draft), self.live());
        let claims = reading.operations.values().filter_map(|it| Some((&it.op, it.op.claim()?)));
        let moves = Vec::from_iter(claims.flat_map(|(op, claim)| claim.moves.iter().map(move |it| (op, it))));
        for (op, moved) in moves {
            let DirectoryMove { from, to } = moved;
            let is_made = reading.case().files().any(|(view, _)| {
                let path = &view.last_entry.path;
                path.is_within(from) && renames.get(&view.file) == Some(&Some(path.moved(from, to)))
            });
            if !is_made || draft.claiming.moves.iter().any(|it| it.from == *from) {
                continue;
            }
            draft.claiming.moves.push(moved.clone());
            let listed: Vec<Listed> = live.list(from.clone(), true).try_collect().await?;
            let added = listed.iter().filter_map(|it| it.file).filter(|(file, _)| !draft.changes(*file));
            let mut added = live.read_all(added.map(|(file, _)| outline(file)).collect()).await?;
            // Its own author has put a later file there knowingly.
            let namers = added.iter().map(|view| view.source(view.named_by).author).chain([op.author]);
            let authors = live.authors(Vec::from_iter(namers)).await?;
            let key = |grant| authors.get(grant).grant.key;
            let is_meant = |by: &Source| key(by.author) == key(op.author) && by.stamp > op.stamp;
            added.retain(|view| {
                view.in_tree && view.last_entry.path.is_within(from) && !is_meant(view.source(view.named_by))
            });
            let paths = Vec::from_iter(added.iter().map(|view| view.last_entry.path.moved(from, to)));
            let mut taken = Vec::from_iter(draft.edits().filter_map(|edit| Some(edit.entry()?.path.clone())));
            let occupants = live.occupants(paths.iter().cloned().collect(), &BTreeSet::new(), 1).await?;
            taken.extend(occupants.into_iter().map(|(_, path)| path));
            for (view, path) in added.iter().zip(paths) {
                let is_free = !taken.iter().any(|it| it.clashes_with(&path));
                if is_free {
                    draft.rename(view, path.clone())?;
                }
                draft.account.left.push((account_of(view.last_entry.path.clone(), path, is_free), None));
            }
        }
        Ok(())
    }

    /// The directories of those paths that have been moved after `since` just as one of these changes moves them.
    #[doc(hidden)]
    pub async fn vacated_by(
        &self,
        changes: BTreeSet<OpId>,
        paths: Vec<RepoPath>,
        since: &Token,
    ) -> Result<Vec<RepoPath>> {
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let moved = paths.iter().zip(self.moved(paths.clone(), since.clone()).await?);
        let moved = Vec::from_iter(moved.filter_map(|(path, to)| Some((path, to?))));
        let (mut read, mut vacated) = (BTreeSet::new(), Vec::new());
        for op in changes.into_iter().filter(|_| !moved.is_empty()) {
            if read.contains(&op) {
                continue;
            }
            let operations = self.change_of(op).await?.operations;
            read.extend(operations.iter().map(|it| it.id));
            for DirectoryMove { from, to } in
                operations.iter().filter_map(|it| it.op.claim()).flat_map(|it| &it.moves)
            {
                let within = Vec::from_iter(moved.iter().filter(|(path, _)| path.is_within(from)));
                let meant = Vec::from_iter(within.iter().map(|(path, _)| path.moved(from, to)));
                let onward = self.moved(meant.clone(), since.clone()).await?;
                for (((path, now), meant), onward) in within.into_iter().zip(meant).zip(onward) {
                    vacated.extend(directory_of(path).filter(|_| *now == onward.unwrap_or(meant)));
                }
            }
        }
        Ok(vacated)
    }

    /// The files that are still in the directories which a node has moved for a program. They came after its draft,
    /// and a node may not move them.
    pub(crate) async fn left_behind(&self, change: &Whole) -> Result<Vec<Left>> {
        let claim = change.operations.iter().find_map(|it| it.op.claim());
        let Some(claim) = claim.filter(|it| it.driver == Driver::Node && !it.moves.is_empty()) else {
            return Ok(Vec::new());
        };
        let steps = self.set(change.id).await?.map(|set| set.steps).unwrap_or_default();
        let [(Step::Publish, publish), ..] = steps[..] else { return Ok(Vec::new()) };
        let packs = self.operation(publish).await?.op.rests_on.meet(&self.cut().await?.0);
        let (then, mut left) = (self.at(Token { packs, ..self.token() }), Vec::new());
        let own = BTreeSet::from_iter(change.operations.iter().flat_map(files_of));
        for DirectoryMove { from, to } in &claim.moves {
            let listed: Vec<Listed> = then.list(from.clone(), true).try_collect().await?;
            let others = listed.iter().filter_map(|it| it.file).filter(|(file, _)| !own.contains(file));
            for view in self.read_all(others.map(|(file, _)| outline(file)).collect()).await? {
                let (path, reason) = (
                    view.last_entry.path,
                    format!("it was added after the draft, and has not moved to {to:?}"),
                );
                left.extend((view.in_tree && path.is_within(from)).then_some(Left {
                    path,
                    line: None,
                    reason,
                }));
            }
        }
        Ok(left)
    }

    /// The files that a node has drafted in directories which have been moved since.
    pub(crate) async fn missed_moves(&self, operations: &[Signed]) -> Result<BTreeMap<FileId, Hindrance>> {
        let mut obstacles = BTreeMap::new();
        for (signed, drafted) in operations.iter().filter_map(|it| Some((it, it.op.drafted_at()?))) {
            let edits = files_of(signed).zip(signed.op.edits());
            let (files, paths): (Vec<_>, _) =
                edits.filter_map(|(file, edit)| Some((file, edit.entry()?.path.clone()))).unzip();
            let (cut, token) = self.cut().await?;
            // If it came in a bundle, those packs are another cluster's.
            if cut.covers(drafted) {
                let moved = self.moved(paths, Token { packs: drafted.clone(), ..token }).await?;
                obstacles.extend(
                    files.into_iter().zip(moved).filter_map(|(file, to)| Some((file, Hindrance::Moved(to?)))),
                );
            }
        }
        Ok(obstacles)
    }

    /// Has an undo of these moves record each directory that it empties by moving files back.
    pub(crate) async fn move_back(&self, undone: &[DirectoryMove], draft: &mut Draft) -> Result<()> {
        let (renames, origins) = (renames(draft), BTreeSet::from_iter(undone.iter().map(|it| &it.from)));
        for from in BTreeSet::from_iter(undone.iter().map(|it| &it.to)).into_iter().take(limits::CLAIM_PATHS)
        {
            let listed: Vec<Listed> = self.list(from.clone(), true).try_collect().await?;
            let files = listed.iter().filter_map(|it| Some((&it.path, renames.get(&it.file?.0)?)));
            let files = Vec::from_iter(files);
            let to = files.iter().find_map(|(path, back)| {
                let to = RepoPath::new(back.as_ref()?.0.strip_suffix(&path.0[from.0.len()..])?);
                (origins.contains(&to) && !to.is_within(from)).then_some(to)
            });
            let to = to.filter(|_| files.len() == listed.len());
            draft.claiming.moves.extend(to.map(|to| DirectoryMove { from: from.clone(), to }));
        }
        Ok(())
    }

    /// After a change with no claim is saved, has its files follow the directories that have moved meanwhile. A move
    /// that this does not hear of looks later, and takes them along.
    pub(crate) async fn follow_late_moves(&self, sealed: &Sealed, seen: &Token, landed: &mut Landed) {
        let all = Placed::by(sealed);
        let placed = Vec::from_iter(all.files.iter().filter(|(file, _)| !all.stays(**file, None)));
        if placed.is_empty() || self.level() < Level::CLAIMS {
            return;
        }
        let mut paths = BTreeMap::new();
        paths.extend(placed.iter().map(|&(_, &(_, path))| (directory_of(path), path.clone())));
        // The change has landed, whatever this comes to.
        let asked = Vec::from_iter(paths.values().cloned());
        // If some group is out of reach, this node may have heard of the move all the same.
        let heard = async |_| {
            timeout(LOOK, self.moved(asked.clone(), seen.clone())).await.map_err(|_| wrong_reply())?
        };
        let Ok(moved) = self.moved_at_last(asked.clone(), seen).or_else(heard).await else { return };
        let moves =
            paths.into_iter().zip(moved).filter_map(|((from, _), to)| Some((from?, directory_of(&to?)?)));
        let moves = BTreeMap::from_iter(moves);
        let strays = placed.into_iter().filter_map(|(&file, &(edit, path))| {
            let (from, to) = moves.get_key_value(&directory_of(path)?)?;
            let to = Some(path.moved(from, to)).filter(|to| !all.stays(file, Some(to)))?;
            Some(Stray { file, named_by: Some(edit), at: path.clone(), to })
        });
        let left = self.move_strays(strays.collect()).await;
        landed.left.extend(left);
        landed.token = self.token();
    }

    /// As `moved`, once the moves that are landing anywhere have ended.
    async fn moved_at_last(&self, paths: Vec<RepoPath>, since: &Token) -> Result<Vec<Option<RepoPath>>> {
        let mut calls = vec![Call::Latest];
        let patience = match self.cluster().layout().layout.placement {
            Placement::Global => GLOBAL_LOOK.min(self.timeout()).max(LOOK),
            Placement::Regional => LOOK,
        };
        for paths in paths.chunks(FILES_PER_READ) {
            loop {
                calls.push(Call::Query(Query::Moving(paths.to_vec())));
                let look = self.without_retries().with_timeout(patience);
                let replies = timeout(patience, look.chain(std::mem::take(&mut calls))).await;
                let Some(Reply::Answer(Answer::Moving(claims))) =
                    replies.map_err(|_| wrong_reply())??.pop().transpose()?
                else {
                    return Err(wrong_reply());
                };
                let Some(&claim) = claims.first() else { break };
                timeout(self.timeout(), self.await_end(claim)).await.map_err(|_| wrong_reply())??;
            }
        }
        self.moved(paths, since.clone()).await
    }

    async fn await_end(&self, claim: ogv_core::OpId) -> Result<()> {
        while self.set(claim).await?.is_some_and(|it| it.steps.is_empty()) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        Ok(())
    }

    /// Lands a change that moves those which are still where they were found, and another if their new directory has
    /// moved meanwhile. It leaves no conflict if it cannot land. Says where each has ended up.
    #[doc(hidden)]
    pub async fn move_strays(&self, strays: Vec<Stray>) -> Vec<Left> {
        let origins = BTreeMap::from_iter(strays.iter().map(|it| (it.file, it.at.clone())));
        let (client, mut strays, mut seen) = (self.apart().live(), strays, self.token());
        // Whatever fails, each is accounted for where it was last found.
        for _ in 0..FOLLOWS {
            let Ok(true) = client.try_moving(&mut strays).await else { break };
            let targets = strays.iter().map(|it| it.to.clone()).collect();
            let Ok(moved) = client.moved_at_last(targets, &seen).await else { break };
            seen = client.token();
            for (stray, to) in strays.iter_mut().zip(moved) {
                stray.to = to.unwrap_or_else(|| stray.to.clone());
            }
        }
        let left = |Stray { file, at, to, .. }| match at == to {
            true => (origins[&file] != to).then(|| account_of(origins[&file].clone(), to, true)),
            false => Some(account_of(at, to, false)),
        };
        strays.into_iter().filter_map(left).collect()
    }

    /// Notes where each is, and forgets those that are no strays. Returns whether it has tried to move any.
    async fn try_moving(&self, strays: &mut Vec<Stray>) -> Result<bool> {
        if strays.is_empty() {
            return Ok(false);
        }
        let reads = |strays: &[Stray]| strays.iter().map(|it| outline(it.file)).collect();
        let mut views = self.read_all(reads(strays)).await?.into_iter();
        let mut found = Vec::new();
        strays.retain_mut(|stray| {
            let view = views.next().expect("each was read");
            let (path, namer) = (&view.last_entry.path, view.source(view.named_by).edit);
            if view.in_tree && *path == stray.to {
                (stray.at, stray.named_by) = (stray.to.clone(), Some(namer));
                return true;
            }
            let is_there = view.in_tree && *path == stray.at && stray.named_by.is_none_or(|it| it == namer);
            found.extend(is_there.then(|| (view, stray.to.clone())));
            is_there
        });
        if found.is_empty() {
            return Ok(false);
        }
        // One whose path is taken must not keep the others back.
        let (files, paths) = found.iter().map(|(view, to)| (view.file, to.clone())).unzip();
        let taken = self.occupants(paths, &files, 1).await?;
        found.retain(|(_, to)| !taken.iter().any(|(_, path)| path.clashes_with(to)));
        let mut plan = Plan { is_routine: true, ..Plan::default() };
        found.into_iter().try_for_each(|(view, to)| plan.draft.rename(&view, to))?;
        if plan.is_empty() {
            return Ok(false);
        }
        self.land_plan(plan, Stray::MESSAGE, None).await?;
        for (view, stray) in self.read_all(reads(strays)).await?.into_iter().zip(strays) {
            if view.last_entry.path == stray.to {
                (stray.at, stray.named_by) = (stray.to.clone(), Some(view.source(view.named_by).edit));
            }
        }
        Ok(true)
    }
}

/// A file that is to follow its directory.
#[doc(hidden)]
pub struct Stray {
    pub file: FileId,
    /// If another edit has named it since this one, it is where somebody wants it.
    pub named_by: Option<EditId>,
    pub at: RepoPath,
    pub to: RepoPath,
}

impl Stray {
    /// That of the change which moves it. An import knows by this that nobody has chosen the new path.
    pub const MESSAGE: &str = "Follow a directory that has been moved";
}
