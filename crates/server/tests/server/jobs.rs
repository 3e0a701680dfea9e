//! The Rust client's jobs, across shards and regions.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::api::{Call, Content, Filter, OpKind, Reply, Target};
use ogv_core::{Blob, Code, Cut, Hash, RepoPath, Signed};
use ogv_edit::{Decision, Draft};

use crate::fixture::{Fixture, create, entry, noise};

async fn blame(client: &Client, path: &str) -> Vec<String> {
    let blame = client.blame(Target::Path(path.into()), None).await.unwrap();
    blame
        .lines()
        .map(|line| format!("{}@{}", str::from_utf8(line.text).unwrap().trim_end(), line.name))
        .collect()
}

async fn messages(client: &Client, filter: Filter) -> Vec<String> {
    client.log(filter).map_ok(|summary| summary.message).try_collect().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn rivals_in_two_regions_see_their_conflict_and_decide_it() {
    let fixture = Fixture::start(6, 3).await;
    let (admin, regions) = (&fixture.admin, fixture.admin.cluster().layout().layout.regions());
    let base = create(admin, "retry.toml", "[retry]\nlimit = 3\n").await.token;
    admin.tag("base").await.unwrap();
    let mut watch = admin.watch(base.clone(), "retry.toml".into());
    let (mut agents, mut drafts) = (Vec::new(), Vec::new());
    for (name, region) in [("five", &regions[1]), ("nine", &regions[2])] {
        let (agent, mut draft) = (fixture.agent(name).await.in_region(region).unwrap(), Draft::new());
        draft
            .splice(&agent.read_path("retry.toml").await.unwrap(), 1..2, format!("limit = {name}\n"))
            .unwrap();
        drafts.push(agent.seal(draft, name).unwrap());
        agents.push(agent);
    }
    let first = agents[0].land_sealed(&drafts[0]).await.unwrap();
    agents[1].observe(&first.token).unwrap();
    let second = agents[1].land_sealed(&drafts[1]).await.unwrap();
    assert_eq!((first.conflicts.len(), second.conflicts.len(), second.read_back), (0, 1, true));
    while watch.try_next().await.unwrap().unwrap().opened.is_empty() {}

    let (file, id) = admin.find_conflict(&second.conflicts[0].short()).await.unwrap();
    let seen = admin.conflicts(Target::File(file), Some(id)).await.unwrap();
    let told = BTreeSet::from_iter(seen.operations.values().map(|signed| &signed.op.message[..]));
    assert_eq!(told, ["five", "nine"].into());
    let held = seen.view.source(seen.view.conflicts[0].contenders[1].source);
    let decided = admin.decide(file, id, &Decision::Keep(held.edit), "decided").await.unwrap();
    assert_eq!(decided.conflicts, []);

    let winner = seen.authors.name(held);
    let mut digests = Vec::new();
    for region in &regions {
        let there = admin.in_region(region).unwrap();
        assert_eq!(
            blame(&there, "retry.toml").await,
            ["[retry]@admin".into(), format!("limit = {winner}@{winner}")]
        );
        digests.push(there.at(decided.token.clone()).digest().await.unwrap().0);
    }
    assert_eq!(digests, [digests[0]; 3]);
    assert_eq!(
        admin.at_named("base").await.unwrap().cat("retry.toml").await.unwrap(),
        "[retry]\nlimit = 3\n"
    );
    assert_eq!(admin.tag("base").await.unwrap_err().code, Code::Invalid);

    let of_file = Filter { scope: Some("retry.toml".into()), ..Filter::default() };
    assert_eq!(messages(admin, of_file.clone()).await.len(), 4);
    assert_eq!(messages(admin, Filter { author: Some("nine".into()), ..of_file }).await, ["nine"]);
    assert_eq!(messages(admin, Filter { author: Some("five".into()), ..Filter::default() }).await, ["five"]);
    let all: Vec<_> = admin.log(Filter::default()).try_collect().await.unwrap();
    assert_eq!((all.len(), all[0].id), (9, decided.op));
    assert_eq!(all.last().unwrap().kind, OpKind::Genesis);
    let shown = admin.show(&first.op.short()).await.unwrap();
    assert_eq!((&shown.author.grant.name[..], &shown.paths[&file]), ("five", &"retry.toml".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_change_comes_back_exact() {
    let fixture = Fixture::start(6, 3).await;
    let (admin, large) = (&fixture.admin, noise(9 << 20));
    // Sent to a second node, it could be saved again after this token, and would then be among those that may differ.
    let before = create(&admin.on_node(ogv_core::NodeId(0)), "first", "").await.token;
    let files =
        (0..9000).map(|n| (RepoPath::new(format!("d{}/f{n}", n % 7)), format!("line {n}\n").repeat(n % 40)));
    let (files, mut draft) = (BTreeMap::from_iter(files), Draft::new());
    for (path, text) in &files {
        draft.create(entry(&path.to_string()), text.clone()).unwrap();
    }
    draft.create(entry("large"), large.clone()).unwrap();
    let landed = admin.land(draft, "many").await.unwrap();
    assert!(landed.read_back && landed.conflicts.is_empty());

    let mut out = admin.checkout(RepoPath::default()).try_concat().await.unwrap();
    out.sort_by(|a, b| a.entry.cmp(&b.entry));
    assert_eq!(out.len(), 9002);
    for (got, (path, text)) in out.iter().zip(&files) {
        assert_eq!((&got.entry.path, &got.content), (path, &Content::Text(text.clone().into())));
    }
    let (ids, contents): (Vec<_>, Vec<_>) =
        out.iter().rev().map(|got| (got.file, got.content.clone())).unzip();
    assert!(admin.contents(&ids).await.unwrap() == contents);
    assert!(admin.cat("large").await.unwrap() == large);
    assert_eq!(admin.changed(before, RepoPath::default()).try_collect::<Vec<_>>().await.unwrap().len(), 9001);
    assert_eq!(admin.show(&landed.op.to_string()).await.unwrap().paths.len(), 9001);

    let Content::Blob(blob) = &contents[0] else { panic!("a large file is a blob") };
    let wrong = Blob { hash: Hash::of(b"other"), ..blob.clone() };
    assert_eq!(admin.blob(&wrong).try_collect::<Vec<_>>().await.unwrap_err().code, Code::Corrupt);

    let mut known = BTreeSet::from([admin.cluster().repository()]);
    let mut packs = admin.packs(Cut::default());
    while let Some(pack) = packs.try_next().await.unwrap() {
        for signed in pack.ops.into_iter().map(|bytes| Signed::decode(bytes).unwrap()) {
            assert!(signed.op.parents.iter().all(|parent| known.contains(parent)));
            known.insert(signed.id);
        }
    }
    assert_eq!(known.len() as u64, admin.digest().await.unwrap().0.operations);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_of_the_log_ends_early_among_large_operations_and_loses_none() {
    let fixture = Fixture::start(1, 1).await;
    let (admin, mut ops) = (&fixture.admin, Vec::new());
    for number in 0..12 {
        ops.push(create(admin, &format!("f{number}"), "line\n".repeat(150_000)).await.op);
    }
    let last = admin.cut().await.unwrap().0.iter().next().unwrap();
    let scan =
        Call::Scan { stream: last.stream, packs: 1..last.number + 1, filter: Default::default(), limit: 32 };
    let Reply::Scan { found, rest } = admin.call(scan).await.unwrap().reply else { panic!("not a scan") };
    assert!((1..=3).contains(&found.len()) && !rest.is_empty(), "{} were read", found.len());

    let log: Vec<_> = admin.log(Default::default()).map_ok(|summary| summary.id).try_collect().await.unwrap();
    assert!(log[..12].iter().rev().eq(&ops));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_regions_that_claim_one_line_exactly_one_lands() {
    let fixture = Fixture::start(6, 3).await;
    let (admin, regions) = (&fixture.admin, fixture.admin.cluster().layout().layout.regions());
    let agents = [fixture.agent("a").await, fixture.agent("b").await];
    for round in 0..10 {
        let paths = ["f", "g", "h"].map(|name| format!("{round}/{name}"));
        let mut views = Vec::new();
        for path in &paths {
            create(admin, path, "old\n").await;
            views.push(admin.read_path(&path[..]).await.unwrap());
        }
        let claim = async |side: usize| {
            let (agent, mut draft) = (agents[side].in_region(&regions[side]).unwrap(), Draft::new());
            views[side..][..2].iter().for_each(|view| draft.write(view, format!("{side}\n")).unwrap());
            agent.land(draft, "Claim").await.unwrap().held
        };
        let held = futures::join!(claim(0), claim(1));
        admin.latest().await.unwrap();
        let mut tree = Vec::new();
        for path in &paths {
            tree.extend(admin.read_path(&path[..]).await.unwrap().lines.text);
        }
        match (held, str::from_utf8(&tree).unwrap()) {
            ((false, true), "0\n0\nold\n") | ((true, false), "old\n1\n1\n") => {}
            other => panic!("{other:?}"),
        }
    }
}
