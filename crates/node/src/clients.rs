//! A client's connection: which keys it has proved, and its requests.

use std::sync::Arc;

use bytes::Bytes;
use ogv_core::api::{Call, Frame, Reply, Request, Response};
use ogv_core::{PublicKey, Purpose, Result, Signature, Token, codec, fail};
use ogv_net::{Connection, Gate};
use parking_lot::RwLock;

use crate::Node;
use crate::limiter::Permit;
use crate::peers::reply;

const KEYS_PER_CONNECTION: usize = 65_536;

struct Proofs {
    binding: [u8; 32],
    gate: Gate,
    /// By slot.
    keys: RwLock<Vec<PublicKey>>,
}

enum Job {
    Hello(PublicKey, Signature),
    Answer(PublicKey, Request),
}

impl Node {
    pub async fn serve_client(self: &Arc<Self>, connection: Connection) {
        let _open = self.vitals.client_connections.open();
        let proofs = Arc::new(Proofs {
            binding: connection.binding,
            gate: connection.gate(),
            keys: RwLock::default(),
        });
        ogv_net::serve(connection, |frame| {
            // Taken on arrival, so that requests which wait for a thread are counted too.
            let job = self.take_job(&proofs, &frame);
            let (node, proofs) = (self.clone(), proofs.clone());
            async move {
                reply(match job {
                    Ok((Job::Answer(key, request), _permit)) => node.answer_admitted(key, request).await,
                    Ok((Job::Hello(key, signature), _permit)) => {
                        Box::pin(node.greet(&proofs, key, signature)).await
                    }
                    Err(error) => Err(error),
                })
            }
        })
        .await;
    }

    fn take_job(&self, proofs: &Proofs, frame: &Bytes) -> Result<(Job, Permit)> {
        match codec::decode(frame)? {
            // No key is proved yet, so all strangers share one allowance.
            Frame::Hello { key, signature } => {
                Ok((Job::Hello(key, signature), self.permit(PublicKey::default(), &Call::Welcome)?))
            }
            Frame::Request { slot, request } => {
                let Some(&key) = proofs.keys.read().get(slot as usize) else {
                    fail!(
                        Forbidden,
                        "no key has been proved on this connection for slot {slot}; say hello first"
                    );
                };
                let permit = self.permit(key, &request.call)?;
                Ok((Job::Answer(key, request), permit))
            }
        }
    }

    async fn greet(
        self: &Arc<Self>,
        proofs: &Proofs,
        key: PublicKey,
        signature: Signature,
    ) -> Result<Response> {
        if !key.verifies(Purpose::Connection, &proofs.binding, &signature) {
            fail!(BadSignature, "the signature does not prove the key {key} on this connection");
        }
        let nothing = Request {
            token: Token::default(),
            exact: false,
            call: Call::Authors { grants: Some(Vec::new()) },
        };
        self.answer_admitted(key, nothing).await?;
        let mut keys = proofs.keys.write();
        if keys.len() == KEYS_PER_CONNECTION {
            fail!(TooLarge, "a connection carries at most {KEYS_PER_CONNECTION} keys; open another");
        }
        keys.push(key);
        proofs.gate.open();
        Ok(Response { token: Token::default(), reply: Reply::Slot(keys.len() as u32 - 1) })
    }
}
