//! Files that cross the move of their directory.

use futures::TryStreamExt;
use ogv_client::{Change, Plan};
use ogv_core::api::Listed;
use ogv_core::{Level, Placement, RepoPath};

use super::{cluster, creating};
use crate::scenario::found_at;

/// Either may come first, and a region is cut off at any moment between them.
#[test]
fn a_new_file_that_crosses_a_move_as_a_cut_begins_follows_it_or_waits() {
    let mut waited = 0;
    for placement in [Placement::Global, Placement::Regional] {
        for cut_after in (10..=160).step_by(30) {
            let (mut world, clients) =
                cluster(6, 3, placement, |world| found_at(world, Level::SUPPORTED, 0).unwrap());
            world.create(0, &clients[0], "src/a");
            world.converge().unwrap();
            let (mover, adder) = (clients[0].clone(), clients[1].clone());
            let moved = Change::MoveDirectory { from: "src".into(), to: "lib".into() };
            let moving =
                world.spawn(0, async move { Ok(mover.land(mover.plan(vec![moved]).await?, "").await?) });
            let adding = world.spawn(1, async move {
                Ok(adder.deliver(&adder.sign(Plan::from(creating("src/new")), "")?).await?)
            });
            world.run_for(cut_after);
            world.cut_off("r1");
            world.run_for(15_000);
            world.network.blocked.clear();
            assert!(!world.finish("moving", moving).unwrap().held);
            world.finish("adding", adding).unwrap();
            world.converge().unwrap();

            let client = clients[0].clone();
            let (listed, has_waited): (Vec<Listed>, _) = world.wait(0, async move {
                client.latest().await?;
                assert!(client.list("src".into(), true).try_next().await?.is_none());
                let open = client.open_conflicts(Default::default()).try_next().await?;
                if let Some(open) = &open {
                    client.decide(open.files[0].file, open.id, &ogv_edit::Decision::All, "").await?;
                }
                Ok((client.list(RepoPath::default(), true).try_collect().await?, open.is_some()))
            });
            let paths = Vec::from_iter(listed.into_iter().map(|it| it.path));
            assert_eq!(paths, ["lib/a", "lib/new"].map(RepoPath::from), "cut after {cut_after} ms");
            waited += usize::from(has_waited);
        }
    }
    assert!(waited > 0, "no file missed the move");
}
