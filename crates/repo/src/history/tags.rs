//! Names for exact sets of operations: tags, operations and times.

use std::collections::BTreeSet;

use ogv_core::api::{Ack, BranchReading, Call, Tagged};
use ogv_core::{Body, OpId, Position, Result, Signed, Step, Tag, Token, fail};
use ogv_edit::Sealed;
use serde::Serialize;

use crate::landing::operations::id_of;
use crate::{BRANCH_LABEL, Client, MAIN, Snapshot, reply, wrong_reply};

/// A shorter start of an id is more likely a misspelt tag.
const OP_DIGITS: usize = 6;
const TAGS_AT_ONCE: usize = 256;

impl Client {
    /// Names the operations in this client's cut. Gives the tag's operation, and the token that it names.
    /// After `NotConfirmed`, the same call gives that tag if it was saved.
    #[ogv_core::boxed]
    pub async fn tag(&self, name: &str) -> Result<(Ack, Token)> {
        if name.parse::<Token>().is_ok() {
            fail!(Invalid, "that name is a token, so nothing could be read at the tag"; "choose another");
        }
        if name == "now" {
            fail!(Invalid, "`now` means the newest cut, so nothing could be read at the tag"; "choose another name");
        }
        let body = async {
            if self.has_tag(name).await? {
                fail!(Invalid, "the tag {name:?} exists, and a tag never moves"; "choose another name");
            }
            if self.branch_name().is_some() {
                Box::pin(self.branch_at().await?.require_clean("tagged")).await?;
            }
            let (cut, token) = self.cut().await?;
            let frontier = self.at(token).on_main().digest_from_anywhere().await?.0.frontier;
            Ok(Body::Tag(Tag { name: name.into(), cut, frontier }))
        };
        let request = ("tag", name, self.branch_name(), self.is_exact().then(|| self.token()));
        // One that never arrived names less than there is by now. But one that may yet be saved must get no rival.
        if let Some(sent) = self.last_sent_for(&request)?.filter(|_| !self.is_exact())
            && self.tags_named(Some(name.into())).await?.is_empty()
            && self.is_complete()
            && !self.names_the_present(&request).await?
            && !Box::pin(self.was_saved(&sent)).await?
        {
            self.give_up(sent.id);
        }
        let signed = self.write_once(&request, body).await?;
        let Body::Tag(tag) = signed.op.body else { return Err(wrong_reply()) };
        // It is saved, so nothing may fail now.
        let receipt = self.live().operations(&[signed.id]).await.map(|found| found[0].1).unwrap_or_default();
        Ok((Ack { op: signed.id, receipt }, Token { cluster: self.token().cluster, packs: tag.cut }))
    }

    /// Whether the unconfirmed tag of `request` has all that this client has seen.
    async fn names_the_present(&self, request: &impl Serialize) -> Result<bool> {
        let (sent, (cut, _)) = (self.sent_for(request)?, self.cut().await?);
        let mut signed = sent.iter().flat_map(|it| it.parcel.sealed.operations());
        Ok(signed.any(|it| matches!(&it.op.body, Body::Tag(tag) if tag.cut.covers(&cut))))
    }

    /// Signs and saves `body`, unless an unconfirmed operation was signed for the same `request`.
    pub(crate) async fn write_once(
        &self,
        request: &impl Serialize,
        body: impl Future<Output = Result<Body>>,
    ) -> Result<Signed> {
        let mut signed = Vec::from_iter(
            self.sent_for(request)?.iter().flat_map(|it| it.parcel.sealed.operations().cloned()),
        );
        let sealed = async {
            let (body, mut about) = (body.await?, self.about_keys(""));
            let branch = self.branch_name().filter(|_| matches!(body, Body::Tag(_)));
            about.labels.extend(branch.map(|name| (BRANCH_LABEL.into(), name.into())));
            let outgoing = self.signer().sign(body, &about)?;
            signed.push(outgoing.signed.clone());
            Ok(Sealed { op: outgoing.signed.id, stages: vec![vec![outgoing]] })
        };
        let op = self.once_signed(request, sealed).await?.op;
        signed.into_iter().find(|each| each.id == op).ok_or_else(wrong_reply)
    }
}

impl Snapshot {
    /// Whether a tag has this name, also one that is newer than this client's cut.
    #[ogv_core::boxed]
    pub async fn has_tag(&self, name: &str) -> Result<bool> {
        Ok(!self.live().tags_named(Some(name.into())).await?.is_empty())
    }

    /// Oldest first.
    #[ogv_core::boxed]
    pub async fn tags(&self) -> Result<Vec<Tagged>> {
        self.tags_named(None).await
    }

    /// The same, each with the token that reads its tree, if the cut that was read has that.
    #[ogv_core::boxed]
    pub async fn tags_with_tokens(&self) -> Result<Vec<(Tagged, Option<String>)>> {
        let mut all = Vec::new();
        for some in self.tags().await?.chunks(TAGS_AT_ONCE) {
            let signed = self.live().by_id(some.iter().map(|it| it.op).collect()).await?;
            all.extend(some.iter().map(|it| {
                let branch = signed[&it.op].op.labels.get(BRANCH_LABEL).map(String::as_str);
                (it.clone(), it.is_here.then(|| it.token.text_on(branch)))
            }));
        }
        Ok(all)
    }

    /// Reads exactly at a token, given as text, or at the tag of that name. Failing those, it may be an
    /// operation, to read just after it, or a time with its offset, as in `2026-01-31T09:00Z`.
    #[ogv_core::boxed]
    pub async fn at_named(&self, token_or_tag: &str) -> Result<Snapshot> {
        if let Ok(token) = token_or_tag.parse() {
            let exact = self.at(token);
            return Token::split_branch(token_or_tag).1.map_or(Ok(exact.clone()), |it| exact.following(&it));
        }
        let named = self.live().tags_named(Some(token_or_tag.into())).await?;
        if named.is_empty() {
            return Ok(self.at(self.live().on_main().at_moment(token_or_tag).await?.token()));
        }
        self.tree_of_tag(token_or_tag, &named).await
    }

    /// Whether this is on a release line, open or closed, that starts from the tag of this name. `there` is main at that tag.
    pub(crate) async fn starts_at(&self, tag: &str, there: &Snapshot) -> Result<bool> {
        let Some(branch) = self.branch_name() else { return Ok(false) };
        let main = self.live().on_main();
        let reading = || BranchReading { name: branch.into(), ..BranchReading::default() };
        let facts = main.facts_of(reading()).await?;
        let start = match (facts.open, facts.last_work) {
            (Some(open), _) => open.tag,
            (None, Some(work)) => main.operation(work).await?.op.work().and_then(|it| it.tag),
            (None, None) => None,
        };
        let Some(start) = start else { return Ok(false) };
        let starts = matches!(main.operation(start).await?.op.body, Body::Tag(named) if *named.name == *tag);
        if starts && there.facts_of(reading()).await?.open.is_some() {
            fail!(
                Ambiguous, "the release line {branch} starts from {tag:?}, where an earlier branch had that name";
                "name no branch to read where it starts, or give the tag's token to read the earlier branch"
            );
        }
        Ok(starts)
    }

    /// The tag that a release line can start from.
    #[doc(hidden)]
    pub async fn tag_of_main(&self, name: &str) -> Result<OpId> {
        let named = self.tags_named(Some(name.into())).await?;
        if named.is_empty() {
            fail!(NotFound, "there is no tag {name:?}"; "make it with `ogv tag`, or check its spelling");
        }
        match self.tree_of_tag(name, &named).await?.branch_name() {
            Some(branch) => {
                fail!(Invalid, "{name:?} is a tag of the branch {branch}, and no branch starts from another"; "go on in that one, with `ogv switch {branch}`")
            }
            None => Ok(named[0].op),
        }
    }

    /// A tag names one tree, main's or a branch's, whichever this snapshot is on. `named` has one or more.
    async fn tree_of_tag(&self, name: &str, named: &[Tagged]) -> Result<Snapshot> {
        let (main, first) = (self.live().on_main(), &named[0]);
        let signed = main.operations(&Vec::from_iter(named.iter().map(|it| it.op))).await?;
        let branches = BTreeSet::from_iter(
            signed.iter().map(|(it, _)| it.op.labels.get(BRANCH_LABEL).map_or(MAIN, String::as_str)),
        );
        // Two regions can each take a name before hearing of the other. Choosing one would move the tag.
        if branches.len() > 1 || named.iter().any(|other| other.tag.frontier != first.tag.frontier) {
            fail!(
                Ambiguous,
                "tags named {name:?} were made at once, of different operations";
            "list the tags, and give the token of the one you mean"
            );
        }
        main.at_tag(first).await?.following(branches.first().unwrap_or(&MAIN))
    }

    /// Whether a tag names this cut, which is exact.
    pub(crate) async fn is_tagged(&self) -> Result<bool> {
        let main = self.live().on_main();
        for tagged in main.tags_named(None).await? {
            match main.at_tag(&tagged).await {
                Ok(at) if at.token().packs == self.token().packs => return Ok(true),
                Err(error) if error.code != ogv_core::Code::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    async fn at_moment(&self, text: &str) -> Result<Snapshot> {
        let positions = if let Ok(time) = text.parse::<jiff::Timestamp>() {
            self.latest().await?;
            Box::pin(self.snapshot().await?.packs_by(time.as_millisecond().max(0) as u64)).await?
        } else if text.len() >= OP_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            // Another region may have acknowledged something older, which this node has yet to hear of.
            self.latest().await?;
            self.packs_up_to(self.listed_at(self.whole_of(self.find(text).await?).await?).await?).await?
        } else {
            fail!(NotFound, "{text:?} is neither a whole token nor a tag, an operation or a time"; "check its spelling")
        };
        let packs = positions.into_iter().filter(|position| position.number > 0).collect();
        Ok(self.at(self.at(Token { cluster: self.token().cluster, packs }).cut().await?.1))
    }

    /// The log lists an operation at the first of these packs: those that publish it, or else its own.
    pub(crate) async fn listed_at(&self, op: OpId) -> Result<Vec<Position>> {
        let mut steps = Vec::new();
        if self.set(op).await?.is_some_and(|set| set.claimant.is_claimed) {
            let change = self.change_of(op).await?;
            for claim in change.operations.iter().filter(|it| id_of(it) == change.id) {
                steps.extend(self.set(claim.id).await?.into_iter().flat_map(|set| set.steps));
            }
        }
        let publishes =
            Vec::from_iter(steps.into_iter().filter_map(|(step, op)| (step == Step::Publish).then_some(op)));
        let found = self
            .operations(if publishes.is_empty() { std::slice::from_ref(&op) } else { &publishes })
            .await?;
        Ok(found.into_iter().map(|(_, receipt)| receipt.position).collect())
    }

    /// The last packs of all that the log has up to the first of these.
    pub(crate) async fn packs_up_to(&self, packs: Vec<Position>) -> Result<Vec<Position>> {
        Ok(reply!(self.call(Call::UpTo(packs)).await?.reply, Cut).iter().collect())
    }

    /// Where an operation is saved or, for a claim, the step that ended it.
    pub(crate) async fn counts_from(&self, op: OpId) -> Result<Position> {
        let step = self.set(op).await?.and_then(|set| set.steps.last().map(|(_, step)| *step));
        Ok(self.positions(&[step.unwrap_or(op)]).await?[0])
    }

    async fn at_tag(&self, tagged: &Tagged) -> Result<Snapshot> {
        Ok(self.at(self.token_of_tag(tagged).await?))
    }
}
