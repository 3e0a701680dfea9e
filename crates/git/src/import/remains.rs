//! What an interrupted import has left of Git's in a file that people have worked on too.
//!
//! That need be no version in Git's history: a side commit comes in only as far as it fits, and visits in a row can put any
//! file at any path. So it is read off the import's own operations.

use bytes::Bytes;
use gix::ObjectId;
use ogv_core::{Entry, FileId, FileView, Position, Result, Source, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blame::{Line, has_text, is_text};
use super::combine::holds;
use super::files::Known;
use super::identify::pairs;
use super::importer::Importer;
use super::lines::differences;
use super::past::Past;
use super::touched::Exported;
use crate::remote;
use crate::source::Version;

/// The unfinished work of imports on one file.
pub(super) struct Remains {
    /// The commit of its last operation.
    pub commit: ObjectId,
    /// The first and the last pack of each run of its operations between people's, oldest first.
    pub runs: Vec<[Position; 2]>,
    /// Git's version, if the last is a held edit of lines. That has all of its commit's change.
    pub held: Option<ObjectId>,
    /// Whether nobody else has worked on the file meanwhile.
    pub is_untouched: bool,
}

impl Importer<'_> {
    /// Has what Git does next to a touched file measured from what is left there. Returns whether anything is.
    pub(super) async fn measure_from(&mut self, id: FileId, remains: &Remains) -> Result<bool> {
        let base = self.stretch.files[&id].before.clone();
        let version = self.replayed(id, base.as_ref(), remains).await?;
        let (file, is_left) = (self.stretch.files.get_mut(&id).expect("it was touched"), version != base);
        let left = Exported { commit: remains.commit, base, version, is_left_over: true, is_older: false };
        file.exported.extend(is_left.then_some(left));
        file.is_diverged = true;
        Ok(is_left)
    }

    /// The last exact commit's version of a file, with what the import has done to that file since.
    async fn replayed(
        &self,
        id: FileId,
        last: Option<&Version>,
        remains: &Remains,
    ) -> Result<Option<Version>> {
        let (past, (mut entry, mut bytes)) =
            (Past::new(self.client, id, None), self.git.snapshot(last)?.unzip());
        for &[first, last] in &remains.runs {
            let start = past.cut_before(first).await?;
            let Some(after) = past.view_at(remote::token_at(self.client, last)).await? else { continue };
            let before = past.view_at(start.clone()).await?;
            // A pack of the import's may have people's work too.
            let is_peoples = |it: &Source| it.vouched.is_none() && !start.packs.contains(it.receipt.position);
            if !is_peoples(after.source(after.named_by)) {
                entry =
                    renamed(entry, before.as_ref().and_then(|it| it.entry.as_ref()), after.entry.as_ref());
            }
            let is_own = !after.authors(&after.lines).any(is_peoples);
            bytes = Some(match bytes.zip(before) {
                Some((gits, before)) if is_same(&before, &after) => gits,
                Some((gits, before)) if !is_own || !holds(&before, &gits) => {
                    if is_text(&gits) && has_text(&before) && has_text(&after) {
                        patched(&gits, [before, after], is_peoples)
                    } else if is_own {
                        self.client.bytes(&after.lines).await?
                    } else {
                        gits
                    }
                }
                _ => self.client.bytes(&after.lines).await?,
            });
        }
        let Some((entry, bytes)) = entry.zip(bytes) else { return Ok(None) };
        let held = remains.held.filter(|&blob| self.git.has(blob));
        Ok(Some(Version { entry, blob: held.map_or_else(|| self.git.imagine(bytes), Ok)? }))
    }
}

fn is_same(one: &FileView, other: &FileView) -> bool {
    let hash = |view: &FileView| view.lines.blob.as_ref().map(|blob| blob.hash);
    one.lines.text == other.lines.text && hash(one) == hash(other)
}

/// `gits` with the change from `before` to `after`.
fn renamed(gits: Option<Entry>, before: Option<&Entry>, after: Option<&Entry>) -> Option<Entry> {
    match (gits, before, after) {
        (gits, ..) if before == after => gits,
        (Some(gits), Some(old), Some(new)) => Some(Entry {
            path: if old.path == new.path { gits.path } else { new.path.clone() },
            mode: if old.mode == new.mode { gits.mode } else { new.mode },
        }),
        _ => after.cloned(),
    }
}

/// `gits` with the change between two views, and with none of people's lines that those have.
fn patched(gits: &[u8], views: [FileView; 2], is_peoples: impl Fn(&Source) -> bool) -> Bytes {
    let (texts, gits) = (views.map(|view| Known::of(view).text()), Vec::from_iter(split_lines(gits)));
    let [old, new] = texts.each_ref().map(|text| text.lines());
    let same = pairs(&Vec::from_iter(old.iter().map(|it| it.0)), 0..old.len(), &gits, 0..gits.len());
    let places = FxHashMap::from_iter(same.iter().copied());
    let others = (0..old.len()).filter(|at| !places.contains_key(at)).filter_map(|at| old[at].1.key());
    let others = FxHashSet::from_iter(others);
    let is_gits = |line: &Line| {
        line.key().is_none_or(|key| !others.contains(&key))
            && !matches!(line, Line::By(writer, _) if is_peoples(&writer.source))
    };
    // Each of Git's lines, and then what is added below it. The first has only what is added at the top.
    let mut lines = Vec::from_iter([None].into_iter().chain(gits.into_iter().map(Some)).map(|it| vec![it]));
    for change in differences(&old, &new) {
        let above = same[..same.partition_point(|it| it.0 < change.before.end)].last();
        let added = new[change.after].iter().filter(|it| is_gits(&it.1));
        lines[above.map_or(0, |it| it.1 + 1)].extend(added.map(|it| Some(it.0)));
        change.before.filter_map(|at| places.get(&at)).for_each(|at| lines[at + 1][0] = None);
    }
    let mut text = Vec::new();
    for line in lines.into_iter().flatten().flatten() {
        text.extend(text.last().is_some_and(|last| *last != b'\n').then_some(b'\n'));
        text.extend(line);
    }
    text.into()
}
