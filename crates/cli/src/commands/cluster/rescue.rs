//! After a loss, sends again each operation that was given up only because of the pack that it was in.
//!
//! A pack rests on all that its node had seen, but an operation needs only its parents. The packs stay on their disks,
//! so this can be done again, as after a backup has brought a lost parent back.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::Range;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::api::{Call, Reply};
use ogv_core::{Body, Code, Cut, OpId, Pack, Position, Signed, StreamId, fail};

use crate::commands::bundle::Sender;

#[derive(Default)]
pub struct Rescue {
    pub sent: usize,
    /// Those that need a lost operation, each with its author's grant and its message.
    pub left: BTreeMap<OpId, (OpId, String)>,
}

/// `client` must have seen nothing that is given up.
pub async fn run(client: &Client) -> Result<Rescue> {
    let Reply::Cut(held) = client.call(Call::Stranded).await?.reply else {
        fail!(Malformed, "the node gave a wrong reply")
    };
    let ((cut, _), sender) = (client.cut().await?, Sender::new(client).await?);
    let (sent, left, unreadable_tags) = Default::default();
    let mut rescuer = Rescuer { client, cut: &cut, sender, sent, left, unreadable_tags };
    loop {
        let (before, mut packs) = (rescuer.sent.len(), Stranded::between(&cut, &held));
        rescuer.left.clear();
        while let Some(pack) = packs.next(client).await? {
            rescuer.take(pack).await?;
        }
        rescuer.sender.flush().await?;
        // What a damaged pack rested on is unknown, so a child may have come before its parent.
        if rescuer.sent.len() == before || rescuer.left.is_empty() {
            return Ok(Rescue { sent: rescuer.sent.len(), left: rescuer.left });
        }
    }
}

struct Rescuer<'a> {
    client: &'a Client,
    /// What is not given up.
    cut: &'a Cut,
    sender: Sender<'a>,
    sent: HashSet<OpId>,
    left: BTreeMap<OpId, (OpId, String)>,
    /// They name packs that are given up. One would only take its name for good, so it is saved only for a child.
    unreadable_tags: BTreeMap<OpId, Signed>,
}

impl Rescuer<'_> {
    async fn take(&mut self, pack: Pack) -> Result<()> {
        let ops = pack.ops.into_iter().map(Signed::decode).collect::<Result<Vec<_>, _>>()?;
        // A stale edit would displace other work without its `Hold`, which is in the same pack.
        let mut unheld = HashSet::new();
        for hold in ops.iter().filter(|it| matches!(it.op.body, Body::Hold(_))) {
            if !self.exists(hold.op.author).await? {
                unheld.extend(hold.op.parents.iter().copied());
            }
        }
        for signed in ops {
            if self.sent.contains(&signed.id) || is_saved(self.client, signed.id).await? {
                continue;
            }
            self.left.insert(signed.id, (signed.op.author, signed.op.message.clone()));
            if unheld.contains(&signed.id) || !self.has_parents(&signed).await? {
                continue;
            }
            if matches!(&signed.op.body, Body::Tag(tag) if !self.cut.covers(&tag.cut)) {
                self.unreadable_tags.insert(signed.id, signed);
            } else {
                self.send(signed).await?;
            }
        }
        Ok(())
    }

    async fn has_parents(&self, signed: &Signed) -> Result<bool> {
        for &parent in signed.op.parents.iter().chain([&signed.op.author]) {
            if !self.unreadable_tags.contains_key(&parent) && !self.exists(parent).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn exists(&self, op: OpId) -> Result<bool> {
        Ok(self.sent.contains(&op) || !self.left.contains_key(&op) && is_saved(self.client, op).await?)
    }

    async fn send(&mut self, signed: Signed) -> Result<()> {
        for parent in &signed.op.parents {
            if let Some(tag) = self.unreadable_tags.remove(parent) {
                Box::pin(self.send(tag)).await?;
            }
        }
        let id = signed.id;
        self.sender.add(signed).await?;
        if !self.sender.has_left_out(&id) {
            self.sent.insert(id);
            self.left.remove(&id);
        }
        Ok(())
    }
}

async fn is_saved(client: &Client, op: OpId) -> Result<bool> {
    match client.operation(op).await {
        Err(error) if error.code == Code::NotFound => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

/// By stream: the packs that have been read, and the numbers of the rest.
struct Stranded(BTreeMap<StreamId, (VecDeque<Pack>, Range<u64>)>);

impl Stranded {
    fn between(cut: &Cut, held: &Cut) -> Self {
        let rest = |Position { stream, number }| (stream, (VecDeque::new(), cut.get(stream) + 1..number + 1));
        Self(held.beyond(cut).iter().map(rest).collect())
    }

    /// Each comes after those that it rests on.
    async fn next(&mut self, client: &Client) -> Result<Option<Pack>> {
        for (&stream, (read, rest)) in
            self.0.iter_mut().filter(|(_, (read, rest))| read.is_empty() && !rest.is_empty())
        {
            let call = Call::StrandedPacks { stream, packs: rest.clone() };
            let Reply::Packs(packs) = client.call(call).await?.reply else {
                fail!(Malformed, "the node gave a wrong reply")
            };
            rest.start = packs.last().map_or(rest.end, |last| last.position.number + 1);
            read.extend(packs);
        }
        let head = |stream: StreamId| self.0.get(&stream)?.0.front();
        let is_given =
            |last: Position| head(last.stream).is_none_or(|next| last.number < next.position.number);
        let ready = self
            .0
            .keys()
            .copied()
            .find(|&it| head(it).is_some_and(|pack| pack.rests_on.iter().all(is_given)));
        Ok(ready.and_then(|stream| self.0.get_mut(&stream)?.0.pop_front()))
    }
}
