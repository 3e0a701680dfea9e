//! The latest notices of all shards, by author. A watcher is woken by its own alone.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::api::Notice;
use ogv_core::{Cut, EditId, Fate, OpId, PublicKey, RepoPath, Shard, ShardSet, Token};
use ogv_view::Snapshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::bell::{Bell, Listener};

/// One answer has at most so many.
const NOTICES_PER_ANSWER: usize = 4096;
/// Past so many, the oldest gaps are joined.
const GAPS: usize = 1024;

/// Whose mail to take.
pub enum Reader<'a> {
    Key(PublicKey),
    /// The same, but of a change's notices that follow each other and differ only in their files, just the first.
    Changes(PublicKey),
    Scope(&'a RepoPath),
}

/// What a reader has not heard.
#[derive(Default)]
pub struct Mail {
    pub notices: Vec<Notice>,
    /// The shards of which it may have missed some.
    pub missed: ShardSet,
    /// It has the causes of those, and of the notices.
    pub causes: Cut,
    pub next: u64,
    /// With these, the reader has heard of all that this cut has caused.
    pub done: Option<Snapshot>,
}

struct Letter {
    notice: Notice,
    made_at: Arc<Token>,
    /// If not, its view had made it before it was first asked, perhaps of the distant past while it was being built.
    /// Then it only says that its reader may have missed something in its shard.
    is_fresh: bool,
    /// The keys of its edit's author and of the holder, if it is news for them. One that is both is the latter.
    to: [Option<PublicKey>; 2],
}

impl Letter {
    /// Whether it tells its edit's author only what `last` has, of another file.
    fn repeats(&self, last: &Letter, key: PublicKey) -> bool {
        let gist = |Letter { notice, is_fresh, to, .. }: &Letter| {
            let fate = match notice.fate {
                Fate::Settled(by) => Fate::Settled(EditId { index: 0, ..by }),
                other => other,
            };
            (*is_fresh && to[0] == Some(key)).then_some((notice.edit.edit.op, notice.before, fate))
        };
        self.notice.file != last.notice.file && gist(self).is_some_and(|own| Some(own) == gist(last))
    }
}

/// Some notices of `shards` are missing, to which the packs of `causes` have led.
struct Gap {
    number: u64,
    shards: ShardSet,
    causes: Cut,
}

#[derive(Default)]
struct Addressee {
    numbers: VecDeque<u64>,
    /// The number of its last notice that was dropped for want of room, and a cut that has the causes of all those.
    dropped: Option<(u64, Cut)>,
    bell: Bell,
}

#[derive(Default)]
struct Contents {
    /// A gap has a number too, and no letter.
    letters: VecDeque<Option<Letter>>,
    first: u64,
    /// The causes of those before `first`.
    dropped: Cut,
    gaps: VecDeque<Gap>,
    addressees: FxHashMap<PublicKey, Addressee>,
    done: Option<Snapshot>,
    was_used: bool,
    is_closed: bool,
}

pub struct Mailbox {
    /// Tells its numbers from those of any other.
    pub id: u64,
    /// It has the notices for the keys of these shards.
    pub homes: ShardSet,
    room: usize,
    contents: Mutex<Contents>,
    /// For those who read a scope.
    bell: Bell,
}

impl Contents {
    fn next(&self) -> u64 {
        self.first + self.letters.len() as u64
    }

    fn push(&mut self, letter: Option<Letter>, room: usize) {
        if self.letters.len() >= room {
            if let Some(Letter { made_at, to, .. }) = self.letters.pop_front().flatten() {
                self.dropped.join(&made_at.packs);
                for key in to.into_iter().flatten() {
                    let Addressee { numbers, dropped, .. } = self.addressees.entry(key).or_default();
                    numbers.pop_front();
                    let (last, causes) = dropped.get_or_insert_default();
                    *last = self.first;
                    causes.join(&made_at.packs);
                }
            }
            self.first += 1;
        }
        self.letters.push_back(letter);
    }
}

impl Mailbox {
    pub fn new(id: u64, homes: ShardSet, room: usize) -> Self {
        Self { id, homes, room, contents: Mutex::default(), bell: Bell::default() }
    }

    /// `key_of` gives a grant's key.
    pub(super) fn deliver(
        &self,
        made_at: Token,
        notices: Vec<Notice>,
        is_fresh: bool,
        key_of: impl Fn(OpId) -> Option<PublicKey>,
    ) {
        let (made_at, contents) = (Arc::new(made_at), &mut *self.contents.lock());
        for notice in notices {
            let addressed = |grant| notice.addressees().find(|&it| it == grant).and_then(&key_of);
            let holder = notice.holder.and_then(|(_, author)| addressed(author));
            let author = addressed(notice.edit.author).filter(|&key| Some(key) != holder);
            let (number, to) = (contents.next(), [author, holder]);
            contents.push(Some(Letter { notice, made_at: made_at.clone(), is_fresh, to }), self.room);
            for key in to.into_iter().flatten() {
                let addressee = contents.addressees.entry(key).or_default();
                addressee.numbers.push_back(number);
                addressee.bell.ring();
            }
        }
        self.bell.ring();
    }

    pub(super) fn note_gap(&self, shards: ShardSet, causes: Cut) {
        let contents = &mut *self.contents.lock();
        contents.gaps.push_back(Gap { number: contents.next(), shards, causes });
        contents.push(None, self.room);
        if contents.gaps.len() > GAPS
            && let (Some(oldest), Some(next)) = (contents.gaps.pop_front(), contents.gaps.front_mut())
        {
            next.shards = next.shards.union(&oldest.shards);
            next.causes.join(&oldest.causes);
        }
        self.wake_all(contents);
    }

    /// Notes that all that `done` has caused is here, or in a gap.
    pub(super) fn note_done(&self, done: Snapshot) {
        self.contents.lock().done = Some(done);
    }

    pub(super) fn close(&self) {
        let contents = &mut *self.contents.lock();
        contents.is_closed = true;
        self.wake_all(contents);
    }

    pub fn is_closed(&self) -> bool {
        self.contents.lock().is_closed
    }

    fn wake_all(&self, contents: &Contents) {
        contents.addressees.values().map(|it| &it.bell).chain([&self.bell]).for_each(Bell::ring);
    }

    /// What rings when there may be mail for a reader, and when this closes.
    pub fn listen(&self, reader: &Reader) -> Listener {
        let contents = &mut *self.contents.lock();
        contents.was_used = true;
        match reader {
            Reader::Key(key) | Reader::Changes(key) => {
                contents.addressees.entry(*key).or_default().bell.listen()
            }
            Reader::Scope(_) => self.bell.listen(),
        }
    }

    /// Whether anyone has begun to listen since this was last asked.
    pub(super) fn take_use(&self) -> bool {
        std::mem::take(&mut self.contents.lock().was_used)
    }

    /// From the number `start` on, for a reader who has heard of all that `heard` has caused.
    pub fn take(&self, reader: &Reader, start: u64, heard: &Cut) -> Mail {
        let (contents, mut mail, mut numbers) = (&*self.contents.lock(), Mail::default(), Vec::new());
        let mut miss = |shards: ShardSet, causes: &Cut| {
            if !heard.covers(causes) {
                mail.missed = mail.missed.union(&shards);
                mail.causes.join(causes);
            }
        };
        contents
            .gaps
            .iter()
            .rev()
            .take_while(|it| it.number >= start)
            .for_each(|it| miss(it.shards, &it.causes));
        let letter = |number: u64| contents.letters[(number - contents.first) as usize].as_ref();
        match reader {
            Reader::Key(key) | Reader::Changes(key) => {
                if let Some(addressee) = contents.addressees.get(key) {
                    let is_repeat = |at: usize| {
                        let letters = [at.wrapping_sub(1), at].map(|at| letter(*addressee.numbers.get(at)?));
                        matches!(letters, [Some(last), Some(this)] if this.repeats(last, *key))
                    };
                    let new =
                        addressee.numbers.partition_point(|&number| number < start)..addressee.numbers.len();
                    let wanted = new.filter(|&at| matches!(reader, Reader::Key(_)) || !is_repeat(at));
                    numbers.extend(wanted.map(|at| addressee.numbers[at]));
                    addressee
                        .dropped
                        .iter()
                        .filter(|it| it.0 >= start)
                        .for_each(|it| miss(ShardSet::ALL, &it.1));
                }
            }
            Reader::Scope(scope) => {
                let is_within =
                    |&number: &u64| letter(number).is_some_and(|it| it.notice.path.is_within(scope));
                numbers.extend((start.max(contents.first)..contents.next()).filter(is_within));
                if start < contents.first {
                    miss(ShardSet::ALL, &contents.dropped);
                }
            }
        }
        let letters = numbers.into_iter().filter_map(|number| Some((number, letter(number)?)));
        let mut unheard = letters.filter(|(_, letter)| !heard.covers(&letter.made_at.packs));
        for (_, Letter { notice, made_at, is_fresh, .. }) in unheard.by_ref().take(NOTICES_PER_ANSWER) {
            match is_fresh {
                true => mail.notices.push(notice.clone()),
                false => mail.missed = mail.missed.union(&ShardSet::from_iter([Shard::of_file(notice.file)])),
            }
            mail.causes.join(&made_at.packs);
        }
        match unheard.next() {
            Some((number, _)) => Mail { next: number, ..mail },
            None => Mail { next: contents.next(), done: contents.done.clone(), ..mail },
        }
    }
}
