//! `ogv._native`: the Rust client, as calls that each give a [`job::Job`]. The Python half of the package
//! turns a job into a blocking call or a coroutine.
#![cfg(feature = "module")]

mod branches;
mod client;
mod conflicts;
mod file;
mod job;
mod records;
mod text;
mod writes;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::client::{Client, LastBookmark, connect};
    #[pymodule_export]
    use crate::file::{Edit, File, create, move_directory};
    #[pymodule_export]
    use crate::job::{Bell, Job};
    #[pymodule_export]
    use crate::writes::{Change, Question};
}
