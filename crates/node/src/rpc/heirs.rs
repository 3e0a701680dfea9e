//! An admin's layout lets a holder of packs go only once all that stay have those packs.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ogv_core::{Cut, Group, Layout, NodeId, Result, fail};
use ogv_store::Holding;

use crate::cluster::PeerCall;
use crate::rpc::Service;

const PATIENCE: Duration = Duration::from_secs(2);

impl Service {
    pub(super) async fn check_heirs(&self, next: &Layout) -> Result<()> {
        let topology = self.peers.topology();
        let present = topology.layout();
        // The vote refuses any other.
        if next.version <= present.version || next.check_follows(present).is_err() {
            return Ok(());
        }
        let groups = (0..).zip(present.groups.iter().zip(&next.groups));
        let changed = groups.filter(|(_, (before, after))| after.lacks_a_holder_of(before));
        let checks = changed.map(|(index, (before, after))| self.check_heirs_of(next, index, before, after));
        try_join_all(Vec::from_iter(checks)).await.map(drop)
    }

    async fn check_heirs_of(&self, next: &Layout, index: u16, before: &Group, after: &Group) -> Result<()> {
        let call = PeerCall::Holding(index);
        let ask = async |id: NodeId| (id, self.peers.call_within::<Holding>(PATIENCE, id, &call).await);
        let answers = join_all(Vec::from_iter(before.holders().map(ask))).await;
        let closings =
            Vec::from_iter(answers.iter().filter_map(|(_, it)| it.as_ref().ok()?.closed_at.as_ref()));
        let mut needed = Cut::default();
        if let Some(packs) = &after.dissolved {
            if closings.is_empty() {
                fail!(
                    Unavailable, "group {index} is not known to be closed, which takes a word from each of its seats";
                    "start those that are down, or give their places away with `ogv cluster replace`"
                );
            }
            closings.iter().for_each(|cut| needed.join(cut));
            // The note is taken from views, which lack what rests on lost work.
            if !packs.covers(&self.feeds.losses.without_void(needed.clone())) {
                fail!(Behind, "group {index} has saved more than the new layout names"; "try again");
            }
            needed.join(packs);
        }
        for heir in after.holders().filter(|id| !after.voters().contains(id)) {
            let name = &next.node(heir).name;
            match answers.iter().find(|(id, _)| *id == heir) {
                Some((_, Ok(it))) if !it.is_lasting => fail!(
                    Invalid, "{name} is to keep group {index}, but began on an empty disk, which may be a mount point";
                    "if that disk is to stay, run its `ogv node FOLDER [--data DIR]` once with `--new-disk`"
                ),
                Some((_, Ok(it))) if it.is_level && it.synced.covers(&next.without_losses(&needed)) => {}
                Some((_, Err(cause))) => {
                    fail!(Unavailable, "{name} is to keep group {index}, but {}", cause.message; "see `ogv cluster status`")
                }
                _ => fail!(Unavailable, "{name} has not copied all of group {index} yet"; "try again"),
            }
        }
        Ok(())
    }
}
