//! After a loss, sends again each operation that was given up only because of the pack that it was in.
//!
//! A pack rests on all that its node had seen, but an operation needs only its parents. The packs stay on their disks,
//! so this can be done again, as after a backup has brought a lost parent back.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::Range;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::api::{Call, Reply};
use ogv_core::{Code, Cut, OpId, Pack, Position, Signed, StreamId, fail};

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
    let ((cut, _), mut sender) = (client.cut().await?, Sender::new(client).await?);
    let (mut sent, mut rescue) = (HashSet::new(), Rescue::default());
    loop {
        let (before, mut packs) = (sent.len(), Stranded::between(&cut, &held));
        rescue.left.clear();
        while let Some(pack) = packs.next(client).await? {
            for signed in pack.ops.into_iter().map(Signed::decode) {
                let signed = signed?;
                if sent.contains(&signed.id) || is_saved(client, signed.id).await? {
                    continue;
                }
                let mut has_parents = true;
                for &parent in signed.op.parents.iter().chain([&signed.op.author]) {
                    has_parents = has_parents
                        && (sent.contains(&parent)
                            || !rescue.left.contains_key(&parent) && is_saved(client, parent).await?);
                }
                let (id, about) = (signed.id, (signed.op.author, signed.op.message.clone()));
                if has_parents {
                    sender.add(signed).await?;
                }
                if has_parents && !sender.has_left_out(&id) {
                    sent.insert(id);
                } else {
                    rescue.left.insert(id, about);
                }
            }
        }
        sender.flush().await?;
        // What a damaged pack rested on is unknown, so a child may have come before its parent.
        if sent.len() == before || rescue.left.is_empty() {
            return Ok(Rescue { sent: sent.len(), ..rescue });
        }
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
