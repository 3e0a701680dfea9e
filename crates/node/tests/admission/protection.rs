//! Protected paths against operations that are made by hand, and keys that are only for branches.

use std::time::Duration;

use ogv_core::api::*;
use ogv_core::branch::*;
use ogv_core::*;
use ogv_transport::Client;

use crate::cluster::*;

impl Cluster {
    /// Returns once every node has heard.
    pub async fn protect(&self, rule: Protect) -> OpId {
        let op = land(&self.admin, Body::Protect(Box::new(rule))).await.unwrap().op;
        tokio::time::sleep(Duration::from_secs(1)).await;
        op
    }
}

pub fn one_approval(path: &str) -> Protect {
    Protect { paths: vec![path.into()], approvals: 1, ..Protect::default() }
}

pub fn change(claim: Claim) -> Body {
    Body::Claim(Box::new(Claim { driver: Driver::Change(Allowance::default()), ..claim }))
}

fn name_edit(file: &FileView, change: Option<Rename>, settles: Vec<EditId>, keeps: Vec<EditId>) -> Edit {
    Edit::Name { file: file.file.0, change, settles, keeps, terms: Terms::default() }
}

pub fn rename(file: &FileView, path: Option<&str>) -> Edit {
    let entry = path.map(|path| Entry { path: path.into(), mode: Mode::File });
    let change = Rename { spends: file.file.0, entry, seen: Vec::new(), seen_short: Vec::new() };
    name_edit(file, Some(change), Vec::new(), Vec::new())
}

async fn import(admin: &Client, signed: &Signed, overrides_rules: bool) -> Result<Saved> {
    admin.save(Saving { if_stale: IfStale::Ignore, overrides_rules, ..saving(signed) }).await.remove(0)
}

#[track_caller]
fn assert_protected<T: std::fmt::Debug>(outcome: Result<T>) {
    assert_refused(outcome, Code::Forbidden, "\"lib/safe\" is protected");
}

#[tokio::test(start_paused = true)]
async fn no_edit_reaches_a_protected_path_in_any_kind_of_operation() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (safe, free) = (cluster.file("lib/safe/f").await, cluster.file("lib/free").await);
    let rule = cluster.protect(one_approval("lib/safe")).await;
    let edits = [
        rewrite(&safe, "x"),
        creation("lib/safe/new"),
        creation("lib/safe"),
        creation("lib"),
        rename(&safe, None),
        rename(&safe, Some("out")),
        rename(&free, Some("lib/safe/in")),
    ];
    for client in [&cluster.agent("agent").await, &cluster.admin] {
        for edit in &edits {
            let own = || vec![creation("other"), edit.clone()];
            let lists = Listing::covering([EditId {
                op: land(client, Body::Part(own())).await.unwrap().op,
                index: 1,
            }]);
            let claims = [change(Claim::new(own())), change(Claim { lists, ..Claim::new(Vec::new()) })];
            let others = [Body::Edits(own()), Body::Staged(own()), Body::Claim(Box::new(Claim::new(own())))];
            for signed in claims.into_iter().chain(others).map(|body| sign(client, body)) {
                assert_protected(send(client, &signed).await);
                assert_protected(import(&cluster.admin, &signed, false).await);
            }
        }
        for (from, to) in [("lib", "gone"), ("lib/safe", "gone"), ("tmp", "lib/safe/tmp")] {
            assert_protected(
                land(client, change(Claim::new(vec![Edit::note(from.into(), to.into())]))).await,
            );
        }
    }
    assert_eq!(cluster.text("lib/safe/f").await, "a\nb\nc\n");

    land(&cluster.admin, Body::Edits(vec![rewrite(&free, "x"), creation("lib/safety")])).await.unwrap();
    import(&cluster.admin, &sign(&cluster.admin, Body::Edits(vec![creation("lib/safe/g")])), true)
        .await
        .unwrap();
    cluster.protect(Protect { replaces: vec![rule], ..Protect::default() }).await;
    land(&cluster.admin, Body::Edits(vec![rewrite(&safe, "x")])).await.unwrap();
    assert_eq!(cluster.admin.protections().await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn what_was_saved_before_a_rule_is_not_published_after_it() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (agent, file) = (cluster.agent("agent").await, cluster.file("lib/safe/f").await);
    let landed = sign(&agent, Body::Edits(vec![creation("lib/safe/early")]));
    send(&agent, &landed).await.unwrap();
    let staged = land(&agent, Body::Staged(vec![rewrite(&file, "x")])).await.unwrap().op;
    let claim = land(&agent, Body::Claim(Box::new(Claim::new(vec![rewrite(&file, "y")])))).await.unwrap().op;
    let paused = sign(&agent, change(Claim::new(vec![rewrite(&file, "z")])));
    let driving = Some(Driving { pauses: true, ..Driving::default() });
    agent.save(Saving { driving, ..saving(&paused) }).await.remove(0).unwrap();
    cluster.protect(one_approval("lib/safe")).await;

    assert_protected(land(&agent, Body::Publish(vec![staged])).await);
    land(&agent, Body::Step { claim, step: Step::Publish }).await.ok();
    send(&agent, &paused).await.ok();
    assert_eq!(cluster.text("lib/safe/f").await, "a\nb\nc\n");
    send(&agent, &landed).await.expect("what has landed is acknowledged again");
}

#[tokio::test(start_paused = true)]
async fn only_an_admin_drops_an_edit_that_was_held_before_a_rule_and_nobody_takes_it() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (agent, file) = (cluster.agent("agent").await, cluster.file("lib/safe/f").await);
    let edit = async |line| EditId {
        op: land(&agent, Body::Edits(vec![rewrite(&file, line)])).await.unwrap().op,
        index: 0,
    };
    let (applied, held) = (edit("x").await, edit("y").await);
    cluster.protect(one_approval("lib/safe")).await;
    let drop = |settled, kept| {
        let (settles, keeps) = (vec![settled], vec![kept]);
        Body::Edits(vec![Edit::Content {
            file: file.file.0,
            hunks: Vec::new(),
            settles,
            keeps,
            terms: Terms::default(),
        }])
    };
    assert_protected(land(&agent, drop(held, applied)).await);
    assert_protected(land(&cluster.admin, drop(applied, held)).await);
    land(&cluster.admin, drop(held, applied)).await.unwrap();
    assert_eq!(cluster.admin.read_path("lib/safe/f").await.unwrap().open_conflicts, 0);
    assert_eq!(cluster.text("lib/safe/f").await, "a\nx\nc\n");
}

#[tokio::test(start_paused = true)]
async fn no_decision_moves_a_file_into_a_protected_path() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let (agent, file) = (cluster.agent("agent").await, cluster.file("f").await);
    let moved = async |to| EditId {
        op: land(&agent, Body::Edits(vec![rename(&file, Some(to))])).await.unwrap().op,
        index: 0,
    };
    let (applied, held) = (moved("g").await, moved("lib/safe/f").await);
    cluster.protect(one_approval("lib/safe")).await;
    land(&agent, Body::Edits(vec![rewrite(&file, "x")])).await.unwrap();
    for (settles, keeps) in [(vec![applied], vec![]), (vec![], vec![held])] {
        assert_protected(land(&agent, Body::Edits(vec![name_edit(&file, None, settles, keeps)])).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_for_branches_writes_nothing_else_and_grants_no_wider_one() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let limits = Limits { branches_only: true, can_grant: true, ..Limits::default() };
    let agent = cluster.limited("agent", Some(limits.clone())).await;
    let edits = || vec![creation("f")];
    for body in
        [Body::Edits(edits()), Body::Staged(edits()), Body::Part(edits()), change(Claim::new(edits()))]
    {
        assert_refused(land(&agent, body).await, Code::Forbidden, "may only work on branches");
    }
    assert_refused(
        land(&agent, Body::Protect(Box::new(one_approval("")))).await,
        Code::Forbidden,
        "only an admin",
    );
    assert_refused(land(&agent, Body::Grant(agent_grant("wide").1)).await, Code::Forbidden, "more rights");
    land(&agent, Body::LimitedGrant(agent_grant("narrow").1, limits)).await.unwrap();
    let act = Act::Work(Work { tag: None, edits: edits(), anchors: vec![Anchor::default()] });
    land(&agent, Body::Branch(Box::new(Branch { name: "draft".into(), number: 0, act }))).await.unwrap();
    assert_eq!(agent.read_path("f").await.unwrap_err().code, Code::NotFound);
}

#[tokio::test(start_paused = true)]
async fn history_stops_at_its_first_protected_path() {
    let cluster = Cluster::at(Level::SUPPORTED).await;
    let admin = &cluster.admin;
    let ops = ["safe/old", "a", "safe/new", "b"].map(|path| sign(admin, Body::Edits(vec![creation(path)])));
    import(admin, &ops[0], false).await.unwrap();
    cluster.protect(one_approval("safe")).await;
    let all = Vec::from_iter(ops.iter().flat_map(|op| saving(op).ops));
    let saved = admin.save(Saving { if_stale: IfStale::Ignore, ..all.into() }).await;
    assert_eq!(Vec::from_iter(saved.iter().map(Result::is_ok)), [true, true, false, false]);
}
