//! Reduction by the definition: all of a file's edits at once, with nothing kept between calls.
//!
//! It is the check on the incremental one, so it shares none of its logic, not even the hashing.

mod edits;
mod marks;
mod numbering;
mod order;
mod rule;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cmp::Reverse;

use ogv_core::{
    Body, Edit, EditId, FileId, Format, Hash, Leaves, Mode, OpId, Patch, RepoPath, Signed, Step, Sums,
    TrackKind,
};

use crate::{Map, PathClaim};
use edits::{Bytes, Edits};
use marks::Marks;
pub use numbering::comparable;
use rule::{Contenders, Outcome, Place};

/// One file's patches, taken in one at a time and kept in a few hundred bytes each, beside their text.
pub struct History {
    tracks: [(Edits, Marks); 2],
}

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

impl History {
    pub fn new(file: FileId) -> Self {
        Self { tracks: TrackKind::BOTH.map(|track| (Edits::new(file, track), Marks::default())) }
    }

    /// Patches that have edits come parents first. The others come in any order, and any may come again.
    pub fn add(&mut self, patch: &Patch) {
        for (edits, marks) in &mut self.tracks {
            marks.add(edits.track, patch);
            edits.add(patch);
        }
    }

    pub fn reduce(self) -> Replay {
        let [content, names] = self.tracks.map(|(edits, marks)| Outcome::new(edits, marks));
        let file = content.edits.file;
        let mut conflicts = BTreeMap::<Hash, Contenders>::new();
        for (kind, track) in [(0, &content), (1, &names)] {
            for (place, Contenders { in_tree, waiting }) in track.conflicts() {
                let conflict = conflicts.entry(match place {
                    Place::Slot((maker, slot)) => conflict_id(kind, file, maker, slot),
                    Place::Change(age) => {
                        hash_of(&[b"ogv1 id:", &[4], &age.stamp.to_le_bytes(), &age.first.0])
                    }
                });
                let conflict = conflict.or_default();
                conflict.in_tree.extend(in_tree);
                conflict.waiting.extend(waiting);
            }
        }

        let naming = names.makers_of_live_gaps().next().map(|maker| (maker, names.edits.node(maker).whole()));
        let claim = naming.and_then(|(maker, (source, edit))| {
            let (entry, firm) = (edit.entry()?.clone(), names.is_kept_firm(maker));
            let (passes, leads_to) =
                (edit.terms().passes.clone(), names.edits.note.clone().map(|(_, to)| to));
            let (format, waits) = (names.edits.node(maker).format, names.waits(maker));
            Some(PathClaim {
                file,
                entry,
                source: source.clone(),
                format,
                firm: firm && !waits,
                waits,
                signer: source.author,
                passes,
                leads_to,
            })
        });
        if let Some((maker, (delete, Edit::Name { change: Some(change), .. }))) =
            naming.filter(|_| claim.is_none())
        {
            let long = BTreeSet::from_iter(&change.seen);
            let is_named =
                |id: &EditId| long.contains(id) || change.seen_short.binary_search(&id.short_id()).is_ok();
            let mut seen = Vec::from_iter(content.edits.all.iter().map(|node| is_named(&node.id)));
            if names.edits.node(maker).format >= Format::Three {
                seen = content.with_needs(seen);
            }
            let unseen = content.makers_of_live_gaps().filter(|&maker| !seen[maker as usize]);
            let waiting = BTreeSet::from_iter(unseen.map(|maker| content.edits.node(maker).id));
            if !waiting.is_empty() {
                let in_tree = [delete.edit].into();
                conflicts.insert(conflict_id(2, file, delete.edit, 0), Contenders { in_tree, waiting });
            }
        }
        if names.edits.note.is_some() {
            conflicts.clear();
        }

        let (stretches, mut authors) = (content.lines(), Vec::<(OpId, u64)>::new());
        let lines = || stretches.iter().cloned().flatten();
        for writer in lines().map(|line| content.edits.writer(line)) {
            match authors.last_mut() {
                Some((last, count)) if *last == writer => *count += 1,
                _ => authors.push((writer, 1)),
            }
        }
        let content = hash_of_lines(lines().map(|line| content.edits.bytes(line)));
        Replay { file, claim, content, authors, conflicts }
    }
}

fn hash_of_lines<'a>(lines: impl Iterator<Item = Bytes<'a>> + Clone) -> Hash {
    // BLAKE3 is several times faster on large pieces than on single lines.
    let (mut hasher, mut piece) = (blake3::Hasher::new(), Vec::new());
    let mut above = &[][..];
    for line in lines.clone() {
        if ogv_core::lacks_newline(above) {
            let texts =
                lines.clone().filter_map(|it| if let Bytes::Text(text) = it { Some(text) } else { None });
            piece.extend_from_slice(ogv_core::lent_newline(above, texts));
        }
        match line {
            Bytes::Blob(_, hash) => return hash,
            Bytes::Text(text) => above = text,
        }
        piece.extend_from_slice(above);
        if piece.len() >= 1 << 20 {
            hasher.update(&piece);
            piece.clear();
        }
    }
    Hash(hasher.update(&piece).finalize().into())
}

/// The claims that contend for their paths, and for each file that waits behind a note, that note.
fn part_by_notes(
    claims: impl IntoIterator<Item = PathClaim>,
) -> (Vec<PathClaim>, BTreeMap<FileId, PathClaim>) {
    let (mut notes, mut files, mut waiting) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), BTreeMap::new());
    for claim in claims {
        match claim.entry.mode {
            Mode::Note => notes.entry(claim.entry.path.clone()).or_default().push(claim),
            _ => files.push(claim),
        }
    }
    for own in &files {
        let above = own.entry.path.directories().filter_map(|directory| notes.get(&directory)).flatten();
        let missed = above.filter(|note| {
            !own.passes.contains(&note.file.0.short_id())
                && (own.signer != note.signer || own.source.stamp != note.source.stamp)
        });
        waiting.extend(
            missed.min_by_key(|note| (note.source.stamp, note.file)).map(|it| (own.file, it.clone())),
        );
    }
    files.retain(|own| !waiting.contains_key(&own.file));
    (files, waiting)
}

impl Replay {
    /// Takes all the patches of one file, in any order and with any repeats.
    pub fn new(file: FileId, patches: &[Patch]) -> Self {
        let (with_edits, marking): (Vec<_>, Vec<_>) =
            patches.iter().partition(|patch| !patch.edits.is_empty());
        let (mut history, mut waiting) = (History::new(file), Map::<OpId, Vec<&Patch>>::default());
        with_edits.iter().for_each(|&patch| waiting.entry(patch.op).or_default().push(patch));
        // An operation is met once on the way down, when its parents are put on top of it, and once on the way back.
        let mut todo = Vec::from_iter(with_edits.iter().rev().map(|patch| (patch.op, Vec::new())));
        while let Some((op, ready)) = todo.pop() {
            ready.into_iter().for_each(|patch| history.add(patch));
            if let Some(own) = waiting.remove(&op) {
                let parents = Vec::from_iter(
                    own.iter().flat_map(|patch| &patch.parents).map(|&parent| (parent, Vec::new())),
                );
                todo.extend([(op, own)].into_iter().chain(parents));
            }
        }
        marking.into_iter().for_each(|patch| history.add(patch));
        history.reduce()
    }

    /// `None` if the file is deleted or was never created.
    pub fn claim(&self) -> Option<PathClaim> {
        self.claim.clone()
    }

    /// Given every file's claim: for each file that is kept out of the tree, the claim that beats it. That is its
    /// own, if it waits for a path which is free.
    pub fn rivals(claims: impl IntoIterator<Item = PathClaim>) -> BTreeMap<FileId, PathClaim> {
        let (claims, behind_notes) = part_by_notes(claims);
        let (waiting, mut claims): (Vec<PathClaim>, Vec<_>) = claims.into_iter().partition(|it| it.waits);
        claims.sort_by_cached_key(|it| {
            let by_seconds = !it.firm && it.format >= Format::Three;
            let second = if by_seconds { it.source.stamp / 1000 } else { 0 };
            (!it.firm, it.entry.path.clone(), by_seconds, Reverse(second), it.source.stamp, it.source.edit)
        });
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
            let above = above.or(path.directories().filter(|_| own.waits).find_map(|it| on(others, &it)));
            let winner =
                above.or(beneath(firm)).or(on(firm, path)).or(beneath(others)).or(on(others, path))?;
            (winner.file != own.file).then(|| (own.file, winner.clone()))
        };
        let waiting = waiting.iter().map(|own| beats(own).unwrap_or_else(|| (own.file, own.clone())));
        claims.iter().filter_map(beats).chain(waiting).chain(behind_notes).collect()
    }

    /// `rival` is this file's entry in [`rivals`](Self::rivals).
    pub fn leaves(&self, rival: Option<&PathClaim>) -> Leaves {
        let (mut leaves, mut conflicts) = (Leaves::default(), self.conflicts.clone());
        match (&self.claim, rival) {
            (Some(note), _) if note.entry.is_note() => {}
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
                let in_tree = BTreeSet::from_iter((winner.file != self.file).then_some(winner.source.edit));
                let contenders = Contenders { in_tree, waiting: [source.edit].into() };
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
