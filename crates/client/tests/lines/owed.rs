//! While a decision stands undone, the change that it settled is held, whole and once, however many undos it took.

use std::sync::atomic::Ordering::Relaxed;

use ogv_client::{Choice, Undo};
use ogv_core::*;

use crate::story::*;
use crate::world::{World, create};

/// What C's held change does.
#[derive(Clone, Copy, Debug)]
enum Shape {
    OneFile,
    TwoFiles,
    AndNewFile,
    NewFile,
}

/// A has decided C's change, and has done something else.
struct Scene {
    world: World,
    words: &'static [&'static str],
    decision: OpId,
    /// The tree before the decision, and after it.
    trees: [String; 2],
    choice: Choice,
}

fn in_every_scene(story: impl AsyncFn(&Scene)) {
    for shape in [Shape::OneFile, Shape::TwoFiles, Shape::AndNewFile, Shape::NewFile] {
        for (case, choice) in [("all", Choice::All), ("keep", keep("C")), ("drop", Choice::Drop)] {
            println!("{shape:?}, {case}");
            run(async |world| story(&Scene::set(world, shape, choice).await).await);
        }
    }
}

impl Scene {
    async fn set(world: World, shape: Shape, choice: Choice) -> Self {
        let [f, g, _] = world.start_with([("f", "top old end"), ("g", "1"), ("z", "0")]).await;
        let (edit, new) = (splice(&f, 1..2, "c1"), |path| create(path, "c2\n"));
        let (changes, words) = match shape {
            Shape::OneFile => (vec![edit], &["c1"][..]),
            Shape::TwoFiles => (vec![edit, put(&g, "c2")], &["c1", "c2"][..]),
            Shape::AndNewFile => (vec![edit, new("new")], &["c1", "c2"][..]),
            Shape::NewFile => (vec![new("taken")], &["c2"][..]),
        };
        let plan = world.plan('C', changes).await;
        world.land('D', [splice(&f, 1..2, "d"), create("taken", "d\n")]).await;
        assert!(world.by('C').land(plan, "").await.unwrap().held);
        let before = tree(&world).await;
        let decision = world.decide('A', choice.clone()).await.op;
        let scene = Self { trees: [before, tree(&world).await], world, words, decision, choice };
        scene.work('A').await;
        scene
    }

    /// Gives an undo of that author something more to do.
    async fn work(&self, who: char) {
        self.world.land(who, [splice(&self.world.read("z").await, 0..0, &who.to_string())]).await;
    }

    async fn take_back(&self, who: char, undo: Undo) -> OpId {
        self.world.clock.fetch_add(10, Relaxed);
        self.world.now().await;
        let client = self.world.by(who);
        client.land(client.plan_undo(&undo).await.unwrap(), "").await.unwrap().op
    }

    async fn undo(&self, who: char, op: OpId) -> OpId {
        self.take_back(who, Undo { op: Some(op.to_string()), ..Undo::default() }).await
    }

    async fn undo_author(&self, who: char, author: char) -> OpId {
        self.take_back(who, Undo { author: Some(author.into()), ..Undo::default() }).await
    }

    /// B's undo holds the change again, and E's finds it so.
    async fn undo_twice(&self) -> [OpId; 2] {
        let undos = [self.undo('B', self.decision).await, self.undo_author('E', 'A').await];
        self.work('B').await;
        undos
    }

    async fn expect_held(&self) {
        assert_eq!(tree(&self.world).await, self.trees[0]);
        let held = Vec::from_iter(self.world.open().await.iter().map(held_text));
        let is_whole = |text: &String| self.words.iter().all(|word| text.matches(word).count() == 1);
        assert!(matches!(&held[..], [text] if is_whole(text)), "{held:?}");
    }

    async fn expect_decided(&self) {
        assert_eq!(tree(&self.world).await, self.trees[1]);
        assert_eq!(Vec::from_iter(self.world.open().await.iter().map(held_text)), [""; 0]);
    }

    async fn decide_again(&self, who: char) {
        self.expect_held().await;
        self.world.decide(who, self.choice.clone()).await;
        self.expect_decided().await;
    }
}

/// All but the last file, which has the other work.
async fn tree(world: &World) -> String {
    world.tree().await.rsplit_once(" | ").unwrap().0.into()
}

#[test]
fn a_change_is_held_when_the_first_of_two_undoers_is_undone() {
    in_every_scene(async |scene| {
        scene.undo_twice().await;
        scene.undo_author('D', 'B').await;
        scene.decide_again('D').await;
    })
}

#[test]
fn and_when_that_undo_is_named() {
    in_every_scene(async |scene| {
        let [first, _] = scene.undo_twice().await;
        let undo = Undo { op: Some(first.to_string()), ..Undo::default() };
        if let Err(refusal) = scene.world.take_back(undo).await {
            assert!(refusal.message.starts_with("nothing is left to undo"), "{refusal:?}");
        }
        scene.decide_again('D').await;
    })
}

#[test]
fn and_when_that_undoer_has_decided_it_again() {
    in_every_scene(async |scene| {
        scene.undo_twice().await;
        scene.decide_again('B').await;
        scene.undo_author('D', 'B').await;
        scene.decide_again('D').await;
    })
}

#[test]
fn it_stays_decided_if_another_has_decided_it_again() {
    in_every_scene(async |scene| {
        scene.undo_twice().await;
        scene.decide_again('D').await;
        scene.undo_author('D', 'B').await;
        scene.expect_decided().await;
    })
}

#[test]
fn it_stays_undone_if_its_author_has_been_undone() {
    in_every_scene(async |scene| {
        scene.undo_twice().await;
        scene.undo_author('D', 'C').await;
        scene.undo_author('D', 'B').await;
        assert_eq!((tree(&scene.world).await, scene.world.open().await.len()), (scene.trees[0].clone(), 0));
    })
}

#[test]
fn it_is_held_once_when_the_first_undo_counts_again() {
    in_every_scene(async |scene| {
        scene.undo_twice().await;
        scene.undo('D', scene.undo_author('D', 'B').await).await;
        scene.decide_again('D').await;
    })
}

#[test]
fn it_is_held_when_only_the_second_undo_counts_again() {
    in_every_scene(async |scene| {
        let [_, second] = scene.undo_twice().await;
        let redo = scene.undo('D', second).await;
        scene.undo_author('D', 'B').await;
        scene.expect_decided().await;
        scene.undo('D', redo).await;
        scene.decide_again('D').await;
    })
}

#[test]
fn it_is_held_once_when_a_decider_who_undid_it_is_undone_and_redone() {
    in_every_scene(async |scene| {
        scene.undo('A', scene.decision).await;
        scene.undo('D', scene.undo_author('E', 'A').await).await;
        scene.decide_again('D').await;
    })
}

#[test]
fn it_is_decided_when_both_undos_are_undone() {
    in_every_scene(async |scene| {
        let [_, second] = scene.undo_twice().await;
        scene.undo_author('D', 'B').await;
        let last = scene.undo('D', second).await;
        scene.expect_decided().await;
        scene.undo('D', last).await;
        scene.decide_again('D').await;
    })
}
