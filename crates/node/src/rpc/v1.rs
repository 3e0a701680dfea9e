//! Clients of the first release, which prove each key on each connection and then send one call at a time.

use ogv_core::api::{Call, Frame, Page, Reply, Request, Response, Saved};
use ogv_core::{Kind, OpId, PublicKey, Result, Token, fail};
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::rpc::Service;
use crate::rpc::answer::Caller;
use crate::rpc::clients::Session;

const KEYS_PER_CONNECTION: usize = 65_536;

/// The keys that a connection has proved.
#[derive(Default)]
pub(super) struct Slots(RwLock<Vec<PublicKey>>);

impl Slots {
    pub fn key(&self, slot: u32) -> Result<PublicKey> {
        match self.0.read().get(slot as usize) {
            Some(&key) => Ok(key),
            None => {
                fail!(Forbidden, "no key has been proved on this connection for slot {slot}"; "say hello first")
            }
        }
    }

    fn add(&self, key: PublicKey) -> Result<u32> {
        let mut keys = self.0.write();
        if keys.len() == KEYS_PER_CONNECTION {
            fail!(TooLarge, "a connection carries at most {KEYS_PER_CONNECTION} keys"; "open another");
        }
        keys.push(key);
        Ok(keys.len() as u32 - 1)
    }
}

impl Service {
    pub(super) async fn answer_v1(
        &self,
        session: &Session,
        frame: Frame,
        arrived: Instant,
    ) -> Result<Response> {
        match frame {
            Frame::Hello { key, signature } => {
                session.check(key, &signature)?;
                let call = Call::Authors { grants: vec![OpId::default()] };
                let nothing = Request { token: Token::default(), exact: false, call };
                self.answer_or_forward(Caller::new(key), nothing).await?;
                let slot = session.slots.add(key)?;
                session.gate.open();
                Ok(Response { token: Token::default(), reply: Reply::Slot(slot) })
            }
            Frame::Request { slot, approach, request } => self
                .receive(Caller::new(session.slots.key(slot)?), approach, request, arrived)
                .await
                .map(with_released_kinds),
            Frame::Chain(..) => unreachable!("a chain has an answer of its own"),
        }
    }
}

/// The answer to a `Submit`, from that to the `Save` which it stands for.
pub(super) fn submitted(Response { token, reply }: Response) -> Response {
    let Reply::Save(outcomes) = reply else { unreachable!("a save has its own reply") };
    let ack = |saved| match saved {
        Saved::Acked(ack) => ack,
        Saved::Stale(_) => unreachable!("a stale operation is held"),
    };
    Response { token, reply: Reply::Submit(outcomes.into_iter().map(|outcome| outcome.map(ack)).collect()) }
}

/// A released client knows only people and agents.
fn with_released_kinds(mut response: Response) -> Response {
    if let Reply::Authors(authors) | Reply::Grants(Page { items: authors, .. }) = &mut response.reply {
        let nodes = authors.iter_mut().filter(|author| author.grant.kind == Kind::Node);
        nodes.for_each(|author| author.grant.kind = Kind::Agent);
    }
    response
}

/// Each line is a call as commit `6c05f0f` encoded it. Nodes of that release send these during an upgrade.
#[test]
fn released_peer_calls_decode_and_encode_as_they_did() {
    use ogv_core::codec;
    for line in include_str!("v1-peer-calls.txt").lines() {
        let bytes = hex::decode(line.split_once(' ').unwrap().1).unwrap();
        let call: crate::cluster::PeerCall = codec::decode(&bytes).expect(line);
        assert_eq!(codec::encode(&call), bytes, "{line}");
    }
}
