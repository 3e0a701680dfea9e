//! The real nodes and clients, on a simulated clock, disk and network. A seed replays a run exactly.
//!
//! A `world` steps the processes and the `network`. `agent`s, `user`s and `reviewer`s work and keep a `history`, while `faults` does
//! its worst within the fault model. Then everything heals, and `check` holds the history to the promises.

mod agent;
mod check;
mod comebacks;
mod faults;
mod history;
mod looking;
mod marking;
mod network;
mod orders;
mod overload;
mod panics;
mod process;
mod reviewer;
mod scenario;
#[cfg(test)]
mod stories;
mod upgrade;
mod user;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

use ogv_core::Placement;

pub use crate::history::Counts;
use crate::scenario::Plot;
use crate::world::World;

/// Who works in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cast {
    /// Programs that sign and send operations of format 1 themselves, in every order that is allowed
    Untidy,
    /// Clients of the one layer, mostly at the highest level, and at times beside one untidy program
    Users,
    /// Clients that work on branches, review them and merge them into protected paths, honestly or not
    Reviewers,
}

impl Cast {
    pub const ALL: [Cast; 3] = [Cast::Untidy, Cast::Users, Cast::Reviewers];
}

/// What happened in one seed's runs. The figures are those of the plain one.
pub struct Run {
    /// The promise that was broken, and how.
    pub broken: Option<String>,
    /// The cluster, and each fault with its time.
    pub story: Vec<String>,
    /// A hash of every message and its time.
    pub trace: u64,
    pub acknowledged: usize,
    pub reads_checked: usize,
    /// How often the cases came up that the promises about changes are for, and their exceptions.
    pub counts: Counts,
}

/// The placement of the cluster that a seed has.
pub fn placement(seed: u64) -> Placement {
    World::new(seed).layout().placement
}

/// Runs one seed on this thread, which must not be inside a Tokio runtime.
///
/// An upgrade restarts nodes and mends faults, which may hide a bug. So it has a run of its own, after the plain one. So do
/// old disks and mount points, for users.
pub fn run(seed: u64, cast: Cast) -> Run {
    let world = World::new(seed);
    let has_upgrade = upgrade::is_drawn(&world);
    let mut run = run_in(world, cast, Plot::Faults);
    let upgrade = has_upgrade.then(|| (World::new(seed), Plot::Upgrade, &["upgrades"][..]));
    let comebacks = comebacks::world(seed).filter(|_| cast == Cast::Users);
    let comebacks = comebacks.map(|world| (world, Plot::Comebacks, &comebacks::COUNTS[..]));
    for (world, plot, own_counts) in upgrade.into_iter().chain(comebacks) {
        if run.broken.is_none() {
            let mut again = run_in(world, cast, plot);
            again.counts.0.retain(|what, _| own_counts.contains(what));
            run.counts.merge(&again.counts);
            run.story.extend([format!("and again, for the plot {plot:?}:")].into_iter().chain(again.story));
            (run.broken, run.trace) = (again.broken, run.trace.rotate_left(1) ^ again.trace);
        }
    }
    run
}

fn run_in(mut world: World, cast: Cast, plot: Plot) -> Run {
    let panics = panics::Watch::new();
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        scenario::play(&mut world, cast, plot).and_then(|packs| check::promises(&world, &packs))
    }));
    let outcome = outcome.unwrap_or_else(|_| Ok(Counts::default()));
    let broken = panics.first().or_else(|| outcome.as_ref().err().map(|cause| format!("{cause:#}")));
    let history = world.history.lock();
    Run {
        broken,
        story: std::mem::take(&mut world.story),
        trace: world.network.trace(),
        acknowledged: history.acks.len(),
        reads_checked: history.reads.len(),
        counts: outcome.unwrap_or_default(),
    }
}
