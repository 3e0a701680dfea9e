//! The commits from one exact commit to the next, and the files that they touch.

use std::collections::BTreeSet;
use std::rc::Rc;

use ogv_core::api::Target;
use ogv_core::{Edit, EditId, FileId, FileView, RepoPath, Result, Wanted};
use ogv_edit::{Draft, Sealed, predict};
use rustc_hash::FxHashMap;

use super::blame::{Blame, Line, Text, Writer};
use super::combine::holds;
use super::files::Known;
use super::importer::Importer;
use super::lines;
use super::touched::{Drafted, Touched, path_of};
use crate::source::Version;

impl Importer<'_> {
    pub(super) fn touched_at(&self, path: &RepoPath) -> Option<&Touched> {
        let mut likely = self.stretch.named.get(path).copied().into_iter().chain(self.files.known_at(path));
        likely.find_map(|file| self.stretch.files.get(&file))
    }

    /// Brings files into the stretch.
    pub(super) async fn touch(&mut self, mut wanted: BTreeSet<FileId>) -> Result<()> {
        let mut files = Vec::new();
        wanted.retain(|file| !self.stretch.files.contains_key(file));
        wanted.retain(|&file| self.files.take(file).map(|cached| files.push(cached)).is_none());
        if !wanted.is_empty() {
            let reads = wanted.into_iter().map(|file| (Target::File(file), Wanted::default()));
            files.extend(self.client.read_all(reads.collect()).await?.into_iter().map(Known::of));
        }
        for mut known in files {
            let file = known.view.file;
            let before =
                self.files.path(file).map(|path| self.git.find(self.tree, path)).transpose()?.flatten();
            if let Some(before @ Version { blob, .. }) = &before {
                if known.blob != Some(*blob) {
                    known.blob = holds(&known.view, &self.git.blob(*blob)?).then_some(*blob);
                }
                let blames = self.last.and_then(|last| self.ancestry.get_mut(last));
                if let Some(blames) =
                    blames.filter(|it| known.blob.is_some() && !it.contains_key(&before.entry.path))
                {
                    blames.insert_mut(path_of(before), (*blob, known.blame.clone()));
                }
            }
            let is_diverged = known.view.entry.as_ref() != before.as_ref().map(|it| &it.entry)
                || before.is_some() && known.blob.is_none();
            let path = before.as_ref().map(path_of);
            self.stretch.files.insert(file, Touched { is_diverged, ..Touched::new(known, before, path) });
        }
        Ok(())
    }

    /// Drafts a touched file's new content. `from` is the commit's version whose new lines that has.
    pub(super) fn write(
        &mut self,
        draft: &mut Draft,
        id: FileId,
        text: Text,
        from: Option<&Version>,
    ) -> Result<()> {
        let file = self.stretch.files.get_mut(&id).expect("it was touched");
        let view = &file.known.view;
        let is_done = file.known.goes_by_lines_to(&text)
            && lines::change(draft, view, &file.known.text(), &text)?
            || holds(view, &text.bytes);
        if !is_done && text.is_written_whole() {
            let blob = draft.blob(text.bytes.clone())?;
            draft.write_blob(view, blob)?;
            draft.credit(Some(id), lines::credits(&text));
        } else if !is_done {
            draft.write(view, text.bytes.clone())?;
            let is_whole = ogv_edit::is_binary(&text.bytes)
                || view.lines.blob.is_some()
                || ogv_edit::is_binary(&view.lines.text);
            draft.credit(Some(id), if is_whole { lines::credits(&text) } else { Vec::new() });
        }
        (file.drafted, file.known.blob) = (Some(Drafted { text, from: from.map(path_of) }), None);
        Ok(())
    }

    /// Returns the new file's size.
    pub(super) fn create(&mut self, draft: &mut Draft, new: &Version) -> Result<usize> {
        let text = self.traced(new)?;
        let size = text.bytes.len();
        if text.is_written_whole() {
            let blob = draft.blob(text.bytes.clone())?;
            draft.create_blob(new.entry.clone(), blob)?;
        } else {
            draft.create(new.entry.clone(), text.bytes.clone())?;
        }
        draft.credit(None, lines::credits(&text));
        self.report.note_content(&text.bytes);
        self.stretch.creating.insert(path_of(new), Drafted { text, from: Some(path_of(new)) });
        Ok(size)
    }

    /// Brings the views up to what was signed, and returns the files that it creates.
    pub(super) fn predict(&mut self, sealed: &Sealed) -> Vec<Known> {
        let (mut created, mut changed) = (Vec::new(), BTreeSet::new());
        for signed in sealed.operations() {
            for (index, edit) in (0..).zip(signed.op.edits()) {
                let id = EditId { op: signed.id, index };
                let old = self.stretch.files.get(&edit.file(id)).and_then(|it| it.known.view.entry.clone());
                let view =
                    match (predict::created_by(signed, index), self.stretch.files.get_mut(&edit.file(id))) {
                        (Some(view), _) => created.push_mut(view),
                        (None, Some(file)) => {
                            let text =
                                file.drafted.as_ref().map(|it| it.text.bytes.clone()).unwrap_or_default();
                            predict::apply(&mut file.known.view, signed, index, &text);
                            if let Some(visits) = &mut self.visits {
                                visits.note(&file.start, signed, index);
                            }
                            changed.extend(
                                matches!(edit, Edit::Content { hunks, .. } if !hunks.is_empty())
                                    .then(|| edit.file(id)),
                            );
                            &mut file.known.view
                        }
                        (None, None) => continue,
                    };
                self.files.stands(view.file, old.as_ref(), view.entry.as_ref());
            }
        }
        if let Some(visits) = &mut self.visits {
            visits.created.extend(created.iter().map(|view| view.file));
        }
        for file in changed {
            let Touched { known, drafted, .. } = self.stretch.files.get_mut(&file).expect("it was changed");
            known.blame = learn(&mut self.tracing, &known.view, drafted.take().expect("it was drafted"));
        }
        let with_blame = |view: FileView| {
            let drafted = self.stretch.creating.remove(&view.last_entry.path).expect("it was drafted");
            Known { blame: learn(&mut self.tracing, &view, drafted), view, blob: None }
        };
        created.into_iter().map(with_blame).collect()
    }
}

/// The writers of a file that has just been signed. Those of its new lines are noted for their commit too.
fn learn(tracing: &mut super::blames::Tracing, view: &FileView, Drafted { text, from }: Drafted) -> Blame {
    let (mut lines, mut written) = (text.blame.lines(), FxHashMap::default());
    let has_each = lines.len() == view.total_lines as usize;
    if view.lines.blob.is_some() || ogv_edit::is_binary(&view.lines.text) || !has_each {
        let is_credited =
            has_each && lines.iter().all(|line| line.key().is_some()) && !lines::credits(&text).is_empty();
        let blame = if is_credited { text.blame } else { Blame::of_view(view) };
        from.iter().for_each(|path| tracing.learn_whole(path, &blame));
        return blame;
    }
    let mut writers = FxHashMap::default();
    for (line, (source, number)) in lines.iter_mut().zip(predict::items(&view.lines.origins)) {
        if line.key().is_none() {
            let writer = || Rc::new(Writer { source: view.source(source).clone(), file: Some(view.file) });
            let signed = Line::By(writers.entry(source).or_insert_with(writer).clone(), number);
            if let Line::New(place) = std::mem::replace(line, signed.clone()) {
                written.insert(place, signed);
            }
        }
    }
    from.iter().for_each(|path| tracing.learn(path, &written));
    Blame::of(&lines)
}
