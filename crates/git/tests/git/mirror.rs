//! A mirror that is behind, its packs and its tags.

use std::process::Command;

use ogv_core::{Entry, Mode};
use ogv_edit::{About, Draft};
use ogv_git::{Export, Mirror, Tags};

use crate::world::{World, read_tree, tree};

fn to(world: &World) -> Export<'_> {
    Export { repository: world.repo.path(), branch: "out", message: "Export" }
}

fn git(world: &World, arguments: &str) -> String {
    let ran =
        Command::new("git").arg("-C").arg(world.repo.path()).args(arguments.split(' ')).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    String::from_utf8(ran.stdout).unwrap().trim().into()
}

/// 600 new files, whose stamps are so many milliseconds apart.
async fn create_many(world: &World, directory: &str, apart: u64) {
    let create = |number: u64| {
        let mut draft = Draft::new();
        draft
            .create(
                Entry {
                    path: format!("{directory}/{}/{number}", number % 20).as_str().into(),
                    mode: Mode::File,
                },
                "a\n",
            )
            .unwrap();
        let about = About { stamp: 1_700_000_000_000 + number * apart, ..world.client.about("Create") };
        draft.seal(world.client.signer(), &about).unwrap().submissions().concat()
    };
    world.client.submit((1000..1600).flat_map(create).collect()).await.unwrap();
}

#[tokio::test]
async fn only_a_rush_becomes_one_commit() {
    let world = World::new().await;
    create_many(&world, "calm", 1000).await;
    create_many(&world, "rush", 1).await;
    world.create("last", "a").await;
    let mut mirror = Mirror::new(to(&world));
    let done = mirror.catch_up(&world.client).await.unwrap();
    assert_eq!(world.git_tree(done.commit), world.tree().await);
    assert_eq!(git(&world, "rev-list --count --no-merges --min-parents=1 out"), "602");
    assert!(git(&world, "log -1 out~").contains("Co-authored-by: admin"));

    create_many(&world, "again", 2).await;
    let done = mirror.catch_up(&world.client).await.unwrap();
    assert_eq!((done.commits, done.files, world.git_tree(done.commit)), (1, 600, world.tree().await));
    git(&world, "fsck --strict");
}

#[tokio::test]
async fn many_rounds_leave_few_packs_and_nothing_else() {
    let world = World::new().await;
    let (mut mirror, packs) = (Mirror::new(to(&world)), world.repo.path().join("objects/pack"));
    std::fs::create_dir_all(packs.join("../info/ogv-packs")).unwrap();
    for of_a_killed_export in ["tmp_ogv_1", "../info/ogv-packs/pack-1", "pack-1.pack", "pack-1.keep"] {
        std::fs::write(packs.join(of_a_killed_export), "").unwrap();
    }
    for round in 0..40 {
        world.create(&format!("d/{round}"), &format!("line {}", round % 7)).await;
        assert_eq!(mirror.catch_up(&world.client).await.unwrap().commits, 1);
    }
    let counts = git(&world, "count-objects -v");
    assert!(["count: 0\n", "packs: 10\n", "\ngarbage: 0\n"].iter().all(|it| counts.contains(it)), "{counts}");
    assert_eq!(packs.read_dir().unwrap().count(), 20);
    assert_eq!((git(&world, "fsck --strict"), git(&world, "rev-list --count out")), ("".into(), "40".into()));
}

#[tokio::test]
async fn no_pack_is_joined_while_git_collects_garbage() {
    let world = World::new().await;
    let (mut mirror, running) = (Mirror::new(to(&world)), world.repo.path().join("gc.pid"));
    let mut round = async |number: u32| {
        world.create(&number.to_string(), "line").await;
        mirror.catch_up(&world.client).await.unwrap();
        world.repo.path().join("objects/pack").read_dir().unwrap().count() as u32 / 2
    };
    std::fs::write(&running, "").unwrap();
    for number in 1..=17 {
        assert_eq!(round(number).await, number);
    }
    std::fs::remove_file(running).unwrap();
    assert_eq!(round(18).await, 1);
}

#[tokio::test]
async fn each_tag_has_its_tree_on_the_branch_or_beside_it() {
    let world = World::new().await;
    let (client, base) = (&world.client, world.commit("ana", &[], &tree(&[("f", "a")])));
    world.import(base).await;
    git(&world, &format!("tag gits {base}"));
    client.tag("imported").await.unwrap();
    for name in ["gits", "gits/inner", "a..b", "skipped"] {
        world.write("f", name).await;
        client.tag(name).await.unwrap();
    }
    world.create("g", "later").await;
    ogv_git::export(client, &to(&world), |_, _| ()).await.unwrap();
    world.write("g", "released").await;
    client.tag("v1").await.unwrap();
    world.write("g", "newest").await;
    let done = Mirror::new(to(&world)).catch_up(client).await.unwrap();
    world.write("g", "not yet").await;
    client.tag("ahead").await.unwrap();

    let tagging = Tags::default().write(&client.at(done.token.clone()), &to(&world)).await.unwrap();
    assert_eq!(tagging.made, ["imported", "skipped", "v1"]);
    assert_eq!(Vec::from_iter(tagging.refused.keys()), ["a..b", "gits/inner"]);
    let commit = |name: &str| world.git().resolve(name).unwrap();
    for name in &tagging.made {
        let exact = client.at(client.at_named(name).await.unwrap().token());
        assert_eq!(world.git_tree(commit(name)), read_tree(&exact).await);
    }
    assert_eq!(["gits", "imported", "skipped~"].map(commit), [base; 3]);
    assert!(git(&world, "describe out").starts_with("v1-1-"));
    assert_eq!((git(&world, "fsck --strict"), commit("out")), ("".into(), done.commit));
    assert!(Tags::default().write(&client.at(done.token), &to(&world)).await.unwrap().made.is_empty());
}
