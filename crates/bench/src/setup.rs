//! Makes sure that the repository has the load's keys and files. What is there already is left alone.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Listed;
use ogv_core::{Body, Entry, FileId, Grant, Kind, Mode, OpId, RepoPath, Result, SecretKey, fail};
use ogv_edit::Draft;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

use crate::agent::Agent;
use crate::load::{Load, region_of};
use crate::text::Writer;
use crate::{Event, Watcher, tree};

const NAME: &str = "bench-";
const PROJECTS_AT_ONCE: usize = 8;
const GREETINGS_AT_ONCE: usize = 256;
/// How long to wait while the other parts add nothing.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Files {
    pub numbered: Vec<FileId>,
    pub hot: FileId,
    /// What the appenders append to.
    pub log: FileId,
}

/// The number of the client with this name, if it is one of a load's.
pub fn client_number(name: &str) -> Option<u32> {
    name.strip_prefix(NAME)?.parse().ok()
}

/// Every machine that has the sponsor's key derives the same keys, and nobody else can.
fn key(sponsor: &Client, number: u32) -> SecretKey {
    let signer = sponsor.signer();
    let material = [&signer.key.seed()[..], &signer.repository.0, &number.to_le_bytes()].concat();
    SecretKey::from_seed(blake3::derive_key("ogv bench client key 1", &material))
}

/// The clients with these numbers, each granted and at home in its region.
pub async fn agents(sponsor: &Client, numbers: &[u32]) -> Result<Vec<Agent>> {
    sponsor.latest().await?;
    let authors = sponsor.all_authors().await?.into_iter();
    let granted: FxHashMap<_, _> = authors.map(|author| (author.grant.key, author.id)).collect();
    let (regions, mut agents, mut grants) =
        (sponsor.cluster().layout().layout.regions(), Vec::new(), Vec::new());
    for &number in numbers {
        let key = key(sponsor, number);
        let grant = match granted.get(&key.public()) {
            Some(&grant) => grant,
            None => {
                let name = format!("{NAME}{number}");
                let grant = Grant { key: key.public(), name, kind: Kind::Agent, admin: false, vouch: false };
                let outgoing = sponsor.signer().sign(Body::Grant(grant), &sponsor.about(""))?;
                grants.push(outgoing.submission());
                outgoing.signed.id
            }
        };
        let region = region_of(number, regions.len());
        let client = sponsor.cluster().client_for(key, grant).in_region(&regions[region])?;
        agents.push(Agent::new(number, region, client.with_timeout(crate::PATIENCE)));
    }
    sponsor.submit_unordered(grants).await?;
    agents.iter().try_for_each(|agent| agent.client.observe(&sponsor.token()))?;
    Ok(agents)
}

/// Proves each key to the nodes that it will use, as a client that has been running has done long ago.
pub async fn greet(agents: &[Agent]) {
    let mut clients = Vec::new();
    for agent in agents {
        let nodes = agent.client.usual_nodes().into_iter();
        clients.extend(nodes.map(|node| agent.client.on_node(node).without_retries()));
    }
    // A node that is down is greeted when it is next used.
    let greet = |client: Client| async move { drop(client.call(ogv_core::api::Call::Cut).await) };
    stream::iter(clients).for_each_concurrent(GREETINGS_AT_ONCE, greet).await;
}

/// What the repository has of the tree.
pub struct Survey {
    numbered: Vec<Option<FileId>>,
    /// The hot file and the log.
    shared: [Option<FileId>; 2],
}

impl Survey {
    pub async fn take(sponsor: &Client, files: u32) -> Result<Self> {
        let mut survey = Survey { numbered: vec![None; files as usize], shared: [None; 2] };
        sponsor.latest().await?;
        let mut listing =
            sponsor.list(tree::ROOT.into(), true).chain(sponsor.list(tree::HOT_ROOT.into(), true));
        while let Some(Listed { path, file }) = listing.try_next().await? {
            let place = match tree::SHARED.iter().position(|(shared, _)| shared.as_bytes() == path.as_bytes())
            {
                Some(at) => survey.shared.get_mut(at),
                None => tree::number(&path).and_then(|number| survey.numbered.get_mut(number as usize)),
            };
            if let Some(place) = place {
                *place = file.map(|(file, _)| file);
            }
        }
        Ok(survey)
    }

    /// Imports the missing files of each project whose number, modulo the clients, is that of one of `agents`.
    pub async fn import(&self, load: &Load, agents: &[Agent], watcher: &Watcher) -> Result<()> {
        let mut jobs = Vec::new();
        for project in 0..tree::projects(load.files) {
            let files =
                tree::files_of(project, load.files).filter(|&file| self.numbered[file as usize].is_none());
            if let Ok(at) = agents.binary_search_by_key(&(project % load.clients), |agent| agent.number) {
                jobs.push((agents[at].client.clone(), Vec::from_iter(files)));
            }
        }
        jobs.retain(|(_, files)| !files.is_empty());
        let (mut done, total) = (0, jobs.iter().map(|(_, files)| files.len() as u64).sum());
        let start = |(client, files): (Client, Vec<u32>)| {
            tokio::spawn(async move {
                let texts = files.iter().map(|&file| (tree::path(file), tree::content(file)));
                create(&client, texts.collect()).await.map(|()| files.len() as u64)
            })
        };
        let mut imports = stream::iter(jobs).map(start).buffer_unordered(PROJECTS_AT_ONCE);
        while let Some(imported) = imports.next().await {
            done += imported.expect("an import does not panic")?;
            watcher(Event::Importing { done, total });
        }
        let missing =
            tree::SHARED.iter().zip(self.shared).filter(|(_, file)| file.is_none() && agents[0].number == 0);
        let texts = missing.map(|(&(path, lines), _)| (path.into(), Writer::new(u64::MAX).lines(lines)));
        create(&agents[0].client, texts.collect()).await
    }

    fn files(&self) -> Option<Files> {
        let numbered = self.numbered.iter().copied().collect::<Option<_>>()?;
        Some(Files { numbered, hot: self.shared[0]?, log: self.shared[1]? })
    }
}

async fn create(client: &Client, files: Vec<(RepoPath, Vec<u8>)>) -> Result<()> {
    let mut draft = Draft::new();
    for (path, text) in files {
        draft.create(Entry { path, mode: Mode::File }, text)?;
    }
    if !draft.is_empty() {
        client
            .send(&draft.seal_unstaged(client.signer(), &client.about("Import the benchmark's tree"))?)
            .await?;
    }
    Ok(())
}

/// Waits until every part's files and keys are there. Gives the files, and each grant with its client's number.
pub async fn complete(
    sponsor: &Client,
    load: &Load,
    mut survey: Survey,
    watcher: &Watcher,
) -> Result<(Files, Vec<(OpId, u32)>)> {
    let (mut most, mut since) = (0, Instant::now());
    loop {
        sponsor.latest().await?;
        let authors = sponsor.all_authors().await?.into_iter();
        let grants = Vec::from_iter(authors.filter_map(|it| Some((it.id, client_number(&it.grant.name)?))));
        let keys = grants.iter().filter(|(_, number)| *number < load.clients).count();
        if survey.files().is_none() {
            survey = Survey::take(sponsor, load.files).await?;
        }
        if let Some(files) = survey.files().filter(|_| keys >= load.clients as usize) {
            return Ok((files, grants));
        }
        let files = survey.numbered.iter().flatten().count();
        if files + keys > most {
            (most, since) = (files + keys, Instant::now());
        } else if since.elapsed() > PATIENCE {
            fail!(
                Invalid,
                "only {files} files and {keys} keys are there; start every part, with the same options"
            );
        }
        watcher(Event::Stage("waiting for the other parts"));
        sleep(Duration::from_millis(200 + u64::from(load.files) / 500)).await;
    }
}
