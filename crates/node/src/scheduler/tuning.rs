//! The scheduler's sizes and periods.

use std::time::Duration;

/// What a small request takes while it is in hand, in bytes, and what one takes that only waits.
pub const REQUEST_BYTES: usize = 8 << 10;
pub const POLL_BYTES: usize = 4 << 10;
/// A call that goes through many files counts for this much of its key's share.
pub const SWEEP_BYTES: usize = 256 << 10;
/// While it runs, it may hold a full answer twice: as items, and encoded.
pub const SWEEP_WORK_BYTES: usize = 20 << 20;
/// How long it waits for that memory before it is refused.
pub const ROOM_WAIT: Duration = Duration::from_secs(5);
/// An answer of this size is counted until it has been sent.
pub const COUNTED_ANSWER_BYTES: usize = 16 << 10;
/// One of this size is refused if there is no room for it.
pub const REFUSED_ANSWER_BYTES: usize = 1 << 20;
/// A request that has no more than this left of its admission delay waits here, which costs less than coming again.
pub const LONGEST_HOLD: Duration = Duration::from_millis(40);
/// While requests come, the wait for a thread is measured this often.
pub const PROBE: Duration = Duration::from_millis(10);

/// How many jobs run off the threads that answer requests, and how many files are loaded, at once.
pub const SLOW_JOBS: usize = 32;
pub const LOADS: usize = 8;
/// The parts of large changes that this node has let in and not yet applied cost no more than this.
pub const STAGING_BYTES: usize = 4 << 20;
/// Files share this many queues for reading their conflicts, and a read waits this long in one.
pub const FILE_LANES: usize = 64;
pub const FILE_WAIT: Duration = Duration::from_secs(1);

/// How often the admission delay is steered.
pub const TICK: Duration = Duration::from_millis(50);
/// The wait in the queue that it aims for, in seconds. About as much again is spent unseen, in the socket.
pub const TARGET: f64 = 0.015;
/// There is no admission delay until the wait has mostly been above it for this long, so a hiccup costs none.
pub const ONSET: Duration = Duration::from_secs(1);
/// Fewer requests in hand than this are not a queue, however slow each is, as with a cold disk.
pub const SHORT_QUEUE: f64 = 48.0;
/// The same for requests that wait for a thread, where the disk plays no part.
pub const SHORT_THREAD_QUEUE: f64 = 6.0;
/// Requests come in bursts, so the wait is averaged over about this many seconds.
pub const SMOOTHING: f64 = 0.1;
/// How fast the admission delay moves for each second that the wait is off the target. Much more would swing, as the write and
/// the read-back come a round trip after the reads that were let in.
pub const GAIN: f64 = 12.0;
/// The share of the admission delay that goes each second while there is no queue.
pub const RELIEF: f64 = 0.5;
/// A few requests that were caught by a paused thread are not a queue either.
pub const LONGEST_SAMPLE: Duration = Duration::from_millis(60);
/// The longest admission delay.
pub const HIGHEST: Duration = Duration::from_secs(10);
/// Work that finishes something pays only what is above this.
pub const HEAD_START: Duration = Duration::from_secs(3);
