//! What a node that stops, and its return, cost agents that are busy in every region.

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

#[test]
fn a_node_that_freezes_and_wakes_holds_up_no_landing_for_long() {
    let (mut world, admins) =
        cluster(6, 3, Placement::Global, |world| (world.step, world.network.distance) = (2, 24));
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
    let slowest = |world: &mut World, time: Time| {
        world.run_for(time);
        let landed = std::mem::take(&mut *landings.lock());
        assert!((0..AGENTS).all(|agent| landed.iter().any(|it| it.0 == agent)), "an agent has stopped");
        landed.into_iter().map(|(_, time)| time).max().unwrap()
    };
    let usual = slowest(&mut world, 1000);
    world.process(NodeId(3)).unwrap().is_paused = true;
    let frozen = slowest(&mut world, 3000);
    world.mend().unwrap();
    let woken = slowest(&mut world, 1500);
    assert!(frozen.max(woken) < usual + 250, "{usual} ms, then {frozen} and {woken}");
}
