//! Faults beyond what is promised: the cluster must say what is missing, and go on once an admin accepts that.

use ogv_core::api::Health;
use ogv_core::{Code, Position, StreamId};
use ogv_disk::DiskFaults;

use super::*;

impl World {
    fn alarms(&self) -> Vec<String> {
        self.layout()
            .members()
            .filter_map(|node| self.status(node))
            .flat_map(|status| status.alarms)
            .collect()
    }

    fn await_alarm(&mut self, words: &str) {
        let is_up = self.run_until(20_000, |world| world.alarms().iter().any(|alarm| alarm.contains(words)));
        assert!(is_up, "{words:?} is not in {:?}", self.alarms());
    }

    fn snapshot(&mut self, nodes: &[u16]) {
        for node in nodes.iter().map(|&node| NodeId(node)) {
            self.machine(node).backup = self.machine(node).disk.after_power_loss();
        }
    }

    fn restart_on(&mut self, nodes: &[u16], disk: impl Fn(&mut Self, NodeId) -> MemoryDisk) {
        let nodes = Vec::from_iter(nodes.iter().map(|&node| NodeId(node)));
        nodes.iter().for_each(|&node| self.cut_power(node).unwrap());
        for node in nodes {
            self.machine(node).disk = disk(self, node);
            self.start(node).unwrap();
        }
    }

    /// As `ogv cluster accept-loss` does. Then every node must be ready, with no alarm about a loss.
    fn accept_loss(&mut self, admin: &Client) {
        self.run_for(5000);
        let mut layout = self.layout().clone();
        layout.version += 1;
        let metrics = self.layout().members().flat_map(|node| self.status(node).unwrap().metrics);
        for (name, number) in metrics {
            let Some(stream) = name.strip_prefix("lost_from_") else { continue };
            let first = Position {
                stream: StreamId(u64::from_str_radix(stream, 16).unwrap()),
                number: number as u64,
            };
            if !layout.losses().any(|other| other == first) {
                layout.accept_loss(first);
            }
        }
        let (signed, admin) = (layout.sign(&self.admin), fresh(admin));
        self.layouts.push(signed.clone());
        self.machines.iter_mut().for_each(|machine| machine.had_disk_trouble = true);
        self.wait(0, async move { Ok(admin.set_layout(signed).await?) });
        self.run_for(5000);
        for node in Vec::from_iter(self.layout().members()) {
            if self.status(node).unwrap().alarms.iter().any(|alarm| alarm.contains("restart it")) {
                self.restart_on(&[node.0], |world, node| world.machine(node).disk.clone());
            }
        }
        self.converge().unwrap();
        assert!(!self.alarms().iter().any(|alarm| alarm.contains("no holder")), "{:?}", self.alarms());
    }

    /// Which of `paths` each region has, which must be the same.
    fn present(&mut self, admins: &[Client], paths: &[&'static str]) -> Vec<&'static str> {
        let mut found = Vec::from_iter(admins.iter().enumerate().map(|(region, admin)| {
            let (client, paths) = (fresh(admin), paths.to_vec());
            self.wait(region, async move {
                client.everything().await?;
                let found = futures::future::join_all(paths.iter().map(|&path| client.cat(path))).await;
                Ok(Vec::from_iter(paths.into_iter().zip(found).filter(|it| it.1.is_ok()).map(|it| it.0)))
            })
        }));
        found.dedup();
        assert_eq!(found.len(), 1, "{found:?}");
        found.remove(0)
    }

    fn refusal_of(&mut self, admin: &Client, token: &Token) -> Code {
        let client = fresh(admin).at(token.clone()).with_timeout(Duration::from_secs(5));
        self.wait(0, async move { Ok(client.cut().await.unwrap_err().code) })
    }

    fn refusal_of_a_write(&mut self, admin: &Client) -> String {
        let client = fresh(admin).with_timeout(Duration::from_secs(5));
        self.wait(0, async move {
            Ok(client.send(&client.seal(creating("refused"), "")?).await.unwrap_err().to_string())
        })
    }
}

/// A session that has seen nothing.
fn fresh(admin: &Client) -> Client {
    admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author)
}

#[test]
fn snapshots_of_different_moments_give_the_newest_whole_cut() {
    let (mut world, clients) = cluster(6, 3, Placement::Global, |_| {});
    let [first, second] = [0, 3].map(|node| clients[0].on_node(NodeId(node)));
    world.create(0, &first, "kept");
    world.run_for(2000);
    world.snapshot(&[0, 1, 2]);
    world.create(0, &second, "kept too");
    let lost = world.create(0, &first, "lost");
    world.run_for(2000);
    let orphan = world.create(0, &second, "orphan");
    world.run_for(500);
    world.snapshot(&[3, 4, 5]);
    world.restart_on(&[0, 1, 2, 3, 4, 5], |world, node| world.machine(node).backup.clone());

    world.await_alarm("no holder within reach has saved pack 2 ");
    let is_serving =
        |world: &World| (0..6).all(|node| world.status(NodeId(node)).unwrap().health != Health::Starting);
    assert!(world.run_until(20_000, is_serving));
    let refusal = world.refusal_of_a_write(&clients[0]);
    assert!(refusal.contains("no holder within reach"), "{refusal}");
    let reader = fresh(&clients[0]).on_node(NodeId(0));
    let packs: Vec<_> = world.wait(0, async move {
        let token = reader.latest().await?;
        assert!(!reader.is_complete());
        Ok(futures::TryStreamExt::try_collect(reader.at(token).packs(Default::default())).await?)
    });
    assert_eq!(packs.len(), 2);

    world.accept_loss(&clients[0]);
    world.create(0, &fresh(&clients[0]), "new");
    assert_eq!(
        world.present(&clients, &["kept", "kept too", "lost", "orphan", "new"]),
        ["kept", "kept too", "new"]
    );
    assert_eq!([lost, orphan].map(|token| world.refusal_of(&clients[0], &token)), [Code::ForeignToken; 2]);
}

#[test]
fn two_wiped_seats_and_a_stale_one_are_found_out_by_the_other_views() {
    let (mut world, clients) = cluster(6, 3, Placement::Global, |_| {});
    let [first, second] = [0, 3].map(|node| clients[0].on_node(NodeId(node)));
    world.create(0, &first, "kept");
    world.run_for(1000);
    world.snapshot(&[2]);
    let lost = world.create(0, &first, "lost");
    world.run_for(2000);
    world.create(0, &second, "orphan");
    world.restart_on(&[0, 1, 2], |world, node| {
        if node.0 == 2 { world.machine(node).backup.clone() } else { MemoryDisk::new(1) }
    });
    world.await_alarm("no holder");
    world.accept_loss(&clients[0]);
    world.create(0, &fresh(&second).on_node(NodeId(3)), "new");
    assert_eq!(world.present(&clients, &["kept", "lost", "orphan", "new"]), ["kept", "new"]);
    assert_eq!(world.refusal_of(&clients[0], &lost), Code::ForeignToken);
}

#[test]
fn a_lost_region_takes_only_what_it_had_not_copied_out() {
    let (mut world, clients) = cluster(9, 3, Placement::Regional, |_| {});
    world.create(1, &clients[1], "kept");
    world.run_for(1000);
    // One region's copy is down, so only its stand-in gets the next pack, and the other region is cut off.
    let copy = world.layout().groups[1].copies[0];
    world.cut_power(copy).unwrap();
    world.cut_off("r2");
    let lost = world.create(1, &clients[1], "lost");
    world.run_for(3000);
    world.create(0, &clients[0], "orphan");
    world.restart_on(&[1, 4, 7], |_, _| MemoryDisk::new(1));
    world.network.reset(2.0);
    world.mend().unwrap();
    world.await_alarm("no holder");
    world.accept_loss(&clients[0]);
    (0..3).for_each(|region| _ = world.create(region, &fresh(&clients[region]), &format!("new{region}")));
    assert_eq!(world.present(&clients, &["kept", "lost", "orphan", "new1"]), ["kept", "new1"]);
    assert_eq!(world.refusal_of(&clients[0], &lost), Code::ForeignToken);
}

#[test]
fn late_volumes_hide_no_acknowledged_write() {
    for (nodes, placement) in [(3, Placement::Global), (9, Placement::Regional)] {
        let (mut world, clients) = cluster(nodes, 3, placement, |_| {});
        world.create(0, &clients[0], "before");
        world.run_for(2000);
        let holders = Vec::from_iter(world.layout().groups[0].holders().map(|node| node.0));
        let (late, others) = holders.split_at(if placement == Placement::Global { 2 } else { 3 });
        world.snapshot(late);
        // One at a time, so that each gets its share back, and the group goes on writing.
        for &node in late {
            world.restart_on(&[node], |_, node| crate::marking::unmarked_disk(node.0.into()));
            world.converge().unwrap();
        }
        world.await_alarm("began on empty disks");
        let writer = fresh(&clients[0]).on_node(NodeId(late[0]));
        world.create(0, &writer, "meanwhile");

        others.iter().for_each(|&node| world.cut_power(NodeId(node)).unwrap());
        let mut acknowledged = vec!["before", "meanwhile"];
        if placement == Placement::Global {
            let refusal = world.refusal_of_a_write(&clients[0]);
            assert!(refusal.contains("began on empty disks"), "{refusal}");
        } else {
            // Another region's group takes it.
            world.create(0, &fresh(&clients[0]), "alone");
            acknowledged.push("alone");
        }
        world.restart_on(late, |world, node| world.machine(node).backup.clone());
        world.mend().unwrap();
        world.converge().unwrap();
        assert_eq!(world.present(&clients, &acknowledged), acknowledged);
    }
}

#[test]
fn a_full_disk_refuses_writes_by_name_and_goes_on_reading() {
    let (mut world, clients) = cluster(1, 1, Placement::Global, |_| {});
    world.create(0, &clients[0], "kept");
    world.machine(NodeId(0)).disk.set_faults(DiskFaults { full: true, ..Default::default() });
    for _ in 0..10 {
        assert!(world.refusal_of_a_write(&clients[0]).contains("free space"));
        assert_eq!(world.present(&clients, &["kept", "refused"]), ["kept"]);
    }
    assert_eq!(world.metric(0, "rebuilds_total"), 0.0);
    world.mend().unwrap();
    world.create(0, &clients[0], "new");
}
