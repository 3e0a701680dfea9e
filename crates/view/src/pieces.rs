//! A pack in pieces, each for the views of one shard or for all. Stores cut packs, and views put the pieces together.

use ogv_core::{Body, Cut, OpId, Position, Shard, ShardSet, Signed, TrackKind};
use serde::{Deserialize, Serialize};

use crate::Slice;
use crate::feed::{Item, TrackPatch};

#[derive(Serialize, Deserialize)]
pub struct Piece(Kind);

#[derive(Serialize, Deserialize)]
enum Kind {
    Operation(OpId, bool),
    Item(Item),
    /// A patch of the staged part before it.
    Staged(TrackPatch),
}

/// Shows `put` the pieces that views of `shards` need, in order, each with its shard unless it is for all.
pub fn pieces(
    position: Position,
    ops: &[Signed],
    shards: ShardSet,
    mut put: impl FnMut(Option<Shard>, Piece),
) {
    let audience =
        |patch: &TrackPatch| (patch.track == TrackKind::Content).then(|| Shard::of_file(patch.file));
    for signed in ops.iter().filter(|signed| shards.contains(Shard::of_op(signed.id))) {
        let is_staged = matches!(signed.op.body, Body::Staged(_));
        put(Some(Shard::of_op(signed.id)), Piece(Kind::Operation(signed.id, is_staged)));
    }
    for item in Slice::new(position, Cut::default(), ops, shards).items {
        match item {
            Item::Patch(patch) => put(audience(&patch), Piece(Kind::Item(Item::Patch(patch)))),
            Item::Staged(part, patches) => {
                put(None, Piece(Kind::Item(Item::Staged(part, Vec::new()))));
                patches.into_iter().for_each(|patch| put(audience(&patch), Piece(Kind::Staged(patch))));
            }
            other => put(None, Piece(Kind::Item(other))),
        }
    }
}

impl Slice {
    pub fn of(position: Position, rests_on: Cut, pieces: Vec<Piece>) -> Slice {
        let mut slice = Slice::new(position, rests_on, &[], ShardSet::default());
        for Piece(kind) in pieces {
            match (kind, slice.items.last_mut()) {
                (Kind::Operation(op, is_staged), _) => slice.operations.push((op, is_staged)),
                (Kind::Item(item), _) => slice.items.push(item),
                (Kind::Staged(patch), Some(Item::Staged(_, patches))) => patches.push(patch),
                (Kind::Staged(_), _) => unreachable!("a part comes before its patches"),
            }
        }
        slice
    }
}
