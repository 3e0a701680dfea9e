//! Which node holds what.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, FileId, OpId, PublicKey, Purpose, Result, SecretKey, Signature, StreamId};
use crate::{codec, fail};

/// Tokens grow with the seats, and feeds with groups times sets of shards. So a first layout has at most this
/// many groups, added nodes are seated while fewer than `MOST_GROUPS` take writes, and a region's further
/// nodes share the sets of its first.
const PLANNED_GROUPS: usize = 16;
const MOST_GROUPS: usize = 32;
pub(crate) const SHARD_SETS: usize = 32;
/// The work of a seat, which takes writes and votes, against that of a copy.
const SEAT_WORK: usize = 3;
const COPY_WORK: usize = 2;

/// What a removed node has in place of an address.
const REMOVED: &str = "removed";

/// An index into [`Layout::nodes`]. Permanent: a replaced machine keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// One of 256 equal parts of the files, and of the index of operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u8);

impl Shard {
    pub const COUNT: usize = 256;

    pub fn all() -> impl Iterator<Item = Shard> {
        (0..=u8::MAX).map(Shard)
    }

    pub fn of_op(op: OpId) -> Self {
        Self(op.0[0])
    }

    pub fn of_file(file: FileId) -> Self {
        Self(file.0.op.0[1].wrapping_add((file.0.index as u8).wrapping_mul(159)))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardSet([u64; 4]);

impl ShardSet {
    pub fn contains(&self, shard: Shard) -> bool {
        self.0[usize::from(shard.0 / 64)] >> (shard.0 % 64) & 1 == 1
    }

    pub fn covers(&self, other: &ShardSet) -> bool {
        self.0.iter().zip(other.0).all(|(own, other)| own & other == other)
    }

    pub fn meets(&self, other: &ShardSet) -> bool {
        self.0.iter().zip(other.0).any(|(own, other)| own & other != 0)
    }

    pub fn iter(self) -> impl Iterator<Item = Shard> {
        Shard::all().filter(move |&shard| self.contains(shard))
    }
}

impl FromIterator<Shard> for ShardSet {
    fn from_iter<I: IntoIterator<Item = Shard>>(shards: I) -> Self {
        let mut set = Self::default();
        shards.into_iter().for_each(|shard| set.0[usize::from(shard.0 / 64)] |= 1 << (shard.0 % 64));
        set
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// A group's seats are in different regions.
    Global,
    /// A group's seats are in one region, and its packs are copied to the others afterwards.
    Regional,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: String,
    pub region: String,
    /// `host:port`, for clients and other nodes.
    pub address: String,
    /// The view shards that it serves. Each region's nodes cover every shard.
    pub shards: ShardSet,
}

impl NodeInfo {
    pub fn is_removed(&self) -> bool {
        self.address == REMOVED
    }
}

/// A replica group. A node has a seat in one group at most, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub seats: Vec<NodeId>,
    /// Nodes that keep the group's saved packs without voting.
    pub copies: Vec<NodeId>,
    /// A retired group takes no new operations, and keeps serving what it has.
    pub retired: bool,
}

impl Group {
    pub fn majority(&self) -> usize {
        self.seats.len() / 2 + 1
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.seats.iter().chain(&self.copies).copied()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub version: u64,
    pub cluster: ClusterId,
    /// The encoded genesis operation.
    pub genesis: Bytes,
    pub placement: Placement,
    /// Only ever added to. A removed node keeps its place and its name.
    pub nodes: Vec<NodeInfo>,
    /// Only ever added to.
    pub groups: Vec<Group>,
    /// Streams restored from a backup of another cluster, ascending, each with the group that keeps it.
    pub adopted: Vec<(StreamId, u16)>,
}

impl Layout {
    /// A first layout for nodes given as (name, region, address). Groups get three seats where there are
    /// enough nodes; nodes left over only serve views.
    pub fn plan(
        cluster: ClusterId,
        genesis: Bytes,
        placement: Placement,
        nodes: impl IntoIterator<Item = (String, String, String)>,
    ) -> Layout {
        let (groups, adopted) = Default::default();
        let mut layout =
            Layout { version: 1, cluster, genesis, placement, nodes: Vec::new(), groups, adopted };
        layout.add_nodes_up_to(PLANNED_GROUPS, nodes);
        layout.spread_shards();
        layout
    }

    /// Adds nodes without shards, and seats them in new groups, as far as those are as safe as the first.
    /// Every region gets a copy of every group.
    pub fn add_nodes(&mut self, nodes: impl IntoIterator<Item = (String, String, String)>) {
        self.add_nodes_up_to(MOST_GROUPS, nodes);
    }

    fn add_nodes_up_to(&mut self, groups: usize, nodes: impl IntoIterator<Item = (String, String, String)>) {
        let (first, shards) = (self.nodes.len(), ShardSet::default());
        self.nodes.extend(nodes.into_iter().map(|(name, region, address)| NodeInfo {
            name,
            region,
            address,
            shards,
        }));
        let regions: Vec<Vec<NodeId>> =
            self.regions().iter().map(|name| self.in_region(name).collect()).collect();
        let fresh = regions.iter().map(|all| all.iter().copied().filter(|id| usize::from(id.0) >= first));
        let fresh: Vec<Vec<NodeId>> = fresh.map(Iterator::collect).collect();
        let pools = match self.placement {
            Placement::Regional => fresh,
            Placement::Global => {
                let deepest = fresh.iter().map(Vec::len).max().unwrap_or(0);
                vec![
                    (0..deepest)
                        .flat_map(|row| fresh.iter().filter_map(move |ids| ids.get(row)))
                        .copied()
                        .collect(),
                ]
            }
        };
        let fewest_seats = self.groups.first().map_or(1, |first| first.seats.len());
        let mut possible = Vec::new();
        for (index, pool) in pools.iter().enumerate() {
            for (row, seats) in pool.chunks_exact(pool.len().min(3).max(fewest_seats)).enumerate() {
                let spanned = regions.iter().filter(|ids| ids.iter().any(|id| seats.contains(id))).count();
                if self.placement == Placement::Regional || spanned == regions.len().min(seats.len()) {
                    possible.push((row, index, seats.to_vec()));
                }
            }
        }
        // Where there is no room for all, the pools take turns.
        possible.sort();
        possible.truncate(groups.saturating_sub(self.groups.iter().filter(|group| !group.retired).count()));
        possible.sort_by_key(|&(_, index, _)| index);
        let group = |(_, _, seats)| Group { seats, copies: Vec::new(), retired: false };
        self.groups.extend(possible.into_iter().map(group));
        regions.iter().for_each(|ids| self.place_copies(&ids[..ids.len().min(SHARD_SETS)]));
    }

    pub(crate) fn pack_work(&self, id: NodeId) -> usize {
        let copies = self.groups.iter().filter(|group| group.copies.contains(&id)).count();
        COPY_WORK * copies + SEAT_WORK * usize::from(self.seat_of(id).is_some())
    }

    /// Gives each group that a region lacks to the one of its `nodes` that has the least to do for others.
    fn place_copies(&mut self, nodes: &[NodeId]) {
        for index in 0..self.groups.len() {
            let is_held = |id: &NodeId| {
                self.groups[index].holders().any(|holder| self.node(holder).region == self.node(*id).region)
            };
            if let Some(idlest) =
                nodes.iter().copied().min_by_key(|&id| self.pack_work(id)).filter(|id| !is_held(id))
            {
                self.groups[index].copies.push(idlest);
            }
        }
    }

    /// For each node, its leader if it is a follower: one that keeps no packs, and has the same shards as an
    /// earlier node of its region.
    pub fn leaders(&self) -> Vec<Option<NodeId>> {
        self.leaders_with(self.nodes.iter().map(|node| node.shards))
    }

    /// The same, were the nodes to have these `shards`.
    pub fn leaders_with(&self, shards: impl Iterator<Item = ShardSet>) -> Vec<Option<NodeId>> {
        let holders: BTreeSet<NodeId> = self.groups.iter().flat_map(Group::holders).collect();
        let mut firsts = BTreeMap::new();
        let leader = |(id, shards)| {
            if self.node(id).is_removed() {
                return None;
            }
            let first = *firsts.entry((&self.node(id).region, shards)).or_insert(id);
            (first != id && !holders.contains(&id)).then_some(first)
        };
        self.ids().zip(shards).map(leader).collect()
    }

    pub fn node(&self, id: NodeId) -> &NodeInfo {
        &self.nodes[usize::from(id.0)]
    }

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }

    /// The nodes that have not been removed.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.ids().filter(|&id| !self.node(id).is_removed())
    }

    /// Takes a node out of the cluster, for good. [`Layout::check`] says whether it can be spared.
    pub fn remove(&mut self, id: NodeId) {
        let node = &mut self.nodes[usize::from(id.0)];
        (node.address, node.shards) = (REMOVED.into(), ShardSet::default());
    }

    /// In order of first appearance.
    pub fn regions(&self) -> Vec<String> {
        let mut seen = BTreeSet::new();
        self.nodes.iter().filter(|node| seen.insert(&node.region)).map(|node| node.region.clone()).collect()
    }

    pub fn in_region<'a>(&'a self, region: &'a str) -> impl Iterator<Item = NodeId> + 'a {
        self.members().filter(move |&id| self.node(id).region == region)
    }

    /// The nodes that serve `shard`, in every region.
    pub fn serving(&self, shard: Shard) -> impl Iterator<Item = NodeId> + '_ {
        self.ids().filter(move |&id| self.node(id).shards.contains(shard))
    }

    /// The index of the group in which `node` has a seat.
    pub fn seat_of(&self, node: NodeId) -> Option<usize> {
        self.groups.iter().position(|group| group.seats.contains(&node))
    }

    /// The index of the group that keeps `stream`.
    pub fn group_of(&self, stream: StreamId) -> Option<usize> {
        match self.adopted.binary_search_by_key(&stream, |(stream, _)| *stream) {
            Ok(at) => Some(self.adopted[at].1.into()),
            Err(_) => self.seat_of(stream.writer()),
        }
    }

    /// Whether `node` takes new operations itself.
    pub fn takes_writes(&self, node: NodeId) -> bool {
        self.seat_of(node).is_some_and(|group| !self.groups[group].retired)
    }

    /// Whether every shard has a node in `region`.
    pub fn is_covered(&self, region: &str) -> bool {
        let served: ShardSet = self.in_region(region).flat_map(|id| self.node(id).shards.iter()).collect();
        Shard::all().all(|shard| served.contains(shard))
    }

    /// Refuses a layout that leaves a shard unserved in some region, seats a node twice or removes one that
    /// keeps packs.
    pub fn check(&self) -> Result<()> {
        let mut seated = BTreeSet::new();
        let sound = |group: &Group| {
            !group.seats.is_empty()
                && group.holders().all(|id| usize::from(id.0) < self.nodes.len())
                && group.seats.iter().all(|id| seated.insert(*id))
        };
        if !self.groups.iter().all(sound)
            || self.adopted.iter().any(|(_, at)| usize::from(*at) >= self.groups.len())
        {
            fail!(Invalid, "each group needs seats, on known nodes that have no other seat");
        }
        if let Some(id) = self.groups.iter().flat_map(Group::holders).find(|&id| self.node(id).is_removed()) {
            let advice = "move its place to another machine with `ogv cluster replace`";
            fail!(
                Invalid,
                "{} keeps a replica group's packs, so it cannot be removed; {advice}",
                self.node(id).name
            );
        }
        if let Some(region) = self.regions().into_iter().find(|region| !self.is_covered(region)) {
            fail!(Invalid, "some view shards have no node in region {region}; give them one");
        }
        if self.groups.iter().all(|group| group.retired) {
            fail!(Invalid, "no group would take writes; add one first");
        }
        Ok(())
    }

    /// Refuses a successor that would strand saved data.
    pub fn check_follows(&self, old: &Layout) -> Result<()> {
        self.check()?;
        let kept =
            |(old, new): (&Group, &Group)| old.seats == new.seats && new.copies.starts_with(&old.copies);
        if (self.cluster, &self.genesis, &self.adopted) != (old.cluster, &old.genesis, &old.adopted)
            || self.version < old.version
            || self.placement != old.placement
            || self.nodes.len() < old.nodes.len()
            || old.nodes.iter().zip(&self.nodes).any(|(old, new)| old.region != new.region)
            || self.groups.len() < old.groups.len()
            || !old.groups.iter().zip(&self.groups).all(kept)
            || old.nodes.iter().zip(&self.nodes).any(|(old, new)| old.is_removed() && old != new)
        {
            fail!(
                Invalid,
                "a new layout must be no older, and keep the placement, nodes, regions, groups and seats"
            );
        }
        Ok(())
    }

    pub fn sign(self, key: &SecretKey) -> SignedLayout {
        let signature = key.sign(Purpose::Layout, &self.hash().0);
        SignedLayout { layout: self, key: key.public(), signature }
    }

    pub fn hash(&self) -> crate::Hash {
        crate::Hash::of(&codec::encode(self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedLayout {
    pub layout: Layout,
    /// An admin's key.
    pub key: PublicKey,
    pub signature: Signature,
}

impl SignedLayout {
    pub fn signature_holds(&self) -> bool {
        self.key.verifies(Purpose::Layout, &self.layout.hash().0, &self.signature)
    }
}
