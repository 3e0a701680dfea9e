//! Sets the process up for its command. Many are over in milliseconds, and what suits a server would be
//! most of their cost.

use std::io::{self, Write};

use tokio::runtime::{Builder, Runtime};

/// The allocator asks for huge pages, and the kernel clears 2 MiB for each that is touched.
fn allow_huge_pages(allowed: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!allowed).ok();
}

/// Rust's runtime allocates before `main` begins, so the loader is asked to call this sooner.
#[cfg(target_os = "linux")]
#[used]
#[allow(unsafe_code)]
// SAFETY: the function makes one system call, and needs nothing to be set up.
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn use_small_pages() {
        allow_huge_pages(false);
    }
    use_small_pages
};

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

/// Without stopping threads, or having the allocator hand back its pages one by one.
pub fn exit_at_once(status: u8) -> ! {
    io::stdout().flush().ok();
    // SAFETY: it touches no memory, and the command has closed all that it wrote.
    #[allow(unsafe_code)]
    unsafe {
        libc::_exit(status.into())
    }
}
