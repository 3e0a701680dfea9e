//! Disks that may be mount points, which the real volumes will hide again.
//!
//! A disk that began empty is *provisional* until an admin marks it, and any other is *lasting*. Nothing else ends that, as
//! nothing else tells a new disk from a mount point. A provisional holder copies, votes and serves. But a pack enters no
//! frontier, and so is not acknowledged, before a lasting disk has it. A provisional copy does not even take it before then,
//! so that it can go by its disk when it starts in a partition.
//!
//! The volume may also have packs that were saved on this seat's vote: its *share*. The seat has those again once it has
//! copied from every seat that can have voted with it, provided that those have their own, or once it has all that its
//! [tally](crate::tally) lists. Until then it counts as recovering. A group in which most seats are so takes no writes, as
//! those could contradict what is hidden.

use std::time::Duration;

use ogv_core::StreamId;
use ogv_core::api::Health;

use super::Replica;
use super::link::Link;

impl Link {
    fn has_its_share(&self) -> bool {
        self.session.is_lasting
            || self.session.confirmed && self.witnesses.was_ready_since(self.session.began)
    }
}

impl Replica {
    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Whether it has all that was ever counted on its behalf.
    pub fn is_ready_witness(&self) -> bool {
        self.health() == Health::Ready && self.has_its_share
    }

    pub(super) fn review_share(&mut self) {
        if self.has_its_share || self.health() != Health::Ready {
            return;
        }
        let is_copied = |link: &Link| link.has_its_share() && self.has_all_of(link);
        self.has_its_share = self.is_closed
            || self.has_all_that_was_left()
            || self.seats > 1 && self.links.iter().filter(|link| link.seated).all(is_copied);
    }

    /// How many seats may lack their share, of this one and those that are `counted`.
    pub(super) fn seats_without_share(&self, counted: impl Fn(&Link) -> bool) -> usize {
        let others = self.links.iter().filter(|link| link.seated && !link.has_its_share() && counted(link));
        usize::from(self.is_seated() && !self.has_its_share) + others.count()
    }

    /// Whether most seats are known to be on disks that may hide their shares.
    pub fn may_be_hiding_packs(&self) -> bool {
        !self.is_closed && self.seats_without_share(|link| link.session.confirmed) >= self.majority
    }

    /// Whether this is one of so many provisional seats that their group's writes hang on a minority, or on a copy.
    pub fn awaits_mark(&self) -> bool {
        let others = self.links.iter().filter(|link| link.seated && link.session.is_provisional());
        self.is_seated() && self.is_provisional && self.is_founded && 1 + others.count() >= self.majority
    }

    /// Whether some holder may learn only from this one's report that a pack is on a lasting disk.
    pub(super) fn secures_for_others(&self) -> bool {
        !self.is_provisional && self.links.iter().filter(|link| link.session.is_provisional()).count() > 1
    }

    /// A seat that has not been heard counts as provisional.
    pub(super) fn may_rest_on_provisional_seats(&self) -> bool {
        let others = self.links.iter().filter(|link| link.seated && !link.session.is_lasting);
        usize::from(self.is_seated() && self.is_provisional) + others.count() >= self.majority
    }

    /// How much of a stream another holder's lasting disk must and does have. This disk vouches for itself, if it is lasting.
    pub(super) fn secured(&self, stream: StreamId) -> u64 {
        if !self.is_provisional {
            return u64::MAX;
        }
        let lasting = self.links.iter().filter(|link| link.session.is_lasting);
        let held = lasting.map(|link| link.holds(stream)).max().unwrap_or(0);
        held.max(self.streams.get(&stream).map_or(0, |it| it.announced))
    }

    /// How much of a stream this holder may put on its disk.
    pub(super) fn may_take(&self, stream: StreamId) -> u64 {
        let saved = self.streams.get(&stream).map_or(0, |it| it.saved);
        if self.is_seated() { u64::MAX } else { saved.min(self.secured(stream)) }
    }

    /// A writer pushes only what it has synced.
    pub(super) fn takes_pushes_of(&self, link: usize) -> bool {
        self.is_seated() || !self.is_provisional || self.links[link].session.is_lasting
    }

    /// Whether a new pack can get onto a lasting disk.
    pub fn can_secure(&self, now: Duration) -> bool {
        !self.is_provisional
            || self
                .links
                .iter()
                .any(|it| it.session.is_lasting && it.is_reachable(now) && !it.session.is_full)
    }

    pub(super) fn marked(&mut self) {
        (self.is_new_disk, self.is_provisional, self.has_its_share) = (true, false, true);
        self.settle_unannounced();
        self.report_to_all_now();
    }

    pub(super) fn settle_unannounced(&mut self) {
        for stream in self.unannounced.clone() {
            self.settle(stream, 0);
            if !self.is_seated() {
                self.work_on(stream);
            }
        }
    }
}
