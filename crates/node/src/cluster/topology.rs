//! The layout as one node sees it: whom to ask for what, nearest first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::{
    Group, Layout, NodeId, Placement, Result, Shard, ShardSet, SignedLayout, StreamId, codec, fail,
};
use ogv_disk::Disk;

use crate::cluster::kept;

const FILE: &str = "layout";
const FORMAT: u8 = 1;

/// A route has no more nodes of one region with the same shards, so that it soon reaches another region.
const TWINS: usize = 2;

/// Nodes in the order in which to ask them.
pub type Route = Arc<[NodeId]>;

pub struct Topology {
    pub me: NodeId,
    pub signed: Arc<SignedLayout>,
    /// The layout's, which every call is checked against.
    pub rescuer: Option<ogv_core::PublicKey>,
    /// See [`Layout::awaited_holders`].
    pub awaited_holders: Vec<Vec<NodeId>>,
    /// Tells apart two layouts with one version, which the first release could make.
    pub hash: u32,
    /// Each node's shards before shards were last moved. It serves those until their new nodes are ready.
    pub former: Vec<ShardSet>,
    /// The shards of the keys whose [mailbox](Layout::mailboxes) this node keeps.
    pub mail: ShardSet,
    /// This node, the rest of its region, and then the others.
    pub nearest: Route,
    shards: Vec<Route>,
    groups: Vec<Route>,
    /// One node of each other region, by which to measure its distance.
    pub envoys: Vec<NodeId>,
    /// The other seats of its group, if there are several groups and each has one seat in each of three regions.
    pub fellows: Vec<NodeId>,
}

fn fellows(layout: &Layout, me: NodeId) -> Vec<NodeId> {
    let regions = |group: &Group| BTreeSet::from_iter(group.seats.iter().map(|&id| &layout.node(id).region));
    let is_even = |own: &&Group| {
        regions(own).len() == 3
            && layout.groups.iter().all(|it| it.seats.len() == 3 && regions(it) == regions(own))
    };
    let own = layout.seat_of(me).map(|at| &layout.groups[at]).filter(is_even);
    let own = own.filter(|_| layout.groups.len() > 1 && layout.placement == Placement::Global);
    own.into_iter().flat_map(|it| &it.seats).copied().filter(|&id| id != me).collect()
}

impl Topology {
    fn new(me: NodeId, signed: SignedLayout, former: Vec<ShardSet>) -> Topology {
        let layout = &signed.layout;
        let mut nearest: Vec<NodeId> = layout.ids().collect();
        nearest.rotate_left(me.0.into());
        nearest.retain(|&id| id == me || !layout.node(id).is_removed());
        nearest.sort_by_key(|&id| layout.node(id).region != layout.node(me).region);
        // Where a region has several holders of a group, its nodes share them out.
        let rank = layout.in_region(&layout.node(me).region).take_while(|&id| id != me).count();
        let holding = |group: &Group| {
            let mut route: Vec<NodeId> = group.holders().collect();
            route.rotate_left(rank % group.seats.len());
            route.sort_by_key(|&id| (id != me, layout.node(id).region != layout.node(me).region));
            Route::from(route)
        };
        let groups = layout.groups.iter().map(holding).collect();
        let envoy = |region: &String| {
            let nodes = Vec::from_iter(layout.in_region(region));
            nodes.get(rank % nodes.len().max(1)).copied().filter(|_| *region != layout.node(me).region)
        };
        let mut mailboxes = layout.mailboxes(&layout.node(me).region).into_iter();
        let mut topology = Topology {
            me,
            hash: u32::from_le_bytes(layout.hash().0.as_chunks().0[0]),
            envoys: layout.regions().iter().filter_map(envoy).collect(),
            fellows: fellows(layout, me),
            mail: mailboxes.find(|(keeper, _)| *keeper == me).unwrap_or_default().1,
            awaited_holders: layout.awaited_holders(),
            former,
            nearest: nearest.into(),
            shards: Vec::new(),
            groups,
            rescuer: signed.layout.rescuer(),
            signed: Arc::new(signed),
        };
        topology.shards = Shard::all().map(|shard| topology.route(|set| set.contains(shard))).collect();
        topology
    }

    /// The nodes whose shards, present or former, are `wanted`. Within a region the present come first.
    pub fn route(&self, wanted: impl Fn(&ShardSet) -> bool) -> Route {
        let has_now = |id: NodeId| wanted(&self.layout().node(id).shards);
        let had = |id: NodeId| self.former.get(usize::from(id.0)).is_some_and(&wanted);
        let mut route: Vec<NodeId> =
            self.nearest.iter().copied().filter(|&id| has_now(id) || had(id)).collect();
        route.sort_by_key(|&id| (!self.is_near(id), !has_now(id)));
        let mut seen = BTreeMap::new();
        route.retain(|&id| {
            let node = self.layout().node(id);
            let shards = if has_now(id) { node.shards } else { self.former[usize::from(id.0)] };
            *seen.entry((&node.region, has_now(id), shards)).and_modify(|count| *count += 1).or_insert(1)
                <= TWINS
        });
        route.into()
    }

    /// The newer of `given` and the layout on the disk.
    pub fn load(me: NodeId, given: SignedLayout, disk: &dyn Disk) -> Result<Topology> {
        given.layout.check()?;
        if usize::from(me.0) >= given.layout.nodes.len() {
            fail!(Invalid, "the layout has no node {}; use the configuration made for this node", me.0);
        }
        // A damaged copy is passed over: gossip brings the newest layout again.
        let decode = |bytes: &Vec<u8>| codec::decode::<(u8, SignedLayout, Vec<ShardSet>)>(bytes).ok();
        let stored = Vec::from_iter(kept::read(disk, FILE)?.iter().filter_map(decode));
        let sound = stored.into_iter().filter(|(format, it, _)| *format == FORMAT && it.signature_holds());
        let Some((_, stored, former)) = sound.max_by_key(|(_, it, _)| it.layout.version) else {
            return Ok(Topology::new(me, given, Vec::new()).kept_on(disk));
        };
        if stored.layout.cluster != given.layout.cluster {
            fail!(Invalid, "this data directory belongs to another cluster; give the node its own");
        }
        let stored = Topology::new(me, stored, former);
        Ok(if given.layout.version > stored.layout().version {
            stored.followed_by(given).kept_on(disk)
        } else {
            stored
        })
    }

    /// A later start may be given an older layout. A disk that cannot keep this one does not stop the node.
    fn kept_on(self, disk: &dyn Disk) -> Topology {
        if let Err(error) = disk.replace(FILE, &self.encode()) {
            tracing::warn!("the layout cannot be saved: {error}");
        }
        self
    }

    pub fn followed_by(&self, next: SignedLayout) -> Topology {
        let before: Vec<ShardSet> = self.layout().nodes.iter().map(|node| node.shards).collect();
        let moved = before.iter().zip(&next.layout.nodes).any(|(before, node)| *before != node.shards);
        Topology::new(self.me, next, if moved { before } else { self.former.clone() })
    }

    fn encode(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, &*self.signed, &self.former))
    }

    pub async fn save(&self, disk: &Arc<dyn Disk>) -> Result<()> {
        kept::write(disk, FILE, self.encode()).await
    }

    /// Sets room aside for the next layout.
    pub async fn make_room(&self, disk: &Arc<dyn Disk>) -> Result<()> {
        kept::make_room(disk, FILE, self.encode().len()).await
    }

    pub fn layout(&self) -> &Layout {
        &self.signed.layout
    }

    pub fn is_near(&self, id: NodeId) -> bool {
        self.layout().node(id).region == self.layout().node(self.me).region
    }

    /// Whether a group goes on writing when it is cut off from this region.
    pub fn is_abroad(&self, group: usize) -> bool {
        self.layout().placement == Placement::Regional
            && !self.layout().groups.get(group).is_some_and(|it| self.is_near(it.seats[0]))
    }

    pub fn serving(&self, shard: Shard) -> &Route {
        &self.shards[usize::from(shard.0)]
    }

    pub fn holding(&self, group: usize) -> &Route {
        &self.groups[group]
    }

    pub fn holding_stream(&self, stream: StreamId) -> Result<&Route> {
        match self.layout().group_of(stream) {
            Some(group) => Ok(self.holding(group)),
            None => fail!(NotFound, "this cluster has no stream {stream:?}"),
        }
    }

    /// Sets of shards, each that of some node's view, that hold every shard once. `region`'s, present and
    /// then former, leaving out any that does not add up.
    pub fn splits(&self, region: &str) -> Vec<Vec<ShardSet>> {
        let ids = || self.layout().in_region(region);
        let present = ids().map(|id| self.layout().node(id).shards).collect();
        let former = ids().filter_map(|id| self.former.get(usize::from(id.0)).copied()).collect();
        let tidy = |mut sets: Vec<ShardSet>| {
            sets.retain(|set| *set != ShardSet::default());
            sets.sort_unstable();
            sets.dedup();
            let is_exact =
                Shard::all().all(|shard| sets.iter().filter(|set| set.contains(shard)).count() == 1);
            is_exact.then_some(sets)
        };
        [present, former].into_iter().filter_map(tidy).collect()
    }
}
