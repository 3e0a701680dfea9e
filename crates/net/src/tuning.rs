//! Every size and period of this crate.

use std::time::Duration;

use ogv_core::limits::FRAME_BYTES;

/// Asked of a socket at once.
pub const READ_BYTES: usize = 64 << 10;
/// Just under what TCP sends as one piece.
pub const WRITE_BYTES: usize = 56 << 10;
/// A message of this size is a transfer: while its pieces arrive, its call is not given up.
pub const TRANSFER_BYTES: usize = 16 << 10;
/// A connection ends if a transfer on it makes no progress for this long, as that holds memory.
pub const STALLED: Duration = Duration::from_secs(30);
/// The largest message that a client may send before it has proved a granted key.
pub const STRANGER_BYTES: usize = 1024;
/// The messages that one direction of an in-memory connection holds.
pub const MEMORY_QUEUE: usize = 256;
/// How long a handshake may take.
pub const HANDSHAKE: Duration = Duration::from_secs(10);

/// The time between two heartbeats. A connection is silent once it has missed three.
pub const TICK: Duration = Duration::from_millis(250);
/// Calls that wait to be written. Further callers wait their turn.
pub const CALL_QUEUE: usize = 1024;
/// With no more other calls in flight than this, such as a watch, a message does not wait for company.
pub const FEW_CALLS: usize = 2;
/// The silence after which a call is also sent elsewhere.
pub const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How much longer a call is left to a node that shows life, if overload explains why it is late.
pub const OVERLOAD_PATIENCE: Duration = Duration::from_secs(8);

/// So many calls earn a second copy of one, and so many copies may be saved up. With none left, one may go this often.
pub const CALLS_PER_COPY: u32 = 20;
pub const SAVED_COPIES: u32 = 200;
pub const FREE_COPY: Duration = Duration::from_secs(2);

/// How long calls fail at once after a failure to connect.
pub const BACK_OFF: Duration = Duration::from_millis(100);
/// Attempts to connect overlap, because TCP's own retries are too far apart to notice a heal.
pub const REDIAL: Duration = Duration::from_millis(500);
pub const DIALS: usize = 10;
/// How long calls wait for a connection before they start to fail at once.
pub const CONNECT_WAIT: Duration = Duration::from_secs(1);

/// The bytes of one connection's requests that are running, or whose answers are not yet written.
pub const CONNECTION_BYTES: usize = 2 * FRAME_BYTES;
/// A request is charged at least its share of those, which bounds their number to this.
pub const REQUESTS: usize = 8192;
/// Requests started in one turn, so that the node's own tasks never stand behind a long queue of them.
pub const STARTS: usize = 64;
/// Requests that share a task. The rest go to other tasks, or a busy connection could use only one core.
pub const BATCH: usize = 8;
/// With more in hand than this, no request begins on the connection's own task.
pub const BUSY_CALLS: usize = 32;
/// A caller that leaves this many bytes of answers unread loses its connection.
pub const UNREAD_BYTES: usize = 4 * FRAME_BYTES;
