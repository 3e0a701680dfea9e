//! Disks that may be mount points, which the real volumes will hide again.
//!
//! A disk that began empty, and that no admin has called new, is *provisional*. Any other is *lasting*. One provisional seat
//! is its group's one fault, so it counts as lasting once it is level. If most seats are provisional they may all be hidden
//! at once. The group then goes on, but a pack enters no frontier, and so is not acknowledged, before a lasting disk has it.

use std::time::Duration;

use ogv_core::StreamId;

use super::Replica;

impl Replica {
    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Whether this seat stays provisional until an admin says what the disks are.
    pub fn awaits_mark(&self) -> bool {
        let others = self.links.iter().filter(|link| link.seated && link.session.is_provisional());
        self.is_seated() && self.is_provisional && !self.is_blank && 1 + others.count() >= self.majority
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

    /// Whether a new pack can get onto a lasting disk.
    pub(super) fn can_secure(&self, now: Duration) -> bool {
        !self.is_provisional
            || self
                .links
                .iter()
                .any(|it| it.session.is_lasting && it.is_reachable(now) && !it.session.is_full)
    }

    pub(super) fn review_provisional(&mut self) {
        if self.is_provisional && !self.is_blank && !self.may_rest_on_provisional_seats() {
            self.end_provisional();
        }
    }

    pub fn end_provisional(&mut self) {
        if std::mem::take(&mut self.is_provisional) {
            self.settle_unannounced();
            self.report_to_all_now();
            self.outputs.push(super::Output::Catalogue);
        }
    }

    pub(super) fn settle_unannounced(&mut self) {
        self.unannounced.clone().into_iter().for_each(|stream| self.settle(stream, 0));
    }
}
