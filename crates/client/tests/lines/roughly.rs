//! A rough read of the past gives a file as it really was, a few edits earlier at most, and exactly unless it is very busy.

use std::sync::atomic::Ordering::Relaxed;

use ogv_core::api::Target;
use ogv_core::{Wanted, WantedConflicts};

use crate::story::{numbered, run, splice};

#[test]
fn a_rough_version_is_a_real_one_from_just_before_its_cut() {
    for (pause_ms, is_busy) in [(0, true), (100, false)] {
        run(async |world| {
            let file = world.file("f", numbered(3000, |line| format!("line {line} of the file"))).await;
            for line in [0, 2, 4, 6] {
                world.land('A', [splice(&file, line..line + 1, "first")]).await;
                world.land('B', [splice(&file, line..line + 1, "second")]).await;
            }
            let mut versions = Vec::new();
            for line in (0..180).map(|number| 100 + 2 * number) {
                world.clock.fetch_add(pause_ms, Relaxed);
                world.land('A', [splice(&file, line..line + 1, "edited")]).await;
                versions.push((world.now().await, world.read("f").await));
            }
            let mut inexact = 0;
            for (number, (token, _)) in versions.iter().enumerate().take(40).skip(8) {
                let wanted = Wanted { conflicts: WantedConflicts::Roughly, ..Wanted::default() };
                let read =
                    world.by('C').at(token.clone()).read(Target::File(file.file), wanted).await.unwrap();
                let mut earlier = versions[number - 8..=number].iter().rev().map(|(_, view)| view);
                let behind = earlier.position(|it| {
                    it.lines.text == read.lines.text && it.authors(&it.lines).eq(read.authors(&read.lines))
                });
                inexact += usize::from(behind.expect("it is one of those versions") > 0);
            }
            assert_eq!(inexact > 0, is_busy);
        })
    }
}
