//! Signs a draft as work on a branch. Its edits name gaps, which no merge keeps, so they are given rows in their place.

use std::collections::BTreeSet;
use std::ops::Range;

use ogv_core::api::Ack;
use ogv_core::branch::{self, Act, Anchor, Row, Work, hash_of_origins, series_nonce};
use ogv_core::{
    Body, Credit, Cut, Edit, EditId, FileId, FileView, Hunk, Level, Manner, OpId, Piece, Rename, Result,
    Span, Terms, error, fail, limits,
};
use rustc_hash::FxHashMap;

use super::lay::have_same_lines;
use super::marks::marks_of;
use super::sheet::Sheet;
use super::state::WORK_RECEIPT;
use crate::drafting::draft::blob_of;
use crate::drafting::hunks::{FileDraft, replacement, require_whole};
use crate::drafting::split::Size;
use crate::predict::places;
use crate::text::line::{Line, each_line, line_ids, lines_of};
use crate::text::replacement::{Replacement, window};
use crate::{About, Draft, Sealed, Signer};

/// Where work goes.
#[derive(Clone, Debug)]
pub struct Onto {
    pub name: String,
    /// More than that of every act which its author has seen under the name.
    pub number: u64,
    /// The lowest such number. It is less if the author has signed work that is not saved yet.
    pub first_unseen: u64,
    /// The tag that the branch starts from, if it is a release line.
    pub tag: Option<OpId>,
}

impl Draft {
    /// Whether [`Draft::seal_work`] can take this view for the one that the file's edits were made on.
    pub fn stands_on(&self, view: &FileView) -> bool {
        self.changed
            .get(&view.file)
            .is_none_or(|file| file.replacements(view).is_some() && file.has_seen(view))
    }

    /// Whether the file's edits would do on this view what they were meant to. `read` is the one that they were made on.
    pub fn fits(&self, view: &FileView, read: Option<&FileView>) -> bool {
        let means_the_same = |file: &FileDraft| match file.rename() {
            None => view.entry.is_some() || file.is_idle() || !file.settled_work().is_empty(),
            Some((Rename { entry: None, .. }, _)) => read.is_none_or(|read| have_same_lines(read, view)),
            Some(_) => true,
        };
        self.stands_on(view) && self.changed.get(&view.file).is_none_or(|file| means_the_same(file))
    }

    /// Whether it does nothing to a file but give edits up, which needs no view of that.
    pub fn only_settles(&self, file: FileId) -> bool {
        self.changed
            .get(&file)
            .is_some_and(|it| it.is_idle() && it.edits.iter().any(|edit| !edit.settles().is_empty()))
    }

    /// Whether its edits of a file need work of a branch that the view has. Main knows no such edit, even once it is merged.
    pub fn needs_work_in(&self, view: &FileView) -> bool {
        let works = view.sources.iter().filter(|it| it.receipt == WORK_RECEIPT);
        let works = BTreeSet::from_iter(works.map(|it| it.edit));
        let Some(file) = self.changed.get(&view.file).filter(|_| !works.is_empty()) else { return false };
        let copies = |piece: &Piece| matches!(piece, Piece::Copy(it) if works.contains(&it.edit));
        let builds_on_one = |hunk: &Hunk| {
            hunk.spends.iter().any(|it| works.contains(&it.edit)) || hunk.lines.iter().any(copies)
        };
        let keeps_name = || !file.edits.is_empty() && !view.firm && self.is_claimed(Level::SUPPORTED);
        file.edits.iter().flat_map(Edit::hunks).any(builds_on_one)
            || file
                .rename()
                .is_some_and(|(it, _)| it.seen.iter().chain([&it.spends]).any(|it| works.contains(it)))
            || works.contains(&view.source(view.named_by).edit) && keeps_name()
    }

    /// Gives up some edits on a branch. Whatever else the draft does to their file takes their place.
    pub fn settle_work(&mut self, file: FileId, edits: impl IntoIterator<Item = EditId>) {
        let (settles, (hunks, keeps, terms)) = (Vec::from_iter(edits), Default::default());
        if !settles.is_empty() {
            let edit = Edit::Content { file: file.0, hunks, settles, keeps, terms };
            self.changed.entry(file).or_default().edits.push(edit);
        }
    }

    /// Makes its move of a file a delete and a new file, whose lines keep their writers. Others' edits then do not follow
    /// it, as they must not into a protected path. The view is of the whole file, and the draft [stands on](Self::stands_on) it.
    pub fn move_as_new(&mut self, view: &FileView) -> Result<()> {
        require_whole(view)?;
        let Some(file) = self.changed.get(&view.file) else { return Ok(()) };
        let (Some((Rename { entry: Some(entry), .. }, terms)), Some(all)) =
            (file.rename(), file.replacements(view))
        else {
            return Ok(());
        };
        let Replacement { pieces, credits, .. } = as_one(view, written_out(view, all)?);
        let texts = Vec::from_iter(
            pieces.iter().filter_map(|it| if let Piece::Text(text) = it { Some(&text[..]) } else { None }),
        );
        let content =
            if texts.is_empty() { pieces.first().cloned() } else { Some(Piece::Text(texts.concat().into())) };
        // With no credit, only this says which file it was.
        let after = Vec::from_iter(credits.is_empty().then_some(view.file.0));
        let terms = Terms { after, credits, passes: terms.passes.clone(), ..Terms::default() };
        self.created.push(Edit::Create { entry: entry.clone(), content, terms });
        let settles = file.settled_work();
        self.changed.remove(&view.file);
        self.settle_work(view.file, settles);
        self.delete(view)
    }

    /// Signs the draft as one work, or as several if it is too large for that. With no edit, it only opens the branch.
    ///
    /// `views` gives each file that it changes as its author read it, and the cut of that read. `seen` is the cut for the rest.
    pub fn seal_work<'a>(
        mut self,
        onto: &Onto,
        views: impl Fn(FileId) -> Option<(&'a FileView, &'a Cut)>,
        seen: &Cut,
        signer: &Signer,
        about: &About,
    ) -> Result<Sealed> {
        let (about, mut tails) = (self.naming_ousted(std::borrow::Cow::Borrowed(about)), Vec::new());
        for edit in &mut self.created {
            let tail = cut_tail(edit);
            // One of its lines is too long for any work.
            if let (None, Edit::Create { content: Some(piece), terms, .. }) = (&tail, edit)
                && let (Piece::Text(text), []) = (&*piece, &terms.credits[..])
            {
                *piece = blob_of(&mut self.unchunked, text.clone())?;
            }
            tails.push(tail.unwrap_or_default());
        }
        let chunks = self.cut_chunks(signer)?;
        let mut stages = Vec::from_iter((!chunks.is_empty()).then_some(chunks));
        let mut files = Vec::new();
        for (id, file) in self.changed.into_iter().filter(|(_, file)| !file.edits.is_empty()) {
            let (view, cut) = views(id).unzip();
            files.push(file.anchored(id, view, cut.unwrap_or(seen))?);
            self.receipts.extend(file.receipts.into_iter().filter(|it| it.1.position.number > 0));
        }
        for mut edit in self.created {
            edit.terms_mut().manner = Manner::Plain;
            files.push(vec![(edit, Anchor { seen: seen.clone(), ..Anchor::default() })]);
        }
        let works = packed(files)?;
        let count = works.len() + tails.iter().map(Vec::len).sum::<usize>();
        let unseen = Some(onto.first_unseen).filter(|&it| it < onto.number);
        let nonce = about.nonce.as_ref().map(|it| series_nonce(count, it, unseen));
        let about = &About { nonce, ..about.into_owned() };
        let (mut after, mut op, mut number) = (about.after.clone(), OpId::default(), onto.number);
        let mut sign = |edits: Anchored| {
            let (edits, anchors) = edits.into_iter().unzip();
            let act = Act::Work(Work { tag: onto.tag, edits, anchors });
            let body = Body::Branch(branch::Branch { name: onto.name.clone(), number, act }.into());
            let work = signer.sign_with(body, about, &after, &self.receipts)?;
            (op, number) = (work.signed.id, number.saturating_add(1));
            after.push(Ack { op, receipt: Default::default() });
            stages.push(vec![work]);
            Result::<_>::Ok(op)
        };
        let mut created = Vec::new();
        for edits in works {
            let own = (0..).zip(&edits).filter(|(_, it)| matches!(it.0, Edit::Create { .. }));
            let (own, op) = (Vec::from_iter(own.map(|(index, it)| (index, last_line(&it.0)))), sign(edits)?);
            created.extend(own.into_iter().map(|(index, last)| (EditId { op, index }, last)));
        }
        for ((file, mut last), tail) in created.into_iter().zip(tails) {
            let mut before = file;
            for Replacement { pieces: lines, credits, .. } in tail {
                let row = Row { above: Some((last.0.unwrap_or(before), last.1)), ..Row::default() };
                let terms = Terms { after: vec![before], credits, ..Terms::default() };
                let (hunks, (settles, keeps)) =
                    (vec![Hunk { spends: Vec::new(), lines }], Default::default());
                let edit = Edit::Content { file, hunks, settles, keeps, terms };
                last = last_line(&edit);
                let anchor = Anchor { rows: vec![row], seen: seen.clone(), ..Anchor::default() };
                before = EditId { op: sign(vec![(edit, anchor)])?, index: 0 };
            }
        }
        Ok(Sealed { op, stages })
    }
}

fn revokes(edit: &Edit) -> bool {
    matches!(edit, Edit::Name { change: None, keeps, .. } if keeps.is_empty())
}

type Anchored = Vec<(Edit, Anchor)>;

fn size_of(edit: &Edit, anchor: Option<&Anchor>) -> Size {
    let mut size = Size::of(edit, &|_| 0);
    size.bytes += 40 * (1 + edit.terms().after.len()) + anchor.map_or(0, ogv_core::codec::size);
    size
}

/// Leaves a new file as many lines as one work can hold, and gives the others, in runs that later works append.
fn cut_tail(edit: &mut Edit) -> Option<Vec<Replacement>> {
    let fits = |edit: &Edit| size_of(edit, None).fits(0);
    if fits(edit) {
        return Some(Vec::new());
    }
    let Edit::Create { entry, content: Some(piece @ Piece::Text(text)), terms } = &*edit else { return None };
    let (all, half) = (piece.line_count(), piece.line_count() / 2);
    let at = memchr::memchr_iter(b'\n', text).nth(half.checked_sub(1)? as usize)? + 1;
    let [mut head, mut rest] =
        [(text.slice(..at), 0..half), (text.slice(at..), half..all)].map(|(text, lines)| {
            let terms = Terms { credits: credits_within(edit, lines), ..terms.clone() };
            Edit::Create { entry: entry.clone(), content: Some(Piece::Text(text)), terms }
        });
    let (first, last) = (cut_tail(&mut head)?, cut_tail(&mut rest)?);
    let middle = Replacement {
        at: 0..0,
        pieces: rest.pieces().cloned().collect(),
        credits: rest.terms().credits.clone(),
    };
    *edit = head;
    Some(first.into_iter().chain([middle]).chain(last).collect())
}

/// The origin of the last line that an edit writes. It has no writer if that is the edit itself.
fn last_line(edit: &Edit) -> (Option<EditId>, u32) {
    let last = edit.pieces().map(Piece::line_count).sum::<u32>().saturating_sub(1);
    credits_within(edit, last..last + 1)
        .first()
        .map_or((None, last), |it| (Some(it.lines.edit), it.lines.start))
}

/// The edits of each work. Those of one file stay together.
fn packed(files: Vec<Anchored>) -> Result<Vec<Anchored>> {
    let (mut works, mut last, mut size) = (Vec::new(), Anchored::new(), Size::default());
    for edits in files {
        let own =
            edits.iter().map(|(edit, anchor)| size_of(edit, Some(anchor))).fold(Size::default(), Size::plus);
        if !own.fits(0) {
            fail!(TooLarge, "a change to one file is too large to land on a branch at once"; "make it in several steps");
        }
        if !size.plus(own).fits(0) || last.len() + edits.len() > limits::EDITS / 2 {
            works.push(std::mem::take(&mut last));
            size = Size::default();
        }
        size = size.plus(own);
        last.extend(edits);
    }
    works.push(last);
    Ok(works)
}

impl FileDraft {
    fn rename(&self) -> Option<(&Rename, &Terms)> {
        self.edits.iter().find_map(|edit| match edit {
            Edit::Name { change: Some(rename), terms, .. } => Some((rename, terms)),
            _ => None,
        })
    }

    fn is_idle(&self) -> bool {
        self.rename().is_none() && self.edits.iter().all(|edit| edit.hunks().is_empty())
    }

    /// Whether the view has the name that it changes, and just the lines that it deletes or restores.
    fn has_seen(&self, view: &FileView) -> bool {
        self.rename().is_none_or(|(Rename { spends, entry, seen, .. }, _)| {
            let was_seen = |run: &Span<_>| seen.binary_search(&view.source(run.edit).edit).is_ok();
            *spends == view.source(view.named_by).edit
                && (entry.is_some() && view.entry.is_some() || require_whole(view).is_ok())
                && (entry.is_some() || view.gaps.iter().all(was_seen))
        })
    }

    /// All its hunks in order, by the numbers of their lines, unless the view lacks one's gaps or neighbours.
    pub(crate) fn replacements(&self, view: &FileView) -> Option<Vec<Replacement>> {
        let (read, mut all) = (window(view), Vec::new());
        for edit in self.edits.iter().filter(|edit| !edit.hunks().is_empty()) {
            let mut first = 0;
            for (hunk, at) in edit.hunks().iter().zip(places(view, edit.hunks())?) {
                let at = read.start + at.start as u32..read.start + at.end as u32;
                if at.start.saturating_sub(1) < read.start || (at.end + 1).min(view.total_lines) > read.end {
                    return None;
                }
                let lines = first..first + hunk.lines.iter().map(Piece::line_count).sum::<u32>();
                first = lines.end;
                all.push(Replacement {
                    at,
                    pieces: hunk.lines.clone(),
                    credits: credits_within(edit, lines),
                });
            }
        }
        all.sort_by_key(|it| it.at.start);
        Some(all)
    }

    /// A drop that keeps something is of a quiet copy, which is main's affair.
    fn settled_work(&self) -> Vec<EditId> {
        let drops = self.edits.iter().filter(|edit| edit.keeps().is_empty() && !revokes(edit));
        Vec::from_iter(BTreeSet::from_iter(drops.flat_map(Edit::settles).copied()))
    }

    /// At most one edit of the lines and one of the name, in the order in which they fit.
    fn anchored(&self, FileId(file): FileId, view: Option<&FileView>, seen: &Cut) -> Result<Anchored> {
        let mut settles = self.settled_work();
        let anchor = Anchor { seen: seen.clone(), ..Anchor::default() };
        if self.is_idle() {
            let (hunks, keeps, terms) = Default::default();
            let mut edits = Vec::from_iter(self.edits.iter().filter(|edit| revokes(edit)).cloned());
            if edits.is_empty() || !settles.is_empty() {
                edits.push(Edit::Content { file, hunks, settles, keeps, terms });
            }
            return Ok(edits.into_iter().map(|edit| (edit, anchor.clone())).collect());
        }
        let view = view.filter(|view| self.has_seen(view));
        let Some((view, replacements)) = view.and_then(|view| Some((view, self.replacements(view)?))) else {
            fail!(Invalid, "a file has changed since the draft was made of it"; "read it whole, and make the change again");
        };
        // They lead to each of its author's edits that `seen` lacks.
        let after = BTreeSet::from([view.deepest_content, view.deepest_name].map(|it| view.source(it).edit));
        let (terms, mut edits) = (Terms { after: Vec::from_iter(after), ..Terms::default() }, Vec::new());
        if !replacements.is_empty() {
            let is_entry =
                settles.is_empty() && self.edits.iter().all(|it| it.hunks().is_empty() || it.is_entry());
            let mut written = written_out(view, replacements)?;
            let mut rows = rows_of(view, &written);
            let is_clear = require_whole(view).is_err() || Sheet::of(view).places(&rows, false).is_some();
            if !is_clear {
                written = vec![as_one(view, written)];
                rows = rows_of(view, &written);
            }
            if !is_entry && require_whole(view).is_ok() {
                rows.extend(marks_of(view, &written));
            }
            let (mut hunks, credits) = hunks_of(written);
            hunks.resize(rows.len(), Hunk { spends: Vec::new(), lines: Vec::new() });
            let manner = if is_entry && is_clear { Manner::Entry } else { Manner::Plain };
            let (terms, settles) = (Terms { manner, credits, ..terms.clone() }, std::mem::take(&mut settles));
            let edit = Edit::Content { file, hunks, settles, keeps: Vec::new(), terms };
            edits.push((edit, Anchor { rows, ..anchor.clone() }));
        }
        if let Some((Rename { entry, .. }, Terms { passes, after, .. })) = self.rename() {
            let pins_lines = entry.is_none() || view.entry.is_none();
            let holds = pins_lines.then(|| hash_of_origins(line_ids(view, &view.lines)));
            let change =
                Rename { spends: file, entry: entry.clone(), seen: Vec::new(), seen_short: Vec::new() };
            let mut terms = Terms { passes: passes.clone(), ..terms };
            // The files that an eviction spares.
            let is_other = |id: &&EditId| entry.is_none() && view.sources.iter().all(|it| it.edit != **id);
            terms.after.extend(after.iter().filter(is_other));
            let edit = Edit::Name { file, change: Some(change), settles, keeps: Vec::new(), terms };
            let place = if view.entry.is_none() { 0 } else { edits.len() };
            edits.insert(place, (edit, Anchor { was: view.entry.clone(), holds, ..anchor }));
        }
        Ok(edits)
    }
}

/// The credits of some of an edit's lines, counted from the first of those.
fn credits_within(edit: &Edit, lines: Range<u32>) -> Vec<Credit> {
    let all = &edit.terms().credits;
    let from = &all[all.partition_point(|it| it.first + it.lines.count <= lines.start)..];
    let part = |credit: &Credit| {
        let (from, to) = (credit.first.max(lines.start), (credit.first + credit.lines.count).min(lines.end));
        let span =
            Span { start: credit.lines.start + (from - credit.first), count: to - from, ..credit.lines };
        Credit { first: from - lines.start, lines: span, ..credit.clone() }
    };
    from.iter().take_while(|it| it.first < lines.end && !lines.is_empty()).map(part).collect()
}

impl Replacement {
    /// `count` is how many lines it has so far.
    fn append(&mut self, count: &mut u32, next: Replacement) {
        self.credits.extend(next.credits.into_iter().map(|it| Credit { first: it.first + *count, ..it }));
        *count += next.pieces.iter().map(Piece::line_count).sum::<u32>();
        self.pieces.extend(next.pieces);
    }

    fn credited<'a>(view: &FileView, lines: impl Iterator<Item = Line<'a>>) -> Self {
        replacement(view, &mut FileDraft::default(), 0..0, &Vec::from_iter(lines.map(Line::carried)))
    }
}

/// Puts the text and a credit in place of each copy.
fn written_out(view: &FileView, mut all: Vec<Replacement>) -> Result<Vec<Replacement>> {
    let copies = |it: &Replacement| it.pieces.iter().any(|piece| matches!(piece, Piece::Copy(_)));
    if !all.iter().any(copies) {
        return Ok(all);
    }
    let lines = each_line(view, &view.lines);
    let by_copy =
        FxHashMap::from_iter(lines.filter_map(|it| Some(((view.source(it.copy?.0).edit, it.copy?.1), it))));
    for each in all.iter_mut().filter(|it| copies(it)) {
        let mut count = 0;
        for piece in std::mem::take(&mut each.pieces) {
            let Piece::Copy(span) = piece else {
                each.append(&mut count, Replacement::new(0..0, vec![piece]));
                continue;
            };
            let lines: Option<Vec<_>> = (span.start..span.start + span.count)
                .map(|it| by_copy.get(&(span.edit, it)).cloned())
                .collect();
            let lines = lines.ok_or_else(
                || error!(Invalid, "a change on a branch cannot copy lines that its file lacks"; "give their text"),
            )?;
            each.append(&mut count, Replacement::credited(view, lines.into_iter()));
        }
        each.credits.sort_by_key(|it| it.first);
    }
    Ok(all)
}

/// One hunk for the whole file. Where main has doubled some lines, no shorter row may tell the copies apart.
fn as_one(view: &FileView, all: Vec<Replacement>) -> Replacement {
    let (lines, end) = (lines_of(view, &view.lines), view.total_lines);
    let (mut whole, mut count, mut done) = (Replacement::new(0..end, Vec::new()), 0, 0);
    for next in all.into_iter().chain([Replacement::new(end..end, Vec::new())]) {
        let kept = &lines[std::mem::replace(&mut done, next.at.end as usize)..next.at.start as usize];
        whole.append(&mut count, Replacement::credited(view, kept.iter().cloned()));
        whole.append(&mut count, next);
    }
    whole
}

fn hunks_of(all: Vec<Replacement>) -> (Vec<Hunk>, Vec<Credit>) {
    let (mut whole, mut count) = (Replacement::new(0..0, Vec::new()), 0);
    let hunk = |next| {
        whole.append(&mut count, next);
        Hunk { spends: Vec::new(), lines: std::mem::take(&mut whole.pieces) }
    };
    (all.into_iter().map(hunk).collect(), whole.credits)
}

fn rows_of(view: &FileView, all: &[Replacement]) -> Vec<Row> {
    let runs = &view.lines.origins;
    let ends = runs.iter().scan(view.first_line, |end, run| {
        *end += run.count;
        Some(*end)
    });
    let ends = Vec::from_iter(ends);
    let origins = |at: Range<u32>| {
        let from = ends.partition_point(|end| *end <= at.start);
        runs[from..].iter().zip(&ends[from..]).map_while(move |(run, end)| {
            let (first, last) = (at.start.max(end - run.count), at.end.min(*end));
            let (edit, start) = (view.source(run.edit).edit, run.start + (first - (end - run.count)));
            (first < last).then(|| Span { edit, start, count: last - first })
        })
    };
    let line = |number: u32| origins(number..number + 1).next().map(|it| (it.edit, it.start));
    let row = |Replacement { at, .. }: &Replacement| Row {
        above: at.start.checked_sub(1).and_then(line),
        removes: origins(at.clone()).collect(),
        below: line(at.end),
    };
    all.iter().map(row).collect()
}
