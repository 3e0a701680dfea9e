//! What one operation does to one file: the unit that views store and reduction takes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::Error as _, ser::Error as _};

use crate::edit::{ParentRef, each};
use crate::{Edit, EditId, FileId, OpId, Signed, TrackKind, codec};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Patch {
    pub op: OpId,
    pub author: OpId,
    pub vouched: Option<String>,
    pub stamp: u64,
    /// The operation's parents, ascending. Empty if this creates the file, as no parent can have touched it.
    pub parents: Vec<OpId>,
    /// Each with its index in the operation, ascending.
    pub edits: Vec<(u32, Edit)>,
}

impl Signed {
    pub fn patches(&self) -> BTreeMap<FileId, Patch> {
        self.patches_where(|_, _| true)
    }

    /// The patches that the `wanted` edits make up.
    pub fn patches_where(&self, wanted: impl Fn(FileId, &Edit) -> bool) -> BTreeMap<FileId, Patch> {
        let mut patches = BTreeMap::new();
        for (index, edit) in (0..).zip(self.op.edits()) {
            let file = edit.file(EditId { op: self.id, index });
            if !wanted(file, edit) {
                continue;
            }
            let patch = patches.entry(file).or_insert_with(|| Patch {
                op: self.id,
                author: self.op.author,
                vouched: self.op.vouched.clone(),
                stamp: self.op.stamp,
                parents: if matches!(edit, Edit::Create { .. }) {
                    Vec::new()
                } else {
                    self.op.parents.clone()
                },
                edits: Vec::new(),
            });
            patch.edits.push((index, edit.clone()));
        }
        patches
    }
}

impl Patch {
    pub fn touches(&self, track: TrackKind) -> bool {
        self.edits.iter().any(|(_, edit)| edit.is_on(track))
    }

    /// Forgets the parents that one track has no use for, given the deepest operation among all that the
    /// track has, which must include every parent that is on it. If that one is a parent it sets the depth,
    /// and the others count only where an edit refers to them.
    pub fn narrow_parents(&mut self, deepest: OpId) {
        if self.parents.binary_search(&deepest).is_ok() {
            let mut used = BTreeSet::from([deepest]);
            for (_, edit) in &self.edits {
                edit.convert(&mut |id| Ok(used.insert(id.op)), &|_| ()).expect("noting an id cannot fail");
            }
            self.parents.retain(|parent| used.contains(parent));
        }
    }

    /// The part that the name track needs, without any text.
    pub fn names_only(&self) -> Patch {
        let edits = self.edits.iter().filter_map(|(index, edit)| match edit {
            Edit::Create { entry, .. } => {
                Some((*index, Edit::Create { entry: entry.clone(), content: None }))
            }
            Edit::Name { .. } => Some((*index, edit.clone())),
            Edit::Content { .. } => None,
        });
        Patch {
            vouched: self.vouched.clone(),
            parents: self.parents.clone(),
            edits: edits.collect(),
            ..*self
        }
    }
}

type Encoded = (OpId, OpId, Option<String>, u64, Vec<OpId>, Vec<(u32, Edit<ParentRef>)>);

/// An encoded patch, cut where its kind of bytes changes.
pub struct PatchParts<'a> {
    pub op: OpId,
    pub author: OpId,
    /// Its stamp and parents, which do not compress.
    pub hashes: &'a [u8],
    pub edits: &'a [u8],
}

impl<'a> PatchParts<'a> {
    pub fn split(encoded: &'a [u8]) -> crate::Result<Self> {
        let ((op, author), rest) = codec::take(encoded)?;
        let ((_, _, parents), mut edits) = codec::take::<(Option<&str>, u64, usize)>(rest)?;
        for _ in 0..parents {
            edits = codec::take::<&[u8]>(edits)?.1;
        }
        Ok(Self { op, author, hashes: &rest[..rest.len() - edits.len()], edits })
    }

    pub fn join(&self) -> Vec<u8> {
        let room = Vec::with_capacity(66 + self.hashes.len() + self.edits.len());
        let mut encoded = codec::append(&(self.op, self.author), room);
        encoded.extend_from_slice(self.hashes);
        encoded.extend_from_slice(self.edits);
        encoded
    }
}

impl Serialize for Patch {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut refer = |edit: &EditId| ParentRef::to(edit, &self.parents);
        let edits = each(&self.edits, |(index, edit)| Ok((*index, edit.convert(&mut refer, &Bytes::clone)?)));
        let edits = edits.map_err(S::Error::custom)?;
        (self.op, self.author, &self.vouched, self.stamp, &self.parents, edits).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Patch {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let (op, author, vouched, stamp, parents, edits) = Encoded::deserialize(input)?;
        if !parents.is_sorted_by(|a, b| a < b) {
            return Err(D::Error::custom("a patch's parents ascend"));
        }
        let mut refer = |edit: &ParentRef| edit.resolve(&parents);
        let edits = each(&edits, |(index, edit)| Ok((*index, edit.convert(&mut refer, &Bytes::clone)?)));
        Ok(Self { op, author, vouched, stamp, edits: edits.map_err(D::Error::custom)?, parents })
    }
}
