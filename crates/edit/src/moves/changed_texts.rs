//! The texts that an edit adds and removes. One that is among both has moved.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use ogv_core::{Contender, FileView};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deciding::contest::sides;
use crate::deciding::held_versions::Version;
use crate::drafting::rewrite::Rewrite;
use crate::moves::signs::{Arrivals, Exchange, Sign};
use crate::text::line::{Line, LineId, is_worded};

/// How often each text is among some lines.
pub(crate) struct Texts<'l>(FxHashMap<&'l [u8], usize>);

impl<'l> Texts<'l> {
    pub(crate) fn of<'a: 'l>(lines: impl IntoIterator<Item = &'l Line<'a>>) -> Self {
        let mut counts = FxHashMap::default();
        lines.into_iter().for_each(|line| *counts.entry(line.text.trim_ascii_end()).or_default() += 1);
        Self(counts)
    }

    pub(crate) fn count(&self, text: &[u8]) -> usize {
        self.0.get(text).copied().unwrap_or(0)
    }

    pub(crate) fn covers(&self, other: &Texts) -> bool {
        other.0.iter().all(|(text, count)| self.count(text) >= *count)
    }

    /// Those that can only mean one line of `file`. A `}` or a blank line never does.
    pub(crate) fn telling(&self, file: &Texts) -> impl Iterator<Item = &'l [u8]> {
        self.worded().filter(|text| file.count(text) == 1)
    }

    pub(crate) fn worded(&self) -> impl Iterator<Item = &'l [u8]> {
        self.0.keys().copied().filter(|text| is_worded(text))
    }
}

/// The lines that a version adds, and those that it removes.
pub(crate) fn changed<'l, 'a>(version: &'l Version<'a>) -> [Vec<&'l Line<'a>>; 2] {
    let [added, removed] = version.difference();
    [(&version.lines, added), (&version.base, removed)].map(|(lines, among)| {
        lines.iter().filter(|line| line.id().is_some_and(|id| among.contains(&id))).collect()
    })
}

/// The texts that some versions add, and those that they remove.
pub(crate) fn changed_texts<'l, 'a: 'l>(
    versions: impl IntoIterator<Item = &'l Version<'a>>,
) -> [Texts<'l>; 2] {
    let changes = Vec::from_iter(versions.into_iter().map(changed));
    [0, 1].map(|which| Texts::of(changes.iter().flat_map(|change| &change[which]).copied()))
}

/// How well the sides of `rivals` show a move of each text that they both remove and add.
pub(crate) fn signs_of<'a>(rewrite: &Rewrite<'a>, rivals: &[&'a Contender]) -> BTreeMap<Vec<u8>, Sign> {
    let versions =
        Vec::from_iter(rivals.iter().flat_map(|it| sides(it)).map(|it| Version::of(rewrite.view, it)));
    let file = LazyCell::new(|| Texts::of(rewrite.standing.iter()));
    let is_common = |line: &Line| !is_worded(&line.text) || file.count(line.text.trim_ascii_end()) > 1;
    let are_one = |above: &Version, below: &Version| {
        above.at.end <= below.at.start
            && rewrite.now(&(above.at.end..below.at.start)).is_ok_and(|between| between.iter().all(is_common))
            && ![above, below].iter().any(|it| rewrite.touches(&it.at))
    };
    let mut all = Vec::from_iter(versions.iter().map(|version| {
        let [added, removed] =
            changed(version).map(|lines| lines.into_iter().map(|it| it.text.trim_ascii_end()).collect());
        Exchange { removed, added, continues: false }
    }));
    let arrivals = Arrivals::of(&all);
    // As a rule there is no such text, and then the file is not read.
    if arrivals.signs(&all).is_empty() {
        return BTreeMap::new();
    }
    (1..all.len()).for_each(|at| all[at].continues = are_one(&versions[at - 1], &versions[at]));
    arrivals.signs(&all)
}

/// The lines that an edit has removed in one stretch and written again in another.
pub(crate) fn moved_by(view: &FileView, edit: &Contender) -> Vec<LineId> {
    let versions = Vec::from_iter(sides(edit).iter().map(|side| Version::of(view, side)));
    let [added, removed] = changed_texts(&versions);
    let moved = FxHashSet::from_iter(added.telling(&removed));
    let gone = versions.iter().map(changed).flat_map(|[_, removed]| removed);
    gone.filter(|line| moved.contains(line.text.trim_ascii_end())).filter_map(Line::id).collect()
}
