//! A laid branch as ordinary edits of main, which credit each line to its writer, and the check that some parts are that.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Credit, Edit, EditId, Entry, Error, FileId, FileView, Manner, OpId, Piece, RepoPath, Result, Signed,
    SourceIx, Span, Terms, error, fail,
};

use super::base::{note_of, path_of};
use super::effect::{effects, is_idle};
use super::lay::have_same_lines;
use super::{Base, Laid};
use crate::drafting::hunks::{FileDraft, replacement};
use crate::drafting::split::Size;
use crate::predict::{created_by, items};
use crate::text::diff::diff_distinct;
use crate::text::line::{Line, join, lines_of};
use crate::text::moved_records::{moved_among, spending};
use crate::text::replacement::Replacement;
use crate::{About, Change, Draft, Sealed, Signer, apply_signed};

/// The most makers that an edit names above its insertions if it must be cut up, as each of its parts names them all.
const MAKERS: usize = 30_000;

/// One branch's share of a merge.
#[derive(Clone, Debug)]
pub struct Netted {
    /// Nothing but parts. It has no stage if the branch changes nothing.
    pub sealed: Sealed,
    /// In order.
    pub parts: Vec<OpId>,
    /// Each file that the branch has created, and the one that a part creates for it. Ascending.
    pub made: Vec<(FileId, FileId)>,
}

/// A net change that is not signed yet.
struct Net {
    draft: Draft,
    /// The branch's files that it creates, in order.
    created: Vec<FileId>,
    /// The files whose edit has no room to name the makers above its insertions.
    crowded: BTreeSet<FileId>,
}

impl Laid {
    /// Where a new note leads on main. All notes of a merge have one stamp, so none of them leads on to another.
    /// There is none for a directory that has come back.
    pub(super) fn target_of(&self, note: &FileView) -> Option<RepoPath> {
        let note = note_of(note)?;
        Some(self.notes.end_of(&note)).filter(|end| !end.is_within(&note.from))
    }

    /// Whether a merge creates a file for this one of the branch's own.
    fn is_made(&self, view: &FileView) -> bool {
        path_of(view).is_some() || self.target_of(view).is_some()
    }

    fn require_clean(&self) -> Result<()> {
        match self.conflicts().next().map(|(_, file)| &file.view) {
            None => Ok(()),
            Some(None) => {
                fail!(Invalid, "the branch changes a file that does not exist"; "decide that conflict first")
            }
            Some(Some(view)) => {
                fail!(Invalid, "the branch has a conflict in {:?}", view.last_entry.path; "decide it first")
            }
        }
    }
}

impl Base {
    /// Signs the net change of a branch that was laid over this base, and puts it in.
    pub fn sign_part(&mut self, laid: &Laid, signer: &Signer, about: &About) -> Result<Netted> {
        laid.require_clean()?;
        let Net { draft, created, .. } = self.net(laid)?;
        let sealed = match draft.is_empty() {
            true => Sealed { op: OpId::default(), stages: Vec::new() },
            false => draft.seal_parts(signer, about)?,
        };
        let creates = sealed.edits().filter(|(_, edit)| matches!(edit, Edit::Create { .. }));
        let made = Vec::from_iter(created.into_iter().zip(creates.map(|(id, _)| FileId(id))));
        self.put_parts(laid, &Vec::from_iter(sealed.operations()), &made, |_, _| false)?;
        Ok(Netted { parts: sealed.operations().map(|part| part.id).collect(), sealed, made })
    }

    fn net(&self, laid: &Laid) -> Result<Net> {
        let (mut draft, mut created, mut crowded) = (Draft::new(), Vec::new(), BTreeSet::new());
        for (old, new) in laid.changes(self) {
            let lines = || lines_of(new, &new.lines);
            match old {
                None if !laid.is_made(new) => {}
                None => {
                    created.push(new.file);
                    match laid.target_of(new) {
                        Some(to) => draft.leave_note(new.last_entry.path.clone(), to),
                        None => draft.create_credited(new.last_entry.clone(), &lines()),
                    }
                }
                Some(old) => {
                    draft.set_entry(old, new.entry.clone())?;
                    if new.entry.is_some() {
                        let replacements = differences(old, draft.file(old), &lines());
                        draft.replace(old, replacements, &[])?;
                        if !draft.file(old).place_insertions(old, !laid.files[&new.file].is_rewritten) {
                            crowded.insert(old.file);
                        }
                    }
                }
            }
        }
        // A file that stays beneath a new note would wait behind that, unless this change names it.
        let notes = BTreeSet::from_iter(draft.notes().cloned());
        for new in laid.views().filter(|it| it.in_tree && !notes.is_empty()) {
            if let Some(old) = self.file(new.file).filter(|old| old.entry == new.entry)
                && new.last_entry.path.directories().any(|it| notes.contains(&it))
            {
                draft.leave_in_place(old)?;
            }
        }
        draft.pass(&self.notes);
        Ok(Net { draft, created, crowded })
    }

    /// Works out the net change itself, and refuses parts that are not just that. Otherwise it puts them in.
    ///
    /// An insertion must stay below the entries that a reviewer or a test may have seen: at each path, those stamped before `seen_until`.
    pub fn check_part(
        &mut self,
        laid: &Laid,
        parts: &[&Signed],
        made: &[(FileId, FileId)],
        seen_until: impl Fn(&RepoPath) -> u64,
    ) -> Result<()> {
        laid.require_clean()?;
        let (Net { draft: net, crowded, .. }, mut created) =
            (self.net(laid)?, made.iter().map(|(_, file)| file.0));
        let wanted = effects(net.edits().map(|edit| match edit {
            Edit::Create { .. } => (created.next().unwrap_or_default(), edit),
            _ => (EditId::default(), edit),
        }));
        let edits =
            parts.iter().flat_map(|it| (0..).map(|index| EditId { op: it.id, index }).zip(it.op.edits()));
        for (file, got) in effects(edits) {
            if !wanted.get(&file).is_some_and(|it| got.is_same(it)) {
                return Err(differs(self.file(file)));
            }
        }
        let mut crowded = crowded.iter().filter_map(|&file| self.file(file)).map(|it| &it.last_entry.path);
        if let Some(path) = crowded.find(|path| seen_until(path) > 0) {
            fail!(TooLarge, "the merge inserts lines in too many places of {path:?}"; "land them in parts, each on a new branch");
        }
        // One that does not name the maker above it goes wherever its stamp puts it.
        let may_rise = |view: &FileView, edit: &Edit| {
            let until = seen_until(&view.last_entry.path);
            makers_above(view, edit)
                .into_iter()
                .map(|it| view.source(it))
                .any(|it| it.stamp < until && !edit.terms().after.contains(&it.edit))
        };
        self.put_parts(laid, parts, made, may_rise)
    }

    /// Fails unless they give exactly the laid branch's lines, writers and names.
    fn put_parts(
        &mut self,
        laid: &Laid,
        parts: &[&Signed],
        made: &[(FileId, FileId)],
        may_rise: impl Fn(&FileView, &Edit) -> bool,
    ) -> Result<()> {
        let mut after = BTreeMap::<FileId, FileView>::new();
        for part in parts {
            for (index, edit) in (0..).zip(part.op.edits()) {
                let file = edit.file(EditId { op: part.id, index });
                let view = after.remove(&file).or_else(|| self.file(file).cloned());
                if view.as_ref().is_some_and(|it| may_rise(it, edit)) {
                    return Err(differs(view.as_ref()));
                }
                after.insert(file, applied(view, part, index).ok_or_else(|| differs(self.file(file)))?);
            }
        }
        let is_new = |view: &&FileView| self.file(view.file).is_none();
        let own = laid.views().filter(is_new).filter(|it| laid.is_made(it)).map(|view| view.file);
        let mut expected = BTreeMap::from_iter(laid.views().filter(|it| !is_new(it)).map(|it| (it.file, it)));
        let is_fresh = |(own, file): &(FileId, FileId)| {
            self.file(*file).is_none()
                && laid.view(*own).is_some_and(|it| expected.insert(*file, it).is_none())
        };
        if !own.eq(made.iter().map(|it| it.0)) || !made.iter().all(is_fresh) {
            return Err(differs(None));
        }
        if let Some(other) = after.values().find(|view| !expected.contains_key(&view.file)) {
            return Err(differs(Some(other)));
        }
        for (file, wanted) in expected {
            let is_it = |got: &FileView| {
                got.entry == wanted.entry
                    && match self.file(file) {
                        // Nobody has reviewed the lines of a deleted file, which may be restored.
                        Some(old) if got.entry.is_none() => have_same_lines(got, old),
                        None if got.last_entry.is_note() => {
                            note_of(got).map(|it| it.to) == laid.target_of(wanted)
                        }
                        _ => have_same_lines(got, wanted),
                    }
            };
            if !after.get(&file).or(self.file(file)).is_some_and(is_it) {
                return Err(differs(Some(wanted)));
            }
        }
        self.put(after.into_values());
        Ok(())
    }
}

/// For each hunk that writes into just one gap, the maker of the gap above, unless that has made both. It may be an entry
/// that hangs on the same line, and an edit that names it goes below it, whatever their stamps.
fn makers_above(view: &FileView, edit: &Edit) -> BTreeSet<SourceIx> {
    let writing = edit.hunks().iter().filter(|hunk| !hunk.lines.is_empty());
    let gaps = BTreeSet::from_iter(writing.filter_map(|hunk| match hunk.spends[..] {
        [Span { edit, start, count: 1 }] => Some((edit, start)),
        _ => None,
    }));
    let pairs = items(&view.gaps).zip(items(&view.gaps).skip(1));
    let met = pairs.filter(|&((above, _), (own, number))| {
        above != own && gaps.contains(&(view.source(own).edit, number))
    });
    met.map(|((above, _), _)| above).collect()
}

const DIFFERS: &str = "the merge differs from its branch";

/// Whether the gate has found other parts than it expects, as it may if main has changed since they were signed.
pub fn is_outdated(refusal: &Error) -> bool {
    refusal.message.starts_with(DIFFERS)
}

fn differs(view: Option<&FileView>) -> Error {
    let place = view.map_or(String::new(), |view| format!(" in {:?}", view.last_entry.path));
    error!(Invalid, "{DIFFERS}{place}"; "submit the branch again")
}

/// A file after one edit of a merge, unless that does not fit, or is of a kind that no merge has.
fn applied(view: Option<FileView>, part: &Signed, index: u32) -> Option<FileView> {
    let edit = &part.op.edits()[index as usize];
    let mut view = match view {
        _ if !matches!(edit.terms().manner, Manner::Plain | Manner::Entry) => return None,
        None => created_by(part, index)?,
        Some(mut view) => {
            let id = |source| view.source(source).edit;
            let is_ordinary = match (edit.settles(), edit.keeps()) {
                ([], []) => true,
                ([], [kept]) => matches!(edit, Edit::Name { change: None, .. }) && *kept == id(view.named_by),
                ([copy], [kept]) => {
                    is_idle(edit) && view.quiet_copies.iter().any(|it| (id(it.0), id(it.1)) == (*kept, *copy))
                }
                _ => false,
            };
            apply_signed(&mut view, part, index).ok().filter(|()| is_ordinary)?;
            view
        }
    };
    if matches!(edit, Edit::Create { .. } | Edit::Name { change: Some(_), .. }) {
        view.in_tree = path_of(&view).is_some();
    }
    view.firm = true;
    Some(view)
}

/// What turns the view's lines into these. Each new line is written out, with a credit if it has a writer.
pub(super) fn differences(view: &FileView, draft: &mut FileDraft, new: &[Line]) -> Vec<Replacement> {
    let mut old = lines_of(view, &view.lines);
    // A line whose newline is lent would lose that by being left last, so it is written again.
    let last = new.last().and_then(Line::id);
    old.iter_mut().filter(|it| it.copy.is_none() && it.id() == last).for_each(|it| it.origin = None);
    let same = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let tail = old[same..].iter().rev().zip(new[same..].iter().rev()).take_while(|(a, b)| a == b).count();
    let mut changes = diff_distinct(old[same..old.len() - tail].iter(), new[same..new.len() - tail].iter());
    for at in changes.iter_mut().flat_map(|it| [&mut it.before, &mut it.after]) {
        *at = same + at.start..same + at.end;
    }
    let [was, is] = [&old, new].map(|lines| Vec::from_iter(lines.iter().map(|line| &line.text[..])));
    let moved = moved_among(&was, &is, &changes);
    let written = |Change { before, after }| {
        let lines = Vec::from_iter(new[after].iter().cloned().map(Line::carried));
        replacement(view, draft, before.start as u32..before.end as u32, &lines)
    };
    let replacements = changes.into_iter().map(written).collect();
    spending(view, draft, replacements, &moved)
}

impl Draft {
    /// Adds a file whose lines keep their writers.
    pub(super) fn create_credited(&mut self, entry: Entry, lines: &[Line]) {
        let (mut credits, mut first) = (Vec::new(), 0);
        for run in lines.chunk_by(|a, b| a.id().map(|(writer, number)| (writer, number + 1)) == b.id()) {
            let count = run.len() as u32;
            credits.extend(run[0].origin.map(|(writer, start)| Credit::new(first, writer, start, count)));
            first += count;
        }
        let text = || Piece::Text(join(lines).into());
        let content = lines.first().map(|line| line.blob.cloned().map_or_else(text, Piece::Blob));
        self.created.push(Edit::Create { entry, content, terms: Terms { credits, ..Terms::default() } });
    }
}

impl FileDraft {
    /// Has its edit name the [`makers_above`], or gives `false` if there is no room for that. With `as_entry`, it becomes
    /// an entry if it can be one. Merges that add to one list then do not contend.
    fn place_insertions(&mut self, view: &FileView, as_entry: bool) -> bool {
        let Some(index) = self.edits.iter().position(|it| !it.hunks().is_empty()) else { return true };
        let (mut edit, above) = (self.edits[index].clone(), makers_above(view, &self.edits[index]));
        let mut makers = BTreeSet::from_iter(above.iter().map(|&it| view.source(it).edit));
        makers.retain(|it| !edit.terms().after.contains(it));
        edit.terms_mut().after.extend(makers);
        let fits = Size::of(&edit, &|_| 0).fits(self.receipts.len() + above.len());
        if above.len() > MAKERS && !fits {
            return false;
        }
        if as_entry && fits && edit.can_be_entry() {
            edit.terms_mut().manner = Manner::Entry;
        }
        above.into_iter().for_each(|it| _ = self.refer(view, it));
        self.edits[index] = edit;
        true
    }
}
