//! Lets work that goes through file after file end once nobody waits for it.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use ogv_core::{Result, fail};

thread_local! {
    static CURRENT: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Whoever waits for some work, until this is dropped.
#[derive(Default)]
pub struct Caller(Arc<()>);

/// The other end of a [`Caller`], for the thread that does its work.
pub struct Awaited(Weak<()>);

impl Caller {
    pub fn work(&self) -> Awaited {
        Awaited(Arc::downgrade(&self.0))
    }
}

impl Awaited {
    pub fn run<T>(self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let outer = CURRENT.replace(Some(self.0));
        let done = go_on().and_then(|()| work());
        CURRENT.set(outer);
        done
    }
}

/// Fails if this thread works for a [`Caller`] that has gone. Ask between two files, with no lock in hand and nothing half done.
pub fn go_on() -> Result<()> {
    if CURRENT.with_borrow(|caller| caller.as_ref().is_some_and(|it| it.strong_count() == 0)) {
        fail!(Unavailable, "the call was abandoned");
    }
    Ok(())
}

#[test]
fn work_ends_at_the_next_file_once_its_caller_has_gone() {
    let (mut caller, mut files) = (Some(Caller::default()), 0);
    let outcome = caller.as_ref().unwrap().work().run(|| {
        (0..10).try_for_each(|file| go_on().map(|()| (files, _) = (files + 1, caller.take_if(|_| file == 2))))
    });
    assert!(outcome.is_err() && files == 3 && go_on().is_ok());
}
