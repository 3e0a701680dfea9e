//! Keeps a land from taking back work because an older version of a file has come back. Such a file lands only if it is named.

use std::ops::Range;

use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Entry, Hash, RepoPath, Result, fail};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::changes::{Change, Now, Was};
use crate::outdated::{Key, Outdated, TEXTS, carried, is_made_from, with_clashes};
use crate::stage::{Candidate, Trouble, Verdict};
use crate::tracked::hash_of;
use crate::{Land, WorkingCopy};

/// How many paths a refusal names.
const NAMED: usize = 8;
/// The versions that every edit is compared with. One would not do, as the last sync may have undone the one before.
const NEWEST: usize = 2;
/// The files whose texts are in memory together.
const AT_ONCE: usize = 4096;

/// `None` unless the change has bytes that may be old.
fn key_of(change: &Change) -> Option<Key> {
    let now = change.now.as_ref().filter(|_| change.changes_bytes())?;
    Some(change.was.as_ref().map_or(Key::of_path(&now.entry.path), |was| Key::of_file(was.tracked.file)))
}

impl WorkingCopy {
    /// Call it before a sync takes its steps. Who merges held or stuck lines may well choose the older side.
    pub(crate) fn note_outdated(&self, verdicts: &[(Candidate, Verdict)], switches: bool) -> Result<()> {
        let replaced = |(candidate, verdict): &(Candidate, Verdict)| {
            let is_plain =
                candidate.trouble.is_none() && candidate.decided.is_none() && candidate.stuck.is_none();
            let (was, path) = candidate.here.as_ref().filter(|_| is_plain)?;
            let key = match &verdict.step()?.new {
                Some((_, new)) if new.hash != was.hash => Key::of_file(candidate.file),
                // Only a delete can be taken back: not a held new file, nor one that another branch lacks.
                None if !switches && self.state.seen(was.file).is_some() => Key::of_path(path),
                _ => return None,
            };
            Some((key, was.hash))
        };
        let mut records = Vec::from_iter(verdicts.iter().filter_map(replaced));
        let merges = Vec::from_iter(verdicts.iter().filter_map(|it| self.merge_in(it).transpose()));
        for some in merges.into_iter().collect::<Result<Vec<_>>>()?.chunks(AT_ONCE) {
            records.extend(self.outdated_by_merging(some)?);
        }
        self.bases.finish();
        Outdated::of(&self.home).note(records.into_iter())
    }

    fn merge_in(&self, (candidate, verdict): &(Candidate, Verdict)) -> Result<Option<Merge>> {
        if let Some(step) =
            verdict.step().filter(|_| candidate.decided.is_none() && candidate.stuck.is_none())
            && let (Some((tracked, place)), Some(old), Some((_, new))) =
                (&candidate.here, &step.old, &step.new)
            && old.edited
            && ![old.hash, new.hash].contains(&tracked.hash)
            && let Some(local) = self.tree.look(place)?
        {
            let entry = |mode| Entry { path: place.clone(), mode };
            let was = Was { entry: entry(tracked.mode), place: place.clone(), tracked: *tracked };
            let now = Now { entry: entry(old.mode), size: local.stamp.size, hash: Some(old.hash) };
            let (change, has_markers) = (
                Change { was: Some(was), now: Some(now) },
                matches!(candidate.trouble, Some(Trouble::Marked(_))),
            );
            return Ok(Some(Merge {
                change,
                key: Key::of_file(candidate.file),
                next: new.hash,
                has_markers,
            }));
        }
        Ok(None)
    }

    /// Makes the versions that lack what these merges would let a land take back, and keeps their texts.
    ///
    /// A file that has gone back is merged like any edit, and then has some new lines, so it must be known by what it
    /// still lacks. And who merges a clash chooses between its sides, but not about the rest of what has come.
    fn outdated_by_merging(&self, merges: &[Merge]) -> Result<Vec<(Key, Hash)>> {
        let changes = Vec::from_iter(merges.iter().map(|it| it.change.clone()));
        let mut origins = self.outdated_origins(&changes)?;
        origins.iter_mut().zip(self.origins_in_git(&changes)?).for_each(|(all, more)| all.extend(more));
        let open = merges.iter().zip(origins).filter(|(it, origins)| it.has_markers || !origins.is_empty());
        let open = Vec::from_iter(open.filter_map(|(it, origins)| {
            Some((
                it,
                it.change.was.as_ref()?.tracked.hash,
                it.change.now.as_ref()?,
                origins.first().copied(),
            ))
        }));
        let wanted =
            open.iter().flat_map(|(it, base, _, origin)| origin.iter().copied().chain([*base, it.next]));
        let (kept, mut records) = (self.bases.find(wanted), Vec::new());
        for (merge, base, now, origin) in open {
            let (Some(base), Some(next)) = (text_in(&kept, &base), text_in(&kept, &merge.next)) else {
                continue;
            };
            let ours = if merge.has_markers { self.text(now)? } else { None };
            let seen = ours.map(|ours| with_clashes(base, &ours, next));
            let gone_back = origin.and_then(|it| text_in(&kept, &it)).map(|it| carried(it, base, next));
            for text in seen.into_iter().chain(gone_back).filter(|it| it != next) {
                let hash = Hash::of(&text);
                self.bases.keep(&hash, Content::Text(text.into()));
                records.push((merge.key, hash));
            }
        }
        Ok(records)
    }

    /// Refuses changes that go back, unless they are named, and gives the paths of those. A directory counts if it has no
    /// other change, and no edit of an outdated version.
    pub(crate) fn refuse_going_back(&self, changes: &[Change], how: &Land) -> Result<Vec<RepoPath>> {
        let (origins, by_git) = (self.outdated_origins(changes)?, self.put_back_by_git(changes)?);
        let (mut back, mut edited) = (Vec::new(), Vec::new());
        for ((change, origins), by_git) in changes.iter().zip(&origins).zip(by_git) {
            let (goes_back, hash) =
                (by_git || !origins.is_empty(), change.now.as_ref().and_then(|now| now.hash));
            back.extend(goes_back.then_some(change));
            let has_edit = !origins.is_empty() && hash.is_some_and(|it| !origins.contains(&it));
            edited.extend((!goes_back || has_edit).then_some(change));
        }
        let gone_back = Vec::from_iter(back.iter().map(|it| it.path().clone()));
        back.retain(|change| !change.entries().any(|it| how.scopes.contains(&it.path)));
        let is_within = |change: &Change, scope| change.entries().any(|it| it.path.is_within(scope));
        for scope in how.scopes.iter().filter(|scope| !scope.0.is_empty()) {
            if !back.is_empty() && !edited.iter().any(|it| is_within(it, scope)) {
                back.retain(|it| !is_within(it, scope));
            }
        }
        if !back.is_empty() {
            let mut paths = Vec::from_iter(back.iter().take(NAMED).map(|it| format!("{:?}", it.path())));
            paths.extend((back.len() > NAMED).then(|| format!("and {} more", back.len() - NAMED)));
            fail!(
                Invalid,
                "nothing has landed, as this takes back what earlier work did to {}, as a stale editor, a backup or `git checkout` would",
                paths.join(", ");
                "`ogv diff PATH` shows it; if you mean it, run `ogv land -m WHY . PATH...` at the top of the copy, where the `.` takes your other changes too; if not, mend the file, throw its changes away with `ogv sync --discard PATH`, or remove it if it is new"
            );
        }
        // What the user has gone back to on purpose is outdated no longer.
        let meant = changes.iter().zip(origins).filter(|_| !how.dry_run);
        let meant =
            meant.flat_map(|(it, origins)| origins.into_iter().filter_map(|hash| Some((key_of(it)?, hash))));
        Outdated::of(&self.home).forget(meant).map(|()| gone_back)
    }

    /// Notes as outdated what the files had before the clone, and refuses the changes that go back to it. Each comes with
    /// the stamp of the edit that it overwrites. Only the cluster has those versions, so no other file's are fetched.
    pub(crate) async fn refuse_going_before_the_clone(
        &self,
        client: &Client,
        overwriting: Vec<(&Change, u64)>,
        how: &Land<'_>,
    ) -> Result<Vec<RepoPath>> {
        let (outdated, cloned) = (Outdated::of(&self.home), self.home.set_up_at()?);
        let older = overwriting.into_iter().filter(|(_, stamp)| *stamp <= cloned);
        let mut older = Vec::from_iter(older.filter_map(|(it, _)| Some((it, it.was.as_ref()?, key_of(it)?))));
        let known = outdated.versions(older.iter().map(|it| it.2))?;
        older.retain(|(_, _, key)| known[key].is_empty());
        let trails = Vec::from_iter(older.iter().map(|(_, was, _)| self.state.trail(was.tracked.file)));
        let mut records = Vec::new();
        let mut keep = |place: usize, content: Content| {
            let ((_, was, key), hash) = (older[place], hash_of(&content));
            if hash != was.tracked.hash {
                self.bases.keep(&hash, content);
                records.push((key, hash));
            }
        };
        client.earlier_versions(&trails, TEXTS, &mut keep).await?;
        if records.is_empty() {
            return Ok(Vec::new());
        }
        self.bases.finish();
        outdated.note(records.into_iter().rev())?;
        self.refuse_going_back(&Vec::from_iter(older.iter().map(|it| it.0.clone())), how)
    }

    /// For each change, the versions that syncs have replaced and that it goes back to.
    fn outdated_origins(&self, changes: &[Change]) -> Result<Vec<Vec<Hash>>> {
        let versions = Outdated::of(&self.home).versions(changes.iter().filter_map(key_of))?;
        let mut suspects = Vec::from_iter(changes.iter().map(|change| Suspect {
            change,
            outdated: key_of(change).map_or(&[][..], |key| &versions[&key]),
            origins: Vec::new(),
            is_current: false,
        }));
        // An ordinary edit keeps what the last syncs have brought, so no older text is read for it.
        for ages in [0..NEWEST, NEWEST..TEXTS] {
            let open = suspects.iter_mut().filter(|it| !it.is_current && it.outdated.len() > ages.start);
            for some in Vec::from_iter(open).chunks_mut(AT_ONCE) {
                let kept = self.bases.find(some.iter().flat_map(|it| it.wanted(&ages)));
                some.par_iter_mut().try_for_each(|it| self.compare_texts(it, &ages, &kept))?;
            }
        }
        let with_equal = |Suspect { change, outdated, mut origins, .. }| {
            if let Some(now) = change.now.as_ref().filter(|_| !outdated.is_empty()) {
                let hash = if now.hash.is_some() {
                    now.hash
                } else {
                    self.tree.hash(&now.entry.path)?.map(|it| it.1)
                };
                origins.extend(hash.filter(|it| outdated.contains(it)));
            }
            Ok(origins)
        };
        suspects.into_iter().map(with_equal).collect()
    }

    fn compare_texts(
        &self,
        suspect: &mut Suspect,
        ages: &Range<usize>,
        kept: &FxHashMap<Hash, Content>,
    ) -> Result<()> {
        if let Change { was: Some(was), now: Some(now) } = suspect.change
            && let Some(base) = text_in(kept, &was.tracked.hash)
            && let Some(text) = self.text(now)?
        {
            suspect.is_current = true;
            for hash in suspect.outdated.iter().take(ages.end).skip(ages.start) {
                let is_origin = text_in(kept, hash).and_then(|former| is_made_from(former, base, &text));
                suspect.is_current &= is_origin == Some(false);
                suspect.origins.extend((is_origin == Some(true)).then_some(hash));
            }
        }
        Ok(())
    }
}

fn text_in<'a>(kept: &'a FxHashMap<Hash, Content>, hash: &Hash) -> Option<&'a [u8]> {
    if let Content::Text(text) = kept.get(hash)? { Some(text) } else { None }
}

/// A local edit that a sync merges with a newer version.
struct Merge {
    change: Change,
    key: Key,
    next: Hash,
    has_markers: bool,
}

struct Suspect<'a> {
    change: &'a Change,
    /// Newest first.
    outdated: &'a [Hash],
    /// Those that it is an edit of.
    origins: Vec<Hash>,
    /// Whether it has some of what replaced each version that it was compared with.
    is_current: bool,
}

impl Suspect<'_> {
    /// The texts that it takes to compare it with the versions of these ages.
    fn wanted(&self, ages: &Range<usize>) -> Vec<Hash> {
        let some = self.outdated.iter().take(ages.end).skip(ages.start).copied();
        self.change.was.as_ref().map_or(Vec::new(), |was| some.chain([was.tracked.hash]).collect())
    }
}
