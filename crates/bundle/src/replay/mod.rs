//! The full replay: every signature checked, and every file reduced by the plain definition.
//!
//! One pass sorts the operations by file into temporary files, and a second reduces file by file. Memory
//! holds the grants, each file's path and, on each core, one file's history, but never the whole.

mod authors;
mod part;
mod spill;

use bytes::Bytes;
use ogv_core::{Body, FileId, Hash, Leaves, OpId, Pack, Patch, Result, Signed, Sums, TrackKind, codec, fail};
use ogv_reduce::Claim;
use ogv_reduce::plain::Replay;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use self::authors::{Authors, Unverified, verify};
pub use self::part::Part;
use self::spill::{Key, Spill};

const BATCH_BYTES: usize = 16 << 20;
/// 32 MiB of them.
const SIGNATURES_GATHERED: usize = 1 << 18;

/// Marks an id as an operation's own, rather than a parent's.
const PRESENT: &[u8] = &[1];

/// The sums of `part` of the operations in `packs`, which come parents first, with any repeats.
pub fn replay(
    genesis: &Signed,
    mut packs: impl Iterator<Item = Result<Pack>> + Send,
    part: Part,
) -> Result<Sums> {
    let mut sorter = Sorter {
        part,
        authors: Authors::new(genesis)?,
        unverified: Vec::new(),
        published: FxHashSet::default(),
        ids: Spill::new()?,
        names: Spill::new()?,
        files: Spill::new()?,
    };
    sorter.sort(genesis)?;
    let mut batch = next_batch(&mut packs)?;
    while !batch.is_empty() {
        let (added, next) = rayon::join(|| sorter.add(batch), || next_batch(&mut packs));
        batch = added.and(next)?;
    }
    sorter.reduce()
}

fn next_batch(packs: &mut impl Iterator<Item = Result<Pack>>) -> Result<Vec<Bytes>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(pack) = packs.next().transpose()?
    {
        bytes += pack.ops.iter().map(Bytes::len).sum::<usize>();
        batch.extend(pack.ops);
    }
    Ok(batch)
}

struct Sorter {
    part: Part,
    authors: Authors,
    unverified: Vec<Unverified>,
    published: FxHashSet<OpId>,
    /// This part's ids, wherever they occur.
    ids: Spill,
    /// Every part's name tracks, since any file may take another's path.
    names: Spill,
    /// This part's files.
    files: Spill,
}

impl Sorter {
    fn add(&mut self, batch: Vec<Bytes>) -> Result<()> {
        let operations = batch.into_par_iter().map(Signed::decode).collect::<Result<Vec<_>>>()?;
        for signed in &operations {
            self.authors.note(signed);
            if let Body::Publish(parts) = &signed.op.body {
                self.published.extend(parts);
            }
        }
        let own: Vec<_> = operations.iter().filter(|signed| self.part.holds(&signed.id.0)).collect();
        let checked = own.par_chunks(512).map(|chunk| self.authors.check(chunk));
        self.unverified.extend(checked.collect::<Result<Vec<_>>>()?.concat());
        if self.unverified.len() >= SIGNATURES_GATHERED {
            verify(std::mem::take(&mut self.unverified))?;
        }
        operations.into_par_iter().try_for_each(|signed| self.sort(&signed))
    }

    fn sort(&self, signed: &Signed) -> Result<()> {
        let parents = signed.op.parents.iter().map(|parent| (parent, &[][..]));
        for (id, mark) in parents.chain([(&signed.id, PRESENT)]).filter(|(id, _)| self.part.holds(&id.0)) {
            self.ids.push(&id.0, mark)?;
        }
        let staged = matches!(signed.op.body, Body::Staged(_));
        for (file, patch) in signed.patches() {
            let key = Hash::of(&codec::encode(&file)).0;
            if patch.touches(TrackKind::Name) {
                self.names.push(&key, &codec::encode(&(file, staged, patch.names_only())))?;
            }
            if self.part.holds(&key) {
                self.files.push(&key, &codec::encode(&(file, staged, patch)))?;
            }
        }
        Ok(())
    }

    fn reduce(self) -> Result<Sums> {
        verify(self.unverified)?;
        let add = |mut sums: Sums, other: Sums| {
            sums.merge(&other);
            sums
        };
        let count = |sums: &mut Sums, id: &Key, marks: &[&[u8]]| {
            if !marks.contains(&PRESENT) {
                fail!(Corrupt, "the operations lack {}, which one of them has as a parent", OpId(*id));
            }
            sums.add_operation(OpId(*id));
            Ok(())
        };
        let frontier = self.ids.fold(count, add)?;

        let claim = |claims: &mut Vec<Claim>, _: &Key, records: &[&[u8]]| {
            claims.extend(reduce_file(records, &self.published)?.1.claim());
            Ok(())
        };
        let rivals = Replay::rivals(self.names.fold(claim, |mut claims, others| {
            claims.extend(others);
            claims
        })?);

        let digest = |sums: &mut Sums, _: &Key, records: &[&[u8]]| {
            let (file, replay) = reduce_file(records, &self.published)?;
            sums.replace_file(&Leaves::default(), &replay.leaves(rivals.get(&file)));
            Ok(())
        };
        Ok(add(frontier, self.files.fold(digest, add)?))
    }
}

fn reduce_file(records: &[&[u8]], published: &FxHashSet<OpId>) -> Result<(FileId, Replay)> {
    let (mut file, mut patches) = (FileId::default(), Vec::with_capacity(records.len()));
    for record in records {
        let (staged, patch): (bool, Patch);
        (file, staged, patch) = codec::decode(record)?;
        if !staged || published.contains(&patch.op) {
            patches.push(patch);
        }
    }
    Ok((file, Replay::new(file, &patches)))
}
