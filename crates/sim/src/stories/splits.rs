//! Rival changes that are published on both sides of a cut.

use futures::TryStreamExt;
use ogv_client::report::Conflict;
use ogv_client::{Change, Choice, Client, Listing, Plan};
use ogv_core::api::Listed;
use ogv_core::{ConflictKind, Level, NodeId, Placement, RepoPath};
use ogv_disk::Disk;
use ogv_edit::Draft;

use super::{cluster, creating};
use crate::scenario::found_at;

async fn tree(client: &Client) -> anyhow::Result<String> {
    client.latest().await?;
    let mut all = Vec::new();
    for path in ["f", "g", "h"] {
        all.extend(client.cat(path).await?);
    }
    Ok(String::from_utf8(all)?.replace('\n', " "))
}

#[test]
fn of_two_changes_that_meet_at_the_heal_one_is_held_whole() {
    let (mut world, clients) =
        cluster(6, 2, Placement::Regional, |world| found_at(world, Level::SUPPORTED, 0).unwrap());
    ["f", "g", "h"].into_iter().for_each(|path| drop(world.create(0, &clients[0], path)));
    world.converge().unwrap();
    world.cut_off("r1");
    world.run_for(8000);
    for (side, paths) in [["f", "g"], ["g", "h"]].into_iter().enumerate() {
        let client = clients[side].clone();
        let landed = world.wait(side, async move {
            let mut draft = Draft::new();
            for path in paths {
                draft.write(&client.read_path(path).await?, format!("{side}\n"))?;
            }
            Ok(client.land(draft, "").await?)
        });
        assert!(!landed.held);
    }
    world.network.blocked.clear();
    world.run_for(8000);

    let client = clients[0].clone();
    let trees = world.wait(0, async move {
        let before = tree(&client).await?;
        let open: Vec<Conflict> = client.list_conflicts(Listing::default()).try_collect().await?;
        assert_eq!(
            Vec::from_iter(open.iter().map(|it| (it.kind, it.files))),
            [(ConflictKind::HeldChange, 2)]
        );
        let held = client.sides(&open[0].seen).await?;
        let kept = held.contenders.last().expect("it has the held change").edit.to_string();
        client.choose(&held.seen, Choice::Keep(kept), "").await?;
        Ok([before, tree(&client).await?])
    });
    assert!(trees == ["0 0 text ", "0 1 1 "] || trees == ["text 1 1 ", "0 0 1 "], "{trees:?}");
}

/// Nodes stop during the cut, and start after the heal. Without their notes they are as if just upgraded.
#[test]
fn a_change_that_was_split_before_the_nodes_first_cut_is_left_alone() {
    for (is_upgrade, kind) in [(false, ConflictKind::HeldChange), (true, ConflictKind::PathTaken)] {
        let (mut world, clients) =
            cluster(2, 2, Placement::Regional, |world| found_at(world, Level::SUPPORTED, 0).unwrap());
        ["f", "g"].into_iter().for_each(|path| drop(world.create(0, &clients[0], path)));
        world.converge().unwrap();
        world.cut_off("r1");
        world.run_for(8000);
        for (side, path) in ["f", "g"].into_iter().enumerate() {
            let client = clients[side].clone();
            world.wait(side, async move {
                let mut draft = creating("new");
                draft.write(&client.read_path(path).await?, "changed\n")?;
                Ok(client.land(draft, "").await?)
            });
        }
        for node in [NodeId(0), NodeId(1)] {
            world.kill(node).unwrap();
            if is_upgrade {
                world.machine(node).disk.remove("first-cut").unwrap();
            }
        }
        world.mend().unwrap();
        world.run_for(10_000);
        let client = clients[0].clone();
        let open: Vec<Conflict> =
            world.wait(0, async move { Ok(client.list_conflicts(Listing::default()).try_collect().await?) });
        assert_eq!(Vec::from_iter(open.iter().map(|it| it.kind)), [kind]);
    }
}

/// The move has looked before the file is sent, and is published just after the cut.
#[test]
fn a_new_file_that_lands_as_a_global_cut_begins_follows_its_directory() {
    for cut_after in (40..=160).step_by(30) {
        let (mut world, clients) =
            cluster(6, 3, Placement::Global, |world| found_at(world, Level::SUPPORTED, 0).unwrap());
        let seen = world.create(0, &clients[0], "src/a");
        world.converge().unwrap();
        let (mover, adder) = (clients[0].clone(), clients[1].clone());
        let (drafter, moved) =
            (mover.clone(), Change::MoveDirectory { from: "src".into(), to: "lib".into() });
        let parcel = world.wait(0, async move { Ok(drafter.sign(drafter.plan(vec![moved]).await?, "")?) });
        let moving = world.spawn(0, async move { Ok(mover.deliver(&parcel).await?) });
        world.run_for(30);
        let pid = world.clients[0];
        world.processes.get_mut(&pid).unwrap().is_paused = true;
        world.run_for(400);

        let mut plan = Plan::from(creating("src/new"));
        plan.seen = Some(seen);
        let adding = world.spawn(1, async move { Ok(adder.deliver(&adder.sign(plan, "")?).await?) });
        world.run_for(cut_after);
        world.cut_off("r1");
        world.processes.get_mut(&pid).unwrap().is_paused = false;
        world.run_for(15_000);
        world.network.blocked.clear();
        for task in [moving, adding] {
            assert!(!world.finish("landing", task).unwrap().held);
        }

        let client = clients[0].clone();
        let listed: Vec<Listed> = world.wait(0, async move {
            client.latest().await?;
            Ok(client.list(RepoPath::default(), true).try_collect().await?)
        });
        let paths = Vec::from_iter(listed.into_iter().map(|it| it.path));
        assert_eq!(paths, ["lib/a", "lib/new"].map(RepoPath::from), "cut after {cut_after} ms");
    }
}
