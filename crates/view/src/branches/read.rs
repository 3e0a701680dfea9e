//! Branches at a cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use ogv_core::api::{BranchFacts, BranchFilter, BranchReading, Merged, OpenBranch, Page, Said};
use ogv_core::branch::{Settling, hash_of_state};
use ogv_core::{Age, EditId, OpId, Position, Result, Shard, ShardSet, ShortId, codec, fail, limits};

use super::abridge::abridge;
use super::{Branches, Gist, Outline, WorkRow, key_of};
use crate::storage::{BranchKey, Key, ShortPosition};
use crate::{Snapshot, View};

/// A branch that takes more look-ups than this is slow to read.
pub(super) const QUICK_ROWS: usize = 256;

/// An open work: where it is stored, and its bytes if the view has them.
pub type OpenWork = (OpId, Position, Option<Bytes>);

/// What a cut has under a name.
#[derive(Default)]
struct Acts {
    next_number: u64,
    /// In the order of laying.
    open: Vec<(Outline, Position, Option<Bytes>)>,
    /// The reviews and tests, by number. Those from before the open work may be missing.
    said: Vec<Outline>,
    /// The changes that have merged the work which was passed over.
    merged_by: BTreeSet<OpId>,
    last_work: Option<(u64, OpId)>,
    /// If all work is passed over, the attempts at that which is not merged.
    attempts: BTreeSet<OpId>,
}

impl Acts {
    fn narrow_to(&mut self, works: &[OpId]) {
        if self.open.extract_if(.., |(work, ..)| works.binary_search(&work.op).is_err()).count() == 0 {
            return;
        }
        let state = hash_of_state(self.open.iter().map(|(work, ..)| work.op));
        let last = self.open.last().map(|(work, ..)| work.number);
        for later in self.said.iter_mut().filter(|it| Some(it.number) > last) {
            if let Gist::Review(review) = &mut later.gist
                && !review.approves
            {
                review.state = state;
            }
        }
    }
}

impl Branches {
    fn within(&self, at: ShortPosition, snapshot: &Snapshot) -> Result<Option<Position>> {
        Ok(Some(self.storage.position(at)?).filter(|&at| snapshot.cut.contains(at)))
    }

    /// How a work has ended by `snapshot`: by some change, or with `None` by a close.
    fn ends(&self, work: &WorkRow, snapshot: &Snapshot) -> Result<Vec<Option<OpId>>> {
        let end = |&(at, change)| self.within(at, snapshot).map(|at| at.map(|_| change)).transpose();
        work.ends.iter().filter_map(end).collect()
    }

    /// With `whole`, it passes over all the work that has ended.
    fn acts(&self, branch: BranchKey, whole: bool, snapshot: &Snapshot) -> Result<Acts> {
        let (head, mut acts) = (self.head(branch)?, Acts::default());
        let floor = if whole || head.ended > snapshot.lower { Some(0) } else { head.floor };
        self.each_act(branch, |(outline, copies)| {
            let copies = copies.into_iter().filter_map(|at| self.within(at, snapshot).transpose());
            let Some(at) = copies.collect::<Result<Vec<_>>>()?.into_iter().min() else {
                return Ok(ControlFlow::Continue(()));
            };
            acts.next_number = acts.next_number.max(outline.number.saturating_add(1));
            let is_before = |(last, _)| outline.number < last;
            if floor.is_none_or(|floor| outline.number < floor) && acts.last_work.is_some_and(is_before) {
                return Ok(ControlFlow::Break(()));
            }
            match outline.gist {
                Gist::Work { .. } => {
                    acts.last_work = acts.last_work.max(Some((outline.number, outline.op)));
                    let work = self.work(branch, outline.op)?.unwrap_or_default();
                    let ends = self.ends(&work, snapshot)?;
                    if whole && ends.iter().all(Option::is_none) {
                        for &(at, _, attempt) in &work.attempts {
                            acts.attempts.extend(self.within(at, snapshot)?.map(|_| attempt));
                        }
                    }
                    match ends {
                        ends if ends.is_empty() => acts.open.push((outline, at, work.bytes)),
                        ends => acts.merged_by.extend(ends.into_iter().flatten()),
                    }
                }
                Gist::Review(_) | Gist::Test(_) => acts.said.push(outline),
                Gist::Close(_) => {}
            }
            Ok(ControlFlow::Continue(()))
        })?;
        acts.open.sort_unstable_by_key(|(it, ..)| (it.number, it.op));
        acts.said.sort_unstable_by_key(|it| (it.number, it.op));
        Ok(acts)
    }

    /// The published merges by some `changes` and of some `works`, oldest first.
    fn merges(
        &self,
        branch: BranchKey,
        mut changes: BTreeSet<OpId>,
        works: BTreeSet<OpId>,
        snapshot: &Snapshot,
    ) -> Result<Vec<Merged>> {
        for op in works {
            changes.extend(
                self.ends(&self.work(branch, op)?.unwrap_or_default(), snapshot)?.into_iter().flatten(),
            );
        }
        let merge = |change| self.storage.rows.get::<Merged>(Key::Merge(change, branch)).transpose();
        let mut merges = changes.into_iter().filter_map(merge).collect::<Result<Vec<_>>>()?;
        merges.sort_by_key(|it| it.stamp);
        Ok(merges)
    }

    /// The changes that have merged some of a branch's `notes`.
    fn mergers_of(
        &self,
        branch: BranchKey,
        notes: &BTreeSet<ShortId>,
        snapshot: &Snapshot,
    ) -> Result<BTreeSet<OpId>> {
        if notes.is_empty() {
            return Ok(BTreeSet::new());
        }
        let all =
            self.merges(branch, self.acts(branch, true, snapshot)?.merged_by, BTreeSet::new(), snapshot)?;
        let has_one = |it: &Merged| it.merge.made.iter().any(|(own, _)| notes.contains(&own.0.short_id()));
        Ok(all.into_iter().filter(has_one).map(|it| it.change).collect())
    }

    /// Those of `edits` that one of `merges` has applied: it has them, and no edit that settles them.
    fn applied(&self, branch: BranchKey, edits: &BTreeSet<EditId>, merges: &[Merged]) -> Result<Vec<EditId>> {
        let mut applied = BTreeSet::new();
        for works in merges.iter().map(|it| &it.merge.works) {
            let mut own =
                BTreeSet::from_iter(edits.iter().copied().filter(|it| works.binary_search(&it.op).is_ok()));
            let mut all = Vec::new();
            for &op in if own.is_empty() { &[][..] } else { works } {
                all.extend(self.work(branch, op)?.into_iter().flat_map(|work| work.settles));
            }
            Settling::outcome(all).keys().for_each(|it| _ = own.remove(it));
            applied.extend(own);
        }
        Ok(applied.into_iter().collect())
    }
}

impl View {
    /// Whether [`View::branch`] has only a few rows to read.
    pub fn is_short_branch(&self, name: &str, snapshot: &Snapshot) -> Result<bool> {
        let head = self.branches.head(key_of(name))?;
        Ok(head.weight <= QUICK_ROWS && head.ended <= snapshot.lower)
    }

    /// A branch without its `works`, and those that are not known apart. Keys are judged at the time `now`.
    ///
    /// Given a `state`, which ascends, it is as if no other work were open. A rejection of it with more work rejects it too.
    pub fn branch(
        &self,
        BranchReading { name, known, all_merges }: &BranchReading,
        state: Option<&[OpId]>,
        now: u64,
        snapshot: &Snapshot,
    ) -> Result<(BranchFacts, Vec<OpenWork>)> {
        let (branches, branch) = (&self.branches, key_of(name));
        let mut acts = branches.acts(branch, *all_merges, snapshot)?;
        if let Some(state) = state {
            acts.narrow_to(state);
        }
        let (mut named, mut settled, mut notes) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (Outline { gist, .. }, ..) in &acts.open {
            if let Gist::Work { files, passes, settles, .. } = gist {
                notes.extend(passes.iter().copied());
                named.extend(files.iter().copied().chain(settles.iter().map(|it| it.edit.op)));
                settled.extend(settles.iter().map(|it| it.edit));
            }
        }
        let passed = if *all_merges {
            acts.merged_by.clone()
        } else {
            branches.mergers_of(branch, &notes, snapshot)?
        };
        let merges = branches.merges(branch, passed, named, snapshot)?;
        let mut is_merging = false;
        for &attempt in &acts.attempts {
            is_merging |= self.steps_of(attempt, snapshot)?.is_empty();
        }
        let facts = BranchFacts {
            is_merging,
            open: self.open_branch(name, &acts, now, snapshot)?,
            next_number: acts.next_number,
            works: Page::default(),
            last_work: acts.last_work.map(|(_, op)| op),
            applied: branches.applied(branch, &settled, &merges)?,
            merges,
        };
        let works = acts.open.into_iter().map(|(work, at, bytes)| (work.op, at, bytes));
        Ok((facts, works.filter(|(op, ..)| known.binary_search(op).is_err()).collect()))
    }

    fn open_branch(
        &self,
        name: &str,
        acts: &Acts,
        now: u64,
        snapshot: &Snapshot,
    ) -> Result<Option<OpenBranch>> {
        let works = || acts.open.iter().map(|(work, ..)| work);
        let start =
            works().rfind(|it| matches!(it.gist, Gist::Work { sets_base: true, .. })).or(works().next());
        let (Some(first), Some(&Gist::Work { tag, .. })) =
            (works().next().map(|it| it.number), start.map(|it| &it.gist))
        else {
            return Ok(None);
        };
        let catalog = self.catalog();
        let signatory = |grant| match catalog.signatory(grant, now) {
            Some(found) => Ok(found),
            None => {
                fail!(Corrupt, "the view lacks the grant {grant}, which has signed for the branch {name}")
            }
        };
        let authors = BTreeSet::from_iter(works().map(|it| it.author));
        let mut credited = BTreeMap::new();
        for work in works() {
            let Gist::Work { credited: writers, .. } = &work.gist else { continue };
            for writer in writers.difference(&authors).filter_map(|&grant| catalog.signatory(grant, now)) {
                if signatory(work.author)?.acts_for(&writer) {
                    credited.insert(writer.grant, writer);
                }
            }
        }
        // A file that is restored or moved brings its lines with no credit.
        let signatories = authors.iter().copied().map(signatory).collect::<Result<Vec<_>>>()?;
        for author in &signatories {
            let grants = author.sponsors.iter().flat_map(|(key, _)| catalog.of_key(*key));
            let grants = grants
                .chain(author.sponsors.last().into_iter().flat_map(|(_, person)| catalog.of_name(person)));
            let others =
                grants.filter(|it| !authors.contains(it)).filter_map(|it| catalog.signatory(it, now));
            credited.extend(others.filter(|it| author.acts_for(it)).map(|it| (it.grant, it)));
        }
        let mut open = OpenBranch {
            name: name.into(),
            state: hash_of_state(works().map(|it| it.op)),
            works: works().map(|it| it.op).collect(),
            tag,
            title: works().map(|it| &it.message).find(|it| !it.is_empty()).cloned().unwrap_or_default(),
            opened: works().map(|it| it.stamp).min().unwrap_or_default(),
            changed: works().map(|it| it.stamp).max().unwrap_or_default(),
            authors: signatories,
            credited: credited.into_values().collect(),
            reviews: Vec::new(),
            tests: Vec::new(),
        };
        for &Outline { op, number, author, stamp, ref message, ref gist } in &acts.said {
            match gist {
                Gist::Review(review) if number >= first => {
                    let (by, message) = (signatory(author)?, message.clone());
                    open.reviews.push(Said { op, by, number, stamp, message, what: *review });
                }
                Gist::Test(test) if number >= first && test.states.last() == Some(&open.state) => {
                    let (by, message) = (signatory(author)?, message.clone());
                    open.tests.push(Said { op, by, number, stamp, message, what: test.clone() });
                }
                _ => {}
            }
        }
        abridge(&mut open, || catalog.rules(snapshot));
        catalog.check().map(|()| Some(open))
    }

    /// Up to `limit` of the open branches of `shards`, by name.
    pub fn branches(
        &self,
        (filter, shards): (&BranchFilter, ShardSet),
        (after, limit): (Option<&str>, usize),
        now: u64,
        snapshot: &Snapshot,
    ) -> Result<Page<OpenBranch>> {
        let (rows, mut names) = (&self.storage.rows, BTreeSet::new());
        let mut note = |_: &[u8], (name, shard): (String, Shard)| {
            let is_sought = name.starts_with(&filter.prefix) && Some(name.as_str()) > after;
            names.extend((is_sought && shards.contains(shard)).then_some(name));
            Ok(ControlFlow::<()>::Continue(()))
        };
        let [all, first] =
            [&filter.prefix[..], after.unwrap_or_default()].map(|it| Key::OpenBranch(it).bytes());
        rows.scan(&all, &first, &mut note)?;
        let since = Key::ClosedBranch(snapshot.lower + 1, BranchKey::default());
        rows.scan(&since.kind(), &since.bytes(), &mut note)?;

        let (mut items, mut bytes) = (Vec::new(), 0);
        for name in names {
            if items.len() == limit || bytes >= limits::PAGE_BYTES {
                return Ok(Page { items, more: true });
            }
            let acts = self.branches.acts(key_of(&name), false, snapshot)?;
            if let Some(open) = self.open_branch(&name, &acts, now, snapshot)?.filter(|it| filter.passes(it))
            {
                bytes += codec::size(&open);
                items.push(open);
            }
        }
        Ok(Page { items, more: false })
    }

    /// The pending attempts that would merge some of the same work as `change`, as far as `shards` go.
    pub(crate) fn rival_merges(
        &self,
        change: OpId,
        shards: ShardSet,
        snapshot: &Snapshot,
    ) -> Result<Vec<(Age, OpId)>> {
        let (branches, mut attempts, mut pending) = (&self.branches, BTreeSet::new(), Vec::new());
        for Merged { merge, .. } in branches.merges_by(change, shards)? {
            for &op in &merge.works {
                for (at, age, attempt) in branches.work(key_of(&merge.name), op)?.unwrap_or_default().attempts
                {
                    attempts.extend(branches.within(at, snapshot)?.map(|_| (age, attempt)));
                }
            }
        }
        for (age, attempt) in attempts.into_iter().filter(|(age, _)| age.first != change) {
            pending.extend(self.steps_of(attempt, snapshot)?.is_empty().then_some((age, attempt)));
        }
        Ok(pending)
    }
}
