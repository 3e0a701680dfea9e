//! The open edits of one file, and how they are related.
//!
//! An *attempt* is a held decision. What it tried to settle, its *subjects*, are still open unless another
//! decision got there. Any other held edit is an *original*.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Conflict, ConflictId, ConflictKind, Contender, EditId, FileView, Lines, Proposal, Result, Side, SourceIx,
    TrackKind, fail,
};

use crate::drafting::hunks::FileDraft;
use crate::text::line::{Line, LineId, is_opaque, is_same_text, line_ids, lines_of, own_lines};

pub(crate) struct Contest<'a> {
    pub view: &'a FileView,
    /// Without those that the draft has settled already.
    open: BTreeMap<(SourceIx, TrackKind), (&'a Contender, &'a Conflict)>,
    /// The held change in whose conflict each of them waits, if it does.
    changes: BTreeMap<SourceIx, ConflictId>,
}

impl<'a> Contest<'a> {
    pub fn new(view: &'a FileView, draft: &FileDraft) -> Self {
        // An edit that is behind a conflict because a drop keeps it may be applied or settled.
        let drops = contenders(view).filter(|each| each.proposal == Proposal::Drop);
        let kept = BTreeSet::from_iter(drops.flat_map(|each| each.keeps.iter().copied()));
        let subjects = contenders(view).flat_map(|each| &each.settles).filter(|(_, is_open)| *is_open);
        let (subjects, mut open) =
            (BTreeSet::from_iter(subjects.map(|(subject, _)| *subject)), BTreeMap::new());
        for conflict in view.conflicts.iter().filter(|it| it.kind.track().is_some() || is_change(it)) {
            let behind = conflict
                .behind
                .iter()
                .filter(|each| !kept.contains(&each.source) || subjects.contains(&each.source));
            let held = conflict.contenders.iter().filter(|each| !each.in_tree).chain(behind);
            let held = held.filter(|each| !draft.is_settled(view, each.source, each.track));
            open.extend(held.map(|each| ((each.source, each.track), (each, conflict))));
        }
        let changes = view.conflicts.iter().filter(|it| is_change(it));
        let changes = changes.flat_map(|it| it.contenders.iter().map(|each| (each.source, it.id))).collect();
        Self { view, open, changes }
    }

    /// Every open edit, and its conflict.
    pub fn all(&self) -> impl Iterator<Item = (&'a Contender, &'a Conflict)> {
        self.open.values().copied()
    }

    pub fn is_open(&self, contender: &Contender) -> bool {
        self.open.contains_key(&(contender.source, contender.track))
    }

    /// `edits`, with the open edits whose text they carry: those that they are built on, and their subjects.
    /// Earliest first. A held change is settled whole or not at all, so only another one carries it, or
    /// an edit in its own conflict.
    pub fn carried(&self, edits: &[&'a Contender]) -> Vec<&'a Contender> {
        let (mut found, mut todo) = (BTreeMap::new(), edits.to_vec());
        while let Some(each) = todo.pop() {
            if found.insert((each.source, each.track), each).is_none() {
                let subjects = each.settles.iter().map(|(subject, _)| (subject, each.claimed));
                let is_part = |under| {
                    let [own, its] = [each.source, under].map(|it| self.changes.get(&it));
                    own.is_some() && own == its
                };
                todo.extend(self.replaced_copies(each));
                let under = each.builds_on.iter().map(|under| (under, is_part(*under))).chain(subjects);
                todo.extend(under.filter_map(|(source, may_be_claimed)| {
                    self.open
                        .get(&(*source, each.track))
                        .map(|it| it.0)
                        .filter(|it| may_be_claimed || !it.claimed)
                }));
            }
        }
        let mut carried = Vec::from_iter(found.into_values());
        carried.sort_by_key(|each| {
            let source = self.view.source(each.source);
            (source.stamp, source.edit)
        });
        carried
    }

    /// An undo's copies of the settled edits under `edit`, where that has replaced all their lines. It is built on the
    /// originals, so nothing else ties it to those.
    fn replaced_copies(&self, edit: &Contender) -> Vec<&'a Contender> {
        let (view, is_settled) = (self.view, |it: &&SourceIx| !self.open.contains_key(&(**it, edit.track)));
        let writers =
            BTreeSet::from_iter(edit.builds_on.iter().filter(is_settled).map(|it| view.source(*it).edit));
        if writers.is_empty() || !edit.settles.is_empty() {
            return Vec::new();
        }
        let old = sides(edit).iter().flat_map(|side| line_ids(view, &side.base));
        let mut gone = BTreeSet::from_iter(old.filter(|id| writers.contains(&id.0)));
        sides(edit).iter().flat_map(|side| line_ids(view, &side.lines)).for_each(|id| _ = gone.remove(&id));
        let is_replaced = |side: &Side| {
            let lines = own_lines(view, side);
            !lines.is_empty() && lines.iter().all(|line| line.id().is_some_and(|id| gone.contains(&id)))
        };
        let copies =
            self.all().map(|it| it.0).filter(|it| !gone.is_empty() && !it.claimed && it.settles.is_empty());
        copies
            .filter(|it| {
                !sides(it).is_empty()
                    && it.builds_on.iter().all(|it| is_settled(&it))
                    && sides(it).iter().all(is_replaced)
            })
            .collect()
    }
}

/// Those of `edits` that none of the others is built on. Their sides show the rest.
pub(crate) fn ends<'a>(edits: &[&'a Contender]) -> Vec<&'a Contender> {
    let under = BTreeSet::from_iter(edits.iter().flat_map(|each| &each.builds_on));
    edits.iter().copied().filter(|each| !under.contains(&each.source)).collect()
}

/// Those of `edits` that are built on none of the others.
pub(crate) fn roots<'a>(edits: &[&'a Contender]) -> Vec<&'a Contender> {
    let all = BTreeSet::from_iter(edits.iter().map(|each| &each.source));
    edits.iter().copied().filter(|each| !each.builds_on.iter().any(|it| all.contains(it))).collect()
}

/// When a held edit's lines were written. An undo's copy of it has the undo's stamp, and only its lines tell.
pub(crate) fn written_at(view: &FileView, edit: &Contender) -> u64 {
    let stamp = view.source(edit.source).stamp;
    if !edit.settles.is_empty() || writes(view, edit) {
        return stamp;
    }
    lines_by(view, edit).filter_map(|line| Some(line.origin?.0.stamp)).max().unwrap_or(stamp)
}

pub(crate) fn is_change(conflict: &Conflict) -> bool {
    matches!(conflict.kind, ConflictKind::HeldChange | ConflictKind::PendingChange)
}

pub(crate) fn contenders(view: &FileView) -> impl Iterator<Item = &Contender> {
    view.conflicts.iter().flat_map(|conflict| conflict.contenders.iter().chain(&conflict.behind))
}

/// The edit that a held drop chose, if the view has it. To keep the drop is to keep that edit.
pub fn chosen_by<'a>(view: &'a FileView, drop: &Contender) -> Option<&'a Contender> {
    let known = |source: &SourceIx| contenders(view).find(|each| each.source == *source);
    drop.keeps.iter().filter(|_| drop.proposal == Proposal::Drop && !drop.in_tree).find_map(known)
}

/// The applied edits in the way of the held ones. The name that adopted a file is nobody's work, and does not count.
pub(crate) fn in_tree(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
    let adopts = |each: &Contender| matches!(each.proposal, Proposal::Name(Some(_))) && each.keeps == [0];
    conflict.contenders.iter().take_while(|each| each.in_tree).filter(move |each| !adopts(each))
}

/// The edits that the decisions among some rivals have settled.
pub(crate) fn subjects(view: &FileView, rivals: &[&Contender]) -> impl Iterator<Item = EditId> {
    rivals.iter().flat_map(|it| &it.settles).map(|(subject, _)| view.source(*subject).edit)
}

/// Whether other lines stand in the stretch of a side than those that it started from.
pub(crate) fn is_disturbed(view: &FileView, conflict: &Conflict, side: &Side) -> bool {
    let read = [(view.first_line, &view.lines)].into_iter();
    let mut read = read.chain(conflict.standing.iter().map(|it| (it.first_line, &it.lines)));
    let has_it = |(first, lines): &(u32, &Lines)| {
        *first <= side.at.start
            && side.at.end <= first + lines.origins.iter().map(|run| run.count).sum::<u32>()
    };
    read.find(has_it).is_some_and(|(first, lines)| {
        let now = line_ids(view, lines).skip((side.at.start - first) as usize);
        !now.take(side.at.len()).eq(line_ids(view, &side.base))
    })
}

/// Whether an applied edit is in the way of its held ones, or of what those are built on.
pub(crate) fn has_rivals(view: &FileView, conflict: &Conflict) -> bool {
    in_tree(conflict).next().is_some()
        || conflict
            .contenders
            .iter()
            .filter(|each| !each.builds_on.is_empty())
            .flat_map(sides)
            .any(|side| is_disturbed(view, conflict, side))
}

pub(crate) fn sides(contender: &Contender) -> &[Side] {
    match &contender.proposal {
        Proposal::Hunks(sides) => sides,
        _ => &[],
    }
}

pub(crate) fn has_hunks(contender: &Contender) -> bool {
    matches!(contender.proposal, Proposal::Hunks(_) | Proposal::Omitted)
}

/// The sides of a contender whose change is about to be applied.
pub(crate) fn require_sides(contender: &Contender) -> Result<&[Side]> {
    match &contender.proposal {
        Proposal::Hunks(sides) if sides.is_empty() => {
            fail!(Invalid, "only an outline of the conflict was read"; "read it with its text")
        }
        Proposal::Hunks(sides) => Ok(sides),
        Proposal::Omitted => {
            fail!(TooLarge, "a contender's lines did not fit in one read"; "keep one contender")
        }
        _ => fail!(Invalid, "a contender is malformed, so it cannot be applied"; "keep another"),
    }
}

pub(crate) fn find_conflict(view: &FileView, id: ConflictId) -> Result<&Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => fail!(NotFound, "conflict {} is not open", id.short(); "list the conflicts again"),
    }
}

/// Whether a held edit is a decision. A later attempt at a change settles edits too, but only its own earlier ones.
pub(crate) fn is_decision(view: &FileView, edit: &Contender) -> bool {
    if edit.settles.is_empty() || !edit.claimed {
        return !edit.settles.is_empty();
    }
    let mut lists = view.conflicts.iter().flat_map(|conflict| [&conflict.contenders, &conflict.behind]);
    let beside = lists.find(|list| list.iter().any(|each| each.source == edit.source));
    let is_its_own = |each: &&Contender| {
        each.claimed
            && each.track == edit.track
            && view.source(each.source).author == view.source(edit.source).author
    };
    edit.settles.iter().any(|(subject, _)| {
        let earlier = beside.into_iter().flatten().filter(is_its_own).find(|each| each.source == *subject);
        earlier.is_none()
    })
}

/// Whether this is a held decision with lines that its decider wrote, which no original has.
pub fn is_written_merge(view: &FileView, contender: &Contender) -> bool {
    !contender.in_tree && !contender.settles.is_empty() && writes(view, contender)
}

fn writes(view: &FileView, contender: &Contender) -> bool {
    let own = view.source(contender.source).edit;
    sides(contender).iter().flat_map(|side| &side.lines.origins).any(|run| view.source(run.edit).edit == own)
}

/// Whether a contender has its sides, and removes no line of text. Ending the file's last line is no removal.
pub fn only_adds(view: &FileView, contender: &Contender) -> bool {
    let adds = |side: &Side| {
        let mut lines = lines_of(view, &side.lines).into_iter();
        !is_opaque(&side.base)
            && !is_opaque(&side.lines)
            && lines_of(view, &side.base).iter().all(|old| {
                lines.any(|new| {
                    new.id() == old.id() || old.is_unfinished() && is_same_text(&old.text, &new.text)
                })
            })
    };
    !sides(contender).is_empty() && sides(contender).iter().all(adds)
}

/// The lines of others that its own hunks bring back, as an undo's do.
pub(crate) fn copied_lines<'a>(
    view: &'a FileView,
    contender: &'a Contender,
) -> impl Iterator<Item = LineId> + 'a {
    let own = view.source(contender.source).edit;
    sides(contender).iter().flat_map(move |side| {
        let copies = own_lines(view, side).into_iter().filter_map(|line| line.id()).filter(|id| id.0 != own);
        let mut copies = BTreeSet::from_iter(copies);
        if !copies.is_empty() {
            lines_of(view, &side.base)
                .iter()
                .filter_map(|line| line.id())
                .for_each(|id| _ = copies.remove(&id));
        }
        copies
    })
}

/// The lines that some of `edits` remove, but only to offer them again by another edit of the same operation. The undo of
/// a decision does that, and has not chosen against them.
pub(crate) fn only_held_again(view: &FileView, edits: &[&Contender]) -> BTreeSet<LineId> {
    let op = |each: &Contender| view.source(each.source).edit.op;
    let mut offers = BTreeMap::new();
    for each in edits {
        offers.extend(copied_lines(view, each).map(|id| ((id, op(each)), each.source)));
    }
    let (mut again, mut struck) = (BTreeSet::new(), BTreeSet::new());
    for each in edits.iter().filter(|each| !offers.is_empty() && !is_decision(view, each)) {
        let has = BTreeSet::from_iter(sides(each).iter().flat_map(|side| line_ids(view, &side.lines)));
        for id in
            sides(each).iter().flat_map(|side| line_ids(view, &side.base)).filter(|id| !has.contains(id))
        {
            let is_offered = offers.get(&(id, op(each))).is_some_and(|by| *by != each.source);
            if is_offered { &mut again } else { &mut struck }.insert(id);
        }
    }
    &again - &struck
}

/// Those of `edits` whose lines were read, with their own sides or with those of one that is built on them.
pub(crate) fn with_sides(mut edits: Vec<&Contender>) -> Vec<&Contender> {
    let by_source = BTreeMap::from_iter(edits.iter().map(|each| (each.source, *each)));
    let mut todo = Vec::from_iter(edits.iter().copied().filter(|each| each.proposal != Proposal::Omitted));
    let mut known = BTreeSet::new();
    while let Some(each) = todo.pop() {
        if known.insert(each.source) {
            todo.extend(each.builds_on.iter().filter_map(|under| by_source.get(under)));
        }
    }
    edits.retain(|each| known.contains(&each.source));
    edits
}

/// The lines that a held edit puts in the file.
pub(crate) fn lines_by<'a>(view: &'a FileView, edit: &'a Contender) -> impl Iterator<Item = Line<'a>> {
    sides(edit).iter().flat_map(|side| own_lines(view, side))
}
