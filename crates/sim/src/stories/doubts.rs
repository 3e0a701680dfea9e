//! A change's driver and one of its witnesses fail together, at each moment of its landing.

use futures::TryStreamExt;
use ogv_client::Parcel;
use ogv_core::Basis;

use super::late::{start, writing};
use super::*;

/// Two groups, with the nodes' grant saved. Node 0 is to drive, and `witness` is one of the other seats of its group.
struct Scene {
    world: World,
    author: Client,
    witness: NodeId,
    /// It talks to the other group, in the region where nothing fails.
    other: Client,
    region: usize,
    delay: Time,
}

/// At moments from `first` on, around the one at which the `Publish` is sealed.
fn scenes(first: Time) -> impl Iterator<Item = Scene> {
    (first..=first + 120).step_by(40).flat_map(|delay| [(delay, 0), (delay, 1)]).map(|(delay, place)| {
        let (mut world, clients) = start(6, 3, Placement::Global);
        world.warm_up(&clients[0]);
        let witness = world.mates(NodeId(0))[place];
        let region = 3 - usize::from(witness.0) % 3;
        let group = world.layout().groups.iter().find(|it| !it.seats.contains(&NodeId(0))).unwrap();
        let seat = *group.seats.iter().find(|seat| usize::from(seat.0) % 3 == region).unwrap();
        Scene {
            author: clients[0].clone(),
            other: clients[region].on_node(seat),
            world,
            witness,
            region,
            delay,
        }
    })
}

impl World {
    fn warm_up(&mut self, client: &Client) {
        let first = self.sign(0, client, &["a", "b"], "first");
        assert!(!self.deliver(0, client, &first));
    }
}

impl Scene {
    /// After the delay nothing more leaves the witness, which may still seal a `Publish`. It then crashes, and the driver freezes.
    fn fail_twice(&mut self, change: Parcel) {
        let (world, author) = (&mut self.world, self.author.without_retries());
        world.spawn(0, async move { author.deliver(&change).await });
        world.run_for(self.delay);
        world.layout().ids().for_each(|other| world.block(self.witness, other));
        world.run_for(60);
        world.cut_power(self.witness).unwrap();
        world.process(NodeId(0)).unwrap().is_paused = true;
        world.network.reset(2.0);
        world.network.blocked.clear();
        world.run_for(2000);
        println!("{:?} fails after {} ms", self.witness, self.delay);
    }

    fn wake_driver(&mut self) {
        self.world.process(NodeId(0)).unwrap().is_paused = false;
        self.world.run_for(6000);
    }

    fn come_back(&mut self) {
        self.world.come_back();
        self.world.run_for(4000);
    }

    /// Writes `paths`, on condition that `read` is unchanged.
    fn sign_if(
        &mut self,
        client: Client,
        paths: [&'static str; 2],
        text: &'static str,
        read: &'static str,
    ) -> Parcel {
        self.world.wait(self.region, async move {
            let mut draft = writing(&client, &paths, text).await?;
            draft.claiming.read = Some(Basis { cut: client.token().packs, paths: vec![read.into()] });
            Ok(client.sign(draft, "")?)
        })
    }

    fn edit(&mut self, path: &'static [&str]) -> Parcel {
        self.world.sign(self.region, &self.other, path, "edit")
    }

    fn is_held(&mut self, parcel: &Parcel) -> bool {
        self.world.deliver(self.region, &self.other, parcel)
    }

    fn text(&mut self, path: &'static str) -> String {
        self.world.text(self.region, &self.other, path)
    }
}

/// The edits meet the change in a line, at a new path, and in a file that it deletes.
#[test]
fn a_publish_that_is_saved_late_displaces_no_edit() {
    let mut was_late = false;
    for mut scene in scenes(130) {
        let author = scene.author.clone();
        let change = scene.world.wait(0, async move {
            let mut draft = writing(&author, &["f", "g", "new"], "new").await?;
            draft.delete(&author.read_path("b").await?)?;
            Ok(author.sign(draft, "")?)
        });
        let (apart, rivals) =
            (scene.edit(&["a"]), [&["f"], &["new"], &["b"]].map(|it| (it[0], scene.edit(it))));
        scene.fail_twice(change);
        assert!(!scene.is_held(&apart));
        let landed = Vec::from_iter(rivals.iter().filter(|it| !scene.is_held(&it.1)).map(|it| it.0));
        let before = scene.text("g");
        scene.come_back();
        landed.into_iter().for_each(|path| assert_eq!(scene.text(path), "edit\n", "{path}"));
        was_late |= before != scene.text("g");
    }
    assert!(was_late);
}

/// An edit makes the condition fail, and the driver is back long before the witness.
#[test]
fn a_change_whose_condition_has_failed_lands_only_in_its_place_before_that() {
    let mut was_late = false;
    for mut scene in scenes(330) {
        let (change, edit) =
            (scene.sign_if(scene.author.clone(), ["f", "g"], "new", "a"), scene.edit(&["a"]));
        let ops = [change.op(), edit.op()];
        scene.fail_twice(change);
        assert!(!scene.is_held(&edit));
        let (before, other) = (scene.text("g"), scene.other.clone());
        let mut was_complete = other.is_complete();
        scene.wake_driver();
        was_complete |= scene.text("g") == before && other.is_complete();
        scene.come_back();
        if before != scene.text("g") {
            was_late = true;
            assert!(!was_complete);
            let other = other.clone();
            let log = scene.world.wait(scene.region, async move {
                Ok(other.log(Default::default()).map_ok(|it| it.id).try_collect::<Vec<_>>().await?)
            });
            assert_eq!(Vec::from_iter(log.into_iter().rev().filter(|op| ops.contains(op))), ops);
        }
        assert!(other.is_complete());
    }
    assert!(was_late);
}

/// The same scene. A tag or an export would keep a tree for good that has the edit, and lacks the change before it.
#[test]
fn no_tag_or_export_is_made_without_a_change_that_stands_before_it() {
    let mut was_late = false;
    for mut scene in scenes(330) {
        let (change, edit) =
            (scene.sign_if(scene.author.clone(), ["f", "g"], "new", "a"), scene.edit(&["a"]));
        scene.fail_twice(change);
        assert!(!scene.is_held(&edit));
        scene.wake_driver();
        let (before, region) = (scene.text("g"), scene.region);
        let to_keep = |scene: &mut Scene| {
            let client = scene.other.without_retries();
            scene.world.wait(region, async move {
                client.acknowledged().await?;
                Ok(match client.everything().await {
                    Ok(token) => Ok(client.at(token).digest().await?.0.tree),
                    Err(error) => Err(error),
                })
            })
        };
        let early = to_keep(&mut scene);
        scene.come_back();
        let late = to_keep(&mut scene).unwrap();
        match early {
            Ok(tree) => assert_eq!(tree, late),
            Err(error) => assert!(error.retryable() && error.message.contains("condition"), "{error}"),
        }
        was_late |= before != scene.text("g");
    }
    assert!(was_late);
}

#[test]
fn a_change_blocks_no_other_once_its_group_has_a_majority_again() {
    for mut scene in scenes(130) {
        let change = scene.world.sign(0, &scene.author, &["f", "g"], "new");
        scene.fail_twice(change);
        scene.wake_driver();
        // Any pending change to a file that it has read is its rival.
        let next = scene.sign_if(scene.other.clone(), ["f", "a"], "next", "g");
        assert!(!scene.is_held(&next));
        let before = scene.text("g");
        scene.come_back();
        assert_eq!([scene.text("f"), scene.text("g")], ["next\n", &before]);
    }
}

/// The first witness freezes at some moment of its second look, and an edit then makes the condition fail.
#[test]
fn one_frozen_witness_leaves_no_change_in_doubt() {
    for (delay, frozen) in (500..1000).step_by(150).flat_map(|delay| [1, 2].map(|it| (delay, it))) {
        let ((mut world, clients), sound) = (start(3, 3, Placement::Global), 3 - frozen);
        world.warm_up(&clients[0]);
        world.network.distance = 100;
        // Nodes measure their distances again.
        world.run_for(35_000);
        let (client, edit) = (clients[0].clone(), world.sign(sound, &clients[sound], &["a"], "edit"));
        let change = world.wait(0, async move {
            let mut draft = writing(&client, &["f", "g"], "new").await?;
            draft.claiming.read = Some(Basis { cut: client.token().packs, paths: vec!["a".into()] });
            Ok(client.sign(draft, "")?)
        });
        let client = clients[0].clone();
        let landing = world.spawn(0, async move { Ok(client.deliver(&change).await?.saved) });
        world.run_for(delay);
        world.process(NodeId(frozen as u16)).unwrap().is_paused = true;
        assert!(!world.deliver(sound, &clients[sound], &edit));
        let is_saved = world.finish("the change", landing).unwrap();
        assert_eq!(
            world.text(sound, &clients[sound], "g") == "new\n",
            is_saved,
            "node {frozen} after {delay} ms"
        );
        assert!(clients[sound].is_complete());
    }
}

/// The change is stale, so no new attempt could land it.
#[test]
fn a_change_that_is_sent_to_a_leaf_blocks_no_other_when_that_and_a_seat_fail() {
    for (delay, seat) in (30..200).step_by(30).flat_map(|delay| [1, 2].map(|it| (delay, it))) {
        let ((mut world, clients), leaf) = (start(4, 3, Placement::Global), NodeId(3));
        world.warm_up(&clients[0]);
        assert!(!world.layout().takes_writes(leaf));
        let [change, edit] = [&["f", "g"][..], &["g"]].map(|paths| world.sign(0, &clients[0], paths, "new"));
        assert!(!world.deliver(0, &clients[0], &edit));
        let sender = clients[0].on_node(leaf).without_retries();
        world.spawn(0, async move { sender.deliver(&change).await });
        world.run_for(delay);
        [leaf, NodeId(seat as u16)].into_iter().for_each(|node| world.cut_power(node).unwrap());
        let rival = world.sign(3 - seat, &clients[3 - seat], &["f", "a"], "rival");
        assert!(!world.deliver(3 - seat, &clients[3 - seat], &rival), "node {seat} after {delay} ms");
    }
}
