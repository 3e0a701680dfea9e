//! Merges Git's change to a file's name, or to all of its content, with what people have done to that file in ogv.

use bytes::Bytes;
use gix::bstr::ByteSlice;
use ogv_core::{Entry, FileView, Hash, Result, split_lines};
use ogv_edit::Draft;
use rustc_hash::FxHashMap;

use super::identify::pairs;
use super::regions::bare;

/// A file's place and bytes in one commit, or `None` if the commit lacks it.
pub(super) type Snapshot = Option<(Entry, Bytes)>;

/// What a file is to become.
pub(super) struct Outcome {
    pub entry: Option<Entry>,
    /// `None` keeps the content.
    pub content: Option<Bytes>,
}

impl Outcome {
    pub fn unchanged(view: &FileView) -> Self {
        Self { entry: view.entry.clone(), content: None }
    }

    pub fn exactly(snapshot: &Snapshot) -> Self {
        let (entry, content) = snapshot.clone().unzip();
        Self { entry, content }
    }

    pub fn draft(self, draft: &mut Draft, view: &FileView) -> Result<()> {
        let Some(entry) = self.entry else { return draft.delete(view) };
        draft.restore(view, entry)?;
        self.content.map_or(Ok(()), |bytes| draft.write(view, bytes))
    }
}

pub(super) fn holds(view: &FileView, bytes: &[u8]) -> bool {
    view.lines.blob.as_ref().map_or(view.lines.text == bytes, |blob| blob.hash == Hash::of(bytes))
}

pub(super) fn is_exported_as(view: &FileView, bytes: &[u8]) -> bool {
    holds(view, bytes) || is_stored_as(view, bytes)
}

/// Whether an export makes these bytes of the file, if `.gitattributes` calls it text.
fn is_stored_as(view: &FileView, bytes: &[u8]) -> bool {
    view.lines.blob.is_none() && view.lines.text.replace("\r\n", "\n") == bytes
}

/// The view with Git's change from `before` to `after`, or `None` if they clash.
pub(super) fn combine(view: &FileView, before: &Snapshot, after: &Snapshot) -> Option<Outcome> {
    let is = |snapshot: &Snapshot| match snapshot {
        Some((entry, bytes)) => view.entry.as_ref() == Some(entry) && holds(view, bytes),
        None => view.entry.is_none(),
    };
    if before == after || is(after) {
        return Some(Outcome::unchanged(view));
    }
    let is_stored =
        |(entry, bytes): &(Entry, Bytes)| view.entry.as_ref() == Some(entry) && is_stored_as(view, bytes);
    if is(before) || after.is_none() && before.as_ref().is_some_and(is_stored) {
        return Some(Outcome::exactly(after));
    }
    let ((old, base), (new, theirs), own) = (before.as_ref()?, after.as_ref()?, view.entry.as_ref()?);
    let path = pick(&old.path, &own.path, &new.path)?.clone();
    let entry = Some(Entry { path, mode: *pick(&old.mode, &own.mode, &new.mode)? });
    let content = match view.lines.blob {
        _ if base == theirs || holds(view, theirs) => None,
        _ if holds(view, base) => Some(theirs.clone()),
        _ => return None,
    };
    Some(Outcome { entry, content })
}

/// Git's versions with the line endings of `ours`. It stores with LF what `.gitattributes` has checked out with CRLF.
pub(super) fn converted_like(ours: &[u8], gits: [&Bytes; 2]) -> [Bytes; 2] {
    if !ours.contains_str("\r\n") || gits.iter().any(|text| text.contains(&b'\r')) {
        return gits.map(Bytes::clone);
    }
    let ended = Vec::from_iter(split_lines(ours).filter(|it| it.ends_with(b"\n")));
    let is_usual = 2 * ended.iter().filter(|it| has_cr(it)).count() >= ended.len();
    let known = FxHashMap::from_iter(ended.iter().map(|line| (bare(line), has_cr(line))));
    let guess = |line: &[u8]| known.get(bare(line)).copied().unwrap_or(is_usual);
    let base = ended_like(gits[0], ours, guess);
    let theirs = ended_like(gits[1], &base, guess);
    [base, theirs]
}

fn has_cr(line: &[u8]) -> bool {
    line.ends_with(b"\r\n")
}

/// Gives each line its ending in `model`. `guess` says whether a line that is not there gets a CR.
fn ended_like(text: &[u8], model: &[u8], guess: impl Fn(&[u8]) -> bool) -> Bytes {
    let (lines, models) = (Vec::from_iter(split_lines(text)), Vec::from_iter(split_lines(model)));
    let mut crs = Vec::from_iter(lines.iter().map(|line| guess(line)));
    for (from, to) in pairs(&models, 0..models.len(), &lines, 0..lines.len()) {
        crs[to] = if models[from].ends_with(b"\n") { has_cr(models[from]) } else { crs[to] };
    }
    let parts = lines.into_iter().zip(crs).flat_map(|(line, gets_cr)| match line.strip_suffix(b"\n") {
        Some(bare) if gets_cr => [bare, b"\r\n"],
        _ => [line, b""],
    });
    Vec::from_iter(parts).concat().into()
}

/// Whether a view that [`combine`]s with Git's change already has some of that change.
pub(super) fn has_part(view: &FileView, before: &Snapshot, after: &Snapshot) -> bool {
    let (Some((old, base)), Some((new, theirs)), Some(own)) = (before, after, &view.entry) else {
        return view.entry.is_some() == after.is_some();
    };
    (old.path != new.path && own.path == new.path)
        || (old.mode != new.mode && own.mode == new.mode)
        || (base != theirs && !holds(view, base))
}

pub(super) fn pick<'a, T: PartialEq>(base: &T, ours: &'a T, theirs: &'a T) -> Option<&'a T> {
    if ours == base { Some(theirs) } else { (theirs == base || theirs == ours).then_some(ours) }
}
