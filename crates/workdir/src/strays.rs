//! New files in a directory that has been moved, while the copy still has it at its old path.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{DirectoryMove, FileId, Level, RepoPath, Result, Token, Wanted};

use crate::changes::Change;
use crate::ignores::{self, Ignores};
use crate::index::Updates;
use crate::merging::arrivals;
use crate::scan;
use crate::stage::Candidate;
use crate::tree::split;
use crate::{Skipped, WorkingCopy};

/// Cuts that are asked about at once.
const ASKS: usize = 32;

/// Which moves of directories the author of some changes has seen.
pub(crate) struct MovesSeen {
    /// All those in this cut.
    pub cut: Token,
    /// And those of these directories, which are later.
    pub stays: BTreeSet<RepoPath>,
}

impl MovesSeen {
    fn may_stray(&self, path: &RepoPath) -> bool {
        path.directories().last().is_some_and(|it| !self.stays.contains(&it))
    }
}

/// A file that is in the nearest directory above some new ones that has any.
struct Neighbour {
    file: FileId,
    directory: RepoPath,
    /// Those of the new files.
    beside: BTreeSet<RepoPath>,
}

/// A new file whose directory a sync is about to move.
pub(crate) struct Stray {
    from: RepoPath,
    to: RepoPath,
    /// The tracked files about it that make the move.
    neighbours: Vec<FileId>,
    /// Whether it may have been made after the move, before a visit to an older cut.
    is_unsure: bool,
}

/// Any path that is directly in a directory moves with it.
fn within(directory: &RepoPath) -> RepoPath {
    RepoPath::new([directory.as_bytes(), b"/-"].concat())
}

impl WorkingCopy {
    /// Call it before a sync. After that, a land takes the moves for seen.
    pub(crate) async fn strays(
        &mut self,
        exact: &Client,
        candidates: &BTreeMap<FileId, Candidate>,
    ) -> Result<Vec<Stray>> {
        let moving = candidates.values().filter_map(|it| {
            let from = it.moved_from.as_ref().unwrap_or(&it.here.as_ref()?.1).directories().last()?;
            let to = it.entry.as_ref().map(|entry| &entry.path).or(it.elsewhere.as_ref())?;
            (split(to).0 != from).then_some((from, it.file))
        });
        let moving = BTreeMap::from_iter(moving);
        if moving.is_empty() || exact.level() < Level::CLAIMS {
            return Ok(Vec::new());
        }
        let mut survey = self.survey(&[], false)?;
        self.find_moves(exact, &mut survey).await?;
        let mut new = self.choose(survey)?.files;
        new.retain(|it| it.was.is_none());
        let seen = self.moves_seen(exact, &new).await?;
        let paths = Vec::from_iter(new.iter().map(Change::path).filter(|it| seen.may_stray(it)).cloned());
        let moved = exact.moved(paths.clone(), seen.cut).await?;
        let stray = |(from, to): (RepoPath, Option<RepoPath>)| {
            let (to, directory) = (to?, split(&from).0);
            let about = moving.iter().filter(|(other, _)| other.clashes_with(&directory));
            let neighbours = about.map(|(_, file)| *file).collect();
            Some(Stray { from, to, neighbours, is_unsure: self.state.is_pinned })
        };
        Ok(paths.into_iter().zip(moved).filter_map(stray).collect())
    }

    /// The files that a sync is about to put in directories which the user has moved, and has not landed.
    pub(crate) fn late_arrivals(&mut self, candidates: &BTreeMap<FileId, Candidate>) -> Result<Vec<Skipped>> {
        let (arrivals, moves) = (arrivals(candidates), self.state.moves());
        let vacated = BTreeSet::from_iter(moves.iter().flat_map(|(_, from, _)| from.directories()));
        let mut is_any_gone = false;
        for directory in BTreeSet::from_iter(arrivals.iter().flat_map(RepoPath::directories)) {
            is_any_gone = is_any_gone
                || self.tree.has(&directory) == Ok(false)
                    && (vacated.contains(&directory) || !self.index.within(&directory)?.is_empty());
        }
        if !is_any_gone {
            return Ok(Vec::new());
        }
        let changes = self.survey(&[], false)?.files;
        let moved = self.moved_directories(&changes, &[])?;
        let note = |path: RepoPath| {
            let DirectoryMove { from, to } = moved.iter().rfind(|it| path.is_within(&it.from))?;
            let reason = format!(
                "others have put it in {from:?}, which you have moved to {to:?}; move it too, or it stays"
            );
            Some(Skipped { path, reason })
        };
        Ok(arrivals.into_iter().filter_map(note).collect())
    }

    /// Moves them after their directories, once the sync has moved those, and says what became of each. Only a file
    /// that a land would take moves, and only to where it still would.
    pub(crate) fn bring_along(&mut self, mut strays: Vec<Stray>) -> Result<Vec<Skipped>> {
        strays
            .retain(|it| it.neighbours.iter().all(|file| self.state.seen(*file) == Some(&self.state.token)));
        let landing = self.would_land(strays.iter().map(|it| it.from.clone()).collect())?;
        strays.retain(|it| landing.contains(&it.from));
        if strays.iter().any(|it| split(&it.from).1 == ignores::FILE) {
            self.withhold_ignored(RepoPath::clone)?;
        }
        let (mut targets, mut hidden) =
            (Vec::from_iter(strays.iter().map(|it| (it.to.clone(), &it.from))), Vec::new());
        targets.sort();
        Ignores::root(&self.tree, &self.state.outer_ignores, self.git_rules)
            .hidden_among(&targets, &mut hidden)?;
        let (hidden, mut moved) =
            (BTreeSet::from_iter(hidden.into_iter().map(|(from, _)| *from)), BTreeMap::new());
        for Stray { from, to, .. } in strays.iter().filter(|it| !it.is_unsure) {
            if self.state.covers(to)
                && to.check().is_ok()
                && !hidden.contains(from)
                && self.state.withheld.covering(to).is_none()
                && self.index.within(to)?.is_empty()
                && self.tree.has_writer(from) == Ok(false)
                && self.move_file(from, to).is_ok()
            {
                moved.insert(from, to);
            }
        }
        if !moved.is_empty() {
            moved.keys().try_for_each(|from| self.tree.prune(from))?;
            self.tree.flush(moved.iter().flat_map(|(from, to)| [*from, *to]), false)?;
            let mut state = self.state.clone();
            state.recalled.follow(moved.iter().map(|(from, to)| (*from, *to)).collect());
            self.commit(&Updates::new(), state)?;
        }
        let note = |Stray { from, to, .. }: &Stray| {
            let reason = match moved.contains_key(from) {
                true => format!("its directory has been moved, so it is now {to:?}"),
                false => format!(
                    "its directory has been moved, and it could not follow to {to:?}; move it, or it lands here"
                ),
            };
            Skipped { path: from.clone(), reason }
        };
        Ok(strays.iter().map(note).collect())
    }

    /// Those of these untracked files that are neither ignored nor withheld.
    fn would_land(&mut self, scopes: Vec<RepoPath>) -> Result<BTreeSet<RepoPath>> {
        if scopes.is_empty() {
            return Ok(BTreeSet::new());
        }
        let found =
            self.scan(&scan::Wanted { scopes: &scopes, withholds: true, ..scan::Wanted::default() })?;
        Ok(found.new.into_iter().map(|(path, _)| path).collect())
    }

    pub(crate) async fn moves_seen(&self, client: &Client, changes: &[Change]) -> Result<MovesSeen> {
        let mut seen = self.landed_moves_seen(client, changes).await?;
        // A move that was held when it was landed from here takes effect later than any cut that the copy has.
        let ahead = BTreeSet::from_iter(self.state.apart.values().flat_map(|it| &it.ahead).map(|it| it.op));
        if client.level() >= Level::CLAIMS && !ahead.is_empty() {
            let named =
                changes.iter().filter(|it| it.was.as_ref().is_none_or(|was| was.entry.path != *it.path()));
            let directories = named.filter_map(|it| it.now.as_ref()?.entry.path.directories().last());
            let paths = BTreeSet::from_iter(directories.map(|it| within(&it))).into_iter().collect();
            seen.stays.extend(client.live().vacated_by(ahead, paths, &seen.cut).await?);
        }
        Ok(seen)
    }

    /// That is the copy's own cut, unless a new file's neighbours have been moved away since they were last seen.
    async fn landed_moves_seen(&self, client: &Client, changes: &[Change]) -> Result<MovesSeen> {
        let own = self.state.moved_at.as_ref().unwrap_or(&self.state.token);
        let seen = MovesSeen { cut: own.clone(), stays: BTreeSet::new() };
        if client.level() < Level::CLAIMS || self.state.moved_at.is_none() && self.state.apart.is_empty() {
            return Ok(seen);
        }
        let asks = self.neighbours(changes, own)?.into_iter();
        let asks =
            Vec::from_iter(asks.map(|(cut, neighbours)| missed_moves(client, cut.clone(), neighbours)));
        let missed: Vec<_> = stream::iter(asks).buffered(ASKS).try_collect().await?;
        let (cuts, strays): (Vec<_>, Vec<_>) = missed.into_iter().flatten().unzip();
        let Some(packs) = cuts.into_iter().reduce(|one, other| one.meet(&other)) else { return Ok(seen) };
        let (cut, strays) =
            (Token { packs, ..own.clone() }, BTreeSet::from_iter(strays.into_iter().flatten()));

        // So old a cut also lacks moves that the copy has made or seen.
        let others = changes.iter().filter_map(|it| it.now.as_ref()?.entry.path.directories().last());
        let others = Vec::from_iter(BTreeSet::from_iter(others.filter(|it| !strays.contains(it))));
        let (live, paths) = (client.live(), Vec::from_iter(others.iter().map(within)));
        let (early, late) =
            (live.moved(paths.clone(), cut.clone()).await?, live.moved(paths, own.clone()).await?);
        let known = others.into_iter().zip(early.into_iter().zip(late));
        let stays =
            known.filter(|(_, (early, late))| early.is_some() && late.is_none()).map(|it| it.0).collect();
        Ok(MovesSeen { cut, stays })
    }

    /// For each cut but `own`, the neighbours of new files that were last seen there, one for each directory.
    fn neighbours(&self, changes: &[Change], own: &Token) -> Result<Vec<(&Token, Vec<Neighbour>)>> {
        let new = changes.iter().filter(|it| it.was.is_none()).map(Change::path);
        let (mut listed, mut nearest) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for directory in BTreeSet::from_iter(new.filter_map(|path| path.directories().last())) {
            for above in Vec::from_iter(within(&directory).directories()).into_iter().rev() {
                if !listed.contains_key(&above) {
                    let is_unmoved =
                        |file: &FileId| self.state.apart.get(file).is_none_or(|it| it.moved_from.is_none());
                    let files = self.index.within(&above)?.into_values().map(|it| it.file).filter(is_unmoved);
                    let mut seen = Vec::from_iter(files.filter_map(|it| Some((self.state.seen(it)?, it))));
                    seen.dedup_by(|a, b| std::ptr::eq(a.0, b.0));
                    listed.insert(above.clone(), seen);
                }
                if !listed[&above].is_empty() {
                    nearest.entry(above).or_default().insert(directory);
                    break;
                }
            }
        }
        let mut cuts = Vec::<(&Token, Vec<Neighbour>)>::new();
        for (directory, beside) in nearest {
            for &(cut, file) in listed[&directory].iter().filter(|(cut, _)| *cut != own) {
                let at = cuts.iter().position(|(known, _)| *known == cut);
                let neighbours = match at {
                    Some(at) => &mut cuts[at].1,
                    None => &mut cuts.push_mut((cut, Vec::new())).1,
                };
                if neighbours.last().is_none_or(|last| last.directory != directory) {
                    neighbours.push(Neighbour { file, directory: directory.clone(), beside: beside.clone() });
                }
            }
        }
        Ok(cuts)
    }
}

/// If any of the neighbours has gone with its directory since `cut`: all of that cut, and the new files' directories.
async fn missed_moves(
    client: &Client,
    cut: Token,
    neighbours: Vec<Neighbour>,
) -> Result<Option<(ogv_core::Cut, Vec<RepoPath>)>> {
    let (live, mut strays) = (client.live(), Vec::new());
    let moved = live.moved(neighbours.iter().map(|it| within(&it.directory)).collect(), cut.clone()).await?;
    for (neighbour, to) in neighbours.into_iter().zip(moved) {
        let Some(to) = to else { continue };
        let outline = Wanted { lines: Some(0..0), ..Wanted::default() };
        let now = live.read(Target::File(neighbour.file), outline).await?.last_entry.path;
        if now.is_within(&to.directories().last().unwrap_or_default()) {
            strays.extend(neighbour.beside);
        }
    }
    Ok(if strays.is_empty() { None } else { Some((client.at(cut).cut().await?.0, strays)) })
}

/// Takes out the new files whose directories have been moved unseen.
pub(crate) async fn take_strays(
    client: &Client,
    changes: &mut Vec<Change>,
    seen: &MovesSeen,
) -> Result<Vec<Change>> {
    let paths =
        changes.iter().filter(|it| it.was.is_none()).map(Change::path).filter(|it| seen.may_stray(it));
    let paths = Vec::from_iter(paths.cloned());
    let moved = client.live().moved(paths.clone(), seen.cut.clone()).await?;
    let strays =
        BTreeSet::from_iter(paths.into_iter().zip(moved).filter_map(|(path, to)| to.and(Some(path))));
    Ok(changes.extract_if(.., |it| it.was.is_none() && strays.contains(it.path())).collect())
}
