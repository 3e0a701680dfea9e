//! A group is retired and dissolved by the command's steps, amid other faults. Its seats then lose their disks.

use std::time::Duration;

use anyhow::{Result, ensure};
use ogv_client::Client;
use ogv_core::api::Health;
use ogv_core::{Code, Cut, Layout, NodeId, SignedLayout};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;

use crate::faults::Nemesis;
use crate::marking::unmarked_disk;
use crate::process::Time;
use crate::world::{Harm, World, describe};

/// One seed in so many has a dissolve, if its groups have several seats.
const SEEDS: u32 = 5;
/// How long a step is tried amid the faults, before they are mended.
const AMID_FAULTS: Time = 3000;

pub fn is_drawn(world: &World) -> bool {
    let mut rng = StdRng::seed_from_u64(world.layout().cluster.0.rotate_left(16));
    rng.gen_ratio(1, SEEDS) && world.layout().groups.iter().any(|group| group.seats.len() > 1)
}

/// The command's last step, tried until the nodes take it.
pub async fn let_seats_go(admin: Client, group: usize) -> Result<SignedLayout> {
    let admin = admin.without_retries();
    loop {
        let mut layout = admin.cluster().layout().layout.clone();
        if layout.groups[group].dissolved.is_some() {
            return Ok(SignedLayout::clone(&admin.cluster().layout()));
        }
        let statuses = admin.status().await.unwrap_or_default();
        layout.dissolve(group, &Cut::from_iter(statuses.iter().flat_map(|it| it.cut.iter())));
        layout.version += 1;
        if let Err(error) = admin.set_layout(layout.sign(&admin.signer().key)).await {
            // An earlier try may have been chosen, which named other packs. And the admin marks disks that need it.
            let passes = ["another change", "mount point"].iter().any(|it| error.message.contains(it));
            ensure!(error.retryable() || error.code == Code::Io || passes, error);
            admin.welcome().await.ok();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

/// Every node has room.
pub fn name_heirs(layout: &mut Layout, group: usize) -> ogv_core::Result<()> {
    let room = layout.members().map(|id| (id, u64::MAX)).collect();
    layout.name_heirs(group, &Default::default(), room)
}

impl World {
    /// Whether the dissolve that is under way would refuse an unmarked disk here.
    pub fn is_awaited_as_heir(&self, node: NodeId) -> bool {
        let bequests = self.dissolving.into_iter().flat_map(|group| self.layout().bequests(group));
        bequests.flat_map(|group| &self.layout().groups[group].copies).any(|&copy| copy == node)
    }

    /// The seats start on empty disks, all at once, and each with any layout.
    pub fn wipe(&mut self, seats: &[NodeId]) -> Result<()> {
        self.tell(format!("{seats:?} get empty disks"));
        for &seat in seats {
            self.cut_power(seat)?;
            self.machine(seat).disk = unmarked_disk(seat.0.into());
            self.machine(seat).harm = Some(Harm::Forgot);
        }
        seats.iter().try_for_each(|&seat| self.start(seat))
    }

    /// Mends everything else, and waits as the commands do for all nodes but the `leaving`.
    fn await_ready(&mut self, leaving: &[NodeId], away: Option<NodeId>) -> Result<()> {
        self.mend_all_but(away)?;
        let staying = Vec::from_iter(self.layout().members().filter(|id| !leaving.contains(id)));
        let is_ready = |world: &World, node| {
            let wanted = (Health::Ready, world.layout().version);
            world.status(node).is_some_and(|it| (it.health, it.layout_version) == wanted)
        };
        let are_ready = |world: &World| staying.iter().all(|&node| is_ready(world, node));
        let ended = self.run_until(crate::world::PATIENCE, are_ready);
        ensure!(ended, "Convergent: the nodes that stay are not ready:{}", self.describe_nodes());
        Ok(())
    }

    fn mend_all_but(&mut self, away: Option<NodeId>) -> Result<()> {
        self.mend()?;
        away.map_or(Ok(()), |seat| self.cut_power(seat))
    }
}

impl Nemesis {
    pub fn dissolve(&mut self, world: &mut World) -> Result<()> {
        self.heal(world)?;
        let layout = world.layout().clone();
        let groups = Vec::from_iter((0..layout.groups.len()).filter(|&it| layout.groups[it].seats.len() > 1));
        let group = *groups.choose(&mut world.rng).expect("it is drawn only then");
        let seats = layout.groups[group].seats.clone();
        world.dissolving = Some(group);

        // Unless the cluster can spare it already, each seat gets a neighbour.
        let retire = |layout: &mut Layout| {
            layout.groups[group].retired = true;
            layout.open_groups(|_| true);
        };
        let can_spare = |mut layout: Layout| {
            retire(&mut layout);
            name_heirs(&mut layout, group).and_then(|()| layout.check()).is_ok()
        };
        if !can_spare(layout.clone()) {
            let region = |seat| layout.regions().iter().position(|it| *it == layout.node(seat).region);
            let new = seats
                .iter()
                .enumerate()
                .map(|(at, &seat)| Some(describe(layout.nodes.len() + at, region(seat)?)));
            self.take_step(world, "nodes are added", None, |layout| layout.add_nodes(new.flatten()))?;
        }
        if !can_spare(world.layout().clone()) {
            world.tell("the group cannot be spared");
            return Ok(());
        }
        self.take_step(world, &format!("group {group} is retired"), None, retire)?;

        let mut away = seats.choose(&mut world.rng).copied().filter(|_| world.rng.r#gen());
        if let Some(seat) = away {
            world.await_ready(&[], None)?;
            let time = world.rng.gen_range(0..2000);
            world.run_for(time);
            world.tell(format!("node {} loses power, and stays away", seat.0));
            world.cut_power(seat)?;
        }
        self.take_step(world, "it gets heirs", away, |layout| {
            name_heirs(layout, group).expect("it can be spared")
        })?;
        world.tell(format!("its seats are to be let go: {:?}", world.layout().groups));
        let letting_go = world.spawn(0, let_seats_go(self.admin.clone(), group));
        self.harass(world, &letting_go, &mut away)?;
        let dissolved = world.finish("dissolving the group", letting_go)?;
        world.layouts.push(dissolved);
        world.tell("it is dissolved");
        world.history.lock().count("dissolves");
        // A seat that is away may keep another group's only copy in its region, or be needed for a mate to be ready.
        world.await_ready(&seats, away.filter(|&seat| world.layout().kept_by(seat).next().is_none()))?;

        if world.rng.r#gen() {
            let seat = away.unwrap_or(seats[0]);
            world.tell(format!("node {} starts on an old disk", seat.0));
            world.cut_power(seat)?;
            world.machine(seat).disk = world.machine(seat).backup.after_power_loss();
            world.machine(seat).harm = Some(Harm::Forgot);
            world.start(seat)?;
            self.go_on(world)?;
        }
        world.wipe(&seats)?;
        let heirs = Vec::from_iter(world.layout().groups[group].holders());
        let heir = *heirs.choose(&mut world.rng).expect("it has some");
        world.blackout(vec![heir], heir)?;
        self.go_on(world)?;
        self.perhaps_remove(world, &seats)
    }

    fn perhaps_remove(&mut self, world: &mut World, seats: &[NodeId]) -> Result<()> {
        if world.rng.r#gen() || seats.iter().any(|&seat| world.layout().kept_by(seat).next().is_some()) {
            return Ok(());
        }
        let drain = |layout: &mut Layout| layout.spread_shards_with(seats, &Default::default());
        self.take_step(world, "its seats are drained", None, drain)?;
        world.await_ready(seats, None)?;
        self.take_step(world, "they are removed", None, |layout| {
            seats.iter().for_each(|&it| layout.remove(it))
        })?;
        world.history.lock().count("removals");
        seats.iter().try_for_each(|&seat| world.kill(seat))?;
        self.go_on(world)
    }

    fn take_step(
        &mut self,
        world: &mut World,
        what: &str,
        mut away: Option<NodeId>,
        edit: impl FnOnce(&mut Layout),
    ) -> Result<()> {
        let mut layout = world.layout().clone();
        edit(&mut layout);
        layout.version += 1;
        world.tell(what);
        let task = self.propose(world, layout)?;
        self.harass(world, &task, &mut away)?;
        world.finish(what, task)
    }

    /// Makes faults while a step is taken. If it needs that, they are mended, and at last the seat that is `away` starts.
    fn harass<T>(
        &mut self,
        world: &mut World,
        step: &JoinHandle<T>,
        away: &mut Option<NodeId>,
    ) -> Result<()> {
        self.go_on(world)?;
        if !world.run_until(AMID_FAULTS, |_| step.is_finished()) {
            world.mend_all_but(*away)?;
        }
        if away.is_some() && !world.run_until(AMID_FAULTS, |_| step.is_finished()) {
            *away = None;
            world.mend()?;
        }
        Ok(())
    }

    fn go_on(&mut self, world: &mut World) -> Result<()> {
        for _ in 0..world.rng.gen_range(0..3) {
            let calm = world.rng.gen_range(0..500);
            world.run_for(calm);
            self.any_fault(world)?;
        }
        Ok(())
    }
}
