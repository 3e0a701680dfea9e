//! Tells a line that was moved from one that only reads like a line which went elsewhere.
//!
//! Only their text ties the two ends of a move, and equal texts are common. So what became of the old place counts too.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::text::line::is_worded;

/// How well an edit shows that it moved a text which it both removes and adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sign {
    /// The old line is still there with a new value, as in `timeout = 60`. That is no move.
    Reset,
    /// It took another line's place, and another took its own. That is a move if its file has the text once.
    Replaced,
    /// The same, and the two have changed places.
    Swapped,
    /// It left among other changes. That is also a move if nothing new arrived with it.
    Mixed,
    /// Nothing else happened where it left.
    Clean,
}

/// What an edit does in one place. The texts have no white space at their ends.
#[derive(Clone)]
pub(crate) struct Exchange<'t> {
    pub removed: Vec<&'t [u8]>,
    pub added: Vec<&'t [u8]>,
    /// Only lines that a diff may have matched by chance part it from the one before.
    pub continues: bool,
}

impl<'t> Exchange<'t> {
    pub fn new<T: AsRef<[u8]>>(removed: &'t [T], added: &'t [T]) -> Self {
        let texts = |lines: &'t [T]| lines.iter().map(|it| it.as_ref().trim_ascii_end()).collect();
        Self { removed: texts(removed), added: texts(added), continues: false }
    }

    pub fn reversed(&self) -> Self {
        Self { removed: self.added.clone(), added: self.removed.clone(), ..*self }
    }

    /// How many more lines it leaves of each text that is `wanted`.
    pub fn balance(&self, wanted: impl Fn(&[u8]) -> bool) -> FxHashMap<&'t [u8], isize> {
        let mut balance = FxHashMap::default();
        for (texts, more) in [(&self.removed, -1), (&self.added, 1)] {
            texts
                .iter()
                .filter(|text| wanted(text))
                .for_each(|text| *balance.entry(*text).or_default() += more);
        }
        balance
    }

    /// The `wanted` texts that it removes, but for those that it writes again with other numbers, as `sleep(60)` for
    /// `sleep(30)`.
    pub fn not_renumbered(&self, wanted: impl Fn(&[u8]) -> bool) -> Vec<&'t [u8]> {
        let added = LazyCell::new(|| FxHashSet::from_iter(self.added.iter().map(|it| without_numbers(it))));
        let is_renumbered =
            |text| Some(without_numbers(text)).is_some_and(|it| is_worded(&it) && added.contains(&it));
        self.removed.iter().copied().filter(|text| wanted(text) && !is_renumbered(text)).collect()
    }
}

/// The digits of a name such as `utf8` stay.
fn without_numbers(text: &[u8]) -> Vec<u8> {
    let in_word = |byte: &u8| *byte == b'_' || is_worded(&[*byte]);
    let words = text.chunk_by(|a, b| in_word(a) && in_word(b));
    words.filter(|word| !word.iter().all(u8::is_ascii_digit)).flatten().copied().collect()
}

/// The name to which a line gives a value.
fn key(text: &[u8]) -> Option<&[u8]> {
    let end = (0..text.len()).find(|&at| text[at] == b'=' || text[at..].starts_with(b": "))?;
    Some(&text[..end]).filter(|name| is_worded(name))
}

/// The texts that an edit adds.
pub(crate) struct Arrivals<'t> {
    arrived: FxHashSet<&'t [u8]>,
    /// Those that took no line's place.
    inserted: FxHashSet<&'t [u8]>,
    /// The texts whose places the others took.
    displaced: FxHashSet<&'t [u8]>,
}

impl<'t> Arrivals<'t> {
    pub fn of(to: &[Exchange<'t>]) -> Self {
        Self {
            arrived: to.iter().flat_map(|it| &it.added).copied().collect(),
            inserted: to
                .iter()
                .filter(|it| it.removed.is_empty())
                .flat_map(|it| &it.added)
                .copied()
                .collect(),
            displaced: to
                .iter()
                .filter(|it| !it.added.is_empty())
                .flat_map(|it| &it.removed)
                .copied()
                .collect(),
        }
    }

    /// The best sign for each of them that `from` removes.
    pub fn signs(&self, from: &[Exchange]) -> BTreeMap<Vec<u8>, Sign> {
        let Self { arrived, inserted, displaced } = self;
        let only_leaves = |it: &Exchange| {
            !it.added
                .iter()
                .chain(it.removed.iter().filter(|text| !arrived.contains(**text)))
                .any(|text| is_worded(text))
        };
        let mut signs = BTreeMap::new();
        let has_one =
            |place: &&[Exchange]| place.iter().flat_map(|it| &it.removed).any(|it| arrived.contains(it));
        for place in from.chunk_by(|_, next| next.continues).filter(has_one) {
            let is_clean = place.iter().all(only_leaves);
            for Exchange { removed, added, .. } in place {
                let (here, keys) = (
                    FxHashSet::from_iter(added),
                    FxHashSet::from_iter(added.iter().filter_map(|it| key(it))),
                );
                let is_reset =
                    |text: &&[u8]| !here.contains(text) && key(text).is_some_and(|it| keys.contains(it));
                let is_swap = added.iter().any(|text| is_worded(text) && displaced.contains(text));
                for run in removed.split(|text| !arrived.contains(*text)) {
                    let worded = Vec::from_iter(run.iter().filter(|text| is_worded(text)));
                    let sign = match worded[..] {
                        _ if is_clean => Sign::Clean,
                        [_, ..] if worded.iter().copied().all(is_reset) => Sign::Reset,
                        [one]
                            if added.len() >= removed.len()
                                && !inserted.contains(*one)
                                && !here.contains(one) =>
                        {
                            if is_swap {
                                Sign::Swapped
                            } else {
                                Sign::Replaced
                            }
                        }
                        _ => Sign::Mixed,
                    };
                    for text in run {
                        signs.entry(text.to_vec()).and_modify(|best| *best = sign.max(*best)).or_insert(sign);
                    }
                }
            }
        }
        signs
    }
}
