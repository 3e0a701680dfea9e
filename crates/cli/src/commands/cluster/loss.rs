//! Gives up saved work that no disk has any more.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::join_all;
use ogv_client::Client;
use ogv_core::api::{Health, NodeStatus, Protection, Whose};
use ogv_core::branch::{Protect, scope_in_words};
use ogv_core::{Body, Code, Error, Position, PublicKey, RepoPath, Signed, StreamId, fail};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::change::{Force, change};
use super::rescue::{self, Rescue};
use crate::commands::bundle::{Sender, tell_of_held};
use crate::context::Context;
use crate::output;

const UNFINISHED: &str = "the loss is accepted, but later work is not saved again yet; \
    restart any node whose alarm says so, and run this again; the cluster is closed until then, or until --reopen";
const STILL_CLOSED: &str = "the cluster is not open again yet; run this again";

/// Give up packs that no node has any more, so that the cluster can go on
///
/// Without --yes it only lists them. Later packs that rest on them are given up too, and each of their operations that
/// needs no lost one is saved again. Tokens that name any of those packs are then refused, and nodes whose views have
/// them rebuild those. It cannot be undone, even if the packs turn up. Clients wait until it has ended, so if it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// A cluster's directory [default: the cluster at --url]
    dir: Option<PathBuf>,
    /// Give them up
    #[arg(long)]
    yes: bool,
    /// Let clients in although later work is not saved again yet, if that needs another command first
    #[arg(long, conflicts_with = "yes")]
    reopen: bool,
    #[command(flatten)]
    force: Force,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = super::connect(args.dir.as_deref(), cx).await?;
    let (statuses, layout) = (client.status().await?, client.cluster().layout());
    let mut firsts = BTreeMap::<StreamId, u64>::new();
    for (name, &number) in statuses.iter().flat_map(|status| &status.metrics) {
        if let Some(Ok(stream)) = name.strip_prefix("lost_from_").map(|hex| u64::from_str_radix(hex, 16)) {
            // A node that has asked later may have found more of the stream.
            firsts
                .entry(StreamId(stream))
                .and_modify(|it| *it = (*it).max(number as u64))
                .or_insert(number as u64);
        }
    }
    let holders = firsts
        .keys()
        .filter_map(|&it| layout.layout.group_of(it))
        .flat_map(|it| layout.layout.groups[it].holders());
    let is_silent = |id: &_| statuses.iter().any(|it| it.node == *id && it.health == Health::Unreachable);
    if let Some(holder) = Vec::from_iter(holders).into_iter().find(is_silent) {
        let name = &layout.layout.node(holder).name;
        fail!(Unavailable, "{name} does not answer, and may have the packs"; "start it, on an empty disk if its own is gone");
    }
    if args.yes {
        super::marks::require_none_hidden(&layout.layout, &statuses)?;
    }
    let is_accepted = args.yes && !firsts.is_empty();
    let is_closed = is_accepted || args.yes && layout.layout.rescuer().is_some();
    let rules = match layout.layout.rules_to_rescue() {
        none if none.is_empty() && is_accepted => known_rules(&client, &statuses).await?,
        noted if args.yes || args.reopen => noted,
        _ => Vec::new(),
    };
    if is_closed {
        let rescuers = rescuers(&client).await?;
        change(&client, args.force, |layout| {
            layout.set_rescuers(&rescuers);
            layout.set_rules_to_rescue(&rules);
            firsts.iter().for_each(|(&stream, &number)| layout.accept_loss(Position { stream, number }));
            Ok(())
        })
        .await?;
    }
    let rescues = args.yes && client.cluster().layout().layout.losses().next().is_some();
    let rescue = match rescues {
        true => rescue(&client).await,
        false => Ok(Rescue::default()),
    };
    let rescue = rescue.context(UNFINISHED)?;
    let (protected, owed) = match protect_again(&fresh(&client), &rules).await {
        Err(_) if args.reopen => (Vec::new(), &rules[..]),
        made => (made.context(UNFINISHED)?, &[][..]),
    };
    if rescues {
        end_stand_ins(&fresh(&client))
            .await
            .context("later work is saved again, but `ogv protect` may list a rule twice; run this again")?;
    }
    if is_closed || args.reopen || !rules.is_empty() {
        reopen(&client, args.force, owed).await.context(STILL_CLOSED)?;
    }
    let lost =
        firsts.iter().map(|(stream, first)| json!({"stream": format!("{stream:?}"), "from_pack": first}));
    let left = rescue
        .left
        .iter()
        .map(|(op, (author, message))| json!({"op": op, "grant": author, "message": message}));
    let unreadable = rescue.unreadable.iter().map(|(stream, packs)| {
        json!({"stream": format!("{stream:?}"), "from_pack": packs.start, "to_pack": packs.end - 1})
    });
    let value = json!({
        "lost": Vec::from_iter(lost), "accepted": is_accepted, "saved_again": rescue.sent, "given_up": Vec::from_iter(left),
        "unreadable": Vec::from_iter(unreadable), "held": rescue.held, "spoilt_tags": rescue.spoilt_tags,
        "protected_again": Vec::from_iter(protected.iter().map(ToString::to_string)),
    });
    cx.print(&value, |out| {
        for (stream, first) in &firsts {
            writeln!(out, "Stream {stream:?} is lost from pack {first} on.")?;
        }
        match (firsts.is_empty(), is_accepted) {
            (true, _) => writeln!(out, "No node has found anything to be lost.")?,
            (_, true) => writeln!(
                out,
                "That work is given up. `ogv cluster status` names any node that must restart."
            )?,
            _ => output::hint("if no disk or snapshot has those packs, run this again with --yes; later work that needs none of their operations is kept"),
        }
        if !args.yes && !args.reopen && layout.layout.rescuer().is_some() {
            output::hint("the cluster is closed until this has run to its end with --yes");
        }
        if rescue.sent > 0 {
            writeln!(out, "{} later operations are saved again.", rescue.sent)?;
        }
        for path in &protected {
            writeln!(out, "The rule that protects {} was lost, and is made again.", scope_in_words(path))?;
        }
        if !owed.is_empty() {
            output::hint("lost rules are not made again yet; run this again with --yes");
        }
        if is_closed || args.reopen {
            output::hint("revocations and rules can be lost too, so check `ogv key list` and `ogv protect`");
        }
        tell_of_held(&rescue.held, out)?;
        for (stream, packs) in &rescue.unreadable {
            let (first, last) = (packs.start, packs.end - 1);
            writeln!(out, "Packs {first} to {last} of stream {stream:?} cannot be read, so their operations are given up unlisted.")?;
        }
        for name in &rescue.spoilt_tags {
            writeln!(out, "The tag {name:?} names lost work, so nothing can be read at it. Later work needs it, so its name stays taken.")?;
        }
        for (op, (_, message)) in &rescue.left {
            writeln!(out, "Operation {} needs lost work, and is given up: {message:?}", op.short())?;
        }
        Ok(())
    })
}

/// This key, and then the other admins. They are noted before the vote, since views lack revocations after it.
async fn rescuers(admin: &Client) -> Result<Vec<PublicKey>> {
    let (own, mut others) =
        (admin.signer().key.public(), BTreeSet::from_iter(admin.cluster().layout().layout.rescuers()));
    if others.is_empty() {
        let admins = admin.keys(Whose::Admins).await?.into_iter();
        others.extend(admins.filter(|it| !it.author.revoked).map(|it| it.author.grant.key));
    }
    others.remove(&own);
    Ok([own].into_iter().chain(others).collect())
}

/// The rules that any node has in force, but for those that another knows to be replaced.
async fn known_rules(admin: &Client, statuses: &[NodeStatus]) -> Result<Vec<Protection>> {
    let (layout, own) = (&admin.cluster().layout().layout, f64::from(ogv_net::release().0));
    let of_others = statuses.iter().filter(|it| it.metrics.get("release").is_some_and(|&it| it != own));
    let names = Vec::from_iter(of_others.map(|it| &*layout.node(it.node).name)).join(", ");
    if !names.is_empty() {
        fail!(
            Invalid, "nothing is given up, as these nodes have another release, and may know a protection rule that is lost: {names}";
            "note what `ogv protect` of their release lists there, restart them on this one, run this again, and make any rule that is missing"
        );
    }
    let mut answers = vec![admin.protections().await?];
    let ask = async |node| {
        fresh(admin).without_retries().with_timeout(rescue::PATIENCE).on_node(node).protections().await
    };
    for (node, answer) in layout.members().zip(join_all(layout.members().map(ask)).await) {
        match answer {
            Ok(rules) => answers.push(rules),
            Err(cause) => output::warn(&format!(
                "{} has not said which protection rules it knows: {}",
                layout.node(node).name,
                cause.message
            )),
        }
    }
    let is_replaced = |old: &Protection| {
        let follows = |new: &Protection| {
            new.rule.replaces.contains(&old.op)
                || !new.rule.replaces.is_empty()
                    && new.stamp > old.stamp
                    && old.rule.paths.iter().all(|path| new.rule.paths.contains(path))
        };
        answers.iter().any(|rules| rules.iter().all(|it| it.op != old.op) && rules.iter().any(follows))
    };
    let known = answers.iter().flatten().filter(|it| !is_replaced(it));
    Ok(BTreeMap::from_iter(known.map(|it| (it.op, it.clone()))).into_values().collect())
}

/// Makes again each of the `rules` from before the loss that is gone with it, and gives their paths.
async fn protect_again(admin: &Client, rules: &[Protection]) -> Result<Vec<RepoPath>> {
    let mut paths = Vec::new();
    if !rules.is_empty() {
        admin.latest().await?;
        let (kept, mut sender) = (admin.protections().await?, Sender::new(admin, true).await?);
        // An interrupted run may have made it again already.
        let stands_for = |it: &Protection, rule: &Protection| {
            let is_new = rules.iter().all(|old| old.op != it.op) && it.stamp > rule.stamp;
            it.op == rule.op || is_new && it.rule.paths == rule.rule.paths
        };
        for mut lost in rules.iter().filter(|rule| !kept.iter().any(|it| stands_for(it, rule))).cloned() {
            // It has been ended, and the node that named it was behind.
            if rescue::is_saved(admin, lost.op).await? {
                continue;
            }
            paths.extend(lost.rule.paths.clone());
            lost.rule.replaces.retain(|&old| kept.iter().any(|it| it.op == old));
            // An older rule is back in force if the one that replaced it is lost too.
            for old in
                kept.iter().filter(|old| old.stamp <= lost.stamp && rules.iter().all(|it| it.op != old.op))
            {
                let is_covered = old.rule.paths.iter().all(|path| lost.rule.paths.contains(path));
                lost.rule.replaces.extend(is_covered.then_some(old.op));
            }
            lost.rule.replaces.sort_unstable();
            lost.rule.replaces.dedup();
            let about = admin.about("Protect again after a loss");
            let outgoing = admin.signer().sign(Body::Protect(Box::new(lost.rule)), &about)?;
            sender.add(Signed::clone(&outgoing.signed)).await?;
        }
        sender.flush().await?;
    }
    Ok(paths)
}

/// Ends each rule that only repeats an older one, as does one that `--reopen` made for a rule that is now saved again.
async fn end_stand_ins(admin: &Client) -> Result<()> {
    admin.latest().await?;
    let rules = admin.protections().await?;
    let terms = |it: &Protection| Protect { replaces: Vec::new(), ..it.rule.clone() };
    let repeats =
        |new: &&Protection| rules.iter().any(|old| old.stamp < new.stamp && terms(old) == terms(new));
    let mut replaces = Vec::from_iter(rules.iter().filter(repeats).map(|it| it.op));
    if !replaces.is_empty() {
        replaces.sort_unstable();
        let body = Body::Protect(Box::new(Protect { replaces, ..Protect::default() }));
        let outgoing = admin.signer().sign(body, &admin.about("End a rule that is there twice"))?;
        let mut sender = Sender::new(admin, true).await?;
        sender.add(Signed::clone(&outgoing.signed)).await?;
        sender.flush().await?;
    }
    Ok(())
}

/// A session that has seen nothing.
fn fresh(admin: &Client) -> Client {
    admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author)
}

fn code_of(failure: &anyhow::Error) -> Option<Code> {
    failure.downcast_ref().map(|error: &Error| error.code)
}

/// The `owed` rules are left for a later run to make again.
async fn reopen(admin: &Client, force: Force, owed: &[Protection]) -> Result<()> {
    // The nodes may have changed the layout meanwhile.
    let admin = fresh(admin);
    admin.welcome().await?;
    let opened = change(&admin, force, |layout| {
        layout.set_rescuers(&[]);
        layout.set_rules_to_rescue(owed);
        Ok(())
    });
    opened.await.map(drop)
}

/// Until every view has dropped what is given up, a token may name some of it. Such a session is begun again.
async fn rescue(admin: &Client) -> Result<Rescue> {
    let deadline = Instant::now() + admin.timeout();
    loop {
        match rescue::run(&fresh(admin)).await {
            Err(failure) if code_of(&failure) == Some(Code::ForeignToken) && Instant::now() < deadline => {
                sleep(Duration::from_millis(250)).await
            }
            outcome => return outcome,
        }
    }
}
