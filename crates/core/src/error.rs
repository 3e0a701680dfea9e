//! The error that crosses every interface: a code for programs, a message and a hint for people.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::OpId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Codes travel by position, so new ones go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Malformed,
    NotCanonical,
    TooLarge,
    UnsafePath,
    BadSignature,
    UnknownKey,
    RevokedKey,
    Forbidden,
    WrongRepository,
    ForeignToken,
    UnsupportedVersion,
    NotFound,
    Ambiguous,
    /// The request makes sense, but not for the repository or working copy as it is.
    Invalid,
    /// The server's certificate is not the cluster's.
    Untrusted,
    /// A local file could not be read or written.
    Io,
    /// Stored or received data failed its checksum or hash.
    Corrupt,
    MissingParents,
    NoMajority,
    /// The node has not reached the token yet.
    Behind,
    Overloaded,
    Unavailable,
    /// A write got no answer in time. It may still land.
    NotConfirmed,
}

impl Code {
    /// Whether the same request may succeed later, or at another node.
    pub fn retryable(self) -> bool {
        use Code::*;
        matches!(self, MissingParents | NoMajority | Behind | Overloaded | Unavailable | NotConfirmed)
    }
}

/// What went wrong, and what to do about it. It is displayed as `message; hint`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Wire", into = "Wire")]
pub struct Error {
    pub code: Code,
    /// The cause.
    pub message: String,
    /// The next step. Below the front ends it names no command, since each of them has its own.
    pub hint: Option<String>,
    /// With `MissingParents`, the operations to send first.
    pub missing: Vec<OpId>,
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), hint: None, missing: Vec::new() }
    }

    /// Replaces the hint.
    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    pub fn retryable(&self) -> bool {
        self.code.retryable()
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.message)?;
        self.hint.iter().try_for_each(|hint| write!(out, "; {hint}"))
    }
}

impl std::error::Error for Error {}

impl From<std::io::Error> for Error {
    fn from(cause: std::io::Error) -> Self {
        Self::new(Code::Io, cause.to_string())
    }
}

/// An error as it travels. This shape never changes, so that a client of any release can read why it is refused.
#[derive(Serialize, Deserialize)]
struct Wire {
    code: Code,
    message: String,
    missing: Vec<OpId>,
}

/// A program that prints the whole text shows this no-break space as any other.
const BEFORE_HINT: &str = ";\u{a0}";

impl From<Error> for Wire {
    fn from(Error { code, mut message, hint, missing }: Error) -> Self {
        message.extend(hint.iter().flat_map(|hint| [BEFORE_HINT, hint]));
        Self { code, message, missing }
    }
}

impl From<Wire> for Error {
    fn from(Wire { code, message, missing }: Wire) -> Self {
        match message.rsplit_once(BEFORE_HINT) {
            Some((cause, hint)) => Self { code, message: cause.into(), hint: Some(hint.into()), missing },
            None => Self { code, message, hint: None, missing },
        }
    }
}

/// Returns an [`Error`] with this code and formatted message, and with a hint if one follows a semicolon.
///
/// ```
/// fn find(path: &str) -> ogv_core::Result<()> {
///     ogv_core::fail!(NotFound, "there is no file {path:?}"; "list its directory");
/// }
/// let error = find("a").unwrap_err();
/// assert_eq!(error.hint.as_deref(), Some("list its directory"));
/// assert_eq!(error.to_string(), r#"there is no file "a"; list its directory"#);
/// ```
#[macro_export]
macro_rules! fail {
    ($($error:tt)+) => {
        return Err($crate::error!($($error)+).into())
    };
}

/// The [`Error`] that [`fail!`] would return.
#[macro_export]
macro_rules! error {
    ($code:ident, $message:literal $(, $value:expr)* ; $($hint:tt)+) => {
        $crate::error!($code, $message $(, $value)*).with_hint(format!($($hint)+))
    };
    ($code:ident, $($message:tt)+) => {
        $crate::Error::new($crate::Code::$code, format!($($message)+))
    };
}
