//! Puts what was read of a conflict into its report.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    ConflictId, ConflictKind, Entry, FileView, Hash, Lines, Mode, OpId, Proposal, Signed, Source,
};
use ogv_core::{SourceIx, Span, TrackKind};
use ogv_edit::{Implied, LineStarts, chosen_by, held_name, is_binary, is_taken_back, only_adds, shown_text};

use crate::deciding::decide::sides_to_merge;
use crate::deciding::reading::Reading;
use crate::report::{CONTEXT, Conflict, Contender, Credit, Proposes, Side, Suggested};
use crate::{Authors, Seen};

/// The names that a held change's words list.
const NAMED: usize = 8;
/// Thousands of contenders may share one stretch, in which thousands have written since. The first side there says
/// all of that, and the others of a file repeat so much between them.
const REPEATED_BYTES: usize = 16 << 20;
const REPEATED_CREDITS: usize = 20_000;

pub(crate) struct Reporter<'a> {
    pub id: ConflictId,
    /// Each has the conflict. The first is its own file.
    pub files: Vec<&'a FileView>,
    /// How many files it has in all.
    pub count: usize,

    pub authors: &'a Authors,
    /// Needed to name what stands in a held edit's way without being its rival.
    pub reading: Option<&'a Reading>,
    /// The contenders'. With none, the report is an outline.
    pub operations: Option<&'a BTreeMap<OpId, Signed>>,
}

/// A whole file, with the places of its lines.
struct Page<'a> {
    view: &'a FileView,
    starts: LineStarts<'a>,
    /// The line after each run of origins.
    run_ends: Vec<u32>,
    /// Likewise for the runs of gaps.
    gap_ends: Vec<u32>,
    told: RefCell<Told<'a>>,
}

/// What the sides so far have said of the stretches that they are in.
#[derive(Default)]
struct Told<'a> {
    writers: BTreeMap<(u32, u32), BTreeMap<OpId, &'a Source>>,
    /// How much has been said again.
    bytes: usize,
    credits: usize,
}

impl Reporter<'_> {
    pub fn report(&self, seen: Seen) -> Conflict {
        let (first, case) = (self.files[0], self.reading.map(Reading::case));
        let (mut in_tree, mut held, mut paths) = (Vec::new(), Vec::new(), Vec::new());
        let (mut kind, mut waiting, mut is_all_added) = (ConflictKind::HeldChange, 0, true);
        let (mut cause, mut parts) = (None, Vec::new());
        for (&view, conflict) in self.files.iter().filter_map(|view| Some((view, view.conflict(self.id)?))) {
            let implied = case.map(|case| case.implied(view)).unwrap_or_default();
            let page = self
                .operations
                .filter(|_| !view.lines.origins.is_empty() || view.total_lines == 0)
                .map(|_| Page::of(view));
            let contending =
                BTreeSet::from_iter(conflict.contenders.iter().map(|each| view.source(each.source).edit.op));
            let is_part = |each: &ogv_core::Contender| self.is_of_the_change(view, each);
            let remade =
                conflict.contenders.iter().filter(|each| each.claimed).flat_map(|each| &each.settles);
            let remade = BTreeSet::from_iter(remade.map(|(subject, _)| *subject));
            let under =
                conflict.contenders.iter().filter(|each| is_part(each)).flat_map(|each| &each.builds_on);
            let under = BTreeSet::from_iter(under);
            let built_on = BTreeSet::from_iter(conflict.contenders.iter().flat_map(|each| &each.builds_on));
            let rival = conflict.contenders.first().filter(|first| first.in_tree);
            for each in
                conflict.contenders.iter().filter(|each| each.in_tree || !remade.contains(&each.source))
            {
                let list = match (each.in_tree, is_part(each)) {
                    (true, _) => &mut in_tree,
                    // The sides of the last part of a large edit have all of its lines.
                    (_, true) if each.track == TrackKind::Content && under.contains(&each.source) => continue,
                    (_, true) => &mut parts,
                    (_, false) => &mut held,
                };
                let mut made = self.contender(view, page.as_ref(), conflict.kind, each, &contending);
                made.sides.iter_mut().for_each(|side| side.is_built_on = built_on.contains(&each.source));
                list.push(made);
            }
            in_tree.extend(implied.iter().map(|&it| self.implied(it)));
            if case.map_or(rival.is_some(), |case| case.is_contested(view)) {
                paths.push(path_of(view, self.id));
                let mut adding = conflict
                    .contenders
                    .iter()
                    .filter(|each| !each.in_tree && each.proposal != Proposal::Drop);
                is_all_added &= implied.is_empty()
                    && adding.clone().count() > 0
                    && adding.all(|each| only_adds(view, each));
                cause = Some(match implied.first() {
                    Some(Implied::Holder(_)) => ConflictKind::PathTaken,
                    Some(_) if rival.is_none() => ConflictKind::DeletedAndEdited,
                    _ => ConflictKind::Contended(rival.map_or(TrackKind::Content, |it| it.track)),
                });
            }
            (kind, waiting) = (conflict.kind, conflict.waiting);
        }
        let change = first.conflict(self.id).and_then(|conflict| conflict.change.as_ref());
        if let Some(change) = change {
            held = as_one(parts, change.age.first).into_iter().chain(by_operation(held)).collect();
            waiting = 1;
            in_tree = by_operation(in_tree);
        }
        // What is held in one file is called by what it met there.
        let is_plain =
            matches!(kind, ConflictKind::Contended(_)) || kind == ConflictKind::HeldChange && self.count == 1;
        let kind = cause.filter(|_| is_plain).unwrap_or(kind);
        let is_all_added = is_all_added && !paths.is_empty() && !matches!(kind, ConflictKind::Equal(_));
        let path = path_of(first, self.id);
        Conflict {
            id: self.id,
            kind,
            file: first.file,
            paths: if paths.is_empty() { vec![path.clone()] } else { paths },
            path,
            files: if change.is_some() { self.count as u32 } else { 1 },
            total: in_tree.len() as u32 + waiting.max(held.len() as u32),
            contenders: in_tree.into_iter().chain(held).collect(),
            has_sides: self.operations.is_some(),
            text: self.operations.and(self.reading).and_then(|reading| text_of(&reading.tree().lines)),
            suggested: if is_all_added { Suggested::All } else { Suggested::Keep },
            seen,
        }
    }

    /// Whether a held edit is one of the conflict's held change, and not somebody's that is built on that.
    fn is_of_the_change(&self, view: &FileView, edit: &ogv_core::Contender) -> bool {
        let Some(change) = view.conflict(self.id).and_then(|it| it.change.as_ref()) else { return false };
        let source = view.source(edit.source);
        let is_listed = self.reading.is_some_and(|it| it.operations.contains_key(&source.edit.op));
        // Parts are signed with their claim. An outline does not have the operations that say which they are.
        let is_a_part = edit.claimed && source.stamp == change.age.stamp;
        let is_named = source.edit.op == change.age.first || change.attempts.contains(&source.edit.op);
        // Nothing else waits there unless it needs a held edit.
        is_listed
            || is_named
            || is_a_part
            || edit.builds_on.is_empty() && (edit.claimed || edit.keeps.is_empty())
    }

    fn plain(&self, source: &Source, in_tree: bool, proposal: &Proposal) -> Contender {
        let operation = self.operations.and_then(|all| all.get(&source.edit.op)).map(|signed| &signed.op);
        let (proposes, entry, does) = match proposal {
            Proposal::Hunks(sides) => (Proposes::Lines, None, sides.is_empty().then(|| "changed".into())),
            Proposal::Name(Some(note)) if note.is_note() => {
                (Proposes::Name, None, Some(format!("moved the directory {}", note.path)))
            }
            Proposal::Name(Some(entry)) => (Proposes::Name, Some(entry.clone()), Some(naming(entry))),
            Proposal::Name(None) => (Proposes::Delete, None, Some("deleted".into())),
            Proposal::Drop => (Proposes::Drop, None, None),
            Proposal::Malformed => {
                (Proposes::Malformed, None, Some("malformed, so it can only be dropped".into()))
            }
            Proposal::Omitted => {
                (Proposes::Omitted, None, Some("too large to show beside the others".into()))
            }
        };
        Contender {
            edit: source.edit,
            credit: Credit::of(source, self.authors),
            in_tree,
            message: operation.map(|op| op.message.clone()),
            labels: operation.map(|op| op.labels.clone()).unwrap_or_default(),
            proposes,
            entry,
            settles: Vec::new(),
            does,
            sides: Vec::new(),
        }
    }

    fn contender(
        &self,
        view: &FileView,
        page: Option<&Page>,
        kind: ConflictKind,
        each: &ogv_core::Contender,
        contending: &BTreeSet<OpId>,
    ) -> Contender {
        let source = view.source(each.source);
        let mut made = self.plain(source, each.in_tree, &each.proposal);
        made.settles = each.settles.iter().map(|(subject, _)| view.source(*subject).edit.op).collect();
        if made.proposes == Proposes::Drop && !made.settles.is_empty() {
            made.does = Some(format!(
                "a decision to drop {}",
                Vec::from_iter(made.settles.iter().map(OpId::short)).join(", ")
            ));
        }
        // A change's edits are told together, so each says which file it means.
        if let (Proposal::Name(new), Some(old), Some(does)) = (&each.proposal, &view.entry, &mut made.does)
            && !each.in_tree
            && view.conflict(self.id).is_some_and(|it| it.change.is_some())
        {
            match new {
                None => *does += &format!(" {}", old.path),
                Some(new) if new.path != old.path => *does += &format!(", which was {}", old.path),
                Some(_) => {}
            }
        }
        // Keeping a drop keeps what it chose, which may be no contender here, or may have been settled.
        let is_listed = |it: &ogv_core::Contender| {
            view.conflict(self.id)
                .is_some_and(|own| own.contenders.iter().any(|each| each.source == it.source))
        };
        let chosen = chosen_by(view, each).filter(|it| match it.proposal {
            Proposal::Name(_) => !each.settles.is_empty(),
            Proposal::Hunks(_) | Proposal::Omitted => !it.in_tree && !is_listed(it),
            _ => false,
        });
        let chosen = chosen.filter(|_| kind.track().is_some());
        if let (Some(chosen), Some(does)) = (chosen, &mut made.does) {
            *does += &format!(", and to keep {}", view.source(chosen.source).edit.op.short());
            match &chosen.proposal {
                Proposal::Name(Some(entry)) => *does += &format!(", {}", naming(entry)),
                Proposal::Name(None) => *does += ", which deletes the file",
                _ => {}
            }
        }
        if let Some((_, before)) = self
            .reading
            .and_then(|it| it.retyped.get(&view.file).copied())
            .filter(|(op, _)| *op == source.edit.op)
        {
            made.does =
                Some(format!("changes its type from {} to {}", word(before), word(view.last_entry.mode)));
        }
        let (Some(page), Some(reading)) = (page, self.reading) else { return made };
        let (tree, empty) = (reading.tree(), Lines::default());
        made.sides = match &chosen.unwrap_or(each).proposal {
            // The lines of a new file would stand in place of those of the file that has its path.
            Proposal::Hunks(sides) if view.gaps.is_empty() => {
                let now = if view.file == reading.view.file { tree } else { view };
                Vec::from_iter(
                    sides.first().map(|side| whole(path_of(view, self.id), now, &empty, &side.lines)),
                )
            }
            Proposal::Hunks(sides) => {
                sides.iter().map(|side| self.side(page, side, each.in_tree, contending)).collect()
            }
            Proposal::Name(None) if !each.in_tree || kind == ConflictKind::DeletedAndEdited => {
                vec![whole(view.last_entry.path.clone(), view, &view.lines, &empty)]
            }
            Proposal::Name(Some(note)) if note.is_note() => Vec::new(),
            Proposal::Name(Some(entry)) if kind == ConflictKind::PathTaken => {
                let own = if each.in_tree { tree } else { view };
                vec![whole(entry.path.clone(), tree, &empty, &own.lines)]
            }
            Proposal::Name(Some(entry)) if !each.in_tree => {
                Vec::from_iter(self.arrival(reading, view, entry))
            }
            _ => Vec::new(),
        };
        made
    }

    /// A file that a held change would put in place of another, or bring back from a delete, with that change's edits.
    fn arrival(&self, reading: &Reading, view: &FileView, entry: &Entry) -> Option<Side> {
        let conflict = view.conflict(self.id).filter(|it| it.change.is_some() && !view.gaps.is_empty())?;
        let holder = reading.case().implied(view).into_iter().find_map(|it| match it {
            Implied::Holder(holder) => Some(holder),
            _ => None,
        });
        let now = holder.or(view.entry.is_none().then_some(view))?;
        let edited =
            sides_to_merge(&Default::default(), view, conflict).ok().and_then(|mut versions| versions.pop());
        let edited = edited.map(|it| Lines { text: it.theirs, ..Lines::default() });
        Some(whole(entry.path.clone(), now, &Lines::default(), edited.as_ref().unwrap_or(&view.lines)))
    }

    fn implied(&self, implied: Implied) -> Contender {
        let empty = Lines::default();
        let (view, proposal, base, text) = match implied {
            Implied::Delete(view) => (view, Proposal::Name(None), &view.lines, &empty),
            Implied::Edit(view, _) => (view, Proposal::Hunks(Vec::new()), &empty, &view.lines),
            Implied::Holder(view) => (view, Proposal::Name(view.entry.clone()), &empty, &view.lines),
        };
        // A held delete shows the file once, for all who have written in it.
        let is_shown = self.operations.is_some() && !matches!(implied, Implied::Edit(..));
        let sides = Vec::from_iter(is_shown.then(|| whole(view.last_entry.path.clone(), view, base, text)));
        Contender { sides, ..self.plain(implied.source(), true, &proposal) }
    }

    fn side(&self, page: &Page, side: &ogv_core::Side, in_tree: bool, contending: &BTreeSet<OpId>) -> Side {
        let (view, at) = (page.view, &side.at);
        let known = side.base.origins.iter().chain(&side.lines.origins);
        let known = BTreeSet::from_iter(known.map(|run| view.source(run.edit).edit.op));
        let (mut told, place) = (page.told.borrow_mut(), (at.start, at.end));
        let is_repeat = told.writers.contains_key(&place);
        let now = page.text(at.clone());
        told.bytes += if is_repeat { now.len() } else { 0 };
        let (has_room, most) = (
            !is_repeat || told.bytes <= REPEATED_BYTES,
            match is_repeat {
                true => REPEATED_CREDITS.saturating_sub(told.credits).max(1),
                false => usize::MAX,
            },
        );
        let writers = told
            .writers
            .entry(place)
            .or_insert_with(|| page.sources(&view.lines.origins, &page.run_ends, at));
        // A removal leaves no line, but a gap. All those in the stretch of an applied edit have come since.
        let removers = if in_tree {
            page.sources(&view.gaps, &page.gap_ends, &(at.start..at.end + 1))
        } else {
            BTreeMap::new()
        };
        let is_other = |(op, _): &(&OpId, &&Source)| !known.contains(op) && !contending.contains(op);
        let others = BTreeMap::from_iter(writers.iter().chain(&removers).filter(is_other).take(most));
        let rewritten_by =
            Vec::from_iter(others.into_values().map(|source| Credit::of(source, self.authors)));
        told.credits += if is_repeat { rewritten_by.len() } else { 0 };
        let around = |lines| if is_binary(&view.lines.text) { Bytes::new() } else { page.text(lines) };
        // Keeping an applied edit leaves the tree as it is, so it offers no lines that have been taken back.
        let lines = if in_tree && is_taken_back(view, side) { &side.base } else { &side.lines };
        let [base, text] = [&side.base, lines].map(|it| it.blob.is_none().then(|| shown_text(view, it)));
        Side {
            path: view.last_entry.path.clone(),
            start: at.start,
            end: at.end,
            base,
            text,
            now: (view.lines.blob.is_none() && has_room).then_some(now),
            rewritten_by,
            above: around(at.start.saturating_sub(CONTEXT)..at.start),
            below: around(at.end..at.end + CONTEXT),
            opaque: [&side.base, lines].map(opaque),
            is_built_on: false,
        }
    }
}

impl<'a> Page<'a> {
    fn of(view: &'a FileView) -> Self {
        let [run_ends, gap_ends] = [&view.lines.origins, &view.gaps].map(|runs| {
            let mut end = 0;
            Vec::from_iter(runs.iter().map(|run| {
                end += run.count;
                end
            }))
        });
        Self { view, starts: LineStarts::of(&view.lines.text), run_ends, gap_ends, told: RefCell::default() }
    }

    /// The edits of some of its lines or gaps, by operation.
    fn sources(&self, runs: &[Span<SourceIx>], ends: &[u32], at: &Range<u32>) -> BTreeMap<OpId, &'a Source> {
        let first = ends.partition_point(|&end| end <= at.start);
        let runs = runs[first..].iter().zip(&ends[first..]);
        let within = runs.take_while(|(run, end)| !at.is_empty() && **end - run.count < at.end);
        within.map(|(run, _)| self.view.source(run.edit)).map(|source| (source.edit.op, source)).collect()
    }

    fn text(&self, lines: Range<u32>) -> Bytes {
        let offset = |line: u32| self.starts.get(line as usize);
        self.view.lines.text.slice(offset(lines.start)..offset(lines.end))
    }
}

/// A side that is all of a file, in place of all of `now`.
fn whole(path: ogv_core::RepoPath, now: &FileView, base: &Lines, text: &Lines) -> Side {
    let (rewritten_by, above, below) = Default::default();
    let (opaque, end, now) = ([base, text].map(opaque), now.total_lines, text_of(&now.lines));
    Side {
        path,
        start: 0,
        end,
        base: text_of(base),
        text: text_of(text),
        now,
        rewritten_by,
        above,
        below,
        opaque,
        is_built_on: false,
    }
}

/// A new file is called by the path that it would have.
fn path_of(view: &FileView, id: ConflictId) -> ogv_core::RepoPath {
    let wanted = held_name(view, id).filter(|_| view.gaps.is_empty()).and_then(|(_, entry)| entry.as_ref());
    wanted.unwrap_or(&view.last_entry).path.clone()
}

/// All the held edits of a change, as one contender with the change's own id.
fn as_one(mut edits: Vec<Contender>, op: OpId) -> Option<Contender> {
    // An edit that only keeps its file's name says nothing.
    edits.sort_by_key(|edit| edit.proposes == Proposes::Drop && edit.settles.is_empty());
    let words = Vec::from_iter(
        edits.iter().filter(|it| it.proposes != Proposes::Lines).filter_map(|it| it.does.clone()),
    );
    let more = (words.len() > NAMED).then(|| format!("and {} more", words.len() - NAMED));
    let words = Vec::from_iter(words.into_iter().take(NAMED).chain(more)).join("; ");
    let entry = edits.iter().find_map(|edit| edit.entry.clone());
    let mut one = edits.into_iter().reduce(joined)?;
    (one.credit.op, one.entry) = (op, entry);
    Some(Contender { does: if words.is_empty() { one.does.clone() } else { Some(words) }, ..one })
}

/// One contender for each operation, in the order in which they first come.
fn by_operation(edits: Vec<Contender>) -> Vec<Contender> {
    let (mut places, mut merged) = (BTreeMap::new(), Vec::<Option<Contender>>::new());
    for edit in edits {
        let place = *places.entry(edit.edit.op).or_insert(merged.len());
        merged.resize_with(merged.len().max(place + 1), || None);
        merged[place] = merged[place].take().into_iter().chain([edit]).reduce(joined);
    }
    merged.into_iter().flatten().collect()
}

fn joined(mut first: Contender, next: Contender) -> Contender {
    first.sides.extend(next.sides);
    first.settles.extend(next.settles);
    first
}

fn word(mode: Mode) -> &'static str {
    match mode {
        Mode::File => "file",
        Mode::Executable => "executable",
        Mode::Symlink => "symlink",
        Mode::Note => "note",
    }
}

fn naming(entry: &Entry) -> String {
    format!("named {} ({})", entry.path, word(entry.mode))
}

fn text_of(lines: &Lines) -> Option<Bytes> {
    lines.blob.is_none().then(|| lines.text.clone())
}

fn opaque(lines: &Lines) -> Option<(u64, Hash)> {
    match &lines.blob {
        Some(blob) => Some((blob.size, blob.hash)),
        None => is_binary(&lines.text).then(|| (lines.text.len() as u64, Hash::of(&lines.text))),
    }
}
