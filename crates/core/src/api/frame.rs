//! What carries a call and its reply.

use serde::{Deserialize, Serialize};

use super::{Call, Reply};
use crate::{PublicKey, Signature, Token};

/// What a client sends on a connection. The answer to either is a `Result<Response>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Proves that this connection holds `key`: a `Purpose::Connection` signature of its binding.
    /// Many keys may share a connection. Answered with `Reply::Slot`.
    Hello {
        key: PublicKey,
        signature: Signature,
    },
    Request {
        slot: u32,
        approach: Approach,
        request: Request,
    },
}

/// How a request came to a node, which decides whether it is taken now. It changes no answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Approach {
    /// How long the client has been trying to make this call.
    pub waited_ms: u32,
    /// It has another node to ask, so one that is catching up need not pass the request on.
    pub has_choice: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub token: Token,
    /// Answer exactly at the token, rather than at least at it.
    pub exact: bool,
    pub call: Call,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// The cut that was read, which stands for all of the request's token. For `Submit`, the request's
    /// token joined with the new pack. Further pages are asked for exactly at this.
    pub token: Token,
    pub reply: Reply,
}
