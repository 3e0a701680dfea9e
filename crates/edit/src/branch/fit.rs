//! Laying the edits of one file: each that fits is applied, and the others are stuck.

use ogv_core::branch::hash_of_origins;
use ogv_core::{Edit, EditId, Entry, FileView, Mode, Note, NoteSet, Piece, RepoPath, SourceIx};

use super::base::path_of;
use super::sheet::Sheet;
use super::{Base, Branch, WorkEdit};
use crate::predict::created;

/// A file as a branch has it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaidFile {
    /// The whole file without its stuck edits, and with none of main's conflicts. `None` if nothing has created it.
    pub view: Option<FileView>,
    /// The edits that do not fit, in order.
    pub stuck: Vec<EditId>,
    /// Its new path clashes with another file's.
    pub is_pathless: bool,
    /// Its lines are changed by more than entries of a list.
    pub(super) is_rewritten: bool,
    /// The path that the branch gives it, if a move of main's takes it elsewhere.
    pub(super) led_from: Option<RepoPath>,
}

impl LaidFile {
    /// Whether it has no conflict.
    pub fn is_clean(&self) -> bool {
        self.stuck.is_empty() && !self.is_pathless
    }
}

/// The moves of directories that files on a branch may have to follow: main's, and its own.
pub(super) struct Moves<'a> {
    pub branch: &'a Branch,
    pub base: &'a Base,
    pub notes: NoteSet,
}

impl Moves<'_> {
    /// The path that a file was given, and each that a move has taken it to since. The branch's own moves count only
    /// `until` that edit, whose author has seen no later one.
    pub fn route(&self, view: &FileView, naming: Option<WorkEdit>, until: Option<WorkEdit>) -> Vec<RepoPath> {
        let mut route = Vec::from_iter(path_of(view).cloned());
        if self.notes.is_empty() || !view.in_tree {
            return route;
        }
        let is_where_main_has_it = self.base.file(view.file).and_then(path_of) == route.first();
        let is_missed = |note: &&Note| {
            let is_mains = self.base.notes.contains(note);
            let passes = |by: WorkEdit| {
                let drafts = self.branch.made().iter().filter(|it| *it.1 == note.file).map(|it| it.0);
                !is_mains && by.work.op.stamp == note.stamp
                    || drafts.chain([&note.file]).any(|it| by.edit.terms().passes.contains(&it.0.short_id()))
            };
            !(is_mains && is_where_main_has_it || naming.is_some_and(passes))
        };
        let counts = |note: &&Note| {
            let own = self.branch.edits(note.file).next().filter(|_| !self.base.notes.contains(note));
            own.zip(until).is_none_or(|(own, until)| own.order() < until.order())
        };
        let mut next = self.notes.above(&route[0]).filter(counts).filter(is_missed).min();
        // The branch's own move comes after all of main's, whatever its stamp.
        let is_own = |note: &Note| {
            !self.base.notes.contains(note)
                && self.branch.edits(note.file).any(|it| it.work.op.series().is_some())
        };
        let mut taken = Vec::new();
        while let Some(note) = next {
            let path = route[route.len() - 1].moved(&note.from, &note.to);
            taken.push(note);
            let is_later = |it: &&Note| it.stamp > note.stamp || self.base.notes.contains(note) && is_own(it);
            next = self
                .notes
                .above(&path)
                .filter(counts)
                .filter(is_later)
                .filter(|it| !taken.contains(it))
                .min();
            route.push(path);
        }
        route
    }

    /// Also gives the last of the edits that has named the file. Its path is the one that it was given.
    pub fn lay_file<'e>(
        &self,
        base: Option<&FileView>,
        edits: &[WorkEdit<'e>],
    ) -> (LaidFile, Option<WorkEdit<'e>>) {
        // A file whose creation is held has no lines to build on.
        let mut file = base.filter(|view| !view.gaps.is_empty()).map(|view| Fitting::new(view.clone()));
        let (mut stuck, outvoted) = (Vec::new(), self.branch.outvoted(edits));
        for together in edits.chunk_by(|a, b| a.id.op == b.id.op) {
            // A link holds a path and other files do not, so neither half of such a change is right alone.
            let before = together.iter().any(retypes).then(|| (file.clone(), stuck.len()));
            for &each in together {
                let fits = !self.branch.comes_too_late(each.edit)
                    && !self.branch.is_barred(each.id.op)
                    && !self.branch.is_overruled(each)
                    && !outvoted.contains_key(&each.id)
                    && self.apply(&mut file, each);
                stuck.extend((!fits).then_some(each.id));
            }
            if let Some((earlier, count)) = before.filter(|(_, count)| *count < stuck.len()) {
                file = earlier;
                stuck.splice(count.., together.iter().map(|it| it.id));
            }
        }
        let Some(Fitting { mut view, sheet, naming, is_rewritten }) = file else {
            return (LaidFile { stuck, ..LaidFile::default() }, None);
        };
        sheet.finish(&mut view);
        view.open_conflicts = u32::from(!stuck.is_empty());
        (LaidFile { view: Some(view), stuck, is_rewritten, ..LaidFile::default() }, naming)
    }

    fn apply<'e>(&self, file: &mut Option<Fitting<'e>>, each: WorkEdit<'e>) -> bool {
        match each.edit {
            Edit::Create { .. } => {
                *file = Fitting::create(each);
                file.is_some()
            }
            Edit::Name { change: Some(_), .. } => file.as_mut().is_some_and(|file| file.name(each, self)),
            Edit::Content { hunks, .. } if !hunks.is_empty() => {
                file.as_mut().is_some_and(|it| it.write(each))
            }
            Edit::Name { .. } | Edit::Content { .. } => true,
        }
    }
}

impl WorkEdit<'_> {
    /// Just the lines that it writes, as a file.
    pub(super) fn as_file(self) -> Option<FileView> {
        let entry = Entry { path: RepoPath::default(), mode: Mode::File };
        let file = Fitting::of_lines(self, entry, &Vec::from_iter(self.edit.pieces().cloned()));
        file.map(|Fitting { mut view, sheet, .. }| {
            sheet.finish(&mut view);
            view
        })
    }
}

fn retypes(each: &WorkEdit) -> bool {
    let is_link = |entry: &Entry| entry.mode == Mode::Symlink;
    each.anchor.was.as_ref().zip(each.edit.entry()).is_some_and(|(old, new)| is_link(old) != is_link(new))
}

#[derive(Clone)]
struct Fitting<'e> {
    /// Its lines and gaps are out of date: the sheet has them.
    view: FileView,
    sheet: Sheet,
    naming: Option<WorkEdit<'e>>,
    is_rewritten: bool,
}

impl<'e> Fitting<'e> {
    fn new(view: FileView) -> Self {
        let (quiet_copies, conflicts, fates, trace) = Default::default();
        let in_tree = view.in_tree && !view.last_entry.is_note();
        let view = FileView { in_tree, quiet_copies, conflicts, fates, trace, ..view };
        Self { sheet: Sheet::of(&view), view, naming: None, is_rewritten: false }
    }

    fn create(each: WorkEdit<'e>) -> Option<Self> {
        let Edit::Create { entry, content, .. } = each.edit else { return None };
        Self::of_lines(each, entry.clone(), content.as_slice())
    }

    fn of_lines(each: WorkEdit<'e>, entry: Entry, pieces: &[Piece]) -> Option<Self> {
        let empty = Edit::Create { entry, content: None, terms: Default::default() };
        let view = FileView { sources: vec![each.source()], ..created(each.id, &empty)? };
        let mut file = Self { naming: Some(each), ..Self::new(view) };
        file.sheet.write(&mut file.view, 0, each.edit, vec![(0..0, pieces)]).then_some(file)
    }

    fn add_source(&mut self, each: WorkEdit) -> SourceIx {
        self.view.sources.push(each.source());
        self.view.sources.len() as SourceIx - 1
    }

    fn write(&mut self, each: WorkEdit) -> bool {
        let is_entry = each.edit.is_entry();
        if !self.view.in_tree
            || is_entry && (self.view.last_entry.mode == Mode::Symlink || self.sheet.is_opaque())
        {
            return false;
        }
        // A pick may have brought it to main already. If it were passed over, no diff would show that it can come back.
        if is_entry && each.work.op.series().is_some() && self.sheet.lines_by(each.id) > 0 {
            return false;
        }
        let (rows, marks) = each.anchor.rows_and_marks(each.edit);
        let Some(places) = self.sheet.places(rows, is_entry) else { return false };
        if !self.sheet.has_marks(&self.view, marks) {
            return false;
        }
        let hunks = places.into_iter().zip(each.edit.hunks().iter().map(|hunk| &hunk.lines[..])).collect();
        let (carried, own) = (self.view.carried.len(), self.add_source(each));
        if !self.sheet.write(&mut self.view, own, each.edit, hunks) {
            self.view.sources.truncate(own as usize);
            self.view.carried.truncate(carried);
            return false;
        }
        self.view.deepest_content = own;
        self.is_rewritten |= !is_entry;
        true
    }

    fn name(&mut self, each: WorkEdit<'e>, moves: &Moves) -> bool {
        let (view, entry) = (&self.view, each.edit.entry());
        let is_as_it_was = match (&view.entry, &each.anchor.was) {
            (Some(now), Some(was)) if !now.is_note() => {
                view.in_tree
                    && now.mode == was.mode
                    && moves.route(view, self.naming, Some(each)).contains(&was.path)
            }
            (now, was) => now == was,
        };
        if !is_as_it_was
            || entry.is_some_and(|entry| entry.is_note() != view.last_entry.is_note())
            || each.anchor.holds.is_some_and(|lines| lines != hash_of_origins(self.sheet.origins(view)))
        {
            return false;
        }
        let own = self.add_source(each);
        let view = &mut self.view;
        (view.named_by, view.deepest_name, view.entry) = (own, own, entry.cloned());
        view.in_tree = entry.is_some_and(|entry| !entry.is_note());
        entry.inspect(|entry| view.last_entry.clone_from(entry));
        self.naming = Some(each);
        true
    }
}
