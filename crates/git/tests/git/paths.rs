//! Which file a path of Git's means, once people have moved files or an import was cut short.

use ogv_git::{Export, ObjectId};

use crate::world::{Tree, World, lines, tree};

async fn import(world: &World, parent: ObjectId, files: &[(&str, &str)]) -> ObjectId {
    let commit = world.commit("ben", &[parent], &tree(files));
    world.import(commit).await;
    commit
}

async fn rename(world: &World, from: &str, to: &str) {
    world.change(from, |draft, view| draft.rename(view, to.into())).await;
}

#[tokio::test]
async fn files_that_people_have_shifted_get_their_own_edits_however_many_imports_later() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("a", "one two"), ("b", "three four")]));
    world.import(base).await;
    rename(&world, "b", "c").await;
    rename(&world, "a", "b").await;
    world.create("a", "one two mine").await;
    let tip = import(&world, base, &[("a", "one two"), ("b", "three four"), ("other", "x")]).await;
    let tip = import(&world, tip, &[("a*", "one two"), ("b", "three four")]).await;
    let tip = import(&world, tip, &[("a*", "one two"), ("b", "B three four")]).await;
    import(&world, tip, &[("a*", "A one two"), ("b", "B three four")]).await;
    assert_eq!(
        world.tree().await,
        tree(&[("a", "one two mine"), ("b*", "A one two"), ("c", "B three four")])
    );
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn once_git_has_merged_an_export_its_paths_mean_the_files_of_that() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("a", "one two")]));
    world.import(base).await;
    rename(&world, "a", "b").await;
    world.create("a", "three four").await;
    let to = Export { repository: world.repo.path(), branch: "ogv", message: "Export" };
    let export = ogv_git::export(&world.client, &to, |_, _| ()).await.unwrap().commit;
    rename(&world, "a", "c").await;
    world.create("a", "three four five").await;
    let tip = import(&world, export, &[("a", "three four"), ("b", "one two"), ("other", "x")]).await;
    import(&world, tip, &[("a", "A three four"), ("b", "B one two")]).await;
    assert_eq!(
        world.tree().await,
        tree(&[("a", "three four five"), ("b", "B one two"), ("c", "A three four")])
    );
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn a_file_that_is_held_at_a_taken_path_is_not_mistaken_for_the_one_that_has_it() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "x")]));
    world.import(base).await;
    world.create("new", "mine").await;
    let tip = import(&world, base, &[("f", "x"), ("new", "one two")]).await;
    let tip = import(&world, tip, &[("f", "x"), ("new", "one two three")]).await;
    assert_eq!(world.conflicts().await.len(), 1);
    import(&world, tip, &[("f", "x"), ("free", "one two three")]).await;
    assert_eq!(world.tree().await, tree(&[("f", "x"), ("free", "one two three"), ("new", "mine")]));
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn work_on_what_an_interrupted_merge_had_brought_is_merged_with_the_rest_of_it() {
    let world = World::new().await;
    let base = world.commit("ana", &[], &tree(&[("f", "a b c d e f g")]));
    let main = world.commit("ben", &[base], &tree(&[("f", "ben b c d e f g")]));
    let mut files = tree(&[("f", "a b c cy e f g"), ("edited", "1 2 3 4 5"), ("moved", "6 7 8 9")]);
    let one = world.commit("cy", &[base], &files);
    // Too large for one batch, so the side commits land before the merge is read.
    files.extend(Tree::from([("large".into(), crate::history::noise(1, 10 << 20))]));
    let two = world.commit("cy", &[one], &files);
    let merged =
        [("f", "ben b c cy e f eve"), ("edited", "1 2 3 4 eve"), ("moved", "6 7 8 eve"), ("late", "missing")];
    let merge = world.commit("eve", &[main, two], &tree(&merged));
    let lost = world.repo.write_blob(lines("missing")).unwrap().to_string();
    std::fs::remove_file(world.repo.path().join("objects").join(&lost[..2]).join(&lost[2..])).unwrap();
    world.try_import(merge).await.unwrap_err();

    world.write("f", "ben b c mine e f g").await;
    world.write("edited", "1 mine 3 4 5").await;
    rename(&world, "moved", "here").await;
    world.try_import(merge).await.unwrap_err();
    gix::open(world.repo.path()).unwrap().write_blob(lines("missing")).unwrap();
    world.import(merge).await;
    assert_eq!(Vec::from_iter(world.tree().await.into_keys()), ["edited", "f", "here", "late"]);
    assert_eq!(world.blame("f").await, "ben@ben b@ana c@ana mine@admin e@ana f@ana eve@eve");
    assert_eq!(world.blame("edited").await, "1@cy mine@admin 3@cy 4@cy eve@eve");
    assert_eq!(world.blame("here").await, "6@cy 7@cy 8@cy eve@eve");
    assert_eq!(world.conflicts().await, [""; 0]);
}

#[tokio::test]
async fn gits_delete_of_a_file_that_an_export_has_converted_is_applied() {
    let world = World::new().await;
    let attributes = Tree::from([(".gitattributes".into(), b"*.txt text\n*.bin filter=lfs\n".into())]);
    let base = world.commit("ana", &[], &attributes);
    world.import(base).await;
    let mut draft = ogv_edit::Draft::new();
    for (path, bytes) in [("a.txt", b"one\r\n".into()), ("b.bin", vec![0; 9]), ("c.bin", vec![0; 1 << 20])] {
        draft.create(ogv_core::Entry { path: path.into(), mode: ogv_core::Mode::File }, bytes).unwrap();
    }
    world.client.land(draft, "By hand").await.unwrap();
    let to = Export { repository: world.repo.path(), branch: "ogv", message: "Export" };
    let export = ogv_git::export(&world.client, &to, |_, _| ()).await.unwrap().commit;
    world.import(world.commit("ben", &[export], &attributes)).await;
    assert_eq!((world.tree().await, world.conflicts().await), (attributes, vec![]));
}

#[tokio::test]
async fn a_key_file_stays_in_git_alone() {
    let world = World::new().await;
    let public = ogv_core::SecretKey::from_seed([1; 32]).public();
    let key = format!(r#"{{"format":1,"public":"{public}","secret":"{}"}}"#, "01".repeat(32));
    let base = world.commit("ana", &[], &tree(&[("a", "one"), ("deploy.json", &key)]));
    let report = world.import(base).await;
    assert_eq!(Vec::from_iter(report.refused.into_keys()), ["deploy.json".into()]);
    assert_eq!(world.tree().await, tree(&[("a", "one")]));

    // Merging an export neither removes it from Git, nor brings it back.
    let to = Export { repository: world.repo.path(), branch: "ogv", message: "Export" };
    let exported_keys = async || {
        let export = ogv_git::export(&world.client, &to, |_, _| ()).await.unwrap().commit;
        let git = world.git();
        git.changes(git.tree(None).unwrap(), git.tree(Some(export)).unwrap()).unwrap().refused.len()
    };
    world.create("b", "two").await;
    assert_eq!(exported_keys().await, 1);
    import(&world, base, &[("a", "one")]).await;
    assert_eq!(exported_keys().await, 0);
}
