//! A file's node and the operations themselves say the same of what an edit removed and added.

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_client::{Choice, Tracer, Undo};
use ogv_core::api::{Filter, Target};
use ogv_core::{EditId, Wanted, WantedConflicts, split_lines};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::story::{keep, put, run};
use crate::world::World;

#[test]
fn a_node_traces_each_edit_as_its_ancestors_do() {
    let (mut edits, mut removed) = (0, 0);
    for seed in 0..24 {
        run(async |world| {
            play(&world, &mut StdRng::seed_from_u64(seed)).await;
            let log: Vec<_> = world.admin.log(Filter::default()).try_collect().await.unwrap();
            for summary in log {
                let signed = world.admin.operation(summary.id).await.unwrap();
                for (index, edit) in (0..).zip(signed.op.edits()).filter(|(_, it)| !it.hunks().is_empty()) {
                    let id = EditId { op: signed.id, index };
                    let conflicts = WantedConflicts::Exchanges(vec![id]);
                    let wanted = Wanted { lines: Some(0..0), conflicts, ..Wanted::default() };
                    let view = world.admin.read(Target::File(edit.file(id)), wanted).await.unwrap();
                    let [(_, told)] = &view.trace.unwrap().exchanges[..] else {
                        panic!("seed {seed}: no {id}")
                    };
                    let told = Vec::from_iter(told.iter().map(|it| (lines(&it.removed), lines(&it.added))));
                    let traced = Tracer::new(&world.admin).hunks(edit).await.unwrap();
                    let traced = Vec::from_iter(traced.into_iter().map(|it| (it.removed, it.added)));
                    assert_eq!(told, traced, "seed {seed}: {id}");
                    (edits, removed) = (edits + 1, removed + told.iter().map(|it| it.0.len()).sum::<usize>());
                }
            }
        })
    }
    assert!(edits > 300 && removed > 500, "{edits} edits removed {removed} lines");
}

fn lines(runs: &[Bytes]) -> Vec<Bytes> {
    runs.iter().flat_map(|run| split_lines(run).map(|line| run.slice_ref(line))).collect()
}

/// Edits and changes from stale views, decisions and undos.
async fn play(world: &World, random: &mut StdRng) {
    let start = world.start_with([("f", "a b c d e f g h i j"), ("g", "k l m n o p")]).await;
    let (mut views, mut landed) = (start.map(|view| vec![view]), Vec::new());
    for step in 0..24 {
        let who = ['A', 'B', 'C'][random.gen_range(0..3)];
        match (random.gen_range(0..8), world.open().await.pop()) {
            (0..2, Some(open)) => {
                let kept =
                    keep(&open.contenders[random.gen_range(0..open.contenders.len())].edit.to_string());
                let choice = [kept.clone(), kept, Choice::All, Choice::Drop][random.gen_range(0..4)].clone();
                landed.extend(world.by(who).choose(&open.seen, choice, "").await.map(|it| it.op));
            }
            (2, _) if !landed.is_empty() => {
                let op = Some(landed.swap_remove(random.gen_range(0..landed.len())).to_string());
                _ = world.take_back(Undo { op, ..Undo::default() }).await;
            }
            _ => {
                let changes = views[..random.gen_range(1..=2)].iter().map(|seen| {
                    let view = &seen[seen.len().saturating_sub(random.gen_range(1..4))];
                    put(view, &changed(str::from_utf8(&view.lines.text).unwrap(), step, random))
                });
                landed.push(world.land(who, Vec::from_iter(changes)).await.op);
            }
        }
        for (seen, path) in views.iter_mut().zip(["f", "g"]) {
            seen.push(world.read(path).await);
        }
    }
}

fn changed(text: &str, step: u32, random: &mut StdRng) -> String {
    let mut words = Vec::from_iter(text.lines().map(str::to_owned));
    for _ in 0..random.gen_range(0..3) {
        let at = random.gen_range(0..=words.len());
        let taken = Vec::from_iter(words.drain(at..words.len().min(at + random.gen_range(1..3))));
        let to = random.gen_range(0..=words.len());
        words.splice(to..to, taken.into_iter().filter(|_| random.r#gen()));
    }
    words.insert(random.gen_range(0..=words.len()), format!("new{step}"));
    words.join(" ")
}
