//! How far a subscriber has heard: a cut, and the few notices beyond it that it was given at once.
//!
//! Only after a round of all views is it known that a cut has no more notices to give. Nobody waits for that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Notice;
use crate::{EditId, Fate, OpId, Token, codec};

/// A cursor names no more notices than this. Those who have more are told up to a cut.
pub const MOST_HEARD: usize = 64;

/// Any node can go on from here, with no gap and no repeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeCursor {
    /// It has heard of all that the packs of this token caused.
    pub since: Token,
    /// And of these, each edit's in the order in which they were told.
    #[serde(deserialize_with = "codec::cut_short::<{ MOST_HEARD }, _, _, _>")]
    pub heard: Vec<Gist>,
    /// The mailbox that it last heard from, and a number before which that has nothing more for it.
    pub place: Option<(u64, u64)>,
}

/// What a notice says. It is the same for every file of a change, and in views that took the same steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gist {
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
    /// If an edit has begun or ceased to wait.
    pub word: Option<Word>,
}

/// The state that a notice leaves its edit in. It is the same in every view, by whatever steps that came there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Word {
    pub op: OpId,
    pub waits: bool,
    /// A hash of its conflict, or of what ended its wait.
    fate: [u8; 2],
}

fn hash(said: &impl Serialize) -> [u8; 8] {
    blake3::hash(&codec::encode(said)).as_bytes().as_chunks().0[0]
}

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
        let ends = !matches!(fate, Fate::Open(_)) && (notice.before.is_some() || notice.holder.is_none());
        let word = (notice.opens() || ends).then(|| {
            let [first, second, ..] = hash(&fate);
            Word { op: notice.edit.edit.op, waits: !ends, fate: [first, second] }
        });
        Self { hash: u64::from_le_bytes(hash(&said)), word }
    }

    /// Those of some notices in order. When the same befalls an edit again, that has another.
    pub fn in_turn<'a>(notices: impl IntoIterator<Item = (&'a Notice, Gist)>) -> Vec<Gist> {
        let mut counts = BTreeMap::<_, u64>::new();
        let of = |(notice, gist): (&Notice, Gist)| {
            let count = counts.entry((notice.file, notice.edit.edit, gist)).or_default();
            Self { hash: gist.hash.wrapping_add(std::mem::replace(count, *count + 1)), ..gist }
        };
        notices.into_iter().map(of).collect()
    }
}

impl NoticeCursor {
    /// The last word that it has heard on each operation of which it was told something that is not among `all`.
    /// That came from a view which is further on, or took other steps.
    pub fn in_doubt(&self, all: &[Gist]) -> BTreeMap<OpId, Word> {
        let strange = self.heard.iter().filter(|gist| !all.contains(gist));
        let ops = BTreeSet::from_iter(strange.filter_map(|gist| Some(gist.word?.op)));
        let words = self.heard.iter().filter_map(|gist| gist.word).filter(|word| ops.contains(&word.op));
        let mut last = BTreeMap::new();
        words.for_each(|word| _ = last.insert(word.op, word));
        last
    }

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
