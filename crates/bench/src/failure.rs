//! Why a piece of work did not succeed.

use std::fmt;

use ogv_core::Error;

#[derive(Clone)]
pub enum Failure {
    /// Its client gave it up.
    Error(Error),
    /// It was still going on when the run ended.
    Unfinished,
}

impl Failure {
    /// The word that it is counted under.
    pub fn cause(&self) -> String {
        match self {
            Self::Error(error) => serde_json::json!(error.code).as_str().expect("a code is a word").into(),
            Self::Unfinished => "unfinished".into(),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Error(error) => out.write_str(&error.message),
            Self::Unfinished => out.write_str("not done when the run ended"),
        }
    }
}
