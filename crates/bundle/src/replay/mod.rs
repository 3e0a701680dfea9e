//! The full replay: every signature checked, and every file reduced by the plain definition.
//!
//! One pass sorts the operations by file into temporary files, and a second reduces file by file. Memory
//! holds the grants, each file's path and, on each core, one file's history in a compact form, but never the whole.

mod authors;
mod claims;
mod credits;
mod files;
mod part;
mod spill;

use bytes::Bytes;
use ogv_core::{Body, OpId, Pack, Result, Signed, Sums, as_driven_by, codec, fail};
use rayon::prelude::*;

use self::authors::{Authors, Unverified, verify};
use self::claims::Claims;
use self::credits::Credits;
use self::files::{Files, Turn};
pub use self::part::Part;
use self::spill::{Key, Spill, Values};

const BATCH_BYTES: usize = 16 << 20;
/// 32 MiB of them.
const SIGNATURES_GATHERED: usize = 1 << 18;

/// An id is met, at some turn, as an operation's own or as a parent's.
#[derive(serde::Serialize, serde::Deserialize)]
enum Met {
    /// With how many edits it has.
    Itself(usize),
    /// With how many it must have, by what its child credits to it.
    Parent(usize),
    /// As what the receipt of a claim names. Nodes of some releases took that for an operation, and saved its children.
    Receipt,
}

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
        batches: 0,
        ids: Spill::new()?,
        files: Files::new(part)?,
        claims: Claims::new()?,
        credits: Credits::new()?,
    };
    sorter.sort(genesis, (0, 0))?;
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
    batches: u32,
    /// This part's ids, wherever they occur.
    ids: Spill,
    files: Files,
    claims: Claims,
    credits: Credits,
}

impl Sorter {
    fn add(&mut self, batch: Vec<Bytes>) -> Result<()> {
        let operations = batch.into_par_iter().map(Signed::decode).collect::<Result<Vec<_>>>()?;
        for signed in &operations {
            self.authors.note(signed);
            self.credits.note(signed);
            if let Body::Publish(parts) = &signed.op.body {
                self.files.published.extend(parts);
            }
        }
        let own: Vec<_> = operations.iter().filter(|signed| self.part.holds(&signed.id.0)).collect();
        let checked = own.par_chunks(512).map(|chunk| self.authors.check(chunk));
        self.unverified.extend(checked.collect::<Result<Vec<_>>>()?.concat());
        if self.unverified.len() >= SIGNATURES_GATHERED {
            verify(std::mem::take(&mut self.unverified))?;
        }
        self.batches += 1;
        let numbered = operations.into_par_iter().enumerate();
        numbered.try_for_each(|(number, signed)| self.sort(&signed, (self.batches, number as u32)))
    }

    fn sort(&self, signed: &Signed, turn: Turn) -> Result<()> {
        let parents = signed.op.parents.iter().map(|&parent| (parent, Met::Parent(0)));
        let credits =
            signed.op.body.written().iter().flat_map(|edit| &edit.terms().credits).map(|it| it.lines.edit);
        let credited = credits.map(|edit| (edit.op, Met::Parent(edit.index as usize + 1)));
        let all = parents.chain(credited).chain([(signed.id, Met::Itself(signed.op.body.written().len()))]);
        let driven = signed.op.claim().map(|_| (as_driven_by(signed.id, signed.op.author), Met::Receipt));
        for (id, met) in all.chain(driven).filter(|(id, _)| self.part.holds(&id.0)) {
            self.ids.push(&id.0, &codec::encode(&(turn, met)))?;
        }
        let is_staged = matches!(signed.op.body, Body::Staged(_));
        signed
            .patches()
            .into_iter()
            .try_for_each(|(file, patch)| self.files.push(turn, file, is_staged, &patch))?;
        self.credits.push(signed, self.part.holds(&signed.id.0))?;
        self.claims.push(signed)
    }

    fn reduce(self) -> Result<Sums> {
        self.authors.check_level()?;
        verify(self.unverified)?;
        let frontier = self.ids.fold(count, files::add_sums)?;
        self.claims.reach_files(&self.authors, &self.files, (self.batches + 1, 0))?;
        let files = self.files.reduce(|patch| self.credits.offer(patch))?;
        self.credits.check()?;
        Ok(files::add_sums(frontier, files))
    }
}

/// Counts an operation, which must have come before its children.
fn count(sums: &mut Sums, id: &Key, meetings: Values) -> Result<()> {
    let (id, mut itself, mut as_parent, mut credited) = (OpId(*id), None, (u32::MAX, 0), 0);
    let mut is_receipt = false;
    for meeting in meetings {
        match codec::decode::<(Turn, Met)>(&meeting?)? {
            (turn, Met::Itself(edits)) => itself = itself.into_iter().chain([(turn, edits)]).min(),
            (turn, Met::Parent(edits)) => (as_parent, credited) = (as_parent.min(turn), credited.max(edits)),
            (_, Met::Receipt) => is_receipt = true,
        }
    }
    match itself {
        None if is_receipt && credited == 0 => {}
        None => fail!(Corrupt, "the operations lack {id}, which one of them has as a parent"),
        Some((turn, _)) if turn > as_parent => {
            fail!(Corrupt, "the operation {id} comes after one of its children")
        }
        Some((_, edits)) if edits < credited => {
            fail!(Forbidden, "lines are credited to an edit that {id} does not have")
        }
        Some(_) => sums.add_operation(id),
    }
    Ok(())
}
