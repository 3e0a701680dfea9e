//! Ties between regions. Each hears of its own edits first, so at equal speeds each sees its own chain as the
//! deepest, and goes on building it. That ends only if one region pauses, or another leaps ahead.

use ogv_core::api::Ack;
use ogv_core::{Body, Contender, Edit, EditId, FileView, Result, SourceIx};
use rustc_hash::FxHashSet;

use crate::contest::{contenders, sides};
use crate::{About, Outgoing, Signer};

/// Chains that parted fewer edits ago than this are common, and win or lose by themselves.
const RUNS: usize = 8;
/// A chain whose last edit is older than this, in milliseconds, is no longer growing.
const GROWING: u64 = 250;
const ROUNDS: u32 = 5;

/// The end of a long and growing held chain at the file's end, if this region's appenders should pause for it.
/// They all find the same, since it goes by the last edit in their tree. It takes a view with every conflict.
pub(crate) fn chain_to_pause_for(view: &FileView) -> Option<SourceIx> {
    let last = view.source(view.gaps.last()?.edit).edit;
    if view.conflicts.len() < view.open_conflicts as usize || last.op.0[0] >= u8::MAX / 4 {
        return None;
    }
    let recent: u32 = view.gaps.last_chunk::<RUNS>()?.iter().map(|run| run.count).sum();
    let is_long = |each: &&Contender| {
        let at_end = sides(each).last().filter(|side| side.at.end == view.total_lines);
        !each.builds_on.is_empty() && at_end.is_some_and(|side| side.at.len() >= recent as usize)
    };
    let end =
        contenders(view).filter(is_long).map(|each| each.source).max_by_key(|&it| view.source(it).stamp)?;
    let now = view.sources.iter().map(|source| source.stamp).max()?;
    (now - view.source(end).stamp <= GROWING).then_some(end)
}

/// Notices a tie, for one who decides a file's conflicts round after round.
#[derive(Default)]
pub struct TieWatch {
    rounds: u32,
    /// The newest edit that was built on a settled one, and its stamp.
    newest: Option<(u64, EditId)>,
}

impl TieWatch {
    /// Whether, in each of the last few views, someone has gone on building on edits that are settled here.
    pub fn sees_tie(&mut self, view: &FileView) -> bool {
        let open = FxHashSet::from_iter(contenders(view).map(|each| each.source));
        let stranded =
            contenders(view).filter(|each| each.builds_on.iter().any(|under| !open.contains(under)));
        let newest = stranded.map(|each| view.source(each.source)).map(|it| (it.stamp, it.edit)).max();
        self.rounds = if newest.is_some() && newest != self.newest { self.rounds % ROUNDS + 1 } else { 0 };
        self.newest = newest;
        self.rounds == ROUNDS
    }
}

impl Signer {
    /// A chain of edits that change nothing, for ending a tie. The region that saves them builds on their depth
    /// first, so its chain wins. Send them in one batch, and draw `steps` at random: another may leap too.
    pub fn leap(&self, view: &FileView, steps: usize, about: &About) -> Result<Vec<Outgoing>> {
        let deepest = view.source(view.deepest_content);
        let (mut last, mut chain) = (Ack { op: deepest.edit.op, receipt: deepest.receipt }, Vec::new());
        for _ in 0..steps.max(1) {
            let idle = Edit::Content {
                file: view.file.0,
                hunks: vec![],
                settles: vec![],
                keeps: vec![],
                terms: Default::default(),
            };
            let step = self.sign(Body::Edits(vec![idle]), &About { after: vec![last], ..about.clone() })?;
            last = Ack { op: step.signed.id, receipt: Default::default() };
            chain.push(step);
        }
        Ok(chain)
    }
}
