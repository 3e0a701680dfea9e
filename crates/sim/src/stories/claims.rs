//! A fault at each moment of a change's landing, and changes during a partition.

use std::sync::Arc;

use futures::TryStreamExt;
use ogv_client::{Plan, Wish};
use ogv_core::api::Target;
use ogv_core::{Basis, Code, ConflictKind, OpId, Step, Wanted, WantedConflicts};
use rand::prelude::*;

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

/// Nodes 0 and 2 drive them, while up to two of the six ways between the seats stand still.
#[test]
fn of_two_rivals_one_is_held_whichever_messages_are_late() {
    for (blocked, delay) in (0..64u8).flat_map(|links| [0, 50].map(|delay| (links, delay))) {
        if blocked.count_ones() > 2 {
            continue;
        }
        let (mut world, clients) = start(3, 3, Placement::Global);
        let first = world.sign(0, &clients[0], &["a", "b"], "first");
        assert!(!world.deliver(0, &clients[0], &first));
        let rivals =
            [(0, "zero"), (2, "two")].map(|(at, text)| (at, world.sign(at, &clients[at], &["f", "g"], text)));
        let links = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].into_iter().enumerate();
        for (_, (from, to)) in links.filter(|(bit, _)| blocked >> bit & 1 == 1) {
            world.block(NodeId(from), NodeId(to));
        }
        let landings = rivals.clone().map(|(at, change)| {
            let client = clients[at].clone();
            let landing = world.spawn(at, async move { Ok(client.deliver(&change).await?.held) });
            world.run_for(delay);
            landing
        });
        world.run_for(400);
        world.network.blocked.clear();
        let are_held = landings.map(|landing| world.finish("a rival", landing).unwrap());
        assert_ne!(are_held[0], are_held[1], "links {blocked:06b}, {delay} ms apart");
        let steps = rivals.map(|(at, change)| world.attempts(at, &clients[at], change.op()).concat());
        assert_eq!(
            steps.map(|it| !it.contains(&Step::Publish)),
            are_held,
            "links {blocked:06b}, {delay} ms apart"
        );
        assert_eq!(world.text(1, &clients[1], "g"), if are_held[0] { "two\n" } else { "zero\n" });
    }
}

/// Something that happens while two rivals land.
#[derive(Clone, Copy, Debug)]
enum Turn {
    /// The next rival is sent to this node.
    Drive(u16),
    Wait(Time),
    Block(u16, u16),
    Open(u16, u16),
    FillDisk(u16),
}

/// Nodes 0 to 2 are one group and 3 to 5 the other, each in the order of the regions.
fn check_one_rival_is_held(turns: &[Turn]) {
    let (mut world, clients) = start(6, 3, Placement::Global);
    let first = world.sign(0, &clients[0], &["a", "b"], "first");
    assert!(!world.deliver(0, &clients[0], &first));
    let changes = ["one", "two"].map(|text| world.sign(0, &clients[0], &["f", "g"], text));
    let mut landings = Vec::new();
    for &turn in turns {
        let site = |node: u16| world.machines[usize::from(node)].site;
        match turn {
            Turn::Drive(node) => {
                let (region, change) = (usize::from(node % 3), changes[landings.len()].clone());
                let client = clients[region].on_node(NodeId(node));
                landings.push(world.spawn(region, async move { Ok(client.deliver(&change).await?.held) }));
            }
            Turn::Wait(time) => world.run_for(time),
            Turn::Block(from, to) => world.block(NodeId(from), NodeId(to)),
            Turn::Open(from, to) => _ = world.network.blocked.remove(&(site(from), site(to))),
            Turn::FillDisk(node) => world.machines[usize::from(node)]
                .disk
                .set_faults(ogv_disk::DiskFaults { full: true, ..Default::default() }),
        }
    }
    world.network.blocked.clear();
    world.machines.iter().for_each(|machine| machine.disk.set_faults(Default::default()));
    let are_held = Vec::from_iter(landings.into_iter().map(|it| world.finish("a rival", it).unwrap()));
    let steps = changes.map(|change| world.attempts(0, &clients[0], change.op()).concat());
    assert_ne!(are_held[0], are_held[1], "{turns:?}");
    assert_eq!(are_held, steps.map(|it| !it.contains(&Step::Publish)), "{turns:?}");
}

/// The seats of the two groups, in every order of the groups and of the regions.
fn seatings() -> impl Iterator<Item = [[u16; 3]; 2]> {
    let regions = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    regions
        .into_iter()
        .flat_map(|regions| [[0, 3], [3, 0]].map(|firsts| firsts.map(|first| regions.map(|it| first + it))))
}

#[test]
fn rivals_of_two_groups_meet_in_the_only_region_that_has_both() {
    use Turn::*;
    for [one, two] in seatings() {
        let deaf =
            [Block(one[0], one[2]), Block(one[1], one[2]), Block(two[2], two[0]), Block(two[1], two[0])];
        check_one_rival_is_held(&[&deaf[..], &[Drive(one[0]), Drive(two[2]), Wait(400)]].concat());
    }
}

#[test]
fn a_whole_look_finds_a_rival_whose_vote_is_still_on_its_way() {
    use Turn::*;
    for [one, two] in seatings() {
        let first = [FillDisk(one[2]), Block(one[1], one[0]), Block(one[1], one[2]), Drive(one[0]), Wait(60)];
        let second = [Block(two[2], two[0]), Block(two[1], two[0]), Drive(two[2]), Wait(350)];
        check_one_rival_is_held(&[&first[..], &second, &[Open(one[1], one[0]), Wait(200)]].concat());
    }
}

#[test]
fn of_two_rivals_in_different_groups_one_is_held_whichever_ways_stand_still() {
    let mut random = StdRng::seed_from_u64(1);
    for [one, two] in seatings() {
        let mut turns = vec![Turn::Drive(one[0]), Turn::Drive(two[random.gen_range(0..3)])];
        for _ in 0..random.gen_range(1..8) {
            turns.extend([
                Turn::Wait(random.gen_range(0..30)),
                Turn::Block(random.gen_range(0..6), random.gen_range(0..6)),
            ]);
        }
        turns.shuffle(&mut random);
        turns.push(Turn::Wait(400));
        check_one_rival_is_held(&turns);
    }
}

#[test]
fn a_change_takes_two_round_trips() {
    for (nodes, distance) in [(3, 30), (6, 80), (9, 80)] {
        let (mut world, clients) = start(nodes, 3, Placement::Global);
        world.network.distance = distance;
        let mut time_for = |paths, text| {
            let (parcel, began) = (world.sign(0, &clients[0], paths, text), world.now);
            assert!(!world.deliver(0, &clients[0], &parcel));
            world.now - began
        };
        let [_, edit, change] =
            [time_for(&["f", "g"], "first"), time_for(&["f"], "edit"), time_for(&["f", "g"], "change")];
        assert!(2 * change < 5 * edit, "{edit} ms for an edit, and {change} for a change, on {nodes} nodes");
    }
}

#[test]
fn a_stale_change_that_moves_a_file_is_held_after_one_attempt() {
    let (mut world, clients) = start(3, 3, Placement::Global);
    let client = clients[0].clone();
    let stale = world.wait(0, async move {
        let mut draft = writing(&client, &["f"], "late").await?;
        draft.rename(&client.read_path("g").await?, "h".into())?;
        Ok(client.sign(draft, "")?)
    });
    let first = world.sign(0, &clients[0], &["f", "a"], "first");
    assert!(!world.deliver(0, &clients[0], &first) && world.deliver(0, &clients[0], &stale));
    assert_eq!(world.attempts(0, &clients[0], stale.op()), [[Step::Void]]);
}

#[test]
fn rivals_that_meet_take_one_attempt_each() {
    for nodes in [3, 6] {
        let (mut world, clients) = start(nodes, 3, Placement::Global);
        let first = world.sign(0, &clients[0], &["a", "b"], "first");
        assert!(!world.deliver(0, &clients[0], &first));
        let rivals = [(0, "zero"), (1, "one"), (2, "two")]
            .map(|(at, text)| (at, world.sign(at, &clients[at], &["f", "g"], text)));
        let began = world.now;
        let landings = rivals.clone().map(|(at, change)| {
            let client = clients[at].clone();
            world.spawn(at, async move { Ok(client.deliver(&change).await?.held) })
        });
        let are_held = landings.map(|it| {
            world
                .finish("a rival", it)
                .inspect(|_| println!("{nodes} nodes: {} ms", world.now - began))
                .unwrap()
        });
        assert_eq!(are_held, [false, true, true]);
        let attempts = rivals.map(|(at, change)| world.attempts(at, &clients[at], change.op()));
        assert_eq!(attempts, [[[Step::Publish]], [[Step::Void]], [[Step::Void]]]);
    }
}

/// Two of the three seats are in the driver's region.
#[test]
fn a_dead_drivers_change_blocks_no_rival_in_a_cluster_of_two_regions() {
    let mut held = 0;
    for delay in (5..100).step_by(10) {
        let (mut world, clients) = start(3, 2, Placement::Global);
        let first = world.sign(0, &clients[0], &["a", "b"], "first");
        assert!(!world.deliver(0, &clients[0], &first));
        let (client, parcel) = (clients[0].without_retries(), world.sign(0, &clients[0], &["f", "g"], "new"));
        world.spawn(0, async move { client.deliver(&parcel).await });
        world.run_for(delay);
        world.strike(Fault::PowerCut, NodeId(0));
        world.run_for(4000);
        let rival = world.sign(1, &clients[1], &["f", "g"], "rival");
        assert!(!world.deliver(1, &clients[1], &rival), "{delay} ms");
        held += world.conflicts(1, &clients[1]).len();
    }
    assert!(held > 0);
}

/// All have read `f` before it was firm, so each keeps its name. The first lands, and the others are held.
#[test]
fn a_file_that_many_changes_meet_in_is_read_at_each_past_cut_without_a_replay() {
    const CHANGES: usize = 100;
    let (mut world, clients) = start(1, 1, Placement::Global);
    let changes = Vec::from_iter((0..CHANGES).map(|number| {
        let client = clients[0].clone();
        world.wait(0, async move {
            Ok(client.sign(writing(&client, &["f", "g"], &number.to_string()).await?, "")?)
        })
    }));
    let read = |world: &mut World, token: &Token| {
        let then = clients[0].at(token.clone());
        let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
        world.wait(0, async move { Ok(then.read(Target::Path("f".into()), wanted).await?.conflicts) })
    };
    let mut seen = Vec::new();
    for change in &changes {
        world.deliver(0, &clients[0], change);
        seen.push((clients[0].token(), read(&mut world, &clients[0].token())));
    }
    let before = world.metric(0, "view_reduced_patches_total");
    for (number, (token, conflicts)) in seen.iter().enumerate().skip(CHANGES / 2) {
        assert_eq!((&read(&mut world, token), conflicts.len()), (conflicts, number));
    }
    assert_eq!(world.metric(0, "view_reduced_patches_total"), before);
}

/// As an import from Git, or a program that signs operations itself, makes it.
#[test]
fn a_delete_with_no_claim_needs_the_home_too() {
    let (mut world, clients) = start(6, 2, Placement::Regional);
    let delete = |world: &mut World, path: &'static str| {
        let client = clients[1].clone();
        world.wait(1, async move {
            let mut draft = Draft::new();
            draft.delete(&client.read_path(path).await?)?;
            let about = About { level: ogv_core::Level::FORMAT_1, ..client.about("") };
            Ok(client.send(&draft.seal(client.signer(), &about)?).await.err().map(|it| it.code))
        })
    };
    assert_eq!(delete(&mut world, "g"), None);
    world.cut_off("r1");
    world.run_for(8000);
    let change = world.sign(0, &clients[0], &["f", "h"], "new");
    assert!(!world.deliver(0, &clients[0], &change));
    assert_eq!(delete(&mut world, "f"), Some(Code::NoMajority));
    world.come_back();
    assert_eq!((world.conflicts(1, &clients[1]), &*world.text(1, &clients[1], "f")), (vec![], "new\n"));
}

/// The partition begins at the region's copy, so the home's answer is quicker than its pack.
#[test]
fn a_client_works_on_if_its_region_is_cut_off_just_as_its_change_has_landed() {
    let (mut world, clients) = start(6, 2, Placement::Regional);
    let change = world.sign(1, &clients[1], &["f", "h"], "new");
    let home = world.layout().groups[0].clone();
    let client = clients[1]
        .on_node(world.layout().in_region("r1").filter(|it| !home.copies.contains(it)).last().unwrap());
    home.seats.iter().for_each(|&seat| world.separate(seat, home.copies[0]));
    world.wait(1, async move { Ok(client.send(&change.sealed).await?) });
    world.cut_off("r1");
    assert_eq!(world.text(1, &clients[1], "f"), "new\n");
    world.create(1, &clients[1], "next");
}

/// The driver is cut off after its look, and is back before the witnesses have given it up.
#[test]
fn a_change_that_was_tried_before_a_short_cut_is_tried_again() {
    let mut staged = 0;
    for edited in [&["f"], &["a"]] {
        for delay in (130..250).step_by(20) {
            let (mut world, clients) = start(3, 3, Placement::Global);
            let first = world.sign(0, &clients[0], &["a", "b"], "first");
            assert!(!world.deliver(0, &clients[0], &first));
            let (edit, client) = (world.sign(1, &clients[1], edited, "edit"), clients[0].clone());
            let change = world.wait(0, async move {
                let mut draft = writing(&client, &["f", "g"], "new").await?;
                let read = Basis { cut: client.token().packs, paths: vec!["a".into()] };
                draft.claiming.read = (edited == &["a"]).then_some(read);
                Ok(client.sign(draft, "")?)
            });
            let client = clients[0].without_retries();
            world.spawn(0, async move { client.deliver(&change).await });
            world.run_for(delay);
            world.strike(Fault::Partition, NodeId(0));
            let heal = world.now + 1100;
            world.deliver(1, &clients[1], &edit);
            world.run_for(700);
            if world.text(1, &clients[1], "g") == "text\n" {
                staged += 1;
                world.run_for(heal.saturating_sub(world.now));
                world.network.blocked.clear();
                world.run_for(8000);
                assert_eq!(world.text(1, &clients[1], "g"), "text\n", "{edited:?} {delay} ms");
                assert!(!world.conflicts(1, &clients[1]).contains(&ConflictKind::PendingChange));
            }
        }
    }
    assert!(staged > 0);
}

/// The driver freezes. A witness crashes with a `Void` that it has just sealed, and the driver wakes.
#[test]
fn a_void_that_is_saved_late_takes_out_no_change_that_has_landed() {
    // It must not have asked a witness yet. With a fourth region its look takes a round trip of its own.
    for (regions, delay) in [(3, 50), (3, 60), (3, 70), (4, 50), (4, 90), (4, 110)] {
        let (mut world, clients) = start(regions, regions, Placement::Global);
        let first = world.sign(0, &clients[0], &["a", "b"], "first");
        assert!(!world.deliver(0, &clients[0], &first));
        let change = world.sign(0, &clients[0], &["f", "g"], "new");
        let (client, parcel) = (clients[0].without_retries(), change.clone());
        world.spawn(0, async move { client.deliver(&parcel).await });
        world.run_for(delay);
        world.strike(Fault::Freeze, NodeId(0));
        let voider =
            |world: &World| [1, 2].into_iter().find(|&it| world.metric(it, "voided_claims_total") > 0.0);
        assert!(world.run_until(8000, |world| voider(world).is_some()));
        let (voider, sound) = voider(&world).map(|it| (NodeId(it), usize::from(3 - it))).unwrap();
        world.strike(Fault::Partition, voider);
        world.run_for(60);
        world.strike(Fault::PowerCut, voider);
        world.process(NodeId(0)).unwrap().is_paused = false;
        // The old attempt can end only once that witness is back.
        world.run_for(25_000);
        assert!(!world.deliver(sound, &clients[sound], &change));
        let next = world.sign(sound, &clients[sound], &["f", "a"], "next");
        assert!(!world.deliver(sound, &clients[sound], &next));
        world.come_back();
        assert_eq!(
            ["f", "g", "a"].map(|path| world.text(0, &clients[0], path)),
            ["next\n", "new\n", "next\n"]
        );
        assert_eq!(world.conflicts(0, &clients[0]), []);
        assert!(world.attempts(0, &clients[0], change.op()).contains(&vec![Step::Void]));
    }
}

/// An edit races with a change, which is so made again. Its client gives up at some moment, and sends the first form again.
#[test]
fn a_change_that_is_called_held_does_not_land_in_its_later_form() {
    let mut answers = std::collections::BTreeSet::new();
    for delay in (100..520).step_by(30) {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let first = world.sign(0, &clients[0], &["a", "b"], "first");
        assert!(!world.deliver(0, &clients[0], &first));
        let (client, edit) = (clients[0].clone(), world.sign(1, &clients[1], &["f"], "edit"));
        let mut plan = Plan::from(world.wait(0, async move { writing(&client, &["f", "g"], "new").await }));
        plan.remake =
            Some(Arc::new(|_| Box::pin(async { Ok(Some(vec![Wish::Splice(0..0, "new\n".into())])) })));
        let [client, other] = [0, 1].map(|it| clients[it].clone());
        world.spawn(1, async move { other.deliver(&edit).await });
        let landing = world.spawn(0, async move { client.land(plan, "").await });
        world.run_for(delay);
        landing.abort();
        world.strike(Fault::Freeze, NodeId(0));
        world.run_for(10);
        let Some(change) = clients[0].unconfirmed().unwrap().pop() else { continue };
        let client = clients[1].clone();
        let sending = world.spawn(1, async move { Ok(client.deliver(&change.parcel).await?.held) });
        world.run_for(900);
        world.process(NodeId(0)).unwrap().is_paused = false;
        let is_held = world.finish("the repeat", sending).unwrap();
        world.run_for(5000);
        assert_eq!(is_held, world.text(1, &clients[1], "g") == "text\n", "{delay} ms");
        answers.insert(is_held);
    }
    assert_eq!(answers.len(), 2);
}
