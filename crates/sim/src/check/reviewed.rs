//! No work is merged twice or in part, protected paths change only as was approved, and their test always passes.
//!
//! It goes by the operations and by the text of lines, each of which is written once, and uses nothing of the gate.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use ogv_core::api::Content;
use ogv_core::branch::{Act, Merge, Review, Settling};
use ogv_core::{Body, Cut, Edit, EditId, OpId, Piece, Signed, Step, split_lines};

use super::Truth;
use crate::history::Counts;
use crate::reviewer::{PROTECTED, passes};

pub fn lines_of(edit: &Edit) -> impl Iterator<Item = &[u8]> {
    edit.pieces()
        .filter_map(|piece| if let Piece::Text(text) = piece { Some(split_lines(text)) } else { None })
        .flatten()
}

impl<'a> Truth<'a> {
    pub(super) fn within(&self, cut: &Cut) -> BTreeMap<OpId, &'a Signed> {
        self.packs
            .iter()
            .filter(|(at, _)| cut.contains(*at))
            .flat_map(|(_, ops)| ops)
            .map(|&it| (it.id, it))
            .collect()
    }

    /// The work of each open branch.
    pub(super) fn branches(&self, cut: &Cut) -> BTreeMap<String, BTreeSet<OpId>> {
        let (ops, mut open) = (self.within(cut), BTreeMap::<_, BTreeSet<_>>::new());
        let acts = || ops.values().filter_map(|it| Some((it.id, it.op.branch()?)));
        let closed =
            acts().filter_map(|(_, it)| if let Act::Close(works) = &it.act { Some(works) } else { None });
        let ended =
            BTreeSet::from_iter(closed.chain(merges(&ops).map(|(_, merge, _)| &merge.works)).flatten());
        for (id, branch) in acts().filter(|(id, it)| it.work().is_some() && !ended.contains(id)) {
            open.entry(branch.name.clone()).or_default().insert(id);
        }
        open
    }
}

/// For each `Publish` of a merge and each of its branches: the change, that share, and what the `Publish` rests on.
fn merges<'a>(ops: &BTreeMap<OpId, &'a Signed>) -> impl Iterator<Item = (OpId, &'a Merge, &'a Cut)> {
    let published = ops.values().filter_map(|&step| {
        let Body::Step { claim, step: Step::Publish } = step.op.body else { return None };
        let change = ops[&ops[&claim].op.attempt()?.change];
        Some(change.op.merging()?.merges.iter().map(move |merge| (change.id, merge, &step.op.rests_on)))
    });
    published.flatten()
}

pub fn check(truth: &mut Truth, counts: &mut Counts) -> Result<()> {
    let all: Cut = truth.closures.keys().copied().collect();
    let ops = truth.within(&all);
    if !ops.values().any(|it| matches!(it.op.body, Body::Protect(_))) {
        return Ok(());
    }
    let first = ops.values().filter(|it| it.op.author == truth.genesis.id).flat_map(|it| it.op.edits());
    let (mut approved, mut merged) = (BTreeSet::from_iter(first.flat_map(lines_of)), BTreeMap::new());
    let mut allowed = BTreeSet::new();
    for (change, merge, rests_on) in merges(&ops) {
        for &work in &merge.works {
            let other = *merged.entry(work).or_insert(change);
            ensure!(other == change, "Merged once: {work:?} is merged by {other:?} and by {change:?}");
        }
        check_whole(merge, &ops)?;
        let approval = Act::Review(Review { state: merge.state(), approves: true });
        let approves = |it: &&Signed| {
            it.op.branch().is_some_and(|it| it.act == approval)
                && merge.works.iter().all(|work| ops[work].op.author != it.op.author)
        };
        if truth.within(&truth.close(rests_on)?).values().any(approves) {
            allowed.insert(change);
            approved
                .extend(merge.works.iter().flat_map(|work| ops[work].op.body.written()).flat_map(lines_of));
        }
    }
    let may_change_them = |it: &Signed| match it.op.body {
        Body::Step { claim, step: Step::Publish } => {
            let change = ops[&claim].op.attempt()?.change;
            (allowed.contains(&change) || ops[&change].op.author == truth.genesis.id).then_some(change)
        }
        Body::Edits(_) => (it.op.author == truth.genesis.id).then_some(it.id),
        _ => None,
    };
    let causes = Vec::from_iter(ops.values().filter_map(|it| Some((it.id, may_change_them(it)?))));
    let (mut shown, mut trees) = (BTreeSet::new(), BTreeMap::new());
    let cuts = truth.packs.iter().map(|(at, _)| truth.closures[at].clone());
    for cut in Vec::from_iter(cuts.chain([all])) {
        let mut tree = truth.tree(&cut)?;
        tree.retain(|(path, ..)| PROTECTED.iter().any(|it| path.is_within(&(*it).into())));
        ensure!(
            passes(tree.iter().map(|(path, .., content)| (path, content))),
            "Tested: {tree:?} fails, at {cut:?}"
        );
        // So no line or file has left, and no path or mode has changed, but by an approved merge.
        let changes = causes.iter().filter(|(op, _)| truth.holds(&cut, *op)).map(|(_, change)| *change);
        let other = trees.entry(BTreeSet::from_iter(changes)).or_insert_with(|| tree.clone());
        ensure!(*other == tree, "Protected: with no approved merge, {other:?} became {tree:?}, at {cut:?}");
        for (path, .., content) in &tree {
            let Content::Text(text) = content else { continue };
            for line in split_lines(text).map(|line| text.slice_ref(line)) {
                ensure!(
                    approved.contains(&line[..]),
                    "Protected: nobody approved {line:?} in {path:?}, at {cut:?}{}",
                    story_of(&line, &ops)
                );
                shown.insert(line);
            }
        }
    }
    let shares = BTreeSet::from_iter(merges(&ops).map(|(change, merge, _)| (change, &merge.name)));
    let unmerged =
        ops.values().filter(|it| it.op.merging().is_some() && !merged.values().any(|by| *by == it.id));
    let acts = ops.values().filter_map(|it| it.op.branch());
    counts.add("branches merged", shares.len());
    counts.add("merges withdrawn", unmerged.count());
    counts.add("tests failed", acts.filter(|it| matches!(&it.act, Act::Test(test) if !test.passed)).count());
    counts.add(
        "lines merged into protected paths",
        shown.iter().filter(|line| !line.starts_with(b"admin")).count(),
    );
    Ok(())
}

/// Its parts write each line of its works, unless those remove that line or delete its file. `whole` checks the rest.
fn check_whole(merge: &Merge, ops: &BTreeMap<OpId, &Signed>) -> Result<()> {
    let written =
        BTreeSet::from_iter(merge.parts.iter().flat_map(|part| ops[part].op.edits()).flat_map(lines_of));
    let works = Vec::from_iter(merge.works.iter().filter_map(|&op| Some((op, ops[&op].op.work()?))));
    let edits =
        || works.iter().flat_map(|&(op, work)| (0..).map(move |index| EditId { op, index }).zip(&work.edits));
    let anchored = works.iter().flat_map(|(_, work)| work.anchors.iter().zip(&work.edits));
    let runs = anchored.flat_map(|(it, edit)| it.rows_and_marks(edit).0).flat_map(|row| &row.removes);
    let removed = BTreeSet::from_iter(runs.flat_map(|run| {
        let writer = &ops[&run.edit.op].op.body.written()[run.edit.index as usize];
        lines_of(writer).skip(run.start as usize).take(run.count as usize)
    }));
    let made = BTreeMap::from_iter(merges(ops).flat_map(|(_, merge, _)| merge.made.iter().copied()));
    let file_of = |id, edit: &Edit| made.get(&edit.file(id)).copied().unwrap_or(edit.file(id));
    let deletes =
        edits().filter(|(_, edit)| matches!(edit, Edit::Name { change: Some(it), .. } if it.entry.is_none()));
    let deleted = BTreeSet::from_iter(deletes.map(|(id, edit)| file_of(id, edit)));
    let settled = Settling::outcome(works.iter().flat_map(|(op, _)| Settling::of(ops[op])));
    for (id, edit) in
        edits().filter(|(id, edit)| !deleted.contains(&file_of(*id, edit)) && !settled.contains_key(id))
    {
        let left_out = lines_of(edit).find(|line| !written.contains(line) && !removed.contains(line));
        ensure!(
            left_out.is_none(),
            "Whole: the merge of {id:?} leaves out {:?}",
            left_out.map(String::from_utf8_lossy)
        );
    }
    Ok(())
}

/// The operations that write a line, and their children.
fn story_of(line: &[u8], ops: &BTreeMap<OpId, &Signed>) -> String {
    let writes = |op: &OpId| {
        ops.get(op).is_some_and(|it| it.op.body.written().iter().flat_map(lines_of).any(|it| it == line))
    };
    let told = ops.values().filter(|it| writes(&it.id) || it.op.parents.iter().any(writes));
    told.map(|it| format!("\n  {:?} by {:?}: {:?}", it.id, it.op.author, it.op.body)).collect()
}
