//! Keeps a land from taking back work because an older version of a file has come back. Such a file lands only if it is named.

use std::ops::Range;

use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Entry, FileId, Hash, RepoPath, Result, fail};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::changes::{Change, Now, Was};
use crate::index::Updates;
use crate::outdated::{Key, Outdated, TEXTS, are_alike, carried, is_made_from, with_clashes};
use crate::stage::{Candidate, Stuck, Trouble, Verdict};
use crate::step::Step;
use crate::tracked::{Tracked, hash_of};
use crate::{Land, WorkingCopy};

/// How many paths a refusal names.
const NAMED: usize = 8;
/// The versions that every edit is compared with. One would not do, as the last sync may have undone the one before.
const NEWEST: usize = 2;
/// What arrives at a path that a sync leaves empty.
const NO_FILE: Hash = Hash([0; 32]);
/// The files whose texts are in memory together.
const AT_ONCE: usize = 4096;

/// What a version at `path` is filed under. The id follows a move, and the path outlasts an id.
fn keys(path: &RepoPath, file: Option<FileId>) -> impl Iterator<Item = Key> + use<> {
    [Key::of_path(path)].into_iter().chain(file.map(Key::of_file))
}

/// None unless the change has bytes that may be old.
fn keys_of(change: &Change) -> impl Iterator<Item = Key> {
    let now = change.now.iter().filter(|_| change.changes_bytes());
    now.flat_map(|now| keys(&now.entry.path, change.was.as_ref().map(|was| was.tracked.file)))
}

/// Those, and that of the user's own versions.
fn all_keys_of(change: &Change) -> impl Iterator<Item = Key> {
    let now = change.now.iter().filter(|_| change.changes_bytes());
    keys_of(change).chain(now.map(|now| Key::of_own(&now.entry.path)))
}

/// The file's path and record once the verdict is carried out, if it is in the tree.
fn arrival((candidate, verdict): &(Candidate, Verdict)) -> Option<(&RepoPath, &Tracked)> {
    match verdict {
        Verdict::Record { tracked, .. } => candidate.here.as_ref().map(|it| &it.1).zip(tracked.as_ref()),
        _ => verdict.step()?.new.as_ref().map(|(path, new)| (path, new)),
    }
}

/// Whether the user is to choose between the file's old lines and some that arrive, and may well take the old.
fn offers_a_choice(candidate: &Candidate) -> bool {
    matches!(candidate.trouble, Some(Trouble::Marked(_)))
        && !matches!(candidate.stuck, Some(Stuck::Brought(..)))
        || matches!(candidate.stuck, Some(Stuck::Kept(..)))
        || candidate.decided.is_some()
}

impl WorkingCopy {
    /// Call it before a sync takes its steps.
    pub(crate) fn note_outdated(&self, verdicts: &[(Candidate, Verdict)], switches: bool) -> Result<()> {
        let mut records = Vec::new();
        for each @ (candidate, verdict) in verdicts {
            let (new, leaves) = (arrival(each), verdict.step().and_then(Step::leaving).is_some());
            let new = new.filter(|(_, new)| candidate.here.as_ref().is_none_or(|it| it.0.hash != new.hash));
            records.extend(new.map(|(path, new)| (Key::of_arrivals(path), new.hash)));
            let Some((was, place)) = &candidate.here else { continue };
            let mut under = Vec::new();
            if let Some((path, _)) = new.filter(|_| !offers_a_choice(candidate)) {
                under.extend(keys(path, Some(candidate.file)));
            }
            let takes_back = match arrival(each) {
                Some(_) => was.hash != Hash::of(b""),
                // Only a delete can be taken back: not a held new file, nor one that another branch lacks.
                None => !switches && candidate.trouble.is_none() && self.state.seen(was.file).is_some(),
            };
            if leaves && takes_back {
                under.push(Key::of_path(place));
                records.push((Key::of_arrivals(place), NO_FILE));
            }
            records.extend(under.into_iter().map(|key| (key, was.hash)));
        }
        let merges = Vec::from_iter(verdicts.iter().filter_map(|it| self.merge_in(it).transpose()));
        for some in merges.into_iter().collect::<Result<Vec<_>>>()?.chunks(AT_ONCE) {
            records.extend(self.outdated_by_merging(some)?);
        }
        self.bases.finish();
        Outdated::of(&self.home).note(records.into_iter())
    }

    /// Call it before the index gets what has landed.
    pub(crate) fn note_landed(&self, updates: &Updates) -> Result<()> {
        let before = self.index.get(updates.keys().cloned())?;
        let replaced =
            before.iter().filter(|(path, was)| updates[*path].is_none_or(|it| it.hash != was.hash));
        let (replaced, outdated) = (Vec::from_iter(replaced), Outdated::of(&self.home));
        outdated.note(replaced.iter().map(|(path, was)| (Key::of_lands(path), was.hash)))?;
        let counted = self.count_own(&Vec::from_iter(replaced.iter().map(|it| it.0)), Key::of_merges)?;
        outdated.forget(counted.into_iter())
    }

    /// For files that are first seen on a volume as they differ. It may have been filled before the copy's own lands.
    pub(crate) fn doubt_lands(&self, paths: &[&RepoPath]) -> Result<()> {
        self.count_own(paths, Key::of_lands).map(drop)
    }

    /// Makes outdated versions of those that these paths have under `key`, and gives their records there.
    fn count_own(&self, paths: &[&RepoPath], key: fn(&RepoPath) -> Key) -> Result<Vec<(Key, Hash)>> {
        let outdated = Outdated::of(&self.home);
        let versions = outdated.versions(paths.iter().map(|it| key(it)))?;
        let all = || {
            paths.iter().flat_map(|path| versions[&key(path)].iter().rev().map(move |hash| (*path, *hash)))
        };
        outdated.note(all().map(|(path, hash)| (Key::of_own(path), hash)))?;
        Ok(all().map(|(path, hash)| (key(path), hash)).collect())
    }

    fn merge_in(&self, (candidate, verdict): &(Candidate, Verdict)) -> Result<Option<Merge>> {
        let without_stuck =
            if let Some(Stuck::Kept(_, base)) = &candidate.stuck { Some(base.clone()) } else { None };
        if let Some(step) = verdict.step()
            && let (Some((tracked, place)), Some(old), Some((path, new))) =
                (&candidate.here, &step.old, &step.new)
            && (without_stuck.is_some() || old.edited && ![old.hash, new.hash].contains(&tracked.hash))
            && let Some(local) = self.tree.look(place)?
        {
            let entry = |mode| Entry { path: place.clone(), mode };
            let was = Was { entry: entry(tracked.mode), place: place.clone(), tracked: *tracked };
            let now = Now { entry: entry(old.mode), size: local.stamp.size, hash: Some(old.hash) };
            return Ok(Some(Merge {
                change: Change { was: Some(was), now: Some(now) },
                keys: keys(path, Some(candidate.file)).collect(),
                next: new.hash,
                offers_a_choice: offers_a_choice(candidate),
                without_stuck,
            }));
        }
        Ok(None)
    }

    /// Makes the versions that lack what these merges would let a land take back, and keeps their texts.
    ///
    /// A file that has gone back is merged like any edit, and then has some new lines, so it must be known by what it
    /// still lacks. And who merges a clash chooses between its sides, but not about the rest of what has come.
    /// An editor may also keep the edit as it was, until after the merged file has landed.
    fn outdated_by_merging(&self, merges: &[Merge]) -> Result<Vec<(Key, Hash)>> {
        let changes = Vec::from_iter(merges.iter().map(|it| it.change.clone()));
        let mut origins = self.outdated_origins(&changes)?;
        origins.iter_mut().zip(self.origins_in_git(&changes)?).for_each(|(all, more)| all.extend(more));
        let open = Vec::from_iter(merges.iter().zip(origins).filter_map(|(it, origins)| {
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
            let ours = self.text(now)?;
            let lacks_some = |ours: &&Bytes| !merge.offers_a_choice && carried(ours, base, next) != **ours;
            if let Some(ours) = ours.as_ref().filter(lacks_some) {
                let hash = Hash::of(ours);
                self.bases.keep(&hash, Content::Text(ours.clone()));
                records.push((Key::of_merges(&now.entry.path), hash));
            }
            let seen = ours
                .filter(|_| merge.offers_a_choice)
                .map(|ours| with_clashes(merge.without_stuck.as_deref().unwrap_or(base), &ours, next));
            let gone_back = origin.and_then(|it| text_in(&kept, &it)).map(|it| carried(it, base, next));
            for text in seen.into_iter().chain(gone_back).filter(|it| it != next) {
                let hash = Hash::of(&text);
                self.bases.keep(&hash, Content::Text(text.into()));
                records.extend(merge.keys.iter().map(|key| (*key, hash)));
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
        let meant = meant.flat_map(|(it, origins)| origins.into_iter().map(move |hash| (it, hash)));
        let meant = meant.flat_map(|(it, hash)| all_keys_of(it).map(move |key| (key, hash)));
        Outdated::of(&self.home).forget(meant).map(|()| gone_back)
    }

    /// Fetches the earlier versions that the copy has had but has no text of, and refuses the changes that go back to
    /// them. Each change comes with the stamp of the edit that it overwrites, so no other file's are fetched.
    ///
    /// A version from before the clone that differs only in layout may also be a formatter's work. It counts only if the
    /// copy's own Git has it, or the file's time is from before the clone too.
    pub(crate) async fn refuse_going_back_unseen(
        &self,
        client: &Client,
        overwriting: Vec<(&Change, u64)>,
        how: &Land<'_>,
    ) -> Result<Vec<RepoPath>> {
        let (outdated, cloned) = (Outdated::of(&self.home), self.home.set_up_at()?);
        let known = outdated.versions(overwriting.iter().flat_map(|it| keys_of(it.0)))?;
        let newest = |change| keys_of(change).find_map(|key| known[&key].first().copied());
        let bases = overwriting
            .iter()
            .flat_map(|(it, _)| it.was.iter().map(|was| was.tracked.hash).chain(newest(it)));
        let kept = self.bases.find(bases);
        // Each comes with whether all its versions count.
        let mut wanted = Vec::new();
        for (change, was, stamp) in
            overwriting.iter().filter_map(|(it, at)| Some((*it, it.was.as_ref()?, *at)))
        {
            match newest(change) {
                Some(former) if [former, was.tracked.hash].iter().all(|it| kept.contains_key(it)) => {}
                Some(_) => wanted.push((change, was, true)),
                None if stamp > cloned => {}
                None => {
                    let is_old =
                        self.tree.look(change.path())?.is_some_and(|it| it.stamp.written_ms() < cloned);
                    wanted.push((change, was, is_old));
                }
            }
        }
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        let in_git = self.versions_in_git(&Vec::from_iter(wanted.iter().map(|it| it.0.path())));
        let trails = Vec::from_iter(wanted.iter().map(|(_, was, _)| self.state.trail(was.tracked.file)));
        let mut records = Vec::new();
        let mut keep = |place: usize, content: Content| {
            let ((change, was, all_count), hash) = (wanted[place], hash_of(&content));
            let is_respelled = || matches!((&content, text_in(&kept, &was.tracked.hash)), (Content::Text(old), Some(base)) if substance(old).eq(substance(base)));
            if hash != was.tracked.hash && (all_count || in_git[place].contains(&hash) || !is_respelled()) {
                self.bases.keep(&hash, content);
                records.extend(keys_of(change).map(|key| (key, hash)));
            }
        };
        client.earlier_versions(&trails, TEXTS, &mut keep).await?;
        if records.is_empty() {
            return Ok(Vec::new());
        }
        self.bases.finish();
        self.bases(Some(client), &Vec::from_iter(wanted.iter().map(|it| it.1))).await?;
        outdated.note(records.into_iter().rev())?;
        self.refuse_going_back(&Vec::from_iter(wanted.iter().map(|it| it.0.clone())), how)
    }

    /// For each change, the versions that syncs have replaced and that it goes back to.
    fn outdated_origins(&self, changes: &[Change]) -> Result<Vec<Vec<Hash>>> {
        let outdated = Outdated::of(&self.home);
        let versions = outdated.versions(changes.iter().flat_map(all_keys_of))?;
        let known = changes.iter().filter(|it| keys_of(it).any(|key| !versions[&key].is_empty()));
        let (arrivals, mut suspects) =
            (outdated.versions(known.map(|it| Key::of_arrivals(it.path())))?, Vec::new());
        for (place, change) in changes.iter().enumerate() {
            let mut keys = Vec::from_iter(all_keys_of(change).filter(|key| !versions[key].is_empty()));
            keys.dedup_by_key(|key| &versions[key]);
            suspects.extend(keys.into_iter().map(|key| Suspect {
                place,
                change,
                outdated: &versions[&key],
                // Not all that has replaced an own version is others'.
                arrivals: match key == Key::of_own(change.path()) {
                    true => &[],
                    false => &arrivals[&Key::of_arrivals(change.path())],
                },
                origins: Vec::new(),
                is_current: false,
            }));
        }
        // An ordinary edit keeps what the last syncs have brought, so no older text is read for it.
        for ages in [0..NEWEST, NEWEST..TEXTS] {
            let open = suspects.iter_mut().filter(|it| !it.is_current && it.outdated.len() > ages.start);
            for some in Vec::from_iter(open).chunks_mut(AT_ONCE) {
                let kept = self.bases.find(some.iter().flat_map(|it| it.wanted(&ages)));
                some.par_iter_mut().try_for_each(|it| self.compare_texts(it, &ages, &kept))?;
            }
        }
        let mut all = vec![Vec::new(); changes.len()];
        for Suspect { place, change, outdated, origins, .. } in suspects {
            let hash = match change.now.as_ref().and_then(|now| now.hash) {
                None => self.tree.hash(change.path())?.map(|it| it.1),
                known => known,
            };
            all[place].extend(origins.into_iter().chain(hash.filter(|it| outdated.contains(it))));
        }
        Ok(all)
    }

    fn compare_texts(
        &self,
        suspect: &mut Suspect,
        ages: &Range<usize>,
        kept: &FxHashMap<Hash, Content>,
    ) -> Result<()> {
        let Change { was, now: Some(now) } = suspect.change else { return Ok(()) };
        let Some(text) = self.text(now)? else { return Ok(()) };
        let Some(was) = was else {
            // If a sync has taken a file from this path, its last version stands for all.
            let (last, was_taken) = (suspect.outdated[0], suspect.arrivals.first() == Some(&NO_FILE));
            let is_back =
                was_taken && text_in(kept, &last).is_some_and(|it| are_alike(&now.entry.path, it, &text));
            suspect.origins.extend(is_back.then_some(last));
            suspect.is_current = true;
            return Ok(());
        };
        let Some(base) = text_in(kept, &was.tracked.hash) else { return Ok(()) };
        suspect.is_current = true;
        for (age, hash) in suspect.outdated.iter().enumerate().take(ages.end).skip(ages.start) {
            let mut since = suspect.outdated[..age].iter().chain([&was.tracked.hash]);
            let of_others = since.all(|it| suspect.arrivals.contains(it));
            let is_origin =
                text_in(kept, hash).and_then(|former| is_made_from(former, base, &text, of_others));
            suspect.is_current &= is_origin == Some(false);
            suspect.origins.extend((is_origin == Some(true)).then_some(hash));
        }
        Ok(())
    }
}

/// All but what formatters change. A fix may well change only an operator or a bracket.
fn substance(text: &[u8]) -> impl Iterator<Item = &u8> {
    text.iter().filter(|it| !it.is_ascii_whitespace() && !b",\"'".contains(it))
}

fn text_in<'a>(kept: &'a FxHashMap<Hash, Content>, hash: &Hash) -> Option<&'a [u8]> {
    if let Content::Text(text) = kept.get(hash)? { Some(text) } else { None }
}

/// A local edit that a sync merges with a newer version.
struct Merge {
    change: Change,
    keys: Vec<Key>,
    next: Hash,
    offers_a_choice: bool,
    /// What the merge starts from, if the version on record has a stuck edit.
    without_stuck: Option<Bytes>,
}

struct Suspect<'a> {
    /// Among the changes.
    place: usize,
    change: &'a Change,
    /// Newest first.
    outdated: &'a [Hash],
    /// The versions that syncs have brought to its path.
    arrivals: &'a [Hash],
    /// Those that it is an edit of.
    origins: Vec<Hash>,
    /// Whether it has some of what replaced each version that it was compared with.
    is_current: bool,
}

impl Suspect<'_> {
    /// The texts that it takes to compare it with the versions of these ages.
    fn wanted(&self, ages: &Range<usize>) -> Vec<Hash> {
        let some = self.outdated.iter().take(ages.end).skip(ages.start).copied();
        some.chain(self.change.was.as_ref().map(|was| was.tracked.hash)).collect()
    }
}
