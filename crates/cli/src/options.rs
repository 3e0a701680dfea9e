//! Options that several commands take.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use ogv_client::Client;
use ogv_core::Token;

/// The cut to read. With neither option, all that was acknowledged before the command began.
#[derive(clap::Args, Default)]
pub struct ReadArgs {
    /// Read at least at this token
    #[arg(long, value_name = "TOKEN")]
    pub after: Option<String>,
    /// Read exactly at this token or tag
    #[arg(long, value_name = "TOKEN|TAG", conflicts_with = "after")]
    pub at: Option<String>,
}

impl ReadArgs {
    pub async fn aim(&self, client: Client) -> Result<Client> {
        let token = self.after.as_deref().map(str::parse::<Token>).transpose()?;
        match &token {
            Some(token) => client.observe(token)?,
            None if self.at.as_ref().is_some_and(|at| at.parse::<Token>().is_ok()) => {}
            None => drop(client.latest().await?),
        }
        Ok(match &self.at {
            Some(at) => client.at_named(at).await?,
            None => client,
        })
    }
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
