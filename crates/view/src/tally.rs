//! Counts what a call goes through, so that a test can hold that against the age of its cut.

use std::cell::Cell;

thread_local! {
    static CURRENT: Cell<Tally> = const { Cell::new(Tally { links: 0, files: 0, entries: 0 }) };
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    /// Read from a chain.
    pub links: usize,
    /// Looked up in the table.
    pub files: usize,
    /// Of an index, gathered with its lock in hand.
    pub entries: usize,
}

impl Tally {
    /// What `work` goes through on this thread.
    pub fn of<T>(work: impl FnOnce() -> T) -> (T, Self) {
        CURRENT.take();
        (work(), CURRENT.take())
    }

    pub(crate) fn link() {
        CURRENT.with(|it| it.update(|it| Self { links: it.links + 1, ..it }));
    }

    pub(crate) fn file() {
        CURRENT.with(|it| it.update(|it| Self { files: it.files + 1, ..it }));
    }

    pub(crate) fn entries<T>(gathered: Vec<T>) -> Vec<T> {
        CURRENT.with(|it| it.update(|it| Self { entries: it.entries + gathered.len(), ..it }));
        gathered
    }
}
