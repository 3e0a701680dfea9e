//! Operations that may have been sent before, and have since lost their right to be saved.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{AWAIT_EARLIER_COPY, Saved};
use ogv_core::{Body, Code, Error, Result, Signed, error, fail};
use ogv_view::Standing;

use super::batch::{Admission, Batch};
use crate::feed::Wait;
use crate::ingest::earlier::{announce_refusals, may_be_refused, stalled_seats};

impl Admission {
    /// A change whose grant has been renewed since it ended is taken only while a seat may hold an earlier copy, as it
    /// could then not be made again. Otherwise it is refused, and so is any copy that comes after a refusal.
    pub(super) async fn check_outlived(&self, batch: &Batch<'_>, signed: &Signed) -> Result<()> {
        match &signed.op.body {
            // These change no tree, or go on with a claim that is saved.
            Body::Chunk(_) | Body::Part(_) | Body::Staged(_) | Body::Step { .. } => return Ok(()),
            Body::Claim(claim) if claim.first.is_some() => return Ok(()),
            _ => {}
        }
        let Some((age, expired)) = self.rights.keys.ages_if_expired(&batch.live.view.catalog(), signed)
        else {
            return Ok(());
        };
        let stalled = batch.stalled.get_or_init(|| Box::pin(stalled_seats(&self.peers, &[]))).await;
        if !stalled.iter().any(|(_, idle)| *idle <= age)
            || Box::pin(may_be_refused(&self.peers, signed.id, expired)).await?
        {
            fail!(Forbidden, "the grant that signed this change has expired"; "make it again under the key's new grant");
        }
        Ok(())
    }

    /// An operation that is saved is acknowledged again, whatever has changed since. Any other is refused for good
    /// only if no earlier copy can be saved later.
    pub(super) async fn acknowledge_saved(&self, batch: &Batch<'_>, outcomes: &mut [Result<Saved>]) {
        let live = batch.live;
        let refused = batch.decoded.iter().zip(outcomes).filter(|(_, outcome)| is_refused(outcome));
        let refused =
            Vec::from_iter(refused.filter_map(|(signed, outcome)| Some((signed.as_ref().ok()?, outcome))));
        if refused.is_empty() {
            return;
        }
        let age_of = |signed: &Signed| {
            let has_copies = batch.has_copies && !batch.is_import() && depends_on_the_time(&signed.op.body);
            self.rights.keys.age_if_outlived(&live.view.catalog(), signed, has_copies)
        };
        let outlived =
            Vec::from_iter(refused.iter().filter_map(|(signed, _)| age_of(signed).map(|_| signed.id)));
        let stalled =
            if outlived.is_empty() { Vec::new() } else { stalled_seats(&self.peers, &outlived).await };
        let seat_of = |age: Duration| stalled.iter().find(|(_, idle)| *idle <= age).map(|(seat, _)| *seat);
        let is_final = |signed: &&Arc<Signed>| {
            let ages = self.rights.keys.ages_if_expired(&live.view.catalog(), signed);
            age_of(signed).is_some() && ages.is_some_and(|(age, _)| seat_of(age).is_none())
        };
        let finals = refused.iter().map(|(signed, _)| *signed).filter(is_final).map(|signed| signed.id);
        let in_doubt = announce_refusals(&self.peers, finals.collect()).await;
        let latest = self.feeds.latest(Wait::Briefly).await;
        let has_all = live.reach(&latest.cut).await.is_ok() && latest.is_complete;
        let holder_of = |signed: &Signed| match seat_of(age_of(signed)?) {
            Some(seat) => Some(self.peers.topology().layout().node(seat).name.clone()),
            None => (!has_all || in_doubt.contains(&signed.id)).then(|| "another node".into()),
        };
        let token = live.view.now().map(|now| now.token).unwrap_or_default();
        let ids = Vec::from_iter(refused.iter().map(|(signed, _)| signed.id));
        for ((signed, outcome), found) in
            refused.into_iter().zip(self.query.locate(&ids, &token, false).await)
        {
            match found {
                Ok(Some(found)) => {
                    let position =
                        if let Standing::Counts(counts) = found.standing { counts } else { found.position };
                    *outcome = match self.request(batch, signed) {
                        // Its driver checks the key again, and so lands it only if the author still may.
                        Ok(Some(request)) => self
                            .claims
                            .land_saved(request, position)
                            .await
                            .map(|it| self.driven(signed, position, it)),
                        Ok(None) => Ok(self.ack(signed, position)),
                        Err(cause) => Err(error!(
                            NotConfirmed, "the change is saved, and cannot land yet: {}", cause.message;
                            "send it again once an admin has run `ogv cluster upgrade`"
                        )),
                    };
                }
                Ok(None) => {
                    if let (Err(refusal), Some(node)) = (&outcome, holder_of(signed)) {
                        *outcome = Err(error!(
                            NotConfirmed,
                            "{}, but {node} may have taken this write before, and is out of reach",
                            refusal.message
                        )
                        .with_hint(AWAIT_EARLIER_COPY));
                    }
                }
                Err(error) => *outcome = Err(error),
            }
        }
    }
}

/// Whether what others have done meanwhile may be why it is refused, and a copy that is saved later would count.
fn depends_on_the_time(body: &Body) -> bool {
    match body {
        Body::Chunk(_) | Body::Level(_) => false,
        // Whichever attempt is saved, the change lands once.
        Body::Claim(claim) => claim.first.is_none(),
        _ => true,
    }
}

/// Whether it is refused for good, for a reason that an earlier copy may not have met.
pub(super) fn is_refused(outcome: &Result<Saved>) -> bool {
    use Code::*;
    matches!(
        outcome,
        Err(Error {
            code: RevokedKey | Forbidden | Invalid | TooLarge | UnsupportedVersion | ForeignToken,
            ..
        })
    )
}
