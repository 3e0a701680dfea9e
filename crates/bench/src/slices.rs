//! A run's records. An operation makes about ten, so each thread has its own, and none waits for another's lock.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::record::{Count, Slice};

/// More threads than this share.
const BOOKS: usize = 32;

#[derive(Default)]
pub struct Slices([Book; BOOKS]);

/// No two are in one line of the processor's cache.
#[derive(Default)]
#[repr(align(128))]
struct Book(Mutex<Vec<Slice>>);

impl Slices {
    /// This thread's part of the slice that is `present` once it is locked. So a slice that is over gains no record.
    pub fn own(&self, present: impl FnOnce() -> usize) -> MappedMutexGuard<'_, Slice> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static OWN: usize = THREADS.fetch_add(1, Relaxed) % BOOKS);
        MutexGuard::map(self.0[OWN.with(|own| *own)].0.lock(), |slices| {
            let now = present();
            if slices.len() <= now {
                slices.resize_with(now + 1, Slice::default);
            }
            &mut slices[now]
        })
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|book| book.0.lock().len()).fold(0, usize::max)
    }

    /// It also gathers the parts in one place, so that a long run keeps each slice once.
    pub fn merged(&self, number: usize) -> Slice {
        let [first, others @ ..] = &self.0;
        let mut all = first.0.lock();
        let count = all.len().max(number + 1);
        all.resize_with(count, Slice::default);
        for book in others {
            book.0.lock().get_mut(number).map(std::mem::take).inspect(|part| all[number].merge(part));
        }
        all[number].clone()
    }

    pub fn total(&self, what: Count) -> u64 {
        // While the first is locked, no part moves there.
        let [first, others @ ..] = &self.0;
        let (first, sum) = (first.0.lock(), |all: &[Slice]| all.iter().map(|it| it.count(what)).sum::<u64>());
        sum(&first) + others.iter().map(|book| sum(&book.0.lock())).sum::<u64>()
    }
}

#[test]
fn no_record_of_any_thread_is_lost_or_counted_twice() {
    let slices = Slices::default();
    std::thread::scope(|scope| {
        for _ in 0..BOOKS + 3 {
            scope.spawn(|| (0..100).for_each(|number| slices.own(|| number % 2).add(Count::Reads, 1)));
            slices.merged(0);
        }
    });
    let each = 50 * (BOOKS as u64 + 3);
    assert_eq!([0, 0, 1].map(|number| slices.merged(number).count(Count::Reads)), [each; 3]);
    assert_eq!((slices.total(Count::Reads), slices.len()), (2 * each, 2));
}
