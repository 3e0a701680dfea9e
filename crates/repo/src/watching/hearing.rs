//! An author's notices with no gap. Where the nodes have forgotten some, those are worked out while the polls go on.
//!
//! A watcher that waited for that would fall out of its mailbox, and need it again for the time that it had waited.

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{Notice, Notices, OpenConflict, Subject};
use ogv_core::{Fate, OpId, Result, Shard, ShardSet, Token};

use crate::{Snapshot, Stream};

/// Some conflicts with all their files, and the cut at which they are so.
pub(crate) type Outlines = (Vec<OpenConflict>, Token);

/// With more than this waiting behind a gap, the polls pause.
const MOST_WAITING: usize = 1 << 16;

/// The notices of some shards are missing from a cut on.
struct Gap {
    since: Token,
    shards: ShardSet,
}

/// A gap that is being worked out. It has only the shards that are not done.
struct Filling {
    gap: Gap,
    parts: Stream<(ShardSet, Vec<Notice>)>,
    /// What has been heard of its shards meanwhile. A file's notices are told in order.
    waiting: Vec<Notice>,
    /// All that have been found meanwhile, as one.
    next: Option<Gap>,
}

pub(super) struct Heard {
    /// The [token](Hearing::token) before these.
    pub since: Token,
    /// There may be none.
    pub notices: Vec<Notice>,
    pub outlines: Option<Outlines>,
}

pub(super) struct Hearing {
    pub client: Snapshot,
    author: OpId,
    polls: Stream<Notices>,
    /// That of the poll which is under way.
    since: Token,
    filling: Option<Box<Filling>>,
}

fn is_in(shards: ShardSet, notice: &Notice) -> bool {
    shards.contains(Shard::of_file(notice.file))
}

/// A new conflict needs someone to act, so it is told at once even behind a gap, and again in its place.
fn opens(notice: &Notice) -> bool {
    notice.before.is_none() && matches!(notice.fate, Fate::Open(_))
}

impl Hearing {
    pub fn new(client: Snapshot, author: OpId, polls: Stream<Notices>, since: Token) -> Self {
        Self { client, author, polls, since, filling: None }
    }

    /// All that its packs have caused has been given.
    pub fn token(&self) -> &Token {
        self.filling.as_ref().map_or(&self.since, |it| &it.gap.since)
    }

    pub async fn next(&mut self) -> Result<Option<Heard>> {
        let has_room = self.filling.as_ref().is_none_or(|it| it.waiting.len() < MOST_WAITING);
        let part = OptionFuture::from(self.filling.as_mut().map(|it| it.parts.next()));
        tokio::select! {
            biased;
            Some(Some(part)) = part => Ok(Some(self.take_part(part?))),
            heard = self.polls.try_next(), if has_room => Ok(heard?.map(|heard| self.take_answer(heard))),
        }
    }

    fn take_answer(&mut self, heard: Notices) -> Heard {
        let since = self.token().clone();
        let (is_complete, Notices { mut notices, missed, cursor, outlines }) = (heard.is_complete(), heard);
        let (gap, count) =
            (Gap { since: std::mem::replace(&mut self.since, cursor.since), shards: missed }, notices.len());
        notices.retain(|it| !is_in(missed, it));
        match &mut self.filling {
            None if is_complete => {}
            None => self.filling = Some(self.fill(gap)),
            Some(filling) => {
                if !is_complete {
                    let next = filling.next.get_or_insert(gap);
                    next.shards = next.shards.union(&missed);
                }
                // The work on the next gap goes up to a cut that is yet to be taken, and so finds its own.
                let later = filling.next.as_ref().map_or(ShardSet::default(), |it| it.shards);
                let waits = |it: &&Notice| is_in(filling.gap.shards.without(&later), it);
                filling.waiting.extend(notices.iter().filter(waits).cloned());
                notices.retain(|it| opens(it) || !is_in(filling.gap.shards.union(&later), it));
            }
        }
        Heard { since, outlines: outlines.filter(|_| notices.len() == count), notices }
    }

    fn take_part(&mut self, (shards, mut notices): (ShardSet, Vec<Notice>)) -> Heard {
        let since = self.token().clone();
        let filling = self.filling.as_mut().expect("it gave the part");
        notices.extend(filling.waiting.extract_if(.., |it| is_in(shards, it)));
        filling.gap.shards = filling.gap.shards.without(&shards);
        if filling.gap.shards == ShardSet::default() {
            self.filling = filling.next.take().map(|next| self.fill(next));
        }
        Heard { since, notices, outlines: None }
    }

    fn fill(&self, gap: Gap) -> Box<Filling> {
        let (client, subject) = (self.client.clone(), Subject::Author(self.author));
        let (since, shards) = (gap.since.clone(), gap.shards);
        let begin = async move {
            let exact = client.snapshot().await?;
            client.observe(&exact.token())?;
            Result::<_>::Ok(exact.happened_by_node(subject, since, shards))
        };
        let parts = stream::once(ogv_transport::start(begin)).try_flatten().boxed();
        Box::new(Filling { gap, parts, waiting: Vec::new(), next: None })
    }
}
