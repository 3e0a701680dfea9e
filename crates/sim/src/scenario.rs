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
    Body, Cut, Entry, FileId, Grant, Kind, Mode, OpId, SecretKey, Token, Wanted, WantedConflicts,
};
use ogv_edit::Draft;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::agent::{self, Agent, PATHS};
use crate::check;
use crate::faults::Nemesis;
use crate::history::{Answer, Read};
use crate::world::{PATIENCE, World};

pub fn play(world: &mut World) -> Result<()> {
    world.add_machines()?;
    let admins = connect(world)?;
    let agents = hire(world, &admins)?;
    let longest_rest = [60, 200, 500][world.rng.gen_range(0..3)];
    let working = agents.into_iter().enumerate();
    let working: Vec<_> =
        working.map(|(it, agent)| world.spawn(it % admins.len(), agent.work(longest_rest))).collect();

    world.cut_off_without_a_copy()?;
    let mut nemesis = Nemesis::new(admins[0].clone());
    nemesis.strike(world)?;
    nemesis.heal(world)?;
    world.run_for(300);
    world.history.lock().is_closing = true;
    working.into_iter().try_for_each(|agent| world.finish("an agent's work", agent))?;
    nemesis.last_blow(world)?;
    world.converge()?;
    audit(world, admins[0].clone())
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
fn hire(world: &mut World, admins: &[Client]) -> Result<Vec<Agent>> {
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
        let mut draft = Draft::new();
        for path in &PATHS[..3] {
            draft.create(Entry { path: (*path).into(), mode: Mode::File }, admin.new_lines(4))?;
        }
        admin.land(draft).await?;
        Ok(admin.client.token())
    });
    let base = world.finish("making the repository", hiring)?;
    agents.iter().try_for_each(|agent| agent.client.observe(&base))?;
    Ok(agents)
}

/// Reads everything from the healed cluster, and checks the whole history against it.
fn audit(world: &mut World, admin: Client) -> Result<()> {
    let history = world.history.clone();
    let nodes: Vec<_> = world.layout().ids().collect();
    let auditing = world.spawn(0, async move {
        // A new session, so that only the cluster says what there is.
        let client = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
        let exact = client.at(client.latest().await?);
        let packs: Vec<_> = exact.packs(Cut::default()).try_collect().await?;
        let mut ops: BTreeMap<FileId, BTreeSet<OpId>> = BTreeMap::new();
        for signed in history.lock().sent.values() {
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
        let token: Token = exact.token();
        let answers = files.into_iter().chain(digests).chain([tree, conflicted]);
        history.lock().reads.extend(answers.map(|answer| Read {
            asked: token.clone(),
            exact: true,
            at: token.clone(),
            answer,
        }));
        Ok(packs)
    });
    let packs = world.finish("reading the healed cluster", auditing)?;
    for node in world.layout().ids() {
        world.check_alarms(node)?;
        let alarms = world.status(node).map(|status| status.alarms).unwrap_or_default();
        ensure!(!alarms.iter().any(|it| it.contains("no holder")), "Saved: node {} says {alarms:?}", node.0);
    }
    check::promises(&world.genesis, packs, &world.history.lock())
}
