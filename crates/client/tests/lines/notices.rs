//! What an author is told of their own edits.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::{Happened, Update, Watching, Wish};
use ogv_core::OpId;

use crate::story::*;
use crate::world::{World, create};

fn own(world: &World, who: char) -> Watching {
    Watching { author: Some(world.by(who).signer().author), ..Watching::default() }
}

fn about(op: OpId, update: Update) -> Vec<Happened> {
    let all = update.notices.into_iter().filter(|it| it.op == op && it.happened != Happened::Contested);
    all.map(|it| it.happened).collect()
}

#[test]
fn an_author_hears_of_an_edit_that_was_displaced_and_came_back_between_two_updates() {
    run(async |world| {
        let [f] = world.start_with([("f", "1 2 3 4 5")]).await;
        world.clock.fetch_add(10, Relaxed);
        // Each is signed before the one that lands before it, so C displaces B, which has displaced A.
        let mut signed = Vec::new();
        for (who, at) in [('C', 4..5), ('B', 0..5), ('A', 0..1)] {
            signed
                .push((who, world.by(who).sign(world.plan(who, [splice(&f, at, "new")]).await, "").unwrap()));
        }
        let mut race = async || {
            let (who, parcel) = signed.pop().unwrap();
            world.race_signed(world.by(who), &parcel).await.unwrap()
        };
        let (first, since) = (race().await, world.now().await);
        let mut pushed = world.by('A').watch_for(since.clone(), own(&world, 'A'));
        assert!(tokio::time::timeout(Duration::from_millis(100), pushed.try_next()).await.is_err());
        assert!(!race().await.held && !race().await.held);
        assert_eq!(world.blame("f").await, "new@A 2 3 4 new@C");

        let worked_out = world.by('A').update_since(since, &own(&world, 'A')).await.unwrap();
        let later = world.by('A').update_since(worked_out.token.clone(), &own(&world, 'A')).await.unwrap();
        assert_eq!(about(first.op, worked_out), [Happened::Held, Happened::Decided]);
        assert_eq!(about(first.op, later), []);
        assert_eq!(
            about(first.op, pushed.try_next().await.unwrap().unwrap()),
            [Happened::Held, Happened::Decided]
        );
    })
}

#[test]
fn an_author_hears_of_a_file_that_lost_its_path_and_has_it_again() {
    run(async |world| {
        let since = world.now().await;
        let plans =
            [world.plan('A', [create("f", "a\n")]).await, world.plan('B', [create("f", "b\n")]).await];
        let mut ops = Vec::new();
        for (who, plan) in ['A', 'B'].into_iter().zip(plans) {
            ops.push((who, world.race(world.by(who), plan).await.unwrap().op));
        }
        let winner = world.read("f").await;
        let (loser, op) = *ops.iter().find(|(_, op)| *op != winner.file.0.op).unwrap();
        world.only_conflict().await;
        world.land('C', [to(&winner, Wish::Move("g".into()))]).await;
        assert!(world.open().await.is_empty());
        let update = world.by(loser).update_since(since, &own(&world, loser)).await.unwrap();
        assert_eq!(about(op, update), [Happened::Held, Happened::Decided]);
    })
}
