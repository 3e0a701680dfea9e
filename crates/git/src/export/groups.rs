//! Shares what a step has changed among its operations, so that each can have a commit.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::{Authors, CheckedOut};
use ogv_core::api::{Changed, OpKind, Summary};
use ogv_core::{FileId, OpId};
use ogv_edit::UNDO_KIND;

use super::trailers::OWN_EMAIL;

/// What a step did to some of its files, and the operations that did it.
#[derive(Default)]
pub struct Group<'s> {
    pub ops: Vec<&'s Summary>,
    pub changed: Vec<Changed>,
    /// Those of its files that it leaves without what later groups do to them.
    pub partial: Vec<CheckedOut>,
    /// What it says in place of the operations' messages.
    pub title: Option<String>,
    /// The id of its one branch, if its operation has merged several.
    pub part: Option<OpId>,
    /// Those who worked on it, besides the operations' authors.
    pub helpers: BTreeSet<String>,
}

/// What one commit is to have, after the name of its author.
pub type Share<'s> = (String, Group<'s>);

impl Group<'_> {
    /// Of all who worked on it.
    pub fn names(&self, authors: &Authors) -> impl Iterator<Item = String> {
        self.ops.iter().map(|op| name(authors, op)).chain(self.helpers.iter().cloned())
    }
}

pub fn may_hold_or_release(op: &Summary) -> bool {
    op.kind == OpKind::Decision || op.labels.get(UNDO_KIND.0).is_some_and(|kind| kind == UNDO_KIND.1)
}

pub fn name(authors: &Authors, op: &Summary) -> String {
    op.vouched.clone().unwrap_or_else(|| authors.get(op.author).grant.name.clone())
}

/// A trailer for each of these authors, but for the commit's own.
pub fn co_authors(names: impl Iterator<Item = String>, author: &str) -> String {
    let names = BTreeSet::from_iter(names.filter(|name| name != author));
    names.iter().map(|name| format!("Co-authored-by: {name} <{OWN_EMAIL}>\n")).collect()
}

/// Shares a step's files among its operations. Those that touch one file, or trade paths, stay together.
pub fn groups(ops: &[Summary], changed: Vec<Changed>, may_split: bool) -> Vec<Group<'_>> {
    if !may_split {
        return vec![Group { ops: ops.iter().collect(), changed, ..Group::default() }];
    }
    // Each operation points to the last one that it must go with, directly or not.
    let (mut next, mut last_on) = (Vec::from_iter(0..ops.len()), BTreeMap::<FileId, usize>::new());
    let end = |next: &[usize], at| {
        std::iter::successors(Some(at), |&at| Some(next[at]).filter(|&it| it != at)).last().unwrap_or(at)
    };
    let (traders, mut last_trader) = (traders(&changed), None);
    for (at, op) in ops.iter().enumerate() {
        let trades = op.files.iter().any(|(file, _)| traders.contains(file));
        let partner = if trades { last_trader.replace(at) } else { None };
        for earlier in op.files.iter().filter_map(|(file, _)| last_on.insert(*file, at)).chain(partner) {
            let earlier = end(&next, earlier);
            next[earlier] = at;
        }
    }
    let mut groups = BTreeMap::<usize, Group>::new();
    (0..ops.len()).for_each(|at| groups.entry(end(&next, at)).or_default().ops.push(&ops[at]));
    for each in changed {
        let trader = last_trader.filter(|_| traders.contains(&each.file));
        let at = last_on.get(&each.file).copied().or(trader).unwrap_or(ops.len() - 1);
        groups.entry(end(&next, at)).or_default().changed.push(each);
    }
    groups.into_values().filter(|group| !group.changed.is_empty()).collect()
}

/// The files that take a path, or a directory's, which another leaves, and those others.
pub fn traders(changed: &[Changed]) -> BTreeSet<FileId> {
    let paths =
        |it: &Changed| [&it.before, &it.after].map(|entry| entry.as_ref().map(|entry| entry.path.clone()));
    let moves =
        Vec::from_iter(changed.iter().map(|it| (it.file, paths(it))).filter(|(_, [old, new])| old != new));
    let [left, taken] = [0, 1].map(|side| {
        BTreeMap::from_iter(moves.iter().filter_map(|(file, it)| Some((it[side].as_ref()?, *file))))
    });
    let mut traders = BTreeSet::new();
    for (some, others) in [(&left, &taken), (&taken, &left)] {
        for (&path, &file) in some {
            let met =
                path.directories().chain([path.clone()]).filter_map(|above| others.get(&above).copied());
            traders.extend(met.flat_map(|other| [file, other]));
        }
    }
    traders
}
