//! Brings Git's change to the lines of a file that people have changed too. It is merged in, or else held.
//!
//! Git has at most one held edit of a file's lines. That goes from the last version that came in or was decided, to
//! Git's newest. Each later commit replaces it, so nothing is ever built on a held commit.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{Edit, FileId, FileView, Mode, OpId, Result, Source, Span, TrackKind, split_lines};
use ogv_edit::{About, Change, Draft, diff_lines, predict};

use super::blame::{Blame, Line, Text, has_text, is_text};
use super::combine::converted_like;
use super::files::Known;
use super::identify::Identities;
use super::importer::Importer;
use super::past::Past;
use super::regions::{Comparison, Region, Unique, bare, without_doubles};
use super::{lines, rival};
use crate::held::Held;
use crate::push::commits_behind;
use crate::record;
use crate::source::Version;

impl Importer<'_> {
    /// Git's held edits of a touched file, if it has any open conflict.
    pub(super) async fn held_in(&mut self, id: FileId) -> Result<Option<Held>> {
        if self.stretch.files[&id].start.view.open_conflicts == 0 {
            return Ok(None);
        }
        self.outbox.settle().await?;
        let held = Held::read(self.client, id).await?;
        let file = self.stretch.files.get_mut(&id).expect("it was touched");
        // Someone may have decided since the file was read.
        if !file.is_edited() && held.view.lines.text != file.start.view.lines.text {
            file.known = Known::of(held.view.clone());
            (file.start, file.is_diverged) = (file.known.clone(), true);
        }
        file.is_diverged |= held.has(TrackKind::Content);
        file.is_contested = held.has(TrackKind::Content) || held.has(TrackKind::Name);
        Ok(Some(held))
    }

    /// What the file's lines become, or `None` if this is no matter of lines. `draft` is that of the commit.
    pub(super) async fn meet_lines(
        &mut self,
        draft: &mut Draft,
        (id, after): (FileId, &Version),
        mut held: Option<&mut Held>,
        about: &About,
    ) -> Result<Option<Text>> {
        let Some([old, new]) = self.texts_to_merge(id, after)? else { return Ok(None) };
        let file = &self.stretch.files[&id];
        let standing = file.start.text();
        if old == new && file.exported.is_empty() {
            return Ok(file.is_diverged.then_some(standing));
        }
        let mut from = held.as_mut().map_or(Ok(old.clone()), |held| held.base_of(self.git, old.clone()))?;
        if from != old {
            from = self.undoubled(id, from, &new)?;
            let [base, old_here] = converted_like(&standing.bytes, [&from, &old]);
            if !is_text(&base) {
                return Ok(None);
            } else if Comparison::new(&base, &standing.bytes, &old_here).taken().is_empty() {
                // People have made the held change themselves.
                from = old;
            }
        }
        let ([base, theirs], held) = (converted_like(&standing.bytes, [&from, &new]), held.as_deref());
        let past = Past::new(self.client, id, self.exported_cut().await?);
        let mut texts = Comparison::new(&base, &standing.bytes, &theirs);
        let parted = self.part_coincidences(&mut texts, &standing.blame, &past).await?;
        let repeats = !texts.taken().is_empty() && self.is_discarded(id).await?
            || !self.stretch.repeated.contains(&after.entry.path) && self.repeats_lines(id, &texts).await?;
        if repeats {
            // It may be a squash, whose lines are people's own, wherever those stand by now.
            texts.unique.extend(past.once_in_gits_place(&texts, parted).await?);
        }
        let file = self.stretch.files.get_mut(&id).expect("it was touched");
        file.is_diverged |= repeats;
        if !file.is_diverged || self.rules.is_generated(&after.entry.path) {
            return Ok(None);
        }
        let joined = texts.clashes().then(|| texts.with_both()).flatten();
        if let Some(joined) = &joined
            && self.client.rules().await?.keeps_all(&self.stretch.files[&id].start.view.last_entry.path)
        {
            texts = Comparison::new(&standing.bytes, &standing.bytes, joined);
        }

        let is_gits = |line: &Line| matches!(line, Line::By(writer, _) if past.is_shared(&writer.source));
        let mut found = Identities::new(&texts, &standing.blame, is_gits);
        for (view, sides) in held.iter().flat_map(|held| held.sides().map(|sides| (&held.view, sides))) {
            let base = Text::of_parts(view, sides.iter().map(|side| &side.base));
            found.inherit(&base, &Text::of_parts(view, sides.iter().map(|side| &side.lines)));
        }
        let traced = self.traced(after)?;
        if texts.theirs.iter().copied().eq(split_lines(&traced.bytes)) {
            found.learn_theirs(&traced.blame.lines());
        } else {
            found.inherit(&Text::default(), &traced);
        }
        let is_deleted = self.stretch.files[&id].start.view.entry.is_none();
        if texts.clashes() || repeats || is_deleted && !found.taken.is_empty() {
            self.outbox.settle().await?;
            if !found.missing().is_empty() {
                let mut guesses = found.base.clone();
                past.recall(&base, &mut guesses).await?;
                found.learn_base(&guesses);
            }
            let is_held = self.hold(id, found, (held, &past), [&from, &new], about).await?;
            self.report.clashes.insert(after.entry.path.clone());
            return Ok(is_held.then(|| standing.clone()));
        }
        let text = Text::of(&found.file_with(|region| found.side_of(region)).0);
        if let Some(held) = held.filter(|held| held.has(TrackKind::Content)) {
            held.drop_in(draft, TrackKind::Content);
            self.report.clashes.remove(&after.entry.path);
        }
        Ok(Some(text))
    }

    /// Git's last version of a file and its next, if people have changed the file, and all three are plain text.
    fn texts_to_merge(&self, id: FileId, after: &Version) -> Result<Option<[Bytes; 2]>> {
        let file = &self.stretch.files[&id];
        let view = &file.start.view;
        let is_worked_on = file.is_diverged || view.sources.iter().any(|it| it.vouched.is_none());
        if !is_worked_on || view.gaps.is_empty() || !has_text(view) {
            return Ok(None);
        }
        let Some((was, old)) = file.shared(self.git, Some(after))? else { return Ok(None) };
        let has_a_link = [&was, &view.last_entry, &after.entry].iter().any(|it| it.mode == Mode::Symlink);
        let new = self.git.blob(after.blob)?;
        if has_a_link || !is_text(&old) || !is_text(&new) {
            return Ok(None);
        }
        Ok(Some([self.undoubled(id, old, &new)?, new]))
    }

    /// See [`without_doubles`].
    fn undoubled(&self, id: FileId, base: Bytes, theirs: &[u8]) -> Result<Bytes> {
        let file = &self.stretch.files[&id];
        let Some(last) = file.before.as_ref().filter(|_| !file.exported.is_empty()) else { return Ok(base) };
        Ok(without_doubles(&base, [&self.git.blob(last.blob)?, &file.start.view.lines.text, theirs]).into())
    }

    /// Equal lines that both sides have added are two lines, unless the one in the tree is Git's. Gives those that it
    /// has parted.
    async fn part_coincidences(
        &mut self,
        texts: &mut Comparison<'_>,
        standing: &Blame,
        past: &Past<'_>,
    ) -> Result<Vec<Unique>> {
        let (writers, ours) = (standing.lines(), &texts.ours);
        let doubt = |line: &Unique| match line
            .ours
            .filter(|_| line.base.is_none())
            .map(|at| (ours[at], &writers[at]))?
        {
            (text, Line::By(writer, _)) if !past.is_shared(&writer.source) => {
                Some((bare(text), writer.source.clone()))
            }
            _ => None,
        };
        let doubts = Vec::from_iter(texts.unique.iter().filter_map(doubt));
        if doubts.is_empty() {
            return Ok(Vec::new());
        }
        self.outbox.settle().await?;
        let pushed = self.pushed_among(doubts.iter().map(|it| it.1.edit.op).collect()).await?;
        let moved = past.moved(doubts).await?;
        let is_parted = |line: &mut Unique| {
            doubt(line)
                .is_some_and(|(text, writer)| !moved.contains(text) && !pushed.contains(&writer.edit.op))
        };
        Ok(texts.unique.extract_if(.., is_parted).collect())
    }

    /// Those of some operations that are pushes of a commit which the imported history has too.
    async fn pushed_among(&self, ops: BTreeSet<OpId>) -> Result<BTreeSet<OpId>> {
        let is_imported = |commit| self.git.has(commit) && self.git.is_ancestor(commit, self.tip) == Ok(true);
        let mut pushed = BTreeSet::new();
        for (work, _) in self.client.operations(&Vec::from_iter(ops)).await? {
            pushed.extend(
                commits_behind(self.client, &work).await?.into_iter().any(is_imported).then_some(work.id),
            );
        }
        Ok(pushed)
    }

    /// Sends the change between Git's two `versions` as one held edit, in place of the earlier one. Returns whether
    /// that is possible.
    async fn hold(
        &mut self,
        id: FileId,
        mut found: Identities<'_>,
        (earlier, past): (Option<&Held>, &Past<'_>),
        versions: [&Bytes; 2],
        about: &About,
    ) -> Result<bool> {
        self.take_out_side_commits(id, about).await?;
        let file = &self.stretch.files[&id];
        let (mut view, (mut base, places)) =
            (file.known.view.clone(), found.file_with(|it| found.base_of(it)));
        let clashing =
            places.iter().zip(&found.taken).filter(|(_, region)| found.texts.is_changed_here(region));
        let clashing = Vec::from_iter(clashing.map(|(place, _)| place.clone()));
        let rivals = rivals(&file.start.view, &clashing, past);
        let on_older = self.side_before(&rivals, &found, (&base, &places), past).await?;
        if !clashing.is_empty() && on_older.is_none() {
            let rival = match rivals.last() {
                Some(writer) => writer.edit,
                None => past.last_word().await?.unwrap_or(id.0),
            };
            let mut scaffold = Draft::new();
            lines::splice(&mut scaffold, &view, &base, clashing)?;
            let Some(sealed) = scaffold.seal_scaffold(rival, &self.outbox.signer, about)? else {
                return Ok(false);
            };
            sealed
                .operations()
                .for_each(|signed| predict::apply(&mut view, signed, 0, &Text::of(&base).bytes));
            self.outbox.stage(sealed).await?;
            // It has written the lines whose writers were not found.
            for ((_, line), written) in base.iter_mut().zip(Blame::of_view(&view).lines()) {
                *line = if line.key().is_some() { line.clone() } else { written };
            }
            for (region, place) in found.taken.iter().zip(&places) {
                let lines = found.base[region.base.clone()].iter_mut().rev();
                lines
                    .zip(base[place.after.clone()].iter().rev())
                    .for_each(|(line, (_, new))| line.clone_from(new));
            }
        }

        let mut draft = match on_older {
            Some(draft) => draft,
            None => {
                side_on(&found, &view, &base, places.iter().map(|it| (it.after.clone(), it.after.start)))?
            }
        };
        draft.wait(id);
        earlier.inspect(|held| held.drop_in(&mut draft, TrackKind::Content));
        let mut about = about.clone();
        about
            .labels
            .extend(earlier.and_then(|it| it.first_commit(TrackKind::Content)).map(record::label_first_held));
        about
            .labels
            .extend([record::label_held([self.git.id_of(versions[0])?, self.git.id_of(versions[1])?])]);
        self.outbox.beside(rival::seal(draft, &self.outbox.signer, &about)?).await?;
        self.stretch.files.get_mut(&id).expect("it was touched").is_contested = true;
        Ok(true)
    }

    /// A scaffold has one rival. Against several authors, Git's side is made on the file as it was before their edits, like
    /// any stale edit. `None` unless that had the lines which Git changes, and the side then meets more than one of them.
    async fn side_before(
        &self,
        rivals: &[&Source],
        found: &Identities<'_>,
        (base, places): (&[(&[u8], Line)], &[Change]),
        past: &Past<'_>,
    ) -> Result<Option<Draft>> {
        let (rivals, texts) = (Vec::from_iter(rivals.iter().filter(|it| !past.is_shared(it))), found.texts);
        if rivals.iter().all(|it| it.author == rivals[0].author) || texts.has_moves() {
            return Ok(None);
        }
        let ops = Vec::from_iter(rivals.iter().map(|it| it.edit.op));
        let Some(view) = past.before_all(&ops).await? else { return Ok(None) };
        let (unlike, mut starts) = (diff_lines(&texts.base.concat(), &view.lines.text), Vec::new());
        for (Region { base: at, .. }, place) in found.taken.iter().zip(places) {
            let (above, rest) = unlike.split_at(unlike.partition_point(|it| it.before.end < at.start));
            if rest.first().is_some_and(|it| it.before.start <= at.end) || place.after.len() != at.len() {
                return Ok(None);
            }
            let start = above.last().map_or(at.start, |it| it.after.end + at.start - it.before.end);
            starts.push((place.after.clone(), start));
        }
        let draft = side_on(found, &view, base, starts.into_iter())?;
        let overlap = |a: &Span, b: &Span| {
            a.edit == b.edit && a.start < b.start + b.count && b.start < a.start + a.count
        };
        let is_spent = |gaps: &Span| draft.edits().flat_map(Edit::spends).any(|own| overlap(own, gaps));
        let ops = self.client.operations(&ops).await?;
        let met = ops.iter().filter(|(it, _)| it.op.edits().iter().flat_map(Edit::spends).any(is_spent));
        let has_several = BTreeSet::from_iter(met.map(|(it, _)| it.op.author)).len() > 1;
        Ok(has_several.then_some(draft))
    }

    /// The change of a merge is held whole, so the file goes back to how its side commits found it.
    async fn take_out_side_commits(&mut self, id: FileId, about: &About) -> Result<()> {
        let (file, mut draft) = (&self.stretch.files[&id], Draft::new());
        if file.is_edited() {
            self.write(&mut draft, id, file.start.text(), None)?;
        }
        if draft.is_empty() { Ok(()) } else { self.sign_side(draft, about).await }
    }
}

/// Drafts Git's side. Each taken region is given by its lines in `base`, and by where those start in `view`.
fn side_on(
    found: &Identities,
    view: &FileView,
    base: &[(&[u8], Line)],
    places: impl Iterator<Item = (Range<usize>, usize)>,
) -> Result<Draft> {
    let (mut side, mut changes, mut draft) = (Vec::new(), Vec::new(), Draft::new());
    for (region, (at, start)) in found.taken.iter().zip(places) {
        let (first, lines) = (side.len(), found.side_of(region));
        let mut own = lines::differences(&base[at], &lines);
        // A side has only the regions in which it spends a gap.
        own.extend(own.is_empty().then_some(Change { before: 0..0, after: 0..0 }));
        changes.extend(own.into_iter().map(|Change { before, after }| Change {
            before: start + before.start..start + before.end,
            after: first + after.start..first + after.end,
        }));
        side.extend(lines);
    }
    lines::splice(&mut draft, view, &side, changes).map(|()| draft)
}

/// The edits of people's that a clash at these lines is with. The last is one that Git has not had, if possible, and whose
/// lines stand.
fn rivals<'v>(view: &'v FileView, clashing: &[Change], past: &Past) -> Vec<&'v Source> {
    let makers = Vec::from_iter(predict::items(&view.gaps).map(|(maker, _)| view.source(maker)));
    let writers = Vec::from_iter(view.authors(&view.lines));
    let standing =
        BTreeSet::from_iter(clashing.iter().flat_map(|it| &writers[it.before.clone()]).map(|it| it.edit));
    let near = clashing.iter().flat_map(|it| &makers[it.before.start..=it.before.end]);
    let peoples = near.filter(|it| it.vouched.is_none() && it.edit != view.file.0);
    let mut rivals = Vec::from_iter(peoples.copied());
    rivals.sort_by_key(|it| (!past.is_shared(it), standing.contains(&it.edit), it.stamp, it.edit));
    rivals.dedup_by_key(|it| it.edit);
    rivals
}
