//! A fault at each moment of a change's landing, and changes during a partition.

use futures::TryStreamExt;
use ogv_core::{Basis, Code, ConflictKind, OpId, Step};

use super::late::{start, writing};
use super::*;

/// What can befall one node.
#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerCut,
    Freeze,
    Partition,
}

impl World {
    fn strike(&mut self, fault: Fault, node: NodeId) {
        match fault {
            Fault::PowerCut => self.cut_power(node).unwrap(),
            Fault::Freeze => self.process(node).unwrap().is_paused = true,
            Fault::Partition => self.cut_off(&self.layout().node(node).region.clone()),
        }
    }

    fn conflicts(&mut self, region: usize, client: &Client) -> Vec<ConflictKind> {
        let client = client.clone();
        self.wait(region, async move {
            client.latest().await?;
            Ok(client.list_conflicts(Default::default()).map_ok(|it| it.kind).try_collect().await?)
        })
    }

    /// The different steps of each attempt at a change.
    fn attempts(&mut self, region: usize, client: &Client, change: OpId) -> Vec<Vec<Step>> {
        let client = client.clone();
        self.wait(region, async move {
            client.latest().await?;
            let mut all = Vec::new();
            for attempt in client.set(change).await?.unwrap().attempts {
                let mut steps =
                    Vec::from_iter(client.set(attempt).await?.unwrap().steps.into_iter().map(|it| it.0));
                steps.dedup();
                all.push(steps);
            }
            Ok(all)
        })
    }
}

/// Node 0 drives, and the others are its witnesses. The change is then sent again to a node that is sound.
#[test]
fn a_change_lands_and_stays_whenever_its_driver_or_a_witness_fails() {
    let mut endings = std::collections::BTreeSet::new();
    for fault in [Fault::PowerCut, Fault::Freeze, Fault::Partition] {
        for (struck, delay) in (0..3).flat_map(|node| (20..260).step_by(40).map(move |delay| (node, delay))) {
            let (mut world, clients) = start(3, 3, Placement::Global);
            // The nodes' grant is saved when it is first needed.
            let first = world.sign(0, &clients[0], &["a", "b"], "first");
            assert!(!world.deliver(0, &clients[0], &first));
            let (change, sound) = (world.sign(0, &clients[0], &["f", "g"], "new"), (struck + 1) % 3);
            let (client, parcel) = (clients[0].without_retries(), change.clone());
            world.spawn(0, async move { client.deliver(&parcel).await });
            world.run_for(delay);
            world.strike(fault, NodeId(struck as u16));
            let story = format!("{fault:?} of node {struck} after {delay} ms");
            assert!(!world.deliver(sound, &clients[sound], &change), "{story}");
            let next = world.sign(sound, &clients[sound], &["f", "a"], "next");
            assert!(!world.deliver(sound, &clients[sound], &next), "{story}");
            world.come_back();
            world.run_for(3000);
            assert_eq!(
                ["f", "g"].map(|path| world.text(0, &clients[0], path)),
                ["next\n", "new\n"],
                "{story}"
            );
            assert_eq!(world.conflicts(0, &clients[0]), [], "{story}");
            endings.extend(world.attempts(0, &clients[0], change.op()));
        }
    }
    assert_eq!(Vec::from_iter(endings), [[Step::Publish], [Step::Void]]);
}

#[test]
fn a_dead_drivers_change_is_held_unless_it_has_a_condition_and_lands_if_it_is_sent_again() {
    for (has_condition, conflicts) in [(false, vec![ConflictKind::HeldChange]), (true, vec![])] {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let first = world.sign(0, &clients[0], &["a", "b"], "first");
        assert!(!world.deliver(0, &clients[0], &first));
        let client = clients[0].clone();
        let change = world.wait(0, async move {
            let mut draft = writing(&client, &["f", "g"], "new").await?;
            draft.claiming.read =
                has_condition.then(|| Basis { cut: client.token().packs, paths: vec!["a".into()] });
            Ok(client.sign(draft, "")?)
        });
        let (client, parcel) = (clients[0].without_retries(), change.clone());
        world.spawn(0, async move { client.deliver(&parcel).await });
        world.run_for(60);
        world.strike(Fault::PowerCut, NodeId(0));
        world.run_for(4000);
        assert_eq!(
            (world.conflicts(1, &clients[1]), &*world.text(1, &clients[1], "f")),
            (conflicts, "text\n")
        );
        assert!(!world.deliver(1, &clients[1], &change));
        assert_eq!((world.conflicts(1, &clients[1]), &*world.text(1, &clients[1], "f")), (vec![], "new\n"));
        assert_eq!(world.attempts(1, &clients[1], change.op()).len(), 2);
    }
}

#[test]
fn in_a_regional_partition_changes_land_only_at_home_and_edits_of_one_file_everywhere() {
    let (mut world, clients) = start(6, 2, Placement::Regional);
    let passed_on = world.sign(1, &clients[1], &["h", "i"], "text");
    assert!(!world.deliver(1, &clients[1], &passed_on));
    world.cut_off("r1");
    world.run_for(8000);
    let mut land = |side: usize, paths: &'static [&str]| {
        let client = clients[side].clone();
        world.wait(side, async move {
            let landed = client.land(writing(&client, paths, &side.to_string()).await?, "").await;
            Ok(landed.map(|it| it.held).map_err(|error| error.code))
        })
    };
    assert_eq!(
        [land(0, &["f", "g"]), land(1, &["g", "h"]), land(1, &["i"])],
        [Ok(false), Err(Code::NoMajority), Ok(false)]
    );
    world.network.blocked.clear();
    world.run_for(8000);
    assert_eq!(["f", "g", "h", "i"].map(|path| world.text(1, &clients[1], path)).concat(), "0\n0\ntext\n1\n");
    assert_eq!(world.conflicts(1, &clients[1]), []);
}
