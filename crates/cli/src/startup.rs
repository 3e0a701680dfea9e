//! Sets the process up for its command. Many are over in milliseconds, and what suits a server would be
//! most of their cost.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// The allocator asks for huge pages, and the kernel clears and keeps 2 MiB for each that is touched. That is most of
/// a short command's time, and a gigabyte of an idle node's memory.
pub fn refuse_huge_pages() {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(true).ok();
}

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
