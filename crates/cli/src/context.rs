//! The options that every command takes, and what follows from them.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use ogv_client::Client;
use ogv_core::Token;
use serde::Serialize;

use crate::output::{Colour, Out};

#[derive(clap::Args)]
#[command(next_help_heading = "Options for every command")]
pub struct Context {
    /// A node of the repository; several, comma-separated, for failover
    #[arg(long, global = true, env = "OGV_URL", hide_env_values = true)]
    pub url: Option<String>,
    /// The key file to sign with [default: the working copy's, or your own]
    #[arg(long, global = true, env = "OGV_KEY", value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// Print one JSON value on standard output
    #[arg(long, global = true)]
    pub json: bool,
    /// Wait this long for an answer, or for a node that is starting
    #[arg(long, global = true, env = "OGV_TIMEOUT", value_name = "SECONDS", value_parser = seconds)]
    pub timeout: Option<Duration>,
    /// When to use colour; `auto` honours NO_COLOR
    #[arg(long = "color", global = true, value_name = "WHEN", default_value = "auto")]
    pub colour: Colour,
    /// Print long output directly, not through OGV_PAGER or PAGER
    #[arg(long, global = true)]
    pub no_pager: bool,
    /// Whether `url` is from the variable, and not the option.
    #[arg(skip)]
    pub url_is_inherited: bool,
    /// Whether `key` is from the option.
    #[arg(skip)]
    pub key_is_given: bool,
    #[arg(skip)]
    pub session: Session,
}

/// What a command finds out once.
#[derive(Default)]
pub struct Session {
    pub home: OnceLock<ogv_core::Result<Option<ogv_workdir::Home>>>,
    /// The working copy's, unless that is main.
    pub branch: OnceLock<Option<String>>,
    /// A client of the working copy's cluster, and the token that it began with.
    pub client: OnceLock<(Client, Token)>,
    /// The first client that it made, of any cluster.
    pub connected: OnceLock<Client>,
}

pub fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

impl Context {
    /// Standard output. Call [`Out::finish`] at the end.
    pub fn out(&self) -> Out {
        Out::new(self.colour, false)
    }

    /// Standard output, through a pager if it is a terminal.
    pub fn paged(&self) -> Out {
        Out::new(self.colour, !self.no_pager && !self.json)
    }

    /// Prints a command's result: `value` with `--json`, and otherwise what `text` writes.
    pub fn print(&self, value: &impl Serialize, text: impl FnOnce(&mut Out) -> Result<()>) -> Result<()> {
        let mut out = self.out();
        if self.json {
            out.json(value)?
        } else {
            text(&mut out)?
        }
        out.finish()
    }
}
