//! What a fault and its end cost agents that are busy in every region.

use std::sync::Arc;

use ogv_client::{Change, Wish};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::*;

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
