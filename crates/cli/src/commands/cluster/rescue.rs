//! After a loss, sends again each operation that was given up only because of the pack that it was in.
//!
//! A pack rests on all that its node had seen, but an operation needs only its parents. The packs stay on their disks,
//! so this can be done again, as after a backup has brought a lost parent back.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use ogv_client::Client;
use ogv_core::api::{Call, Reply, Response, Whose};
use ogv_core::{Body, Code, Cut, NodeId, OpId, Pack, Position, PublicKey, Signed, StreamId, fail};

use crate::commands::bundle::Sender;

/// For a node's copies of the grants.
pub const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Rescue {
    pub sent: usize,
    /// The changes that clash with work which was done without them.
    pub held: Vec<OpId>,
    /// Those that need a lost operation, each with its author's grant and its message, or a tag's name.
    pub left: BTreeMap<OpId, (OpId, String)>,
    /// The tags that are saved for what follows from them, and name packs which are given up.
    pub spoilt_tags: Vec<String>,
    /// The packs that stores hold and cannot read. Nothing is known of their operations.
    pub unreadable: Vec<(StreamId, Range<u64>)>,
}

/// `client` must have seen nothing that is given up.
pub async fn run(live: &Client) -> Result<Rescue> {
    let Response { reply: Reply::Cut(held), token } = live.call(Call::Stranded).await? else {
        fail!(Malformed, "the node gave a wrong reply")
    };
    // A node that has not heard of the vote would say that all is still there.
    let client = &live.at(token);
    let ((cut, _), sender) = (client.cut().await?, Sender::new(live, true).await?);
    if live.cluster().layout().layout.losses().any(|first| cut.contains(first)) {
        fail!(ForeignToken, "a node still has the work that is given up"; "run this again");
    }
    let ((sent, left, tags), reserve) = (Default::default(), kept_grants(client).await?);
    let in_force = client.keys(Whose::Admins).await?.into_iter().filter(|it| !it.author.revoked);
    let admins = in_force.map(|it| it.author.grant.key).collect();
    let mut rescuer = Rescuer { client, cut: &cut, sender, sent, left, admins, tags, reserve, last_stamp: 0 };
    // Operations need the feature level without naming what raised it.
    let raises = rescuer.reserve.values().filter(|it| matches!(it.op.body, Body::Level(_)));
    for raise in Vec::from_iter(raises.cloned()) {
        if rescuer.has_parents(&raise).await? {
            rescuer.send(raise).await?;
        }
    }
    loop {
        let (before, mut packs) = (rescuer.sent.len(), Stranded::between(&cut, &held));
        let mut gone = Vec::from_iter(client.cluster().layout().layout.final_losses());
        rescuer.left.clear();
        while let Some(pack) = packs.next(client).await? {
            // Each is the first of its stream that was given up for good.
            let is_after = |first: &Position| {
                first.stream == pack.position.stream && first.number <= pack.position.number
            };
            if gone.iter().any(is_after) {
                continue;
            } else if gone.iter().any(|&first| pack.rests_on.contains(first)) {
                gone.push(pack.position);
            } else {
                rescuer.take(pack).await?;
            }
        }
        rescuer.sender.flush().await?;
        // What a damaged pack rested on is unknown, so a child may have come before its parent.
        if rescuer.sent.len() == before || rescuer.left.is_empty() {
            let is_sent = |op: &OpId| rescuer.sent.contains(op);
            let among = |ops: &BTreeSet<OpId>| Ok(ops.iter().copied().filter(is_sent).collect());
            // While the cluster is closed, nobody has worked without what is saved again.
            let is_closed = live.cluster().layout().layout.rescuer().is_some();
            let known_until = if is_closed { u64::MAX } else { rescuer.last_stamp };
            let held = match rescuer.sent.is_empty() {
                true => Vec::new(),
                false => live.hold_what_an_import_splits(Some(known_until), among).await?,
            };
            return Ok(Rescue {
                sent: rescuer.sent.len(),
                held,
                spoilt_tags: rescuer.spoilt_tags().await?,
                left: rescuer.left,
                unreadable: packs.unreadable,
            });
        }
    }
}

/// What each node says when it is asked for its copies of the grants.
pub async fn ask_for_grants(client: &Client) -> Vec<(NodeId, ogv_core::Result<Response>)> {
    let once = client.without_retries().with_timeout(PATIENCE);
    let ask = async |node| (node, once.on_node(node).call(Call::KeptGrants).await);
    join_all(client.cluster().layout().layout.members().map(ask)).await
}

/// From every node that answers, as a new disk has none.
async fn kept_grants(client: &Client) -> Result<BTreeMap<OpId, Signed>> {
    let answers = Vec::from_iter(ask_for_grants(client).await.into_iter().map(|(_, answer)| answer));
    let mut kept = BTreeMap::new();
    if let [Err(error), ..] = &answers[..]
        && answers.iter().all(Result::is_err)
    {
        return Err(error.clone().into());
    }
    for answer in answers.into_iter().flatten() {
        let Reply::Operations(ops) = answer.reply else { fail!(Malformed, "the node gave a wrong reply") };
        for stored in ops {
            let signed = Signed::decode(stored.op)?;
            kept.insert(signed.id, signed);
        }
    }
    for op in Vec::from_iter(kept.keys().copied()) {
        if is_saved(client, op).await? {
            kept.remove(&op);
        }
    }
    Ok(kept)
}

struct Rescuer<'a> {
    client: &'a Client,
    /// What is not given up.
    cut: &'a Cut,
    sender: Sender<'a>,
    sent: HashSet<OpId>,
    left: BTreeMap<OpId, (OpId, String)>,
    /// The latest of any operation that was given up.
    last_stamp: u64,
    /// The keys of the admins so far.
    admins: HashSet<PublicKey>,
    /// The tags that name packs which are given up.
    tags: BTreeMap<OpId, String>,
    /// What is saved only for a child: the nodes' lost grants with what they need, and the tags that name packs which are
    /// given up. Such a tag would only take its name for good.
    reserve: BTreeMap<OpId, Signed>,
}

impl Rescuer<'_> {
    async fn take(&mut self, pack: Pack) -> Result<()> {
        let ops = pack.ops.into_iter().map(Signed::decode).collect::<Result<Vec<_>, _>>()?;
        // A stale edit would displace other work without its `Hold`, which is in the same pack.
        let mut unheld = HashSet::new();
        for hold in ops.iter().filter(|it| matches!(it.op.body, Body::Hold(_))) {
            if !self.is_at_hand(hold.op.author).await? {
                unheld.extend(hold.op.parents.iter().copied());
            }
        }
        for signed in ops {
            self.last_stamp = self.last_stamp.max(signed.op.stamp);
            if let Body::Tag(tag) = &signed.op.body
                && !self.cut.covers(&tag.cut)
            {
                self.tags.insert(signed.id, tag.name.clone());
            }
            if self.sent.contains(&signed.id) || is_saved(self.client, signed.id).await? {
                continue;
            }
            let about = match &signed.op.body {
                Body::Tag(tag) => format!("the tag {}", tag.name),
                _ => signed.op.purpose().unwrap_or_else(|| signed.op.message.clone()),
            };
            self.left.insert(signed.id, (signed.op.author, about));
            if unheld.contains(&signed.id) || !self.has_parents(&signed).await? {
                continue;
            }
            if self.tags.contains_key(&signed.id) {
                self.reserve.insert(signed.id, signed);
            } else {
                self.send(signed).await?;
            }
        }
        self.sender.end_pack();
        Ok(())
    }

    async fn spoilt_tags(&self) -> Result<Vec<String>> {
        let mut spoilt = Vec::new();
        for (_, name) in self.tags.iter().filter(|(op, _)| !self.left.contains_key(op)) {
            // While the cluster is closed, the last look for a tag's packs fails too.
            if self.client.without_retries().at_named(name).await.is_err() {
                spoilt.push(name.clone());
            }
        }
        Ok(spoilt)
    }

    async fn has_parents(&self, signed: &Signed) -> Result<bool> {
        for &parent in signed.op.parents.iter().chain([&signed.op.author]) {
            if !self.is_at_hand(parent).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether it is saved, or can be.
    async fn is_at_hand(&self, op: OpId) -> Result<bool> {
        match self.reserve.get(&op) {
            Some(signed) => Box::pin(self.has_parents(signed)).await,
            None => {
                Ok(self.sent.contains(&op)
                    || !self.left.contains_key(&op) && is_saved(self.client, op).await?)
            }
        }
    }

    async fn send(&mut self, signed: Signed) -> Result<()> {
        self.reserve.remove(&signed.id);
        if let Body::Revoke(key) = signed.op.body {
            // It needs the lost grant of another admin.
            if self.admins == HashSet::from([key]) {
                return Ok(());
            }
            self.admins.remove(&key);
        }
        self.admins.extend(signed.op.grant().filter(|it| it.admin).map(|it| it.key));
        for parent in signed.op.parents.iter().chain([&signed.op.author]) {
            if let Some(reserved) = self.reserve.remove(parent) {
                Box::pin(self.send(reserved)).await?;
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

pub async fn is_saved(client: &Client, op: OpId) -> Result<bool> {
    match client.operation(op).await {
        Err(error) if error.code == Code::NotFound => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

struct Stranded {
    /// By stream: the packs that have been read, and the numbers of the rest.
    streams: BTreeMap<StreamId, (VecDeque<Pack>, Range<u64>)>,
    unreadable: Vec<(StreamId, Range<u64>)>,
}

impl Stranded {
    fn between(cut: &Cut, held: &Cut) -> Self {
        let rest = |Position { stream, number }| (stream, (VecDeque::new(), cut.get(stream) + 1..number + 1));
        Self { streams: held.beyond(cut).iter().map(rest).collect(), unreadable: Vec::new() }
    }

    /// Each comes after those that it rests on, and otherwise by its time, as in the log.
    async fn next(&mut self, client: &Client) -> Result<Option<Pack>> {
        for (&stream, (read, rest)) in
            self.streams.iter_mut().filter(|(_, (read, rest))| read.is_empty() && !rest.is_empty())
        {
            let call = Call::StrandedPacks { stream, packs: rest.clone() };
            let Reply::Packs(packs) = client.call(call).await?.reply else {
                fail!(Malformed, "the node gave a wrong reply")
            };
            let skipped = rest.start..packs.first().map_or(rest.end, |first| first.position.number);
            self.unreadable.extend((!skipped.is_empty()).then_some((stream, skipped)));
            rest.start = packs.last().map_or(rest.end, |last| last.position.number + 1);
            read.extend(packs);
        }
        let head = |stream: StreamId| self.streams.get(&stream)?.0.front();
        let is_given =
            |last: Position| head(last.stream).is_none_or(|next| last.number < next.position.number);
        let ready =
            self.streams.keys().filter_map(|&it| head(it)).filter(|it| it.rests_on.iter().all(is_given));
        let earliest = ready.min_by_key(|pack| pack.time).map(|pack| pack.position.stream);
        Ok(earliest.and_then(|stream| self.streams.get_mut(&stream)?.0.pop_front()))
    }
}
