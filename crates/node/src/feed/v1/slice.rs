//! A pack as a view of the first release takes it.

use bytes::Bytes;
use ogv_core::{
    Body, Cut, FileId, Grant, OpId, Pack, Patch, Position, PublicKey, Result, Shard, ShardSet, Signed, Tag,
    TrackKind, codec,
};
use serde::Serialize;

/// Ends the bytes of a patch that is not compressed.
const PLAIN: u8 = 0;

#[derive(Serialize)]
pub struct Slice {
    position: Position,
    rests_on: Cut,
    /// Each with whether it is staged.
    operations: Vec<(OpId, bool)>,
    items: Vec<Item>,
}

#[derive(Serialize)]
enum Item {
    Patch(TrackPatch),
    Staged(OpId, Vec<TrackPatch>),
    Publish(Vec<OpId>),
    Event { op: OpId, author: OpId, stamp: u64, position: Position, change: Change },
}

#[derive(Serialize)]
enum Change {
    Grant(Grant),
    Revoke(PublicKey),
    Tag(Tag),
}

#[derive(Serialize)]
struct TrackPatch {
    file: FileId,
    track: TrackKind,
    body: Bytes,
    is_shared: bool,
}

impl Slice {
    /// The feature level rises only when no such view is left, so every operation is of format 1.
    pub fn cut(pack: &Pack, shards: ShardSet) -> Result<Slice> {
        let (position, mut operations, mut items) = (pack.position, Vec::new(), Vec::new());
        for signed in pack.ops.iter().cloned().map(Signed::decode) {
            let signed = signed?;
            if signed.op.format != ogv_core::Format::One {
                ogv_core::fail!(UnsupportedVersion, "the repository has operations of format 2"; "upgrade this node");
            }
            if shards.contains(Shard::of_op(signed.id)) {
                operations.push((signed.id, matches!(signed.op.body, Body::Staged(_))));
            }
            let event = |change| Item::Event {
                op: signed.id,
                author: signed.op.author,
                stamp: signed.op.stamp,
                position,
                change,
            };
            match &signed.op.body {
                Body::Edits(_) => items.extend(patches(&signed, shards).into_iter().map(Item::Patch)),
                Body::Staged(_) => items.push(Item::Staged(signed.id, patches(&signed, shards))),
                Body::Publish(parts) => items.push(Item::Publish(parts.clone())),
                Body::Grant(grant) => items.push(event(Change::Grant(grant.clone()))),
                Body::Revoke(key) => items.push(event(Change::Revoke(*key))),
                Body::Tag(tag) => items.push(event(Change::Tag(tag.clone()))),
                _ => {}
            }
        }
        Ok(Slice { position, rests_on: pack.rests_on.clone(), operations, items })
    }
}

fn patches(signed: &Signed, shards: ShardSet) -> Vec<TrackPatch> {
    let (has_content, mut found) = (|file: FileId| shards.contains(Shard::of_file(file)), Vec::new());
    for (file, patch) in signed.patches_where(|file, edit| has_content(file) || edit.is_on(TrackKind::Name)) {
        let is_shared = patch.edits.len() < signed.op.edits().len() && !patch.parents.is_empty();
        let mut add = |track, patch: &Patch, is_shared| {
            found.push(TrackPatch { file, track, body: codec::encode(&(patch, PLAIN)).into(), is_shared });
        };
        let renames = patch.touches(TrackKind::Name);
        if renames {
            add(TrackKind::Name, &patch.names_only(), is_shared);
        }
        if patch.touches(TrackKind::Content) && has_content(file) {
            add(TrackKind::Content, &patch, is_shared && !renames);
        }
    }
    found
}
