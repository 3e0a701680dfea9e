//! The latest notices of what has happened to edits in conflicts, numbered, for the nodes that follow them.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;

use ogv_core::api::Notice;
use ogv_core::{Fate, FileId, OpId, Shard, ShardSet, Source, Token};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::timeline::{Snapshot, Tick};

/// One answer looks at no more, and a new follower is given so many of the past.
const NOTICES_PER_ANSWER: u64 = 4096;

/// Where a follower wants to go on.
#[derive(Clone, Copy)]
pub enum From<'a> {
    /// With the notice of this number.
    Number(u64),
    /// With what the packs beyond this cut have caused.
    Beyond(&'a Snapshot),
    /// With the last few.
    Lately,
}

pub struct Heard {
    pub notices: Vec<(Notice, Making)>,
    /// The number to go on with.
    pub next: u64,
    /// Whether none has been made after these.
    pub is_all: bool,
    /// If some are left out before these, a cut that has all their causes.
    pub missed: Option<Arc<Token>>,
}

/// One author's notices since a cut.
#[derive(Default)]
pub struct Own {
    /// Oldest first.
    pub notices: Vec<(Notice, Making)>,
    /// The shards whose notices begin after the cut, as the view was opened or gained them later.
    pub unborn: ShardSet,
    /// Those in which one of this author's has had to make room.
    pub dropped: ShardSet,
}

/// How a notice came about.
#[derive(PartialEq)]
pub struct Making {
    pub cut: Arc<Token>,
    after: Tick,
}

impl Making {
    /// Whether it tells only of what has happened beyond `heard`, or in the last `overlap` packs before the end of that.
    pub fn is_news(&self, heard: &Snapshot, overlap: u64) -> bool {
        self.after >= heard.upper || self.after > 0 && self.after + overlap >= heard.upper
    }

    /// Whether it tells only of packs that came after all those of `cut`.
    pub fn is_after(&self, cut: &Snapshot) -> bool {
        self.after >= cut.upper
    }
}

/// How far the view was.
#[derive(Clone)]
struct Moment(Tick, Arc<Token>);

impl Moment {
    fn of(snapshot: &Snapshot) -> Self {
        Self(snapshot.lower, snapshot.token.clone())
    }

    fn raise(&mut self, other: &Moment) {
        if other.0 > self.0 {
            self.clone_from(other);
        }
    }
}

struct Kept {
    notice: Notice,
    /// It never falls from one notice to the next.
    made: Moment,
    /// It tells of what happened after this tick.
    after: Tick,
    /// The number of the one before it whose edit has the same author and file.
    previous: Option<u64>,
    /// The shards of its addressees' keys, once they are known. Each node of the region asks for those.
    homes: OnceCell<[Option<Shard>; 2]>,
}

pub struct Notices {
    kept: VecDeque<Kept>,
    pub most: usize,
    /// The number of the first that is kept.
    first: u64,
    /// By shard: all that has happened after this has had its notices.
    begun: Vec<Moment>,
    /// When the last notice was made that has had to make room.
    dropped: Option<Moment>,
    /// The same for each grant, by shard. A watcher with no news has an old cut, and has yet missed nothing.
    dropped_for: FxHashMap<OpId, Vec<(Shard, Tick)>>,
    /// The number of the last notice of each [`thread`].
    lasts: FxHashMap<u64, u64>,
    /// The numbers of each grant's notices, ascending. Thousands of watchers may ask for their own at once.
    addressed: FxHashMap<OpId, VecDeque<u64>>,
}

/// Two may collide, and then share a list.
fn thread(author: OpId, file: FileId) -> u64 {
    FxBuildHasher.hash_one((author, file))
}

impl Notices {
    pub fn new(bytes: u64, now: Snapshot) -> Self {
        let (kept, lasts, addressed, dropped, dropped_for) = Default::default();
        let (most, begun) =
            ((bytes as usize / size_of::<Kept>()).max(256), vec![Moment::of(&now); Shard::COUNT]);
        Self { kept, most, first: 0, begun, dropped, dropped_for, lasts, addressed }
    }

    pub fn next(&self) -> u64 {
        self.first + self.kept.len() as u64
    }

    pub fn push(&mut self, notice: Notice, after: Tick, at: &Snapshot) {
        if self.kept.len() == self.most {
            self.drop_oldest();
        }
        let number = self.next();
        notice.addressees().for_each(|grant| self.addressed.entry(grant).or_default().push_back(number));
        let (previous, mut made) =
            (self.lasts.insert(thread(notice.edit.author, notice.file), number), Moment::of(at));
        self.kept.back().inspect(|last| made.raise(&last.made));
        self.kept.push_back(Kept { notice, made, after, previous, homes: OnceCell::new() });
    }

    fn drop_oldest(&mut self) {
        let Some(Kept { notice, made, .. }) = self.kept.pop_front() else { return };
        let (oldest, shard) = (thread(notice.edit.author, notice.file), Shard::of_file(notice.file));
        if self.lasts.get(&oldest) == Some(&self.first) {
            self.lasts.remove(&oldest);
        }
        for grant in notice.addressees() {
            if let Entry::Occupied(mut numbers) = self.addressed.entry(grant) {
                numbers.get_mut().pop_front();
                if numbers.get().is_empty() {
                    numbers.remove();
                }
            }
            let dropped = self.dropped_for.entry(grant).or_default();
            match dropped.iter_mut().find(|it| it.0 == shard) {
                Some((_, tick)) => *tick = made.0,
                None => dropped.push((shard, made.0)),
            }
        }
        (self.first, self.dropped) = (self.first + 1, Some(made));
    }

    /// Notes that something which has happened in `shards` by `now` may have no notice.
    pub fn miss(&mut self, shards: impl IntoIterator<Item = Shard>, now: &Snapshot) {
        shards.into_iter().for_each(|shard| self.begun[usize::from(shard.0)].raise(&Moment::of(now)));
    }

    fn get(&self, number: u64) -> Option<&Kept> {
        self.kept.get(number.checked_sub(self.first)? as usize)
    }

    /// The edits of a file that began to wait after one tick and had ceased to by another, among those of `grants`.
    pub fn released(&self, file: FileId, grants: &[OpId], since: Tick, by: Tick) -> Vec<Source> {
        let (mut back, mut released) = (FxHashSet::default(), Vec::new());
        for grant in grants {
            let last = self.lasts.get(&thread(*grant, file)).and_then(|&last| self.get(last));
            let all =
                std::iter::successors(last, |it| self.get(it.previous?)).take_while(|it| it.made.0 > since);
            for Kept { notice, .. } in
                all.filter(|it| it.after < by && (it.notice.edit.author, it.notice.file) == (*grant, file))
            {
                match (notice.before, notice.fate) {
                    (Some(_), Fate::Applied | Fate::Settled(_)) => _ = back.insert(notice.edit.edit),
                    (None, Fate::Open(_)) if back.remove(&notice.edit.edit) => {
                        released.push(notice.edit.clone())
                    }
                    _ => {}
                }
            }
        }
        released
    }

    /// Those of the files in `shards`, for keys of `homes`. `home_of` may know the shard of a grant's key.
    pub fn for_homes(
        &self,
        from: From,
        [shards, homes]: [ShardSet; 2],
        home_of: impl Fn(OpId) -> Option<Shard>,
    ) -> Heard {
        let is_at_home = |Kept { notice, homes: known, .. }: &Kept| {
            if known.get().is_none() {
                let mut found = [None; 2];
                for (found, grant) in found.iter_mut().zip(notice.addressees()) {
                    // It is left for the collector to sort.
                    let Some(home) = home_of(grant) else { return true };
                    *found = Some(home);
                }
                known.get_or_init(|| found);
            }
            known.get().into_iter().flatten().flatten().any(|&home| homes.contains(home))
        };
        let (start, missed) = self.start(from, shards);
        let next = self.next().min(start + NOTICES_PER_ANSWER);
        let is_wanted = |it: &&Kept| {
            shards.contains(Shard::of_file(it.notice.file)) && (homes == ShardSet::ALL || is_at_home(it))
        };
        let notices = told((start..next).filter_map(|number| self.get(number)).filter(is_wanted));
        Heard { notices, next, is_all: next == self.next(), missed }
    }

    /// The first `most` that are meant for `grants`, in those of `shards` of which all are kept. It looks at no others.
    pub fn for_grants(&self, since: &Snapshot, shards: ShardSet, grants: &[OpId], most: usize) -> Own {
        let unborn = shards.iter().filter(|it| self.begun[usize::from(it.0)].0 > since.lower).collect();
        let dropped = grants.iter().filter_map(|grant| self.dropped_for.get(grant)).flatten();
        let dropped =
            dropped.filter(|it| it.1 > since.lower && shards.contains(it.0)).map(|it| it.0).collect();
        let (start, whole) = (self.first_beyond(since), shards.without(&unborn).without(&dropped));
        let each = grants.iter().filter_map(|grant| self.addressed.get(grant));
        let own = each.flat_map(|all| all.range(all.partition_point(|&it| it < start)..));
        let found = BTreeSet::from_iter(own.copied()).into_iter().filter_map(|number| self.get(number));
        let notices = told(found.filter(|it| whole.contains(Shard::of_file(it.notice.file))).take(most));
        Own { notices, unborn, dropped }
    }

    fn first_beyond(&self, cut: &Snapshot) -> u64 {
        self.first + self.kept.partition_point(|kept| kept.made.0 <= cut.lower) as u64
    }

    /// The number to begin with, and [`Heard::missed`].
    fn start(&self, from: From, shards: ShardSet) -> (u64, Option<Arc<Token>>) {
        let forgotten = || {
            let begun = shards.iter().map(|it| &self.begun[usize::from(it.0)]);
            begun.chain(&self.dropped).max_by_key(|it| it.0)
        };
        let (start, is_complete) = match from {
            From::Number(number) => (number.clamp(self.first, self.next()), number >= self.first),
            From::Beyond(cut) => (self.first_beyond(cut), forgotten().is_none_or(|it| it.0 <= cut.lower)),
            From::Lately => (self.next().saturating_sub(NOTICES_PER_ANSWER).max(self.first), false),
        };
        if is_complete {
            return (start, None);
        }
        let last = start.checked_sub(1).and_then(|last| self.get(last)).map(|it| &it.made);
        (start, last.into_iter().chain(forgotten()).max_by_key(|it| it.0).map(|it| it.1.clone()))
    }
}

fn told<'a>(kept: impl Iterator<Item = &'a Kept>) -> Vec<(Notice, Making)> {
    kept.map(|it| (it.notice.clone(), Making { cut: it.made.1.clone(), after: it.after })).collect()
}
