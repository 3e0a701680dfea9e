//! Checks each credit against the edit that it names, which is met again when its own file is reduced. Work on a branch
//! is in no file, so it is set aside.

use ogv_core::{Credited, EditId, Hash, OpId, Operation, Patch, Result, Role, Signed, codec};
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
    works: Spill,
}

fn key_of(edit: EditId) -> Key {
    Hash::of(&codec::encode(&edit)).0
}

impl Credits {
    pub fn new() -> Result<Self> {
        Ok(Self { credited: FxHashSet::default(), by_edit: Spill::new()?, works: Spill::new()? })
    }

    pub fn note(&mut self, signed: &Signed) {
        let credits = signed.op.body.written().iter().flat_map(|edit| &edit.terms().credits);
        self.credited.extend(credits.map(|credit| credit.lines.edit));
    }

    /// With `is_own`, this part of the replay answers for the operation.
    pub fn push(&self, signed: &Signed, is_own: bool) -> Result<()> {
        if is_own && signed.op.work().is_some() {
            self.works.push(&signed.id.0, &signed.bytes)?;
        }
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
    pub fn check(mut self) -> Result<()> {
        let works = std::mem::replace(&mut self.works, Spill::new()?);
        let offer_work = |(): &mut (), id: &Key, copies: Values| {
            let bytes = copies.next().expect("a key has a value")?;
            let Signed { id, op, .. } =
                Signed::decode_known(bytes::Bytes::copy_from_slice(&bytes), Some(OpId(*id)))?;
            let edits = (0..).zip(op.body.written().iter().cloned()).collect();
            let Operation { format, author, vouched, parents, stamp, .. } = op;
            self.offer(&Patch { op: id, format, author, vouched, stamp, parents, edits, role: Role::Part })
        };
        works.fold(offer_work, |(), ()| ())?;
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
