//! Every pack of a cut, in an order that can be replayed.

use std::collections::VecDeque;
use std::ops::Range;

use futures::future::RemoteHandle;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::Call;
use ogv_core::{Cut, Pack, Position, Result, StreamId, fail};

use crate::calls::items;
use crate::{Client, Stream, reply, start, wrong_reply};

struct Cursor {
    stream: StreamId,
    /// Not yet received.
    rest: Range<u64>,
    fetching: Option<RemoteHandle<Result<Vec<Pack>>>>,
    ready: VecDeque<Pack>,
}

struct Merge {
    client: Client,
    cursors: Vec<Cursor>,
    given: Cut,
}

impl Client {
    /// The packs of this client's cut that are beyond `since`, each after all that it rests on.
    pub fn packs(&self, since: Cut) -> Stream<Pack> {
        let client = self.clone();
        let begin = async move {
            let (cut, token) = client.cut().await?;
            let cursor = |Position { stream, number }| Cursor {
                stream,
                rest: since.get(stream) + 1..number + 1,
                fetching: None,
                ready: VecDeque::new(),
            };
            let cursors = cut.beyond(&since).iter().map(cursor).collect();
            let merge = Merge { client: client.at(token), cursors, given: since };
            Result::<_>::Ok(stream::try_unfold(merge, |mut merge| async move {
                Result::<_>::Ok(merge.next().await?.map(|packs| (packs, merge)))
            }))
        };
        items(stream::once(begin).try_flatten().boxed())
    }
}

impl Merge {
    async fn next(&mut self) -> Result<Option<Vec<Pack>>> {
        self.cursors.retain(|cursor| !cursor.ready.is_empty() || !cursor.rest.is_empty());
        let mut packs = Vec::new();
        for cursor in &mut self.cursors {
            cursor.fill(&self.client).await?;
            while let Some(pack) = cursor.ready.pop_front_if(|pack| self.given.covers(&pack.rests_on)) {
                self.given.add(pack.position);
                packs.push(pack);
            }
        }
        match (packs.is_empty(), self.cursors.first()) {
            (true, Some(Cursor { stream, .. })) => {
                fail!(Corrupt, "a pack of stream {stream:?} rests on one that is not in its cut")
            }
            (done, _) => Ok((!done).then_some(packs)),
        }
    }
}

impl Cursor {
    /// Takes the next answer if the last is used up, and asks for the one after.
    async fn fill(&mut self, client: &Client) -> Result<()> {
        if !self.ready.is_empty() {
            return Ok(());
        }
        for pack in self.fetching.take().unwrap_or_else(|| self.fetch(client)).await? {
            if self.rest.next().map(|number| Position { stream: self.stream, number }) != Some(pack.position)
            {
                return Err(wrong_reply());
            }
            self.ready.push_back(pack);
        }
        self.fetching = (!self.rest.is_empty()).then(|| self.fetch(client));
        Ok(())
    }

    fn fetch(&self, client: &Client) -> RemoteHandle<Result<Vec<Pack>>> {
        let (client, call) = (client.clone(), Call::Packs { stream: self.stream, packs: self.rest.clone() });
        start(async move { Ok(reply!(client.call(call).await?.reply, Packs)) })
    }
}
