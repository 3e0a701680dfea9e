use std::io::Write;
use std::path::Path;

use anyhow::{Context as _, Result};
use futures::future::try_join_all;
use ogv_client::{Client, Home};
use ogv_core::api::Target;
use ogv_core::branch::Protect;
use ogv_core::{Digests, Entry, Grant, Kind, Mode, Placement, Proposal, SecretKey, fail};
use ogv_edit::{Decision, Draft};
use ogv_server::{ClusterDir, Founding, Host, Origin, Runner};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::cluster::PATIENCE;
use crate::context::Context;
use crate::output::{Out, Safe, style};

const AGENTS: usize = 30;
const EDITS_EACH: usize = 10;
const CONTESTED: &str = "retry.toml";
const BRANCH: &str = "backoff";

/// Watch agents work in three regions on this machine
///
/// It starts three nodes, runs agents, shows a conflict and a reviewed branch, kills a node, compares the
/// regions' digests, and cleans up.
#[derive(clap::Args)]
pub struct Args {
    /// Leave the cluster running, to try the other commands on it
    #[arg(long)]
    keep: bool,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let dir = tempfile::Builder::new().prefix("ogv-demo-").tempdir()?;
    let home = Home(dir.path().join("home"));
    let (origin, hosts) = (Origin::New("ada".into()), Host::local(3, &Host::regions(3), None)?);
    let founding = Founding {
        origin,
        key: home.key()?,
        placement: Placement::Global,
        outlive: Default::default(),
        hosts,
        runner: Runner::Up,
    };
    let cluster = ClusterDir::found(&dir.path().join("cluster"), founding).await?;
    let mut demo = Demo { cluster: &cluster, out: (!cx.json).then(|| cx.out()) };
    let shown = tokio::select! {
        shown = demo.show(&home, cx) => shown,
        _ = interrupt.recv() => Err(anyhow::anyhow!("the demo was interrupted")),
        _ = terminate.recv() => Err(anyhow::anyhow!("the demo was interrupted")),
    };
    if !(args.keep && shown.is_ok()) {
        cluster.down().await?;
        let value = json!({"digests": shown?});
        return cx
            .print(&value, |out| Ok(writeln!(out, "\nThe nodes are stopped, and their data is removed.")?));
    }
    let _kept = dir.keep();
    let (url, key) = (cluster.url(cluster.nodes()[0]).to_string(), home.key_path());
    cx.print(&json!({"digests": shown?, "url": url, "key": key, "dir": cluster.path}), |out| {
        writeln!(out, "\nThe cluster is still running:\n  export OGV_URL={url} OGV_KEY={}", quoted(&key))?;
        Ok(writeln!(out, "  ogv blame {CONTESTED}\n  ogv cluster down {}", quoted(&cluster.path))?)
    })
}

/// As one word of a shell.
fn quoted(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}

struct Demo<'a> {
    cluster: &'a ClusterDir,
    /// `None` with `--json`.
    out: Option<Out>,
}

impl Demo<'_> {
    async fn show(&mut self, home: &Home, cx: &Context) -> Result<Digests> {
        let (program, patience) = (std::env::current_exe()?, cx.timeout.unwrap_or(PATIENCE));
        self.step("Starting a node in each of three regions, 60 to 150 ms apart")?;
        self.cluster.delay(vec![60, 100, 150]).await?;
        for node in self.cluster.up(&program, patience).await? {
            self.say(format!("{:8} process {}", node.name, node.pid))?;
        }
        let ada = home.connect(&self.cluster.urls(), home.key()?, cx.client_options()).await?;
        let agents = try_join_all((0..AGENTS).map(|number| hire(&ada, number))).await?;
        self.work(&agents, "Agents in every region are editing, each with its own key").await?;
        self.contest(&ada, [&agents[0], &agents[1]]).await?;
        self.review(&ada, &agents[2]).await?;

        let victim = &self.cluster.nodes()[2].name;
        self.cluster.kill(victim).await?;
        self.work(&agents, &format!("{victim} is killed, and the agents go on")).await?;
        self.step(&format!("{victim} is back. Each region computes its digests by itself"))?;
        self.cluster.up(&program, patience).await?;
        self.compare(&ada.at(ada.latest().await?)).await
    }

    async fn work(&mut self, agents: &[Client], title: &str) -> Result<()> {
        self.step(title)?;
        let started = std::time::Instant::now();
        try_join_all(agents.iter().enumerate().map(|(number, agent)| take_notes(agent, number))).await?;
        let (edits, took) = (AGENTS * EDITS_EACH, started.elapsed());
        self.say(format!(
            "{AGENTS} agents landed {edits} edits in {took:.1?}, each saved in two regions and read back"
        ))
    }

    async fn contest(&mut self, ada: &Client, rivals: [&Client; 2]) -> Result<()> {
        self.step(&format!("Two agents change one line of {CONTESTED}, neither having seen the other"))?;
        let mut draft = Draft::new();
        draft.create(
            Entry { path: CONTESTED.into(), mode: Mode::File },
            "[retry]\nlimit = 3\njitter = true\n",
        )?;
        let token = ada.land(draft, "Add retries").await?.token;
        let base = ada.read_path(CONTESTED).await?;
        for (agent, line) in rivals.into_iter().zip(["limit = 5\n", "limit = 9\n"]) {
            let mut draft = Draft::new();
            draft.splice(&base, 1..2, line)?;
            agent.observe(&token)?;
            ada.observe(&agent.land(draft, "Raise the limit").await?.token)?;
        }

        let found = ada.conflicts(Target::File(base.file), None).await?;
        let conflict = found.view.conflicts.first().context("the rival edits did not conflict")?;
        self.say(format!("Both are saved, and conflict {} is open:", conflict.id.short()))?;
        for contender in &conflict.contenders {
            let Proposal::Hunks(sides) = &contender.proposal else { continue };
            let name = found.authors.name(found.view.source(contender.source));
            let standing = if contender.in_tree { "in the tree" } else { "held" };
            self.say(format!("  {name:9} {}   {standing}", Safe::new(sides[0].lines.text.trim_ascii_end())))?;
        }

        self.step("Ada decides for the held edit. Its line keeps its author")?;
        let held = conflict.contenders.iter().find(|it| !it.in_tree).context("no edit is held")?;
        let decision = Decision::Keep(found.view.source(held.source).edit);
        ada.decide_seen(&found.view, conflict.id, &decision, "Take the higher limit").await?;
        self.blame(ada).await
    }

    async fn review(&mut self, ada: &Client, agent: &Client) -> Result<()> {
        self.step(&format!("Ada protects {CONTESTED}, so the next agent works on a branch"))?;
        ada.protect(Protect { paths: vec![CONTESTED.into()], approvals: 1, ..Protect::default() }, "")
            .await?;
        agent.start_branch(BRANCH, None, "Back off between retries").await?;
        let (branch, mut draft) = (agent.on_branch(BRANCH)?, Draft::new());
        draft.splice(&branch.read_path(CONTESTED).await?, 3..3, "backoff = 2\n")?;
        ada.observe(&branch.land(draft, "Double each wait").await?.token)?;
        let report = ada.branch(BRANCH).await?;
        for need in &report.needs {
            self.say(format!("The branch {BRANCH} is saved, but {}", need.message))?;
        }

        self.step("Ada approves it, and the agent submits it")?;
        ada.review(BRANCH, true, report.state.map(|state| state.to_string()).as_deref(), "").await?;
        ada.observe(&agent.submit_branch(BRANCH, None, "").await?.token)?;
        self.blame(ada).await
    }

    async fn blame(&mut self, ada: &Client) -> Result<()> {
        for line in ada.blame(Target::Path(CONTESTED.into()), None).await?.lines() {
            self.say(format!(
                "{} {:9} {}",
                line.source.edit.op.short(),
                line.name,
                Safe::new(line.text.trim_ascii_end())
            ))?;
        }
        Ok(())
    }

    async fn compare(&mut self, exact: &Client) -> Result<Digests> {
        self.say("         frontier      tree          attribution   conflicts     operations")?;
        let replayed = super::verify::replay(exact, ogv_bundle::Part::WHOLE).await?.finish();
        let mut rows = Vec::new();
        for region in self.cluster.layout.layout.regions() {
            rows.push((exact.digest_in(&region).await?.0, region));
        }
        for (digests, place) in rows.into_iter().chain([(replayed, "replay".into())]) {
            let Digests { frontier, tree, attribution, conflicts, operations } = digests;
            let hashes = [frontier, tree, attribution, conflicts].map(|hash| hash.short()).join("  ");
            self.say(format!("{place:8} {hashes}  {operations}"))?;
            if digests != replayed {
                fail!(
                    Corrupt,
                    "{place} differs from a full replay, which is a fault in ogv; please report it"
                );
            }
        }
        Ok(replayed)
    }

    fn step(&mut self, title: &str) -> Result<()> {
        let Some(out) = &mut self.out else { return Ok(()) };
        writeln!(out, "\n{}", out.palette.paint(style::BOLD, title))?;
        Ok(out.flush()?)
    }

    fn say(&mut self, line: impl std::fmt::Display) -> Result<()> {
        let Some(out) = &mut self.out else { return Ok(()) };
        writeln!(out, "  {line}")?;
        Ok(out.flush()?)
    }
}

/// Grants an agent, at home in one of the regions.
async fn hire(sponsor: &Client, number: usize) -> Result<Client> {
    let (key, name) = (SecretKey::from_seed(rand::random()), format!("agent-{number}"));
    let grant = Grant { key: key.public(), name, kind: Kind::Agent, admin: false, vouch: false };
    let agent = sponsor.cluster().client_for(key, sponsor.grant(grant).await?.op);
    agent.observe(&sponsor.token())?;
    let regions = sponsor.cluster().layout().layout.regions();
    Ok(agent.in_region(&regions[number % regions.len()])?)
}

async fn take_notes(agent: &Client, number: usize) -> Result<()> {
    let path = format!("notes/agent-{number}.md");
    for _ in 0..EDITS_EACH {
        let mut draft = Draft::new();
        match agent.read_path(&*path).await {
            Ok(view) => {
                let end = view.total_lines;
                draft.splice(&view, end..end, format!("- step {end} is done\n"))?;
            }
            Err(error) if error.code == ogv_core::Code::NotFound => {
                draft.create(Entry { path: (&*path).into(), mode: Mode::File }, "# Notes\n")?;
            }
            Err(error) => return Err(error.into()),
        }
        agent.land(draft, "Note a step").await?;
    }
    Ok(())
}
