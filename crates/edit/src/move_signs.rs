//! Tells a line that was moved from one that only reads like a line which went elsewhere.
//!
//! Only their text ties the two ends of a move, and equal texts are common. So what became of the old place counts too.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::line::is_worded;

/// How well an edit shows that it moved a text which it both removes and adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    /// The old line is still there with a new value, as in `timeout = 60`. That is no move.
    Reset,
    /// It has changed places with a line of another file, or the two files have had opposite edits. Nothing tells which.
    Traded,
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
pub struct Exchange<'t> {
    pub(crate) removed: Vec<&'t [u8]>,
    pub(crate) added: Vec<&'t [u8]>,
    /// Only lines that a diff may have matched by chance part it from the one before.
    pub(crate) continues: bool,
}

impl<'t> Exchange<'t> {
    pub fn new<T: AsRef<[u8]>>(removed: &'t [T], added: &'t [T]) -> Self {
        let texts = |lines: &'t [T]| lines.iter().map(|it| it.as_ref().trim_ascii_end()).collect();
        Self { removed: texts(removed), added: texts(added), continues: false }
    }
}

/// The name to which a line gives a value.
fn key(text: &[u8]) -> Option<&[u8]> {
    let end = (0..text.len()).find(|&at| text[at] == b'=' || text[at..].starts_with(b": "))?;
    Some(&text[..end]).filter(|name| is_worded(name))
}

/// The texts that an edit adds.
pub struct Arrivals<'t> {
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
        for place in from.chunk_by(|_, next| next.continues) {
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
