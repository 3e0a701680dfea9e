//! Patches sorted by file, and each file reduced by the plain definition.

use ogv_core::{FileId, Hash, Leaves, OpId, Patch, Result, Sums, TrackKind, codec};
use ogv_reduce::PathClaim;
use ogv_reduce::plain::{History, Replay};
use rustc_hash::FxHashSet;

use super::Part;
use super::spill::{Key, Spill, Values};

/// When an operation came: its batch, and its number there. One batch is pushed at a time, in any order.
pub type Turn = (u32, u32);

/// With whether it is staged.
type Record = (Turn, FileId, bool, Patch);

pub struct Files {
    part: Part,
    /// The staged operations that count.
    pub published: FxHashSet<OpId>,
    /// Every part's name tracks, since any file may take another's path.
    names: Spill,
    /// This part's files.
    whole: Spill,
}

pub fn add_sums(mut sums: Sums, other: Sums) -> Sums {
    sums.merge(&other);
    sums
}

impl Files {
    pub fn new(part: Part) -> Result<Self> {
        Ok(Self { part, published: FxHashSet::default(), names: Spill::new()?, whole: Spill::new()? })
    }

    pub fn push(&self, turn: Turn, file: FileId, is_staged: bool, patch: &Patch) -> Result<()> {
        let key = Hash::of(&codec::encode(&file)).0;
        if patch.touches(TrackKind::Name) {
            self.names.push(&key, &codec::encode(&(turn, file, is_staged, patch.names_only())))?;
        }
        if self.part.holds(&key) {
            self.whole.push(&key, &codec::encode(&(turn, file, is_staged, patch)))?;
        }
        Ok(())
    }

    /// The sums of this part's files. `look` is shown each of their patches, whether or not it counts.
    pub fn reduce(self, look: impl Fn(&Patch) -> Result<()> + Sync) -> Result<Sums> {
        let claim = |claims: &mut Vec<PathClaim>, _: &Key, records: Values| {
            claims.extend(reduce_file(records, &self.published, |_| Ok(()))?.1.claim());
            Ok(())
        };
        let rivals = Replay::rivals(self.names.fold(claim, |mut claims, others| {
            claims.extend(others);
            claims
        })?);
        let digest = |sums: &mut Sums, _: &Key, records: Values| {
            let (file, replay) = reduce_file(records, &self.published, &look)?;
            sums.replace_file(&Leaves::default(), &replay.leaves(rivals.get(&file)));
            Ok(())
        };
        self.whole.fold(digest, add_sums)
    }
}

/// Only the patches of one batch are decoded at a time.
fn reduce_file(
    records: Values,
    published: &FxHashSet<OpId>,
    look: impl Fn(&Patch) -> Result<()>,
) -> Result<(FileId, Replay)> {
    let mut records = records.map(|record| codec::decode::<Record>(&record?)).peekable();
    let (mut history, mut batch) = (None, Vec::new());
    while let Some(record) = records.next().transpose()? {
        let ends_batch = !matches!(records.peek(), Some(Ok((next, ..))) if next.0 == record.0.0);
        let (_, history) = history.get_or_insert_with(|| (record.1, History::new(record.1)));
        batch.push(record);
        if ends_batch {
            batch.sort_by_key(|(turn, ..)| *turn);
            for (.., is_staged, patch) in batch.drain(..) {
                look(&patch)?;
                if !is_staged || published.contains(&patch.op) {
                    history.add(&patch);
                }
            }
        }
    }
    let (file, history) = history.expect("a key has a value");
    Ok((file, history.reduce()))
}
