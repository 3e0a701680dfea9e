//! The tools that `ogv mcp` offers an agent. One process is one agent, though several conversations
//! may share it.

mod args;
mod branches;
mod calls;
mod conflicts;
mod host;
mod page;
mod parameters;
mod reading;
mod search;
mod sides;
mod tools;
mod turns;
mod writing;

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use ogv_client::reader::Reader;
use ogv_client::{Client, Home, MAIN, Options};
use ogv_core::{Code, Error, Result, SecretKey};
use rmcp::ServiceExt;
use rmcp::model::RequestId;
use rmcp::transport::async_rw::AsyncRwTransport;
use tokio::net::UnixStream;
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard, OnceCell};

/// For each step of passing a person's new grant on to their agent.
const RENEWAL_WAIT: Duration = Duration::from_secs(1);

/// Refuses a repository that is not the one meant, before any tool uses it.
pub type Vet = Box<dyn Fn(&Client) -> Result<()> + Send + Sync>;

pub struct Config {
    pub home: Home,
    pub url: String,
    pub key: SecretKey,
    /// Whether a person's key signs as itself. Otherwise an agent of that person does.
    pub signs_as_given: bool,
    /// That agent's name, if not the person's with `-mcp`.
    pub agent: Option<String>,
    pub options: Options,
    pub vet: Vet,
    /// For every operation. Without `model`, the agent is asked for it.
    pub labels: BTreeMap<String, String>,
    /// The branch that it starts on.
    pub branch: Option<String>,
}

/// What the agent has been shown and has sent.
#[derive(Default)]
struct Memory {
    reader: Reader,
    /// The cut up to which it has had the news of its edits.
    heard: Option<ogv_client::Bookmark>,
    /// The news up to there for which no answer has had room yet.
    untold: Vec<String>,
    /// The last call of `switch`, and whether the model has yet to hear where that took it.
    switched: Option<(RequestId, bool)>,
    sent: calls::Record,
    searches: search::Cuts,
    /// What the agent last called itself.
    model: Option<String>,
}

struct Agent {
    config: Config,
    /// That of the given key, and the one that acts.
    clients: OnceCell<(Client, Client)>,
    /// The one that acts, on the branch that the agent is on.
    place: parking_lot::Mutex<Option<Client>>,
    /// Held for the whole of a call that uses it, so that calls made at once take effect one by one.
    /// With it are the calls that the host has cancelled since it was last used.
    memory: Mutex<(Memory, mpsc::Receiver<RequestId>)>,
}

impl Agent {
    async fn memory(&self) -> MappedMutexGuard<'_, Memory> {
        MutexGuard::map(self.memory.lock().await, |(memory, cancelled)| {
            cancelled.try_iter().for_each(|call| memory.cancel(&call));
            memory
        })
    }

    /// Connects on first use, so that an outage fails a call and not the host's start.
    async fn client(&self) -> Result<Client> {
        let Config { home, url, key, signs_as_given, agent, options, vet, .. } = &self.config;
        let connect = || async {
            let client = home.connect(url, key.clone(), options.clone()).await?;
            vet(&client)?;
            if *signs_as_given {
                return Ok((client.clone(), client));
            }
            let agent = client.own_agent(|person| agent.clone().unwrap_or(format!("{person}-mcp"))).await;
            agent.map(|agent| (client, agent.for_holder_of(key.public()))).map_err(|error| match error.code {
                Code::RevokedKey => error.with_hint("the user can start this server with another --name"),
                _ => error,
            })
        };
        let (given, acting) = self.clients.get_or_try_init(connect).await?;
        if given.signer().key.public() != acting.signer().key.public() {
            // If this fails, the call goes on under the grant that it has, and meets any outage itself.
            given.without_retries().with_timeout(RENEWAL_WAIT).pass_on_renewal(acting).await.ok();
        }
        let mut place = self.place.lock();
        if place.is_none() {
            *place = Some(acting.on_branch(self.config.branch.as_deref().unwrap_or(MAIN))?);
        }
        Ok(place.as_ref().unwrap_or(acting).clone())
    }

    /// What it has read elsewhere is no ground for a change there.
    fn go_to(&self, there: Client, memory: &mut Memory) {
        memory.heard.get_or_insert_with(|| there.first_token().unwrap_or(there.token()).into());
        *self.place.lock() = Some(there);
        memory.searches = Default::default();
        memory.reader.leave();
    }

    /// A client for one call that signs, with the labels of this run.
    fn signing(&self, client: &Client, memory: &mut Memory, model: Option<String>) -> Client {
        memory.model = model.or(memory.model.take());
        let mut labels = self.config.labels.clone();
        labels.entry("model".into()).or_insert(memory.model.clone().unwrap_or("unknown".into()));
        client.with_labels(labels).apart()
    }

    /// A client that sees all that has been acknowledged, since an agent has no token to pass.
    async fn latest(&self) -> Result<Client> {
        let client = self.client().await?;
        client.latest().await?;
        Ok(client)
    }
}

/// Answers on `host` until that is closed.
#[ogv_core::boxed(?Send)]
pub async fn serve(config: Config, host: UnixStream) -> Result<()> {
    let failed = |cause: String| Error::new(Code::Io, format!("the talk with the MCP host failed: {cause}"));
    let ((cancelled, heard), (input, output)) = (mpsc::channel(), host.into_split());
    let agent = Agent {
        config,
        clients: OnceCell::new(),
        place: Default::default(),
        memory: Mutex::new((Memory::default(), heard)),
    };
    let (near, far) = tokio::io::duplex(1 << 16);
    tokio::spawn(host::pass_on(input, far));
    let host = host::Host {
        messages: AsyncRwTransport::new_server(near, output),
        cancelled,
        line: Default::default(),
    };
    let running = agent.serve(host).await.map_err(|cause| failed(cause.to_string()))?;
    running.waiting().await.map(drop).map_err(|cause| failed(cause.to_string()))
}
