//! The node's log: JSON lines on standard error.
//!
//! A thread of its own writes them, so a pipe that nobody reads, or a slow disk, holds up no request.

use std::sync::mpsc;
use std::time::Duration;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// While so many lines wait, further ones are dropped.
const WAITING_LINES: usize = 4096;

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// [Ends](end) the log when it is dropped.
pub struct Log;

impl Log {
    pub fn start() -> Self {
        let filter = EnvFilter::try_from_env("OGV_LOG").unwrap_or_else(|_| EnvFilter::new("warn,ogv=info"));
        let (queue, writer) =
            NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES).finish(std::io::stderr());
        *WRITER.lock() = Some(writer);
        tracing_subscriber::fmt()
            // That would print to standard error directly, and panic if the disk is full.
            .log_internal_errors(false)
            .json()
            .flatten_event(true)
            .with_env_filter(filter)
            .with_writer(queue)
            .init();
        Self
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        end();
    }
}

/// Waits up to a second for the last lines to be written. Call it before ending the process.
pub fn end() {
    // The lock is held, so that a second caller waits too.
    let mut writer = WRITER.lock();
    let Some(guard) = writer.take() else { return };
    let (ending, ended) = mpsc::channel::<()>();
    // With a full queue, the guard complains on standard output, which may be the same stalled pipe.
    if std::thread::Builder::new().spawn(move || drop((guard, ending))).is_ok() {
        ended.recv_timeout(Duration::from_secs(1)).ok();
    }
}
