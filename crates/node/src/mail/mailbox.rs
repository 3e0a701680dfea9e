//! The latest notices of all shards, by author. A watcher is woken by its own alone.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ogv_core::api::{Gist, MOST_HEARD, Notice, NoticeCursor};
use ogv_core::{Cut, OpId, PublicKey, RepoPath, ShardSet, Token};
use ogv_view::Snapshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::bell::{Bell, Listener};

/// One answer looks at no more.
const NOTICES_PER_ANSWER: usize = 4096;
/// Past so many, the oldest gaps are joined.
const GAPS: usize = 1024;

/// Whose mail to take, of the files within a scope.
pub struct Reader<'a> {
    /// With none, everyone's.
    pub key: Option<PublicKey>,
    pub scope: &'a RepoPath,
}

/// What a reader has not heard.
pub struct Mail {
    pub notices: Vec<Notice>,
    /// If not, the reader must ask the views for what comes after these.
    pub is_complete: bool,
    /// It has the causes of the notices, and of those that are missing.
    pub causes: Cut,
    /// Where the reader is with these.
    pub cursor: NoticeCursor,
}

/// A view has begun to give some shards' notices, from the last mark on. Those that another view gave before are in
/// the mailbox already.
pub(super) struct Supply {
    /// The number of the next letter then.
    first: u64,
    mark: Option<Arc<Cut>>,
}

struct Letter {
    notice: Notice,
    gist: Gist,
    /// See [`ogv_view::Making`].
    making: Arc<(Token, Cut)>,
    /// The keys of its addressees.
    to: [Option<PublicKey>; 2],
    /// The last supply that had it too.
    twin: u64,
}

impl Letter {
    fn is_within(&self, cut: &Cut) -> bool {
        cut.covers(&self.making.0.packs)
    }

    /// If not, it is news to that cut. If so, only its view can tell.
    fn may_be_within(&self, cut: &Cut) -> bool {
        self.making.1.iter().any(|first| cut.contains(first))
    }
}

/// Some notices are missing, to which the packs of `causes` have led.
struct Gap {
    number: u64,
    causes: Cut,
    /// The mailbox was complete up to this.
    done: Option<Snapshot>,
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
    /// A gap and the start of a supply have a number too, and no letter.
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

    fn letter(&self, number: u64) -> Option<&Letter> {
        self.letters.get(number.checked_sub(self.first)? as usize)?.as_ref()
    }

    fn push(&mut self, letter: Option<Letter>, room: usize) {
        if self.letters.len() >= room {
            if let Some(Letter { making, to, .. }) = self.letters.pop_front().flatten() {
                self.dropped.join(&making.0.packs);
                for key in to.into_iter().flatten() {
                    let Addressee { numbers, dropped, .. } = self.addressees.entry(key).or_default();
                    numbers.pop_front();
                    let (last, causes) = dropped.get_or_insert_default();
                    *last = self.first;
                    causes.join(&making.0.packs);
                }
            }
            self.first += 1;
        }
        self.letters.push_back(letter);
    }

    /// The number of the same notice from an earlier supply.
    fn twin_of(&self, new: &Letter, Supply { first, mark }: &Supply) -> Option<u64> {
        let numbers = &self.addressees.get(&new.to.into_iter().flatten().next()?)?.numbers;
        let earlier = numbers.range(..numbers.partition_point(|number| number < first)).rev();
        let floor = mark.as_ref().filter(|mark| !new.may_be_within(mark));
        let is_twin = |it: &Letter| {
            let has_word = new.gist.word.is_some()
                && it.gist.word == new.gist.word
                && new.to.iter().all(|key| key.is_none() || it.to.contains(key));
            (it.gist == new.gist || has_word)
                && (it.notice.file, it.notice.edit.edit) == (new.notice.file, new.notice.edit.edit)
                && it.twin != *first
                && !floor.is_some_and(|mark| it.is_within(mark))
        };
        earlier.take(MOST_HEARD).copied().find(|&number| self.letter(number).is_some_and(is_twin))
    }

    /// A reader's letters among some numbers that are not known to be within `heard`.
    fn letters_for<'a>(
        &'a self,
        reader: &'a Reader,
        [start, end]: [u64; 2],
        heard: &'a Cut,
    ) -> impl Iterator<Item = (u64, &'a Letter)> {
        let own = reader.key.and_then(|key| self.addressees.get(&key)).into_iter();
        let own = own.flat_map(move |it| it.numbers.range(it.numbers.partition_point(|&it| it < start)..));
        let all = if reader.key.is_none() { start.max(self.first)..end } else { 0..0 };
        let numbers = own.copied().take_while(move |&number| number < end).chain(all);
        let letters = numbers.filter_map(|number| Some((number, self.letter(number)?)));
        letters.filter(|(_, it)| it.notice.path.is_within(reader.scope) && !it.is_within(heard))
    }
}

impl Mailbox {
    pub fn new(id: u64, homes: ShardSet, room: usize) -> Self {
        Self { id, homes, room, contents: Mutex::default(), bell: Bell::default() }
    }

    pub(super) fn begin_supply(&self, mark: Option<Arc<Cut>>) -> Supply {
        let contents = &mut *self.contents.lock();
        contents.push(None, self.room);
        Supply { first: contents.next(), mark }
    }

    /// `key_of` gives a grant's key.
    pub(super) fn deliver(
        &self,
        supply: &Supply,
        making: (Token, Cut),
        notices: Vec<Notice>,
        key_of: impl Fn(OpId) -> Option<PublicKey>,
    ) {
        let making = Arc::new(making);
        let address = |notice: Notice| {
            let mut keys = notice.addressees().filter_map(&key_of);
            let first = keys.next();
            let to = [first, keys.find(|&key| Some(key) != first)];
            Letter { gist: Gist::of(&notice), notice, making: making.clone(), to, twin: 0 }
        };
        let (letters, contents) =
            (Vec::from_iter(notices.into_iter().map(address)), &mut *self.contents.lock());
        for letter in letters {
            if let Some(number) = contents.twin_of(&letter, supply) {
                let place = (number - contents.first) as usize;
                contents.letters[place].iter_mut().for_each(|it| it.twin = supply.first);
                continue;
            }
            let (number, to) = (contents.next(), letter.to);
            contents.push(Some(letter), self.room);
            for key in to.into_iter().flatten() {
                let addressee = contents.addressees.entry(key).or_default();
                addressee.numbers.push_back(number);
                addressee.bell.ring();
            }
        }
        self.bell.ring();
    }

    pub(super) fn note_gap(&self, causes: Cut) {
        let contents = &mut *self.contents.lock();
        contents.gaps.push_back(Gap { number: contents.next(), causes, done: contents.done.clone() });
        contents.push(None, self.room);
        if contents.gaps.len() > GAPS
            && let (Some(oldest), Some(next)) = (contents.gaps.pop_front(), contents.gaps.front_mut())
        {
            next.causes.join(&oldest.causes);
            next.done = oldest.done;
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
        reader.key.map_or(&self.bell, |key| &contents.addressees.entry(key).or_default().bell).listen()
    }

    /// Whether anyone has begun to listen since this was last asked.
    pub(super) fn take_use(&self) -> bool {
        std::mem::take(&mut self.contents.lock().was_used)
    }

    fn start_of(&self, cursor: &NoticeCursor) -> u64 {
        cursor.place.filter(|(id, _)| *id == self.id).map_or(0, |(_, number)| number)
    }

    /// What comes after `cursor`, up to the first gap. `since` is the whole cut of its token. What the reader has heard
    /// lies within `told`.
    pub fn take(&self, reader: &Reader, cursor: &NoticeCursor, since: &Cut, told: &Cut) -> Mail {
        let (contents, start) = (&*self.contents.lock(), self.start_of(cursor));
        let gaps = contents.gaps.iter().rev().take_while(|it| it.number >= start);
        let gaps = Vec::from_iter(gaps.filter(|it| !since.covers(&it.causes)));
        let (end, done) = gaps.last().map_or((contents.next(), &contents.done), |it| (it.number, &it.done));
        let mut letters = contents.letters_for(reader, [start, end], since);
        let (letters, rest) = (Vec::from_iter(letters.by_ref().take(NOTICES_PER_ANSWER)), letters.next());
        let dropped = match reader.key {
            Some(key) => {
                contents.addressees.get(&key).and_then(|it| it.dropped.as_ref()).map(|it| (it.0, &it.1))
            }
            None => contents.first.checked_sub(1).map(|last| (last, &contents.dropped)),
        };
        let dropped = dropped.filter(|(last, causes)| *last >= start && !since.covers(causes)).map(|it| it.1);
        let mut causes = Cut::default();
        let missing = gaps.iter().map(|it| &it.causes).chain(dropped);
        missing.chain(letters.iter().map(|it| &it.1.making.0.packs)).for_each(|it| causes.join(it));
        // A reader may have come with a newer token.
        let done = done.as_ref().filter(|done| rest.is_none() && done.cut.covers(since));
        let mut next = NoticeCursor {
            since: done.map_or(&cursor.since, |it| &it.token).clone(),
            heard: Vec::new(),
            place: Some((self.id, rest.map_or(end, |(number, _)| number))),
        };
        let notices = if reader.key.is_none() {
            Some(letters.iter().map(|it| it.1.notice.clone()).collect())
        } else {
            let is_past = |letter: &Letter| done.is_some_and(|done| letter.is_within(&done.cut));
            let (all, ahead) = (gists(letters.iter()), letters.iter().filter(|it| !is_past(it.1)));
            next.place = ahead.clone().next().map(|(number, _)| (self.id, *number)).or(next.place);
            // What another mailbox has told may be yet to come here.
            let has_come = done.is_some_and(|it| it.cut.covers(told));
            let may_come = |gist: &&Gist| !all.contains(gist) && !has_come;
            // If it has not, or this has other words on the same edit, only an exact cut can tell what is news.
            let doubted = cursor.in_doubt(&all);
            let is_at_odds = has_come && !doubted.is_empty()
                || all.iter().filter_map(|it| it.word).any(|word| doubted.contains_key(&word.op));
            let mut named = BTreeSet::new();
            next.heard = gists(ahead).into_iter().filter(|gist| named.insert(*gist)).collect();
            let room = MOST_HEARD.saturating_sub(next.heard.len());
            next.heard.extend(cursor.heard.iter().filter(may_come).take(room));
            let news = cursor.unheard(letters.iter().map(|it| it.1).zip(all.iter().copied()));
            let is_sure = rest.is_none() && !news.iter().any(|(letter, _)| letter.may_be_within(since));
            (is_sure && !is_at_odds && next.heard.len() <= MOST_HEARD)
                .then(|| news.iter().map(|it| it.0.notice.clone()).collect())
        };
        match notices.filter(|_| dropped.is_none()) {
            Some(notices) => Mail { notices, is_complete: gaps.is_empty(), causes, cursor: next },
            None => Mail { notices: Vec::new(), is_complete: false, causes, cursor: cursor.clone() },
        }
    }

    /// For a reader who is asking the views for what it has missed: the edits of its own that have begun to wait.
    pub fn take_openings(&self, reader: &Reader, cursor: &NoticeCursor, since: &Cut) -> Mail {
        let contents = &*self.contents.lock();
        let letters = contents.letters_for(reader, [self.start_of(cursor), contents.next()], since);
        let letters = letters.take(NOTICES_PER_ANSWER).map(|it| it.1);
        let openings = letters.filter(|it| it.notice.opens() && !it.may_be_within(since));
        let (mut news, mut cursor) = (cursor.unheard(openings.map(|it| (it, it.gist))), cursor.clone());
        news.truncate(MOST_HEARD.saturating_sub(cursor.heard.len()));
        cursor.heard.extend(news.iter().map(|it| it.1));
        let mut causes = Cut::default();
        news.iter().for_each(|(letter, _)| causes.join(&letter.making.0.packs));
        Mail {
            notices: news.iter().map(|it| it.0.notice.clone()).collect(),
            is_complete: true,
            causes,
            cursor,
        }
    }
}

fn gists<'a>(letters: impl Iterator<Item = &'a (u64, &'a Letter)>) -> Vec<Gist> {
    Gist::in_turn(letters.map(|(_, letter)| (&letter.notice, letter.gist)))
}
