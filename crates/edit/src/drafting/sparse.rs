//! A part that most drafts or plans lack. It takes one word until it is written to, and clones share it until then.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

/// It reads as `T`'s default while it is absent.
#[derive(Clone, Debug, Default)]
pub struct Sparse<T>(Option<Arc<T>>);

/// A type with one shared default. Implement it with [`blank!`](crate::blank).
pub trait Blank: Clone + Default + 'static {
    fn blank() -> &'static Self;
}

#[macro_export]
macro_rules! blank {
    ($($part:ty),+) => {$(
        impl $crate::Blank for $part {
            fn blank() -> &'static Self {
                static BLANK: std::sync::LazyLock<$part> = std::sync::LazyLock::new(Default::default);
                &BLANK
            }
        }
    )+};
}

impl<T: Blank> Sparse<T> {
    /// Whether nothing has been written to it.
    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }

    pub fn into_inner(self) -> Option<T> {
        self.0.map(Arc::unwrap_or_clone)
    }
}

impl<T: Blank> Deref for Sparse<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or_else(|| T::blank())
    }
}

impl<T: Blank> DerefMut for Sparse<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(self.0.get_or_insert_default())
    }
}
