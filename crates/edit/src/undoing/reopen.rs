//! Opens again what an undone decision had settled.
//!
//! A settled edit can never apply, so the undo signs it again: the same gaps, copies of its lines, and waiting.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::filing::{Tag, change_id, conflict_id, waiting_file_id};
use ogv_core::{
    Age, ConflictId, Credit, Dropped, Edit, EditId, FileView, Hunk, Manner, OpId, Piece, Result, Signed,
    Source, SourceIx, Span, Terms, TrackKind, fail,
};

use crate::drafting::hunks::FileDraft;
use crate::{About, Draft, Outgoing, Sealed, Signer, Undone};

/// The settled edits that an undo opens again: those that undone decisions settled, and the equal edits that were
/// dropped in favour of undone ones. Only the undone operations that are `due` count.
pub(crate) fn reopened<'a>(
    view: &'a FileView,
    undone: &'a Undone,
    due: &'a Undone,
) -> impl Iterator<Item = &'a Dropped> {
    let op = |source: SourceIx| view.source(source).edit.op;
    let edits = view.trace.iter().flat_map(|trace| &trace.edits);
    let applied = edits.filter(move |edit| edit.taken_by.is_none() && due.contains_key(&op(edit.source)));
    // Whoever builds on an edit of format 1 drops its quiet copies, and has decided nothing by that.
    let builders = applied.clone().filter(|edit| !edit.hunks.is_empty() && edit.settles.is_empty());
    let builders = BTreeSet::from_iter(builders.map(|edit| op(edit.source)));
    let dropped = applied.flat_map(move |edit| {
        let is_incidental = edit.hunks.is_empty() && edit.keeps && builders.contains(&op(edit.source));
        edit.settles.iter().filter(move |_| !is_incidental).chain(&edit.twins)
    });
    dropped.filter(move |dropped| !undone.contains_key(&op(dropped.source)))
}

impl Draft {
    pub(crate) fn open_again(
        &mut self,
        view: &FileView,
        undone: &Undone,
        due: &Undone,
        is_wanted: impl Fn(&EditId) -> bool,
        operations: &BTreeMap<OpId, Signed>,
    ) -> Result<()> {
        let mut found: BTreeMap<EditId, (&Dropped, &Signed, &Edit)> = BTreeMap::new();
        for dropped in reopened(view, undone, due) {
            let (id, signed) =
                (view.source(dropped.source).edit, operations.get(&view.source(dropped.source).edit.op));
            match signed.zip(signed.and_then(|signed| signed.op.edits().get(id.index as usize))) {
                Some((signed, edit)) => found.insert(id, (dropped, signed, edit)),
                None => fail!(Invalid, "the undo needs the operation {}", id.op.short()),
            };
        }
        found.retain(|_, (.., edit)| first_original(edit).is_none_or(|it| !undone.contains_key(&it.op)));
        // A later attempt at a change has taken the place of these.
        let claimed = found.values().filter(|(_, signed, _)| signed.op.is_claimed());
        let remade = BTreeSet::from_iter(claimed.flat_map(|(.., edit)| edit.settles()));
        let mut named = FileDraft::default();
        for (_, &(dropped, signed, edit)) in
            found.iter().filter(|(id, _)| !remade.contains(id) && is_wanted(id))
        {
            let dropper = undone.get(&view.source(dropped.by).edit.op).copied();
            let change = dropper
                .filter(|_| signed.op.is_claimed())
                .map(|it| change_of(signed, operations).map_or(it, |age| age.first));
            // A file that never was is held again as another, and the work on it follows one edit at a time.
            let follows = view.gaps.is_empty() && !matches!(edit, Edit::Create { .. });
            if let Some(edit) = again(view, &mut named, dropped, edit)
                .filter(|_| !follows || found.contains_key(&view.file.0))
            {
                let is_settled = |maker: &EditId| found.contains_key(maker);
                self.undoing
                    .reopens
                    .extend(conflict_of(view, dropped, signed, &edit, operations, is_settled));
                self.reopened.entry(change.filter(|_| !follows)).or_default().push(edit);
            }
        }
        self.receipts.extend(named.receipts);
        Ok(())
    }
}

/// The change that a claim or a part belongs to. A part does not name its own, so a claim that lists it is needed.
fn change_of(signed: &Signed, operations: &BTreeMap<OpId, Signed>) -> Option<Age> {
    let lists_it =
        |it: &&Signed| it.op.claim().is_some_and(|claim| claim.lists.iter().any(|it| it.op == signed.id));
    signed.age().or_else(|| operations.values().filter(lists_it).filter_map(Signed::age).min())
}

/// The conflict that the original of `copy` waited in, unless it only waited with another settled edit.
fn conflict_of(
    view: &FileView,
    dropped: &Dropped,
    signed: &Signed,
    copy: &Edit,
    operations: &BTreeMap<OpId, Signed>,
    is_settled: impl Fn(&EditId) -> bool,
) -> Option<ConflictId> {
    let spans = match copy {
        _ if signed.op.is_claimed() => return change_of(signed, operations).map(change_id),
        Edit::Create { .. } => {
            return Some(waiting_file_id(Age { stamp: signed.op.stamp, first: signed.id }, view.file));
        }
        Edit::Name { change, .. } => {
            Vec::from_iter(change.iter().map(|it| Span { edit: it.spends, start: 0, count: 1 }))
        }
        Edit::Content { hunks, .. } => hunks.iter().flat_map(|hunk| hunk.spends.clone()).collect(),
    };
    let name_slot = [Span { edit: view.named_by, start: 0, count: 1 }];
    let (tag, live) = if copy.is_on(TrackKind::Name) {
        (Tag::Name, &name_slot[..])
    } else {
        (Tag::Content, &view.gaps[..])
    };
    let live =
        BTreeMap::from_iter(live.iter().map(|run| ((view.source(run.edit).edit, run.start), run.count)));
    let is_live = |gap: &(EditId, u32)| {
        let before = live.range((gap.0, 0)..=*gap).next_back();
        before.is_some_and(|((_, start), count)| gap.1 < start + count)
    };
    let (settled, applied): (Vec<&Span>, Vec<_>) = spans.iter().partition(|span| is_settled(&span.edit));
    let gaps = applied.iter().flat_map(|it| (it.start..it.start + it.count).map(|gap| (it.edit, gap)));
    let right = settled.is_empty().then(|| (view.source(dropped.source).edit, u32::MAX));
    let (maker, slot) = gaps.filter(|gap| !is_live(gap)).min().or(right)?;
    Some(conflict_id(view.file, tag, maker, slot))
}

/// Whether `copy` is what an undo made of the settled edit `id`, directly or from another such copy.
pub(crate) fn is_copy(copy: &Edit, id: EditId, settled: &Edit) -> bool {
    let waits = |edit: &Edit| edit.terms().manner == Manner::Waits || !edit.keeps().is_empty();
    let after = &copy.terms().after;
    // In format 1, and from version 0.2, a copy names no original.
    let is_alike = !copy.hunks().is_empty() && copy.hunks() == copied(id, settled.hunks());
    // A copy stands for its original, and is nobody's work of its own.
    let quotes = settled.pieces().all(|piece| matches!(piece, Piece::Copy(_)))
        && (settled.pieces().next().is_some() || settled.keeps().len() == 2);
    let is_a_copy = waits(settled) && (first_original(settled).is_some() || quotes);
    waits(copy) && !is_a_copy && if after.len() > 1 { after[1..].contains(&id) } else { is_alike }
}

/// The hunks of the edit `id`, with copies in place of its text.
fn copied(id: EditId, hunks: &[Hunk]) -> Vec<Hunk> {
    let mut next = 0;
    let mut copy = |piece: &Piece| {
        let (start, count) = (next, piece.line_count());
        next += count;
        if let Piece::Copy(_) = piece { piece.clone() } else { Piece::Copy(Span { edit: id, start, count }) }
    };
    let hunk =
        |it: &Hunk| Hunk { spends: it.spends.clone(), lines: it.lines.iter().map(&mut copy).collect() };
    hunks.iter().map(hunk).collect()
}

/// If this is an undo's copy, the edit that it and any copies between stand for.
pub(crate) fn first_original(edit: &Edit) -> Option<&EditId> {
    edit.terms().after.get(1).filter(|_| edit.terms().manner == Manner::Waits)
}

/// The settled edit that an undo's copy stands for. It is named last, after the deepest edit and any earlier originals.
pub(crate) fn original(copy: &Edit) -> Option<EditId> {
    copy.terms().after.last().copied()
}

/// For each of some copies, how many others of its file go before it: those of other operations, and first those that
/// it is built on.
fn turns(copies: &[Edit]) -> Vec<usize> {
    let places =
        BTreeMap::from_iter(copies.iter().enumerate().filter_map(|(at, it)| Some((original(it)?, at))));
    let bases = |at: usize| {
        let named = if let Edit::Name { change: Some(change), .. } = &copies[at] {
            Some(change.spends)
        } else {
            None
        };
        makers(copies[at].hunks()).into_iter().chain(named)
    };
    let (mut turns, mut of_file) = (vec![None; copies.len()], BTreeMap::<_, BTreeMap<OpId, usize>>::new());
    let mut todo = Vec::from_iter((0..copies.len()).rev());
    while let Some(&at) = todo.last() {
        match bases(at).filter_map(|maker| places.get(&maker)).find(|&&base| turns[base].is_none()) {
            Some(&base) => todo.push(base),
            None => {
                let ops =
                    of_file.entry(copies[at].file(original(&copies[at]).unwrap_or_default())).or_default();
                let next = ops.len();
                turns[at] = Some(original(&copies[at]).map_or(0, |it| *ops.entry(it.op).or_insert(next)));
                todo.pop();
            }
        }
    }
    turns.into_iter().flatten().collect()
}

impl Draft {
    /// Whether some of what it holds again needs an operation of its own.
    pub(crate) fn reopens_apart(&self) -> bool {
        self.reopened
            .iter()
            .any(|(change, edits)| change.is_some() || turns(edits).iter().any(|&turn| turn > 0))
    }

    /// Gives the copies of different operations in one file an operation each, so that each has an id by which to keep
    /// it, and a chain is a chain again. Signs all but the last turn, which it returns.
    pub(crate) fn sign_in_turn(
        &self,
        copies: Vec<Edit>,
        mut signed: Copies,
        signer: &Signer,
        about: &About,
        stages: &mut Vec<Vec<Outgoing>>,
    ) -> Result<Vec<Edit>> {
        let mut in_turn = BTreeMap::<usize, Vec<Edit>>::new();
        turns(&copies)
            .into_iter()
            .zip(copies)
            .for_each(|(turn, copy)| in_turn.entry(turn).or_default().push(copy));
        let mut last_stage = BTreeSet::new();
        let is_stray = |edit: &Edit| !matches!(edit, Edit::Create { .. }) && edit.terms().after.len() == 1;
        while let Some((_, mut edits)) = in_turn.pop_first() {
            // The work on a file whose new id is not known cannot follow it.
            edits.retain(|edit| !is_stray(edit) || signed.contains_key(&edit.file(EditId::default()).0));
            edits.iter_mut().for_each(|edit| relink(edit, &signed));
            if in_turn.is_empty() {
                return Ok(edits);
            }
            if edits.is_empty() {
                continue;
            }
            let originals = Vec::from_iter(edits.iter().map(original));
            let sealed = self.reopening(edits).seal_unstaged(signer, about)?;
            signed.extend(copies_in(&sealed, originals));
            for stage in sealed.stages {
                let parents = stage.iter().flat_map(|it| &it.signed.op.parents);
                if last_stage.is_empty() || parents.into_iter().any(|parent| last_stage.contains(parent)) {
                    stages.push(Vec::new());
                    last_stage.clear();
                }
                last_stage.extend(stage.iter().map(|it| it.signed.id));
                stages.last_mut().expect("one has been begun").extend(stage);
            }
        }
        Ok(Vec::new())
    }
}

/// Credits all the text of an edit to those who wrote it, for when that is written again in another file.
fn credits(edit: &Edit, writer: &Source) -> Vec<Credit> {
    let (mut earlier, mut credits, mut first) = (edit.terms().credits.iter().peekable(), Vec::new(), 0);
    let own = |first, end| (first < end).then(|| Credit::new(first, writer, first, end - first));
    let mut end = 0;
    for piece in edit.pieces() {
        end += piece.line_count();
        if !matches!(piece, Piece::Copy(_)) {
            while let Some(credit) = earlier.next_if(|credit| credit.first < end) {
                credits.extend(own(first, credit.first).into_iter().chain([credit.clone()]));
                first = credit.first + credit.lines.count;
            }
            credits.extend(own(first, end));
        }
        first = first.max(end);
    }
    credits
}

/// Has a copy build on the copies of what its original was built on.
fn relink(copy: &mut Edit, copies: &Copies) {
    let relink = |edit: &mut EditId| *edit = copies.get(edit).map_or(*edit, |(copy, _)| *copy);
    match copy {
        Edit::Create { .. } => {}
        Edit::Content { file, hunks, .. } => {
            // Lines can be copied only within one file.
            let is_moved = copies.contains_key(file);
            // The gaps of a copy do not join those of an edit that is built on its original.
            let (bases, others): (Vec<_>, Vec<_>) =
                makers(hunks).into_iter().partition(|it| copies.contains_key(it));
            let is_below = |base: &EditId| others.iter().all(|it| it == file || copies[base].1.contains(it));
            if !is_moved && !matches!(&bases[..], [base] if is_below(base)) {
                return;
            }
            relink(file);
            for Hunk { spends, lines } in hunks {
                let copied = lines
                    .iter_mut()
                    .filter_map(|it| if let Piece::Copy(span) = it { Some(span) } else { None });
                spends.iter_mut().chain(copied.filter(|_| is_moved)).for_each(|span| relink(&mut span.edit));
            }
        }
        Edit::Name { file, change, .. } => {
            relink(file);
            change.iter_mut().flat_map(|it| it.seen.iter_mut().chain([&mut it.spends])).for_each(relink);
        }
    }
}

fn makers(hunks: &[Hunk]) -> BTreeSet<EditId> {
    hunks.iter().flat_map(|hunk| &hunk.spends).map(|span| span.edit).collect()
}

/// Each settled edit whose copy has been signed, with that copy and what it is built on.
pub(crate) type Copies = BTreeMap<EditId, (EditId, BTreeSet<EditId>)>;

/// Which edit of `sealed` stands for each of `originals`. One that had to be cut up has other gaps.
pub(crate) fn copies_in(sealed: &Sealed, originals: Vec<Option<EditId>>) -> Copies {
    let is_whole = sealed.edits().count() == originals.len();
    let pairs = originals.into_iter().zip(sealed.edits()).filter(|_| is_whole);
    pairs.filter_map(|(original, (id, copy))| Some((original?, (id, makers(copy.hunks()))))).collect()
}

/// `None` for a drop.
fn again(view: &FileView, draft: &mut FileDraft, dropped: &Dropped, edit: &Edit) -> Option<Edit> {
    let (file, id, settles) = (view.file.0, draft.refer(view, dropped.source), Vec::new());
    // Format 1 cannot say that an edit waits. One that needs its rival can never apply, which is as good. Nor can
    // one that needs both a settled edit and what settled it.
    let keeps = [*dropped.rivals.first().unwrap_or(&dropped.source), dropped.by]
        .map(|kept| draft.refer(view, kept))
        .into();
    let written_again = || Terms {
        credits: credits(edit, view.source(dropped.source)),
        after: vec![id],
        passes: edit.terms().passes.clone(),
        ..Terms::default()
    };
    let mut begin = |track| {
        let mut terms = draft.begin(view, track);
        terms.passes.clone_from(&edit.terms().passes);
        // The copy of a copy stands for the first original too.
        terms.after.extend(first_original(edit).into_iter().chain([&id]));
        terms
    };
    match edit {
        Edit::Create { entry, content, .. } => {
            let mut terms = written_again();
            let of_no_lines =
                || edit.held_again().cloned().unwrap_or(Credit::new(0, view.source(dropped.source), 0, 0));
            terms.credits.extend(content.is_none().then(of_no_lines));
            // The first original stands where an edit's copy has the deepest edit, too.
            terms.after.splice(..0, edit.held_again().into_iter().flat_map(|it| [it.lines.edit; 2]));
            Some(Edit::Create { entry: entry.clone(), content: content.clone(), terms })
        }
        Edit::Content { hunks, .. } if view.gaps.is_empty() => {
            let (hunks, keeps) = (hunks.clone(), Vec::new());
            (!hunks.is_empty()).then(|| Edit::Content { file, hunks, settles, keeps, terms: written_again() })
        }
        Edit::Name { change, .. } if view.gaps.is_empty() => Some(Edit::Name {
            file,
            change: Some(change.clone()?),
            settles,
            keeps: Vec::new(),
            terms: written_again(),
        }),
        Edit::Name { change, .. } => Some(Edit::Name {
            file,
            change: Some(change.clone()?),
            settles,
            keeps,
            terms: begin(TrackKind::Name),
        }),
        Edit::Content { hunks, .. } => {
            let manner = if edit.is_entry() { Manner::Entry } else { Manner::Plain };
            let (hunks, terms) = (copied(id, hunks), Terms { manner, ..begin(TrackKind::Content) });
            (!hunks.is_empty()).then_some(Edit::Content { file, hunks, settles, keeps, terms })
        }
    }
}
