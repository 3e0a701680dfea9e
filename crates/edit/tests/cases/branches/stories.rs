//! What users of branches must see. The branch `""` is main.

use ogv_core::*;
use ogv_edit::branch::{Base, OnClash, Sides};
use ogv_edit::{Draft, Grain};

use super::world::{World, move_directory};
use crate::story::{file, signer, text};

impl World {
    fn with(files: &[(&str, &str)]) -> Self {
        let (mut world, mut draft) = (Self::default(), Draft::new());
        files.iter().for_each(|(path, words)| draft.create(file(path), text(words)).unwrap());
        assert!(world.land("base", draft));
        world
    }

    fn save(&mut self, author: &str, name: &'static str, draft: Draft) {
        match name {
            "" => assert!(self.land(author, draft)),
            _ => drop(self.work(author, name, &mut self.now.clone(), draft)),
        }
    }

    fn change(
        &mut self,
        author: &str,
        name: &'static str,
        path: &str,
        make: impl Fn(&mut Draft, &FileView) -> Result<()>,
    ) {
        let mut draft = Draft::new();
        make(&mut draft, &self.now.read(name, path)).unwrap();
        self.save(author, name, draft);
    }

    fn write(&mut self, author: &str, name: &'static str, path: &str, words: &str) {
        self.change(author, name, path, |draft, view| draft.write(view, text(words)));
    }

    fn create(&mut self, author: &str, name: &'static str, path: &str, words: &str) {
        let mut draft = Draft::new();
        draft.create(file(path), text(words)).unwrap();
        self.save(author, name, draft);
    }

    fn submit(&mut self, names: &[&'static str]) -> bool {
        self.merge(&Vec::from_iter(names.iter().map(|name| (*name, self.now.branch(name)))))
    }

    fn blame(&self, name: &str, path: &str) -> String {
        let view = self.now.read(name, path);
        let lines = split_lines(&view.lines.text).zip(view.authors(&view.lines)).map(|(line, by)| {
            let author = ["A", "B", "C", "M", "queue"].into_iter().find(|it| signer(it).author == by.author);
            String::from_utf8_lossy(line).trim_end().to_owned()
                + &author.map_or(String::new(), |it| format!("@{it}"))
        });
        Vec::from_iter(lines).join(" ")
    }

    fn paths(&self, name: &str) -> String {
        let mut paths = Vec::from_iter(self.now.views(name).iter().map(|it| it.last_entry.path.to_string()));
        paths.sort();
        paths.join(" ")
    }
}

#[test]
fn a_branch_follows_main_and_its_merge_keeps_each_writer() {
    let mut world = World::with(&[("f", "a b c d e")]);
    world.write("A", "x", "f", "a oak c d e");
    world.write("B", "x", "f", "a oak elm c d e");
    world.write("M", "", "f", "a b c d fir");
    assert_eq!(world.blame("", "f"), "a b c d fir@M");
    assert_eq!(world.blame("x", "f"), "a oak@A elm@B c d fir@M");
    assert!(world.submit(&["x"]));
    assert_eq!(world.blame("", "f"), "a oak@A elm@B c d fir@M");
}

#[test]
fn a_stuck_edit_is_decided_in_each_way_and_keeps_its_writer() {
    for (on_clash, expected) in [
        (OnClash::Ours, "a oak@A c d ash@A"),
        (OnClash::Given(text("a c d fir ash oak").into()), "a c d fir@M ash@A oak@A"),
        (OnClash::Both, "a fir@M oak@A c d ash@A"),
        (OnClash::Given(text("a oak new fir c d ash").into()), "a oak@A new@C fir@M c d ash@A"),
    ] {
        let mut world = World::with(&[("f", "a b c d e")]);
        world.write("A", "x", "f", "a oak c d ash");
        world.write("M", "", "f", "a fir c d e");
        assert_eq!(world.blame("x", "f"), "a fir@M c d e");
        assert!(!world.submit(&["x"]));
        assert_eq!(world.decide("C", "x", OnClash::Refuse(Grain::Words)).unwrap_err().code, Code::Ambiguous);
        world.decide("C", "x", on_clash).unwrap();
        assert!(world.submit(&["x"]));
        assert_eq!(world.blame("", "f"), expected);
    }
}

#[test]
fn a_delete_does_not_take_lines_that_its_author_never_saw() {
    for (choice, paths) in [(OnClash::Ours, "g"), (OnClash::Both, "f g")] {
        let mut world = World::with(&[("f", "a b"), ("g", "a b")]);
        world.change("A", "x", "f", Draft::delete);
        world.write("M", "", "f", "a b fir");
        assert_eq!(world.blame("x", "f"), "a b fir@M");
        world.write("A", "y", "g", "a b oak");
        world.change("M", "", "g", Draft::delete);
        for name in ["x", "y"] {
            let merged = world.decide("C", name, OnClash::Refuse(ogv_edit::Grain::Lines));
            assert_eq!(merged.unwrap_err().code, Code::Ambiguous);
            world.decide("C", name, choice.clone()).unwrap();
        }
        assert!(world.submit(&["x", "y"]));
        assert_eq!([world.paths(""), world.blame("", "g")], [paths, "a b oak@A"]);
        assert!(choice == OnClash::Ours || world.blame("", "f") == "a b fir@M");
    }
}

#[test]
fn entries_of_a_list_never_clash() {
    for start in ["top\nmid\nold\n", "top\nmid\nold"] {
        let mut world = World::with(&[("list", start)]);
        world.write("A", "x", "list", "top oak mid old ash");
        world.write("B", "y", "list", "top elm mid old yew");
        world.change("M", "", "list", |draft, view| draft.splice(view, 1..1, "fir\n"));
        assert!(world.submit(&["x", "y"]));
        assert_eq!(world.blame("", "list"), "top fir@M oak@A elm@B mid old ash@A yew@B");
    }
}

#[test]
fn a_new_file_follows_a_directory_that_main_has_moved_and_can_be_moved_on() {
    let mut world = World::with(&[("old/f", "a")]);
    world.create("A", "x", "old/g", "oak");
    world.save("M", "", move_directory(&world.now.views(""), "old", "new"));
    world.create("A", "x", "old/meant", "elm");
    assert_eq!(world.paths("x"), "new/f new/g old/meant");
    world.change("A", "x", "new/g", |draft, view| draft.rename(view, "new/h".into()));
    assert!(world.submit(&["x"]));
    assert_eq!(world.paths(""), "new/f new/h old/meant");
}

#[test]
fn a_move_on_a_branch_takes_along_what_main_and_other_branches_add() {
    let mut world = World::with(&[("old/f", "a")]);
    world.save("A", "x", move_directory(&world.now.views("x"), "old", "mid"));
    world.save("A", "x", move_directory(&world.now.views("x"), "mid", "new"));
    world.create("M", "", "old/g", "fir");
    world.create("B", "y", "old/h", "elm");
    assert_eq!(world.paths("x"), "new/f new/g");
    assert!(world.submit(&["x", "y"]));
    assert_eq!(world.paths(""), "new/f new/g new/h");
}

#[test]
fn moving_a_directory_back_lets_no_earlier_stuck_delete_in() {
    let mut world = World::with(&[("old/f", "a")]);
    world.change("A", "x", "old/f", |draft, view| draft.delete(view));
    world.save("M", "", move_directory(&world.now.views(""), "old", "new"));
    let stuck = |world: &World| Vec::from_iter(world.now.laid("x").conflicts().map(|it| it.1.stuck.clone()));
    let before = stuck(&world);
    world.save("B", "x", move_directory(&world.now.views("x"), "new", "old"));
    assert_eq!((&*world.paths("x"), before.len()), ("old/f", 1));
    assert_eq!(stuck(&world), before);
}

#[test]
fn a_large_file_is_replaced_whole_and_keeps_its_writer() {
    let (mut world, bytes) = (World::with(&[("f", "a b")]), vec![0; 100_000]);
    world.change("A", "x", "f", |draft, view| draft.write(view, bytes.clone()));
    world.write("B", "y", "f", "a b elm");
    assert!(world.submit(&["x"]) && !world.submit(&["y"]));
    let view = world.now.read("", "f");
    assert_eq!(view.lines.blob.as_ref().unwrap().hash, Hash::of(&bytes));
    assert_eq!(view.authors(&view.lines).next().unwrap().author, signer("A").author);
}

#[test]
fn a_link_and_its_target_fit_together_or_not_at_all() {
    let mut world = World::with(&[("f", "a b")]);
    world.change("A", "x", "f", |draft, view| {
        draft.write(view, "there").and(draft.chmod(view, Mode::Symlink))
    });
    world.write("M", "", "f", "a fir");
    assert_eq!(world.now.read("x", "f").entry, Some(file("f")));
}

#[test]
fn a_change_is_picked_and_taken_back_with_its_writers() {
    let mut world = World::with(&[("f", "a b c d e")]);
    world.write("B", "y", "f", "elm b c d e");
    let base = Some(world.now.read("y", "f"));
    world.write("A", "y", "f", "elm b c oak e");
    let sides = Sides { base, ours: Some(world.now.read("y", "f")) };
    for (sides, expected) in [(sides.clone(), "a b c oak@A e"), (sides.reversed(), "a b c d e")] {
        world.change("C", "x", "f", |draft, now| {
            draft.take_change(&sides, Some(now), &OnClash::Refuse(Grain::Apart))
        });
        assert_eq!(world.blame("x", "f"), expected);
    }
}

#[test]
fn a_part_that_is_not_just_its_branch_is_refused() {
    let mut world = World::with(&[("f", "a b c"), ("g", "a")]);
    world.write("A", "x", "f", "a oak c");
    let (branch, mut base, about) = (world.now.branch("x"), Base::default(), world.about());
    let laid = world.now.supply(&mut base, |base| branch.lay(base));
    let [f, g] = ["f", "g"].map(|path| world.now.read("", path));
    base.add_file(g.file, Some(g.clone()));
    let part = |make: &dyn Fn(&mut Draft) -> Result<()>| {
        let mut draft = Draft::new();
        make(&mut draft).unwrap();
        draft.seal_parts(&signer("queue"), &about).unwrap().stages.remove(0).remove(0).signed
    };
    let right = base
        .clone()
        .sign_part(&laid, &signer("queue"), &about)
        .unwrap()
        .sealed
        .stages
        .remove(0)
        .remove(0)
        .signed;
    let uncredited = part(&|draft| draft.write(&f, text("a oak c")));
    let more = [
        part(&|draft| draft.write(&g, text("elm"))),
        part(&|draft| draft.chmod(&f, Mode::Executable)),
        part(&|draft| draft.create(file("h"), "")),
    ];
    for parts in
        more.iter().map(|it| vec![&right, it]).chain([vec![], vec![&uncredited], vec![&right, &right]])
    {
        assert!(
            base.clone()
                .check_part(&laid, &parts, &[], |_| u64::MAX)
                .unwrap_err()
                .message
                .contains("differs")
        );
    }
    base.check_part(&laid, &[&right], &[], |_| u64::MAX).unwrap();
}

#[test]
fn an_insertion_of_several_parts_must_name_the_entry_above_it() {
    let mut world = World::with(&[("list", "a")]);
    world.write("B", "", "list", "a deny");
    let mut all = text("a deny").to_vec();
    for letter in ["x", "y"] {
        all.extend((0..3500).flat_map(|it| format!("{it}{}\n", letter.repeat(1000)).into_bytes()));
        let (view, mut draft) = (world.now.read("x", "list"), Draft::new());
        draft.write(&view, all.clone()).unwrap();
        world.work("A", "x", &mut world.now.clone(), draft);
    }
    let (branch, mut base, about) = (world.now.branch("x"), Base::default(), world.about());
    let laid = world.now.supply(&mut base, |base| branch.lay(base));
    let net = base.clone().sign_part(&laid, &signer("queue"), &about).unwrap();
    let mut parts = Vec::from_iter(net.sealed.operations().cloned());
    assert!(parts.len() > 1);
    base.clone().check_part(&laid, &Vec::from_iter(&parts), &[], |_| u64::MAX).unwrap();

    // Its later stamp is not enough, as the entry may have a later turn than its own stamp.
    for part in &mut parts {
        let ogv_core::Body::Part(edits) = &mut part.op.body else { panic!("it is no part") };
        edits.iter_mut().for_each(|edit| edit.terms_mut().after.clear());
    }
    assert!(base.check_part(&laid, &Vec::from_iter(&parts), &[], |_| u64::MAX).is_err());
}
