//! What a fault and its end cost agents that are busy in every region.

use std::sync::Arc;

use futures::future::try_join_all;
use ogv_client::{Change, Wish};
use ogv_core::Level;
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use super::*;
use crate::scenario::found_at;

const AGENTS: usize = 12;

/// Each landing's agent, and its time in milliseconds.
type Landings = Arc<Mutex<Vec<(usize, Time)>>>;

async fn keep_landing(client: Client, agent: usize, landings: Landings) -> Result<()> {
    for turn in 0.. {
        let began = Instant::now();
        let file = Arc::new(client.read_path(&*format!("file{agent}")).await?);
        let wish = Wish::Replace { old: "text".into(), new: format!("{turn}\ntext").into(), every: false };
        client.land(client.plan(vec![Change::To(file, wish)]).await?, "").await?;
        landings.lock().push((agent, began.elapsed().as_millis() as Time));
        sleep(Duration::from_millis(100 + agent as u64)).await;
    }
    Ok(())
}

/// A cluster with agents that never stop, and their landings.
fn busy(nodes: usize, placement: Placement) -> (World, Landings) {
    let (world, admins) =
        cluster(nodes, 3, placement, |world| (world.step, world.network.distance) = (2, 24));
    keep_busy(world, &admins)
}

fn keep_busy(world: World, admins: &[Client]) -> (World, Landings) {
    let landings = Landings::default();
    for agent in 0..AGENTS {
        let admin = &admins[agent % 3];
        let client = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
        let (draft, landings) = (creating(&format!("file{agent}")), landings.clone());
        world.spawn(agent % 3, async move {
            client.send(&client.seal(draft, "")?).await?;
            keep_landing(client, agent, landings).await
        });
    }
    (world, landings)
}

/// The longest landing that ends in the next `time`. Every agent must have one.
fn slowest(world: &mut World, landings: &Landings, time: Time) -> Time {
    world.run_for(time);
    let landed = std::mem::take(&mut *landings.lock());
    assert!((0..AGENTS).all(|agent| landed.iter().any(|it| it.0 == agent)), "an agent has stopped");
    landed.into_iter().map(|(_, time)| time).max().unwrap()
}

#[test]
fn a_node_that_freezes_and_wakes_holds_up_no_landing_for_long() {
    let (mut world, landings) = busy(6, Placement::Global);
    let usual = slowest(&mut world, &landings, 1000);
    world.process(NodeId(3)).unwrap().is_paused = true;
    let frozen = slowest(&mut world, &landings, 3000);
    world.mend().unwrap();
    let woken = slowest(&mut world, &landings, 1500);
    assert!(frozen.max(woken) < usual + 250, "{usual} ms, then {frozen} and {woken}");
}

#[test]
fn regions_that_write_by_themselves_keep_their_pace_through_a_cut_and_its_heal() {
    let (mut world, landings) = busy(9, Placement::Regional);
    let usual = slowest(&mut world, &landings, 1000);
    world.cut_off("r0");
    let cut = slowest(&mut world, &landings, 7000);
    world.mend().unwrap();
    let healed = slowest(&mut world, &landings, 4000);
    assert!(cut < 1000 && healed < usual + 250, "{usual} ms, then {cut} and {healed}");
}

/// Every node has a window, and so many more `readers`. Gives the landings of the first region's agents in 4 s, and each node's pressure.
fn beside_crowds(readers: [usize; 3]) -> (usize, [f64; 3]) {
    let (mut world, admins) =
        cluster(3, 3, Placement::Global, |world| (world.step, world.network.distance) = (2, 24));
    let (nodes, key) = ([0, 1, 2].map(NodeId), world.admin.public());
    // A node that stands still takes no connection here.
    for client in nodes.map(|id| admins[0].on_node(id)) {
        world.wait(0, async move { Ok(client.latest().await?) });
    }
    let (mut world, landings) = keep_busy(world, &admins);
    slowest(&mut world, &landings, 1000);
    let _few = nodes.map(|id| world.crowd(id, &[key], 30, 0));
    world.stutter(&nodes, 60, 3000);
    let _more = nodes.map(|id| world.crowd(id, &[key], readers[usize::from(id.0)], 0));
    world.stutter(&nodes, 60, 4000);
    landings.lock().clear();
    world.stutter(&nodes, 60, 4000);
    assert!((0..3).all(|node| world.metric(node, "admission_window") > 0.0));
    let landed = landings.lock().iter().filter(|it| it.0 % 3 == 0).count();
    (landed, [0, 1, 2].map(|node| world.metric(node, "pressure")))
}

#[test]
fn clients_leave_a_long_line_for_nodes_that_are_overloaded_too_but_have_short_ones() {
    let ((usual, _), (landed, pressures)) = (beside_crowds([0; 3]), beside_crowds([500, 0, 0]));
    assert!(pressures == [1.0, 0.0, 0.0] && 2 * landed > usual, "{landed} of {usual} with {pressures:?}");
}

#[test]
fn clients_stay_in_a_long_line_if_every_region_has_one() {
    assert_eq!(beside_crowds([500; 3]).1, [0.0; 3]);
}

const SHARED_FILES: usize = 48;
const SHARING_AGENTS: usize = 30;

/// Every second agent changes one file, and the others three, of files that all share. Each keeps to one of so many `places`.
async fn keep_changing(client: Client, agent: usize, places: usize, landings: Landings) -> Result<()> {
    let (mut rng, line) = (StdRng::seed_from_u64(agent as u64), 2 * (agent % places) as u32);
    loop {
        sleep(Duration::from_millis(rng.gen_range(0..200))).await;
        let (began, text) = (Instant::now(), format!("{}\n", rng.r#gen::<u64>()));
        let change = async |file: usize| {
            let view = Arc::new(client.read_path(&*format!("shared{file}")).await?);
            anyhow::Ok(Change::To(view, Wish::Splice(line..line + 1, text.clone().into())))
        };
        let files = rand::seq::index::sample(&mut rng, SHARED_FILES, 1 + agent % 2 * 2).into_vec();
        let changes = try_join_all(files.into_iter().map(change)).await?;
        client.land(client.plan(changes).await?, "").await?;
        landings.lock().push((agent, began.elapsed().as_millis() as Time));
    }
}

fn sharing(nodes: usize, places: usize) -> (World, Landings) {
    let (mut world, admins) = cluster(nodes, 3, Placement::Global, |world| {
        found_at(world, Level::SUPPORTED, 0).unwrap();
        (world.step, world.network.distance) = (4, 24);
    });
    let admin = admins[0].clone();
    let token = world.wait(0, async move {
        let create = |file: usize| {
            let (mut draft, path) = (Draft::new(), format!("shared{file}").as_str().into());
            draft.create(Entry { path, mode: Mode::File }, "text\n".repeat(2 * places)).unwrap();
            admin.land(draft, "")
        };
        try_join_all((0..SHARED_FILES).map(create)).await?;
        Ok(admin.token())
    });
    let landings = Landings::default();
    for agent in 0..SHARING_AGENTS {
        let admin = &admins[agent % 3];
        let client = admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author);
        client.observe(&token).unwrap();
        let landings = landings.clone();
        world.spawn(agent % 3, async move { keep_changing(client, agent, places, landings).await.unwrap() });
    }
    slowest_of_each(&mut world, &landings, 2500);
    (world, landings)
}

/// The longest edit of one file, and change of several, that end in the next `time`. Every agent must have one.
fn slowest_of_each(world: &mut World, landings: &Landings, time: Time) -> [Time; 2] {
    world.run_for(time);
    let landed = std::mem::take(&mut *landings.lock());
    assert!((0..SHARING_AGENTS).all(|agent| landed.iter().any(|it| it.0 == agent)), "an agent has stopped");
    [0, 1].map(|kind| landed.iter().filter(|it| it.0 % 2 == kind).map(|it| it.1).max().unwrap())
}

/// Freezes each of these nodes in turn, and gives the longest change to several files.
fn slowest_through_freezes(world: &mut World, landings: &Landings, nodes: &[u16]) -> Time {
    let freeze = |&node: &u16| {
        world.process(NodeId(node)).unwrap().is_paused = true;
        let frozen = slowest_of_each(world, landings, 2800);
        world.mend().unwrap();
        frozen[1].max(slowest_of_each(world, landings, 2500)[1])
    };
    nodes.iter().map(freeze).max().unwrap()
}

/// For a while after the first has woken, drivers ask their files' nodes about late edits.
#[test]
fn changes_to_several_files_wait_under_a_second_while_nodes_freeze_in_turn() {
    let (mut world, landings) = sharing(3, SHARING_AGENTS);
    let slowest = slowest_through_freezes(&mut world, &landings, &[0, 2, 1]);
    assert!(slowest < 1000, "{slowest} ms");
}

#[test]
fn the_rivals_of_a_frozen_drivers_attempts_do_not_wait_out_its_silence() {
    let (mut world, landings) = sharing(6, 4);
    let slowest = slowest_through_freezes(&mut world, &landings, &[1, 3]);
    assert!(slowest < 1500, "{slowest} ms");
}

#[test]
fn a_node_that_is_back_among_many_streams_holds_up_no_change_for_a_second() {
    let (mut world, landings) = sharing(12, SHARING_AGENTS);
    world.kill(NodeId(0)).unwrap();
    let away = slowest_of_each(&mut world, &landings, 4000);
    world.mend().unwrap();
    let back = slowest_of_each(&mut world, &landings, 3000);
    assert!(away[0].max(back[0]) < 450 && away[1].max(back[1]) < 1000, "{away:?} ms, and then {back:?}");
}

/// Each step is a region, whether it goes to the next release, and the regions whose clients have that meanwhile.
#[test]
fn an_upgrade_and_a_step_back_hold_up_no_landing_for_long() {
    let (mut world, landings) = sharing(6, 4);
    let steps =
        [(0, true, 0), (1, true, 1), (1, false, 1), (0, false, 0), (0, true, 0), (1, true, 1), (2, true, 3)];
    for (region, is_next, new_clients) in steps {
        (0..3).for_each(|it| world.upgrade_clients(it, it < new_clients));
        world.upgrade_nodes(region, is_next, 0).unwrap();
        let slowest = slowest_of_each(&mut world, &landings, 4000);
        assert!(slowest.iter().all(|&time| time < 2500), "{slowest:?} ms in step {region}, {is_next}");
        assert!(world.layout().ids().all(|node| world.is_ready(node)));
    }
}
