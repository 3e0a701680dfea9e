//! Rival changes to the layout.

use ogv_core::{Code, SignedLayout};
use rand::Rng;
use tokio::task::JoinHandle;

use super::*;

impl World {
    /// Starts a change that follows the first layout, and says what became of it.
    fn rename(
        &mut self,
        admin: &Client,
        region: usize,
        step: u64,
    ) -> (SignedLayout, JoinHandle<Result<Option<Code>>>) {
        let mut layout = self.layouts[0].layout.clone();
        (layout.version, layout.nodes[0].name) = (layout.version + step, format!("from r{region}"));
        let layout = layout.sign(&self.admin);
        let (signed, admin) =
            (layout.clone(), admin.on_node(NodeId(region as u16)).with_timeout(Duration::from_secs(8)));
        (
            layout,
            self.spawn(region, async move { Ok(admin.set_layout(signed).await.err().map(|it| it.code)) }),
        )
    }

    fn assert_one_layout(&mut self, layout: SignedLayout) {
        self.layouts.push(layout.clone());
        self.converge().unwrap();
        for node in layout.layout.ids() {
            assert_eq!(*self.process(node).unwrap().node.as_ref().unwrap().layout(), layout);
        }
    }
}

#[test]
fn of_two_changes_at_once_one_is_refused_though_disks_are_lost_meanwhile() {
    for seed in 0..24 {
        let (mut world, clients) = cluster(3 + 3 * (seed % 2), 3, Placement::Global, |_| {});
        world.rng = rand::SeedableRng::seed_from_u64(seed as u64);
        let (first, one) = world.rename(&clients[0], 0, 1);
        world.run_for(seed as Time * 13);
        let (second, other) = world.rename(&clients[1], 1, 1);
        let (pause, victim) = (world.rng.gen_range(0..400), world.any_node());
        world.run_for(pause);
        world.cut_power(victim).unwrap();
        world.lose_disk(victim);
        world.start(victim).unwrap();
        let outcomes = [one, other].map(|task| world.finish("a change", task).unwrap());
        assert!(
            outcomes.contains(&None) && outcomes.contains(&Some(Code::Invalid)),
            "seed {seed}: {outcomes:?}"
        );
        world.assert_one_layout(if outcomes[0].is_none() { first } else { second });
    }
}

#[test]
fn only_the_larger_side_of_a_cut_can_change_the_layout() {
    let (mut world, clients) = cluster(9, 3, Placement::Regional, |_| {});
    world.cut_off("r0");
    let [(_, alone), (chosen, most)] = [0, 1].map(|region| world.rename(&clients[region], region, 1));
    assert!(world.finish("a change", alone).unwrap().is_some_and(Code::retryable));
    assert_eq!(world.finish("a change", most).unwrap(), None);
    world.mend().unwrap();
    world.assert_one_layout(chosen);
}

#[test]
fn an_admin_can_force_a_change_when_most_seats_are_gone() {
    let (mut world, clients) = cluster(3, 3, Placement::Global, |_| {});
    [1, 2].into_iter().for_each(|node| world.kill(NodeId(node)).unwrap());
    let (_, usual) = world.rename(&clients[0], 0, 1);
    assert!(world.finish("a change", usual).unwrap().is_some_and(Code::retryable));
    let (layout, forced) = world.rename(&clients[0], 0, Layout::FORCING_STEP);
    assert_eq!(world.finish("a change", forced).unwrap(), None);
    world.mend().unwrap();
    world.assert_one_layout(layout);
}

#[test]
fn the_shards_of_a_node_that_stays_away_are_built_on_its_neighbours() {
    let tune = |world: &mut World| world.tuning.absence = Duration::from_secs(8);
    let (mut world, clients) = cluster(4, 1, Placement::Global, tune);
    let saved = (0..12).map(|file| world.create(0, &clients[0], &format!("file{file}"))).last().unwrap();
    world.cut_power(NodeId(3)).unwrap();
    let served = |world: &World| (0..3).map(|node| world.metric(node, "view_shards")).sum::<f64>();
    assert!(!world.run_until(8000, |world| served(world) == 256.0));
    assert!(world.run_until(30_000, |world| served(world) == 256.0));
    let reader = clients[0].at(saved);
    world.wait(0, async move {
        for file in 0..12 {
            assert_eq!(reader.cat(&*format!("file{file}")).await?, "text\n");
        }
        Ok(())
    });
}
