//! A sample of conflicts is picked by chance, and is short only if no more are old enough.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ogv_client::Listing;

use crate::story::{numbered, run, splice};

#[test]
fn a_sample_has_as_many_old_conflicts_as_there_are_and_in_time_each_of_them() {
    run(async |world| {
        let file = world.file("f", numbered(120, |line| format!("line{line}"))).await;
        let hold = async |lines: std::ops::Range<u32>| {
            let mut ids = BTreeSet::new();
            for at in lines.map(|line| 2 * line..2 * line + 1) {
                world.land('A', [splice(&file, at.clone(), "first")]).await;
                ids.extend(world.land('B', [splice(&file, at, "second")]).await.conflicts);
            }
            ids
        };
        let old = hold(0..6).await;
        world.clock.fetch_add(20_000, Relaxed);
        let all = &old | &hold(6..50).await;
        let listing = Listing { scope: "f".into(), author: None };
        for (most, seconds, among) in
            [(4, 10, &old), (8, 10, &old), (8, 0, &all), (70, 0, &all), (0, 0, &all)]
        {
            let mut met = BTreeSet::new();
            for _ in 0..100 {
                let age = Duration::from_secs(seconds);
                let sample = world.by('C').sample_conflicts(&listing, most, age).await.unwrap();
                let ids = BTreeSet::from_iter(sample.iter().map(|it| it.id));
                assert_eq!([sample.len(), ids.len()], [most.min(among.len()); 2], "{most} of {seconds} s");
                met.extend(ids);
            }
            assert!(most == 0 || met == *among, "{most} of {seconds} s: {} of {}", met.len(), among.len());
        }
    })
}
