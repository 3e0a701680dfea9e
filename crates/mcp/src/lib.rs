//! The tools that `ogv mcp` offers an agent. One process is one agent: it remembers what that agent has
//! been shown, and makes each change against that.

mod args;
mod conflicts;
mod memory;
mod page;
mod reading;
mod sides;
mod tools;
mod writing;

use std::collections::BTreeMap;

use ogv_client::{Client, Home, Options};
use ogv_core::{Code, Error, Result, SecretKey};
use rmcp::ServiceExt;
use tokio::sync::{Mutex, OnceCell};

use crate::memory::Memory;

/// Refuses a repository that is not the one meant, before any tool uses it.
pub type Vet = Box<dyn Fn(&Client) -> Result<()> + Send + Sync>;

pub struct Config {
    pub home: Home,
    pub url: String,
    pub key: SecretKey,
    pub options: Options,
    pub vet: Vet,
    /// For every operation. Without `model`, the agent is asked for it.
    pub labels: BTreeMap<String, String>,
}

struct Agent {
    config: Config,
    client: OnceCell<Client>,
    /// Held for the whole of a call that uses it, so that calls made at once take effect one by one.
    memory: Mutex<Memory>,
}

impl Agent {
    /// Connects on first use, so that an outage fails a call and not the host's start.
    async fn client(&self) -> Result<&Client> {
        let Config { home, url, key, options, vet, .. } = &self.config;
        let connect = || async {
            let client = home.connect(url, key.clone(), options.clone()).await?;
            vet(&client).map(|()| client)
        };
        self.client.get_or_try_init(connect).await
    }

    /// A client that sees all that has been acknowledged, since an agent has no token to pass.
    async fn latest(&self) -> Result<&Client> {
        let client = self.client().await?;
        client.latest().await?;
        Ok(client)
    }
}

/// Answers on standard input and output until the host closes them.
pub async fn serve(config: Config) -> Result<()> {
    let failed = |cause: String| Error::new(Code::Io, format!("the talk with the MCP host failed: {cause}"));
    let agent = Agent { config, client: OnceCell::new(), memory: Mutex::default() };
    let running = agent.serve(rmcp::transport::stdio()).await.map_err(|cause| failed(cause.to_string()))?;
    running.waiting().await.map(drop).map_err(|cause| failed(cause.to_string()))
}
