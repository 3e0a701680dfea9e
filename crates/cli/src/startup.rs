//! Sets the process up for its command. Many are over in milliseconds, and what suits a server would be
//! most of their cost.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// With this many threads, or for long work one a core.
pub fn runtime(threads: Option<usize>) -> io::Result<Runtime> {
    let mut runtime = Builder::new_multi_thread();
    if let Some(threads) = threads {
        // Once threads share the table of open files, Linux stalls them all each time that it grows.
        rustix::io::fcntl_dupfd_cloexec(io::stderr(), 511).ok();
        runtime.worker_threads(threads);
    }
    runtime.enable_all().build()
}
