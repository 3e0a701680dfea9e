//! Checks each credit against the edit that it names, which is met again when its own file is reduced.

use ogv_core::{Credited, EditId, Hash, Patch, Result, Signed, codec};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::spill::{Key, Spill, Values};

#[derive(Serialize, Deserialize)]
enum Said {
    Credits(Credited),
    /// With only that edit.
    Writer(Box<Patch>),
}

pub struct Credits {
    credited: FxHashSet<EditId>,
    by_edit: Spill,
}

fn key_of(edit: EditId) -> Key {
    Hash::of(&codec::encode(&edit)).0
}

impl Credits {
    pub fn new() -> Result<Self> {
        Ok(Self { credited: FxHashSet::default(), by_edit: Spill::new()? })
    }

    pub fn note(&mut self, signed: &Signed) {
        let credits = signed.op.edits().iter().flat_map(|edit| &edit.terms().credits);
        self.credited.extend(credits.map(|credit| credit.lines.edit));
    }

    pub fn push(&self, signed: &Signed) -> Result<()> {
        let credited = Credited::new(&signed.op);
        credited
            .by_edit()
            .try_for_each(|(edit, it)| self.by_edit.push(&key_of(edit), &codec::encode(&Said::Credits(it))))
    }

    /// Keeps those of a patch's edits that are credited. Call this once every operation has been noted and pushed.
    pub fn offer(&self, patch: &Patch) -> Result<()> {
        for (index, edit) in &patch.edits {
            let id = EditId { op: patch.op, index: *index };
            if self.credited.contains(&id) {
                let mut parents = edit.referenced();
                parents.sort_unstable();
                parents.dedup();
                let (vouched, role, edits) =
                    (patch.vouched.clone(), patch.role.clone(), vec![(*index, edit.clone())]);
                let alone = Patch { vouched, role, parents, edits, ..*patch };
                self.by_edit.push(&key_of(id), &codec::encode(&Said::Writer(Box::new(alone))))?;
            }
        }
        Ok(())
    }

    /// An edit that was not offered is in a file of another part of the replay, which checks it.
    pub fn check(self) -> Result<()> {
        let check = |(): &mut (), _: &Key, said: Values| {
            let mut credits = Vec::new();
            for each in said {
                match codec::decode(&each?)? {
                    Said::Credits(more) => credits.push(more),
                    Said::Writer(patch) => return Credited::merge(credits).check_patch(&patch),
                }
            }
            Ok(())
        };
        self.by_edit.fold(check, |(), ()| ())
    }
}
