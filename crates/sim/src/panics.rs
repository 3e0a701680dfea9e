//! Tokio catches a task's panic and carries on. In a simulated process, a panic fails the run.

use std::cell::RefCell;
use std::sync::Once;

thread_local! {
    /// `Some` while this thread runs a simulation.
    static SEEN: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

pub struct Watch;

impl Watch {
    pub fn new() -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let usual = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                if SEEN.with_borrow_mut(|seen| seen.as_mut().map(|it| it.push(panic.to_string()))).is_none() {
                    usual(panic);
                }
            }));
        });
        SEEN.set(Some(Vec::new()));
        Self
    }

    pub fn first(&self) -> Option<String> {
        SEEN.with_borrow(|seen| seen.as_ref()?.first().cloned())
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        SEEN.set(None);
    }
}
