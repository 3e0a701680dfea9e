//! Changes of Git's that people have made too, and have taken back.
//!
//! Such a commit may be the squash of an export that the Git repository no longer has. History cannot tell that from a
//! change which Git means to make again, so it is held, and people are asked.
//!
//! They are asked too if it is Git that takes back what both have done, since Git may only mean its own.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::Filter;
use ogv_core::{FileId, FileView, Mode, OpId, RepoPath, Result, split_lines};
use ogv_edit::{About, Draft, is_worded, predict};

use super::blame::{has_text, is_text};
use super::combine::holds;
use super::importer::Importer;
use super::owners::last_holder;
use super::past::{LineId, Past};
use super::regions::{Comparison, Region, bare};
use super::rival;
use super::touched::{Touched, path_of};
use crate::remote;
use crate::source::Version;

/// New files whose paths are looked up at a time.
const LOOKS: usize = 64;
/// How many of a path's newest operations are searched for a file that people have put there.
const OPERATIONS: usize = 256;

impl Importer<'_> {
    /// Whether Git adds a line to a touched file that people have written there and taken out again, or removes one that
    /// they have taken out and put back, or have added themselves.
    pub(super) async fn repeats_lines(&mut self, id: FileId, texts: &Comparison<'_>) -> Result<bool> {
        let past = Past::new(self.client, id, self.exported_cut().await?);
        let view = &self.stretch.files[&id].start.view;
        let makers = Vec::from_iter(predict::items(&view.gaps).map(|(maker, _)| view.source(maker)));
        let peoples =
            |it: &Region| makers[it.ours.start..=it.ours.end].iter().filter(|it| !past.is_shared(it));
        let worked_on = Vec::from_iter(texts.taken().into_iter().filter(|it| peoples(it).next().is_some()));
        if worked_on.is_empty() {
            return Ok(false);
        }
        self.outbox.settle().await?;
        // The export shows this even of lines that are not known by their text.
        let is_undone =
            self.stretch.taken_back.contains(&id) && worked_on.iter().any(|it| !texts.is_changed_here(it));
        if is_undone || self.removes_peoples_line(id, texts, &past).await? {
            return Ok(true);
        }

        let lines = worked_on.iter().flat_map(|it| &texts.theirs[it.theirs.clone()]);
        let mut added = BTreeSet::from_iter(lines.filter(|line| is_worded(line)).map(|line| bare(line)));
        // One that stands elsewhere may be theirs, with its move taken back.
        let near = worked_on.iter().flat_map(|it| &texts.ours[it.ours.clone()]);
        texts.base.iter().chain(near).for_each(|line| _ = added.remove(bare(line)));
        if !added.is_empty() && past.has_written(&added).await? {
            return Ok(true);
        }
        // The rest, such as a blank line, is known only by its place.
        let inserted =
            Vec::from_iter(worked_on.iter().copied().filter(|it| it.ours.is_empty() && it.base.is_empty()));
        if past.has_inserted(texts, &inserted).await? {
            return Ok(true);
        }
        if self.restores_peoples_removal(id, texts, &inserted, &past).await? {
            return Ok(true);
        }
        let copyable = Vec::from_iter(view.lines.origins.iter().map(|run| view.copyable(*run)));
        let copies = Vec::from_iter(predict::items(&copyable).map(|(edit, at)| (view.source(edit).edit, at)));
        let (mut by_maker, mut gone) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for region in worked_on.into_iter().filter(|it| !texts.is_changed_here(it) && !it.base.is_empty()) {
            peoples(region).for_each(|maker| by_maker.entry(maker.edit.op).or_default().push(region));
            gone.push(region);
        }
        if gone.is_empty() {
            return Ok(false);
        }
        // Later edits may have spent both gaps of a line that was put back.
        let places = gone.iter().flat_map(|it| it.ours.clone());
        let telling = places.clone().map(|at| bare(texts.ours[at])).filter(|line| is_worded(line));
        for placer in past.placers(&telling.collect(), &places.map(|at| copies[at]).collect()).await? {
            by_maker.insert(placer, gone.clone());
        }
        let ids = Vec::from_iter(line_ids(view).zip(copies.iter().map(|(edit, _)| edit.op)));
        for (maker, regions) in by_maker {
            if has_put_back(&past, maker, &regions, texts, &ids).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether Git removes a line that both sides have added, and that it is not known to have had from people.
    async fn removes_peoples_line(
        &self,
        id: FileId,
        texts: &Comparison<'_>,
        past: &Past<'_>,
    ) -> Result<bool> {
        let file = &self.stretch.files[&id];
        let writers = Vec::from_iter(file.start.view.authors(&file.start.view.lines));
        let [had, stays] =
            [&texts.base, &texts.theirs].map(|it| BTreeSet::from_iter(it.iter().map(|line| bare(line))));
        let line_at = |at: usize| (bare(texts.ours[at]), writers[at].clone());
        let places =
            texts.taken().into_iter().filter(|it| !texts.is_changed_here(it)).flat_map(|it| it.ours.clone());
        let mut gone = Vec::from_iter(places.map(line_at));
        gone.retain(|(line, writer)| is_worded(line) && !stays.contains(line) && !past.is_shared(writer));
        if gone.is_empty() {
            return Ok(false);
        }
        let moved = past.moved(gone.clone()).await?;
        gone.retain(|(line, _)| !moved.contains(line));

        // An export has all of an edit or none of it.
        let lacked = texts.ours.iter().zip(&writers).filter(|(line, _)| !had.contains(bare(line)));
        let partial = BTreeSet::from_iter(lacked.map(|(_, writer)| writer.edit));
        for version in self.exported_versions(file)? {
            if gone.iter().all(|(_, writer)| partial.contains(&writer.edit)) {
                break;
            }
            let bytes = self.git.blob(version.blob)?;
            let exported = BTreeSet::from_iter(split_lines(&bytes).map(bare));
            gone.retain(|(line, writer)| partial.contains(&writer.edit) || !exported.contains(line));
        }
        // A decision has its lines from Git's side.
        for op in BTreeSet::from_iter(gone.iter().map(|(_, writer)| writer.edit.op)) {
            if op == id.0.op || past.before(op).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether one of Git's insertions puts back just what both sides have removed, and Git is not known to have had that
    /// removal from people.
    async fn restores_peoples_removal(
        &self,
        id: FileId,
        texts: &Comparison<'_>,
        inserted: &[&Region],
        past: &Past<'_>,
    ) -> Result<bool> {
        let file = &self.stretch.files[&id];
        let view = &file.start.view;
        let makers = Vec::from_iter(predict::items(&view.gaps).map(|(maker, _)| view.source(maker).edit.op));
        for &region in inserted {
            if !past
                .before(makers[region.ours.start])
                .await?
                .is_some_and(|it| has_text(&it) && texts.is_made_in(&it.lines.text, &[region]))
            {
                continue;
            }
            let squashed =
                self.exported_versions(file)?.next().map(|it| self.git.blob(it.blob)).transpose()?;
            if squashed.is_none_or(|bytes| texts.is_made_in(&bytes, &[region])) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What Git is known to have merged or squashed of a file, newest first.
    fn exported_versions<'s>(&'s self, file: &'s Touched) -> Result<impl Iterator<Item = &'s Version>> {
        let mut squashed = Vec::new();
        for versions in file.before.iter().filter_map(|it| self.unmerged.versions.get(&it.entry.path)) {
            let named = self.unmerged.named(self.git, self.tip)?;
            squashed.extend(versions.iter().rev().filter(|it| named.contains(&it.0)).flat_map(|it| &it.1));
        }
        Ok(file.exported.iter().flat_map(|it| &it.version).chain(squashed))
    }

    /// Whether Git gives a touched file the name, the lack of one, or the binary content that people last took from it, or
    /// removes a file that both sides have added.
    pub(super) async fn repeats_whole(&mut self, id: FileId, after: Option<&Version>) -> Result<bool> {
        let file = &self.stretch.files[&id];
        let is_meant = |it: &Version| self.stretch.repeated.contains(&it.entry.path);
        if file.start.view.sources.iter().all(|it| it.vouched.is_some())
            || !file.exported.is_empty()
            || file.before.as_ref() == after
            || file.before.iter().chain(after).any(is_meant)
        {
            return Ok(false);
        }
        let past = Past::new(self.client, id, self.exported_cut().await?);
        let file = &self.stretch.files[&id];
        let (view, entry, before) = (&file.start.view, after.map(|it| &it.entry), file.before.as_ref());
        // An empty file is nothing but its path.
        if let Some(old) = before.filter(|old| view.entry.as_ref() == Some(&old.entry))
            && entry.is_none_or(|new| new.path != old.entry.path && holds(view, b""))
            && !file.is_diverged
            && !past.is_shared(view.source(0))
            && self.exported_versions(file)?.next().is_none()
        {
            return Ok(true);
        }
        let namer = view.source(view.named_by);
        if before.map(|it| &it.entry) != entry && view.entry.as_ref() != entry && !past.is_shared(namer) {
            self.outbox.settle().await?;
            if past.before(namer.edit.op).await?.is_some_and(|old| old.entry.as_ref() == entry) {
                return Ok(true);
            }
        }
        let maker = view.gaps.first().map(|run| view.source(run.edit)).filter(|it| !past.is_shared(it));
        let new = after.filter(|new| before.is_some_and(|old| old.blob != new.blob));
        let Some((maker, new)) = maker.zip(new) else { return Ok(false) };
        let bytes = self.git.blob(new.blob)?;
        if has_text(view) && is_text(&bytes) && new.entry.mode != Mode::Symlink || holds(view, &bytes) {
            return Ok(false);
        }
        self.outbox.settle().await?;
        Ok(past.before(maker.edit.op).await?.is_some_and(|old| holds(&old, &bytes)))
    }

    /// The paths of those new files that people have had there too, and have deleted or moved away.
    pub(super) async fn repeated_files(&mut self, new: Vec<&Version>) -> Result<BTreeSet<RepoPath>> {
        let is_open = |it: &&Version| {
            self.files.has_a_past
                && self.files.is_free(&it.entry.path)
                && !self.stretch.repeated.contains(&it.entry.path)
        };
        let new = Vec::from_iter(new.into_iter().filter(is_open));
        if new.is_empty() {
            return Ok(BTreeSet::new());
        }
        let (export, client, git) = (self.exported_cut().await?, self.client, self.git);
        let look = async |new: &Version| {
            let log = client.log(Filter { scope: Some(path_of(new)), ..Filter::default() }).take(OPERATIONS);
            let mut own: Vec<_> = log.try_collect().await?;
            own.retain(|op| {
                op.vouched.is_none() && export.as_ref().is_none_or(|it| !it.contains(op.position))
            });
            if own.is_empty() {
                return Ok(None);
            }
            let there = own.iter().flat_map(|op| &op.files).filter(|(_, path)| *path == new.entry.path);
            let mut files = BTreeSet::from_iter(there.map(|(file, _)| *file));
            if files.is_empty() {
                files.extend(last_holder(client, &new.entry.path).await?);
            }
            let bytes = git.blob(new.blob)?;
            let lines = split_lines(&bytes).filter(|line| is_worded(line));
            let lines = BTreeSet::from_iter(lines.map(bare));
            let is_deleted_as = async |file, bytes: &[u8]| {
                let view = remote::view(client, file).await?;
                let is_peoples =
                    !Past::new(client, file, export.clone()).is_shared(view.source(view.named_by));
                Result::<_>::Ok(view.entry.is_none() && is_peoples && holds(&view, bytes))
            };
            for file in files {
                // What has no lines to be known by goes by its path alone.
                if !is_text(&bytes)
                    || lines.is_empty()
                    || is_deleted_as(file, &bytes).await?
                    || Past::new(client, file, export.clone()).has_written(&lines).await?
                {
                    return Ok(Some(path_of(new)));
                }
            }
            Ok(None)
        };
        let found: Result<Vec<_>> = stream::iter(new).map(look).buffered(LOOKS).try_collect().await;
        Ok(found?.into_iter().flatten().collect())
    }

    pub(super) async fn hold_new(&mut self, new: &Version, about: &About) -> Result<()> {
        let mut draft = Draft::new();
        draft.create(new.entry.clone(), self.git.blob(new.blob)?)?;
        draft.wait_created();
        let sealed = rival::seal(draft, &self.outbox.signer, about)?;
        sealed.created().for_each(|(path, file)| self.files.place(file, Some(path.clone())));
        self.report.clashes.insert(path_of(new));
        self.outbox.beside(sealed).await?;
        self.outbox.drain().await
    }
}

fn line_ids(view: &FileView) -> impl Iterator<Item = LineId> {
    predict::items(&view.lines.origins).map(|(writer, number)| (view.source(writer).edit, number))
}

/// Whether an operation has brought back a line that Git removes in these regions, or has taken back Git's change to one.
/// `ids` are those of the standing lines, each with the operation that first put its bytes in this file.
async fn has_put_back(
    past: &Past<'_>,
    maker: OpId,
    regions: &[&Region],
    texts: &Comparison<'_>,
    ids: &[(LineId, OpId)],
) -> Result<bool> {
    let Some(before) = past.before(maker).await?.filter(has_text) else { return Ok(false) };
    let (had, mut typed) = (BTreeSet::from_iter(line_ids(&before)), BTreeSet::new());
    let later = past.since(maker).await?;
    for region in regions {
        let stays = BTreeSet::from_iter(texts.theirs[region.theirs.clone()].iter().map(|it| bare(it)));
        for at in region
            .ours
            .clone()
            .filter(|&at| !had.contains(&ids[at].0) && !stays.contains(bare(texts.ours[at])))
        {
            if ids[at].1 != maker && !later.contains(&ids[at].1) {
                return Ok(true);
            }
            typed.insert(bare(texts.ours[at]));
        }
    }
    split_lines(&before.lines.text).for_each(|line| _ = typed.remove(bare(line)));
    let (base, theirs) = (texts.base.concat(), texts.theirs.concat());
    let then = Comparison::new(&base, &before.lines.text, &theirs);
    let was_made = |it: &&Region| {
        regions.iter().any(|own| own.base == it.base)
            && then.ours[it.ours.clone()] == then.theirs[it.theirs.clone()]
    };
    let made = Vec::from_iter(then.regions.iter().filter(was_made));
    if typed.is_empty() && made.is_empty() {
        return Ok(false);
    }
    // Or else both sides have made this edit, and it is Git that takes it back.
    let Some(shared) = past.shared_before(maker).await? else { return Ok(false) };
    let first = Comparison::new(&base, &shared.lines.text, &theirs);
    let was_as_now = |it: &Region| made.iter().any(|own| own.base == it.base) && !first.is_changed_here(it);
    Ok(first.ours.iter().any(|line| typed.contains(bare(line))) || first.regions.iter().any(was_as_now))
}
