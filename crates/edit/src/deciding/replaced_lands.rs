//! A land that replaces a held one writes its lines again, and says so in a label. A decision can keep the first before
//! its withdrawal counts. The lines that the two share are then *twins*, and a later decision takes each pair for one line.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{EditId, FileView, OpId, Source, limits, split_lines};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::Draft;
use crate::deciding::contest::{contenders, lines_by};
use crate::deciding::held_versions::Version;
use crate::deciding::standing::Standing;
use crate::text::diff::diff;
use crate::text::line::{Line, LineId, bare, each_line, ids, is_worded};
use crate::text::sieve::Sieve;

/// Its value names the held edits that a land replaces, in runs such as `0123456789ab:0-2`: the short id of an operation,
/// and the first and the last index.
pub const REPLACES_LABEL: &str = "ogv.replaces";

/// The value of the label, with as many runs as fit.
pub fn list_replaced(edits: BTreeSet<EditId>) -> String {
    let (edits, mut list) = (Vec::from_iter(edits), String::new());
    for run in edits.chunk_by(|a, b| a.op == b.op && a.index + 1 == b.index) {
        let run = format!("{}:{}-{} ", run[0].op.short(), run[0].index, run[run.len() - 1].index);
        if list.len() + run.len() <= limits::NAME_BYTES {
            list += &run;
        }
    }
    list.trim_end().into()
}

/// The short ids of the operations in the value of a label.
pub fn replaced_ops(list: &str) -> impl Iterator<Item = &str> {
    list.split(' ').filter_map(|run| Some(run.split_once(':')?.0))
}

fn is_listed(edit: EditId, list: &str) -> bool {
    let op = edit.op.short();
    let indexes = |run: &str| {
        let (first, last) = run.strip_prefix(&op)?.strip_prefix(':')?.split_once('-')?;
        Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
    };
    list.split(' ').filter_map(indexes).any(|run| run.contains(&edit.index))
}

/// The writers of held lines whose text another operation has written too, and those others. Each comes with whether
/// it is held. They are in no order, and may repeat.
pub fn may_have_twins<'a>(views: &[&'a FileView]) -> Vec<(&'a Source, bool)> {
    let mut held = Vec::new();
    for &view in views {
        held.extend(contenders(view).filter(|each| !each.in_tree).flat_map(|each| lines_by(view, each)));
        held.extend(each_line(view, &view.lines).take_while(|_| !view.in_tree));
    }
    // For each text, its first writer, and whether it has another.
    let mut texts =
        FxHashMap::<&[u8], (OpId, Cell<bool>)>::with_capacity_and_hasher(held.len(), FxBuildHasher);
    let held = Vec::from_iter(held.iter().filter_map(|line| Some((line.bare(), line.origin?.0))));
    held.iter()
        .for_each(|(text, writer)| _ = texts.entry(text).or_insert((writer.edit.op, Cell::new(false))));
    let (sieve, mut found) = (Sieve::of(texts.keys().copied()), Vec::new());
    let mut note = |text: &[u8], writer: &'a Source, is_held| {
        if let Some((first, has_another)) = texts.get(text) {
            has_another.set(has_another.get() || *first != writer.edit.op);
            found.push((has_another, (writer, is_held)));
        }
    };
    held.iter().for_each(|(text, writer)| note(text, writer, true));
    for view in views.iter().filter(|view| view.in_tree && !held.is_empty()) {
        let mut lines = split_lines(&view.lines.text).map(bare);
        for run in &view.lines.origins {
            let own = lines.by_ref().take(run.count as usize).filter(|text| sieve.may_have(text));
            own.for_each(|text| note(text, view.source(run.edit), false));
        }
    }
    let mut writers = Vec::from_iter(found.into_iter().filter(|it| it.0.get()).map(|it| it.1));
    writers.dedup_by_key(|(writer, is_held)| (writer.edit.op, *is_held));
    writers
}

impl Draft {
    fn is_one_land(&self, a: EditId, b: EditId) -> bool {
        let replaces =
            |new: EditId, old| self.findings.replaces.get(&new.op).is_some_and(|it| is_listed(old, it));
        replaces(a, b) || replaces(b, a)
    }

    /// In place of each line that the versions add, puts its twin, if that stands or another of them will place it.
    pub(crate) fn use_twins<'a>(
        &self,
        versions: &mut [Version<'a>],
        standing: &Standing<'a>,
        will_be_placed: impl Fn(LineId) -> bool,
    ) {
        if self.findings.replaces.is_empty() {
            return;
        }
        let old = FxHashSet::from_iter(ids(standing).chain(versions.iter().flat_map(|it| ids(&it.base))));
        let mut blocks = BTreeMap::<EditId, Vec<Line>>::new();
        let mut seen = FxHashSet::default();
        for line in versions.iter().flat_map(|it| &it.lines) {
            if let Some(id) = line.id().filter(|id| !old.contains(id) && seen.insert(*id)) {
                blocks.entry(id.0).or_default().push(line.clone());
            }
        }
        let (mut known, mut twins) = (standing.to_vec(), FxHashMap::default());
        for (writer, block) in blocks {
            let runs = known.chunk_by(|a, b| a.id().map(|id| id.0) == b.id().map(|id| id.0));
            let others = runs.filter(|run| run[0].id().is_some_and(|id| self.is_one_land(writer, id.0)));
            twins.extend(pair(&block, &Vec::from_iter(others.flatten())));
            let is_first = |id| !twins.contains_key(&id) && will_be_placed(id);
            known.extend(block.into_iter().filter(|line| line.id().is_some_and(is_first)));
        }
        for line in versions.iter_mut().flat_map(|it| &mut it.lines) {
            if let Some(twin) = line.id().and_then(|id| twins.get(&id)) {
                line.clone_from(twin);
            }
        }
    }
}

/// The equal runs of two blocks. Any two may share a `}` or a blank line, so a run needs a word, or is a whole block.
fn pair<'a>(block: &[Line<'a>], others: &[&Line<'a>]) -> Vec<(LineId, Line<'a>)> {
    let changes = diff(block.iter().map(Line::bare), others.iter().map(|it| it.bare()));
    let end = crate::Change { before: block.len()..block.len(), after: others.len()..others.len() };
    let (mut pairs, mut done) = (Vec::new(), (0, 0));
    for change in changes.into_iter().chain([end]) {
        let run = &block[done.0..change.before.start];
        if run.len() == block.len() || run.iter().any(|line| is_worded(&line.text)) {
            pairs.extend(ids(run).zip(others[done.1..].iter().copied().cloned()));
        }
        done = (change.before.end, change.after.end);
    }
    pairs
}
