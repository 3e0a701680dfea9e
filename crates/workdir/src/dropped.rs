//! Remembers the lines of a dropped edit that are still among the local changes.
//!
//! The drop may be undone, and the edit kept after all. Its lines then arrive with a sync, and the merge must not take
//! them for someone else's. Text alone cannot tell, as the user may have written the same for another reason. So each
//! is recorded with the line above it, and counts only while that pair is in the file, with at most new local
//! lines between the two.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::{Client, HeldEdits};
use ogv_core::api::Target;
use ogv_core::{EditId, FileId, Hash, RepoPath, Result, Token, Wanted, split_lines};

use crate::WorkingCopy;
use crate::changes::Change;
use crate::loose_ends::Dropped;
use crate::stage::Candidate;
use crate::upload::is_large;

fn pairs(text: &[u8]) -> BTreeSet<[Hash; 2]> {
    let lines = Vec::from_iter([&b""[..]].into_iter().chain(split_lines(text)).map(Hash::of));
    lines.windows(2).map(|pair| [pair[0], pair[1]]).collect()
}

/// The recorded lines that the `local` text still has in their places.
fn still_there(recorded: &BTreeSet<[Hash; 2]>, local: &[u8], landed: &[u8]) -> BTreeSet<Hash> {
    let (landed, mut above_of) = (BTreeSet::from_iter(split_lines(landed)), BTreeMap::<_, Vec<_>>::new());
    recorded.iter().for_each(|[above, line]| above_of.entry(*line).or_default().push(above));
    let (mut found, mut above) = (BTreeSet::new(), BTreeSet::from([Hash::of(b"")]));
    for text in split_lines(local) {
        let line = Hash::of(text);
        found.extend(above_of.get(&line).into_iter().flatten().any(|it| above.contains(it)).then_some(line));
        if landed.contains(text) {
            above.clear();
        }
        above.insert(line);
    }
    found
}

impl WorkingCopy {
    fn local_pairs(&self, path: &RepoPath) -> Result<BTreeSet<[Hash; 2]>> {
        Ok(pairs(&self.local_text(path)?))
    }

    fn local_text(&self, path: &RepoPath) -> Result<Vec<u8>> {
        let has_lines = self.tree.look(path)?.is_some_and(|local| !is_large(local.stamp.size));
        Ok(if has_lines { self.tree.read(path)? } else { None }.unwrap_or_default().to_vec())
    }

    /// The records, with those of the recalled edits that have been dropped. `open` are the ones that are still held,
    /// and the copy is at the client's cut.
    pub(crate) async fn with_dropped(
        &self,
        exact: &Client,
        open: &HeldEdits,
    ) -> Result<BTreeMap<FileId, Dropped>> {
        let mut all = self.state.dropped.clone();
        let decided = self.state.recalled.edits.iter().filter(|(file, edits)| open.get(file) != Some(edits));
        let reads = decided.clone().map(|(file, _)| (Target::File(*file), Wanted::default())).collect();
        for ((file, edits), view) in decided.zip(exact.read_all(reads).await?) {
            let place =
                self.state.apart.get(file).and_then(|it| it.place.as_ref()).unwrap_or(&view.last_entry.path);
            if !view.in_tree || view.authors(&view.lines).any(|by| edits.contains(&by.edit)) {
                continue;
            }
            let own = &self.local_pairs(place)? - &pairs(&view.lines.text);
            if !own.is_empty() {
                let record = all.entry(*file).or_default();
                record.edits.extend(edits);
                record.pairs = own;
            }
        }
        Ok(all)
    }

    /// The dropped edits of which these changes still have a line.
    pub(crate) fn dropped_in(&self, changes: &[Change]) -> Result<BTreeSet<EditId>> {
        let mut all = BTreeSet::new();
        for change in changes {
            if let Some(record) =
                change.was.as_ref().and_then(|was| self.state.dropped.get(&was.tracked.file))
            {
                let lines =
                    BTreeSet::from_iter(self.local_pairs(change.path())?.into_iter().map(|[_, line]| line));
                all.extend(
                    record.edits.iter().filter(|_| record.pairs.iter().any(|[_, it]| lines.contains(it))),
                );
            }
        }
        Ok(all)
    }

    /// Whether a decision has put lines of these `dropped` edits in a changed file since its last sync.
    pub(crate) async fn have_returned(
        &self,
        client: &Client,
        changes: &[Change],
        dropped: &BTreeSet<EditId>,
    ) -> Result<bool> {
        let files = changes.iter().filter_map(|change| Some(change.was.as_ref()?.tracked.file));
        for file in files.filter(|file| !dropped.is_empty() && self.state.dropped.contains_key(file)) {
            let Some(seen) = self.state.seen(file) else { continue };
            let count = async |cut: Token| {
                let view = client.at(cut).read(Target::File(file), Wanted::default()).await?;
                Result::<_>::Ok(view.authors(&view.lines).filter(|by| dropped.contains(&by.edit)).count())
            };
            if count(client.latest().await?).await? > count(seen.clone()).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Tells each candidate which of its lines at the new cut are such ones.
    pub(crate) async fn find_returned(
        &self,
        exact: &Client,
        candidates: &mut BTreeMap<FileId, Candidate>,
    ) -> Result<()> {
        for (file, Dropped { edits, pairs }) in &self.state.dropped {
            let Some(Candidate { here: Some((_, place)), entry: Some(_), decided, .. }) =
                candidates.get_mut(file)
            else {
                continue;
            };
            let view = exact.read(Target::File(*file), Wanted::default()).await?;
            let own = still_there(pairs, &self.local_text(place)?, &view.lines.text);
            for (at, (line, by)) in split_lines(&view.lines.text).zip(view.authors(&view.lines)).enumerate() {
                if edits.contains(&by.edit) && own.contains(&Hash::of(line)) {
                    decided.get_or_insert_default().insert(at);
                }
            }
        }
        Ok(())
    }
}
