//! Answers the calls that every release makes alike.

use ogv_core::{NodeId, Result, SignedLayout};

use crate::cluster::{Pact, PactAnswer as Answer};
use crate::rpc::Service;

impl Service {
    pub(super) async fn keep_pact(&self, from: NodeId, call: Pact) -> Result<Answer> {
        let intents = &self.peers.intents;
        Ok(match call {
            Pact::Store(message) => Answer::Store(self.store.handle(from, message).await?),
            Pact::Frontier => Answer::Frontier(self.feeds.frontier()),
            Pact::Lost(firsts) => {
                self.feeds.losses.note_missing(&firsts);
                Answer::Done(())
            }
            Pact::Reached => Answer::Cut(self.feeds.reached()?),
            Pact::Synced(packs) => self.store.synced(&packs).await.map(Answer::Done)?,

            Pact::Condition => Answer::Condition(self.status.own().into()),
            Pact::Clock => Answer::Times(self.clock.times()),
            Pact::GetLayout => Answer::Layout(SignedLayout::clone(&self.membership.layout()).into()),
            Pact::PutLayout(layout) => self.membership.adopt(*layout).await.map(Answer::Done)?,
            Pact::Motion(motion) => Answer::Vote(self.agreement.vote(motion).await?),
            Pact::Pledge => Answer::Vote(self.agreement.pledge().await?),

            Pact::Publish(plea) => Answer::Testimony(self.claims.testify(plea).await?),
            Pact::Stages(attempts) => Answer::Stages(self.claims.stages(&attempts)),
            Pact::Word(attempt) => Answer::Word(self.claims.word(attempt)),
            Pact::LastWord(attempt) => Answer::Cut(self.claims.last_word(attempt)?),
            Pact::Defers { older, younger } => {
                self.claims.note_deferral(older, younger);
                Answer::Done(())
            }
            Pact::Awaited(claims) => {
                self.duties.note_awaited(claims);
                Answer::Done(())
            }

            Pact::HasLongSaved(pack, time) => Answer::Whether(self.duties.has_long_saved(pack, time)),
            Pact::HasStood(pack) => Answer::Whether(self.duties.has_stood(pack)),
            Pact::Mended(packs) => Answer::Cut(self.duties.mended(&packs).await?),

            Pact::Applies(packs) => {
                Answer::Whether(self.admission.is_bound_by(&*self.views.any()?, &packs).await)
            }
            Pact::Silences(group, _) if self.store.is_closed(group) => Answer::Silences(None),
            Pact::Silences(_, refused) => {
                intents.bars.lock().await.add(refused);
                Answer::Silences(Some(self.store.silences().await?))
            }
            Pact::Taking(op, expired) => Answer::Whether(intents.note_taking(op, expired)),
            Pact::Refusing(ops) => Answer::Operations(intents.note_refusals(ops)),

            Pact::Extends => Answer::Whether(self.admission.extending.answer(from)),
        })
    }
}
