//! An undo's copy of a settled edit may wait in another conflict than an edit that is built on the original.

use std::sync::Arc;

use ogv_client::Choice;
use ogv_client::report::Conflict;

use crate::story::{held_text, put, run};

#[test]
fn a_chain_that_is_held_again_puts_in_no_replaced_line() {
    run(async |world| {
        // Ids choose which conflict lists which edit.
        for path in (0..24).map(|number| format!("f{number}")) {
            let [mut file] = world.start_with([(&path, "1 2 3 4 5")]).await;
            world.land('A', [put(&file, "1 a 5")]).await;
            for words in ["1 b2 3 4 5", "1 b2 3 b4 5", "1 c 5"] {
                let parcel = world.by('B').sign(world.plan('B', [put(&file, words)]).await, "").unwrap();
                file = Arc::new(parcel.applied_to(&file).unwrap());
                world.by('B').deliver(&parcel).await.unwrap();
            }
            let (decider, mut drops) = (world.by('C'), Vec::new());
            while let Some(open) = world.open().await.pop() {
                drops.push(decider.choose(&open.seen, Choice::Drop, "").await.unwrap().op);
            }
            for drop in drops.into_iter().rev() {
                world.undo(drop).await;
            }
            let has_the_last = |it: &Conflict| held_text(it).lines().any(|line| line == "c");
            while let Some(open) = world.open().await.into_iter().max_by_key(has_the_last) {
                decider.choose(&open.seen, Choice::All, "").await.unwrap();
            }
            assert_eq!(world.text(&path).await, "1\na\nc\n5\n", "{path}");
        }
    })
}
