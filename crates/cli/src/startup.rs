//! Sets the process up for its command. Many are over in milliseconds, and what suits a server would be
//! most of their cost.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// The allocator asks for huge pages, and the kernel clears 2 MiB for each that is touched.
pub fn allow_huge_pages(allowed: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!allowed).ok();
}

/// With this many threads, or for long work one a core.
pub fn runtime(threads: Option<usize>) -> io::Result<Runtime> {
    let mut runtime = Builder::new_multi_thread();
    match threads {
        Some(threads) => {
            // Once threads share the table of open files, Linux stalls them all each time that it grows.
            rustix::io::fcntl_dupfd_cloexec(io::stderr(), 511).ok();
            runtime.worker_threads(threads);
        }
        None => allow_huge_pages(true),
    }
    runtime.enable_all().build()
}
