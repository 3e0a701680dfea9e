//! Options that several commands take.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use ogv_client::{Client, MAIN};
use ogv_core::{Code, Token};

use crate::context::Context;
use crate::describe::parse_time;

/// Names the newest cut, unless a tag has that name.
pub const NOW: &str = "now";

/// The cut to read. With neither option, all that was acknowledged before the command began.
#[derive(clap::Args, Default)]
pub struct ReadArgs {
    /// Read at least at this token
    #[arg(long, value_name = "TOKEN")]
    pub after: Option<String>,
    /// Read exactly at this token or tag, just after this operation, or as of this time
    #[arg(long, value_name = "CUT", conflicts_with = "after")]
    pub at: Option<String>,
}

impl ReadArgs {
    pub fn is_given(&self) -> bool {
        self.at.is_some() || self.after.is_some()
    }

    pub async fn aim(&self, client: Client) -> Result<Client> {
        let token = self.after.as_deref().map(str::parse::<Token>).transpose()?;
        match &token {
            Some(token) => {
                client.observe(token)?;
                client.check_reach().await?;
            }
            None if self.at.as_ref().is_some_and(|at| at.parse::<Token>().is_ok()) => {}
            None => drop(client.latest().await?),
        }
        Ok(match &self.at {
            Some(at) => at_cut(&client, at).await?,
            None => client,
        })
    }
}

/// The branch that a command works on.
#[derive(clap::Args, Default)]
pub struct BranchArgs {
    /// Use this branch, or `main` [default: the working copy's, or else main]
    #[arg(long, value_name = "NAME")]
    pub branch: Option<String>,
}

impl BranchArgs {
    pub fn aim(&self, client: Client, cx: &Context) -> Result<Client> {
        Ok(match (&self.branch, cx.own_branch()) {
            (Some(name), _) => client.on_branch(name)?,
            (None, Some(own)) => client.following(own)?,
            (None, None) => client,
        })
    }
}

/// For a command that is only for main.
#[derive(clap::Args)]
pub struct MainArgs {
    /// Use main, although the working copy is on a branch
    #[arg(long, value_name = "main", value_parser = ["main"], hide_possible_values = true)]
    branch: Option<String>,
}

impl MainArgs {
    pub fn require(&self, command: &str, cx: &Context) -> ogv_core::Result<()> {
        match self.branch {
            Some(_) => Ok(()),
            None => {
                cx.require_main(command).map_err(|it| it.with_hint("give `--branch main` if you mean main"))
            }
        }
    }
}

/// The tree to read.
#[derive(clap::Args, Default)]
pub struct TreeArgs {
    #[command(flatten)]
    pub on: BranchArgs,
    #[command(flatten)]
    pub cut: ReadArgs,
}

/// The other end of a comparison. A tag gives its own tree there, whichever branch has been named.
pub async fn from_cut(client: &Client, text: &str) -> Result<Client> {
    at_cut(&client.following(client.branch_name().unwrap_or(MAIN))?, text).await
}

/// As `Client::at_named`, which also takes a time in the user's zone, an age, or `now`.
pub async fn at_cut(client: &Client, text: &str) -> Result<Client> {
    match (client.at_named(text).await, parse_time(text)) {
        (Err(error), _) if error.code == Code::NotFound && text == NOW => {
            Ok(client.live().snapshot().await?)
        }
        (Err(error), Ok(stamp)) if error.code == Code::NotFound => {
            // Shorter ages, such as `30d`, start some id in all but the smallest repository.
            if text.len() >= 4
                && let Ok(op) = client.find(text).await
            {
                let (op, days) = (op.short(), text.trim_end_matches(['d', 'D']));
                let error =
                    ogv_core::error!(Ambiguous, "{text:?} is an age, and the start of the operation {op}");
                return Err(error.with_hint(format!("write {op}, or {days}days")).into());
            }
            Ok(client.at_named(&jiff::Timestamp::from_millisecond(stamp as i64)?.to_string()).await?)
        }
        (named, _) => Ok(named?),
    }
}

/// What `--sponsor` means, as an author.
pub async fn agents_of(client: &Client, sponsor: Option<String>) -> Result<Option<String>> {
    let Some(sponsor) = sponsor else { return Ok(None) };
    Ok(Some(format!("{}/*", client.who(&sponsor).await?[0].grant.name)))
}

/// Labels for the operation that a command signs.
#[derive(clap::Args)]
pub struct LabelArgs {
    /// Record something about the operation, such as model=NAME or run=ID
    #[arg(long = "label", env = "OGV_LABELS", value_name = "K=V", value_parser = label, value_delimiter = ',')]
    labels: Vec<(String, String)>,
}

impl LabelArgs {
    pub fn map(&self) -> BTreeMap<String, String> {
        self.labels.iter().cloned().collect()
    }
}

pub fn label(text: &str) -> Result<(String, String)> {
    match text.split_once('=') {
        Some((key, value)) if !key.is_empty() => Ok((key.into(), value.into())),
        _ => bail!("write a label as KEY=VALUE"),
    }
}
