//! Sends bundles' operations to a running cluster.
//!
//! They get other positions there, so a tag's cut means nothing. Instead its operations go first, and the tag
//! straight after them: readers find its cut just before the tag's own pack.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::io::Write;
use std::iter::successors;
use std::path::PathBuf;

use anyhow::Result;
use ogv_bundle::Reader;
use ogv_client::Client;
use ogv_core::api::{Call, KeyFacts, Reply, Response, Whose};
use ogv_core::branch::Protect;
use ogv_core::{
    Body, Code, Cut, Error, Grant, Kind, Level, OpId, Pack, Position, PublicKey, Signed, Tag, fail,
};
use serde_json::json;

use super::Sender;
use super::rules::Rules;
use crate::commands::replay;
use crate::context::Context;
use crate::output;

/// The most that is held back while a tag's operations go ahead. Past it, that tag is given up.
const WAITING_BYTES: usize = 256 << 20;

pub async fn run(client: &Client, files: &[PathBuf], overrides_rules: bool, cx: &Context) -> Result<()> {
    let (genesis, packs) = replay::open(files)?;
    if genesis.id != client.cluster().repository() {
        fail!(WrongRepository, "the bundle is of another repository; make a new one of it with --restore");
    }
    let own_nodes = node_keys(client).await?;
    let (present, _) = client.cut().await?;
    let survey = survey(packs, &present)?;
    let mut sender = Sender::new(client, overrides_rules).await?;
    let rules = Rules::of(client, &survey.brought, &survey.rules).await?;
    rules.check_endings(&survey.rules, overrides_rules)?;
    sender.own_rules.clone_from(&rules.own);
    if !overrides_rules && !rules.binding.is_empty() {
        sender.try_rules(new_packs(files, &present)?).await?;
    }
    rules.begin();
    let sent = send(client, files, sender, &present, &survey).await;
    // The rest of the bundle may end a clash.
    let may_go_on = sent.as_ref().is_err_and(|cause| cause.downcast_ref().is_some_and(Error::retryable));
    if may_go_on || sent.is_err() && !client.welcome().await?.caller.grant.admin {
        return sent.map(drop);
    }
    // One that has stopped may never get further.
    revoke_foreign_nodes(client, &own_nodes, &survey).await?;
    let stand_ins = client.land_what_an_import_publishes(|ops| among(ops, files)).await?;
    let imported = |ops: &BTreeSet<OpId>| Ok(&among(ops, files)? | &(ops & &stand_ins));
    let held = client.hold_what_an_import_splits(None, imported).await?;
    let sent = sent.inspect_err(|_| held.iter().for_each(|claim| output::warn(&is_held(claim))))?;
    rules.end();
    let token = client.token().to_string();
    for Found { tag, .. } in &survey.tags {
        match client.at_named(&tag.name).await {
            Err(cause) if matches!(cause.code, Code::NotFound | Code::Ambiguous) => {
                output::hint(cause.message)
            }
            _ => {}
        }
    }
    cx.print(&json!({"sent": sent, "held": held, "token": token}), |out| {
        writeln!(out, "Sent {sent} operations.")?;
        tell_of_held(&held, out)
    })
}

fn new_packs<'a>(
    files: &[PathBuf],
    present: &'a Cut,
) -> Result<impl Iterator<Item = ogv_core::Result<Pack>> + use<'a>> {
    let packs = ogv_bundle::in_log_order(ogv_bundle::Chain::open(files)?)?;
    Ok(packs.filter(|pack| !pack.as_ref().is_ok_and(|pack| present.contains(pack.position))))
}

/// Gives how many operations it has sent.
async fn send(
    client: &Client,
    files: &[PathBuf],
    mut sender: Sender<'_>,
    present: &Cut,
    survey: &Survey,
) -> Result<u64> {
    let (Survey { cut, tags, grants, revoked, .. }, mut raises) = (survey, survey.raises.clone());
    let (barred, own) =
        (barred(client.keys(Whose::All).await?, grants.clone(), revoked), once_saved(client).await);
    let mut level = client.level();
    let (mut stops, mut packs) = (stops(tags, cut), new_packs(files, present)?);
    let bar = output::progress("Sending operations");
    let (mut sent, mut waiting, mut later, mut held) = (present.clone(), VecDeque::new(), VecDeque::new(), 0);
    loop {
        while let Some(stop) = stops.pop_front_if(|stop| sent.covers(stop.cut) || held > WAITING_BYTES) {
            sender.flush().await?;
            // If it is refused now, it is sent again in its turn.
            sender
                .save(stop.tags.into_iter().filter(|tag| !barred.contains_key(&tag.op.author)), Vec::new())
                .await;
            later.append(&mut waiting);
            (waiting, held) = (std::mem::take(&mut later), 0);
        }
        let Some(pack) = waiting.pop_front().map(Ok).or_else(|| packs.next()).transpose()? else {
            break;
        };
        if stops.front().is_some_and(|stop| !stop.cut.contains(pack.position)) {
            held += pack.ops.iter().map(|op| op.len()).sum::<usize>();
            later.push_back(pack);
            continue;
        }
        sent.add(pack.position);
        for encoded in pack.ops {
            let signed = Signed::decode(encoded)?;
            // A pack need not rest on the raise that its operations need.
            while level < signed.op.level()
                && let Some((raised, raise)) = raises.pop_front()
            {
                sender.flush().await?;
                if raised > level && !barred.contains_key(&raise.op.author) {
                    sender.save([&raise].into_iter(), Vec::new()).await;
                    level = raised;
                }
            }
            if let Some(name) = barred.get(&signed.op.author).filter(|_| !own.contains(pack.position)) {
                sender.flush().await?;
                match client.operation(signed.id).await {
                    Err(cause) if cause.code == Code::NotFound => fail!(
                        RevokedKey,
                        "the import stopped at operation {}, as the key of {name:?} is revoked here and not in the bundle", signed.id.short();
                        "to have its work all the same, revoke it in the bundle's cluster too, and export again"
                    ),
                    found => found?,
                };
            }
            sender.add(signed).await?;
            bar.inc(1);
        }
        sender.end_pack();
    }
    sender.flush().await?;
    if !sender.orphans.is_empty() {
        fail!(
            Invalid,
            "all is imported but {} operations that follow from a tag whose name is taken here", sender.orphans.len();
            "to have those too, restore the bundle into a new cluster"
        );
    }
    Ok(bar.position())
}

/// Names the changes that history has brought, and that are held so that none is split.
pub fn tell_of_held(held: &[OpId], out: &mut impl Write) -> Result<()> {
    for claim in held {
        writeln!(out, "{}", is_held(claim))?;
    }
    Ok(())
}

fn is_held(claim: &OpId) -> String {
    format!("Change {} clashes with other work, and is held whole: see `ogv conflicts`.", claim.short())
}

/// Those of `ops` that the bundles have.
fn among(ops: &BTreeSet<OpId>, files: &[PathBuf]) -> ogv_core::Result<BTreeSet<OpId>> {
    let mut found = BTreeSet::new();
    for file in files {
        for pack in Reader::open(file)? {
            for encoded in pack?.ops {
                found.extend(ops.get(&Signed::decode(encoded)?.id));
            }
        }
    }
    Ok(found)
}

/// The packs that this cluster has saved itself, if it has given any up. Their keys were in force at the time.
async fn once_saved(client: &Client) -> Cut {
    let layout = &client.cluster().layout().layout;
    let mut own = Cut::from_iter(layout.losses().map(|first| Position { number: u64::MAX, ..first }));
    if !own.is_empty()
        && let Ok(Response { reply: Reply::Cut(held), .. }) = client.call(Call::Stranded).await
    {
        own.join(&held);
    }
    let is_adopted = |last: &Position| layout.adopted.iter().any(|(stream, _)| *stream == last.stream);
    own.iter().filter(|last| !is_adopted(last)).collect()
}

/// Those that are in force.
async fn node_keys(client: &Client) -> Result<BTreeSet<PublicKey>> {
    let nodes = client.all_called("cluster").await?.into_iter();
    Ok(nodes.filter(|it| it.grant.kind == Kind::Node && !it.revoked).map(|it| it.grant.key).collect())
}

/// A bundle may bring the grant of the nodes that it came from. `own` are those that were in force before this run.
/// If they are several, an earlier run may have brought some. The nodes refuse to revoke their own.
async fn revoke_foreign_nodes(client: &Client, own: &BTreeSet<PublicKey>, survey: &Survey) -> Result<()> {
    let is_brought = |key: &PublicKey| {
        !own.contains(key) || own.len() > 1 && survey.grants.iter().any(|(_, grant, _)| grant.key == *key)
    };
    for key in node_keys(client).await?.into_iter().filter(|key| !own.is_empty() && is_brought(key)) {
        match client.revoke(key).await {
            Err(refusal) if matches!(refusal.code, Code::Invalid | Code::Forbidden) => {}
            revoked => drop(revoked?),
        }
    }
    Ok(())
}

struct Found {
    tag: Tag,
    signed: Signed,
    position: Position,
}

#[derive(Default)]
struct Survey {
    /// The bundles' packs, and the present ones.
    cut: Cut,
    /// Those beyond the present cut, smallest first.
    tags: Vec<Found>,
    raises: VecDeque<(Level, Signed)>,
    /// Each with its own id and its granter's.
    grants: Vec<(OpId, Grant, OpId)>,
    /// The keys that any pack revokes.
    revoked: HashSet<PublicKey>,
    rules: Vec<(OpId, Protect)>,
    /// The bundles' packs alone.
    brought: Cut,
}

fn survey(packs: impl Iterator<Item = ogv_core::Result<Pack>>, present: &Cut) -> Result<Survey> {
    let Survey { mut tags, mut raises, mut grants, mut revoked, mut rules, mut brought, .. } =
        Survey::default();
    let mut cut = present.clone();
    for pack in packs {
        let Pack { position, ops, .. } = pack?;
        cut.add(position);
        brought.add(position);
        for signed in ops.into_iter().map(Signed::decode) {
            let signed = signed?;
            match &signed.op.body {
                Body::Revoke(key) => _ = revoked.insert(*key),
                _ if present.contains(position) => {}
                Body::Tag(tag) => tags.push(Found { tag: tag.clone(), signed, position }),
                Body::Protect(rule) => rules.push((signed.id, Protect::clone(rule))),
                Body::Level(raise) => raises.push_back((raise.level, signed)),
                Body::Grant(grant) | Body::LimitedGrant(grant, _) => {
                    grants.push((signed.id, grant.clone(), signed.op.author))
                }
                _ => {}
            }
        }
    }
    tags.sort_by_cached_key(|found| found.tag.cut.iter().map(|last| u128::from(last.number)).sum::<u128>());
    Ok(Survey { cut, tags, raises, grants, revoked, rules, brought })
}

/// The grants that this cluster has stopped and the bundles have not, with their names. The key of the bundles' nodes
/// is revoked in every restored copy, and what it has signed is part of the history.
///
/// A grant that they bring is stopped if its key is, or its sponsor's.
fn barred(
    present: Vec<KeyFacts>,
    brought: Vec<(OpId, Grant, OpId)>,
    revoked: &HashSet<PublicKey>,
) -> HashMap<OpId, String> {
    let (mut is_stopped, mut grants) = (HashMap::new(), HashMap::new());
    for KeyFacts { author, by, .. } in present {
        *is_stopped.entry(author.grant.key).or_insert(true) &= author.revoked;
        grants.insert(author.id, (author.grant, by, author.revoked));
    }
    for (id, grant, by) in brought {
        let is_revoked = is_stopped.get(&grant.key) == Some(&true);
        grants.entry(id).or_insert((grant, by, is_revoked));
    }
    let with_sponsors = |own| {
        successors(Some(own), |(grant, by, _): &&(Grant, _, _)| {
            grants.get(by).filter(|_| grant.kind == Kind::Agent)
        })
    };
    let barred = grants.iter().filter(|(_, own)| {
        own.0.kind != Kind::Node
            && with_sponsors(*own).any(|(.., is_revoked)| *is_revoked)
            && !with_sponsors(*own).any(|(grant, ..)| revoked.contains(&grant.key))
    });
    barred.map(|(id, (grant, ..))| (*id, grant.name.clone())).collect()
}

/// Tags to send as soon as all of a cut is sent.
struct Stop<'a> {
    cut: &'a Cut,
    tags: Vec<&'a Signed>,
}

/// Each holds the one before, and its tags. A tag that would break that is left to its turn. So is one whose packs are
/// not in `cut`: the bundle's cluster has imported it, so its turn is just after its operations.
fn stops<'a>(tags: &'a [Found], cut: &Cut) -> VecDeque<Stop<'a>> {
    let mut stops = VecDeque::<Stop>::new();
    for Found { tag, signed, position } in tags.iter().rev().filter(|it| cut.covers(&it.tag.cut)) {
        match stops.front_mut() {
            Some(next) if *next.cut == tag.cut => next.tags.push(signed),
            Some(next) if !(next.cut.covers(&tag.cut) && next.cut.contains(*position)) => {}
            _ => stops.push_front(Stop { cut: &tag.cut, tags: vec![signed] }),
        }
    }
    stops
}
