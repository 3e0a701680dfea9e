//! Which repository a command talks to, with which key, and at which cut.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Result, bail};
use ogv_client::{Client, Home, Options};
use ogv_core::{RepoPath, SecretKey, Token};

use crate::context::Context;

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

impl Context {
    /// From `--key`, or else the working copy's, or else the user's own, which is made on first use.
    pub fn secret_key(&self) -> Result<SecretKey> {
        Ok(match &self.key {
            Some(file) => ogv_client::read_key(file)?,
            None => Home::locate()?.key()?,
        })
    }

    pub fn client_options(&self) -> Options {
        let options = Options::default();
        Options { timeout: self.timeout.unwrap_or(options.timeout), ..options }
    }

    /// Connects to `--url`, or else to the working copy's repository, with that copy's token.
    pub async fn connect(&self) -> Result<Client> {
        let Some(url) = &self.url else { bail!("no repository is named; give --url or set OGV_URL") };
        Ok(Home::locate()?.connect(url, self.secret_key()?, self.client_options()).await?)
    }

    /// As [`Context::connect`], and sees all that was acknowledged before now.
    pub async fn connect_latest(&self) -> Result<Client> {
        let client = self.connect().await?;
        client.latest().await?;
        Ok(client)
    }

    pub async fn read(&self, cut: &ReadArgs) -> Result<Client> {
        let token = cut.after.as_deref().map(str::parse::<Token>).transpose()?;
        let client = self.connect().await?;
        match &token {
            Some(token) => client.observe(token)?,
            None if cut.at.as_ref().is_some_and(|at| at.parse::<Token>().is_ok()) => {}
            None => drop(client.latest().await?),
        }
        Ok(match &cut.at {
            Some(at) => client.at_named(at).await?,
            None => client,
        })
    }

    /// A path argument: from the current directory in a working copy, and otherwise from the root.
    pub fn path(&self, path: &Path) -> Result<RepoPath> {
        Ok(RepoPath::new(path.as_os_str().as_bytes()))
    }

    /// As [`Context::path`], or the whole tree.
    pub fn scope(&self, path: Option<&Path>) -> Result<RepoPath> {
        path.map_or(Ok(RepoPath::default()), |path| self.path(path))
    }
}
