//! The node's check: an edit of lines or names that someone else has changed must not displace their work.

use std::sync::Arc;

use bytes::Bytes;
use ogv_core::api::IfStale;
use ogv_core::{Body, Cut, FileId, Held, Level, Manner, OpId, Position};
use ogv_core::{Result, Signed, fail};
use ogv_view::Checked;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::feed::Feeds;
use crate::ingest::claims::Claims;
use crate::ingest::holding::{needs_of, spread};
use crate::ingest::rights::{Context, fetch};
use crate::ingest::signer::Signer;
use crate::query::Query;
use crate::views::LiveView;

/// The most edits that one `Hold` names.
const HELD_EDITS: usize = 16_384;
/// Staged parts are checked together until they have so many edits, each of which then takes a KB.
const CHECKED_EDITS: usize = 32_768;

/// What becomes of an operation.
#[derive(Clone)]
pub enum Finding {
    /// It is saved as it is.
    Current,
    /// It meets nothing in the view, which may lack its parents that are still in hand.
    Compared,
    /// It is not saved.
    Stale(Vec<FileId>),
    /// It is saved, with a `Hold` for these edits.
    Held(Vec<Held>),
}

impl Finding {
    /// The same, if these edits are stale too.
    pub fn with_stale(self, mut stale: Vec<Held>, if_stale: IfStale) -> Finding {
        match self {
            Finding::Compared if !stale.is_empty() => {}
            Finding::Held(held) => stale.extend(held),
            settled => return settled,
        }
        stale.sort_unstable();
        stale.dedup();
        if if_stale == IfStale::Refuse {
            stale.dedup_by_key(|held| held.file);
            return Finding::Stale(stale.iter().map(|held| held.file).collect());
        }
        Finding::Held(stale)
    }
}

/// Which of a call's operations the views are asked about.
struct Questions {
    level: Level,
    if_stale: IfStale,
    has_checked: bool,
    is_import: bool,
}

impl Questions {
    /// Whether anything would be done if `signed` were stale.
    fn acts_on(&self, signed: &Signed) -> bool {
        match (self.if_stale, &signed.op.body) {
            _ if self.has_checked => false,
            (IfStale::Refuse, Body::Claim(_) | Body::Part(_) | Body::Edits(_) | Body::Publish(_)) => true,
            (IfStale::Hold, Body::Edits(_) | Body::Publish(_)) => self.level >= Level::FORMAT_2,
            _ => false,
        }
    }

    fn has_any(&self, signed: &Signed) -> bool {
        let may_settle_a_claim = self.level >= Level::CLAIMS
            && !self.is_import
            && !signed.op.is_claimed()
            && signed.op.edits().iter().any(|edit| !edit.settles().is_empty());
        self.acts_on(signed) || may_settle_a_claim
    }
}

pub struct Checker {
    pub signer: Arc<Signer>,
    pub query: Arc<Query>,
    pub feeds: Arc<Feeds>,
    pub claims: Arc<Claims>,
}

impl Checker {
    fn questions(
        &self,
        live: &LiveView,
        (if_stale, has_checked): (IfStale, bool),
        is_import: bool,
    ) -> Questions {
        let level = live.view.catalog().features().level();
        Questions {
            level,
            if_stale,
            has_checked: has_checked && self.claims.in_doubt(live).is_empty(),
            is_import,
        }
    }

    /// What [`Checker::check`] would find of one new operation, if this view shows that at once. The packs that it `needs`
    /// must be in `cut`, which the view had reached when the operation was held against the rules.
    pub fn check_at_once(
        &self,
        live: &LiveView,
        signed: &Signed,
        terms: (IfStale, bool),
        (cut, needs): (&Cut, [&Cut; 2]),
    ) -> Result<Option<Finding>> {
        let questions = self.questions(live, terms, false);
        if !questions.has_any(signed) {
            return Ok(Some(Finding::Current));
        }
        let Some(news) = self.feeds.news_at_hand(Instant::now()) else {
            return Ok(None);
        };
        let is_free = questions.acts_on(signed)
            && needs.into_iter().chain([&*news]).all(|packs| cut.covers(packs))
            && self.claims.in_doubt(live).is_empty()
            && live.is_ready()
            && live.watch(live.view.is_plainly_free(signed))?;
        Ok(is_free.then_some(Finding::Compared))
    }

    /// A finding for each of `ops`. If an admin `has_checked` them just now, that is believed, unless some attempt
    /// is in doubt. It adds the packs of their saved copies to those that their call `rests_on`.
    pub async fn check(
        &self,
        ops: &[&Signed],
        if_stale: IfStale,
        has_checked: bool,
        context: Context<'_>,
        rests_on: &Mutex<Cut>,
    ) -> Vec<Result<Finding>> {
        let questions = self.questions(context.live, (if_stale, has_checked), context.is_import);
        let mut findings = vec![Ok(Finding::Current); ops.len()];
        let (places, asked): (Vec<usize>, Vec<&Signed>) =
            ops.iter().copied().enumerate().filter(|(_, it)| questions.has_any(it)).unzip();
        if asked.is_empty() {
            return findings;
        }
        match self.stale_edits(&asked, context, rests_on).await {
            Err(error) => places.into_iter().for_each(|place| findings[place] = Err(error.clone())),
            Ok(all) => {
                for (place, stale) in places.into_iter().zip(all) {
                    findings[place] =
                        stale.map(|stale| match stale.filter(|_| questions.acts_on(ops[place])) {
                            None => Finding::Current,
                            Some(stale) => Finding::Compared.with_stale(stale, if_stale),
                        });
                }
            }
        }
        findings
    }

    /// For each of `ops`, unless it is saved already. A `Publish` has those of its staged parts.
    async fn stale_edits(
        &self,
        ops: &[&Signed],
        context: Context<'_>,
        rests_on: &Mutex<Cut>,
    ) -> Result<Vec<Result<Option<Vec<Held>>>>> {
        let mut cut = context.token.packs.clone();
        cut.join(&*self.feeds.news().await?);
        let mut all = Vec::with_capacity(ops.len());
        for (signed, checked) in ops.iter().zip(self.compare(ops, &cut, context, rests_on).await?) {
            all.push(match (&signed.op.body, checked.is_saved) {
                (_, true) => Ok(None),
                (Body::Publish(parts), _) => {
                    Box::pin(self.stale_parts(parts, &cut, context, rests_on)).await.map(Some)
                }
                _ => stale_of(signed, checked).map(Some),
            });
        }
        Ok(all)
    }

    /// A repeat gets no `Hold`, so it must be in no cut that lacks the copy which may have one.
    async fn compare(
        &self,
        ops: &[&Signed],
        cut: &Cut,
        context: Context<'_>,
        rests_on: &Mutex<Cut>,
    ) -> Result<Vec<Checked>> {
        let all = self.query.check(ops, cut, &self.claims.in_doubt(context.live)).await?;
        for (_, checked) in ops.iter().zip(&all).filter(|(signed, it)| it.is_saved && !signed.op.is_claimed())
        {
            rests_on.lock().join(&checked.saved_in);
        }
        Ok(all)
    }

    async fn stale_parts(
        &self,
        parts: &[OpId],
        cut: &Cut,
        context: Context<'_>,
        rests_on: &Mutex<Cut>,
    ) -> Result<Vec<Held>> {
        let (is_part, mut needs) = (|op| parts.binary_search(&op).is_ok(), Vec::new());
        let (beside, mut stored): (Vec<_>, Vec<_>) =
            parts.iter().partition(|id| context.beside.contains_key(id));
        let (mut parts, mut stale) =
            (Vec::from_iter(beside.iter().map(|id| context.beside[id].clone())), Vec::new());
        while !parts.is_empty() || !stored.is_empty() {
            if parts.is_empty() {
                parts.extend(fetch(&self.query, &stored, context).await?.into_iter().map(Arc::new));
                stored.drain(..parts.len());
            }
            // A claim that it names has ended by itself, and frees no path unless it has landed.
            parts.retain(|part| !part.op.is_claimed());
            let mut edits = 0;
            let has_room = |part: &&Arc<Signed>| {
                let before = edits;
                edits += part.op.edits().len();
                before < CHECKED_EDITS
            };
            let ops = Vec::from_iter(parts.iter().take_while(has_room).map(Arc::as_ref));
            let checked = self.compare(&ops, cut, context, rests_on).await?;
            for (part, checked) in parts.drain(..checked.len()).zip(checked) {
                stale.extend(stale_of(&part, checked)?);
                needs.extend(needs_of(&part).filter(|(needed, _)| is_part(needed.op)));
            }
        }
        Ok(spread(stale, needs))
    }

    /// The operations that make `edits` wait, which follow `op` in its pack, and where their grant is stored.
    pub async fn sign_holds(
        &self,
        live: &LiveView,
        op: OpId,
        edits: Vec<Held>,
    ) -> Result<(Vec<Bytes>, Position)> {
        let (mut holds, mut granted_at) = (Vec::new(), Position::default());
        for edits in edits.chunks(HELD_EDITS) {
            let hold;
            (hold, granted_at) = self.signer.sign(live, Body::Hold(edits.to_vec()), &[op]).await?;
            holds.push(hold.bytes);
        }
        Ok((holds, granted_at))
    }
}

fn stale_of(signed: &Signed, checked: Checked) -> Result<Vec<Held>> {
    if checked.settles_claimed && !signed.op.is_claimed() {
        fail!(UnsupportedVersion, "the operation decides part of a whole change, which only a claim may do"; "upgrade the client");
    }
    let waits = |held: &Held| {
        signed.op.edits().get(held.edit.index as usize).is_some_and(|it| it.terms().manner == Manner::Waits)
    };
    Ok(checked.stale.into_iter().filter(|held| !waits(held)).collect())
}
