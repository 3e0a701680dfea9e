//! Each of these spoils the record of a real run, where a check has an exception or could look away.

use ogv_core::branch::Act;
use ogv_core::{Body, Pack, Placement};
use rayon::prelude::*;

use super::promises;
use super::reviewed::lines_of;
use crate::world::World;
use crate::{Cast, placement, scenario};

/// What the checks say of the first run that has something to spoil.
fn verdict(
    cast: Cast,
    seeds: impl Iterator<Item = u64>,
    spoil: impl Fn(&mut World, &[Pack]) -> bool + Sync,
) -> String {
    let run = |&seed: &u64| {
        let mut world = World::new(seed);
        let packs = scenario::play(&mut world, cast, scenario::Plot::Faults).unwrap();
        spoil(&mut world, &packs).then(|| promises(&world, &packs).unwrap_err().to_string())
    };
    // A search can take hundreds of runs, so it makes a few at once.
    let seeds = Vec::from_iter(seeds);
    seeds
        .chunks(8)
        .find_map(|some| some.par_iter().find_map_first(run))
        .expect("no run had anything to spoil")
}

#[test]
fn a_partition_with_breaks_excuses_no_displacement() {
    let seeds = (0..1000).filter(|&seed| placement(seed) == Placement::Regional);
    let said = verdict(Cast::Users, seeds, |world, packs| {
        let counts = promises(world, packs).unwrap();
        world.apart.values_mut().for_each(|moments| moments.retain(|it| it % 8000 < 20));
        counts.0.contains_key("displaced from the other side of a partition")
            && promises(world, packs).is_err()
    });
    assert!(said.starts_with("Kept: "), "{said}");
}

#[test]
fn a_merge_that_writes_no_line_needs_its_approval_too() {
    let said = verdict(Cast::Reviewers, 0..200, |world, packs| {
        let mut history = world.history.lock();
        let sent = &mut history.sent;
        let writes = |work| sent[work].op.body.written().iter().flat_map(lines_of).next().is_some();
        let merges = sent.values().filter_map(|it| it.op.merging()).flat_map(|it| &it.merges);
        let states = Vec::from_iter(merges.filter(|it| !it.works.iter().any(writes)).map(|it| it.state()));
        for signed in sent.values_mut() {
            if let Body::Branch(branch) = &mut signed.op.body
                && let Act::Review(review) = &mut branch.act
            {
                review.approves &= !states.contains(&review.state);
            }
        }
        drop(history);
        // Its paths may be open to all.
        !states.is_empty() && promises(world, packs).is_err()
    });
    assert!(said.starts_with("Protected: with no approved merge"), "{said}");
}
