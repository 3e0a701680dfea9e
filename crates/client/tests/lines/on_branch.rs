//! A client on a branch answers as the nodes do once that is merged, and never reads or changes main in its place.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::{BranchStatus, Change, Choice, Client, Landed, Search, Snapshot, Wish, reply};
use ogv_core::api::{Call, Listed, SearchCursor, Searching, Target};
use ogv_core::branch::Protect;
use ogv_core::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::story::{lines, put, run, splice, to};
use crate::world::{World, create};

/// `who`, on the branch `b`.
async fn on(world: &World, who: char) -> Client {
    world.clock.fetch_add(1, Relaxed);
    world.now().await;
    world.by(who).on_branch("b").unwrap()
}

async fn land(client: &Client, changes: impl Into<Vec<Change>>) -> Result<Landed> {
    client.land(client.plan(changes.into()).await?, "").await
}

async fn read(client: &Client, path: &str) -> Arc<FileView> {
    Arc::new(client.read_path(path).await.unwrap())
}

async fn listed(tree: &Snapshot, scope: &str, recursive: bool) -> Result<Vec<Listed>> {
    let mut all = Vec::<Listed>::new();
    loop {
        let after = all.last().map(|it| it.path.clone());
        let page = reply!(
            tree.call(Call::List { scope: scope.into(), recursive, after, limit: 2 }).await?.reply,
            List
        );
        all.extend(page.items);
        if !page.more {
            return Ok(all);
        }
    }
}

/// `a.b` sorts between the file `a` and the directory `a`.
const PATHS: [&str; 12] = ["a", "a.b", "a/x", "a/y", "a/d", "a/d/x", "b", "b/x", "b/d/z", "c", "c/y", "d"];

/// All that can be asked of a tree, in small pages, but for the ids of files, which a merge changes.
async fn answers(tree: &Snapshot, since: &Token) -> Result<Vec<String>> {
    let mut said = Vec::new();
    for scope in [""].into_iter().chain(PATHS) {
        for recursive in [false, true] {
            let items =
                listed(tree, scope, recursive).await?.into_iter().map(|it| (it.path, it.file.map(|it| it.1)));
            said.push(format!("list {scope} {recursive}: {:?}", Vec::from_iter(items)));
        }
        said.push(format!("has {scope}: {}", tree.has(&scope.into()).await?));
        for lines in [None, Some(1..3), Some(50..60)] {
            let view = tree.read(Target::Path(scope.into()), Wanted { lines, ..Wanted::default() }).await;
            let view = view.map_err(|error| error.code).map(|view| {
                let (writers, gaps) =
                    (view.authors(&view.lines).map(|it| it.edit), view.gaps.iter().map(|it| it.count));
                (
                    Vec::from_iter(writers),
                    gaps.sum::<u32>(),
                    view.first_line,
                    view.total_lines,
                    view.lines.text.clone(),
                )
            });
            said.push(format!("read {scope}: {view:?}"));
        }
    }
    let mut files = tree.checkout(RepoPath::default()).try_concat().await?;
    files.sort_by(|a, b| a.entry.path.cmp(&b.entry.path));
    said.extend(files.iter().map(|it| format!("checkout {:?} {:?}", it.entry, it.content)));
    for scope in ["", "a"] {
        let mut changed = Vec::from_iter(
            tree.differences(since.clone(), scope.into()).await?.iter().map(|it| format!("{it:?}")),
        );
        changed.sort();
        said.push(format!("differences {scope}: {changed:?}"));
    }
    for pattern in [None, Some("[05-9]".to_owned())] {
        let (searching, mut next) =
            (Searching { pattern, context: 1, ..Searching::default() }, Some(SearchCursor::default()));
        while let Some(from) = next {
            let found = tree.search(&searching, from, 3, Duration::MAX).await?;
            said.extend(
                found.files.iter().filter(|it| it.hits.is_empty()).map(|it| format!("found {:?}", it.path)),
            );
            said.extend(
                found.matches().map(|(path, hit, by)| {
                    format!("{path:?} {:?}", (hit.line, &hit.text, &hit.above, by.op))
                }),
            );
            next = found.next;
        }
    }
    Ok(said)
}

/// It may well be refused.
async fn random_change(world: &World, client: &Client, random: &mut StdRng) -> Change {
    let ([path, other], word) = ([(); 2].map(|()| *PATHS.choose(random).unwrap()), random.r#gen::<u16>());
    let files = world.files(client).await;
    match (files.choose(random), random.gen_range(0..10)) {
        (None, _) | (_, 0..3) => create(path, lines(&format!("p{word} q{word} r{word}"))),
        (Some(file), 3..6) => {
            let start = random.gen_range(0..=file.total_lines);
            splice(file, start..file.total_lines.min(start + random.gen_range(0..2)), &format!("w{word}"))
        }
        (Some(file), 6) => to(file, Wish::Move(path.into())),
        (Some(file), 7) => to(file, Wish::Delete),
        (Some(file), 8) => to(file, Wish::Chmod(Mode::Executable)),
        _ => Change::MoveDirectory { from: path[..1].into(), to: other.into() },
    }
}

#[test]
fn a_branch_answers_as_main_does_once_it_is_merged() {
    let mut merged = 0;
    for seed in 0..std::env::var("OGV_SEEDS").map_or(12, |count| count.parse().unwrap()) {
        run(async |world| {
            let (mut random, mut earlier) = (StdRng::seed_from_u64(seed), world.now().await);
            for round in 0..5 {
                world.by('A').start_branch("b", None, "").await.unwrap();
                for _ in 0..8 {
                    let client = on(&world, *['A', 'B'].choose(&mut random).unwrap()).await;
                    let client = if random.gen_ratio(1, 4) { client.on_main() } else { client };
                    let change = random_change(&world, &client, &mut random).await;
                    if let Some(plan) = client.plan_anew(vec![change]).await.ok().filter(|it| !it.is_empty())
                    {
                        assert!(client.land(plan, "").await.unwrap().read_back);
                    }
                }
                let branch = on(&world, 'C').await;
                let (before, report) =
                    (answers(&branch, &earlier).await.unwrap(), branch.branch("b").await.unwrap());
                if report.needs.is_empty() && !report.files.is_empty() {
                    let landed = branch
                        .submit_branch("b", None, "")
                        .await
                        .unwrap_or_else(|error| panic!("seed {seed}, round {round}: {error}"));
                    let after = answers(&branch.on_main(), &earlier).await.unwrap();
                    before
                        .iter()
                        .zip(&after)
                        .for_each(|(branch, main)| assert_eq!(branch, main, "seed {seed}, round {round}"));
                    assert!(!landed.held && before.len() == after.len());
                    merged += 1;
                } else {
                    branch.close_branch("b", None, "").await.unwrap();
                }
                earlier = world.now().await;
            }
        });
    }
    assert!(merged >= 30, "only {merged} branches were compared");
}

#[test]
fn what_a_branch_cannot_do_is_refused_and_main_stays_as_it_is() {
    run(async |world| {
        let [f] = world.start_with([("f", "one two")]).await;
        let branch = on(&world, 'A').await;
        assert_eq!(branch.cat("f").await.unwrap_err().code, Code::NotFound);
        assert_eq!(land(&branch, [put(&f, "lost")]).await.unwrap_err().code, Code::NotFound);
        branch.start_branch("b", None, "").await.unwrap();

        let for_main = world.by('A').sign(world.plan('A', [put(&f, "main")]).await, "").unwrap();
        let mut conditional = branch.plan(vec![put(&f, "if")]).await.unwrap();
        branch.require_unchanged(&mut conditional, &branch.token(), Vec::new()).unwrap();
        let refusals = [
            branch.deliver(&for_main).await.err(),
            branch.send(&for_main.sealed).await.err(),
            branch.stage(conditional.draft.clone()).await.err(),
            branch.land(conditional, "").await.err(),
            branch.digest().await.err(),
            branch.update_since(branch.token(), &Default::default()).await.err(),
        ];
        refusals.into_iter().for_each(|refusal| assert!(refusal.unwrap().message.contains("only for main")));

        let work = land(&branch, [put(&f, "one three")]).await.unwrap();
        branch.close_branch("b", None, "").await.unwrap();
        assert!(land(&branch, [put(&f, "late")]).await.unwrap_err().message.contains("has been closed"));
        assert!(branch.outcome(work.op).await.unwrap().is_dropped());
        assert_eq!(branch.at(work.token).cat("f").await.unwrap(), lines("one three"));
        assert_eq!(world.text("f").await, lines("one two"));
    });
}

#[test]
fn the_later_of_two_edits_to_a_line_is_saved_and_held() {
    run(async |world| {
        let [f] = world.start_with([("f", "one two")]).await;
        world.by('A').start_branch("b", None, "").await.unwrap();
        assert!(!land(&on(&world, 'A').await, [put(&f, "one a")]).await.unwrap().held);
        let late = on(&world, 'B').await;
        assert!(late.dry_run(late.plan(vec![put(&f, "one b")]).await.unwrap()).await.unwrap().held);
        let landed = land(&late, [put(&f, "one b")]).await.unwrap();
        assert!(landed.saved && landed.held && late.outcome(landed.op).await.unwrap().held);
        assert_eq!(Vec::from_iter(late.branch("b").await.unwrap().files[0].conflict), landed.conflicts);
        assert!(late.submit_branch("b", None, "").await.unwrap_err().to_string().contains("ogv decide"));
        assert_eq!(world.admin.review("b", true, None, "").await.unwrap_err().code, Code::Invalid);
    });
}

#[test]
fn a_work_that_a_decision_has_dropped_is_told_as_dropped_also_after_the_merge() {
    for is_kept in [false, true] {
        run(async |world| {
            let [f] = world.start_with([("f", "one two")]).await;
            world.by('A').start_branch("b", None, "").await.unwrap();
            land(&on(&world, 'A').await, [put(&f, "one a")]).await.unwrap();
            let late = on(&world, 'B').await;
            let held = land(&late, [put(&f, "one b")]).await.unwrap();
            let choice = if is_kept { Choice::Keep("B".into()) } else { Choice::Drop };
            assert!(!late.choose(&held.met[0].seen, choice, "").await.unwrap().held);
            assert_eq!(late.wait_for(held.op).await.unwrap().is_dropped(), !is_kept);
            late.submit_branch("b", None, "").await.unwrap();
            assert_eq!(late.outcome(held.op).await.unwrap().is_dropped(), !is_kept);
        });
    }
}

#[test]
fn work_can_be_built_on_work_that_is_signed_and_not_sent() {
    run(async |world| {
        let [mut f] = world.start_with([("f", "0")]).await;
        world.by('A').start_branch("b", None, "").await.unwrap();
        let (branch, mut parcels) = (on(&world, 'A').await, Vec::new());
        for end in 1..6 {
            let plan = branch.plan(vec![splice(&f, end..end, &end.to_string())]).await.unwrap();
            let parcel = branch.sign_under_rules(plan, "").await.unwrap();
            f = Arc::new(parcel.applied_to(&f).unwrap());
            parcels.push(parcel);
        }
        for parcel in &parcels {
            assert!(!branch.deliver(parcel).await.unwrap().held);
        }
        assert_eq!(branch.cat("f").await.unwrap(), lines("0 1 2 3 4 5"));
    });
}

#[test]
fn a_branchs_log_has_its_work_and_then_mains() {
    run(async |world| {
        let [f] = world.start_with([("f", "one two")]).await;
        world.by('A').start_branch("b", None, "").await.unwrap();
        let branch = on(&world, 'A').await;
        let edit = land(&branch, [put(&f, "one a")]).await.unwrap().op;
        let moved = land(&branch, [to(&read(&branch, "f").await, Wish::Move("g".into()))]).await.unwrap().op;
        let all = [moved, edit, f.file.0.op];
        for (skipped, after) in [None].into_iter().chain(all.map(Some)).enumerate() {
            let log = branch.search_log(Search { scope: "g".into(), after, ..Search::default() });
            assert_eq!(log.map_ok(|it| it.credit.op).try_collect::<Vec<_>>().await.unwrap(), all[skipped..]);
        }
        branch.submit_branch("b", None, "").await.unwrap();
        let told = world.by('A').tell(&edit.to_string(), ogv_client::Telling::whole(true)).await.unwrap();
        let hunk = &told.edits[0].hunks[0];
        assert_eq!((hunk.removed.concat(), hunk.added.concat()), (b"two\n".to_vec(), b"a\n".to_vec()));
    });
}

#[test]
fn a_release_line_keeps_to_its_tag_and_can_be_tagged_in_turn() {
    run(async |world| {
        let [f] = world.start_with([("f", "one two three")]).await;
        world.admin.tag("v1").await.unwrap();
        world.land('B', [put(&f, "new two three")]).await;
        world.by('A').start_branch("b", Some("v1"), "").await.unwrap();
        let line = on(&world, 'A').await;
        land(&line, [put(&read(&line, "f").await, "one two fixed")]).await.unwrap();
        line.tag("v1.1").await.unwrap();
        assert!(line.submit_branch("b", None, "").await.unwrap_err().message.contains("release line"));
        line.close_branch("b", None, "").await.unwrap();
        world.now().await;
        for (tag, text) in [("v1", "one two three"), ("v1.1", "one two fixed")] {
            for reader in [&line, &world.admin] {
                assert_eq!(reader.at_named(tag).await.unwrap().cat("f").await.unwrap(), lines(text));
            }
        }
        assert_eq!(line.start_branch("c", Some("v1.1"), "").await.unwrap_err().code, Code::Invalid);
    });
}

#[test]
fn two_who_submit_at_once_merge_once() {
    run(async |world| {
        let [f] = world.start_with([("f", "one")]).await;
        world.by('A').start_branch("b", None, "").await.unwrap();
        land(&on(&world, 'A').await, [put(&f, "one two"), create("g", "new\n")]).await.unwrap();
        let [one, other] = ['B', 'C'].map(|who| world.by(who).submit_branch("b", None, ""));
        let (one, other) = futures::try_join!(one, other).unwrap();
        assert_eq!((one.op, world.writers("f").await), (other.op, vec!["admin", "A"]));
        let report = world.admin.branch("b").await.unwrap();
        assert_eq!((report.status, report.merged_as), (BranchStatus::Merged, Some(one.op)));
    });
}

#[test]
fn a_new_rule_for_one_path_leaves_the_old_rule_its_others() {
    run(async |world| {
        let rule = |paths: &[&str], approvals| Protect {
            paths: paths.iter().map(|&it| it.into()).collect(),
            approvals,
            ..Protect::default()
        };
        world.admin.protect(rule(&["c", "b", "a"], 1), "").await.unwrap();
        world.admin.protect(rule(&["b"], 2), "").await.unwrap();
        world.admin.unprotect(&["c".into()], "").await.unwrap();
        let rules =
            world.admin.protection_rules().await.unwrap().into_iter().map(|it| (it.paths, it.approvals));
        assert_eq!(Vec::from_iter(rules), [(vec!["a".into()], 1), (vec!["b".into()], 2)]);
        assert_eq!(world.admin.unprotect(&["c".into()], "").await.unwrap_err().code, Code::NotFound);
    });
}
