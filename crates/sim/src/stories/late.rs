//! A pack that is sealed just before a cut or a crash, and saved long after.

use ogv_client::{Change, Parcel, Wish};
use ogv_core::api::Saving;
use ogv_core::{Level, Outlive, Shard};

use super::*;
use crate::scenario::found_at;

/// Files `f` and `g`, and an admin in each region who talks to one node there.
pub(super) fn start(nodes: usize, regions: usize, placement: Placement) -> (World, Vec<Client>) {
    let (mut world, admins) =
        cluster(nodes, regions, placement, |world| found_at(world, Level::SUPPORTED, 0).unwrap());
    ["f", "g"].into_iter().for_each(|path| drop(world.create(0, &admins[0], path)));
    world.run_for(4000);
    let own = |(admin, node): (&Client, u16)| {
        admin.cluster().client_for(admin.signer().key.clone(), admin.signer().author).on_node(NodeId(node))
    };
    (world, admins.iter().zip(0..).map(own).collect())
}

pub(super) async fn writing(client: &Client, paths: &[&str], text: &str) -> Result<Draft> {
    let mut draft = Draft::new();
    client.latest().await?;
    for &path in paths {
        match client.has(&path.into()).await? {
            true => draft.write(&client.read_path(path).await?, format!("{text}\n"))?,
            false => draft.create(Entry { path: path.into(), mode: Mode::File }, format!("{text}\n"))?,
        }
    }
    Ok(draft)
}

impl World {
    pub(super) fn sign(
        &mut self,
        region: usize,
        client: &Client,
        paths: &'static [&str],
        text: &'static str,
    ) -> Parcel {
        let client = client.clone();
        self.wait(region, async move { Ok(client.sign(writing(&client, paths, text).await?, "")?) })
    }

    /// Sends its operations once, and says whether they were acknowledged.
    fn post(&mut self, region: usize, client: &Client, parcel: &Parcel) -> bool {
        let (client, ops) = (client.without_retries(), parcel.sealed.submissions().concat());
        let saving = Saving { ops, ..Saving::default() };
        self.wait(region, async move { Ok(client.save(saving).await.iter().all(Result::is_ok)) })
    }

    /// Says whether it is held.
    pub(super) fn deliver(&mut self, region: usize, client: &Client, parcel: &Parcel) -> bool {
        let (client, parcel) = (client.clone(), parcel.clone());
        self.wait(region, async move { Ok(client.deliver(&parcel).await?.held) })
    }

    pub(super) fn text(&mut self, region: usize, client: &Client, path: &'static str) -> String {
        let client = client.clone();
        self.wait(region, async move {
            client.latest().await?;
            Ok(String::from_utf8(client.cat(path).await?.into())?)
        })
    }

    /// Ends node 0 with what is on its way from there.
    fn crash_first_node(&mut self) {
        self.cut_power(NodeId(0)).unwrap();
        self.network.reset(2.0);
        self.network.blocked.clear();
    }

    pub(super) fn come_back(&mut self) {
        self.mend().unwrap();
        self.run_for(4000);
    }
}

#[test]
fn an_edit_that_is_saved_late_gives_way_to_one_that_has_landed_meanwhile() {
    for (paths, crashes) in [(&["f"], false), (&["f"], true), (&["new"], false)] {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let [late, landed] = ["late", "landed"].map(|text| world.sign(0, &clients[0], paths, text));
        world.cut_off("r0");
        assert!(!world.post(0, &clients[0], &late));
        if crashes {
            world.crash_first_node();
        }
        assert!(!world.deliver(1, &clients[1], &landed));
        world.run_for(8000);
        world.come_back();
        assert_eq!(world.text(1, &clients[1], paths[0]), "landed\n", "{paths:?} {crashes}");
        assert!(world.deliver(1, &clients[1], &late));
    }
}

#[test]
fn an_edit_that_is_saved_late_needs_no_hold_if_its_rival_was_signed_later() {
    for paths in [&["f"], &["new"]] {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let late = world.sign(0, &clients[0], paths, "late");
        world.cut_off("r0");
        assert!(!world.post(0, &clients[0], &late));
        let landed = world.sign(1, &clients[1], paths, "landed");
        assert!(!world.deliver(1, &clients[1], &landed));
        world.run_for(8000);
        world.come_back();
        assert_eq!(world.text(0, &clients[0], paths[0]), "landed\n");
        assert!(world.deliver(1, &clients[1], &late));
        assert_eq!([0, 1, 2].map(|node| world.metric(node, "holds_total")), [0.0; 3]);
    }
}

/// The edit on top was checked in the moment for which the late one was in the tree.
#[test]
fn a_late_edit_gives_way_again_when_one_that_is_built_on_it_brings_it_back() {
    let (mut world, clients) = start(3, 3, Placement::Global);
    let [late, landed] = ["late", "landed"].map(|text| world.sign(0, &clients[0], &["f"], text));
    let (client, under) = (clients[0].clone(), late.clone());
    let ahead =
        world.wait(0, async move { Ok(ogv_edit::view_after(&client.read_path("f").await?, &under.sealed)?) });
    world.cut_off("r0");
    assert!(!world.post(0, &clients[0], &late) && !world.deliver(1, &clients[1], &landed));
    world.run_for(8000);
    world.network.blocked.clear();
    assert!(world.run_until(10_000, |world| world.metric(1, "holds_total") > 0.0));
    world.run_for(500);
    let client = clients[1].clone();
    world.wait(1, async move {
        let mut draft = Draft::new();
        draft.write(&ahead, "on top\n")?;
        let ops = client.seal(draft, "")?.submissions().concat();
        Ok(client.save(Saving { ops, checked_ms_ago: Some(0), ..Saving::default() }).await.remove(0)?)
    });
    world.run_for(1000);
    assert_eq!(world.text(1, &clients[1], "f"), "landed\n");
}

#[test]
fn a_change_to_several_files_keeps_no_late_edit_in_the_tree() {
    for region in 0..3 {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let [late, landed] = ["late", "landed"].map(|text| world.sign(0, &clients[0], &["f"], text));
        world.cut_off("r0");
        assert!(!world.post(0, &clients[0], &late) && !world.deliver(1, &clients[1], &landed));
        world.run_for(8000);
        world.network.blocked.clear();
        let client = clients[region].clone();
        let is_held = world.wait(region, async move {
            let mut draft = Draft::new();
            let other = client.read_path("g").await?;
            while client.cat("f").await? != "late\n" {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            draft.write(&client.read_path("f").await?, "on top\n")?;
            draft.write(&other, "on top\n")?;
            Ok(client.deliver(&client.sign(draft, "")?).await?.held)
        });
        world.run_for(2000);
        assert_eq!((is_held, &*world.text(1, &clients[1], "f")), (true, "landed\n"), "in region {region}");
    }
}

#[test]
fn a_late_edit_of_a_list_gives_way_unless_both_add_entries() {
    for (texts, kept) in [
        (["late", "landed"], vec!["landed"]),
        (["text\nlate", "text\nlanded"], vec!["landed", "late", "text"]),
    ] {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let rules = world.sign(0, &clients[0], &[".ogvrules"], "f=all");
        assert!(!world.deliver(0, &clients[0], &rules));
        world.run_for(4000);
        let [late, landed] = texts.map(|text| world.sign(0, &clients[0], &["f"], text));
        world.cut_off("r0");
        assert!(!world.post(0, &clients[0], &late) && !world.deliver(1, &clients[1], &landed));
        world.run_for(8000);
        world.come_back();
        let text = world.text(1, &clients[1], "f");
        let mut lines = Vec::from_iter(text.lines());
        lines.sort_unstable();
        assert_eq!(lines, kept);
    }
}

/// A node that does not serve the file is cut off from the other seats of its region, while the other region is down.
#[test]
fn a_late_edit_gives_way_while_another_region_is_down() {
    let (mut world, clients) = start(6, 2, Placement::Regional);
    let [late, landed] = ["late", "landed"].map(|text| world.sign(0, &clients[0], &["f"], text));
    let shard = late.sealed.edits().map(|(id, edit)| Shard::of_file(edit.file(id))).next().unwrap();
    let mut near = Vec::from_iter(world.layout().in_region("r0"));
    near.sort_by_key(|&node| world.layout().node(node).shards.contains(shard));
    let [alone, other] = [near[0], near[2]].map(|node| clients[0].on_node(node));
    [1, 3, 5].into_iter().for_each(|node| world.kill(NodeId(node)).unwrap());
    world.run_for(8000);
    // Checked just now, it is sealed at once.
    let ops = late.sealed.submissions().concat();
    near[1..].iter().for_each(|&node| world.separate(near[0], node));
    let saving = Saving { ops, checked_ms_ago: Some(0), ..Saving::default() };
    assert!(world.wait(0, async move { Ok(alone.without_retries().save(saving).await[0].is_err()) }));
    assert!(!world.deliver(0, &other, &landed));
    world.run_for(8000);
    world.network.blocked.clear();
    world.run_for(4000);
    assert_eq!(world.text(0, &other, "f"), "landed\n");
}

/// Each part has a whole replica group, and writes on. The later edit is stale, and may have been signed first.
#[test]
fn the_first_to_land_stays_when_both_parts_of_a_split_network_have_written() {
    for order in [["first", "stale"], ["stale", "first"]] {
        let (mut world, clients) = start(6, 3, Placement::Global);
        let mut edits = order.map(|text| (text, world.sign(0, &clients[0], &["f"], text)));
        edits.sort_by_key(|(text, _)| *text);
        let groups = world.layout().groups.clone();
        for &seat in &groups[0].seats {
            groups[1].seats.iter().for_each(|&other| world.separate(seat, other));
        }
        for (side, (_, edit)) in edits.into_iter().enumerate() {
            world.run_for(4000);
            let sender = clients[side].on_node(groups[side].seats[side]);
            // Only one part need serve the file.
            let ops = edit.sealed.submissions().concat();
            let saving = Saving { ops, checked_ms_ago: Some(0), ..Saving::default() };
            assert!(world.wait(side, async move { Ok(sender.save(saving).await[0].is_ok()) }));
        }
        world.run_for(4000);
        world.come_back();
        assert_eq!(world.text(0, &clients[0], "f"), "first\n", "{order:?}");
    }
}

/// The only seat freezes while the edit of a leaf is on its way to it.
#[test]
fn a_hub_that_wakes_seals_no_edit_that_was_handed_to_it_before() {
    for time in [1500, 8000] {
        let (mut world, admins) = cluster(1, 1, Placement::Global, |world| {
            found_at(world, Level::SUPPORTED, 0).unwrap();
            let (mut layout, (name, region, address)) = (world.layout().clone(), describe(1, 0));
            layout.nodes.push(ogv_core::NodeInfo { name, region, address, shards: layout.nodes[0].shards });
            world.layouts = vec![layout.sign(&world.admin)];
        });
        let (leaf, edit) = (admins[0].on_node(NodeId(1)), world.sign(0, &admins[0], &["f"], "late"));
        world.run_for(1000);
        world.process(NodeId(0)).unwrap().is_paused = true;
        let (ops, once) = (edit.sealed.submissions().concat(), leaf.without_retries());
        world.spawn(0, async move { once.submit(ops).await });
        world.run_for(time);
        world.come_back();
        let is_saved = world.wait(0, async move {
            leaf.latest().await?;
            Ok(leaf.has(&"f".into()).await?)
        });
        // Once it has refused that copy, the hub may be sent the edit to check for itself.
        let acknowledged = [0, 1].map(|node| world.metric(node, "acknowledged_total") > 0.0);
        assert_eq!(acknowledged, [is_saved, false], "{time} ms");
    }
}

#[test]
fn an_edit_that_is_saved_late_stays_if_another_copy_has_landed() {
    let (mut world, clients) = start(3, 3, Placement::Global);
    let (first, second) =
        (world.sign(0, &clients[0], &["f"], "first"), world.sign(0, &clients[0], &["f"], "second"));
    world.cut_off("r0");
    assert!(!world.post(0, &clients[0], &first));
    assert!(!world.deliver(1, &clients[1], &first));
    assert!(world.deliver(1, &clients[1], &second));
    world.run_for(8000);
    world.come_back();
    assert_eq!(world.text(1, &clients[1], "f"), "first\n");
}

#[test]
fn of_two_regions_with_global_placement_at_most_one_writes_in_a_cut() {
    for (outlive, writes) in [(Outlive::Region, [false, false]), (Outlive::Machine, [true, false])] {
        let (mut world, clients) = start(6, 2, Placement::Global);
        let mut layout = ogv_core::Layout { version: 2, ..world.layout().clone() };
        layout.set_outlive(outlive);
        let (admin, layout) = (clients[0].clone(), layout.sign(&world.admin));
        world.wait(0, async move { Ok(admin.set_layout(layout).await?) });
        let edits = [0, 1].map(|side| world.sign(side, &clients[side], &["f"], "new"));
        world.cut_off("r1");
        world.run_for(2000);
        assert_eq!([0, 1].map(|side| world.post(side, &clients[side], &edits[side])), writes);
    }
}

#[test]
fn of_two_regions_neither_acknowledges_what_the_other_lacks() {
    for (side, other) in [(0, "r1"), (1, "r0")] {
        let (mut world, clients) = start(6, 2, Placement::Global);
        // Each writes to the group that has most of its seats there.
        let client = clients[side].on_node(world.layout().groups[side].seats[0]);
        let edit = world.sign(side, &client, &["new"], "new");
        world.cut_off(other);
        assert!(!world.post(side, &client, &edit));
        world.come_back();
        assert!(!world.deliver(side, &client, &edit));
    }
}

#[test]
fn two_regions_write_on_without_any_one_node() {
    for node in 0..6 {
        let (mut world, clients) = start(6, 2, Placement::Global);
        world.kill(NodeId(node)).unwrap();
        for side in [0, 1].into_iter().filter(|&side| side != usize::from(node)) {
            let edit = world.sign(side, &clients[side], &["f"], ["one", "other"][side]);
            assert!(!world.deliver(side, &clients[side], &edit));
        }
    }
}

/// Node 0 is cut off at each moment from before it takes a stale edit until after it has sealed the `Hold`.
#[test]
fn a_hold_that_is_saved_late_takes_out_no_copy_that_has_landed() {
    let mut outcomes = Vec::new();
    for delay in (0..200).step_by(20) {
        let (mut world, clients) = start(3, 3, Placement::Global);
        let (edit, other) = (world.sign(0, &clients[0], &["f"], "edit"), clients[1].clone());
        let delete = world.wait(1, async move {
            let file = other.read_path("f").await?.into();
            Ok(other.land(other.plan(vec![Change::To(file, Wish::Delete)]).await?, "").await?.op)
        });
        world.run_for(2000);
        let (client, first) = (clients[0].without_retries(), edit.clone());
        world.spawn(0, async move { client.deliver(&first).await });
        world.run_for(delay);
        world.cut_off("r0");
        let other = clients[1].clone();
        world.wait(1, async move {
            let undo = ogv_client::Undo { op: Some(delete.to_string()), ..Default::default() };
            Ok(other.land(other.plan_undo(&undo).await?, "").await?)
        });
        let held = world.deliver(1, &clients[1], &edit);
        world.run_for(4000);
        world.come_back();
        assert_eq!(world.text(1, &clients[1], "f"), if held { "text\n" } else { "edit\n" }, "{delay} ms");
        outcomes.push(held);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}
