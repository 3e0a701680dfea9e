//! One conflict with all that bears on it, in however many files.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Conflict, ConflictId, ConflictKind, Contender, Edit, EditId, Entry, FileId, FileView, Manner, OpId,
    Proposal, Result, Signed, Source, SourceIx, TrackKind, fail,
};

use crate::deciding::contest::{Contest, ends, has_rivals, in_tree, is_change, is_disturbed};
use crate::deciding::decision::Treatment;
use crate::{Decision, TargetPage, UNDO_LABEL};

/// All the views are of whole files, at one cut.
#[derive(Clone, Copy)]
pub struct Case<'a> {
    pub id: ConflictId,
    /// The conflict's file, or the first contested one of a held change.
    pub view: &'a FileView,
    /// The other files of a held change, and after them the files that have the paths in question.
    pub others: &'a [FileView],
    /// The operations of the held contenders. Only a held delete needs its own.
    pub operations: &'a BTreeMap<OpId, Signed>,
    /// For a file that an earlier decision has made anew or joined to another, the file that it has become, which is among `others`.
    pub heirs: &'a BTreeMap<FileId, FileId>,
    /// If given, any other held contender stays open.
    pub covered: Option<&'a BTreeSet<EditId>>,
}

/// An edit in the tree that stands in a held one's way, although they spend no slot twice.
#[derive(Clone, Copy)]
pub enum Implied<'a> {
    /// It deleted the file.
    Delete(&'a FileView),
    /// It wrote in the file, and a held delete has not seen it.
    Edit(&'a FileView, SourceIx),
    /// It gave this other file the path.
    Holder(&'a FileView),
}

impl<'a> Implied<'a> {
    pub fn source(self) -> &'a Source {
        match self {
            Self::Delete(view) | Self::Holder(view) => view.source(view.named_by),
            Self::Edit(view, maker) => view.source(maker),
        }
    }
}

/// The files, besides the view's own, that contend in a conflict over a path.
pub fn other_files(view: &FileView, conflict: ConflictId) -> Vec<FileId> {
    let contenders = view.conflict(conflict).into_iter().flat_map(|each| &each.contenders);
    contenders.map(|each| each.file).filter(|file| *file != view.file).collect()
}

/// The name that a held change would give this file, if it gives one. The inner `None` deletes it.
pub fn held_name(view: &FileView, id: ConflictId) -> Option<(&Contender, &Option<Entry>)> {
    let held = || view.conflict(id).into_iter().filter(|it| is_change(it)).flat_map(|it| &it.contenders);
    let is_remade =
        |edit: &Contender| held().any(|each| each.settles.iter().any(|(it, _)| *it == edit.source));
    let names = held().filter(|each| !each.in_tree && matches!(each.proposal, Proposal::Name(_)));
    let names = Vec::from_iter(names.filter(|each| !is_remade(each)));
    // Others may have moved or deleted the file since, by edits that wait with the change.
    ends(&names).into_iter().find_map(|each| match &each.proposal {
        Proposal::Name(entry) => Some((each, entry)),
        _ => None,
    })
}

impl<'a> Case<'a> {
    /// Each file that has the conflict.
    pub fn files(&self) -> impl Iterator<Item = (&'a FileView, &'a Conflict)> + use<'a> {
        let id = self.id;
        [self.view].into_iter().chain(self.others).filter_map(move |view| Some((view, view.conflict(id)?)))
    }

    /// What stands in the way of the held edits of one of its files, besides their rivals.
    pub fn implied(&self, view: &'a FileView) -> Vec<Implied<'a>> {
        let Some(conflict) = view.conflict(self.id) else { return Vec::new() };
        let is_new = view.gaps.is_empty();
        match held_name(view, self.id) {
            Some((_, Some(entry))) => self.holders(view, entry).map(Implied::Holder).collect(),
            Some((delete, None)) => {
                // Sources are numbered as a read happens to meet them.
                let mut unseen = Vec::from_iter(self.unseen(view, delete));
                unseen.sort_by_key(|&it| view.source(it).edit);
                unseen.into_iter().map(|it| Implied::Edit(view, it)).collect()
            }
            None if view.entry.is_none()
                && !is_new
                && conflict.kind != ConflictKind::DeletedAndEdited
                && conflict.contenders.iter().any(|each| each.track == TrackKind::Content) =>
            {
                vec![Implied::Delete(view)]
            }
            None => Vec::new(),
        }
    }

    pub(crate) fn heir(&self, view: &FileView) -> Option<&'a FileView> {
        self.heirs.get(&view.file).and_then(|heir| self.others.iter().find(|other| other.file == *heir))
    }

    /// Whether anything stands in the way of the held edits of one of its files.
    pub fn is_contested(&self, view: &'a FileView) -> bool {
        let has_rivals = |it| has_rivals(view, it) && !self.meets_only_itself(view, it);
        view.conflict(self.id).is_some_and(has_rivals) || !self.implied(view).is_empty()
    }

    /// Whether an undo holds a change again, and all that it meets in this file is the undone decisions that had taken it.
    fn meets_only_itself(&self, view: &FileView, conflict: &Conflict) -> bool {
        let fits = |held: &Contender| match &held.proposal {
            Proposal::Hunks(sides) => {
                self.is_held_again(view, held) && !sides.iter().any(|side| is_disturbed(view, conflict, side))
            }
            Proposal::Name(_) => {
                self.is_named_by_its_undo(view, held)
                    && in_tree(conflict).all(|it| it.track != held.track || it.proposal == held.proposal)
            }
            other => *other == Proposal::Drop,
        };
        is_change(conflict)
            && self.files().any(|(other, _)| other.file != view.file)
            && in_tree(conflict).all(|rival| !rival.settles.is_empty())
            && conflict.contenders.iter().filter(|each| !each.in_tree).all(fits)
    }

    /// Whether a held edit is an undo's.
    fn is_held_again(&self, view: &FileView, held: &Contender) -> bool {
        let signed = self.operations.get(&view.source(held.source).edit.op);
        signed.is_some_and(|it| it.op.labels.contains_key(UNDO_LABEL))
    }

    /// The files in the tree whose paths clash with `entry`, and that the change leaves where they are.
    fn holders(&self, view: &FileView, entry: &Entry) -> impl Iterator<Item = &'a FileView> {
        let (id, own, heirs) = (self.id, view.file, self.heirs);
        let first = self.others.partition_point(|other| other.conflict(id).is_some());
        self.others[first..].iter().filter(move |other| {
            let path = &other.last_entry.path;
            other.file != own
                && other.in_tree
                && !heirs.values().any(|heir| *heir == other.file)
                && (path.is_within(&entry.path) || entry.path.is_within(path))
        })
    }

    /// Tells whether a held delete has seen an edit of its file. `None` if its operation is not known.
    pub(crate) fn seen_by(&self, view: &FileView, delete: &Contender) -> Option<impl Fn(EditId) -> bool> {
        let id = view.source(delete.source).edit;
        let edit = self.operations.get(&id.op)?.op.edits().get(id.index as usize)?;
        let Edit::Name { change: Some(rename), .. } = edit else { return None };
        let seen = BTreeSet::from_iter(
            rename.seen.iter().map(|&edit| edit.short_id()).chain(rename.seen_short.clone()),
        );
        Some(move |edit: EditId| seen.contains(&edit.short_id()))
    }

    fn unseen(&self, view: &FileView, delete: &Contender) -> BTreeSet<SourceIx> {
        let Some(has_seen) = self.seen_by(view, delete) else { return BTreeSet::new() };
        view.gaps.iter().map(|run| run.edit).filter(|&it| !has_seen(view.source(it).edit)).collect()
    }

    /// Whether the undo that holds an edit again gave the file the name that it has, which is then no rival's.
    /// The operations of one undo share a stamp.
    pub(crate) fn is_named_by_its_undo(&self, view: &FileView, held: &Contender) -> bool {
        self.is_held_again(view, held) && view.source(view.named_by).stamp == view.source(held.source).stamp
    }

    /// Whether a held edit is a change's entry in a list.
    pub(crate) fn is_loose(&self, view: &FileView, held: &Contender) -> bool {
        let edit = view.source(held.source).edit;
        let own = self.operations.get(&edit.op).and_then(|it| it.op.edits().get(edit.index as usize));
        own.is_some_and(|it| it.terms().manner == Manner::Loose)
    }

    /// The operations that a held edit takes back in its file, if it is an undo's.
    pub(crate) fn targets(&self, view: &FileView, held: &Contender) -> BTreeSet<OpId> {
        let undo = self.operations.get(&view.source(held.source).edit.op);
        let page = undo.and_then(|undo| TargetPage::of(self.operations.get(&TargetPage::named_by(undo)?)?));
        page.into_iter().flat_map(|it| it.targets).filter(|it| it.file == view.file).map(|it| it.op).collect()
    }

    /// The held contenders that a decision covers.
    pub(crate) fn held<'c>(&self, contest: &Contest, conflict: &'c Conflict) -> Vec<&'c Contender> {
        let is_covered = |each: &Contender| {
            self.covered.is_none_or(|it| it.contains(&contest.view.source(each.source).edit))
        };
        conflict
            .contenders
            .iter()
            .filter(|each| !each.in_tree && contest.is_open(each) && is_covered(each))
            .collect()
    }

    /// What a decision writes in this file, if it gives its text.
    pub(crate) fn merged<'d>(
        &self,
        view: &FileView,
        decision: &'d Decision,
    ) -> Result<Option<Treatment<'d>>> {
        let (is_first, path) = (view.file == self.view.file, &view.last_entry.path);
        let (merged, takes_the_rest) = match decision {
            Decision::File(merged) if is_first => (merged, false),
            Decision::Amend(file, merged) if *file == view.file => (merged, true),
            Decision::Files(files) => {
                let mut known = BTreeSet::new();
                known.extend(self.files().filter(|_| is_first).map(|(view, _)| &view.last_entry.path));
                if let Some(path) = files.keys().find(|path| is_first && !known.contains(path)) {
                    fail!(Invalid, "{path:?} is not in this conflict"; "give only the files that it names");
                }
                match files.get(path) {
                    Some(merged) => (merged, false),
                    None if self.others.is_empty() => fail!(Invalid, "no merged file was given"),
                    None => return Ok(None),
                }
            }
            _ => return Ok(None),
        };
        // Sides are shown by path, so a whole merged file may have lines of both.
        if !takes_the_rest && self.files().any(|(it, _)| it.file != view.file && it.last_entry.path == *path)
        {
            fail!(Ambiguous, "two files of the change are, or were last, at {path:?}"; "keep a side, or keep all");
        }
        Ok(Some(Treatment::Write { merged, takes_the_rest }))
    }
}
