//! Calls that the host cancels or repeats. Work that is not sent yet stops, and work that was sent applies once.

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;

use ogv_client::Client;
use ogv_core::{Hash, OpId, RepoPath, Result, Token, fail};
use rmcp::RoleServer;
use rmcp::model::RequestId;
use rmcp::service::RequestContext;

pub type Call = RequestContext<RoleServer>;

/// A cancellation can cross its call's answer on the way, so this many answered calls are kept.
const ANSWERED: usize = 16;

/// Stops `work` if the host cancels the call.
pub async fn unless_cancelled<T>(call: &Call, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        () = call.ct.cancelled() => fail!(Invalid, "the call was cancelled, and did nothing"),
        done = work => done,
    }
}

/// Stops a `landing` of this client if the host cancels the call before anything is sent.
pub async fn unless_cancelled_unsent<T>(
    call: &Call,
    client: &Client,
    landing: impl Future<Output = T>,
) -> Result<T> {
    let mut landing = pin!(landing);
    match unless_cancelled(call, async { Ok(landing.as_mut().await) }).await {
        Err(_) if client.has_sent() => Ok(landing.await),
        done => done,
    }
}

/// A signed change that has gone to the cluster.
pub struct Sent {
    pub call: RequestId,
    /// Names what was asked for, apart from its message.
    pub request: Hash,
    pub paths: BTreeSet<RepoPath>,
    pub op: OpId,
    /// The cut at which it was first known to be saved.
    pub token: Token,
    /// Its outbox has the change while that is unconfirmed, and nothing else.
    pub client: Client,
    pub news: News,
}

/// What became of the answer to a call that sent a change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum News {
    Delivered,
    /// The host dropped it, or it went to another call. So the same call may come again.
    Lost,
    /// The cluster gave none.
    Unconfirmed,
}

/// Oldest first.
#[derive(Default)]
pub struct Record(VecDeque<Sent>);

impl Record {
    pub fn add(&mut self, sent: Sent) {
        self.0.push_back(sent);
        if self.0.iter().filter(|it| it.news == News::Delivered).count() > ANSWERED {
            self.take(|it| it.news == News::Delivered);
        }
    }

    pub fn find(&self, is_wanted: impl Fn(&Sent) -> bool) -> Option<&Sent> {
        self.0.iter().find(|it| is_wanted(it))
    }

    pub fn take(&mut self, is_wanted: impl Fn(&Sent) -> bool) -> Option<Sent> {
        self.0.iter().position(is_wanted).and_then(|place| self.0.remove(place))
    }
}
