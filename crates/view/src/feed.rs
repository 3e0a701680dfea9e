//! The part of a pack that one view needs. A store cuts it.

use bytes::Bytes;
use ogv_core::{Body, Cut, FileId, OpId, Patch, Position, Shard, ShardSet, Signed, TrackKind, codec};
use serde::{Deserialize, Serialize};

use crate::ahead::Ahead;
use crate::catalog::Event;
use crate::naming::Foreseen;
use crate::squeeze::for_sending;
use crate::staged::Publish;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub position: Position,
    pub rests_on: Cut,
    /// The operations of the view's shards, each with whether it is staged.
    pub(crate) operations: Vec<(OpId, bool)>,
    pub(crate) items: Vec<Item>,
    /// The view's table had none of `operations` after so many commits.
    #[serde(skip)]
    pub(crate) absent_after: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    Patch(TrackPatch),
    Staged(OpId, Vec<TrackPatch>),
    Publish(Publish),
    Event(Box<Event>),
}

/// Every view gets the patches of name tracks. Content goes to the shard of its file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TrackPatch {
    pub file: FileId,
    pub track: TrackKind,
    pub body: PatchBytes,
    /// It is on one track, of an operation that changes other files too: most of its parents are theirs.
    pub is_shared: bool,
    /// The view fills these in.
    #[serde(skip)]
    pub foreseen: Option<Box<Foreseen>>,
    #[serde(skip)]
    pub plain: Option<PatchBytes>,
    #[serde(skip)]
    pub ahead: Option<Box<Ahead>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PatchBytes(pub Bytes);

impl Item {
    pub fn patches_mut(&mut self) -> &mut [TrackPatch] {
        match self {
            Item::Patch(patch) => std::slice::from_mut(patch),
            Item::Staged(_, patches) => patches,
            Item::Publish(_) | Item::Event(_) => &mut [],
        }
    }
}

impl TrackPatch {
    fn new(file: FileId, track: TrackKind, patch: &Patch, is_shared: bool) -> Self {
        Self {
            file,
            track,
            body: PatchBytes::new(patch),
            is_shared,
            foreseen: None,
            plain: None,
            ahead: None,
        }
    }
}

impl PatchBytes {
    pub fn new(patch: &Patch) -> Self {
        Self(for_sending(codec::append(patch, Vec::with_capacity(1024))).into())
    }
}

impl Slice {
    pub fn new(position: Position, rests_on: Cut, operations: &[Signed], shards: ShardSet) -> Slice {
        let mut slice =
            Slice { position, rests_on, operations: Vec::new(), items: Vec::new(), absent_after: None };
        for signed in operations {
            if shards.contains(Shard::of_op(signed.id)) {
                slice.operations.push((signed.id, matches!(signed.op.body, Body::Staged(_))));
            }
            match &signed.op.body {
                Body::Edits(_) => slice.items.extend(patches(signed, shards).into_iter().map(Item::Patch)),
                Body::Staged(_) => slice.items.push(Item::Staged(signed.id, patches(signed, shards))),
                Body::Publish(parts) => slice.items.push(Item::Publish(Publish::new(parts.clone()))),
                _ => slice.items.extend(Event::of(signed, position).map(Box::new).map(Item::Event)),
            }
        }
        slice
    }

    /// Whether applying it may take long, however small it is.
    pub fn publishes(&self) -> bool {
        self.items.iter().any(|item| matches!(item, Item::Publish(_)))
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        let of = |patch: &TrackPatch| 80 + patch.body.0.len();
        let items = self.items.iter().map(|item| match item {
            Item::Patch(patch) => of(patch),
            Item::Staged(_, patches) => patches.iter().map(of).sum(),
            Item::Publish(publish) => 32 * publish.parts.len(),
            Item::Event(_) => 256,
        });
        128 + 16 * self.rests_on.iter().len() + 33 * self.operations.len() + items.sum::<usize>()
    }
}

fn patches(signed: &Signed, shards: ShardSet) -> Vec<TrackPatch> {
    let has_content = |file: FileId| shards.contains(Shard::of_file(file));
    let mut found = Vec::new();
    for (file, patch) in signed.patches_where(|file, edit| has_content(file) || edit.is_on(TrackKind::Name)) {
        let is_shared = patch.edits.len() < signed.op.edits().len() && !patch.parents.is_empty();
        let renames = patch.touches(TrackKind::Name);
        if renames {
            found.push(TrackPatch::new(file, TrackKind::Name, &patch.names_only(), is_shared));
        }
        if patch.touches(TrackKind::Content) && has_content(file) {
            found.push(TrackPatch::new(file, TrackKind::Content, &patch, is_shared && !renames));
        }
    }
    found
}
