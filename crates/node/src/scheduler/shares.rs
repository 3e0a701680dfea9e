//! Shares out the room for requests, so that one greedy key cannot starve the rest.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use ogv_core::PublicKey;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Shares(Mutex<InHand>);

#[derive(Default)]
struct InHand {
    requests: usize,
    bytes: usize,
    by_key: FxHashMap<PublicKey, usize>,
}

pub struct Share {
    shares: Arc<Shares>,
    key: PublicKey,
    bytes: usize,
}

impl Shares {
    /// A key may take a quarter of `room`. Once half is taken, the rest is kept for keys that hold less than an
    /// even share of it.
    pub fn take(self: &Arc<Self>, key: PublicKey, bytes: usize, room: usize) -> Option<Share> {
        let in_hand = &mut *self.0.lock();
        let most = if in_hand.bytes < room / 2 { room / 4 } else { room / 2 / (in_hand.by_key.len() + 1) };
        let held = in_hand.by_key.entry(key).or_default();
        if *held > most {
            return None;
        }
        (*held, in_hand.bytes, in_hand.requests) =
            (*held + bytes, in_hand.bytes + bytes, in_hand.requests + 1);
        Some(Share { shares: self.clone(), key, bytes })
    }

    /// Whether `key` is far from being refused.
    pub fn has_plenty(&self, key: PublicKey, room: usize) -> bool {
        let in_hand = self.0.lock();
        in_hand.bytes < room * 3 / 8 && in_hand.by_key.get(&key).is_none_or(|&held| held < room / 8)
    }

    pub fn requests(&self) -> usize {
        self.0.lock().requests
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let in_hand = &mut *self.shares.0.lock();
        (in_hand.bytes, in_hand.requests) = (in_hand.bytes - self.bytes, in_hand.requests - 1);
        if let Entry::Occupied(mut held) = in_hand.by_key.entry(self.key) {
            *held.get_mut() -= self.bytes;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}

#[test]
fn greedy_keys_leave_room_for_others() {
    let shares = Arc::new(Shares::default());
    let take = |key| shares.take(PublicKey([key; 32]), 10, 1000);
    let greedy = Vec::from_iter((0..3).map(|key| Vec::from_iter(std::iter::from_fn(|| take(key)))));
    assert!(greedy.iter().map(Vec::len).eq([26, 24, 13]) && take(3).is_some());
    drop(greedy);
    assert!(shares.0.lock().by_key.is_empty());
}
