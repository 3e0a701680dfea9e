//! Reduction by the definition: all of a file's edits at once, with nothing kept between calls.
//!
//! It is the check on the incremental one, so it shares none of its logic, not even the hashing.

mod edits;
mod rule;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use ogv_core::{
    Body, Edit, EditId, FileId, Hash, Leaves, Mode, OpId, Patch, Receipt, RepoPath, Signed, Source, Sums,
    TrackKind,
};

use crate::Claim;
use edits::{Edits, Line};
use rule::{Contenders, Outcome};

/// One file, reduced.
///
/// A history too large for memory takes two passes. The first finds every file's [`claim`](Self::claim) from its
/// `names_only` patches, and so the [`rivals`](Self::rivals). The second gives each file's
/// [`leaves`](Self::leaves), in any order and on any machine.
pub struct Replay {
    file: FileId,
    claim: Option<Claim>,
    content: Hash,
    /// The operations that wrote the lines, each with how many in a row.
    authors: Vec<(OpId, u64)>,
    conflicts: BTreeMap<Hash, (Vec<EditId>, Vec<EditId>)>,
}

fn edit_bytes(id: EditId) -> Vec<u8> {
    [&id.op.0[..], &id.index.to_le_bytes()].concat()
}

fn hash_of(parts: &[&[u8]]) -> Hash {
    Hash::of(&parts.concat())
}

fn conflict_id(kind: u8, file: FileId, maker: EditId, slot: u32) -> Hash {
    hash_of(&[b"ogv1 id:", &[kind], &edit_bytes(file.0), &edit_bytes(maker), &slot.to_le_bytes()])
}

impl Replay {
    /// Takes all the patches of one file, in any order and with any repeats.
    pub fn new(file: FileId, patches: &[Patch]) -> Self {
        let [content, names] =
            [TrackKind::Content, TrackKind::Name].map(|track| Outcome::new(Edits::new(file, track, patches)));
        let mut conflicts = BTreeMap::new();
        for (kind, track) in [(0, &content), (1, &names)] {
            for ((maker, slot), Contenders { in_tree, waiting }) in track.conflicts() {
                conflicts.insert(
                    conflict_id(kind, file, maker, slot),
                    (Vec::from_iter(in_tree), Vec::from_iter(waiting)),
                );
            }
        }

        let naming = names.live_gaps().next().map(|(maker, _)| names.edits.node(maker));
        let claim = naming.and_then(|node| {
            let Patch { author, stamp, .. } = *node.patch;
            let (vouched, receipt) = (node.patch.vouched.clone(), Receipt::default());
            let source = Source { edit: node.id, author, vouched, stamp, receipt };
            Some(Claim { file, entry: node.edit.entry()?.clone(), source })
        });
        if let Some(delete) = naming.filter(|_| claim.is_none())
            && let Edit::Name { change: Some(change), .. } = delete.edit
        {
            let makers: BTreeSet<EditId> =
                content.live_gaps().map(|(maker, _)| content.edits.node(maker).id).collect();
            let unseen = &makers - &change.seen.iter().copied().collect();
            if !unseen.is_empty() {
                conflicts
                    .insert(conflict_id(2, file, delete.id, 0), ([delete.id].into(), Vec::from_iter(unseen)));
            }
        }

        let lines = content.lines();
        let op = |edit| content.edits.node(edit).id.op;
        let stretches = lines.chunk_by(|a, b| op(a.1) == op(b.1));
        let authors = stretches.map(|stretch| (op(stretch[0].1), stretch.len() as u64)).collect();
        let content = match lines[..] {
            [(Line::Blob(blob), _)] => blob.hash,
            _ => {
                // BLAKE3 is several times faster on large pieces than on single lines.
                let (mut hasher, mut piece) = (blake3::Hasher::new(), Vec::new());
                for (line, _) in &lines {
                    if let Line::Text(text) = line {
                        piece.extend_from_slice(text);
                    }
                    if piece.len() >= 1 << 20 {
                        hasher.update(&piece);
                        piece.clear();
                    }
                }
                hasher.update(&piece);
                Hash(hasher.finalize().into())
            }
        };
        Self { file, claim, content, authors, conflicts }
    }

    /// `None` if the file is deleted or was never created.
    pub fn claim(&self) -> Option<Claim> {
        self.claim.clone()
    }

    /// Given every file's claim: for each file that is kept out of the tree, the claim that beats it.
    pub fn rivals(claims: impl IntoIterator<Item = Claim>) -> BTreeMap<FileId, Claim> {
        let mut claims: Vec<Claim> = claims.into_iter().collect();
        claims.sort_by_cached_key(|claim| (claim.entry.path.clone(), claim.source.stamp, claim.source.edit));
        let first_from =
            |path: &[u8]| claims.get(claims.partition_point(|claim| claim.entry.path.as_bytes() < path));
        let beats = |own: &Claim| {
            let directory = [own.entry.path.as_bytes(), b"/"].concat();
            let beneath = first_from(&directory).filter(|claim| claim.entry.path.0.starts_with(&directory));
            let winner = beneath.or(first_from(own.entry.path.as_bytes()))?;
            (winner.file != own.file).then(|| (own.file, winner.clone()))
        };
        claims.iter().filter_map(beats).collect()
    }

    /// `rival` is this file's entry in [`rivals`](Self::rivals).
    pub fn leaves(&self, rival: Option<&Claim>) -> Leaves {
        let (mut leaves, mut conflicts) = (Leaves::default(), self.conflicts.clone());
        match (&self.claim, rival) {
            (Some(Claim { entry, .. }), None) => {
                let RepoPath(path) = &entry.path;
                let length = (path.len() as u32).to_le_bytes();
                let mode = [Mode::File, Mode::Executable, Mode::Symlink]
                    .iter()
                    .take_while(|mode| **mode != entry.mode);
                leaves.tree =
                    Some(hash_of(&[b"ogv1 tr:", &length, path, &[mode.count() as u8], &self.content.0]));
                let authors =
                    self.authors.iter().flat_map(|(op, count)| op.0.into_iter().chain(count.to_le_bytes()));
                leaves.attribution = Some(hash_of(&[b"ogv1 at:", &length, path, &Vec::from_iter(authors)]));
            }
            (Some(Claim { source, .. }), Some(winner)) => {
                let contenders = ([winner.source.edit].into(), [source.edit].into());
                conflicts.insert(conflict_id(3, self.file, source.edit, 0), contenders);
            }
            (None, _) => {}
        }
        if !conflicts.is_empty() {
            let mut bytes = edit_bytes(self.file.0);
            for (id, (in_tree, waiting)) in conflicts {
                bytes.extend(id.0);
                for edits in [in_tree, waiting] {
                    bytes.extend((edits.len() as u32).to_le_bytes());
                    bytes.extend(edits.into_iter().flat_map(edit_bytes));
                }
            }
            leaves.conflicts = Some(hash_of(&[b"ogv1 cf:", &bytes]));
        }
        leaves
    }

    /// The digests of a whole set of operations, the genesis included, in any order and with any repeats.
    pub fn sums<'a>(operations: impl IntoIterator<Item = &'a Signed>) -> Sums {
        let operations: BTreeMap<OpId, &Signed> =
            operations.into_iter().map(|signed| (signed.id, signed)).collect();
        let published = operations.values().flat_map(|signed| match &signed.op.body {
            Body::Publish(parts) => &parts[..],
            _ => &[],
        });
        let published: BTreeSet<&OpId> = published.collect();
        let (mut sums, mut patches) = (Sums::default(), BTreeMap::<FileId, Vec<Patch>>::new());
        for (id, signed) in &operations {
            sums.add_operation(*id);
            if !matches!(signed.op.body, Body::Staged(_)) || published.contains(id) {
                signed
                    .patches()
                    .into_iter()
                    .for_each(|(file, patch)| patches.entry(file).or_default().push(patch));
            }
        }
        let files: Vec<Replay> =
            patches.into_iter().map(|(file, patches)| Replay::new(file, &patches)).collect();
        let rivals = Replay::rivals(files.iter().filter_map(Replay::claim));
        for replay in files {
            sums.replace_file(&Leaves::default(), &replay.leaves(rivals.get(&replay.file)));
        }
        sums
    }
}
