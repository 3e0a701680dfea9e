//! What carries a call and its reply.

use serde::{Deserialize, Serialize};

use super::{Author, Call, Reply};
use crate::{NodeId, PublicKey, Result, Signature, Token, codec};

/// What a client sends on a connection. It is answered with a `Result<Answers>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame(pub Envelope, pub Chain);

/// Who sends a [`Chain`], and how it came here.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub key: PublicKey,
    pub proof: Proof,
    pub approach: Approach,
    /// An earlier copy may have reached a node, so this one cannot promise that nothing was saved.
    pub is_repeat: bool,
    /// A node that did not answer. This one should not pass the calls on to it.
    pub avoid: Option<NodeId>,
}

/// That the sender holds a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Proof {
    /// A `Purpose::Connection` signature of the connection's binding. The answer has a ticket.
    Signature(Signature),
    Ticket(Ticket),
}

/// A node's word that its bearer has proved a key. It holds on every node, and is as secret as the key.
/// The key's grant is still checked for each call.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticket(pub [u8; 32]);

impl std::fmt::Debug for Ticket {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("Ticket")
    }
}

/// Calls that travel together. A node answers them in order, each at the token that the one before reached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    pub token: Token,
    /// Answer exactly at the token, rather than at least at it.
    pub exact: bool,
    #[serde(deserialize_with = "codec::cut_short::<{ Chain::CALLS }, _, _, _>")]
    pub calls: Vec<Call>,
}

impl Chain {
    /// The most calls in a chain.
    pub const CALLS: usize = 4;
}

impl From<Request> for Chain {
    fn from(Request { token, exact, call }: Request) -> Self {
        Self { token, exact, calls: vec![call] }
    }
}

/// The answer to a chain whose first call succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answers {
    /// That of the last [`Response`].
    pub token: Token,
    /// They end early at an error, or at a save that left something unsaved.
    pub replies: Vec<Result<Reply>>,
    /// If the client [lacks them](Approach::lacks_authors): grants that the conflicts and notices in the replies name.
    pub authors: Vec<Author>,
    pub news: News,
    pub ticket: Option<Ticket>,
}

/// What rides on every answer, so that no client has to ask.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct News {
    /// The cluster's clock, in milliseconds since 1970. It is 0 if the node does not trust its own.
    pub clock: u64,
    /// The repository's feature level.
    pub level: u32,
    pub layout_version: u64,
    /// The node is slow because it has too much to do, so a call that is late should not be sent elsewhere too.
    pub is_overloaded: bool,
    /// How many in a hundred of its clients should ask another node, as far as that one's pressure is lower.
    pub pressure: u8,
    /// Some file has had one of the [`RULE_PATHS`]. Until then, no edit need wait for a read of those.
    pub has_rules: bool,
}

/// The files that say which others are not merged by lines: Git's, and then ogv's own. Only clients read them.
pub const RULE_PATHS: [&str; 2] = [".gitattributes", ".ogvrules"];

/// How a request came to a node, which decides whether it is taken now. It changes no answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Approach {
    /// How long the client has been trying to make this call.
    pub waited_ms: u32,
    /// It has another node to ask, so one that is catching up need not pass the request on.
    pub has_choice: bool,
    /// It has lately met grants that it did not know, and would have to ask about those in the next conflict too.
    pub lacks_authors: bool,
    /// It is a step of a landing or a decision, whose edit would grow stale while it waited. So it goes before new work.
    pub has_begun: bool,
    /// The client knows that the node is overloaded, and will not take a wait of so long for a fault. Otherwise it is 0.
    pub patience_ms: u16,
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
    /// The cut that was read, which stands for all of the request's token. For `Save`, the request's
    /// token joined with the new pack. Further pages are asked for exactly at this.
    pub token: Token,
    pub reply: Reply,
}
