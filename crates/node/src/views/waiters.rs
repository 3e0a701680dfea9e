//! Requests that wait for a view to apply a pack, or to see an attempt end. Each is woken only by what it waits for: waking
//! thousands for every batch would keep a view that is behind from ever catching up.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Waiters<K>(Mutex<BTreeMap<K, Arc<Notify>>>);

/// The last to give up on a key takes its entry away.
struct Waiting<'a, K: Ord>(&'a Waiters<K>, K, Arc<Notify>);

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
            let come = waiting.2.notified();
            if lacking() == Some(key) {
                come.await;
            }
        }
    }

    /// Call whenever the view has moved on.
    pub fn wake(&self, has_come: impl Fn(K) -> bool) {
        let come = Vec::from_iter(self.0.lock().extract_if(.., |&key, _| has_come(key)));
        come.iter().for_each(|(_, waiting)| waiting.notify_waiters());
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
}
