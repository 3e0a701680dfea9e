//! Requests that wait for a view to apply a pack, or to see an attempt end. Each is woken only by what it waits for: waking
//! thousands for every batch would keep a view that is behind from ever catching up.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// It stays set, so one who has taken it from the list cannot miss its wake-up.
type Latch = Arc<SetOnce<()>>;

#[derive(Default)]
pub struct Waiters<K>(Mutex<BTreeMap<K, Latch>>);

/// The last to give up on a key takes its entry away.
struct Waiting<'a, K: Ord>(&'a Waiters<K>, K, Latch);

impl<K: Ord> Drop for Waiting<'_, K> {
    fn drop(&mut self) {
        let Waiting(waiters, key, own) = self;
        let (mut all, own) = (waiters.0.lock(), std::mem::take(own));
        if Arc::strong_count(&own) == 2 && all.get(key).is_some_and(|listed| Arc::ptr_eq(listed, &own)) {
            all.remove(key);
        }
        drop(own);
    }
}

impl<K: Copy + Ord> Waiters<K> {
    /// Returns once nothing is `lacking`. That is asked again whenever what it last gave has come.
    pub async fn until(&self, lacking: impl Fn() -> Option<K>) {
        while let Some(key) = lacking() {
            let waiting = Waiting(self, key, self.0.lock().entry(key).or_default().clone());
            if lacking() == Some(key) {
                waiting.2.wait().await;
            }
        }
    }

    /// Call whenever the view has moved on.
    pub fn wake(&self, has_come: impl Fn(K) -> bool) {
        let come = Vec::from_iter(self.0.lock().extract_if(.., |&key, _| has_come(key)));
        come.iter().for_each(|(_, waiting)| _ = waiting.set(()));
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};
    use ogv_core::{Cut, Position, StreamId};

    use super::*;

    #[tokio::test]
    async fn a_request_is_woken_by_its_own_packs_and_leaves_nothing_behind() {
        let cut_of = |numbers: [u64; 2]| -> Cut {
            (0..).zip(numbers).map(|(stream, number)| Position { stream: StreamId(stream), number }).collect()
        };
        let (waiters, now, looks) = (Waiters::default(), Mutex::new(Cut::default()), Mutex::new(0));
        let lacking = |packs: &Cut| {
            *looks.lock() += 1;
            packs.beyond(&now.lock()).iter().next()
        };
        let apply = |numbers| {
            *now.lock() = cut_of(numbers);
            waiters.wake(|pack| cut_of(numbers).contains(pack));
        };
        let (near, never) = (cut_of([5, 5]), cut_of([9, 0]));
        let [mut near, mut never] =
            [&near, &never].map(|packs| waiters.until(move || lacking(packs)).boxed_local());
        assert!(poll!(&mut near).is_pending() && poll!(&mut never).is_pending());
        let before = *looks.lock();
        apply([4, 9]);
        assert!(poll!(&mut near).is_pending() && *looks.lock() == before);
        apply([5, 9]);
        assert!(poll!(&mut near).is_ready());
        drop(never);
        assert!(waiters.0.lock().is_empty());
    }

    /// One who waits for an attempt's end is woken by each batch while that is moot.
    #[test]
    fn a_waiter_that_is_woken_too_early_is_woken_again() {
        let (waiters, is_waking) = (Waiters::default(), Mutex::new(true));
        let wake_early = || is_waking.lock().then(|| waiters.wake(|()| true));
        let hears_the_end = || {
            let has_ended = std::cell::Cell::new(false);
            let mut waiting = std::pin::pin!(waiters.until(|| (!has_ended.get()).then_some(())));
            let is_early = waiting.as_mut().now_or_never().is_some();
            let _alone = is_waking.lock();
            has_ended.set(true);
            waiters.wake(|()| true);
            !is_early && waiting.now_or_never().is_some()
        };
        std::thread::scope(|scope| {
            scope.spawn(|| std::iter::from_fn(wake_early).count());
            let missed = (0..200_000).filter(|_| !hears_the_end()).count();
            *is_waking.lock() = false;
            assert_eq!(missed, 0);
        });
    }
}
