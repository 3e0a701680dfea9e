//! What bounds the cost of a search.

/// A view stops searching once its matches have this many bytes.
pub const PAGE_BYTES: usize = 1 << 20;
/// What a thread is taken to hold while it searches: a compiled pattern, and a file.
pub const THREAD_BYTES: usize = 8 << 20;
/// So many files are searched in one turn. Then it is another search's.
pub const FILES_PER_TURN: usize = 32;
/// One search has or waits for so many turns.
pub const TURNS_AT_ONCE: usize = 8;
/// A walk first looks for this many candidates, and then for twice as many each time, up to the second.
pub const CANDIDATES: [usize; 2] = [64, 4096];
