//! A held edit and its decision cost the same whatever else has happened to their file.

use bytes::Bytes;
use ogv_core::FileView;

use super::*;

/// The crowd has the even lines of the first part, and those who are counted have the rest.
const CROWD: u32 = 1000;
const LINES: u32 = 2 * CROWD + 100;
const DECISIONS: u32 = 6;
/// Places in [`NAMES`]: calls, bytes and reduced patches.
const COUNTED: [usize; 3] = [0, 3, 6];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scene {
    Calm,
    /// A thousand conflicts are open in the file.
    Crowded,
    /// It has had a thousand edits.
    Old,
    /// It came in one operation with half a megabyte of other files.
    Imported,
}

fn lines(name: &str) -> String {
    String::from_iter((0..LINES).map(|line| format!("line {line} of {name}\n")))
}

fn rewriting(views: &[&FileView], line: u32, mark: &str) -> Result<Draft> {
    let mut draft = Draft::new();
    for view in views {
        draft.splice(view, line..line + 1, format!("{mark} {line} in {}\n", view.last_entry.path))?;
    }
    Ok(draft)
}

async fn set(scene: Scene, admin: Client) -> Result<()> {
    let others = (0..12).filter(|_| scene == Scene::Imported).map(|number| format!("other{number}"));
    let mut import = Draft::new();
    for path in ["f", "g"].map(String::from).into_iter().chain(others) {
        import.create(Entry { path: path.as_str().into(), mode: Mode::File }, lines(&path))?;
    }
    admin.land(import, "").await?;
    let (file, mut rival) = (admin.read_path("f").await?, Draft::new());
    let crowd = Vec::from_iter((0..CROWD).map(|number| 2 * number));
    if scene == Scene::Crowded {
        rival.splice_all(&file, crowd.iter().map(|&line| (line..line + 1, Bytes::from("first\n"))))?;
        admin.land(rival, "").await?;
    }
    let mut earlier = None;
    for batch in crowd.chunks(50).filter(|_| matches!(scene, Scene::Crowded | Scene::Old)) {
        // A history rewrites the same lines, so that the file has no more writers for it.
        if scene == Scene::Old {
            earlier = Some(admin.read_path("f").await?);
        }
        let (view, shift) = earlier.as_ref().map_or((&file, 0), |view| (view, batch[0]));
        let land = async |line: &u32| {
            let landed = admin.land(rewriting(&[view], line - shift, &format!("edit {line}"))?, "").await?;
            anyhow::ensure!(landed.held == (scene == Scene::Crowded));
            Ok(())
        };
        try_join_all(Vec::from_iter(batch.iter().map(land))).await?;
    }
    Ok(())
}

/// An edit that has lost to a change of two files. With `is_on_dropped`, it is built on another that has been dropped.
async fn stale_edit(author: Client, rival: Client, line: u32, is_on_dropped: bool) -> Result<Draft> {
    let (file, other) = (rival.read_path("f").await?, rival.read_path("g").await?);
    anyhow::ensure!(!rival.land(rewriting(&[&file, &other], line, "rival")?, "").await?.held);
    author.observe(&rival.token())?;
    if !is_on_dropped {
        return rewriting(&[&file], line, "late");
    }
    let first = author.sign(rewriting(&[&file], line, "dropped")?, "")?;
    author.choose(&author.deliver(&first).await?.met[0].seen, Choice::Drop, "").await?;
    rewriting(&[&first.applied_to(&file)?], line, "late")
}

fn measure(scene: Scene) -> [f64; 3] {
    let (mut world, admins) = cluster(3, 3, Placement::Global, |world| {
        found_at(world, Level::SUPPORTED, 0).unwrap();
        (world.step, world.tuning.audit_interval) = (10, Duration::from_secs(24 * 60 * 60));
    });
    let agents = hire(&mut world, &admins);
    world.wait(0, set(scene, admins[0].clone()));
    world.run_for(QUIET / 2);
    // The nodes' audit of themselves falls into some rounds.
    let rounds = [(); 3].map(|()| world.count(ROUND));
    let idle: Counts = from_fn(|at| rounds.iter().map(|it| it[at]).fold(f64::MAX, f64::min));
    let mut sum = [0.0; 3];
    // The first loads the files. Each author is new to them.
    for number in 0..=DECISIONS {
        let (author, line) = (&agents[3 * number as usize], 2 * CROWD + 10 * number);
        let mut draft =
            Some(world.wait(0, stale_edit(author.clone(), admins[0].clone(), line, number % 2 == 1)));
        world.run_for(ROUND);
        let counts = world.count_each(std::slice::from_ref(author), |_, author| {
            let draft = draft.take().unwrap();
            async move {
                let landed = author.land(draft, "").await?;
                let shown = author.sides(&landed.met[0].seen).await?;
                let keep = Choice::Keep(landed.op.to_string());
                anyhow::ensure!(landed.held && !author.choose(&shown.seen, keep, "").await?.held);
                Ok(())
            }
        });
        for (sum, at) in sum.iter_mut().zip(COUNTED).filter(|_| number > 0) {
            *sum += (counts[at] - idle[at]) / f64::from(DECISIONS);
        }
    }
    sum
}

/// The budgets are in the order of [`COUNTED`].
fn check(scene: Scene, budgets: [f64; 3]) {
    let counts = measure(scene);
    println!("{scene:?}: {counts:.1?}");
    for ((count, budget), at) in counts.into_iter().zip(budgets).zip(COUNTED) {
        assert!(0.0 < count && count <= budget, "{scene:?}: {count:.1} {}, of {budget}", NAMES[at]);
    }
}

#[test]
fn a_decision_keeps_to_its_budget() {
    check(Scene::Calm, [6.9, 11000.0, 23.0]);
}

#[test]
fn so_it_does_beside_a_thousand_open_conflicts() {
    check(Scene::Crowded, [6.9, 16200.0, 23.0]);
}

#[test]
fn so_it_does_on_a_file_with_a_long_history() {
    check(Scene::Old, [6.9, 14800.0, 23.0]);
}

#[test]
fn so_it_does_on_a_file_that_came_in_a_large_import() {
    check(Scene::Imported, [6.9, 11000.0, 23.0]);
}

/// The calls between a region's nodes for a keep against an insertion, which may be a paste, and for its outcome. The rival has
/// made many changes since.
fn calls_between(nodes: usize) -> f64 {
    let (mut world, admins) = cluster(nodes, 1, Placement::Global, |world| {
        found_at(world, Level::SUPPORTED, 0).unwrap();
        (world.step, world.tuning.audit_interval) = (10, Duration::from_secs(24 * 60 * 60));
    });
    let admin = admins[0].clone();
    let held = world.wait(0, async move {
        let mut import = Draft::new();
        import.create(Entry { path: "f".into(), mode: Mode::File }, lines("f"))?;
        admin.land(import, "").await?;
        let (file, mut rival) = (admin.read_path("f").await?, Draft::new());
        rival.splice(&file, 5..5, "new\n")?;
        admin.land(rival, "").await?;
        for line in 0..50 {
            admin.land(rewriting(&[&admin.read_path("f").await?], 100 + 2 * line, "later")?, "").await?;
        }
        Ok(admin.land(rewriting(&[&file], 5, "late")?, "").await?)
    });
    let (admin, mut held) = (admins[0].clone(), Some(held));
    let shown = held.as_ref().map(|it| it.met[0].seen.clone()).unwrap();
    let shown = world.wait(0, async move { Ok(admin.sides(&shown).await?) });
    world.run_for(QUIET / 2);
    let idle = [(); 3].map(|()| world.count(ROUND)[1]).into_iter().fold(f64::MAX, f64::min);
    let counts = world.count_each(&admins[..1], |_, admin| {
        let (op, seen) = (held.take().unwrap().op, shown.seen.clone());
        async move {
            anyhow::ensure!(!admin.choose(&seen, Choice::Keep(op.to_string()), "").await?.held);
            anyhow::ensure!(!admin.outcome(op).await?.held);
            Ok(())
        }
    });
    counts[1] - idle
}

#[test]
fn a_late_keep_and_its_outcome_ask_only_a_few_nodes_of_a_large_region() {
    let calls = calls_between(16);
    assert!(calls <= 14.0, "{calls}");
}
