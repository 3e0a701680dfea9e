//! The latest notices of what has happened to edits in conflicts, numbered, for those who subscribe.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::api::{Notice, Subject};
use ogv_core::{Fate, FileId, OpId, Shard, ShardSet, Source, Token};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::timeline::{Snapshot, Tick};

/// One answer has at most so many.
const NOTICES_PER_ANSWER: usize = 4096;

/// Where a subscriber wants to go on.
#[derive(Clone, Copy)]
pub enum From<'a> {
    /// With the notice of this number.
    Number(u64),
    /// With what the packs beyond this cut have caused.
    Beyond(&'a Snapshot),
}

pub struct Heard {
    pub notices: Vec<Notice>,
    /// The number to go on with.
    pub next: u64,
    /// Unless there are more notices: every one that the packs of this token cause is before that.
    pub since: Option<Arc<Token>>,
    /// Whether none is missing between the subscriber's place and these.
    pub is_complete: bool,
}

struct Kept {
    notice: Notice,
    /// Of the view, when it was made. It never falls from one notice to the next.
    tick: Tick,
    /// The number of the one before it that names its edit's author, and the same for its holder's.
    previous: [Option<u64>; 2],
}

pub struct Notices {
    kept: VecDeque<Kept>,
    most: usize,
    /// The number of the first that is kept.
    first: u64,
    /// Every notice after this tick is kept.
    forgotten: Tick,
    last_by_author: FxHashMap<OpId, u64>,
    /// All that its packs cause has a notice.
    pub done: Snapshot,
}

impl Notices {
    pub fn new(bytes: u64, now: Snapshot) -> Self {
        let (kept, last_by_author, most) =
            (VecDeque::new(), FxHashMap::default(), (bytes as usize / size_of::<Kept>()).max(256));
        Self { kept, most, first: 0, forgotten: now.lower, last_by_author, done: now }
    }

    fn next(&self) -> u64 {
        self.first + self.kept.len() as u64
    }

    pub fn push(&mut self, notice: Notice, tick: Tick) {
        if self.kept.len() == self.most {
            self.forgotten = self.forgotten.max(self.kept.pop_front().map_or(0, |oldest| oldest.tick));
            self.first += 1;
        }
        let (number, own) = (self.next(), notice.edit.author);
        let authors = [Some(own), notice.holder.map(|(_, author)| author).filter(|&author| author != own)];
        let previous = authors.map(|author| self.last_by_author.insert(author?, number));
        let tick = tick.max(self.kept.back().map_or(0, |last| last.tick));
        self.kept.push_back(Kept { notice, tick, previous });
    }

    /// Notes that something which happened by `tick` may have no notice.
    pub fn miss(&mut self, tick: Tick) {
        self.forgotten = self.forgotten.max(tick);
    }

    fn get(&self, number: u64) -> Option<&Kept> {
        self.kept.get(number.checked_sub(self.first)? as usize)
    }

    /// The numbers of the notices that name a grant, newest first. The last may be forgotten.
    fn naming(&self, grant: OpId) -> impl Iterator<Item = u64> {
        let before = move |it: &Kept| it.previous[usize::from(it.notice.edit.author != grant)];
        std::iter::successors(self.last_by_author.get(&grant).copied(), move |&it| before(self.get(it)?))
    }

    /// The edits of a file that began to wait after one tick and were back by another, among the notices of `grants`.
    pub fn released(&self, file: FileId, grants: &[OpId], since: Tick, by: Tick) -> Vec<Source> {
        let (mut back, mut released) = (FxHashSet::default(), Vec::new());
        for &grant in grants {
            let all = self.naming(grant).map_while(|it| self.get(it)).take_while(|it| it.tick > since);
            for Kept { notice, .. } in all.filter(|it| it.tick <= by && it.notice.file == file) {
                match (notice.before, notice.fate) {
                    (Some(_), Fate::Applied) => _ = back.insert(notice.edit.edit),
                    (None, Fate::Open(_)) if back.remove(&notice.edit.edit) => {
                        released.push(notice.edit.clone())
                    }
                    _ => {}
                }
            }
        }
        released
    }

    pub fn after(&self, from: From, subject: &Subject, grants: &[OpId], shards: ShardSet) -> Heard {
        let (start, mut is_complete) = match from {
            From::Number(number) => (number, true),
            From::Beyond(snapshot) => {
                let seen = self.kept.partition_point(|kept| kept.tick <= snapshot.lower);
                (self.first + seen as u64, snapshot.lower >= self.forgotten)
            }
        };
        let kept = |number| self.get(number);
        let mut numbers = Vec::new();
        match subject {
            Subject::Author(_) => {
                for &grant in grants {
                    numbers.extend(self.naming(grant).take_while(|&number| number >= start));
                }
                numbers.sort_unstable();
                numbers.dedup();
                is_complete &= numbers.first().is_none_or(|&oldest| oldest >= self.first);
            }
            Subject::Scope(scope) => {
                let is_within =
                    |&number: &u64| kept(number).is_some_and(|it| it.notice.path.is_within(scope));
                numbers.extend((start.max(self.first)..self.next()).filter(is_within));
                is_complete &= start >= self.first;
            }
        }
        let found = numbers.into_iter().filter_map(|number| Some((number, &kept(number)?.notice)));
        let mut found = found.filter(|(_, notice)| shards.contains(Shard::of_file(notice.file)));
        let notices = found.by_ref().take(NOTICES_PER_ANSWER).map(|(_, notice)| notice.clone()).collect();
        let left = found.next().map(|(number, _)| number);
        Heard {
            notices,
            next: left.unwrap_or(self.next()),
            since: left.is_none().then(|| self.done.token.clone()),
            is_complete,
        }
    }
}
