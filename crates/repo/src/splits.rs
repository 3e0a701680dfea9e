//! With `regional` placement, a published change can lose a file to a rival from the other side of a cut. A node then
//! voids it, so that it is held whole. A decision on that one file would leave it split.

use std::time::Duration;

use ogv_core::{Conflict, Contender, Placement, Result, fail};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::reading::{Reading, open};

/// If no node has voided it by then, none has noticed, and the conflict must not stay open for good.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

/// The claimed edits that wait in a conflict of one file, and not with the rest of their change.
pub fn splitting(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
    let contenders = conflict.contenders.iter().filter(|_| conflict.kind.track().is_some());
    contenders.filter(|each| each.claimed && !each.in_tree)
}

impl Client {
    pub(crate) fn is_about_to_be_voided(&self, conflict: &Conflict) -> bool {
        splitting(conflict).next().is_some()
            && self.cluster().layout().layout.placement == Placement::Regional
    }

    pub(crate) async fn refuse_half_a_change(&self, reading: &Reading) -> Result<()> {
        let (id, deadline) = (reading.id, Instant::now() + PATIENCE);
        if !self.is_about_to_be_voided(open(&reading.view, id)?) {
            return Ok(());
        }
        while Instant::now() < deadline {
            let now = self.live().read_conflict(reading.view.file, id, Vec::new()).await?.0;
            if !self.is_about_to_be_voided(open(&now.view, id)?) {
                fail!(NotFound, "a contender in conflict {} is now held with its whole change", id.short(); "list the conflicts again");
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }
}
