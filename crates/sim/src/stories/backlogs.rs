//! What piles up while something is late: copies of a change, and the attempts of a dead driver.

use futures::future::join_all;
use ogv_core::Basis;
use ogv_core::api::Saving;

use super::late::{start, writing};
use super::*;

/// How often other nodes are asked about the condition of a change, of which so many copies come at once.
fn checks_for(copies: usize) -> u64 {
    let (mut world, clients) = start(6, 3, Placement::Global);
    let client = clients[0].without_retries();
    world.wait(0, async move {
        let mut draft = writing(&client, &["f", "g"], "new").await?;
        draft.claiming.read = Some(Basis { cut: client.token().packs, paths: vec!["elsewhere".into()] });
        let ops = client.sign(draft, "")?.sealed.submissions().concat();
        let saved =
            join_all((0..copies).map(|_| client.save(Saving { ops: ops.clone(), ..Saving::default() })));
        Ok(saved.await.into_iter().flatten().try_for_each(|it| it.map(drop))?)
    });
    assert_eq!(world.text(1, &clients[1], "f"), "new\n");
    let checks = |node| world.status(node).unwrap().calls.get("peer_condition").map_or(0, |it| it.calls());
    world.layout().ids().map(checks).sum()
}

#[test]
fn copies_of_a_change_join_the_first_before_its_condition_is_checked() {
    assert_eq!([1, 20].map(checks_for), [1, 1]);
}

#[test]
fn hundreds_of_a_dead_drivers_attempts_end_within_two_seconds() {
    let (mut world, clients) = start(3, 3, Placement::Global);
    let first = world.sign(0, &clients[0], &["a", "b"], "first");
    assert!(!world.deliver(0, &clients[0], &first));
    for number in 0..600 {
        let mut draft = creating(&format!("{number}/one"));
        draft
            .create(Entry { path: format!("{number}/other").as_str().into(), mode: Mode::File }, "text\n")
            .unwrap();
        let client = clients[0].without_retries();
        world.spawn(0, async move { client.deliver(&client.sign(draft, "")?).await });
    }
    let pending = |world: &World| world.metric(1, "pending_claims").max(world.metric(2, "pending_claims"));
    assert!(world.run_until(2000, |world| pending(world) >= 500.0));
    world.cut_power(NodeId(0)).unwrap();
    assert!(world.run_until(2000, |world| pending(world) == 0.0), "{} are left", pending(&world));
    assert!(world.metric(1, "voided_claims_total") + world.metric(2, "voided_claims_total") >= 500.0);
}
