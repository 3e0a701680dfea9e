//! Importing newer commits after people have worked in ogv.

use ogv_edit::{Decision, Draft};
use ogv_git::ObjectId;

use crate::world::{World, lines, tree};

async fn imported(files: &[(&str, &str)]) -> (World, ObjectId) {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(files));
    world.import(base).await;
    (world, base)
}

#[tokio::test]
async fn changes_that_are_apart_are_both_kept_also_through_a_merge() {
    let (world, base) = imported(&[("f", "a b c d e f g")]).await;
    world.write("f", "a b c mine e f g").await;
    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e f g")]));
    let side = world.commit("cy", &[base], &tree(&[("f", "a b c d e f cy")]));
    world.import(world.commit("eve", &[main, side], &tree(&[("f", "ben b c d e f cy")]))).await;

    assert_eq!(world.blame("f").await, "ben@ben b@ana c@ana mine@admin e@ana f@ana cy@cy");
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_clash_is_a_conflict_between_the_two_authors_and_displaces_no_later_work() {
    let (world, base) = imported(&[("f", "a b c d e"), ("g", "x")]).await;
    world.write("f", "mine b c d e").await;
    world.write("f", "mine again b c d e").await;
    let mut tip = base;
    for words in ["a b c d e1", "a b c d e2", "a b c d e3", "ben b c d e3", "ben b c d e4"] {
        tip = world.commit("ben", &[tip], &tree(&[("f", words), ("g", words)]));
    }
    assert_eq!(world.import(tip).await.clashes.len(), 1);
    assert_eq!(world.tree().await, tree(&[("f", "mine again b c d e3"), ("g", "ben b c d e4")]));
    assert_eq!(world.conflicts().await, ["f: admin ben"]);

    // Once it is decided, later commits do not bring it back.
    let (view, mut draft) = (world.conflicted().await.remove(0), Draft::new());
    let kept = view.source(view.conflicts[0].contenders[0].source).edit;
    draft.decide(&view, &[], view.conflicts[0].id, &Decision::Keep(kept)).unwrap();
    world.client.land(draft, "Keep mine").await.unwrap();
    world.import(world.commit("cy", &[tip], &tree(&[("f", "ben b cy c d e4")]))).await;
    assert_eq!(world.tree().await, tree(&[("f", "mine again b cy c d e3")]));
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_file_is_followed_to_where_people_moved_it_however_many_imports_ago() {
    let (world, mut tip) = imported(&[("old", "a b c")]).await;
    world.change("old", |draft, view| draft.rename(view, "new".into())).await;
    for words in ["a b c d", "a b c d e"] {
        tip = world.commit("ben", &[tip], &tree(&[("old", words)]));
        world.import(tip).await;
        assert_eq!(world.tree().await, tree(&[("new", words)]));
    }
}

#[tokio::test]
async fn deletes_moves_and_new_files_that_clash_are_conflicts() {
    let (world, base) = imported(&[("edited", "a b"), ("deleted", "c d"), ("moved", "e f")]).await;
    world.write("edited", "a b mine").await;
    world.change("deleted", |draft, view| draft.delete(view)).await;
    world.change("moved", |draft, view| draft.rename(view, "here".into())).await;
    world.create("added", "mine").await;
    let files = tree(&[("deleted", "c d ben"), ("there", "e f"), ("added", "ben")]);
    assert_eq!(world.import(world.commit("ben", &[base], &files)).await.clashes.len(), 4);

    let paths = Vec::from_iter(world.conflicts().await.into_iter().filter(|it| it.ends_with("ben")));
    assert_eq!(
        Vec::from_iter(paths.iter().filter_map(|it| it.split(':').next())),
        ["added", "deleted", "edited", "here"]
    );
    assert_eq!(world.tree().await, tree(&[("added", "mine"), ("edited", "a b mine"), ("here", "e f")]));
}

#[tokio::test]
async fn a_line_that_git_takes_out_and_brings_back_is_not_mistaken_for_one_that_is_there() {
    let (world, base) = imported(&[("f", "a b back c")]).await;
    world.write("f", "mine b back c").await;
    let out = world.commit("ben", &[base], &tree(&[("f", "a b c")]));
    world.import(out).await;
    world.write("f", "mine b more c").await;
    // Git changes the line that people changed too, so no view since the first takes this commit.
    world.import(world.commit("cy", &[out], &tree(&[("f", "cy b back c")]))).await;

    let view = world.conflicted().await.remove(0);
    let mut contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
    let own = contenders.find(|each| view.source(each.source).vouched.as_deref() == Some("cy")).unwrap();
    let versions = ogv_edit::versions(&view, &[vec![view.source(own.source).edit]]).unwrap().remove(0);
    assert_eq!(versions.theirs, lines("cy b back c"));
}

#[tokio::test]
async fn a_change_that_both_made_is_made_once() {
    let (world, base) = imported(&[("f", "a b c"), ("gone", "x")]).await;
    world.write("f", "a b same c").await;
    world.create("added", "same").await;
    world.change("gone", |draft, view| draft.delete(view)).await;
    world.import(world.commit("ben", &[base], &tree(&[("f", "a b same c"), ("added", "same")]))).await;

    assert_eq!(world.tree().await, tree(&[("f", "a b same c"), ("added", "same")]));
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_change_that_people_have_made_and_replaced_is_held() {
    let (world, base) = imported(&[("f", "a b c")]).await;
    world.write("f", "a b same c").await;
    world.write("f", "a b better c").await;
    world.import(world.commit("ben", &[base], &tree(&[("f", "a b same c")]))).await;

    assert_eq!(world.tree().await, tree(&[("f", "a b better c")]));
    assert_eq!(world.conflicts().await, ["f: admin ben"]);
}

#[tokio::test]
async fn a_second_import_gives_way_to_one_that_is_running() {
    let (world, mut tip) = imported(&[("f", "0")]).await;
    for number in 1..200 {
        tip = world.commit("ben", &[tip], &tree(&[("f", &number.to_string())]));
    }
    let (git, begun) = (world.git(), tokio::sync::Notify::new());
    let what = ogv_git::Import { tip, tags: false };
    let first = ogv_git::import(&world.client, &git, &what, |done, _| {
        if done == 3 {
            begun.notify_one();
        }
    });
    let second = async {
        begun.notified().await;
        world.try_import(tip).await
    };
    let (first, second) = tokio::join!(first, second);
    assert_eq!(first.unwrap().commits, 199);
    assert!(second.unwrap_err().retryable());
    assert_eq!((world.blame("f").await, world.conflicts().await), ("199@ben".into(), vec![]));
}

/// Makes the same decision on every open conflict.
async fn decide_all(world: &World, decision: Decision) {
    while let Some(view) = world.conflicted().await.pop() {
        let mut draft = Draft::new();
        draft.decide(&view, &[], view.conflicts[0].id, &decision).unwrap();
        world.client.land(draft, "Decide").await.unwrap();
    }
}

#[tokio::test]
async fn a_line_that_people_moved_is_neither_doubled_nor_removed_unheard() {
    for gits in ["a c d e f g h", "a c d b e f g h"] {
        let (world, base) = imported(&[("f", "a b c d e f g h")]).await;
        world.write("f", "a c d e f g b h").await;
        world.import(world.commit("ben", &[base], &tree(&[("f", gits)]))).await;
        assert_eq!(world.conflicts().await, ["f: admin ben"]);
    }
}

#[tokio::test]
async fn a_held_removal_is_of_the_line_that_git_has_brought_back() {
    let (world, mut tip) = imported(&[("f", "a b c d e")]).await;
    world.write("f", "mine b c d e").await;
    for words in ["a b c new e", "a b c d e", "a"] {
        tip = world.commit("ben", &[tip], &tree(&[("f", words)]));
    }
    world.import(tip).await;
    decide_all(&world, Decision::All).await;
    assert_eq!(world.tree().await, tree(&[("f", "mine")]));
}

#[tokio::test]
async fn a_held_commit_does_not_redo_a_dropped_one_beside_it() {
    for (dropped, next) in [("one b c e f", "two b c next f"), ("one b c x e f", "two b c x next f")] {
        let (world, base) = imported(&[("f", "a b c d e f")]).await;
        world.write("f", "mine b c d e f").await;
        let first = world.commit("ben", &[base], &tree(&[("f", dropped)]));
        world.import(first).await;
        decide_all(&world, Decision::Drop).await;
        world.import(world.commit("cy", &[first], &tree(&[("f", next)]))).await;
        decide_all(&world, Decision::All).await;
        assert_eq!(world.tree().await, tree(&[("f", "mine two b c d next f")]));
    }
}

/// People change a file, and Git's versions of it are imported one by one. `ALL` and `DROP` decide what is open.
async fn after_all_is_kept(start: &str, mine: &str, steps: &[&str]) -> World {
    let (world, mut tip) = imported(&[("f", start)]).await;
    world.write("f", mine).await;
    for step in steps.iter().chain(&["ALL"]) {
        match *step {
            "ALL" => decide_all(&world, Decision::All).await,
            "DROP" => decide_all(&world, Decision::Drop).await,
            words => {
                tip = world.commit("ben", &[tip], &tree(&[("f", words)]));
                world.import(tip).await;
            }
        }
    }
    world
}

#[tokio::test]
async fn a_commit_is_made_to_the_lines_that_gits_earlier_ones_wrote() {
    for (mine, steps, right) in [
        ("mine b c d", &["try b c d", "a b c d", "ALL", "b c d"][..], "mine b c d"),
        ("a b mine d", &["a git c d", "DROP", "a git debug c d", "a git c d"], "a b mine d"),
        ("a b c d mine", &["a b try", "a b c d", "a b later d"], "a b later d mine"),
    ] {
        let world = after_all_is_kept("a b c d", mine, steps).await;
        assert_eq!(world.tree().await, tree(&[("f", right)]), "{steps:?}");
    }
}

async fn import_each(world: &World, mut tip: ObjectId, commits: &[(&str, &str)]) -> ObjectId {
    for (author, words) in commits {
        tip = world.commit(author, &[tip], &tree(&[("f", words)]));
        world.import(tip).await;
    }
    tip
}

async fn keep_gits(world: &World) {
    let view = world.conflicted().await.remove(0);
    let held = view.conflicts[0].contenders.iter().find(|it| !it.in_tree).unwrap();
    decide_all(world, Decision::Keep(view.source(held.source).edit)).await;
}

#[tokio::test]
async fn later_commits_join_the_held_one_and_each_line_keeps_its_author() {
    let (world, base) = imported(&[("f", "a b c d e f g")]).await;
    world.write("f", "mine d e f g").await;
    import_each(&world, base, &[("ben", "a ben c d e f g"), ("cy", "a ben c d e f cy")]).await;
    assert_eq!(world.conflicts().await, ["f: admin cy"]);
    keep_gits(&world).await;
    assert_eq!(world.blame("f").await, "a@ana ben@ben c@ana d@ana e@ana f@ana cy@cy");
}

#[tokio::test]
async fn a_revert_of_what_clashes_closes_the_conflict_and_lands_the_rest() {
    let (world, base) = imported(&[("f", "a b c d e")]).await;
    world.write("f", "mine b c d e").await;
    import_each(&world, base, &[("ben", "try b c d ben"), ("cy", "a b c d ben")]).await;
    assert_eq!(world.conflicts().await, [""; 0]);
    assert_eq!(world.blame("f").await, "mine@admin b@ana c@ana d@ana ben@ben");
}

#[tokio::test]
async fn a_merge_that_clashes_is_held_against_peoples_edit_with_its_side_commits_lines() {
    let (world, base) = imported(&[("f", "a b c d e f g")]).await;
    world.write("f", "a b c mine e f g").await;
    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e f g")]));
    let side = world.commit("cy", &[base], &tree(&[("f", "a b c one e f two")]));
    world.import(world.commit("eve", &[main, side], &tree(&[("f", "ben b c one e f two")]))).await;
    assert_eq!(world.tree().await, tree(&[("f", "ben b c mine e f g")]));
    assert_eq!(world.conflicts().await, ["f: admin eve"]);
    keep_gits(&world).await;
    assert_eq!(world.blame("f").await, "ben@ben b@ana c@ana one@cy e@ana f@ana two@cy");
}

#[tokio::test]
async fn keeping_gits_side_of_a_move_spares_peoples_work_between_its_ends() {
    let (world, base) = imported(&[("f", "a b c d e f g h i")]).await;
    world.write("f", "a c d mine f g h b i").await;
    import_each(&world, base, &[("ben", "a b c d e f g h ben i")]).await;
    keep_gits(&world).await;
    assert_eq!(world.tree().await, tree(&[("f", "a b c d mine f g h ben i")]));
}

#[tokio::test]
async fn equal_new_lines_at_different_places_are_no_clash() {
    let (world, base) = imported(&[("f", "a b c")]).await;
    world.write("f", "mine return a b c").await;
    import_each(&world, base, &[("ben", "a b c ben return")]).await;
    assert_eq!(world.tree().await, tree(&[("f", "mine return a b c ben return")]));
}

#[tokio::test]
async fn git_has_one_held_edit_of_a_deleted_file_a_binary_or_a_name() {
    let (world, mut tip) = imported(&[("gone", "a b"), ("binary", "\0"), ("moved", "x y")]).await;
    world.change("gone", |draft, view| draft.delete(view)).await;
    world.write("binary", "\0mine").await;
    world.change("moved", |draft, view| draft.rename(view, "here".into())).await;
    for author in ["ben", "cy"] {
        let (text, binary) = (format!("a b {author}"), format!("\0{author}"));
        tip = world.commit(author, &[tip], &tree(&[("gone", &text), ("binary", &binary), (author, "x y")]));
        world.import(tip).await;
    }
    assert_eq!(world.conflicts().await, ["binary: admin cy", "gone: cy", "here: admin cy"]);
}

#[tokio::test]
async fn both_sides_entries_in_a_list_land() {
    let files = |entries| [(".ogvrules", "list=all"), ("list", entries)];
    let (world, base) = imported(&files("a b")).await;
    world.write("list", "a b mine").await;
    let done = world.import(world.commit("ben", &[base], &tree(&files("a b ben")))).await;
    assert_eq!((done.clashes.len(), &*world.blame("list").await), (0, "a@ana b@ana mine@admin ben@ben"));
}

#[tokio::test]
async fn a_commit_finds_gits_lines_in_the_file_that_they_were_joined_to() {
    let (world, base) = imported(&[("other", "x")]).await;
    world.create("f", "mine").await;
    let tip = import_each(&world, base, &[("ben", "a b c")]).await;
    let conflict =
        world.client.conflict_page(&Default::default(), None, 1).await.unwrap().conflicts.remove(0);
    world.client.choose(&conflict.seen, ogv_client::Choice::All, "Join").await.unwrap();
    import_each(&world, tip, &[("cy", "a cy c")]).await;
    assert_eq!(world.conflicts().await, [""; 0]);
    assert_eq!(world.blame("f").await, "mine@admin a@ben cy@cy c@ben");
}

#[tokio::test]
async fn a_commit_replaces_a_chain_that_an_earlier_release_held() {
    let (world, base) = imported(&[("f", "a b c d e")]).await;
    let (mut view, mut tip) = (world.client.read_path("f").await.unwrap(), base);
    world.write("f", "mine b c d e").await;
    // Each was built on the last, and named no blobs.
    for (number, words) in [(2, "one b c d ben"), (3, "two b c d ben")] {
        tip = world.commit("ben", &[tip], &tree(&[("f", words)]));
        let labels = [
            ("import", "1".into()),
            ("exact", "true".into()),
            ("number", number.to_string()),
            ("commit", tip.to_string()),
        ];
        let labels = labels.map(|(key, value)| (format!("git.{key}"), value)).into();
        let (mut draft, about) =
            (Draft::new(), ogv_edit::About { labels, vouched: Some("ben".into()), ..world.client.about("") });
        draft.write(&view, lines(words)).unwrap();
        draft.wait(view.file);
        let sealed = draft.seal(world.client.signer(), &about).unwrap();
        view = ogv_edit::view_after(&view, &sealed).unwrap();
        let saving = ogv_core::api::Saving { ops: sealed.submissions().concat(), ..Default::default() };
        world.client.save(saving).await.remove(0).unwrap();
    }
    assert_eq!(world.conflicts().await, ["f: admin ben ben"]);
    import_each(&world, tip, &[("cy", "three b c d ben")]).await;
    assert_eq!(world.conflicts().await, ["f: admin cy"]);
    decide_all(&world, Decision::All).await;
    assert_eq!(world.blame("f").await, "mine@admin three@cy b@ana c@ana d@ana ben@ben");
}

#[tokio::test]
async fn keeping_gits_side_spares_a_line_that_both_sides_moved_to_one_place() {
    let (world, base) = imported(&[("f", "a b c d e f g h")]).await;
    world.write("f", "h a b c d e f g").await;
    let files = tree(&[("f", "h a b c d e f ben")]);
    world.import(world.commit("ben", &[base], &files)).await;
    let (view, mut draft) = (world.conflicted().await.remove(0), Draft::new());
    let kept = view.source(view.conflicts[0].contenders[1].source).edit;
    draft.decide(&view, &[], view.conflicts[0].id, &Decision::Keep(kept)).unwrap();
    world.client.land(draft, "Keep Git's").await.unwrap();
    assert_eq!(world.tree().await, files);
}

#[tokio::test]
async fn a_held_delete_outlasts_another_file_of_gits_at_its_path() {
    let (world, mut tip) = imported(&[("f", "a b")]).await;
    world.write("f", "a b mine").await;
    for files in [&[][..], &[("f", "other")], &[]] {
        tip = world.commit("ben", &[tip], &tree(files));
    }
    world.import(tip).await;
    assert_eq!(world.conflicts().await, ["f: ben"]);
}

#[tokio::test]
async fn the_delete_of_an_edited_file_is_held_if_that_came_in_parts() {
    let (world, base) = imported(&[("f", "a")]).await;
    let link = world.commit("ben", &[base], &tree(&[("f@", "target"), ("new", "a b")]));
    world.import(link).await;
    world.write("new", "a b mine").await;
    world.import(world.commit("cy", &[link], &tree(&[("f@", "target")]))).await;
    assert_eq!(world.conflicts().await, ["new: cy"]);
}
