//! Merges that no client has checked, against the node's gate.

use std::sync::Arc;

use ogv_core::branch::*;
use ogv_core::*;
use ogv_repo::{Change, Client, Parcel, Wish};

use crate::cluster::*;
use crate::protection::one_approval;

struct Scene {
    cluster: Cluster,
    author: Client,
    reviewer: Client,
}

impl Scene {
    /// The file `safe/f` is protected, and the branch `fix` adds a line to it.
    async fn new(rule: Protect) -> Self {
        let cluster = Cluster::at(Level::SUPPORTED).await;
        cluster.file("safe/f").await;
        cluster.file("free").await;
        let (author, reviewer) = (cluster.agent("author").await, cluster.agent("reviewer").await);
        cluster.protect(Protect { testers: vec![reviewer.key().public()], ..rule }).await;
        let scene = Self { cluster, author: author.into(), reviewer: reviewer.into() };
        scene.work("fix", "safe/f", Wish::Splice(0..0, "x\n".into())).await;
        scene
    }

    async fn work(&self, name: &str, path: &str, wish: Wish) {
        self.author.start_branch(name, None, "").await.ok();
        let branch = self.author.on_branch(name).unwrap();
        let change = Change::To(Arc::new(branch.read_path(path).await.unwrap()), wish);
        branch.land(branch.plan(vec![change]).await.unwrap(), "").await.unwrap();
    }

    async fn approve(&self, name: &str) {
        self.reviewer.review(name, true, None, "").await.unwrap();
    }

    async fn sign(&self, name: &str, tests: &[OpId], read: &[&str]) -> Parcel {
        let cut = self.author.latest().await.unwrap().packs;
        let (branches, paths) =
            (self.author.branches_at(&[name.into()]).await, read.iter().map(|&it| it.into()).collect());
        self.author.sign_merge(&branches.unwrap(), tests.into(), Basis { cut, paths }, "").await.unwrap()
    }

    async fn deliver(&self, parcel: &Parcel) -> Result<bool> {
        self.author.deliver(parcel).await.map(|landed| landed.saved)
    }

    async fn merge(&self, name: &str) -> Result<bool> {
        self.deliver(&self.sign(name, &[], &[]).await).await
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_state_that_another_has_approved_is_merged() {
    let scene = Scene::new(one_approval("safe")).await;
    let state = scene.author.branches_at(&["fix".into()]).await.unwrap()[0].open().await.unwrap().state;
    scene.author.act("fix", 9, Act::Review(Review { state, approves: true }), "").await.unwrap();
    assert_refused(scene.merge("fix").await, Code::Forbidden, "1 more approval");

    scene.approve("fix").await;
    let approved = scene.sign("fix", &[], &[]).await;
    scene.work("fix", "safe/f", Wish::Splice(3..4, "late\n".into())).await;
    assert_refused(scene.merge("fix").await, Code::Forbidden, "changed since reviewer approved");
    assert_eq!(scene.deliver(&approved).await, Ok(true));
    assert_eq!(scene.cluster.text("safe/f").await, "x\na\nb\nc\n");
    assert_eq!(scene.author.on_branch("fix").unwrap().cat("safe/f").await.unwrap(), "x\na\nb\nlate\n");

    scene.approve("fix").await;
    scene.reviewer.review("fix", false, None, "On second thoughts").await.unwrap();
    assert_refused(
        scene.merge("fix").await,
        Code::Forbidden,
        "reviewer has rejected it (On second thoughts)",
    );
    assert_eq!(scene.cluster.admin.read_path("safe/f").await.unwrap().open_conflicts, 0);
}

#[tokio::test(start_paused = true)]
async fn the_parts_of_one_branch_do_not_pass_as_anothers() {
    let scene = Scene::new(one_approval("safe")).await;
    scene.work("bad", "safe/f", Wish::Splice(0..0, "y\n".into())).await;
    scene.approve("fix").await;
    let [good, bad] = [scene.sign("fix", &[], &[]).await.sealed, scene.sign("bad", &[], &[]).await.sealed];
    let (part, claim) = (&bad.stages[0][0].signed, &good.stages[1][0].signed.op);
    let (mut merging, read) =
        (claim.merging().unwrap().clone(), claim.claim().unwrap().read.clone().unwrap());
    merging.merges[0].parts = vec![send(&scene.author, part).await.unwrap().op];
    let forged = Body::Claim(Box::new(Claim::merge(merging, [part], read)));
    assert_refused(land(&scene.author, forged).await, Code::Invalid, "differs from its branch");
    assert_eq!(scene.cluster.text("safe/f").await, "a\nb\nc\n");
}

/// Each only inserts a line, so their edits do not contend.
#[tokio::test(start_paused = true)]
async fn of_several_merges_of_the_same_work_just_one_lands() {
    let scene = Scene::new(one_approval("safe")).await;
    scene.approve("fix").await;
    let parcels = futures::future::join_all((0..4).map(|_| scene.sign("fix", &[], &[]))).await;
    let at_once =
        (0..3).zip(&parcels).map(async |(node, it)| scene.author.on_node(NodeId(node)).deliver(it).await);
    let landed = futures::future::join_all(at_once).await;
    assert_eq!(landed.iter().flatten().filter(|it| it.saved).count(), 1);
    assert_ne!(scene.deliver(&parcels[3]).await, Ok(true));
    assert_eq!(scene.cluster.text("safe/f").await, "x\na\nb\nc\n");
}

#[tokio::test(start_paused = true)]
async fn a_test_counts_only_from_a_tester_and_while_its_paths_are_as_it_found_them() {
    let scene =
        Scene::new(Protect { approvals: 0, tests: vec!["unit".into()], ..one_approval("safe") }).await;
    scene.work("other", "safe/f", Wish::Splice(2..3, "y\n".into())).await;
    let test = async |by: &Client, name| {
        by.record_test(name, by.latest().await.unwrap(), "unit", true, "").await.unwrap().op
    };
    let merge = async |name, test, read| scene.deliver(&scene.sign(name, &[test], read).await).await;
    let (own, early, others) = (
        test(&scene.author, "fix").await,
        test(&scene.reviewer, "fix").await,
        test(&scene.reviewer, "other").await,
    );
    for (test, read) in [(own, &["safe"][..]), (others, &["safe"]), (early, &[]), (early, &["safe/f"])] {
        assert_refused(merge("fix", test, read).await, Code::Forbidden, "needs the test");
    }
    assert_eq!(merge("other", others, &["safe"]).await, Ok(true));
    assert_refused(merge("fix", early, &["safe"]).await, Code::Forbidden, "needs the test");
    assert_eq!(merge("fix", test(&scene.reviewer, "fix").await, &["safe"]).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_pass_that_a_merge_names_does_not_count_after_a_failure() {
    let scene =
        Scene::new(Protect { approvals: 0, tests: vec!["unit".into()], ..one_approval("safe") }).await;
    let by = &scene.reviewer;
    let test = async |passed| {
        by.record_test("fix", by.latest().await.unwrap(), "unit", passed, "").await.unwrap().op
    };
    let merge = async |test| scene.deliver(&scene.sign("fix", &[test], &["safe"]).await).await;
    let (early, _) = (test(true).await, test(false).await);
    assert_refused(merge(early).await, Code::Forbidden, "has failed the test");
    assert_eq!(merge(test(true).await).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn no_merge_moves_a_file_in_or_lands_the_work_of_a_revoked_key() {
    let scene = Scene::new(one_approval("safe")).await;
    scene.work("move", "free", Wish::Move("later/free".into())).await;
    scene.cluster.protect(one_approval("later")).await;
    scene.approve("move").await;
    assert_refused(scene.merge("move").await, Code::Forbidden, "which is protected");

    scene.approve("fix").await;
    land(&scene.cluster.admin, Body::Revoke(scene.author.key().public())).await.unwrap();
    let scene = Scene { author: scene.reviewer.clone(), ..scene };
    assert_refused(scene.merge("fix").await, Code::Forbidden, "no longer in force");
}

#[tokio::test(start_paused = true)]
async fn no_merge_makes_room_for_a_file_that_waits() {
    let scene = Scene::new(one_approval("safe")).await;
    let rival = sign(&scene.author, Body::Edits(vec![creation("safe/f")]));
    let saving = api::Saving { if_stale: api::IfStale::Ignore, overrides_rules: true, ..saving(&rival) };
    scene.cluster.admin.save(saving).await.remove(0).unwrap();
    scene.work("delete", "safe/f", Wish::Delete).await;
    scene.approve("delete").await;
    assert_refused(scene.merge("delete").await, Code::Invalid, "a file that waits");
}

#[tokio::test(start_paused = true)]
async fn no_cut_has_an_edit_of_a_file_without_the_merge_that_moved_it_out() {
    for node in (0..3).map(NodeId) {
        let scene = Scene::new(one_approval("safe")).await;
        let (file, writer) = (scene.author.read_path("safe/f").await.unwrap(), scene.author.on_node(node));
        scene.work("move", "safe/f", Wish::Move("out".into())).await;
        scene.approve("move").await;
        // For a second from here, this node's packs rest on no more than they must.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        land(&writer, Body::Edits(vec![creation("first")])).await.unwrap();
        assert_eq!(scene.merge("move").await, Ok(true));
        let pack = land(&writer, Body::Edits(vec![rewrite(&file, "x")])).await.unwrap().receipt.position;
        let just_it = writer.at(Token { packs: Cut::from_iter([pack]), ..writer.token() });
        assert_eq!(just_it.cat("out").await.unwrap(), "a\nx\nc\n");
    }
}
