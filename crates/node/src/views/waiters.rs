//! Requests that wait for a view to apply a pack. Each is woken by its own pack alone: waking thousands for
//! every batch would keep a view that is behind from ever catching up.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::{Cut, Position};
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Waiters(Mutex<BTreeMap<Position, Arc<Notify>>>);

/// The last to give up on a pack takes its entry away.
struct Waiting<'a>(&'a Waiters, Position, Arc<Notify>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Waiting(waiters, pack, own) = self;
        let (mut all, own) = (waiters.0.lock(), std::mem::take(own));
        if Arc::strong_count(&own) == 2 && all.get(pack).is_some_and(|listed| Arc::ptr_eq(listed, &own)) {
            all.remove(pack);
        }
        drop(own);
    }
}

impl Waiters {
    /// Gives the first `cut` that covers `packs`.
    pub async fn until(&self, packs: &Cut, cut: impl Fn() -> Arc<Cut>) -> Arc<Cut> {
        let mut seen = cut();
        loop {
            let Some(pack) = packs.iter().find(|pack| !seen.contains(*pack)) else { return seen };
            let waiting = Waiting(self, pack, self.0.lock().entry(pack).or_default().clone());
            let applied = waiting.2.notified();
            seen = cut();
            if !seen.contains(pack) {
                applied.await;
                seen = cut();
            }
        }
    }

    /// Call once the view is at `cut`.
    pub fn wake(&self, cut: &Cut) {
        let reached = Vec::from_iter(self.0.lock().extract_if(.., |pack, _| cut.contains(*pack)));
        reached.iter().for_each(|(_, waiting)| waiting.notify_waiters());
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};
    use ogv_core::StreamId;

    use super::*;

    #[tokio::test]
    async fn a_request_is_woken_by_its_own_packs_and_leaves_nothing_behind() {
        let cut_of = |numbers: [u64; 2]| -> Cut {
            (0..).zip(numbers).map(|(stream, number)| Position { stream: StreamId(stream), number }).collect()
        };
        let (waiters, now, looks) = (Waiters::default(), Mutex::new(Arc::default()), Mutex::new(0));
        let cut = || {
            *looks.lock() += 1;
            Arc::clone(&now.lock())
        };
        let apply = |numbers| {
            *now.lock() = Arc::new(cut_of(numbers));
            waiters.wake(&cut_of(numbers));
        };
        let (near, never) = (cut_of([5, 5]), cut_of([9, 0]));
        let [mut near, mut never] = [&near, &never].map(|packs| waiters.until(packs, cut).boxed_local());
        assert!(poll!(&mut near).is_pending() && poll!(&mut never).is_pending());
        let before = *looks.lock();
        apply([4, 9]);
        assert!(poll!(&mut near).is_pending() && *looks.lock() == before);
        apply([5, 9]);
        assert_eq!(*near.await, cut_of([5, 9]));
        drop(never);
        assert!(waiters.0.lock().is_empty());
    }
}
