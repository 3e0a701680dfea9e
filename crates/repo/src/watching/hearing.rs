//! An author's next notices. They come from the mailbox of one node, and where that cannot tell, from what the views
//! have stored.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use ogv_core::api::{Gist, MOST_HEARD, Notice, NoticeCursor, Notices, Subject, Subscription};
use ogv_core::{OpId, RepoPath, Result, ShardSet, Token};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::watching::watch::PACE;
use crate::{Bookmark, Snapshot, Stream, Update};

/// Once some view has been awaited for this long, the others' notices are told, and so is each new conflict.
const PATIENCE: Duration = Duration::from_secs(1);

/// The views are being asked for all notices up to a cut, node by node.
pub(super) struct CatchUp {
    until: Token,
    parts: Stream<(ShardSet, Vec<Notice>)>,
    left: ShardSet,
    found: Vec<Notice>,
    patient_until: Instant,
    /// The new conflicts that have been told meanwhile.
    early: Vec<(OpId, Gist)>,
}

pub(super) struct Hearing<'a> {
    /// It waits out outages.
    client: Snapshot,
    author: OpId,
    scope: &'a RepoPath,
    /// The cut of the bookmark that it began with.
    began: Token,
    /// It moves only once an update is whole, so a step may be given up at any time.
    cursor: NoticeCursor,
    /// Whether the views are to be asked next.
    is_behind: bool,
    catch_up: Option<CatchUp>,
}

impl<'a> Hearing<'a> {
    pub fn new(client: &Snapshot, author: OpId, scope: &'a RepoPath, from: Bookmark) -> Self {
        let client = client.live().with_timeout(Duration::MAX);
        let catch_up = from.catch_up.and_then(|it| it.lock().take());
        // The first update has all that the client could already read.
        let is_behind = catch_up.is_some() || from.cursor.is_none() && client.token() != from.cut;
        let cursor = from.cursor.unwrap_or_else(|| from.cut.clone().into());
        Self { client, author, scope, began: from.cut, cursor, is_behind, catch_up }
    }

    /// Waits until there is news.
    pub async fn next(&mut self) -> Result<Update> {
        loop {
            let was_behind = self.is_behind;
            let update = match was_behind {
                true => Box::pin(self.catch_up()).await?,
                false => {
                    let heard = self.poll(false).await?;
                    self.take_answer(heard).await?
                }
            };
            if !update.is_empty() {
                return Ok(self.hand_over(update));
            } else if was_behind {
                sleep(PACE).await;
            }
        }
    }

    /// All that has happened by the cut of `client`, or else by now. It goes on with any work that is under way.
    pub async fn look(&mut self, client: &Snapshot) -> Result<Update> {
        if let Some(CatchUp { until, left, mut found, early, .. }) = self.catch_up.take() {
            let exact = client.at(until);
            if left != ShardSet::default() {
                found.extend(exact.happened(self.subject(), self.cursor.since.clone(), left).await?);
            }
            let update = self.take_all(&exact, found, &early).await?;
            if !update.is_empty() {
                return Ok(self.hand_over(update));
            }
        }
        let exact = client.snapshot().await?;
        let found = exact.happened(self.subject(), self.cursor.since.clone(), ShardSet::ALL).await?;
        let update = self.take_all(&exact, found, &[]).await?;
        Ok(self.hand_over(update))
    }

    fn subject(&self) -> Subject {
        Subject::Author(self.author)
    }

    fn poll(&self, is_catching_up: bool) -> impl Future<Output = Result<Notices>> + use<> {
        let subscription = Subscription {
            scope: self.scope.clone(),
            is_catching_up,
            wants_outlines: self.scope.0.is_empty(),
            knows_own: self.client.known.met.has_landed(),
            ..self.client.subscription(self.subject(), self.cursor.clone())
        };
        let told = if self.cursor.heard.is_empty() { Token::default() } else { self.began.clone() };
        let client = self.client.clone();
        async move { Ok(client.poll(subscription, told).await?.0) }
    }

    async fn take_answer(&mut self, heard: Notices) -> Result<Update> {
        let update = self.client.told(self.author, heard.notices, heard.outlines).await?;
        self.cursor = heard.cursor;
        self.is_behind |= !heard.is_complete;
        Ok(Update { bookmark: self.client.token().into(), ..update })
    }

    /// One step: all that the views have, or some of it if they are slow.
    async fn catch_up(&mut self) -> Result<Update> {
        if self.catch_up.is_none() {
            let exact = self.client.snapshot().await?;
            self.catch_up = Some(CatchUp {
                until: exact.token(),
                parts: exact.happened_by_node(self.subject(), self.cursor.since.clone(), ShardSet::ALL),
                left: ShardSet::ALL,
                found: Vec::new(),
                patient_until: Instant::now() + PATIENCE,
                early: Vec::new(),
            });
        }
        let (openings, work) = (self.poll(true), self.catch_up.as_mut().expect("it has begun"));
        let (until, patient_until) = (work.until.clone(), work.patient_until);
        let mut openings = pin!(async {
            sleep_until(patient_until).await;
            openings.await
        });
        while work.left != ShardSet::default() {
            let has_room = self.cursor.heard.len() + work.found.len() <= MOST_HEARD;
            let news =
                if has_room { sift(&self.cursor, self.scope, work.found.clone()).0 } else { Vec::new() };
            tokio::select! {
                biased;
                part = work.parts.try_next() => {
                    let (shards, notices) = part?.ok_or_else(crate::wrong_reply)?;
                    work.left = work.left.without(&shards);
                    work.found.extend(notices);
                }
                () = sleep_until(patient_until), if !news.is_empty() => {
                    let (notices, gists): (_, Vec<_>) = news.into_iter().unzip();
                    let update = self.client.at(until).told(self.author, notices, None).await?;
                    self.cursor.heard.extend(gists);
                    return Ok(Update { bookmark: self.client.token().into(), ..update });
                }
                heard = &mut openings => {
                    let heard = heard?;
                    work.early.extend(heard.notices.iter().map(|it| (it.edit.edit.op, Gist::of(it))));
                    return self.take_answer(heard).await;
                }
            }
        }
        let (found, early) = (work.found.clone(), work.early.clone());
        self.take_all(&self.client.at(until), found, &early).await
    }

    /// Moves on to the cut of `exact`, given all the notices up to there.
    async fn take_all(
        &mut self,
        exact: &Snapshot,
        found: Vec<Notice>,
        early: &[(OpId, Gist)],
    ) -> Result<Update> {
        // One that was told before older news of its edit is told again in its place.
        let is_overtaken = |(op, _): &&(OpId, Gist)| found.iter().any(|it| it.edit.edit.op == *op);
        let overtaken = Vec::from_iter(early.iter().filter(is_overtaken).map(|(_, gist)| *gist));
        let (news, mut passed) = sift(&self.cursor, self.scope, found);
        passed.extend(overtaken);
        let update = exact.told(self.author, news.into_iter().map(|it| it.0).collect(), None).await?;
        self.client.observe(&exact.token())?;
        self.cursor.heard.retain(|gist| !passed.contains(gist));
        (self.cursor.since, self.cursor.place) = (exact.token(), None);
        (self.is_behind, self.catch_up) = (false, None);
        Ok(Update { bookmark: exact.token().into(), ..update })
    }

    fn hand_over(&mut self, update: Update) -> Update {
        let catch_up = self.catch_up.take().map(|work| Arc::new(Mutex::new(Some(work))));
        let bookmark = Bookmark { cursor: Some(self.cursor.clone()), catch_up, ..update.bookmark };
        Update { since: self.began.clone(), token: self.cursor.since.clone(), bookmark, ..update }
    }
}

/// Of all notices since a cursor's cut, those within `scope`: the ones that it has not heard, and the gists of all.
fn sift(
    cursor: &NoticeCursor,
    scope: &RepoPath,
    mut all: Vec<Notice>,
) -> (Vec<(Notice, Gist)>, BTreeSet<Gist>) {
    all.retain(|it| it.path.is_within(scope));
    let gists = Gist::in_turn(all.iter().map(|it| (it, Gist::of(it))));
    (cursor.unheard(all.into_iter().zip(gists.iter().copied())), gists.into_iter().collect())
}
