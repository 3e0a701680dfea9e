//! Taking works back. Their edits count as never made, so what those had given up comes back.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, EditId, FileId, OpId};

use super::{Base, Branch, Laid, WorkEdit};
use crate::counting::lookalikes::Count;
use crate::text::line::{id_set, lines_of};
use crate::{Draft, Left};

/// What an undo of some works does to their branch.
pub struct Undoing {
    /// The branch afterwards.
    pub branch: Branch,
    /// The files in which a decision has joined one of their edits with another's, or with changes of its own, and those
    /// that it would not change.
    pub entangled: BTreeSet<FileId>,
    /// The files that waited for their paths until one of the works ended that.
    pub reopened: BTreeSet<FileId>,
    /// The decisions that go only because they have kept one of their edits, each with the file.
    keepers: BTreeSet<(FileId, OpId)>,
    /// The edits that it gives up, each with whether it revokes that.
    edits: BTreeMap<FileId, BTreeMap<EditId, bool>>,
}

impl WorkEdit<'_> {
    /// Whether this edit of a decision has something of one that the decision gives up.
    fn keeps(&self, held: &WorkEdit) -> bool {
        let credits =
            |it: &WorkEdit| BTreeSet::from_iter(it.edit.terms().credits.iter().map(|it| it.lines.edit));
        if held.edit.pieces().next().is_some() {
            return credits(self).contains(&held.id) || !credits(self).is_disjoint(&credits(held));
        }
        // One that writes no line leaves no credit.
        match held.names() {
            true => self.names() && self.edit.entry().is_some() == held.edit.entry().is_some(),
            false => !self.edit.hunks().is_empty(),
        }
    }

    /// Whether it creates, moves or restores its file.
    fn places(&self) -> bool {
        self.edit.entry().is_some_and(|new| self.anchor.was.as_ref().is_none_or(|old| old.path != new.path))
    }
}

impl Branch {
    /// A file's edits that are settled, and of which no decision that stands has kept anything.
    pub fn given_up(&self, file: FileId) -> BTreeSet<EditId> {
        let (all, mut gone) = (Vec::from_iter(self.all_edits(file)), BTreeSet::new());
        for held in all.iter().rev() {
            let Some(by) = self.settler(held.id) else { continue };
            let mut decision = all.iter().filter(|it| it.id.op == by.op && !gone.contains(&it.id));
            if !decision.any(|it| it.keeps(held)) {
                gone.insert(held.id);
            }
        }
        gone
    }

    /// The drops and undos among a file's `edits` that give up an edit which a decision among them keeps, each with that
    /// decision. Either the two have raced, or an undo has brought one of them back.
    pub fn outvoted(&self, edits: &[WorkEdit]) -> BTreeMap<EditId, OpId> {
        let (mut deciders, mut drops) = (BTreeMap::<EditId, Vec<_>>::new(), Vec::new());
        for work in edits.chunk_by(|a, b| a.id.op == b.id.op) {
            let settled = work.iter().flat_map(|it| it.edit.settles().iter().map(move |held| (*held, it)));
            match work.iter().any(WorkEdit::changes) {
                true => settled.for_each(|(held, _)| deciders.entry(held).or_default().push(work)),
                // An undo of 0.4.0 left what a decision had kept.
                false => drops.extend(settled.filter(|(_, it)| it.work.op.series().is_some())),
            }
        }
        let outvoted = |(held, drop): (EditId, &WorkEdit)| {
            let mut deciders = deciders.get(&held)?.iter().copied().flatten();
            let held = self.all_edits(self.on_main(drop.edit.file(drop.id))).find(|it| it.id == held)?;
            Some((drop.id, deciders.find(|it| it.keeps(&held))?.id.op))
        };
        drops.into_iter().filter_map(outvoted).collect()
    }

    /// Its edits of a file that a `later` state has given up or brought back, in order.
    pub(super) fn turned_by(&self, later: &Branch, file: FileId) -> Vec<EditId> {
        let own = BTreeSet::from_iter(self.all_edits(self.on_main(file)).map(|it| it.id));
        let gone = later.given_up(later.on_main(file));
        let shared = later.all_edits(later.on_main(file)).map(|it| it.id).filter(|it| own.contains(it));
        shared
            .filter(|&it| if self.is_settled(it) { !later.is_settled(it) } else { gone.contains(&it) })
            .collect()
    }

    /// Whether an edit only takes its file along, in a work that gives up the move of a directory.
    fn takes_along(&self, edit: &WorkEdit) -> bool {
        let is_note = |it: WorkEdit| it.edit.entry().is_some_and(|entry| entry.is_note());
        let gives_up_note = |it: WorkEdit| {
            !it.edit.settles().is_empty() && self.all_edits(self.on_main(it.edit.file(it.id))).any(is_note)
        };
        edit.edit.settles().is_empty()
            && (0..).map_while(|index| WorkEdit::of(edit.work, index)).any(gives_up_note)
    }

    /// Takes back what these works do to some files, what decisions have kept of that, and where undos have taken it along.
    pub fn undoing(&self, works: &BTreeSet<OpId>, is_named: impl Fn(FileId) -> bool) -> Undoing {
        let (mut edits, mut entangled, mut along) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        for file in self.files().filter(|file| is_named(*file)) {
            let all = Vec::from_iter(self.all_edits(file));
            let chosen = all.iter().filter(|it| works.contains(&it.id.op));
            let mut own = BTreeMap::from_iter(chosen.map(|it| (it.id, !it.edit.settles().is_empty())));
            let keepers = |held: &WorkEdit| {
                let by = self.settler(held.id)?.op;
                let decision = Vec::from_iter(all.iter().filter(|it| it.id.op == by && it.changes()));
                decision.iter().any(|it| it.keeps(held)).then_some(decision)
            };
            // A decision comes after what it keeps. It is not revoked, so what it has dropped stays dropped.
            for held in &all {
                for keeper in own.contains_key(&held.id).then(|| keepers(held)).flatten().unwrap_or_default()
                {
                    own.entry(keeper.id).or_insert(false);
                }
            }
            for pair in Vec::from_iter(self.edits(file).filter(WorkEdit::places)).windows(2) {
                if own.contains_key(&pair[0].id)
                    && !own.contains_key(&pair[1].id)
                    && self.takes_along(&pair[1])
                {
                    own.insert(pair[1].id, false);
                    along.insert(pair[1].id);
                }
            }
            let mut of_others =
                all.iter().filter(|it| !own.contains_key(&it.id)).filter_map(keepers).flatten();
            if !own.is_empty() {
                let is_lost = |it: &WorkEdit| own.contains_key(&it.id) && !works.contains(&it.id.op);
                entangled.extend(of_others.any(is_lost).then_some(file));
                edits.insert(file, own);
            }
        }
        let branch = self.giving_up(edits.values().flatten().map(|(edit, revokes)| (*edit, *revokes)));
        edits.retain(|&file, _| {
            let [old, new] = [self, &branch].map(|it| it.edits(file).map(|edit| edit.id));
            !old.eq(new)
        });
        let all = edits
            .iter()
            .flat_map(|(file, own)| own.keys().filter(|it| !along.contains(it)).map(|edit| (*file, edit.op)));
        let keepers = all.filter(|(_, op)| !works.contains(op)).collect();
        Undoing { branch, entangled, reopened: BTreeSet::new(), keepers, edits }
    }
}

impl Undoing {
    /// The files that have other edits afterwards.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.edits.keys().copied()
    }

    /// Whether it takes back a decision or an undo in this file.
    pub fn revokes(&self, file: FileId) -> bool {
        self.edits.get(&file).is_some_and(|edits| edits.values().any(|revokes| *revokes))
    }

    /// For each decision of `old` that goes along with what it has kept: the file, its edits, and the undone ones that it gave up.
    pub fn decisions<'a>(&self, old: &'a Branch) -> Vec<(FileId, [Vec<WorkEdit<'a>>; 2])> {
        let with_edits = |&(file, op): &(FileId, OpId)| {
            let undone = || old.all_edits(file).filter(|it| self.edits[&file].contains_key(&it.id));
            let held = undone().filter(|it| old.settler(it.id).is_some_and(|by| by.op == op));
            (file, [undone().filter(|it| it.id.op == op).collect(), held.collect()])
        };
        self.keepers.iter().map(with_edits).collect()
    }

    /// A file in which an edit that stays no longer fits, or that loses its path. `before` is laid from `old`.
    pub fn disturbed(&self, old: &Branch, before: &Laid, after: &Laid) -> Option<FileId> {
        let found = after.conflicts().find(|(id, file)| {
            let was = before.files.get(id);
            let had_fitted = |edit| !old.is_settled(edit) && was.is_none_or(|it| !it.stuck.contains(&edit));
            let comes_back = || {
                self.reopened.contains(id)
                    || self.branch.edits(*id).any(|it| it.names() && old.is_settled(it.id))
            };
            file.stuck.iter().copied().any(had_fitted)
                || file.is_pathless && !was.is_some_and(|it| it.is_pathless) && !comes_back()
        });
        found.map(|(id, _)| id)
    }

    /// Names the lines that come back although others have written the same since. `before` is laid from `old`.
    pub fn lookalikes(&self, old: &Branch, [before, after]: [&Laid; 2], base: &Base) -> Vec<Left> {
        let of_file = |(&file, undone): (&FileId, &BTreeMap<EditId, bool>)| {
            let views = [before, after].map(|it| it.view(file).or(base.file(file)).filter(|it| it.in_tree));
            let (views, undone) =
                ([views[0]?, views[1]?], old.all_edits(file).filter(|it| undone.contains_key(&it.id)));
            let (since, [now, result]) =
                (undone.map(|it| it.work.op.stamp).min()?, views.map(|it| lines_of(it, &it.lines)));
            let (standing, mut count) = (id_set(&now), Count::default());
            for line in &result {
                let texts = match line.origin {
                    Some((writer, number)) if !standing.contains(&(writer.edit, number)) => &mut count.placed,
                    Some((writer, _)) if writer.stamp > since => &mut count.newer,
                    _ => &mut count.older,
                };
                texts.push(&line.text);
            }
            let moved_on = self.branch.moved_on(views[1], since, &count.placed);
            Some([count.remarks(&views[1].last_entry.path), moved_on].concat())
        };
        self.edits.iter().filter_map(of_file).flatten().collect()
    }

    /// The work that does it.
    pub fn draft(&self) -> Draft {
        let mut draft = Draft::new();
        for (&file, edits) in &self.edits {
            let those = |revokes| edits.iter().filter(move |it| *it.1 == revokes).map(|it| *it.0);
            draft.settle_work(file, those(false));
            let (settles, (keeps, terms)) = (Vec::from_iter(those(true)), Default::default());
            if !settles.is_empty() {
                let edit = Edit::Name { file: file.0, change: None, settles, keeps, terms };
                draft.changed.entry(file).or_default().edits.push(edit);
            }
        }
        draft
    }
}
