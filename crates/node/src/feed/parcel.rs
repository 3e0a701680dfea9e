//! A pack on its way to views. Its holder decodes it once, and whoever passes it on only leaves bytes out.

use bytes::Bytes;
use ogv_core::{Cut, Pack, Position, Result, Shard, ShardSet, Signed, codec};
use ogv_view::Slice;
use serde::{Deserialize, Serialize};

/// An operation's pieces seldom take more than this beyond its own bytes.
const ROOM_PER_OPERATION: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub position: Position,
    /// Entries, end to end. The first is the pack's time and what it rests on, and the rest are a view's pieces.
    pub(super) entries: Bytes,
}

/// The shard that it is for, unless it is for every view, and its encoding.
type Entry<'a> = (Option<Shard>, &'a [u8]);

impl Parcel {
    /// What views of `shards` need of a pack.
    pub fn cut(pack: &Pack, shards: ShardSet) -> Result<Parcel> {
        Ok(Self::of(pack, super::places::decode(pack)?, shards))
    }

    /// The same, given its operations.
    pub fn of(pack: &Pack, ops: Vec<Signed>, shards: ShardSet) -> Parcel {
        let mut encoded =
            codec::encode(&(pack.time.unwrap_or_else(|| Pack::time_by_stamps(&ops)), &pack.rests_on));
        let mut entries =
            Vec::with_capacity(encoded.len() + super::bytes_of(pack) + ROOM_PER_OPERATION * ops.len());
        let mut put = |audience: Option<Shard>, encoded: &[u8]| {
            entries = codec::append(&(audience, encoded.len()), std::mem::take(&mut entries));
            entries.extend_from_slice(encoded);
        };
        put(None, &encoded);
        ogv_view::pieces(pack.position, ops, shards, |audience, piece| {
            encoded.clear();
            encoded = codec::append(&piece, std::mem::take(&mut encoded));
            put(audience, &encoded);
        });
        entries.shrink_to_fit();
        Parcel { position: pack.position, entries: entries.into() }
    }

    /// Each entry, with the bytes that it takes up.
    fn entries(&self) -> impl Iterator<Item = (Entry<'_>, &[u8])> {
        let mut rest = &self.entries[..];
        std::iter::from_fn(move || {
            let (entry, after) = codec::take(rest).ok()?;
            let whole = &rest[..rest.len() - after.len()];
            rest = after;
            Some((entry, whole))
        })
    }

    /// Each entry that is for `shards`: as it is stored, and its content.
    fn entries_for(&self, shards: ShardSet) -> impl Iterator<Item = (&[u8], &[u8])> {
        let wanted =
            self.entries().filter(move |((audience, _), _)| audience.is_none_or(|it| shards.contains(it)));
        wanted.map(|((_, content), whole)| (whole, content))
    }

    /// The shard of each piece that has one.
    pub fn audiences(&self) -> impl Iterator<Item = Shard> {
        self.entries().filter_map(|((audience, _), _)| audience)
    }

    pub fn narrow(&self, shards: ShardSet) -> Parcel {
        let kept = Vec::from_iter(self.entries_for(shards).map(|(whole, _)| whole));
        let is_whole = kept.iter().map(|entry| entry.len()).sum::<usize>() == self.entries.len();
        Parcel {
            position: self.position,
            entries: if is_whole { self.entries.clone() } else { kept.concat().into() },
        }
    }

    pub fn slice(&self, shards: ShardSet) -> Result<Slice> {
        let mut contents = self.entries_for(shards).map(|(_, content)| content);
        let (time, rests_on): (u64, Cut) = codec::decode(contents.next().unwrap_or_default())?;
        Ok(Slice::of(self.position, time, rests_on, contents.map(codec::decode).collect::<Result<_>>()?))
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        128 + self.entries.len()
    }
}
