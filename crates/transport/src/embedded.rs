//! The client's jobs inside a node: for interfaces that prove their callers' keys themselves, and for the node's own.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use ogv_core::api::{Answers, Call, Chain, News, Reply, Request, Response};
use ogv_core::{NodeId, OpId, Result, SecretKey, SignedLayout};
use ogv_net::{Budget, Lease, Need};
use tokio::time::timeout;

use crate::allowance::Allowance;
use crate::retry::{Retry, overloaded};
use crate::{Client, Cluster, Options};

const ROOM_WAIT: Duration = Duration::from_secs(5);

tokio::task_local!(static HAS_BEGUN: bool);

/// For a node that answers a client inside it: what [`Approach::has_begun`](ogv_core::api::Approach) would say.
pub fn caller_has_begun() -> bool {
    HAS_BEGUN.try_get().unwrap_or(false)
}

#[derive(Clone)]
pub(crate) struct Answerer {
    answer: Arc<dyn Fn(Request) -> BoxFuture<'static, Result<Response>> + Send + Sync>,
    allowance: Option<Allowance>,
}

impl Answerer {
    /// Waits a while for the node to have room for a file of so many `bytes` to be put together.
    pub(crate) async fn room_to_join(&self, bytes: usize) -> Result<Option<Lease>> {
        let lease =
            OptionFuture::from(self.allowance.as_ref().map(|it| it.budget.lease(Need::Joined, bytes)));
        timeout(ROOM_WAIT, lease).await.map_err(|_| overloaded())
    }

    /// Answers `chain` as a node would.
    pub(crate) async fn answer(&self, chain: &Chain, has_begun: bool, retry: &Retry) -> Result<Answers> {
        let (mut token, mut replies) = (chain.token.clone(), Vec::new());
        let is_repeat = retry.copies.begin();
        for mut call in chain.calls.iter().cloned() {
            if let Call::Save(saving) = &mut call {
                saving.note_attempt(is_repeat, retry.began.elapsed().as_millis() as u32);
            }
            let answer = (self.answer)(Request { token: token.clone(), exact: chain.exact, call });
            let counted = HAS_BEGUN.scope(has_begun, answer).await.and_then(|response| {
                self.allowance.iter().try_for_each(|it| it.count_list(&response.reply)).map(|()| response)
            });
            let reply = match counted {
                Err(error) if replies.is_empty() => return Err(error),
                answer => answer.map(|response| {
                    token = response.token;
                    response.reply
                }),
            };
            let continues = reply.as_ref().is_ok_and(Reply::continues);
            replies.push(reply);
            if !continues {
                break;
            }
        }
        let answers = Answers { token, replies, authors: Vec::new(), news: News::default(), ticket: None };
        retry.copies.unless_saved_elsewhere(answers)
    }
}

impl Client {
    /// Whether it runs inside a node, whose memory it must spare.
    pub fn is_embedded(&self) -> bool {
        self.answerer.is_some()
    }

    pub(crate) fn allowance(&self) -> Option<&Allowance> {
        self.answerer.as_ref()?.allowance.as_ref()
    }

    /// Inside a node, counts an operation in its budget. Decoded, it takes about as much again.
    pub fn counted_operation(&self, op: Bytes) -> Result<Bytes> {
        self.counted(op.clone(), 2 * op.len())
    }

    /// Inside a node, counts `weight` in its budget for as long as this client lasts, or fails for want of room.
    pub fn count_for_good(&self, weight: usize) -> Result<()> {
        self.allowance().map_or(Ok(()), |allowance| allowance.keep(weight))
    }

    /// Inside a node, counts `weight` in its budget until all of `bytes` is dropped, or fails for want of room.
    pub fn counted(&self, bytes: Bytes, weight: usize) -> Result<Bytes> {
        match self.allowance() {
            Some(allowance) => allowance.count(bytes, weight),
            None => Ok(bytes),
        }
    }
}

/// Makes clients that use no network, and share one cache of authors.
#[derive(Clone)]
pub struct Embedded {
    cluster: Cluster,
    ungranted: SecretKey,
    allowance: Option<Allowance>,
}

impl Embedded {
    pub fn new(layout: SignedLayout, node: NodeId) -> Result<Self> {
        Self::with_options(layout, node, Options::default())
    }

    pub fn with_options(layout: SignedLayout, node: NodeId, options: Options) -> Result<Self> {
        let cluster = Cluster::new(None, layout, Vec::new(), node, options)?;
        Ok(Self { cluster, ungranted: SecretKey::from_seed([0; 32]), allowance: None })
    }

    /// Has its clients count the files and the work that they read in the node's `budget`.
    pub fn within(self, budget: Arc<Budget>) -> Self {
        Self { allowance: Some(Allowance::new(budget)), ..self }
    }

    /// Tells its clients the node's clock and feature level. Call it before making one.
    pub fn hear(&self, news: News) {
        self.cluster.hear(news, Duration::ZERO);
    }

    /// A client whose requests go to `answer`, once each. It has no granted key, so no node would take
    /// what it signs.
    pub fn client<F>(&self, answer: impl Fn(Request) -> F + Send + Sync + 'static) -> Client
    where
        F: Future<Output = Result<Response>> + Send + 'static,
    {
        self.client_as(self.ungranted.clone(), OpId::default(), answer).without_retries()
    }

    /// A client that signs with `key` under `grant`, and retries as any other does.
    pub fn client_as<F>(
        &self,
        key: SecretKey,
        grant: OpId,
        answer: impl Fn(Request) -> F + Send + Sync + 'static,
    ) -> Client
    where
        F: Future<Output = Result<Response>> + Send + 'static,
    {
        let answerer = Answerer {
            answer: Arc::new(move |request| Box::pin(answer(request))),
            allowance: self.allowance.as_ref().map(Allowance::for_another_client),
        };
        Client { answerer: Some(answerer), ..self.cluster.client_for(key, grant) }
    }
}
