//! What the busy calls cost a node over HTTP, and over binary frames. Every answer is checked.
//!
//! `http_against_frames URL ADMIN_KEY_FILE`, against a new `ogv serve`.

#[allow(dead_code)]
#[path = "../tests/server/http.rs"]
mod http;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use ogv_client::{Client, Home, Options, read_key};
use ogv_core::{Entry, Grant, Kind, Mode, SecretKey};
use ogv_edit::Draft;
use serde_json::json;
use tokio::task::JoinSet;

use crate::http::{Http, text};

const AGENTS: usize = 128;
const RUN: Duration = Duration::from_secs(3);

/// One agent with a file of its own, of 200 lines and 9 KB.
struct Agent {
    client: Client,
    http: Option<Http>,
    /// With a fourth request, in place of asking for the outcome in the third.
    reads_back_apart: bool,
    path: String,
    lines: Vec<String>,
}

impl Agent {
    async fn new(admin: Client, http: Option<Http>, key: SecretKey) -> Result<Self> {
        let path = key.public().short();
        let grant =
            Grant { key: key.public(), name: path.clone(), kind: Kind::Agent, admin: false, vouch: false };
        let client = admin.cluster().client_for(key, admin.grant(grant).await?.op);
        let (lines, mut draft) = (Vec::from_iter((0..200).map(line)), Draft::new());
        draft.create(Entry { path: path.as_str().into(), mode: Mode::File }, lines.concat())?;
        client.land(draft, "").await?;
        Ok(Self { client, http, reads_back_apart: false, path, lines })
    }

    async fn read(&mut self) -> Result<()> {
        let read = match &mut self.http {
            None => self.client.read_path(self.path.as_str()).await?.lines.text,
            Some(http) => {
                let file =
                    http.get(&format!("/v1/file?path={}", self.path)).await.map_err(|code| anyhow!(code))?;
                text(&file["text"]).to_owned().into()
            }
        };
        ensure!(read == self.lines.concat());
        Ok(())
    }

    /// Reads, changes one line, and reads its fate back.
    async fn land(&mut self, turn: usize) -> Result<()> {
        let (at, new) = (turn % 10, line(1000 + turn + 500_000 * usize::from(self.reads_back_apart)));
        self.lines[at].clone_from(&new);
        let Some(http) = &mut self.http else {
            let (view, mut draft) = (self.client.read_path(self.path.as_str()).await?, Draft::new());
            draft.splice(&view, at as u32..at as u32 + 1, new)?;
            let landed = self.client.land(draft, "").await?;
            ensure!(landed.read_back && landed.conflicts.is_empty());
            return Ok(());
        };
        let landing = async {
            let file = format!("/v1/file?path={}", self.path);
            let (token, splice) =
                (&http.get(&file).await?["token"], json!({ "start": at, "end": at + 1, "text": new }));
            let change = json!({ "path": self.path, "at": token, "splices": [splice] });
            let change = json!({ "message": "", "change": [change] });
            if self.reads_back_apart {
                let landed = http.land(change).await?;
                let back =
                    format!("{file}&end=0&fates={}&after={}", text(&landed["op"]), text(&landed["token"]));
                return Ok(http.get(&back).await?["fates"][0]["fate"].take());
            }
            Ok::<_, String>(http.land_asking(change, true).await?["outcome"]["files"][0]["fate"].take())
        };
        ensure!(landing.await.map_err(|code| anyhow!(code))? == "applied");
        Ok(())
    }
}

fn line(number: usize) -> String {
    format!("    let value_{number:06} = compute(\"{number:08}\");\n")
}

async fn cpu_seconds(admin: &Client) -> Result<f64> {
    admin.status().await?[0].metrics.get("cpu_seconds_total").copied().context("the node reports no CPU time")
}

/// Runs every agent for a while, and prints the rate and the node's time for each job.
async fn measure(admin: &Client, name: &str, agents: Vec<Agent>, lands: bool) -> Result<Vec<Agent>> {
    let (cpu, began) = (cpu_seconds(admin).await?, Instant::now());
    let work = |mut agent: Agent| async move {
        let mut jobs = 0;
        while began.elapsed() < RUN {
            if lands {
                agent.land(jobs).await?
            } else {
                agent.read().await?
            }
            jobs += 1;
        }
        agent.read().await.map(|()| (agent, jobs))
    };
    let done = JoinSet::from_iter(agents.into_iter().map(work)).join_all().await;
    let (agents, jobs): (Vec<_>, Vec<usize>) = done.into_iter().collect::<Result<_>>()?;
    let (jobs, seconds) = (jobs.iter().sum::<usize>() as f64, began.elapsed().as_secs_f64());
    let (job, micros) =
        (if lands { "lands" } else { "reads" }, 1e6 * (cpu_seconds(admin).await? - cpu) / jobs);
    println!("{name:9} {:7.0} {job} a second, {micros:6.1} µs of the node's CPU each", jobs / seconds);
    Ok(agents)
}

#[tokio::main]
async fn main() -> Result<()> {
    let [url, key] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err(anyhow!("give a URL and a key file"));
    };
    let admin = Home::locate()?.connect(url, read_key(key.as_ref())?, Options::default()).await?;
    let (url, own) = (url.parse()?, admin.signer().key.clone());
    let shared = Http::connect(&url, own, "h2").await;
    for way in ["frames", "h2", "http/1.1"] {
        let mut agents = Vec::new();
        for _ in 0..AGENTS {
            let key = SecretKey::from_seed(rand::random());
            let http = match way {
                "frames" => None,
                "h2" => shared.share(key.clone()),
                _ => Some(Http::connect(&url, key.clone(), way).await),
            };
            agents.push(Agent::new(admin.clone(), http, key).await?);
        }
        let mut agents = measure(&admin, way, measure(&admin, way, agents, false).await?, true).await?;
        if way == "http/1.1" {
            agents.iter_mut().for_each(|agent| agent.reads_back_apart = true);
            measure(&admin, "4 calls", agents, true).await?;
        }
    }
    Ok(())
}
