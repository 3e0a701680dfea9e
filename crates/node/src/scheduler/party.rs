//! For whom a node is working. It goes with a call through all its parts, on this node and on others.

use ogv_core::api::{Call, Pace, Query, Reading};
use ogv_core::{PublicKey, WantedConflicts};
use serde::{Deserialize, Serialize};

tokio::task_local! {
    static CURRENT: Party;
}

/// A page of no more conflicts costs about as much as the read of a file.
const FEW_CONFLICTS: u32 = 64;

/// What work is for. Each rank has its own places in the [budget](super::budget).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rank {
    /// A write, a read of the present before or after it, and whatever a node does unasked that writes wait for.
    #[default]
    Landing,
    /// A read that finishes something, as for a decision. If those gave way, open conflicts would pile up.
    Deciding,
    /// Any other: a list, a watch, a checkout, a search or a log.
    Reading,
    /// A digest, an audit, or packs for a view that is behind.
    Upkeep,
}

impl Rank {
    pub const ALL: [Self; 4] = [Self::Landing, Self::Deciding, Self::Reading, Self::Upkeep];

    /// `has_begun` is the caller's word that it is between an edit's first read and its save.
    pub fn of(call: &Call, exact: bool, has_begun: bool) -> Self {
        let lists_conflicts = |it: &Reading| {
            use WantedConflicts::*;
            matches!(it.wanted.conflicts, Outline | All | Borrowing)
        };
        let is_for_landing = |it: &Reading| {
            use WantedConflicts::*;
            matches!(it.wanted.conflicts, None | Own(_))
        };
        let rank = match (call, call.aim().1) {
            (Call::Query(Query::Files { readings, .. }), Pace::Quick) => match () {
                () if readings.iter().any(lists_conflicts) => Self::Reading,
                () if !exact && readings.iter().all(is_for_landing) => Self::Landing,
                () => Self::Deciding,
            },
            (Call::Query(Query::Conflicts { filter, limit, .. }), _)
                if filter.ids.is_some() || filter.skips_closed && !exact && *limit <= FEW_CONFLICTS =>
            {
                Self::Deciding
            }
            (Call::Query(Query::Dossier(_) | Query::Removers(_)) | Call::Operations { .. }, _) => {
                Self::Deciding
            }
            (Call::SetLayout(_), _) | (_, Pace::Quick | Pace::Round) => Self::Landing,
            (_, Pace::Sweep | Pace::Poll) => Self::Reading,
            (_, Pace::Survey) => Self::Upkeep,
        };
        if has_begun && rank == Self::Reading { Self::Deciding } else { rank }
    }
}

/// The keys are cut short, as they go with each call to another node. Two that begin alike only share their turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Party {
    pub rank: Rank,
    /// The person for whom `key` acts.
    pub sponsor: [u8; 4],
    pub key: [u8; 4],
}

impl Party {
    /// The node's own upkeep.
    pub const UPKEEP: Self = Self { rank: Rank::Upkeep, sponsor: [0; 4], key: [0; 4] };

    /// Landings take their turns at the door, so their `sponsor` is not looked up.
    pub fn new(rank: Rank, key: PublicKey, sponsor: impl FnOnce() -> PublicKey) -> Self {
        let short = |key: PublicKey| key.0.as_chunks().0[0];
        match rank {
            Rank::Landing => Self::default(),
            rank => Self { rank, sponsor: short(sponsor()), key: short(key) },
        }
    }

    /// That of the call in hand. A task that has none is landing something.
    pub fn current() -> Self {
        CURRENT.try_with(|party| *party).unwrap_or_default()
    }

    /// Does `work` for this party.
    pub fn has<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }
}

#[test]
fn only_reads_of_the_present_rank_with_landings_and_deciders_rank_before_other_readers() {
    use ogv_core::api::Target;
    let read = |conflicts| {
        Call::read(Target::Path(Default::default()), ogv_core::Wanted { conflicts, ..Default::default() })
    };
    let checkout = || Call::Contents { files: Vec::new(), packed: false };
    for (call, exact, has_begun, rank) in [
        (Call::Save(Default::default()), false, true, Rank::Landing),
        (read(WantedConflicts::None), false, false, Rank::Landing),
        (read(WantedConflicts::Own(Vec::new())), false, true, Rank::Landing),
        (read(WantedConflicts::None), true, false, Rank::Deciding),
        (read(WantedConflicts::Holding(Vec::new())), false, false, Rank::Deciding),
        (read(WantedConflicts::Outline), false, false, Rank::Reading),
        (checkout(), true, false, Rank::Reading),
        (checkout(), true, true, Rank::Deciding),
        (Call::Digest, true, false, Rank::Upkeep),
    ] {
        assert_eq!(Rank::of(&call, exact, has_begun), rank, "{call:?}");
    }
}
