//! A retired group's seats are let go.

use ogv_core::{Code, Cut, Error};

use super::losses::fresh;
use super::*;
use crate::dissolve::{let_seats_go, name_heirs};

impl World {
    fn try_change(&mut self, admin: &Client, edit: impl FnOnce(&mut Layout)) -> Result<(), Error> {
        let mut layout = self.layout().clone();
        edit(&mut layout);
        layout.version += 1;
        let (signed, admin) = (layout.sign(&self.admin), admin.with_timeout(Duration::from_secs(10)));
        let sent = signed.clone();
        self.wait(0, async move { Ok(admin.set_layout(sent).await) })?;
        self.layouts.push(signed);
        Ok(())
    }

    fn retire(&mut self, admin: &Client, group: usize) {
        self.try_change(admin, |layout| layout.groups[group].retired = true).unwrap();
        self.run_for(2000);
    }

    fn dissolve(&mut self, admin: &Client, group: usize) {
        self.try_change(admin, |layout| name_heirs(layout, group).unwrap()).unwrap();
        let dissolved = self.wait(0, let_seats_go(fresh(admin), group));
        self.layouts.push(dissolved);
        self.run_for(2000);
    }

    fn remove_seats(&mut self, admin: &Client, group: usize) {
        let seats = self.layout().groups[group].seats.clone();
        self.try_change(admin, |layout| layout.spread_shards_with(&seats, &Default::default())).unwrap();
        self.run_for(5000);
        self.try_change(admin, |layout| seats.iter().for_each(|&seat| layout.remove(seat))).unwrap();
        seats.iter().for_each(|&seat| self.kill(seat).unwrap());
    }

    fn assert_refused(&mut self, admin: &Client, packs: &Cut, words: &str) {
        let refusal = self.try_change(admin, |layout| layout.dissolve(1, packs)).unwrap_err();
        assert!(refusal.retryable() && refusal.message.contains(words), "{refusal}");
        // Its last try may still be on its way.
        self.run_for(5000);
        assert_eq!(self.status(NodeId(0)).unwrap().layout_version, self.layout().version);
    }

    fn cut(&self) -> Cut {
        self.status(NodeId(0)).unwrap().cut
    }

    fn land_whole(&mut self, admin: &Client, [one, other]: [&str; 2]) {
        let (client, mut draft) = (fresh(admin), creating(one));
        draft.create(Entry { path: other.into(), mode: Mode::File }, "text\n").unwrap();
        self.wait(0, async move { Ok(client.land(draft, "").await.map(drop)?) });
    }
}

#[test]
fn seats_are_let_go_only_once_the_group_is_closed_and_every_heir_has_it_all() {
    let (mut world, clients) = cluster(6, 3, Placement::Global, |_| {});
    let admin = clients[0].on_node(NodeId(0));
    world.create(0, &clients[0].on_node(NodeId(3)), "kept");
    world.cut_power(NodeId(5)).unwrap();
    world.retire(&admin, 1);
    world.try_change(&admin, |layout| name_heirs(layout, 1).unwrap()).unwrap();
    world.assert_refused(&admin, &world.cut(), "not known to be closed");

    // An heir is down, and then has no room.
    world.cut_power(NodeId(2)).unwrap();
    world.machine(NodeId(2)).disk = MemoryDisk::new(1);
    world.start(NodeId(5)).unwrap();
    world.run_for(5000);
    world.assert_refused(&admin, &world.cut(), "n2 is to keep group 1");
    world.start(NodeId(2)).unwrap();
    world.machine(NodeId(2)).disk.set_faults(ogv_disk::DiskFaults { full: true, ..Default::default() });
    world.assert_refused(&admin, &world.cut(), "n2 ");

    world.mend().unwrap();
    world.converge().unwrap();
    world.assert_refused(&admin, &Cut::default(), "has saved more");
    let packs = world.cut();
    world.wipe(&[NodeId(2)]).unwrap();
    world.converge().unwrap();
    let refusal = world.try_change(&admin, |layout| layout.dissolve(1, &packs)).unwrap_err();
    assert!(refusal.message.contains("mount point"), "{refusal}");
    world.process(NodeId(2)).unwrap().inspect(|node| node.note_new_disk());
    world.try_change(&admin, |layout| layout.dissolve(1, &packs)).unwrap();
}

#[test]
fn a_closed_group_is_dissolved_without_its_seats_and_one_heir_gives_it_back_to_the_others() {
    let (mut world, clients) = cluster(9, 3, Placement::Global, |_| {});
    let before = world.create(0, &clients[0].on_node(NodeId(6)), "kept");
    world.retire(&clients[0], 2);
    [7, 8].into_iter().for_each(|seat| world.cut_power(NodeId(seat)).unwrap());
    world.dissolve(&clients[0], 2);
    world.wipe(&[6, 7, 8].map(NodeId)).unwrap();
    world.converge().unwrap();

    let heirs = Vec::from_iter(world.layout().groups[2].holders());
    for heir in heirs {
        world.wipe(&[heir]).unwrap();
        world.converge().unwrap();
    }
    world.land_whole(&clients[0], ["one", "other"]);
    assert_eq!(world.present(&clients, &["kept", "one"]), ["kept", "one"]);
    let reader = fresh(&clients[0]).at(before);
    assert_eq!(world.wait(0, async move { Ok(reader.cat("kept").await?) }), "text\n");
}

#[test]
fn a_cluster_shrinks_to_its_last_group_which_then_needs_no_other_for_a_vote() {
    for (nodes, regions, placement) in [(9, 3, Placement::Global), (18, 2, Placement::Regional)] {
        let (mut world, clients) = cluster(nodes, regions, placement, |_| {});
        let paths = ["a", "b", "c"];
        for (group, path) in paths.into_iter().enumerate() {
            world.create(0, &clients[0].on_node(world.layout().groups[group].seats[0]), path);
        }
        // The second's seats are the first's heirs.
        for group in [0, 1] {
            world.retire(&clients[0], group);
            world.dissolve(&clients[0], group);
            world.remove_seats(&clients[0], group);
        }
        assert!(!world.layout().groups[0].relieved.is_empty());
        let last = world.layout().groups[2].seats.clone();
        world.wipe(&last[..1]).unwrap();
        world.converge().unwrap();
        world.cut_power(last[1]).unwrap();
        world
            .try_change(&clients[0], |layout| layout.nodes[usize::from(last[0].0)].name = "new".into())
            .unwrap();
        world.land_whole(&clients[0], ["one", "other"]);
        assert_eq!(world.present(&clients, &paths), paths);
    }
}

#[test]
fn the_loss_of_every_heir_is_told_and_can_be_accepted() {
    let (mut world, clients) = cluster(9, 3, Placement::Global, |_| {});
    world.create(0, &clients[0].on_node(NodeId(0)), "kept");
    world.run_for(2000);
    let lost = world.create(0, &clients[0].on_node(NodeId(6)), "lost");
    world.retire(&clients[0], 2);
    world.try_change(&clients[0], |layout| layout.groups[2].copies = [0, 4, 5].map(NodeId).into()).unwrap();
    world.dissolve(&clients[0], 2);
    world.restart_on(&[0, 4, 5], |_, node| MemoryDisk::new(node.0.into()));
    world.await_alarm("no holder");
    world.accept_loss(&clients[0]);
    assert_eq!(world.present(&clients, &["kept", "lost"]), ["kept"]);
    assert_eq!(world.refusal_of(&clients[0], &lost), Code::ForeignToken);
}

#[test]
fn no_answer_waits_for_heirs_that_are_still_copying() {
    for (nodes, regions) in [(7, 1), (7, 3)] {
        let slowly = |world: &mut World| (world.tuning.store.fetch_bytes, world.step) = (1, 20);
        let (mut world, clients) = cluster(nodes, regions, Placement::Global, slowly);
        (0..200).for_each(|file| _ = world.create(0, &clients[0].on_node(NodeId(3)), &file.to_string()));
        world.retire(&clients[0], 1);
        let slow_disk =
            ogv_disk::DiskFaults { slowest_sync: Duration::from_millis(100), ..Default::default() };
        (0..3).for_each(|heir| world.machine(NodeId(heir)).disk.set_faults(slow_disk));
        world.try_change(&clients[0], |layout| name_heirs(layout, 1).unwrap()).unwrap();
        world.run_for(1500);
        for node in [0, 6].map(NodeId) {
            let (client, began) = (clients[0].on_node(node), world.now);
            world.wait(0, async move { Ok(client.everything().await?) });
            assert!(world.now - began < 500, "{} ms at {node:?}", world.now - began);
        }
        world.land_whole(&clients[0], ["one", "other"]);
        assert!(!world.is_ready(NodeId(0)), "it has copied everything already");
    }
}
