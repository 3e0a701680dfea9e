//! The branches whose names are of this view's shards. Nothing here is touched when main moves.
//!
//! Each row names the packs that it comes from, so a branch can be read at any cut. To apply a pack again changes nothing,
//! so the rows of a shard that is lost can stay until it is gained again.

mod abridge;
mod read;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use ogv_core::api::{Merged, SAID_BYTES};
use ogv_core::branch::{Act, Review, Settling, Test};
use ogv_core::{Age, EditId, Hash, OpId, Result, Shard, ShardSet, ShortId, Signed};
use serde::{Deserialize, Serialize};

use crate::shards::Pass;
use crate::slice::ClaimOutline;
use crate::storage::{BranchKey, Key, ShortPosition, Storage};
use crate::timeline::{Applied, Tick};

/// Open work up to this size is kept here, so that one call to one node reads a branch. The stores have the rest.
const KEPT_BYTES: usize = 16 << 10;

/// What a view needs of an operation on a branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Deed {
    name: String,
    outline: Outline,
    bytes: Option<Bytes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Outline {
    op: OpId,
    number: u64,
    author: OpId,
    stamp: u64,
    /// Of work, only the first line.
    message: String,
    gist: Gist,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Gist {
    /// `files` are the operations that created those which it changes, and `credited` the grants of its credits.
    Work {
        tag: Option<OpId>,
        sets_base: bool,
        files: BTreeSet<OpId>,
        /// The notes that it passes, unless it is laid by the rules of old work.
        passes: BTreeSet<ShortId>,
        credited: BTreeSet<OpId>,
        settles: Vec<Settling>,
    },
    Close(Vec<OpId>),
    Review(Review),
    Test(Test),
}

/// With each pack that has its operation.
type ActRow = (Outline, Vec<ShortPosition>);

#[derive(Default, Serialize, Deserialize)]
struct WorkRow {
    /// While it is open, and if it is small.
    bytes: Option<Bytes>,
    settles: Vec<Settling>,
    /// The packs that take it off its branch, each with the change if that is by a merge.
    ends: Vec<(ShortPosition, Option<OpId>)>,
    /// The attempts to merge it.
    attempts: Vec<(ShortPosition, Age, OpId)>,
}

/// Spares a read the past of a name that is used again and again.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    /// The lowest number of any work that is open now.
    floor: Option<u64>,
    /// When work last ended. A cut that lacks that may have open work below the floor.
    ended: Tick,
    /// About how many look-ups the acts take that have come since it last had no open work.
    weight: usize,
}

impl Deed {
    /// With the shard that it is for.
    pub fn of(signed: &Signed) -> Option<(Shard, Deed)> {
        let (op, branch) = (&signed.op, signed.op.branch()?);
        let mut message = &op.message[..op.message.floor_char_boundary(SAID_BYTES)];
        let gist = match &branch.act {
            Act::Work(work) => {
                message = message.lines().next().unwrap_or_default();
                let files = work.edits.iter().map(|edit| edit.file(EditId { op: signed.id, index: 0 }).0.op);
                let passes = work.edits.iter().flat_map(|edit| &edit.terms().passes);
                Gist::Work {
                    tag: work.tag,
                    sets_base: op.sets_base(),
                    files: files.filter(|&op| op != signed.id).collect(),
                    passes: passes.filter(|_| op.series().is_some()).copied().collect(),
                    credited: work
                        .edits
                        .iter()
                        .flat_map(|it| &it.terms().credits)
                        .map(|it| it.author)
                        .collect(),
                    settles: Settling::of(signed).collect(),
                }
            }
            Act::Close(works) => Gist::Close(works.clone()),
            Act::Review(review) => Gist::Review(*review),
            Act::Test(test) => Gist::Test(test.clone()),
        };
        let (number, message) = (branch.number, message.into());
        let outline = Outline { op: signed.id, number, author: op.author, stamp: op.stamp, message, gist };
        let bytes =
            (branch.work().is_some() && signed.bytes.len() <= KEPT_BYTES).then(|| signed.bytes.clone());
        Some((Shard::of_branch(&branch.name), Deed { name: branch.name.clone(), outline, bytes }))
    }
}

fn key_of(name: &str) -> BranchKey {
    Hash::of(name.as_bytes()).0.as_chunks().0[0]
}

fn add_once<T: PartialEq>(items: &mut Vec<T>, item: T) {
    if !items.contains(&item) {
        items.push(item);
    }
}

pub struct Branches {
    storage: Arc<Storage>,
    /// Until it has any, no claim costs a look-up here.
    has_merges: AtomicBool,
}

impl Branches {
    pub fn load(storage: Arc<Storage>) -> Result<Self> {
        let kind = Key::Merge(OpId::default(), BranchKey::default()).kind();
        let any = storage.rows.scan(&kind, &[], |_, _: Merged| Ok(ControlFlow::Break(())))?;
        Ok(Self { storage, has_merges: any.is_some().into() })
    }

    pub fn add_deed(&self, Deed { name, outline, bytes }: Deed, pack: Applied) -> Result<()> {
        let (rows, branch, &Outline { op, number, .. }) = (&self.storage.rows, key_of(&name), &outline);
        let key = Key::Act(branch, number, op);
        let mut copies = rows.get::<ActRow>(key)?.map(|row| row.1).unwrap_or_default();
        add_once(&mut copies, self.storage.shorten(pack.position));
        rows.put(key, &(&outline, copies));
        let mut head = self.head(branch)?;
        head.weight += if let Gist::Work { files, passes, settles, .. } = &outline.gist {
            2 + files.len() + settles.len() + if passes.is_empty() { 0 } else { read::QUICK_ROWS }
        } else {
            1
        };
        match outline.gist {
            Gist::Work { settles, .. } if !rows.has(&Key::Work(branch, op).bytes())? => {
                rows.put(Key::Work(branch, op), &WorkRow { bytes, settles, ..WorkRow::default() });
                if head.floor.is_none() {
                    rows.put(Key::OpenBranch(&name), &(&name, Shard::of_branch(&name)));
                }
                head.floor = Some(head.floor.map_or(number, |floor| floor.min(number)));
            }
            Gist::Close(works) => return self.end(&name, &works, None, pack),
            Gist::Work { .. } | Gist::Review(_) | Gist::Test(_) => {}
        }
        rows.put(Key::Branch(branch), &head);
        Ok(())
    }

    /// Notes a change that merges, or an attempt at one. Both have a condition.
    pub fn add_claim(&self, claim: &ClaimOutline, pack: Applied, pass: Pass) -> Result<()> {
        let (rows, &ClaimOutline { id, author, stamp, .. }) = (&self.storage.rows, claim);
        let merges = claim.driver.merging().into_iter().flat_map(|it| &it.merges);
        for merge in merges.filter(|it| pass.shards.contains(Shard::of_branch(&it.name))) {
            self.has_merges.store(true, SeqCst);
            rows.put(
                Key::Merge(id, key_of(&merge.name)),
                &Merged { change: id, author, stamp, merge: merge.clone() },
            );
        }
        let Some(attempt) = claim.attempt().filter(|_| claim.read.is_some()) else { return Ok(()) };
        for Merged { merge, .. } in self.merges_by(attempt.change, pass.shards)? {
            let attempt = (self.storage.shorten(pack.position), claim.age(), id);
            self.change_works(key_of(&merge.name), &merge.works, |work| {
                add_once(&mut work.attempts, attempt)
            })?;
        }
        Ok(())
    }

    /// Notes that an attempt at `change` is published.
    pub fn add_publish(&self, change: OpId, pack: Applied, pass: Pass) -> Result<()> {
        let merges = self.merges_by(change, pass.shards)?;
        merges
            .iter()
            .try_for_each(|Merged { merge, .. }| self.end(&merge.name, &merge.works, Some(change), pack))
    }

    fn end(&self, name: &str, works: &[OpId], change: Option<OpId>, pack: Applied) -> Result<()> {
        let (rows, branch) = (&self.storage.rows, key_of(name));
        self.change_works(branch, works, |work| {
            work.bytes = None;
            add_once(&mut work.ends, (self.storage.shorten(pack.position), change));
        })?;
        let (head, mut floor) = (self.head(branch)?, None);
        self.each_act(branch, |(Outline { op, number, gist, .. }, _)| {
            if head.floor.is_none_or(|floor| number < floor) {
                return Ok(ControlFlow::Break(()));
            }
            if matches!(gist, Gist::Work { .. })
                && self.work(branch, op)?.is_some_and(|it| it.ends.is_empty())
            {
                floor = Some(number);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let ended = head.ended.max(pack.tick);
        rows.put(Key::Branch(branch), &Head { floor, ended, weight: floor.map_or(0, |_| head.weight) });
        if floor.is_none() {
            // In this order, as a list reads them in the other.
            rows.put(Key::ClosedBranch(ended, branch), &(name, Shard::of_branch(name)));
            rows.remove(Key::OpenBranch(name));
        }
        Ok(())
    }

    /// Passes over whatever is no work on this branch.
    fn change_works(&self, branch: BranchKey, works: &[OpId], change: impl Fn(&mut WorkRow)) -> Result<()> {
        for &op in works {
            if let Some(mut work) = self.work(branch, op)? {
                change(&mut work);
                self.storage.rows.put(Key::Work(branch, op), &work);
            }
        }
        Ok(())
    }

    fn head(&self, branch: BranchKey) -> Result<Head> {
        Ok(self.storage.rows.get(Key::Branch(branch))?.unwrap_or_default())
    }

    fn work(&self, branch: BranchKey, op: OpId) -> Result<Option<WorkRow>> {
        self.storage.rows.get(Key::Work(branch, op))
    }

    /// By descending number.
    fn each_act(
        &self,
        branch: BranchKey,
        mut visit: impl FnMut(ActRow) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let family = Key::Act(branch, 0, OpId::default()).family();
        self.storage.rows.scan(&family, &[], |_, row| visit(row)).map(drop)
    }

    fn merges_by(&self, change: OpId, shards: ShardSet) -> Result<Vec<Merged>> {
        if !self.has_merges.load(SeqCst) {
            return Ok(Vec::new());
        }
        let (family, mut merges) = (Key::Merge(change, BranchKey::default()).family(), Vec::new());
        self.storage.rows.each(&family, |_, merge: Merged| merges.push(merge))?;
        merges.retain(|it| shards.contains(Shard::of_branch(&it.merge.name)));
        Ok(merges)
    }
}
