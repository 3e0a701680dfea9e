//! The digests of a view's shards at a cut, and checks of single files against a full replay.

use ogv_core::{
    Edit, FileId, Leaves, Patch, Piece, RepoPath, Result, Shard, ShardSet, Sums, codec, count_lines, fail,
};
use ogv_reduce::plain::Replay;
use serde::{Deserialize, Serialize};

use crate::files::{FileHashes, FileIx, Files};
use crate::read::Snapshot;
use crate::sweep::Among;
use crate::{Moment, View};

/// Leaves are swapped in this many at a time, so that packs are applied in between.
const FILES_PER_LOCK: usize = 64;
/// What the replay of one sampled file may take.
const REPLAY_BYTES: usize = 128 << 20;
const REPLAY_BYTES_PER_LINE: usize = 128;

/// Sums over the leaves that each file was last given, whichever cut that was for.
#[derive(Serialize, Deserialize)]
pub struct Hashed {
    sums: Sums,
    checks: Vec<u64>,
}

/// One node's part of the digests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSums {
    pub shards: ShardSet,
    pub sums: Sums,
    /// A short sum of each shard's files, so that regions can be compared however they split the shards.
    pub checks: Vec<u64>,
}

impl Default for Hashed {
    fn default() -> Self {
        Self { sums: Sums::default(), checks: vec![0; Shard::COUNT] }
    }
}

impl Hashed {
    fn replace(&mut self, file: FileId, old: &Leaves, new: &Leaves) {
        self.sums.replace_file(old, new);
        let leaves = [old, new].into_iter().flat_map(|it| [it.tree, it.attribution, it.conflicts]).flatten();
        for leaf in leaves {
            self.checks[usize::from(Shard::of_file(file).0)] ^= u64::from_le_bytes(leaf.0.as_chunks().0[0]);
        }
    }
}

pub struct Unhashed(Vec<FileIx>);

fn is_hashed(files: &Files, ix: FileIx, moment: &Moment) -> bool {
    let file = files.get(ix);
    file.touched() < moment.lower && file.hashed.as_ref().is_some_and(|it| it.of == Some(file.touched()))
}

impl View {
    /// Hashes again only the files that may differ from when they were last hashed.
    pub fn sums(&self, moment: &Moment) -> Result<PartSums> {
        let _one_at_a_time = self.digesting.write();
        for some in self.among_all(|files, ix| !is_hashed(files, ix, moment))?.chunks(FILES_PER_LOCK) {
            self.rehash(some, moment)?;
        }
        let frontier = self.frontier_at(moment)?;
        let Hashed { sums, checks } = &self.state()?.hashed;
        let sums = Sums { frontier: frontier.hash, operations: frontier.count, ..sums.clone() };
        Ok(PartSums { shards: self.config.shards, sums, checks: checks.clone() })
    }

    /// The files that a digest at `moment` would have to hash, less those that have changed since, in small
    /// batches for [`View::hash_ahead`].
    pub fn unhashed(&self, moment: &Moment) -> Result<Vec<Unhashed>> {
        let is_wanted =
            |files: &Files, ix| files.get(ix).touched() < moment.lower && !is_hashed(files, ix, moment);
        Ok(self.among_all(is_wanted)?.chunks(FILES_PER_LOCK).map(|some| Unhashed(some.into())).collect())
    }

    /// Hashes files as they are now, which is far cheaper than as they were a minute ago. The next digest then
    /// has few left. It does nothing while one is being taken.
    pub fn hash_ahead(&self, Unhashed(files): &Unhashed) -> Result<()> {
        self.digesting.try_read().map_or(Ok(()), |_no_digest| self.rehash(files, &self.now()?))
    }

    fn among_all(&self, is_wanted: impl Fn(&Files, FileIx) -> bool) -> Result<Vec<FileIx>> {
        Ok(self.select(&RepoPath::default(), Among::All, is_wanted)?.into_iter().map(|(_, ix)| ix).collect())
    }

    /// Moves these files' part of the sums to `moment`.
    fn rehash(&self, files: &[FileIx], moment: &Moment) -> Result<()> {
        let mut hashed = Vec::new();
        for &ix in files {
            if !self.with_names(moment, |names| {
                Ok(is_hashed(names.files, ix, moment) && names.rival(ix)?.is_none())
            })? {
                hashed.push((ix, self.hash(ix, moment)?));
            }
        }
        let state = &mut *self.state.write();
        for (ix, new) in hashed {
            let file = state.files.change(ix);
            let old = file.hashed.as_ref().map(|old| old.leaves).unwrap_or_default();
            state.hashed.replace(file.id, &old, &new.leaves);
            file.hashed = Some(Box::new(new));
        }
        Ok(())
    }

    fn hash(&self, ix: FileIx, moment: &Moment) -> Result<FileHashes> {
        let state = self.state()?;
        // A deleted file has a leaf only for its conflicts, so it need not be loaded.
        if state.files.get(ix).entry.is_none() && state.files.is_calm_since(ix, moment.lower) {
            return Ok(FileHashes { leaves: Leaves::default(), of: Some(state.files.get(ix).touched()) });
        }
        drop(state);
        self.visit(ix, moment, |seen| {
            Ok(FileHashes {
                leaves: seen.state.leaves()?,
                of: seen.whole.filter(|_| seen.state.rival.is_none()),
            })
        })
    }

    /// Replays one file, picked by `random`, by the plain definition, and fails with `Corrupt` if it
    /// differs from what readers get. It says whether it did: a file is passed over if it has more than
    /// `most_patches`, or would take too much memory.
    pub fn check_sample(&self, random: u64, most_patches: usize) -> Result<bool> {
        let moment = self.now()?;
        let picked = self.with_names(&moment, |names| {
            let start = (random % u64::from(names.files.len().max(1))) as FileIx;
            let served = (start..names.files.len()).find(|&ix| self.serves(names.files.get(ix).id));
            served.map(|ix| Snapshot::take(&names, ix)).transpose()
        })?;
        let Some(Snapshot { names, content, rival }) = picked else { return Ok(false) };
        let (mut patches, mut bytes) = (std::collections::BTreeMap::new(), 0);
        for link in self.links(names.1.tail, 0).chain(self.links(content.1.tail, 0)) {
            let (_, link) = link?;
            if moment.cut.contains(link.position) {
                // A content patch holds the operation's name edits on this file too, so it replaces the name patch.
                let patch = self.patch(&link.body)?;
                bytes += replay_bytes(&patch);
                patches.insert(patch.op, patch);
            }
            if patches.len() > most_patches || bytes > REPLAY_BYTES {
                return Ok(false);
            }
        }
        let (file, patches) = (content.0.file, patches.into_values().collect::<Vec<_>>());
        if Replay::new(file, &patches).leaves(rival.as_ref()) != self.hash(content.0.ix, &moment)?.leaves {
            fail!(Corrupt, "file {file} differs from a full replay of its patches");
        }
        Ok(true)
    }
}

/// Roughly the memory that the plain replay takes for a patch. It spells out every line and gap, copied or not.
fn replay_bytes(patch: &Patch) -> usize {
    let edits = || patch.edits.iter().map(|(_, edit)| edit);
    let spent = edits().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends).map(|span| span.count as usize);
    let made = edits().flat_map(Edit::pieces).map(|piece| match piece {
        Piece::Text(text) => count_lines(text) as usize,
        Piece::Copy(span) => span.count as usize,
        Piece::Blob(_) => 1,
    });
    codec::size(patch) + REPLAY_BYTES_PER_LINE * (patch.edits.len() + spent.chain(made).sum::<usize>())
}
