//! New files in a directory that has been moved, while the copy still has it at its old path.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{FileId, Level, RepoPath, Result, Token, Wanted};

use crate::WorkingCopy;
use crate::changes::Change;

/// Cuts that are asked about at once.
const ASKS: usize = 32;

/// Which moves of directories the author of some changes has seen.
pub(crate) struct MovesSeen {
    /// All those in this cut.
    pub cut: Token,
    /// And those of these directories, which are later.
    pub stays: BTreeSet<RepoPath>,
}

/// A file that is in the nearest directory above some new ones that has any.
struct Neighbour {
    file: FileId,
    directory: RepoPath,
    /// Those of the new files.
    beside: BTreeSet<RepoPath>,
}

/// Any path that is directly in a directory moves with it.
fn within(directory: &RepoPath) -> RepoPath {
    RepoPath::new([directory.as_bytes(), b"/-"].concat())
}

impl WorkingCopy {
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
    let may_stray = |path: &&RepoPath| path.directories().last().is_some_and(|it| !seen.stays.contains(&it));
    let paths = changes.iter().filter(|it| it.was.is_none()).map(Change::path).filter(may_stray);
    let paths = Vec::from_iter(paths.cloned());
    let moved = client.live().moved(paths.clone(), seen.cut.clone()).await?;
    let strays =
        BTreeSet::from_iter(paths.into_iter().zip(moved).filter_map(|(path, to)| to.and(Some(path))));
    Ok(changes.extract_if(.., |it| it.was.is_none() && strays.contains(it.path())).collect())
}
