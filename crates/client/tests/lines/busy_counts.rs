//! The count of a decision's lines gives the same answer on a busy, crowded file as on a calm one.

use std::sync::atomic::Ordering::Relaxed;

use ogv_client::Choice;
use ogv_core::Code;

use crate::story::{lines, numbered, run, splice};

/// `lock` is there twice until just before the contest. A count of an earlier version would excuse a second.
#[test]
fn keeping_all_doubles_no_line_whose_twin_had_just_gone() {
    for (pause_ms, before) in [(100, 24), (0, 24), (0, 27), (0, 30)] {
        run(async |world| {
            let text = numbered(3000, |line| format!("line {line}")) + &lines("1 lock 2 3 4 5 6 7 lock 8");
            let file = world.file("f", text).await;
            for line in [0, 2, 4, 6] {
                world.land('A', [splice(&file, line..line + 1, "first")]).await;
                world.land('E', [splice(&file, line..line + 1, "second")]).await;
            }
            let edit_elsewhere = async |numbers: std::ops::Range<u32>| {
                for line in numbers.map(|number| 100 + 2 * number) {
                    world.clock.fetch_add(pause_ms, Relaxed);
                    world.land('A', [splice(&file, line..line + 1, "edited")]).await;
                }
            };
            edit_elsewhere(0..before).await;
            world.land('D', [splice(&file, 3008..3009, "")]).await;
            let read = world.read("f").await;
            world.land('A', [splice(&read, 3001..3002, ""), splice(&read, 3005..3005, "lock")]).await;
            let held = world
                .land('B', [splice(&read, 2998..2998, "lock"), splice(&read, 3001..3002, "")])
                .await
                .conflicts[0];
            edit_elsewhere(before..100).await;

            let conflict = world.open().await.into_iter().find(|it| it.id == held).unwrap();
            let shown = world.by('D').sides(&conflict.seen).await.unwrap();
            let kept = world.by('D').choose(&shown.seen, Choice::All, "").await;
            assert_eq!(world.text("f").await.matches("lock").count(), 1, "{pause_ms} ms, {before} edits");
            assert_eq!(kept.unwrap_err().code, Code::Ambiguous);
        })
    }
}
