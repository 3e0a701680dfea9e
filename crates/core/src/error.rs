//! The error that crosses every interface: a code for programs, a message for people.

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

/// The message names the cause and the next step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    pub message: String,
    /// With `MissingParents`, the operations to send first.
    pub missing: Vec<OpId>,
}

impl Error {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), missing: Vec::new() }
    }

    pub fn retryable(&self) -> bool {
        self.code.retryable()
    }
}

impl From<std::io::Error> for Error {
    fn from(cause: std::io::Error) -> Self {
        Self::new(Code::Io, cause.to_string())
    }
}

/// Returns an [`Error`] with this code and formatted message.
#[macro_export]
macro_rules! fail {
    ($code:ident, $($message:tt)+) => {
        return Err($crate::Error::new($crate::Code::$code, format!($($message)+)).into())
    };
}
