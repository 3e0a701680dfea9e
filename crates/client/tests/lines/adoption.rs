//! The new files of a held change keep their ids when it is kept.

use ogv_client::{Landed, Undo, Wish};
use ogv_core::*;

use crate::story::*;
use crate::world::{World, create};

/// B's change to `f`, which also creates `new`, is held by A's edit. Gives the new file's id too.
async fn held_change(world: &World) -> (Landed, FileId) {
    let [f] = world.start_with([("f", "1")]).await;
    world.land('A', [put(&f, "a")]).await;
    let held = world.land('B', [put(&f, "b"), create("new", lines("x y"))]).await;
    assert!(held.held);
    let new = held.files.iter().find(|it| it.view.file != f.file).unwrap().view.file;
    (held, new)
}

#[test]
fn a_kept_file_has_the_id_that_its_author_gave_it() {
    run(async |world| {
        let (_, new) = held_change(&world).await;
        let kept = world.decide('C', keep("B")).await;
        assert_eq!(world.tree().await, "f: b@B | new: x@B y@B");
        assert_eq!(world.read("new").await.file, new);

        let undone = world.undo(kept.op).await;
        assert_eq!(world.tree().await, "f: a@A");
        assert_eq!(held_text(&world.only_conflict().await), lines("b x y"));

        world.undo(undone.op).await;
        assert_eq!(world.tree().await, "f: b@B | new: x@B y@B");
        assert_eq!((world.read("new").await.file, world.open().await.len()), (new, 0));
    })
}

#[test]
fn a_second_keep_makes_no_second_file() {
    run(async |world| {
        held_change(&world).await;
        let late = world.by('D').plan_decision(&world.only_conflict().await.seen, keep("B")).await.unwrap();
        world.decide('C', keep("B")).await;
        world.land('A', [to(&world.read("new").await, Wish::Move("moved".into()))]).await;
        assert!(!world.by('D').land(late, "").await.unwrap().saved);
        assert_eq!((&world.tree().await[..], world.open().await.len()), ("f: b@B | moved: x@B y@B", 0));
    })
}

#[test]
fn undoing_the_change_gives_the_path_back_to_the_file_that_had_it() {
    run(async |world| {
        let late = world.plan('B', [create("f", lines("b")), create("g", lines("x"))]).await;
        world.start_with([("f", "1")]).await;
        let held = world.by('B').land(late, "").await.unwrap();
        world.decide('B', keep("B")).await;
        assert_eq!(world.tree().await, "f: b@B | g: x@B");
        world.undo(held.op).await;
        assert_eq!((&world.tree().await[..], world.open().await.len()), ("f: 1", 0));
    })
}

#[test]
fn no_key_lands_a_part_of_anothers_change() {
    run(async |world| {
        let (held, new) = held_change(&world).await;
        let (c, conflict) = (world.by('C'), world.only_conflict().await);
        let sealed = c.seal(c.plan_decision(&conflict.seen, keep("B")).await.unwrap(), "").unwrap();
        let whole = &sealed.claim().unwrap().op;
        let refusal = async |stamp, alter: &dyn Fn(&mut Claim)| {
            let mut claim = whole.claim().unwrap().clone();
            alter(&mut claim);
            let mut about = c.about("");
            about.stamp = stamp;
            let outgoing = c.signer().sign(Body::Claim(claim.into()), &about).unwrap();
            let error = c.submit(vec![outgoing.submission()]).await.unwrap_err();
            assert_eq!(error.code, Code::Forbidden);
            error.message
        };
        let only_the_file =
            refusal(whole.stamp, &|it| it.edits.retain(|edit| edit.adopts() == Some(new))).await;
        assert!(only_the_file.contains("only part of the held change"), "{only_the_file}");
        let other_edits =
            refusal(whole.stamp, &|it| it.lists = vec![Listing { op: held.op, start: 0, count: 2 }]).await;
        assert!(other_edits.contains("edits of another key"), "{other_edits}");
        let backdated = refusal(whole.stamp - 1000, &|_| {}).await;
        assert!(backdated.contains("no older change"), "{backdated}");
        assert_eq!((&world.tree().await[..], world.only_conflict().await.id), ("f: a@A", conflict.id));
    })
}

#[test]
fn an_undo_splits_a_change_only_if_paths_ask_for_that() {
    run(async |world| {
        held_change(&world).await;
        let kept = world.decide('C', keep("B")).await;
        world.land('D', [put(&world.read("f").await, "d")]).await;
        let undo = |paths: &[&str]| Undo {
            op: Some(kept.op.to_string()),
            paths: paths.iter().map(RepoPath::as_typed).collect(),
            ..Undo::default()
        };
        let d = world.by('D');
        assert_eq!(d.plan_undo(&undo(&[])).await.err().unwrap().code, Code::Ambiguous);
        assert!(d.plan_undo(&undo(&["new", "nwe"])).await.err().unwrap().message.contains("nwe"));
        d.land(d.plan_undo(&undo(&["."])).await.unwrap(), "").await.unwrap();
        assert_eq!(world.tree().await, "f: d@D");
    })
}

#[test]
fn a_held_edit_follows_its_file_into_the_one_that_it_was_joined_to() {
    for (edited, joined) in [("1 c 3", "1 c@C 3"), ("c 1 2 3", "c@C 1 2 3"), ("1 3", "1 3")] {
        run(async |world| {
            let [f, g] = world.start_with([("f", "1 2 3"), ("g", "1")]).await;
            let late = world.plan('B', [to(&f, Wish::Move("new".into())), put(&g, "b")]).await;
            world.land('A', [create("new", lines("a"))]).await;
            assert!(world.by('B').land(late, "").await.unwrap().held);
            world.decide('A', ogv_client::Choice::All).await;
            let edit = world.land('C', [put(&f, edited)]).await;
            world.decide('A', keep("C")).await;
            assert_eq!(world.tree().await, format!("g: b@B | new: a@A {joined}"));
            assert!(!world.by('C').outcome(edit.op).await.unwrap().is_dropped());

            let undone = world.undo(edit.op).await;
            assert_eq!((&world.tree().await[..], world.open().await.len()), ("g: b@B | new: a@A 1 2 3", 0));
            world.undo(undone.op).await;
            assert_eq!(world.tree().await, format!("g: b@B | new: a@A {joined}"));
        })
    }
}

#[test]
fn edits_that_were_built_on_a_held_file_are_kept_with_it_and_undone_alone() {
    run(async |world| {
        let [f] = world.start_with([("f", "1")]).await;
        world.land('A', [put(&f, "a")]).await;
        let b = world.by('B');
        let change = b.sign(world.plan('B', [put(&f, "b"), create("new", lines("x y"))]).await, "").unwrap();
        let new = change.sealed.created().next().unwrap().1;
        assert!(b.deliver(&change).await.unwrap().held);
        let hunks = vec![Hunk {
            spends: vec![Span { edit: new.0, start: 1, count: 2 }],
            lines: vec![Piece::Text("d\n".into())],
        }];
        let (settles, keeps, terms) = Default::default();
        let (d, edit) = (world.by('D'), Edit::Content { file: new.0, hunks, settles, keeps, terms });
        world.now().await;
        let edit = d.signer().sign(Body::Edits(vec![edit]), &d.about("")).unwrap();
        d.submit(vec![edit.submission()]).await.unwrap();

        let kept = world.decide('C', keep("B")).await;
        assert_eq!((&world.blame("new").await[..], world.read("new").await.file), ("x@B d@D", new));
        let undone = world.undo(edit.signed.id).await;
        assert_eq!(world.blame("new").await, "x@B y@B");
        world.undo(undone.op).await;
        world.undo(kept.op).await;
        assert_eq!(world.tree().await, "f: a@A");
        let again = world.decide('C', keep("B")).await;
        assert_eq!((&world.tree().await[..], world.open().await.len()), ("f: b@B | new: x@B d@D", 0));
        world.undo(again.op).await;
        assert_eq!(world.tree().await, "f: a@A");
    })
}

#[test]
fn a_file_of_any_size_keeps_its_id() {
    let long = numbered(9_000, |number| format!("{number:0999}"));
    for text in [Vec::new(), vec![0; 200_000], long.into_bytes()] {
        run(async |world| {
            let [f] = world.start_with([("f", "1")]).await;
            world.land('A', [put(&f, "a")]).await;
            let held = world.land('B', [put(&f, "b"), create("new", text.clone())]).await;
            let kept = world.decide('C', keep("B")).await;
            let (new, digests) = (world.read("new").await, world.admin.digest().await.unwrap().0);
            assert!(held.files.iter().any(|it| it.view.file == new.file));
            assert_eq!(
                new.lines.blob.as_ref().map_or(Hash::of(&new.lines.text), |it| it.hash),
                Hash::of(&text)
            );
            assert_eq!(world.admin.whole_of(new.file.0.op).await.unwrap(), held.op);

            world.undo(kept.op).await;
            assert_eq!(world.tree().await, "f: a@A");
            world.decide('C', keep("B")).await;
            world.now().await;
            let again = world.admin.digest().await.unwrap().0;
            assert_eq!(
                (again.tree, again.attribution),
                (digests.tree, digests.attribution),
                "{}",
                text.len()
            );
        })
    }
}

#[test]
fn one_of_two_edits_that_were_kept_in_a_joined_file_is_undone_alone() {
    run(async |world| {
        let [f, g] = world.start_with([("f", "1 2"), ("g", "1")]).await;
        let late = world.plan('B', [to(&f, Wish::Move("new".into())), put(&g, "b")]).await;
        world.land('A', [create("new", lines("a"))]).await;
        world.by('B').land(late, "").await.unwrap();
        world.decide('A', ogv_client::Choice::All).await;
        let first = world.by('C').sign(world.plan('C', [put(&f, "1 c 2")]).await, "").unwrap();
        world.by('C').deliver(&first).await.unwrap();
        let second = world.land('D', [put(&first.applied_to(&f).unwrap().into(), "1 c d 2")]).await;
        world.decide('A', ogv_client::Choice::All).await;
        assert_eq!(world.blame("new").await, "a@A 1 c@C d@D 2");
        assert_eq!(world.undo(second.op).await.left.len(), 0);
        assert_eq!(world.tree().await, "g: b@B | new: a@A 1 c@C 2");
    })
}
