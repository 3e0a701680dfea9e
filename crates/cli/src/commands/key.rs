use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use ogv_client::Client;
use ogv_core::api::{Ack, Author, KeyFacts, Whose};
use ogv_core::{Grant, Kind, Limits, OpId, PublicKey};
use serde_json::json;

use crate::context::Context;
use crate::describe::{count, time};
use crate::output::{Safe, style};

/// Make, grant, revoke and list keys
///
/// Reading and writing both take a granted key. An admin may grant anyone. A person may grant agents, and
/// shows as their sponsor.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  ogv key new fixer.key --name fixer --agent     A key for your agent
  ogv key show                                   Your public key, to send to an admin
  ogv key grant 3b6a27bc... --name grace         As that admin")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a key file, and grant it with the current key
    New {
        file: PathBuf,
        #[command(flatten)]
        rights: Rights,
    },
    /// Grant someone else's public key
    Grant {
        #[arg(id = "public", value_name = "PUBLIC_KEY")]
        key: PublicKey,
        #[command(flatten)]
        rights: Rights,
    },
    /// Stop a key, and the agents that it sponsors, for good; what they wrote stays
    Revoke {
        /// A name, SPONSOR/NAME, or a public key or six or more of its first digits
        #[arg(id = "public", value_name = "WHO", required_unless_present = "sponsor")]
        key: Option<String>,
        /// Instead, stop all of this person's agents
        #[arg(long, value_name = "WHO", conflicts_with = "public")]
        sponsor: Option<String>,
    },
    /// List the grants
    List {
        /// Only this person's agents
        #[arg(long, value_name = "WHO")]
        sponsor: Option<String>,
    },
    /// Print the current key's public half
    Show,
}

#[derive(clap::Args, serde::Serialize)]
struct Rights {
    /// The name that blame and log show
    #[arg(long)]
    name: String,
    /// It is an agent's key, not a person's
    #[arg(long)]
    agent: bool,
    /// It may grant and revoke any key, and change the cluster
    #[arg(long)]
    admin: bool,
    /// It may vouch for other authors, as `git import` does
    #[arg(long)]
    vouch: bool,
    /// It may change only these files and directories
    #[arg(long, value_name = "PATH", num_args = 1.., conflicts_with = "admin")]
    write: Vec<PathBuf>,
    /// It may change nothing
    #[arg(long, conflicts_with_all = ["write", "admin"])]
    read_only: bool,
    /// It may work on branches, but neither change main nor submit
    #[arg(long, conflicts_with_all = ["read_only", "admin"])]
    branches_only: bool,
    /// It stops working after this long, such as 8h
    #[arg(long, value_name = "TIME")]
    expires: Option<String>,
    /// This agent may grant keys to other agents, with no more rights than its own
    #[arg(long, requires = "agent")]
    can_grant: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    match args.command {
        Command::New { file, rights } => {
            let client = cx.connect().await?;
            let limits = rights.limits(&client, cx)?;
            let making = async |client: &Client| client.new_key(&file, |key| rights.of(key), limits).await;
            let request = ("key new", std::path::absolute(&file)?.into_os_string(), &rights);
            let (key, op) = cx.repeatable(&client, &request, making).await?;
            print_grant(&client, key, op, &rights.name, cx)
        }
        Command::Grant { key, rights } => {
            let client = cx.connect().await?;
            print_grant(
                &client,
                key,
                client.grant_within(rights.of(key), rights.limits(&client, cx)?).await?.op,
                &rights.name,
                cx,
            )
        }
        Command::Revoke { key: Some(key), .. } => revoke(&cx.connect_latest().await?, &key, cx).await,
        Command::Revoke { sponsor, .. } => {
            revoke_agents(&cx.connect_latest().await?, &sponsor.unwrap_or_default(), cx).await
        }
        Command::List { sponsor } => list(&cx.connect_latest().await?, sponsor, cx).await,
        Command::Show => {
            let key = cx.secret_key()?.public();
            cx.print(&json!({"key": key}), |out| Ok(writeln!(out, "{key}")?))
        }
    }
}

impl Rights {
    fn limits(&self, client: &Client, cx: &Context) -> Result<Limits> {
        let end = |text: &str| {
            let span: jiff::Span =
                text.parse().ok().context("write --expires as a length of time, such as 8h or 30d")?;
            let now = jiff::Timestamp::from_millisecond(client.cluster().now() as i64)?;
            anyhow::Ok(
                now.to_zoned(jiff::tz::TimeZone::UTC).checked_add(span.abs())?.timestamp().as_millisecond()
                    as u64,
            )
        };
        let write = (self.read_only || !self.write.is_empty()).then(|| cx.paths(&self.write)).transpose()?;
        Ok(Limits {
            write,
            expires: self.expires.as_deref().map(end).transpose()?,
            can_grant: self.can_grant,
            branches_only: self.branches_only,
        })
    }

    fn of(&self, key: PublicKey) -> Grant {
        let kind = if self.agent { Kind::Agent } else { Kind::Person };
        Grant { key, name: self.name.clone(), kind, admin: self.admin, vouch: self.vouch }
    }
}

fn print_grant(client: &Client, key: PublicKey, op: OpId, name: &str, cx: &Context) -> Result<()> {
    let value = json!({"key": key, "name": name, "op": op, "token": client.token().to_string()});
    cx.print(&value, |out| Ok(writeln!(out, "Granted {key} to {}.", Safe::new(name))?))
}

async fn revoke(client: &Client, who: &str, cx: &Context) -> Result<()> {
    let (Author { grant: Grant { key, name, .. }, .. }, Ack { op, .. }) = &client.revoke_named(who).await?;
    let value = json!({"key": key, "name": name, "op": op, "token": client.token().to_string()});
    cx.print(&value, |out| Ok(writeln!(out, "Revoked {key}, the key of {}.", Safe::new(name))?))
}

async fn revoke_agents(client: &Client, sponsor: &str, cx: &Context) -> Result<()> {
    let stopped = client.revoke_agents(sponsor).await?;
    let keys = stopped.iter().map(|it| json!({"key": it.grant.key, "name": it.grant.name}));
    let value = json!({"revoked": Vec::from_iter(keys), "token": client.token().to_string()});
    cx.print(&value, |out| {
        Ok(writeln!(
            out,
            "Revoked {} of {}, and any that had expired.",
            count(stopped.len(), "agent"),
            Safe::new(sponsor)
        )?)
    })
}

async fn list(client: &Client, sponsor: Option<String>, cx: &Context) -> Result<()> {
    let whose = match sponsor {
        Some(sponsor) => Whose::AgentsOf(client.sponsor_named(&sponsor).await?),
        None => Whose::All,
    };
    let (mut keys, now) = (client.keys(whose).await?, client.cluster().now());
    keys.sort_by(|a, b| a.author.grant.name.cmp(&b.author.grant.name));
    let paths = |limits: &Limits| {
        limits.write.as_ref().map(|all| Vec::from_iter(all.iter().map(ToString::to_string)))
    };
    let described = keys.iter().filter(|_| cx.json).map(|KeyFacts { author, limits, .. }| {
        let Author { id, grant, sponsor, revoked } = author;
        json!({
            "key": grant.key, "name": grant.name, "kind": grant.kind, "admin": grant.admin,
            "vouch": grant.vouch, "sponsor": sponsor, "revoked": revoked, "op": id,
            "write": paths(limits), "expires": limits.expires, "expired": limits.has_expired(now),
            "can_grant": limits.can_grant, "branches_only": limits.branches_only,
        })
    });
    cx.print(&json!({"keys": Vec::from_iter(described)}), |out| {
        for KeyFacts { author: Author { grant, sponsor, revoked, .. }, limits, .. } in &keys {
            let (key, name) = (out.palette.paint(style::ID, grant.key.short()), Safe::new(&grant.name));
            let mut words = vec![match sponsor {
                Some(sponsor) => format!("agent of {sponsor}"),
                None if grant.kind == Kind::Node => "node".into(),
                None => "person".into(),
            }];
            let marks = [
                (grant.admin, "admin"),
                (grant.vouch, "may vouch"),
                (limits.can_grant, "may grant"),
                (limits.branches_only, "branches only"),
            ];
            words.extend(marks.into_iter().filter(|(on, _)| *on).map(|(_, mark)| mark.into()));
            words.extend(paths(limits).map(|all| match all.is_empty() {
                true => "read-only".into(),
                false => format!("changes only {}", all.join(" ")),
            }));
            let tense = if limits.has_expired(now) { "expired" } else { "expires" };
            words.extend(limits.expires.map(|end| format!("{tense} {}", time(end))));
            words.extend(revoked.then(|| "revoked".into()));
            writeln!(out, "{key}  {name:24} {}", Safe::new(&words.join(", ")))?;
        }
        Ok(())
    })
}
