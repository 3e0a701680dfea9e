//! What bounds the cost of a search.

use std::time::Duration;

/// A view stops searching after this long, and says how far it came. That is well before its caller would ask another.
pub const PAGE_TIME: Duration = Duration::from_millis(750);
/// It also stops once its matches have this many bytes.
pub const PAGE_BYTES: usize = 1 << 20;
/// The largest compiled pattern, and what each thread may learn about one.
pub const AUTOMATON_BYTES: usize = 10 << 20;
pub const CACHE_BYTES: usize = 2 << 20;
/// What a thread is taken to hold while it searches: those, and a file.
pub const THREAD_BYTES: usize = 8 << 20;
/// The clock is looked at after at most about this many steps of matching, each of some nanoseconds.
pub const SLICE_STEPS: usize = 1 << 22;
/// A line cannot be left halfway, so one that may take more steps than this is not begun.
pub const LINE_STEPS: usize = 1 << 27;
/// So many files are searched in one turn. Then it is another search's.
pub const FILES_PER_TURN: usize = 32;
/// One search has or waits for so many turns.
pub const TURNS_AT_ONCE: usize = 8;
/// A walk first looks for this many candidates, and then for twice as many each time, up to the second.
pub const CANDIDATES: [usize; 2] = [64, 4096];
