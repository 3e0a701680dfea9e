//! Every size and period of this crate.

use std::time::Duration;

/// A call that is this much later than its node's usual ones makes the client ping that node.
pub const LATE: Duration = Duration::from_millis(25);
/// What a call is taken to need until one has been timed: a quick one, and one that waits for another region.
pub const FIRST_GUESS: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(150)];
/// A node is suspected if it shows no life for at least this long after a ping, and for twice its quick calls' time.
pub const PING_WAIT: Duration = Duration::from_millis(50);
/// While a node answers pings, it gets longer and longer for each, up to this.
pub const LONGEST_PING_WAIT: Duration = Duration::from_secs(1);
/// The longest that a connection is quiet before a ping, while a call is unanswered, and while one waits for something to happen.
pub const CALL_PING: Duration = Duration::from_millis(750);
pub const POLL_PING: Duration = Duration::from_secs(5);
/// The same for an author's watch, of which there may be one for every client.
pub const WATCH_PING: Duration = Duration::from_secs(10);
/// Before a call that is slow by nature, or one that a node is merely slow with, is also sent elsewhere.
pub const LONG_DELAY: Duration = Duration::from_secs(2);
/// What each byte of a write adds to its expected time.
pub const TIME_PER_BYTE: Duration = Duration::from_micros(2);
/// A connection is in the middle of a transfer for this long after a piece of one.
pub const TRANSFER_GAP: Duration = Duration::from_secs(1);

/// How long a silent node is tried last. By then its link has noticed if it is frozen or cut off.
pub const SUSPICION: Duration = Duration::from_secs(2);
/// After that, or after a refusal, one call in this long tries the node, until it answers.
pub const PROBE: Duration = Duration::from_millis(100);
/// Clients return over this long to a node that was away, as it has to fill its cache.
pub const RETURN: Duration = Duration::from_secs(5);
/// How long it is believed that a node is slow.
pub const MEMORY: Duration = Duration::from_secs(1);
/// Between two looks at a node that holds a call for long.
pub const WATCH: Duration = Duration::from_millis(25);

/// How long a node's word that it is overloaded is believed. It covers the longest wait that a node asks for.
pub const OVERLOAD_MEMORY: Duration = Duration::from_secs(12);
/// The longest that a call waits in such a node's queue before it would rather be told when to come back.
pub const QUEUE_PATIENCE: Duration = Duration::from_secs(6);
/// The same in another region, while its own node may take it.
pub const GUEST_PATIENCE: Duration = Duration::from_millis(500);
/// A read that is made this soon after such a node has answered another belongs with that, up to so many in a row.
pub const FOLLOWING: Duration = Duration::from_millis(10);
pub const FOLLOWING_READS: u32 = 7;
/// A node's highest pressure fades over this long.
pub const PRESSURE_MEMORY: Duration = Duration::from_secs(5);
/// The largest write whose time says how busy its node is.
pub const SMALL_WRITE: usize = 16 << 10;
/// The least time between two fetches of the layout.
pub const LAYOUT_AGE: Duration = Duration::from_secs(1);
/// A new grant may take this long to reach every node.
pub const GRANT_TRAVEL: Duration = Duration::from_secs(1);
/// The client's clock is left alone while it is this close to the cluster's, in milliseconds.
pub const CLOCK_SLACK: u64 = 10;

/// Where keys share a connection, a call for so many files or with so many bytes travels on a second.
pub const BULK_FILES: usize = 16;
pub const BULK_BYTES: usize = 256 << 10;
/// They are spread over one more connection for every so many answers a second, up to this many in all.
pub const CALLS_PER_LINE: f64 = 5000.0;
pub const LINES: usize = 8;
/// That rate is measured over so many answers.
pub const SPREAD_SAMPLE: usize = 1024;
/// A node takes a frame of this size from a stranger.
pub const SMALL_FRAME: usize = 1000;
/// What goes in one write, unless one operation is larger.
pub const BATCH_BYTES: usize = 1 << 20;
pub const BATCH_OPERATIONS: usize = 256;
pub const BATCHES_AT_ONCE: usize = 8;
/// A process asks for a path's shard before reading it if its nodes are this near, but not for its first few reads.
pub const NEAR: Duration = Duration::from_millis(5);
pub const SHORT_LIFE: usize = 2;
/// A process stops asking for the grants that conflicts name once so many answers in a row have had no new one.
pub const NEEDLESS_AUTHORS: u32 = 8;
/// Paths whose shard is remembered. When there are more, all are forgotten.
pub const ROUTED_PATHS: usize = 2_000_000;

/// Until a call fails, one process reads from this many of the nodes that share a shard, and sends other
/// calls to this many of a region. That bounds its connections, however large the cluster is.
pub const READERS: usize = 4;
pub const HELPERS: usize = 32;
/// A region that has not answered yet is tried before one that is known to be further than this.
pub const UNTRIED_MICROS: u64 = 20_000;
/// A client writes to its second choice if that has been quicker by 1 to 16 times this.
pub const LEAST_MARGIN: Duration = Duration::from_millis(3);
