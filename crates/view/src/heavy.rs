//! Tells the allocator of work that takes much memory for a while.
//!
//! It keeps what each group of threads has freed for that group. So work that goes from thread to thread would leave its
//! peak behind with each, and the process would take several times what it uses.

use std::marker::PhantomData;
use std::sync::OnceLock;

/// Has this thread allocate from the arena with some number, and gives the one that it had.
type Switch = fn(u32) -> u32;

static SWITCH: OnceLock<Switch> = OnceLock::new();

/// While it lasts, its thread allocates where all heavy work does.
pub struct Heavy(Option<u32>, PhantomData<*const ()>);

impl Heavy {
    /// For the program that chooses the allocator. Without this, a `Heavy` does nothing.
    pub fn switch_by(switch: Switch) {
        SWITCH.get_or_init(|| switch);
    }

    pub fn begin() -> Self {
        Self(SWITCH.get().map(|switch| switch(0)), PhantomData)
    }
}

impl Drop for Heavy {
    fn drop(&mut self) {
        SWITCH.get().zip(self.0).map(|(switch, own)| switch(own));
    }
}
