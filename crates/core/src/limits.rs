//! What admission refuses. Reduction never looks at these.

/// The encoded size of one operation. Larger changes travel as chunks and staged parts.
pub const OPERATION_BYTES: usize = 8 << 20;
/// The largest file that is kept as lines. A larger one is a blob: one piece, with one author.
pub const TEXT_FILE_BYTES: usize = 4 << 20;
/// The largest blob.
pub const FILE_BYTES: u64 = 8 << 30;
/// The largest file that can be kept as lines where parts may build on each other, as they do in a claim.
pub const CHAINED_TEXT_FILE_BYTES: usize = 64 << 20;
/// Of an operation in format 1.
pub const PARENTS: usize = 65_536;
/// Of an operation in format 2.
pub const PARENTS_2: usize = 131_072;
/// Lines of text in an operation of format 2, each of which is hashed alone.
pub const LINES: usize = 1 << 20;
/// The paths that a key is limited to.
pub const KEY_PATHS: usize = 256;
/// The bytes of those together, and of the paths of one rule. Every node keeps both at hand. Only for new operations.
pub const KEY_PATH_BYTES: usize = 64 << 10;
pub const RULE_PATH_BYTES: usize = 256 << 10;
pub const BRANCH_NAME_BYTES: usize = 200;
/// The branches that one change merges, or that one test names.
pub const MERGED_BRANCHES: usize = 4096;
/// The paths, keys and tests of one rule, and the tests that one merge names.
pub const RULE_ITEMS: usize = 4096;
/// The directories that one claim moves, and the paths that it has read.
pub const CLAIM_PATHS: usize = 4096;
/// The edits of other operations that one claim lists.
pub const LISTED: u64 = 1 << 22;
pub const EDITS: usize = 65_536;
/// Existing files that an operation changes, times its parents. Only in format 1, where each such
/// file is told every parent.
pub const FILES_TIMES_PARENTS: usize = 1 << 18;
/// Gaps spent plus lines copied by one operation.
pub const SPANNED: u64 = 1 << 24;
/// Copies of lines that one operation has copied already. Only for new operations, so a replay does not check it.
pub const REPEATED_COPIES: u64 = 1 << 20;
/// Edits, hunks, spans and pieces in one operation. Each takes far more memory than its few bytes.
pub const ITEMS: usize = 1 << 20;
pub const MESSAGE_BYTES: usize = 1 << 20;
pub const LABELS: usize = 64;
/// A label's key or value, or the name of an author or tag.
pub const NAME_BYTES: usize = 1024;
pub const PATH_BYTES: usize = 4096;
pub const PATH_PART_BYTES: usize = 255;
pub const PATH_DEPTH: usize = 256;
/// The operations in one `Submit`.
pub const SUBMISSIONS: usize = 4096;
/// A page ends once it has this many bytes.
pub const PAGE_BYTES: usize = 8 << 20;
/// One message between a client and a node, or two nodes.
pub const FRAME_BYTES: usize = 64 << 20;
