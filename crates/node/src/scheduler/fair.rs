//! A queue in which sponsors get equal processor time, and then each sponsor's keys.
//!
//! This is start-time fair queueing. Whoever has used the least goes next. One who comes new, or back after a pause, counts
//! as having used what an even share would have come to by then. So nobody saves up much, and nobody starves.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::scheduler::party::Party;

type Id = [u8; 4];
/// So many members are remembered in any case.
const FEW: usize = 32;
/// One who is remembered keeps so much of what it is owed, as it does not wait between two of its steps.
const CREDIT: Duration = Duration::from_millis(100);

pub struct Fair<T>(Level<Level<VecDeque<T>>>);

struct Level<V> {
    /// What one would have used who had always had an even share.
    even: Duration,
    members: FxHashMap<Id, Member<V>>,
    /// By what they have used, and then by arrival.
    waiting: BTreeSet<(Duration, u64, Id)>,
    arrivals: u64,
    /// How many members there were after the last had been forgotten.
    remembered: usize,
}

struct Member<V> {
    used: Duration,
    /// `None` unless it waits.
    arrival: Option<u64>,
    own: V,
}

impl<T> Default for Fair<T> {
    fn default() -> Self {
        Self(Level::default())
    }
}

impl<T> Fair<T> {
    pub fn is_empty(&self) -> bool {
        self.0.waiting.is_empty()
    }

    pub fn push(&mut self, party: Party, item: T) {
        self.0.join(party.sponsor).join(party.key).push_back(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.0.serve(|keys| {
            let item = keys.serve(|items| (items.pop_front(), !items.is_empty()));
            (item, !keys.waiting.is_empty())
        })
    }

    /// What is used while nobody waits is held against nobody.
    pub fn charge(&mut self, party: Party, used: Duration) {
        self.0.charge(party.sponsor, used).and_then(|keys| keys.charge(party.key, used));
    }
}

impl<V> Default for Level<V> {
    fn default() -> Self {
        let (even, members, waiting, arrivals, remembered) = Default::default();
        Self { even, members, waiting, arrivals, remembered }
    }
}

impl<V: Default> Level<V> {
    fn member(members: &mut FxHashMap<Id, Member<V>>, id: Id, even: Duration) -> &mut Member<V> {
        let member =
            members.entry(id).or_insert_with(|| Member { used: even, arrival: None, own: V::default() });
        if member.arrival.is_none() {
            member.used = member.used.max(even.saturating_sub(CREDIT));
        }
        member
    }

    fn join(&mut self, id: Id) -> &mut V {
        let member = Self::member(&mut self.members, id, self.even);
        if member.arrival.is_none() {
            self.arrivals += 1;
            member.arrival = Some(self.arrivals);
            self.waiting.insert((member.used, self.arrivals, id));
        }
        &mut member.own
    }

    /// `take` gives an item of the member that is next, and says whether that has more.
    fn serve<T>(&mut self, take: impl FnOnce(&mut V) -> (Option<T>, bool)) -> Option<T> {
        let (used, _, id) = self.waiting.pop_first()?;
        let member = self.members.get_mut(&id).expect("nobody who waits is forgotten");
        let (item, has_more) = take(&mut member.own);
        (self.even, self.arrivals) = (self.even.max(used), self.arrivals + 1);
        member.arrival = has_more.then_some(self.arrivals);
        self.waiting.extend(member.arrival.map(|arrival| (used, arrival, id)));
        if self.members.len() > 2 * self.remembered + FEW {
            let is_contended = !self.waiting.is_empty();
            self.members.retain(|_, it| it.arrival.is_some() || is_contended && it.used > self.even);
            self.remembered = self.members.len();
        }
        item
    }

    fn charge(&mut self, id: Id, used: Duration) -> Option<&mut V> {
        if self.waiting.is_empty() {
            return None;
        }
        let member = Self::member(&mut self.members, id, self.even);
        if let Some(arrival) = member.arrival {
            self.waiting.remove(&(member.used, arrival, id));
            self.waiting.insert((member.used + used, arrival, id));
        }
        member.used += used;
        self.even += used / (self.waiting.len() as u32 + u32::from(member.arrival.is_none()));
        Some(&mut member.own)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn party(sponsor: u8, key: u32) -> Party {
        Party { sponsor: [sponsor; 4], key: key.to_le_bytes(), ..Party::default() }
    }

    /// Serves so many steps, each of which takes its number of milliseconds and is followed by another. Gives each sponsor's time.
    fn serve(queue: &mut Fair<(Party, u64)>, steps: usize) -> BTreeMap<u8, u64> {
        let mut times = BTreeMap::new();
        for _ in 0..steps {
            let (party, ms) = queue.pop().unwrap();
            queue.push(party, (party, ms));
            queue.charge(party, Duration::from_millis(ms));
            *times.entry(party.sponsor[0]).or_default() += ms;
        }
        times
    }

    #[test]
    fn sponsors_get_equal_time_however_many_keys_they_have_and_however_long_their_steps() {
        let mut queue = Fair::default();
        (0..300).for_each(|key| queue.push(party(1, key), (party(1, key), 50)));
        serve(&mut queue, 1000);
        queue.push(party(2, 0), (party(2, 0), 1));
        let times = serve(&mut queue, 5100);
        assert!(times[&1].abs_diff(times[&2]) <= 100, "{times:?}");
    }

    #[test]
    fn a_key_with_many_calls_keeps_no_other_of_its_sponsor_waiting() {
        let mut queue = Fair::default();
        (0..300).for_each(|_| queue.push(party(1, 1), (party(1, 1), 50)));
        serve(&mut queue, 1000);
        queue.push(party(1, 2), (party(1, 2), 1));
        assert!([queue.pop(), queue.pop()].contains(&Some((party(1, 2), 1))));
    }

    #[test]
    fn a_stream_of_new_keys_starves_no_old_one_and_is_forgotten() {
        let (mut queue, ms) = (Fair::default(), Duration::from_millis);
        (0..4).for_each(|key| queue.push(party(1, key), party(1, key)));
        queue.charge(party(1, 0), ms(100));
        let mut turn = None;
        for key in 4..10_000 {
            let served = queue.pop().unwrap();
            queue.push(party(1, key), party(1, key));
            queue.charge(served, ms(10));
            turn = turn.or((served == party(1, 0)).then_some(key));
        }
        assert!(turn.is_some_and(|it| it < 50), "{turn:?}");
        assert!(queue.0.members[&[1; 4]].own.members.len() < 4 * FEW);
    }
}
