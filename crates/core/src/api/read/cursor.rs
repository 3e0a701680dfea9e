//! How far a subscriber has heard: a cut, and the few notices beyond it that it was given at once.
//!
//! Only after a round of all views is it known that a cut has no more notices to give. Nobody waits for that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Notice;
use crate::{EditId, Fate, Token, codec};

/// A cursor names no more notices than this. Those who have more are told up to a cut.
pub const MOST_HEARD: usize = 64;

/// Any node can go on from here, with no gap and no repeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeCursor {
    /// It has heard of all that the packs of this token caused.
    pub since: Token,
    /// And of these.
    #[serde(deserialize_with = "codec::cut_short::<{ MOST_HEARD }, _, _, _>")]
    pub heard: Vec<Gist>,
    /// The mailbox that it last heard from, and a number before which that has nothing more for it.
    pub place: Option<(u64, u64)>,
}

/// A hash of what a notice says. It is the same in every view, and for every file of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gist(#[serde(with = "postcard::fixint::le")] u64);

impl Gist {
    pub fn of(notice: &Notice) -> Self {
        let (fate, is_removal) = match notice.fate {
            Fate::Settled(by) => {
                (Fate::Settled(EditId { index: 0, ..by }), notice.before.is_none() && notice.holder.is_some())
            }
            other => (other, false),
        };
        let is_for_holder = notice.before.is_none() || matches!(fate, Fate::Open(_));
        let holder = notice.holder.filter(|_| is_for_holder).map(|(edit, author)| (edit.op, author));
        let said = (notice.edit.edit.op, notice.before, fate, holder, is_removal.then_some(notice.file));
        Self(u64::from_le_bytes(blake3::hash(&codec::encode(&said)).as_bytes().as_chunks().0[0]))
    }

    /// Those of some notices in order. When the same befalls an edit again, that has another.
    pub fn in_turn<'a>(notices: impl IntoIterator<Item = (&'a Notice, Gist)>) -> Vec<Gist> {
        let mut counts = BTreeMap::<_, u64>::new();
        let of = |(notice, gist): (&Notice, Gist)| {
            let count = counts.entry((notice.file, notice.edit.edit, gist)).or_default();
            Self(gist.0.wrapping_add(std::mem::replace(count, *count + 1)))
        };
        notices.into_iter().map(of).collect()
    }
}

impl NoticeCursor {
    /// Those of all the notices since its cut that it has not heard, each once.
    pub fn unheard<T>(&self, notices: impl IntoIterator<Item = (T, Gist)>) -> Vec<(T, Gist)> {
        let mut told = BTreeSet::from_iter(self.heard.iter().copied());
        notices.into_iter().filter(|(_, gist)| told.insert(*gist)).collect()
    }
}

impl From<Token> for NoticeCursor {
    fn from(since: Token) -> Self {
        Self { since, ..Self::default() }
    }
}
