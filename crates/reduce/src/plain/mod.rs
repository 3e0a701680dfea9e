//! Reduction by the definition: all of a file's edits at once, with nothing kept between calls.
//!
//! It is the check on the incremental one, so it shares none of its logic, not even the hashing.

mod edits;
mod marks;
mod rule;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use ogv_core::{
    Body, Edit, EditId, FileId, Hash, Leaves, Mode, OpId, Patch, Receipt, RepoPath, Signed, Source, Step,
    Sums, TrackKind,
};

use crate::PathClaim;
use edits::{Edits, Line};
use rule::{Contenders, Outcome, Place};

/// One file, reduced.
///
/// A history too large for memory takes two passes. The first finds every file's [`claim`](Self::claim) from its
/// `names_only` patches, and so the [`rivals`](Self::rivals). The second gives each file's
/// [`leaves`](Self::leaves), in any order and on any machine.
pub struct Replay {
    file: FileId,
    claim: Option<PathClaim>,
    content: Hash,
    /// The operations that wrote the lines, each with how many in a row.
    authors: Vec<(OpId, u64)>,
    conflicts: BTreeMap<Hash, Contenders>,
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
            TrackKind::BOTH.map(|track| Outcome::new(track, Edits::new(file, track, patches)));
        let mut conflicts = BTreeMap::<Hash, Contenders>::new();
        for (kind, track) in [(0, &content), (1, &names)] {
            for (place, Contenders { in_tree, waiting }) in track.conflicts() {
                let conflict = conflicts.entry(match place {
                    Place::Slot(maker, slot) => conflict_id(kind, file, maker, slot),
                    Place::Change(age) => {
                        hash_of(&[b"ogv1 id:", &[4], &age.stamp.to_le_bytes(), &age.first.0])
                    }
                });
                let conflict = conflict.or_default();
                conflict.in_tree.extend(in_tree);
                conflict.waiting.extend(waiting);
            }
        }

        let naming = names.live_gaps().next().map(|(maker, _)| (maker, names.edits.node(maker)));
        let claim = naming.and_then(|(maker, node)| {
            let Patch { author, stamp, .. } = *node.patch;
            let (vouched, receipt) = (node.patch.vouched.clone(), Receipt::default());
            let source = Source { edit: node.id, author, vouched, stamp, receipt };
            Some(PathClaim {
                file,
                entry: node.edit.entry()?.clone(),
                source,
                firm: names.is_kept_firm(maker),
            })
        });
        if let Some((_, delete)) = naming.filter(|_| claim.is_none())
            && let Edit::Name { change: Some(change), .. } = delete.edit
        {
            let makers: BTreeSet<EditId> =
                content.live_gaps().map(|(maker, _)| content.edits.node(maker).id).collect();
            let mut waiting = &makers - &change.seen.iter().copied().collect();
            waiting.retain(|maker| change.seen_short.binary_search(&maker.short_id()).is_err());
            if !waiting.is_empty() {
                let in_tree = [delete.id].into();
                conflicts.insert(conflict_id(2, file, delete.id, 0), Contenders { in_tree, waiting });
            }
        }

        let lines = content.lines();
        let op = |line| content.edits.writer(line);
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
    pub fn claim(&self) -> Option<PathClaim> {
        self.claim.clone()
    }

    /// Given every file's claim: for each file that is kept out of the tree, the claim that beats it.
    pub fn rivals(claims: impl IntoIterator<Item = PathClaim>) -> BTreeMap<FileId, PathClaim> {
        let mut claims: Vec<PathClaim> = claims.into_iter().collect();
        claims.sort_by_cached_key(|it| (!it.firm, it.entry.path.clone(), it.source.stamp, it.source.edit));
        let (firm, others) = claims.split_at(claims.partition_point(|claim| claim.firm));
        fn first_from<'a>(among: &'a [PathClaim], path: &[u8]) -> Option<&'a PathClaim> {
            among.get(among.partition_point(|claim| claim.entry.path.as_bytes() < path))
        }
        let beats = |own: &PathClaim| {
            let (path, directory) = (&own.entry.path, [own.entry.path.as_bytes(), b"/"].concat());
            let on = |among, path: &RepoPath| {
                first_from(among, path.as_bytes()).filter(|it| it.entry.path == *path)
            };
            let beneath =
                |among| first_from(among, &directory).filter(|it| it.entry.path.0.starts_with(&directory));
            let above = path.directories().filter(|_| !own.firm).find_map(|above| on(firm, &above));
            let winner =
                above.or(beneath(firm)).or(on(firm, path)).or(beneath(others)).or(on(others, path))?;
            (winner.file != own.file).then(|| (own.file, winner.clone()))
        };
        claims.iter().filter_map(beats).collect()
    }

    /// `rival` is this file's entry in [`rivals`](Self::rivals).
    pub fn leaves(&self, rival: Option<&PathClaim>) -> Leaves {
        let (mut leaves, mut conflicts) = (Leaves::default(), self.conflicts.clone());
        match (&self.claim, rival) {
            (Some(PathClaim { entry, .. }), None) => {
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
            (Some(PathClaim { source, .. }), Some(winner)) => {
                let contenders =
                    Contenders { in_tree: [winner.source.edit].into(), waiting: [source.edit].into() };
                conflicts.insert(conflict_id(3, self.file, source.edit, 0), contenders);
            }
            (None, _) => {}
        }
        if !conflicts.is_empty() {
            let mut bytes = edit_bytes(self.file.0);
            for (id, Contenders { in_tree, waiting }) in conflicts {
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
        let mut steps = BTreeMap::<OpId, Vec<Step>>::new();
        for signed in operations.values() {
            if let Body::Step { claim, step } = signed.op.body {
                steps.entry(claim).or_default().push(step);
            }
        }
        for (id, signed) in &operations {
            sums.add_operation(*id);
            let mut add = |file, patch| patches.entry(file).or_default().push(patch);
            if !matches!(signed.op.body, Body::Staged(_)) || published.contains(id) {
                signed.patches().into_iter().for_each(|(file, patch)| add(file, patch));
            }
            for (file, edits) in signed.listed(|op| operations.get(&op).copied()) {
                let age = signed.age().expect("only a claim lists edits");
                add(file, Patch::listing(*id, age, edits.clone()));
                steps
                    .get(id)
                    .into_iter()
                    .flatten()
                    .for_each(|&step| add(file, Patch::step(*id, step, edits.clone())));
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
