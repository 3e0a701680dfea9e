//! Follows every line from commit to commit, as `git blame` would, whatever became of it in ogv's one tree.
//!
//! A side branch's versions of a file are never in the tree. But each of their lines was written by some operation,
//! so a merge only has to keep, drop, copy or credit them.

use std::rc::Rc;

use gix::ObjectId;
use ogv_core::{Body, Edit, Piece, Result, split_lines};
use ogv_edit::{About, Sketch, likeliest_sources};
use rustc_hash::FxHashSet;

use super::blame::{Blame, Line, Text, Writer, can_have_lines, is_text, reuse, trace};
use super::blames::{Blames, Parent, Tracing};
use super::importer::Importer;
use super::touched::path_of;
use crate::source::{Change, Commit, Version};

/// Text in one operation that is in no tree.
const ASIDE_BYTES: usize = 2 << 20;

fn look_up(blames: &Blames, version: &Version) -> Option<Blame> {
    blames.get(&version.entry.path).filter(|(blob, _)| *blob == version.blob).map(|(_, blame)| blame.clone())
}

impl Importer<'_> {
    /// For a commit that is not imported: nothing is known of the files that it changes.
    pub(super) async fn pass_over(&mut self, commit: &Commit, changes: &[Change]) -> Result<()> {
        self.tracing = Tracing::of(self.ancestry.blames(commit.parents.first().copied()));
        changes
            .iter()
            .flat_map(|change| &change.before)
            .for_each(|old| _ = self.tracing.blames.remove_mut(&old.entry.path));
        self.end_tracing(commit.id, None).await
    }

    /// Starts on a commit. `changes` are from its first parent.
    pub(super) async fn begin_tracing(&mut self, commit: &Commit, changes: &[Change]) -> Result<()> {
        let parents =
            commit.parents.iter().map(|&id| Ok((self.git.tree(Some(id))?, self.ancestry.blames(Some(id)))));
        let parents = parents.collect::<Result<Vec<_>>>()?;
        let mut files = Vec::new();
        for Change { before, after } in changes.iter().filter(|change| change.after.is_some()) {
            let after = after.clone().expect("it has one");
            let others = parents.iter().skip(1).map(|(tree, _)| self.git.find(*tree, &after.entry.path));
            let first = (!parents.is_empty()).then(|| Ok(before.clone()));
            let versions = first.into_iter().chain(others).collect::<Result<Vec<_>>>()?;
            files.push((after, versions));
        }
        for (at, (tree, _)) in parents.iter().enumerate() {
            let is_open = |(after, versions): &&mut (Version, Vec<Option<Version>>)| {
                versions[at].is_none() && versions.iter().flatten().all(|it| it.blob != after.blob)
            };
            let mut open = Vec::from_iter(files.iter_mut().filter(is_open));
            if !open.is_empty() {
                let changes =
                    if at == 0 { changes.to_vec() } else { self.git.changes(*tree, commit.tree)?.files };
                // A merge may have moved a file aside, to make room for its first parent's.
                let blobs = FxHashSet::from_iter(open.iter().filter(|_| at > 0).map(|file| file.0.blob));
                let left =
                    |it: Change| it.before.filter(|old| it.after.is_none() || blobs.contains(&old.blob));
                let removed = Vec::from_iter(changes.into_iter().filter_map(left));
                let added = Vec::from_iter(open.iter().map(|file| &file.0));
                for (file, from) in self.renamed_from(&removed, &added)?.into_iter().enumerate() {
                    open[file].1[at] = from.map(|from| removed[from].clone());
                }
            }
        }

        self.tracing = Tracing::of(self.ancestry.blames(commit.parents.first().copied()));
        changes
            .iter()
            .flat_map(|change| &change.before)
            .for_each(|old| _ = self.tracing.blames.remove_mut(&old.entry.path));
        let mut unknown = Vec::new();
        for (after, versions) in files {
            let known = |(version, (_, blames)): (Option<Version>, &(_, Blames))| {
                version.map(|version| Parent { blame: look_up(blames, &version), version })
            };
            let from = Vec::from_iter(versions.into_iter().zip(&parents).filter_map(known));
            let is_moved = |it: &&Parent| it.blame.is_none() && it.version.entry.path != after.entry.path;
            unknown.extend(from.iter().filter(is_moved).map(|it| path_of(&it.version)));
            self.tracing.open.insert(path_of(&after), (after, from));
        }
        let mut owners = std::collections::BTreeSet::new();
        for path in unknown {
            owners.extend(self.owner(&path).await?);
        }
        self.touch(owners).await
    }

    fn renamed_from(&self, removed: &[Version], added: &[&Version]) -> Result<Vec<Option<usize>>> {
        if removed.is_empty() {
            return Ok(Vec::new());
        }
        let sketch = |file: &Version| Ok(Sketch::new(&file.entry.path, &self.git.blob(file.blob)?));
        let removed = removed.iter().map(sketch).collect::<Result<Vec<_>>>()?;
        Ok(likeliest_sources(&removed, &added.iter().copied().map(sketch).collect::<Result<Vec<_>>>()?))
    }

    /// A file of the commit in hand, and who wrote it.
    pub(super) fn traced(&mut self, version: &Version) -> Result<Text> {
        let bytes = self.git.blob(version.blob)?;
        let Some((_, parents)) = self.tracing.open.remove(&version.entry.path) else {
            return self.text_of(&Parent {
                version: version.clone(),
                blame: look_up(&self.tracing.blames, version),
            });
        };
        let blame = match parents.iter().find(|parent| parent.version.blob == version.blob) {
            Some(same) => self.text_of(same)?.blame,
            None if can_have_lines(&bytes)
                && let texts = parents.iter().map(|it| self.text_of(it)).collect::<Result<Vec<_>>>()?
                && texts.iter().any(Text::is_usable) =>
            {
                let texts = Vec::from_iter(&texts);
                let mut lines = trace(&bytes, &texts, Line::New);
                if texts.len() > 1 {
                    reuse(&bytes, &mut lines, &texts);
                }
                Blame::of(&lines)
            }
            None => Blame::new(&bytes),
        };
        self.tracing.written.extend(blame.has_new().then(|| version.clone()));
        self.tracing.set(version, blame.clone());
        Ok(Text { bytes, blame })
    }

    /// The writers of each version that a file of the commit in hand comes from. Ask before [`Importer::traced`].
    pub(super) fn parents_of(&self, version: &Version) -> Result<Vec<Blame>> {
        let parents = self.tracing.open.get(&version.entry.path).into_iter().flat_map(|(_, parents)| parents);
        parents.map(|it| it.blame.clone().map_or_else(|| Ok(self.text_of(it)?.blame), Ok)).collect()
    }

    pub(super) fn blame_in(&self, commit: ObjectId, version: &Version) -> Result<Blame> {
        let guess = || self.text_of(&Parent { version: version.clone(), blame: None }).map(|text| text.blame);
        look_up(&self.ancestry.blames(Some(commit)), version).map_or_else(guess, Ok)
    }

    /// A version from before this import is compared with its file as it stands.
    fn text_of(&self, Parent { version, blame }: &Parent) -> Result<Text> {
        let bytes = self.git.blob(version.blob)?;
        let guess = || {
            let Some(file) = self.touched_at(&version.entry.path) else {
                return Blame::new(&bytes).with_new(|_| Some(Line::Lost));
            };
            match [&file.start, &file.known].into_iter().find(|it| super::combine::holds(&it.view, &bytes)) {
                Some(same) => same.blame.clone(),
                None if is_text(&bytes) || can_have_lines(&bytes) && file.start.text().is_usable() => {
                    Blame::of(&trace(&bytes, &[&file.start.text(), &file.known.text()], |_| Line::Lost))
                }
                None => Blame::of(&[Line::Lost]),
            }
        };
        Ok(Text { blame: blame.clone().unwrap_or_else(guess), bytes })
    }

    /// Ends a commit. Given `about`, lines of its own that found no place in the tree are written outside it, for a
    /// merge to credit.
    pub(super) async fn end_tracing(&mut self, commit: ObjectId, about: Option<&About>) -> Result<()> {
        for (version, parents) in Vec::from_iter(self.tracing.open.values().cloned()) {
            match parents.iter().find(|parent| parent.version.blob == version.blob) {
                Some(same) => same.blame.iter().for_each(|blame| self.tracing.set(&version, blame.clone())),
                None => drop(self.traced(&version)?),
            }
        }
        let (mut aside, mut bytes) = (Vec::new(), 0);
        for version in std::mem::take(&mut self.tracing.written) {
            let Some(blame) = look_up(&self.tracing.blames, &version).filter(Blame::has_new) else {
                continue;
            };
            let text = Text { bytes: self.git.blob(version.blob)?, blame };
            let is_blob = ogv_edit::is_blob(&text.bytes, text.bytes.len() as u64);
            let Some(about) = about.filter(|_| !is_blob) else {
                self.tracing.set(&version, text.blame.with_new(|_| Some(Line::Lost)));
                continue;
            };
            if bytes + text.bytes.len() > ASIDE_BYTES {
                self.write_aside(std::mem::take(&mut aside), about).await?;
                bytes = 0;
            }
            bytes += text.bytes.len() + 256;
            aside.push((version, text));
        }
        if let Some(about) = about {
            self.write_aside(aside, about).await?;
        }
        let blames = std::mem::take(&mut self.tracing).blames;
        self.ancestry.get_mut(commit).into_iter().for_each(|kept| kept.clone_from(&blames));
        Ok(())
    }

    /// Signs the new lines of these files as a part that no claim lists, which is in no tree and in no conflict.
    async fn write_aside(&mut self, files: Vec<(Version, Text)>, about: &About) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let create = |(version, text): &(Version, Text)| {
            let own = text.lines().into_iter().filter(|(_, line)| matches!(line, Line::New(_)));
            let own = if is_text(&text.bytes) {
                Vec::from_iter(own.map(|it| it.0)).concat().into()
            } else {
                text.bytes.clone()
            };
            Edit::Create {
                entry: version.entry.clone(),
                content: Some(Piece::Text(own)),
                terms: Default::default(),
            }
        };
        let signed = self.outbox.aside(Body::Part(files.iter().map(create).collect()), about).await?;
        for (index, (version, text)) in (0..).zip(files) {
            let writer = Rc::new(Writer::of(&signed, index, None));
            let mut lines = (0..).map(|number| Line::By(writer.clone(), number));
            let blame = match is_text(&text.bytes) {
                true => text.blame.with_new(|_| lines.next()),
                false => Blame::of(&Vec::from_iter(lines.take(split_lines(&text.bytes).count()))),
            };
            self.tracing.set(&version, blame);
        }
        Ok(())
    }
}
