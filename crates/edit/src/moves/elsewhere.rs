//! The texts of a conflict that another edit may have cut from somewhere in its file, and the question that finds that edit.
//!
//! A line that a keep takes out may have been pasted there, and one that it brings back may have gone to another file. The
//! edit that cut it is no contender, and later ones may have left nothing of it. So the file's node is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::api::{Removals, Remover, Removers, UNDER_WAY_MS};
use ogv_core::{Conflict, Contender, Cut, Edit, EditId, FileId, FileView, OpId, Piece, Source, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counting::merged_file::counted;
use crate::deciding::contest::{in_tree, sides};
use crate::drafting::rewrite::Rewrite;
use crate::moves::in_decision::{ByText, shown};
use crate::moves::movers::held;
use crate::plan::facts::{Facts, Planning, all};
use crate::predict::items;
use crate::text::line::{Line, is_worded, line_ids};
use crate::text::sieve::Sieve;
use crate::{Case, Miscount, held_again};

/// What is in doubt in one file.
pub(crate) struct Elsewhere<'a> {
    view: &'a FileView,
    /// The earliest held edit that the decision takes.
    first: &'a Source,
    rivals: Vec<&'a Contender>,
    /// Those of them that reach beyond the held edits' lines, and so may have written over the place of a cut.
    wider: Vec<EditId>,
    /// Ascending, each with the writer of each of its lines that a keep would take out. One that has left the file has none.
    texts: Vec<(Bytes, Vec<EditId>)>,
    /// Once that has been worked out.
    question: Option<Option<Removals>>,
    /// Its answer.
    removers: Removers,
}

/// Some edits that an author had seen.
#[derive(Default)]
pub(crate) struct Read {
    edits: FxHashSet<EditId>,
    last: u64,
    packs: Cut,
}

impl Read {
    fn of<'s>(seen: impl Iterator<Item = &'s Source>) -> Self {
        let mut read = Self::default();
        for source in seen {
            if read.edits.insert(source.edit) {
                read.last = read.last.max(source.stamp);
                read.packs.add(source.receipt.position);
            }
        }
        read
    }

    /// What the author of a held edit had surely seen of a view's edits.
    pub fn by(view: &FileView, held: EditId, facts: &Facts) -> Planning<Option<Self>> {
        Ok(original(held, facts)?.map(|(_, edit)| {
            let seen = seen_by(edit);
            Self::of(view.sources.iter().filter(|it| seen.contains(&it.edit)))
        }))
    }

    /// A clock may be slow, so the order of packs counts too.
    pub fn may_lack(&self, edit: &Source) -> bool {
        let at = edit.receipt.position;
        let is_later = || self.packs.iter().any(|it| it.stream == at.stream && it.number < at.number);
        (edit.stamp + UNDER_WAY_MS >= self.last || is_later()) && !self.edits.contains(&edit.edit)
    }
}

fn comes_after(edit: &Source, other: &Source) -> bool {
    let [at, earlier] = [edit, other].map(|it| it.receipt.position);
    if at.stream == earlier.stream && at != earlier {
        at.number > earlier.number
    } else {
        edit.stamp > other.stamp
    }
}

pub(crate) fn edit_in(facts: &Facts, id: EditId) -> Planning<Option<&Edit>> {
    Ok(facts.operation(id.op)?.op.edits().get(id.index as usize))
}

fn makers(edit: &Edit) -> impl Iterator<Item = EditId> {
    edit.spends().map(|it| it.edit)
}

fn seen_by(edit: &Edit) -> BTreeSet<EditId> {
    edit.terms().after.iter().copied().chain(makers(edit)).collect()
}

/// A held edit as its author made it. An undo's copy is signed anew.
pub(crate) fn original(mut id: EditId, facts: &Facts) -> Planning<Option<(EditId, &Edit)>> {
    while let Some(earlier) = edit_in(facts, id)?.and_then(held_again) {
        id = earlier;
    }
    Ok(edit_in(facts, id)?.map(|edit| (id, edit)))
}

/// How often a file has each of some texts.
fn counts<'t>(view: &FileView, texts: &[&'t [u8]]) -> FxHashMap<&'t [u8], usize> {
    let mut counts = FxHashMap::from_iter(texts.iter().map(|it| (*it, 0)));
    if !counts.is_empty() {
        let sieve = Sieve::of(texts.iter().copied());
        for text in split_lines(&view.lines.text).map(counted).filter(|text| sieve.may_have(text)) {
            counts.get_mut(text).into_iter().for_each(|count| *count += 1);
        }
    }
    counts
}

/// The edits of `kept`, or else all held ones, with those that they are built on or settle.
pub(crate) fn taken<'a>(
    view: &FileView,
    conflict: &'a Conflict,
    kept: Option<OpId>,
) -> [Vec<&'a Contender>; 2] {
    let own = Vec::from_iter(held(conflict).filter(|it| Some(view.source(it.source).edit.op) == kept));
    let own = if own.is_empty() { held(conflict).collect() } else { own };
    let mut open = BTreeMap::from_iter(held(conflict).chain(&conflict.behind).map(|it| (it.source, it)));
    let (mut all, mut todo) = (Vec::new(), Vec::from_iter(own.iter().map(|it| it.source)));
    while let Some(next) = todo.pop() {
        if let Some(each) = open.remove(&next) {
            todo.extend(each.builds_on.iter().copied().chain(each.settles.iter().map(|it| it.0)));
            all.push(each);
        }
    }
    [own, all]
}

impl<'a> Elsewhere<'a> {
    /// For a decision that keeps the held operation `kept`, or else combines all.
    pub fn of(case: &Case<'a>, kept: Option<OpId>) -> Vec<Self> {
        case.files().filter_map(|(view, conflict)| Self::in_file(view, conflict, kept)).collect()
    }

    fn in_file(view: &'a FileView, conflict: &'a Conflict, kept: Option<OpId>) -> Option<Self> {
        let ([own, carried], rivals) = (taken(view, conflict, kept), Vec::from_iter(in_tree(conflict)));
        let first = carried.iter().map(|it| view.source(it.source)).min_by_key(|it| (it.stamp, it.edit))?;
        let stretches = || own.iter().flat_map(|it| sides(it)).map(|side| &side.at);
        let (ours, theirs, file) = (shown(view, &own), shown(view, &rivals), Rewrite::new(view));
        let standing = Vec::from_iter(stretches().flat_map(|at| file.now(at).unwrap_or_default()).cloned());
        let [base, side, their_base, their_side, now] =
            [&ours[0], &ours[1], &theirs[0], &theirs[1], &standing].map(|it| ByText::of(it));
        // A rival that has taken it out for good explains why it is gone. But after a later edit there, such as the rival's
        // undo, another may have taken it out again.
        let is_later = |it: &Source| rivals.iter().all(|rival| comes_after(it, view.source(rival.source)));
        let is_rewritten = std::cell::LazyCell::new(|| {
            let makers =
                |at: &Range<u32>| items(&view.gaps).take(at.end as usize + 1).skip(at.start as usize);
            stretches().flat_map(makers).any(|(maker, _)| is_later(view.source(maker)))
        });
        let is_due = |line: &&Line| {
            side.has(line)
                && !now.has(line)
                && (their_side.has(line) || !their_base.has(line) || *is_rewritten)
        };
        let due = Vec::from_iter(
            ours[0].iter().filter(is_due).map(|it| counted(&it.text)).filter(|it| is_worded(it)),
        );
        let gone = counts(view, &due).into_iter().filter(|it| it.1 == 0);
        let mut texts = BTreeMap::from_iter(gone.map(|(text, _)| (text, Vec::new())));
        for line in standing
            .iter()
            .filter(|it| kept.is_some() && is_worded(&it.text) && !base.has(it) && !side.has(it))
        {
            texts.entry(counted(&line.text)).or_default().extend(line.id().map(|id| id.0));
        }
        let texts =
            Vec::from_iter(texts.into_iter().map(|(text, writers)| (Bytes::copy_from_slice(text), writers)));
        // The held author had surely read the lines that its side removes, and has spent the gaps around them.
        let struck = Vec::from_iter(ours[0].iter().filter(|it| !side.has_this(it)));
        let ids = FxHashSet::from_iter(struck.iter().filter_map(|it| it.id()));
        let is_within = |rival: &Contender| matches!(sides(rival), [only] if line_ids(view, &only.base).all(|id| ids.contains(&id)));
        let wider = rivals.iter().filter(|it| !is_within(it)).map(|it| view.source(it.source).edit).collect();
        let found = Self { view, first, rivals, wider, texts, question: None, removers: Removers::default() };
        let read = Read::of(struck.iter().filter_map(|it| Some(it.origin?.0)));
        let has_others =
            || found.has_departed() || !found.wider.is_empty() || found.others().any(|it| read.may_lack(it));
        (!found.texts.is_empty() && has_others()).then_some(found)
    }

    fn has_departed(&self) -> bool {
        self.texts.iter().any(|it| it.1.is_empty())
    }

    /// The edits besides the rivals that have left a mark on the file.
    fn others(&self) -> impl Iterator<Item = &'a Source> {
        let (view, conflicts) = (self.view, self.view.conflicts.iter());
        let parties = conflicts.flat_map(|it| it.contenders.iter().chain(&it.behind)).map(|it| it.source);
        let parties = FxHashSet::from_iter(parties.chain([0]));
        let bases = self.rivals.iter().flat_map(|it| sides(it)).flat_map(|it| &it.base.origins);
        view.gaps
            .iter()
            .chain(bases)
            .filter(move |it| !parties.contains(&it.edit))
            .map(|it| view.source(it.edit))
    }

    /// The operations that it needs first.
    pub fn operations(&self) -> impl Iterator<Item = OpId> {
        self.wider.iter().chain([&self.first.edit]).map(|it| it.op)
    }

    pub fn ask(&mut self, facts: &Facts) -> Planning<()> {
        if self.question.is_none() {
            self.question = Some(self.question(facts)?);
        }
        if let Some(Some(question)) = &self.question {
            self.removers = facts.removers(question)?.clone();
        }
        // An earlier version can show that a line was cut from this file, but not where one has gone.
        match self.texts.iter().find(|it| self.removers.is_partial && it.1.is_empty()) {
            Some((text, _)) => Err(Miscount { text: text.to_vec(), is_lost: false }
                .refusal(&self.view.last_entry.path)
                .into()),
            None => Ok(()),
        }
    }

    /// None, if the rivals' edits are the only ones that the held edit's author had not seen.
    fn question(&self, facts: &Facts) -> Planning<Option<Removals>> {
        let Some((original, held)) = original(self.first.edit, facts)? else { return Ok(None) };
        let read = match &held.terms().after[..] {
            [] => Vec::from_iter(BTreeSet::from_iter(makers(held))),
            after => after.to_vec(),
        };
        let seen = seen_by(held);
        let sources = || self.view.sources.iter();
        let known = Read::of(sources().filter(|it| seen.contains(&it.edit)));
        let is_unseen = |it: &Source| known.may_lack(it);
        let rivals = all(self.wider.iter().map(|it| edit_in(facts, *it)))?;
        let mut under = BTreeSet::from_iter(rivals.into_iter().flatten().flat_map(makers));
        under.retain(|it| !seen.contains(it) && *it != self.view.file.0);
        sources().filter(|it| !is_unseen(it)).for_each(|it| _ = under.remove(&it.edit));
        if !self.has_departed() && under.is_empty() && !self.others().any(is_unseen) {
            return Ok(None);
        }
        let counts = counts(self.view, &Vec::from_iter(self.texts.iter().map(|it| &it.0[..])));
        let kind = |text: &[u8], going: usize| match going {
            0 => Remover::Wide,
            // Equal lines come and go all the time in a file that has several.
            _ if going < counts[text] => Remover::Telling,
            _ => Remover::Any,
        };
        Ok(Some(Removals {
            file: self.view.file,
            held: original,
            read,
            signed: facts.operation(original.op)?.op.stamp,
            writers: Vec::from_iter(BTreeSet::from_iter(self.texts.iter().flat_map(|it| &it.1).copied())),
            authors: self.rivals.iter().map(|it| self.view.source(it.source).author).collect(),
            texts: self.texts.iter().map(|(text, going)| (text.clone(), kind(text, going.len()))).collect(),
        }))
    }

    /// Each writer whose line a keep would take out, together with those who may have cut that line.
    pub fn series(&self) -> BTreeMap<EditId, BTreeSet<EditId>> {
        let mut series = BTreeMap::<EditId, BTreeSet<EditId>>::new();
        for (number, remover) in &self.removers.edits {
            let writers = self.texts.get(*number as usize).into_iter().flat_map(|it| &it.1);
            for writer in writers.filter(|it| it.op != remover.op) {
                series.entry(*writer).or_default().insert(*remover);
            }
        }
        series
    }

    /// The edits that may have taken a line of a held side to another file.
    pub fn takers(&self) -> Vec<EditId> {
        let is_gone = |number: u32| self.texts.get(number as usize).is_some_and(|it| it.1.is_empty());
        self.removers.edits.iter().filter(|it| is_gone(it.0)).map(|it| it.1).collect()
    }

    /// Its file, if the node has not searched all of that one's edits.
    pub fn unsearched(&self) -> Option<FileId> {
        self.removers.is_partial.then_some(self.view.file)
    }

    /// Whether an edit writes the text of such a line.
    pub fn is_taken_to(&self, edit: &Edit) -> bool {
        let is_gone = |line: &[u8]| {
            let found = self.texts.binary_search_by(|it| it.0[..].cmp(counted(line)));
            found.is_ok_and(|at| self.texts[at].1.is_empty())
        };
        edit.pieces().any(|it| matches!(it, Piece::Text(text) if split_lines(text).any(is_gone)))
    }
}
