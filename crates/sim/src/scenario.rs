//! One run: start a cluster, work through faults, heal, and gather what the cluster then holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use ogv_client::{Client, Options};
use ogv_core::api::Target;
use ogv_core::{
    Body, Cut, Entry, FileId, Grant, Kind, Layout, Level, Mode, OpId, Operation, Pack, Raise, SecretKey,
    Signed, Token, Wanted, WantedConflicts,
};
use ogv_edit::Draft;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::agent::{self, Agent, PATHS};
use crate::faults::Nemesis;
use crate::history::{Answer, Read};
use crate::process::Time;
use crate::reviewer::{self, Reviewer};
use crate::user::{FIRST_FILES, LIST, User};
use crate::world::{PATIENCE, World};
use crate::{Cast, looking};

/// Long enough for the nodes to void every claim whose driver has gone.
const IDLE: Time = 8000;

/// What befalls the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plot {
    Faults,
    /// After those.
    Upgrade,
    /// In their place: see [`comebacks`](crate::comebacks).
    Comebacks,
}

/// Gives the packs that the healed cluster has.
pub fn play(world: &mut World, cast: Cast, plot: Plot) -> Result<Vec<Pack>> {
    // At level 0 nodes hold nothing back and sign nothing, so all that the untidy send contends.
    let (level, nonce) = match cast {
        Cast::Untidy => (Level::FORMAT_1, 0),
        Cast::Users if world.rng.gen_bool(0.8) => (Level::SUPPORTED, world.rng.r#gen()),
        Cast::Users => (Level::FORMAT_1, world.rng.r#gen()),
        Cast::Reviewers => (Level::SUPPORTED, world.rng.r#gen()),
    };
    found_at(world, level, nonce)?;
    world.add_machines()?;
    let admins = connect(world)?;
    if cast == Cast::Users && level < Level::SUPPORTED {
        let raising = world.spawn(0, raise_level(admins[0].clone()));
        world.finish("raising the level", raising)?;
    }
    let agents = hire(world, &admins, cast)?;
    if cast == Cast::Reviewers {
        let testers = agents.iter().map(|agent| agent.client.signer().key.public()).collect();
        let protecting = world.spawn(0, reviewer::protect(admins[0].clone(), testers));
        let token = world.finish("protecting paths", protecting)?;
        agents.iter().try_for_each(|agent| agent.client.observe(&token))?;
    }
    let longest_rest = [60, 200, 500][world.rng.gen_range(0..3)];
    let untidy = match cast {
        Cast::Untidy => agents.len(),
        Cast::Users => world.rng.gen_bool(0.3).into(),
        Cast::Reviewers => 0,
    };
    let keys = Vec::from_iter(agents.iter().map(|agent| agent.client.signer().key.public()));
    let start = |(it, agent)| match it < untidy {
        true => world.spawn(it % admins.len(), Agent::work(agent, longest_rest)),
        false if cast == Cast::Reviewers => {
            world.spawn(it % admins.len(), Reviewer::new(agent).work(longest_rest))
        }
        false => {
            world.spawn(it % admins.len(), User::new(agent, world.network.clock.clone()).work(longest_rest))
        }
    };
    let working: Vec<_> = agents.into_iter().enumerate().map(start).collect();
    let rng = StdRng::seed_from_u64(world.layout().cluster.0);
    let looking = world.spawn(0, looking::keep_looking(admins[0].clone(), world.history.clone(), rng));

    world.marking.has_admin = true;
    world.cut_off_without_a_copy()?;
    let mut nemesis = Nemesis::new(admins[0].clone());
    nemesis.pauses_clients = cast != Cast::Untidy;
    let (calm, idle) = if cast != Cast::Untidy { (2000, IDLE) } else { (0, 0) };
    world.run_for(calm);
    if plot == Plot::Comebacks {
        world.play_comebacks()?;
    } else {
        nemesis.strike(world)?;
        world.perhaps_overload(&keys);
        if plot == Plot::Upgrade {
            nemesis.upgrade(world)?;
        }
        if cast != Cast::Untidy {
            world.perhaps_cut_for_long()?;
        }
    }
    nemesis.heal(world)?;
    world.run_for(300 + calm);
    world.history.lock().is_closing = true;
    working.into_iter().try_for_each(|agent| world.finish("an agent's work", agent))?;
    let looks = world.finish("asking for the latest", looking)?;
    nemesis.last_blow(world)?;
    world.converge()?;
    if idle > 0 {
        world.run_for(idle);
        world.converge()?;
    }
    audit(world, admins[0].clone(), cast, &looks)
}

pub async fn raise_level(admin: Client) -> Result<()> {
    let raise = Body::Level(Raise { level: Level::SUPPORTED, admits_format_1: true });
    let outgoing = admin.signer().sign(raise, &admin.about(""))?;
    // It is refused while some node is not known to support the level.
    while admin.submit(vec![outgoing.submission()]).await.is_err() {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

/// Gives a world that has not started another genesis.
pub fn found_at(world: &mut World, level: Level, nonce: u64) -> Result<()> {
    world.tell(format!("the repository is at level {level}"));
    world.genesis =
        Operation::genesis_at(level, world.admin.public(), "admin", 0, nonce).sign(&world.admin)?;
    let layout = Layout { genesis: world.genesis.bytes.clone(), ..world.layout().clone() };
    world.layouts = vec![layout.sign(&world.admin)];
    Ok(())
}

/// Gives each region a process of clients, and the admin's client there.
pub fn connect(world: &mut World) -> Result<Vec<Client>> {
    let mut connecting = Vec::new();
    for (region, name) in world.layout().regions().iter().enumerate() {
        let site = world.new_site(region);
        let pid = world.new_process(site);
        world.clients.push(pid);
        let addresses =
            Vec::from_iter(world.layout().in_region(name).map(|id| world.layout().node(id).address.clone()));
        let (network, key, seed) = (world.network.socket(pid), world.admin.clone(), world.rng.r#gen());
        let skew: u64 = world.rng.gen_range(0..3000);
        connecting.push(world.spawn(region, async move {
            let began = Instant::now();
            let clock = Arc::new(move || skew + began.elapsed().as_millis() as u64);
            let options =
                Options { timeout: Duration::from_millis(PATIENCE), wait_for_node: true, clock, seed };
            Ok(Client::connect(network, &addresses, key, options).await?)
        }));
    }
    connecting.into_iter().map(|task| world.finish("connecting", task)).collect()
}

/// Grants the agents their keys, and makes the first files.
fn hire(world: &mut World, admins: &[Client], cast: Cast) -> Result<Vec<Agent>> {
    let rng = StdRng::seed_from_u64(world.rng.r#gen());
    let mut admin = Agent::new("admin".into(), admins[0].clone(), rng, world.history.clone());
    let (mut grants, mut agents) = (Vec::new(), Vec::new());
    for (name, home) in ["A", "B", "C", "D"].into_iter().zip(admins.iter().cycle()) {
        let key = SecretKey::from_seed(world.rng.r#gen());
        let grant =
            Grant { key: key.public(), name: name.into(), kind: Kind::Agent, admin: false, vouch: false };
        let grant = admins[0].signer().sign(Body::Grant(grant), &Default::default())?;
        let timeout = Duration::from_millis(world.rng.gen_range(600..3000));
        let client = home.cluster().client_for(key, grant.signed.id).with_timeout(timeout);
        agents.push(Agent::new(
            name.into(),
            client,
            StdRng::seed_from_u64(world.rng.r#gen()),
            world.history.clone(),
        ));
        grants.push(grant);
    }
    let hiring = world.spawn(0, async move {
        try_join_all(grants.iter().map(|it| admin.offer(&admin.client, &it.signed, it.submission()))).await?;
        // Files that are created together would share a shard.
        for path in if cast != Cast::Untidy { &FIRST_FILES[..] } else { &PATHS[..3] } {
            let mut draft = Draft::new();
            draft.create(Entry { path: (*path).into(), mode: Mode::File }, admin.new_lines(4))?;
            if *path == LIST {
                draft
                    .create(Entry { path: ".ogvrules".into(), mode: Mode::File }, format!("{LIST}=all\n"))?;
            }
            if cast != Cast::Untidy {
                admin.client.land(draft, "").await?;
            } else {
                admin.land(draft).await?;
            }
        }
        Ok(admin.client.token())
    });
    let base = world.finish("making the repository", hiring)?;
    agents.iter().try_for_each(|agent| agent.client.observe(&base))?;
    Ok(agents)
}

/// Reads everything from the healed cluster, and checks the whole history against it.
fn audit(world: &mut World, admin: Client, cast: Cast, looks: &[looking::Look]) -> Result<Vec<Pack>> {
    let history = world.history.clone();
    let nodes: Vec<_> = world.layout().ids().collect();
    let auditing = world.spawn(0, async move {
        // A new session, so that only the cluster says what there is.
        let client = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
        let exact = client.at(client.latest().await?);
        let packs: Vec<Pack> = exact.packs(Cut::default()).try_collect().await?;
        // The layer signs out of our sight, as do the nodes.
        for bytes in packs.iter().flat_map(|pack| &pack.ops).filter(|_| cast != Cast::Untidy) {
            let signed = Signed::decode(bytes.clone())?;
            history.lock().sent.insert(signed.id, signed);
        }
        let mut ops: BTreeMap<FileId, BTreeSet<OpId>> = BTreeMap::new();
        let sent = history.lock().sent.clone();
        let published = sent
            .values()
            .filter_map(|it| if let Body::Publish(parts) = &it.op.body { Some(parts) } else { None });
        let published = BTreeSet::from_iter(published.flatten());
        for signed in
            sent.values().filter(|it| !matches!(it.op.body, Body::Staged(_)) || published.contains(&it.id))
        {
            signed
                .op
                .files(signed.id)
                .into_iter()
                .for_each(|file| _ = ops.entry(file).or_default().insert(signed.id));
        }
        let files = ops.into_iter().map(async |(file, ops)| {
            let wanted =
                Wanted { conflicts: WantedConflicts::All, fates: ops.into_iter().collect(), lines: None };
            let view = exact.read(Target::File(file), wanted.clone()).await?;
            ogv_core::Result::Ok(Answer::File(Target::File(file), wanted, Box::new(view)))
        });
        let digests =
            nodes.iter().map(async |&node| Ok(Answer::Digests(exact.on_node(node).digest().await?.0)));
        let (files, digests, tree, conflicted) = futures::try_join!(
            try_join_all(files),
            try_join_all(digests),
            agent::tree(&exact),
            agent::conflicted(&exact)
        )?;
        let listers = nodes.iter().filter(|_| cast == Cast::Reviewers);
        let branches =
            Vec::from_iter(listers.map(async |&node| reviewer::branches(&exact.on_node(node)).await));
        let (branches, token): (_, Token) = (try_join_all(branches).await?, exact.token());
        let answers = files.into_iter().chain(digests).chain(branches).chain([tree, conflicted]);
        history.lock().reads.extend(answers.map(|answer| Read {
            asked: token.clone(),
            exact: true,
            at: token.clone(),
            answer,
        }));
        Ok(packs)
    });
    let packs = world.finish("reading the healed cluster", auditing)?;
    looking::check(looks, &packs, &world.history.lock())?;
    world.history.lock().counts.add("complete answers to latest", looks.len());
    for node in world.layout().ids() {
        world.check_alarms(node)?;
        let alarms = world.status(node).map(|status| status.alarms).unwrap_or_default();
        ensure!(!alarms.iter().any(|it| it.contains("no holder")), "Saved: node {} says {alarms:?}", node.0);
    }
    Ok(packs)
}
