//! `ogv._native`: the Rust client, as calls that each give a [`job::Job`]. The Python half of the package
//! turns a job into a blocking call or a coroutine.
#![cfg(feature = "module")]

mod client;
mod file;
mod job;
mod records;
mod seen;
mod text;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::client::{Change, Client, connect};
    #[pymodule_export]
    use crate::file::{Edit, File, create};
    #[pymodule_export]
    use crate::job::{Bell, Job};
    #[pymodule_export]
    use crate::seen::Seen;
}
