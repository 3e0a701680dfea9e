//! The latest notices of what has happened to edits in conflicts, numbered, for the nodes that follow them.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::api::Notice;
use ogv_core::{Cut, OpId, Shard, ShardSet, Token};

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

/// Between which cuts a notice became true. One look at a file takes in several packs, and cannot say which did it.
#[derive(Clone, Debug, PartialEq)]
pub struct Making {
    /// It was true by this one.
    pub cut: Arc<Token>,
    /// It is news to any that has none of these packs.
    pub firsts: Arc<Cut>,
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
    firsts: Arc<Cut>,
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
}

impl Notices {
    pub fn new(bytes: u64, now: Snapshot) -> Self {
        let (most, begun) =
            ((bytes as usize / size_of::<Kept>()).max(256), vec![Moment::of(&now); Shard::COUNT]);
        Self { kept: VecDeque::new(), most, first: 0, begun, dropped: None }
    }

    pub fn next(&self) -> u64 {
        self.first + self.kept.len() as u64
    }

    pub fn push(&mut self, notice: Notice, firsts: Arc<Cut>, at: &Snapshot) {
        if self.kept.len() == self.most {
            (self.first, self.dropped) = (self.first + 1, self.kept.pop_front().map(|it| it.made));
        }
        let mut made = Moment::of(at);
        self.kept.back().inspect(|last| made.raise(&last.made));
        self.kept.push_back(Kept { notice, made, firsts, homes: OnceCell::new() });
    }

    /// Notes that something which has happened in `shards` by a cut may have no notice.
    pub fn miss(&mut self, shards: ShardSet, by: &Snapshot) {
        shards.iter().for_each(|shard| self.begun[usize::from(shard.0)].raise(&Moment::of(by)));
    }

    fn get(&self, number: u64) -> Option<&Kept> {
        self.kept.get(number.checked_sub(self.first)? as usize)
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
        let told =
            |it: &Kept| (it.notice.clone(), Making { cut: it.made.1.clone(), firsts: it.firsts.clone() });
        let notices =
            (start..next).filter_map(|number| self.get(number)).filter(is_wanted).map(told).collect();
        Heard { notices, next, is_all: next == self.next(), missed }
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
