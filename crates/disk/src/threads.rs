//! Where slow work runs. On a single-threaded runtime, as in the simulator, that is in place, which keeps a
//! run repeatable.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime, RuntimeFlavor};

use crate::Account;

/// Such a thread gets a tenth of the time of one that answers requests, when both want a core.
const NICENESS: i32 = 10;

static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = Builder::new_current_thread();
    // Only on Linux is a priority the thread's own.
    #[cfg(target_os = "linux")]
    pool.on_thread_start(|| _ = rustix::process::nice(NICENESS));
    pool.thread_name("background").build().expect("it starts no driver and no thread yet")
});

/// Runs slow work off the threads that answer requests.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    run_on(Handle::current, work).await
}

/// As [`blocking`], at a low priority. On a busy machine such work can stand still for seconds, so no request may wait
/// for it, nor for a lock, a turn or memory that it holds.
pub async fn background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    run_on(|| BACKGROUND.handle().clone(), work).await
}

/// Offers work to another thread, and does not wait for it. It may never be done. With no such threads, it is done at once.
pub fn aside(work: impl FnOnce() + Send + 'static) {
    match Handle::try_current().ok().filter(|_| !is_repeatable()) {
        Some(pool) => drop(pool.spawn_blocking(work)),
        None => work(),
    }
}

/// Whether all work runs on this one thread. Nothing may then depend on how long it really takes.
pub fn is_repeatable() -> bool {
    Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread
}

async fn run_on<T: Send + 'static>(pool: fn() -> Handle, work: impl FnOnce() -> T + Send + 'static) -> T {
    if is_repeatable() {
        return work();
    }
    let account = Account::current();
    let work = move || match account {
        Some(account) => account.charge(work),
        None => work(),
    };
    match pool().spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_shutting_down) => std::future::pending().await,
    }
}
