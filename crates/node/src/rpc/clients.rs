//! A client's connection: which keys it has proved, and its requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Approach, Call, Frame, Reply, Request, Response, Target};
use ogv_core::{PublicKey, Purpose, Result, Shard, Signature, Token, codec, fail};
use ogv_net::{Connection, Gate};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use super::answer::HOPS;
use crate::cluster::reply;
use crate::rpc::Service;
use crate::scheduler::Permit;

const KEYS_PER_CONNECTION: usize = 65_536;
/// A request that has no more than this left of its toll waits here, which costs less than coming again.
const LONGEST_HOLD: Duration = Duration::from_millis(40);

struct Proofs {
    binding: [u8; 32],
    gate: Gate,
    /// By slot.
    keys: RwLock<Vec<PublicKey>>,
}

enum Job {
    Hello(PublicKey, Signature),
    Answer(PublicKey, Approach, Request),
}

impl Service {
    pub async fn serve_client(self: &Arc<Self>, connection: Connection) {
        let _open = self.vitals.client_connections.open();
        let proofs = Arc::new(Proofs {
            binding: connection.binding,
            gate: connection.gate(),
            keys: RwLock::default(),
        });
        ogv_net::serve(connection, |frame| {
            // Taken on arrival, so that requests which wait for a thread are counted too.
            let (job, arrived) = (self.take_job(&proofs, &frame), Instant::now());
            let (service, proofs) = (self.clone(), proofs.clone());
            async move {
                reply(match job {
                    Ok((Job::Answer(key, approach, request), _permit)) => {
                        service.receive(key, approach, request, arrived).await
                    }
                    Ok((Job::Hello(key, signature), _permit)) => {
                        Box::pin(service.greet(&proofs, key, signature)).await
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
            Frame::Request { slot, approach, request } => {
                let Some(&key) = proofs.keys.read().get(slot as usize) else {
                    fail!(
                        Forbidden,
                        "no key has been proved on this connection for slot {slot}; say hello first"
                    );
                };
                let permit = self.permit(key, &request.call)?;
                Ok((Job::Answer(key, approach, request), permit))
            }
        }
    }

    async fn receive(
        &self,
        key: PublicKey,
        approach: Approach,
        request: Request,
        arrived: Instant,
    ) -> Result<Response> {
        let queued = arrived.elapsed();
        self.scheduler.toll.note(queued);
        // To pass on their calls would take the time and the bandwidth that this node needs to catch up.
        if approach.has_choice {
            let (live, packs) = (self.views.any()?, &request.token.packs);
            if live.is_far_from(packs) || matches!(request.call, Call::Submit(_)) && live.is_behind(packs) {
                fail!(Unavailable, "this node has fallen behind; ask another");
            }
        }
        let toll = self.scheduler.toll.for_call(&request.call);
        let left = toll.saturating_sub(queued + Duration::from_millis(approach.waited_ms.into()));
        if left > LONGEST_HOLD {
            self.vitals.overloads.add(1);
            let reply = Reply::Later { waited_ms: toll.as_millis() as u32 };
            return Ok(Response { token: Token::default(), reply });
        }
        // Such a client has aimed at this node, and knows as well as it does who else has the file.
        let is_aimed = matches!(request.call, Call::Read { target: Target::File(_), .. });
        let hops = if approach.has_choice && is_aimed { 0 } else { HOPS };
        self.answer_after(left, key, request, hops).await
    }

    pub async fn answer_after(
        &self,
        toll: Duration,
        key: PublicKey,
        request: Request,
        hops: u8,
    ) -> Result<Response> {
        if !toll.is_zero() {
            sleep(toll).await;
        }
        let began = self.is_plain_read(&request).then(Instant::now);
        let answer = self.answer_or_forward(key, request, hops).await;
        began.inspect(|began| self.scheduler.toll.note_service(began.elapsed()));
        answer
    }

    /// Such a read waits for nothing but this node's own threads and disk, so its time shows their queues.
    fn is_plain_read(&self, request: &Request) -> bool {
        let Call::Read { target: Target::File(file), .. } = request.call else { return false };
        let live = self.views.serving(Shard::of_file(file));
        request.call.is_new_work() && live.is_ok_and(|live| live.view.cut().covers(&request.token.packs))
    }

    async fn greet(&self, proofs: &Proofs, key: PublicKey, signature: Signature) -> Result<Response> {
        if !key.verifies(Purpose::Connection, &proofs.binding, &signature) {
            fail!(BadSignature, "the signature does not prove the key {key} on this connection");
        }
        let nothing =
            Request { token: Token::default(), exact: false, call: Call::Authors { grants: Vec::new() } };
        self.answer_or_forward(key, nothing, HOPS).await?;
        let mut keys = proofs.keys.write();
        if keys.len() == KEYS_PER_CONNECTION {
            fail!(TooLarge, "a connection carries at most {KEYS_PER_CONNECTION} keys; open another");
        }
        keys.push(key);
        proofs.gate.open();
        Ok(Response { token: Token::default(), reply: Reply::Slot(keys.len() as u32 - 1) })
    }
}
