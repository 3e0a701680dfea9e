//! A change asks only the nodes of its own files, however many its region has.

use super::*;

/// Calls between nodes for each held change to two firm files, while its author and its rival watch.
fn measure(nodes: usize) -> f64 {
    let (mut world, admins) = cluster(nodes, 3, Placement::Global, |world| {
        found_at(world, Level::SUPPORTED, 0).unwrap();
        (world.step, world.tuning.audit_interval) = (10, Duration::from_secs(24 * 60 * 60));
    });
    let agents = hire(&mut world, &admins);
    let land = |mark| {
        move |number, agent: Client| async move {
            anyhow::ensure!(!agent.land(rewriting(&agent, number, 2, mark).await?, "").await?.held);
            Ok(())
        }
    };
    world.count_each(&agents, land(" firm"));
    let read = |(number, agent): (usize, &Client)| {
        let (agent, watcher) = (agent.clone(), agent.clone());
        world.spawn(number % 3, async move {
            let watching = Watching { author: Some(watcher.signer().author), ..Watching::default() };
            watcher.watch_for(watcher.token(), watching).try_for_each(async |_| Ok(())).await.unwrap()
        });
        world.spawn(number % 3, async move {
            agent.latest().await?;
            rewriting(&agent, (number + 1) % AGENTS, 2, " too late").await
        })
    };
    let reading = Vec::from_iter(agents.iter().enumerate().map(read));
    let stale = reading.into_iter().map(|task| world.finish("a read", task).unwrap());
    let mut stale = Vec::from_iter(stale).into_iter();
    world.count_each(&agents, land(" changed"));
    // Mailboxes call at their own pace.
    let asked = |world: &World| {
        let calls = world.layout().ids().flat_map(|id| world.status(id).unwrap().calls);
        let is_counted =
            |kind: &str| kind.starts_with("peer_") && !["peer_store", "peer_notices"].contains(&kind);
        calls.filter(|(kind, _)| is_counted(kind)).map(|(_, it)| it.calls()).sum::<u64>()
    };
    let before = asked(&world);
    world.count_each(&agents, |_, agent| {
        let draft = stale.next().unwrap();
        async move {
            anyhow::ensure!(agent.land(draft, "").await?.held);
            Ok(())
        }
    });
    (asked(&world) - before) as f64 / AGENTS as f64
}

/// To ask the whole region even once would take 15 more.
#[test]
fn a_held_change_on_48_nodes_keeps_to_its_budget() {
    let calls = measure(48);
    println!("Held change: {calls:.1}");
    assert!(calls <= 15.5, "{calls:.1} calls between nodes");
}
