//! Undoing a decision on a held change to several files, for each shape of that change and of its rival.
//!
//! `OGV_STRIDE=1` tries them all.

use std::sync::Arc;

use ogv_client::{Change, Choice, Grain, Wish};
use ogv_core::*;

use crate::story::*;
use crate::world::{World, create, write};

const DEEDS: usize = 10;
const CHOICES: usize = 5;

/// What `who` does to one file. Both authors may want one new path.
fn deed(number: usize, who: &str, view: &Arc<FileView>) -> Vec<Change> {
    let new = format!("new-{}", view.last_entry.path);
    let moved = |path: &str| to(view, Wish::Move(path.into()));
    match number {
        0 => vec![put(view, &format!("1 {who} 3"))],
        1 => vec![put(view, &format!("1 2 3 {who}"))],
        2 => vec![put(view, "1 3")],
        3 => vec![to(view, Wish::Delete)],
        4 => vec![moved(&new)],
        5 => vec![moved(&format!("{new}-{who}")), put(view, &format!("{who} 2 3"))],
        6 => vec![create(&new, lines(who))],
        7 => vec![to(view, Wish::Chmod(Mode::Executable)), write(view, format!("1\n2\n{who}"))],
        8 => vec![to(view, Wish::Delete), create(&view.last_entry.path.to_string(), lines(who))],
        _ => vec![],
    }
}

async fn state(world: &World) -> (String, Vec<Mode>, usize) {
    let tree = world.tree().await;
    let modes = world.files(&world.admin).await.iter().map(|view| view.last_entry.mode).collect();
    let held = String::from_iter(world.open().await.iter().map(held_text));
    (tree, modes, held.matches('b').count())
}

#[test]
fn undoing_a_decision_on_a_held_change_restores_all_of_its_files() {
    let stride = std::env::var("OGV_STRIDE").map_or(197, |text| text.parse().unwrap());
    let mut undone = 0;
    for shape in (0..DEEDS.pow(4) * CHOICES).step_by(stride) {
        run(async |world| {
            let [f, g] = world.start_with([("f", "1 2 3"), ("g", "1 2 3")]).await;
            let part = |at: u32| shape / CHOICES / DEEDS.pow(at) % DEEDS;
            let change = |at, who| [deed(part(at), who, &f), deed(part(at + 1), who, &g)].concat();
            let (rival, own) = (change(0, "a"), change(2, "b"));
            if rival.is_empty() || own.is_empty() {
                return;
            }
            let late = world.plan('B', own).await;
            let late = world.by('B').sign(late, "").unwrap();
            world.land('A', rival).await;
            world.by('B').deliver(&late).await.unwrap();
            let open = world.open().await;
            let Some(conflict) = open.iter().find(|it| it.files > 1) else { return };
            let before = state(&world).await;
            let choice = match shape % CHOICES {
                0 => Choice::All,
                1 => Choice::Merge(Grain::Lines),
                2 => keep("B"),
                3 => Choice::File(lines("1 a b c").into()),
                _ => Choice::Files(
                    conflict.paths.iter().map(|it| (it.clone(), lines("b a 3").into())).collect(),
                ),
            };
            let decision = match world.by('C').choose(&conflict.seen, choice, "").await {
                Err(error) if matches!(error.code, Code::Ambiguous | Code::Invalid) => return,
                decision => decision.unwrap(),
            };
            assert!(decision.saved, "shape {shape}");
            let decided = world.tree().await;
            let is_path_taken = world.open().await.iter().any(|it| it.kind == ConflictKind::PathTaken);
            let undo = world.undo(decision.op).await;
            let after = state(&world).await;
            assert_eq!(after, before, "shape {shape}");
            // A file that waited for its path cannot be put back in that state.
            if !is_path_taken {
                world.undo(undo.op).await;
                assert_eq!(world.tree().await, decided, "shape {shape}");
            }
            undone += 1;
        });
    }
    println!("{undone} decisions");
    assert!(undone > 20);
}
