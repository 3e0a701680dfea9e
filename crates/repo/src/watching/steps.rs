//! A watch of a scope that has fallen behind goes on in steps, so that each update is bounded and keeps what was done.

use ogv_core::{Cut, Position, Result, Token};

use crate::Snapshot;

/// A step has this part of the packs that it lacks of a node. Each costs the nodes more the older it is, so many small
/// ones would cost far more in all.
const STEP_SHARE: u64 = 8;
/// But at least and at most so many. A busy node writes the first in a few seconds.
const STEP_PACKS: [u64; 2] = [512, 16_384];

/// Of each stream that has more than a step between two cuts, the last pack of that step.
fn ends_of_step(since: &Cut, now: &Cut) -> Vec<Position> {
    let end = |last: Position| {
        let had = since.get(last.stream);
        let step = (last.number.saturating_sub(had) / STEP_SHARE).clamp(STEP_PACKS[0], STEP_PACKS[1]);
        Position { number: had + step, ..last }
    };
    now.iter().filter_map(|last| Some(end(last)).filter(|end| end.number < last.number)).collect()
}

impl Snapshot {
    /// Waits for a cut beyond `since`, and gives one that is at most a step further.
    pub(super) async fn next_step(&self, since: &Token) -> Result<Token> {
        let now = self.wait_past(since.clone()).await?;
        // A token leaves out the streams that others imply, so this may be too cautious.
        if ends_of_step(&since.packs, &now.packs).is_empty() {
            return Ok(now);
        }
        let (then, exact) = (self.at(since.clone()), self.at(now.clone()));
        let ((mut packs, _), (whole, _)) = futures::try_join!(then.cut(), exact.cut())?;
        let ends = ends_of_step(&packs, &whole);
        if ends.is_empty() {
            return Ok(now);
        }
        packs.extend(exact.packs_up_to(ends).await?);
        Ok(Token { packs, ..now })
    }
}
