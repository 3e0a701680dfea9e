//! New files in a directory that has been moved, while the copy still has it at its old path.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::{Level, RepoPath, Result, Token};

use crate::WorkingCopy;
use crate::changes::Change;

/// Cuts that are asked about at once.
const ASKS: usize = 32;

impl WorkingCopy {
    /// The cut whose directory moves the author of these changes has seen. That is the copy's own, unless a new
    /// file's neighbours were last seen before their directory moved.
    pub(crate) async fn moves_seen(&self, client: &Client, changes: &[Change]) -> Result<Token> {
        let own = self.state.moved_at.as_ref().unwrap_or(&self.state.token);
        if client.level() < Level::CLAIMS || self.state.moved_at.is_none() && self.state.apart.is_empty() {
            return Ok(own.clone());
        }
        let new = changes.iter().filter(|it| it.was.is_none()).map(Change::path);
        let new = BTreeMap::from_iter(new.filter_map(|path| Some((path.directories().last()?, path))));
        let (mut cuts, mut listed) = (Vec::<(&Token, BTreeSet<RepoPath>)>::new(), BTreeMap::new());
        for path in new.into_values() {
            // From the nearest directory above it that has any.
            for directory in Vec::from_iter(path.directories()).into_iter().rev() {
                if !listed.contains_key(&directory) {
                    let files = self.index.within(&directory)?.into_values();
                    let mut tokens = Vec::from_iter(files.filter_map(|it| self.state.seen(it.file)));
                    tokens.dedup_by(|a, b| std::ptr::eq(*a, *b));
                    listed.insert(directory.clone(), tokens);
                }
                let seen = &listed[&directory];
                if !seen.is_empty() {
                    // Any path that is directly in the directory moves with it.
                    let within = RepoPath::new([directory.as_bytes(), b"/-"].concat());
                    for &cut in seen.iter().filter(|&&cut| cut != own) {
                        match cuts.iter_mut().find(|(known, _)| *known == cut) {
                            Some((_, paths)) => _ = paths.insert(within.clone()),
                            None => cuts.push((cut, BTreeSet::from([within.clone()]))),
                        }
                    }
                    break;
                }
            }
        }
        let asks =
            Vec::from_iter(cuts.into_iter().map(|(cut, paths)| missed_move(client, cut.clone(), paths)));
        let missed: Vec<_> = stream::iter(asks).buffered(ASKS).try_collect().await?;
        Ok(missed.into_iter().flatten().next().unwrap_or_else(|| own.clone()))
    }
}

/// Gives the cut back if any of the paths has been moved since.
async fn missed_move(client: &Client, cut: Token, paths: BTreeSet<RepoPath>) -> Result<Option<Token>> {
    let moved = client.live().moved(paths.into_iter().collect(), cut.clone()).await?;
    Ok(moved.iter().any(Option::is_some).then_some(cut))
}

/// Takes out the new files whose directories have been moved since `seen`.
pub(crate) async fn take_strays(
    client: &Client,
    changes: &mut Vec<Change>,
    seen: &Token,
) -> Result<Vec<Change>> {
    let is_new = |it: &&Change| it.was.is_none() && it.path().directories().next().is_some();
    let paths = Vec::from_iter(changes.iter().filter(is_new).map(|it| it.path().clone()));
    let moved = client.live().moved(paths.clone(), seen.clone()).await?;
    let strays =
        BTreeSet::from_iter(paths.into_iter().zip(moved).filter_map(|(path, to)| to.and(Some(path))));
    Ok(changes.extract_if(.., |it| it.was.is_none() && strays.contains(it.path())).collect())
}
