//! Whether the disks in use may lack packs from before they were started, which could yet come back.
//!
//! The seats may all be on old disks, while a copy has what came later. Or most may be on mount points, while their volumes
//! have it. Whatever is decided without such packs can contradict them, so until that is ruled out the group speaks for
//! the past only with a [`Doubt`].

use serde::{Deserialize, Serialize};

use super::Replica;
use super::link::Link;

/// How far a holder has ruled out that the seats are all on old disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Assurance {
    #[default]
    None,
    /// It has all that one copy had. Another may have more.
    OneCopy,
    /// It has all that any holder had when the seats last started together.
    Full,
}

/// Why a group may have acknowledged more than its holders can name. The later are the worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// A seat has stalled in publishing, and one that gives no word may have voted for that.
    Publication,
    OldDisks,
    MountPoints,
}

impl Replica {
    /// How sure this seat is to have all that it has signed before its start.
    pub fn assurance(&self) -> Assurance {
        if self.is_ready_witness() && self.trusts_the_disks() { self.assurance } else { Assurance::None }
    }

    pub(super) fn doubt_about_disks(&self) -> Option<Doubt> {
        match () {
            () if self.is_closed => None,
            () if self.seats_without_share(|_| true) >= self.majority => Some(Doubt::MountPoints),
            () => (!self.trusts_the_disks()).then_some(Doubt::OldDisks),
        }
    }

    /// One copy will do, unless a single old disk could hide a write that only another copy has confirmed.
    fn trusts_the_disks(&self) -> bool {
        match self.seats == 1 && self.awaits_abroad {
            true if self.is_seated() => self.assurance == Assurance::Full,
            true => self.links[0].witnesses.is_assured(),
            false => self.assurance >= Assurance::OneCopy,
        }
    }

    pub(super) fn review_assurance(&mut self) {
        self.review_share();
        if self.assurance == Assurance::Full {
            return;
        }
        let copies = || self.links.iter().filter(|link| !link.seated);
        // A blank copy knows nothing, so it counts only with all the others.
        let knows = |link: &Link| link.session.confirmed && !link.session.was_blank;
        if self.is_closed
            || self.is_seated() && copies().all(|link| self.has_all_of(link))
            || self.links.iter().any(|link| link.seated && link.witnesses.was_assured())
        {
            self.assurance = Assurance::Full;
        } else if copies().all(|link| self.has_all_of(link))
            || copies().any(|link| self.has_all_of(link) && knows(link))
        {
            self.assurance = Assurance::OneCopy;
        }
    }

    /// Whether it has all that another holder had at its greeting.
    pub(super) fn has_all_of(&self, link: &Link) -> bool {
        link.greeted_with.as_ref().is_some_and(|held| !held.iter().any(|last| self.lacks(last)))
    }
}
