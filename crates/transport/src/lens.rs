//! Showing a client another tree than the nodes have, by answering some of its calls from other calls.

use std::any::Any;
use std::sync::Arc;

use futures::future::BoxFuture;
use ogv_core::Result;
use ogv_core::api::{Answers, Call, Chain, News, Request, Response};

use crate::retry::Retry;
use crate::{Client, wrong_reply};

/// Stands between a client and the nodes.
pub trait Lens: Any + Send + Sync {
    /// Whether the nodes answer `call` as it is. An error refuses it.
    fn passes(&self, call: &Call) -> Result<bool>;

    /// Answers any other. `plain` is the asking client without its lens.
    fn answer(self: Arc<Self>, plain: Client, request: Request) -> BoxFuture<'static, Result<Response>>;
}

impl Client {
    /// The same session, looking through `lens` in place of any that it has.
    pub fn with_lens(&self, lens: Option<Arc<dyn Lens>>) -> Client {
        Client { lens, ..self.clone() }
    }

    /// Its lens, if that is a `T`.
    pub fn lens<T: Lens>(&self) -> Option<&T> {
        (self.lens.as_deref()? as &dyn Any).downcast_ref()
    }

    /// It may answer only the first calls of `chain`. Their sender then makes the others by themselves.
    pub(crate) async fn send_through(
        &self,
        lens: &Arc<dyn Lens>,
        chain: &Chain,
        retry: &mut Retry,
    ) -> Result<Answers> {
        let (token, exact) = (chain.token.clone(), chain.exact);
        let first = chain.calls.first().ok_or_else(wrong_reply)?;
        if lens.passes(first)? {
            let more = chain.calls[1..].iter().take_while(|call| lens.passes(call) == Ok(true));
            let calls = [first].into_iter().chain(more).cloned().collect();
            return self.keep_sending(&Chain { token, exact, calls }, retry).await;
        }
        let request = Request { token, exact, call: first.clone() };
        let Response { token, reply } = lens.clone().answer(self.with_lens(None), request).await?;
        Ok(Answers {
            token,
            replies: vec![Ok(reply)],
            authors: Vec::new(),
            news: News::default(),
            ticket: None,
        })
    }
}
