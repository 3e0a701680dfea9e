//! A watcher's poll: its mail, with the conflicts that it tells of.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::{
    Answer, Call, ConflictFilter, FileAnswer, NOTICE_LINGER, NOTICE_WAIT, Notice, NoticeCursor, Notices,
    OpenConflict, Reading, Reply, Request, Response, Subject, Subscription,
};
use ogv_core::{Fate, FileView, OpId, Result, Shard, ShardSet, Token, WantedConflicts, codec, fail};
use tokio::time::{Instant, timeout, timeout_at};

use crate::cluster::Ask;
use crate::mail::{Mail, Reader};
use crate::query::Query;
use crate::query::bounds::ANSWER_BYTES;
use crate::views::LiveView;

/// A watcher who has news of more files or operations reads their conflicts itself, in pages. So it does if they take longer.
const OUTLINED_FILES: usize = 32;
const OUTLINED_IN_A_FILE: usize = 32;
const OUTLINING: Duration = Duration::from_secs(2);
/// For an author whose grant is on its way.
const GRANT_WAIT: Duration = Duration::from_secs(1);
/// By then the views have passed what a watcher has just heard, and its cursor can move on before that has to make room.
const PASSING: Duration = Duration::from_secs(6);

impl Query {
    /// Answers once there is a notice, or after [`NOTICE_WAIT`]. What the subscriber has heard lies within `told`.
    pub async fn notices(&self, subscription: &Subscription, told: &Token) -> Result<Response> {
        let deadline = Instant::now() + NOTICE_WAIT;
        let mut cursor = Cow::Borrowed(&subscription.cursor);
        self.check_token(&cursor.since)?;
        // A mailbox closes with its view, as when the node's shards change.
        let (live, Mail { notices, is_complete, mut causes, cursor }) = loop {
            let live = self.views.any()?;
            if let Some(mail) = self.wait_for_mail(&live, subscription, (&mut cursor, told), deadline).await?
            {
                break (live, mail);
            }
        };
        self.vitals.watch_gaps.add((!is_complete).into());
        causes.join(&cursor.since.packs);
        let mut token = Token { cluster: self.peers.topology().layout().cluster, packs: causes };
        let mut outlines = None;
        if subscription.wants_outlines {
            let lander = match subscription.subject {
                Subject::Author(grant) if subscription.knows_own => Some(grant),
                _ => None,
            };
            let outlining = async {
                timeout(OUTLINING, Box::pin(self.outlines(live, &notices, lander, &token))).await.ok()?.ok()
            };
            // Each of a held change's rivals is told of all its files.
            let may_be_wide =
                |it: &Notice| matches!(it.fate, Fate::Open(_)) && Some(it.edit.author) != lander;
            outlines = if notices.iter().any(may_be_wide) {
                Box::pin(self.scheduler.within_budget(outlining)).await.ok().flatten()
            } else {
                outlining.await
            };
            outlines.iter().for_each(|(_, shown)| token.packs.join(&shown.packs));
        }
        let notices = Notices { notices, is_complete, cursor, outlines };
        Ok(Response { token, reply: Reply::Answer(Answer::Notices(notices)) })
    }

    /// `None` if the mailbox has closed. `cursor` moves on while there is no news.
    async fn wait_for_mail(
        &self,
        live: &Arc<LiveView>,
        Subscription { subject, scope, is_catching_up, knows_own, .. }: &Subscription,
        (cursor, told): (&mut Cow<'_, NoticeCursor>, &Token),
        deadline: Instant,
    ) -> Result<Option<Mail>> {
        let mut since = live.snapshot(&cursor.since, true).await?.cut;
        let (reader, homes) = match subject {
            Subject::Scope(scope) => (Reader { key: None, scope }, ShardSet::ALL),
            Subject::Author(grant) => {
                let key = || live.view.catalog().key_of(*grant);
                timeout(GRANT_WAIT, live.until(|_| key() != Ok(None))).await.ok();
                let Some(key) = live.ask_catalog(|it| it.key_of(*grant))? else {
                    fail!(Behind, "this node knows no grant {grant}"; "try again");
                };
                (Reader { key: Some(key), scope }, ShardSet::from_iter([Shard::of_key(key)]))
            }
        };
        let mailbox = self.mailboxes.having(live, homes);
        let mut bell = mailbox.listen(&reader);
        let (mut has_had_turn, mut lingering) = (false, None);
        loop {
            let mail = match is_catching_up {
                true => mailbox.take_openings(&reader, cursor, &since),
                false => mailbox.take(&reader, cursor, &since, &told.packs),
            };
            let has_news = !mail.notices.is_empty() || !mail.is_complete;
            if mailbox.is_closed() {
                if !has_news {
                    *cursor = Cow::Owned(mail.cursor);
                }
                return Ok(None);
            }
            let can_wait = |it: &Notice| match (subject, it.before, it.fate) {
                (&Subject::Author(grant), None, Fate::Open(_)) => {
                    it.is_stopped || it.edit.author != grant && it.holder.is_some_and(|it| it.1 == grant)
                }
                _ => true,
            };
            if *knows_own && has_news && mail.notices.iter().all(can_wait) {
                lingering.get_or_insert_with(|| deadline.min(Instant::now() + NOTICE_LINGER));
                if let Some(end) = lingering.filter(|end| Instant::now() < *end && mail.is_complete)
                    && timeout_at(end, bell.rung()).await.is_ok()
                {
                    continue;
                }
            }
            // News sets off reads, and one wide change has news for hundreds. Most conflicts close while that waits.
            if has_news
                && !std::mem::replace(&mut has_had_turn, true)
                && timeout_at(deadline, live.wait_if_overloaded()).await == Ok(true)
            {
                continue;
            }
            if has_news || Instant::now() >= deadline {
                return Ok(Some(mail));
            }
            if mail.cursor.since != cursor.since {
                since = live.watch(live.view.at(&mail.cursor.since))?.cut;
            }
            *cursor = Cow::Owned(mail.cursor);
            let next_look =
                if cursor.heard.is_empty() { deadline } else { deadline.min(Instant::now() + PASSING) };
            timeout_at(next_look, bell.rung()).await.ok();
        }
    }

    /// The conflicts in which the edits of some notices wait, at one cut that has `token`. The other files of a
    /// change by `lander` are left out.
    async fn outlines(
        &self,
        live: Arc<LiveView>,
        notices: &[Notice],
        lander: Option<OpId>,
        token: &Token,
    ) -> Result<(Vec<OpenConflict>, Token)> {
        let readings = Notice::readings(notices).into_iter();
        let readings =
            Vec::from_iter(readings.map(|(target, wanted)| Reading { target, wanted, known: None }));
        if readings.is_empty() {
            return Ok((Vec::new(), token.clone()));
        }
        // Each conflict comes with the sources of all in its file.
        let is_crowded = |it: &Reading| matches!(&it.wanted.conflicts, WantedConflicts::Own(ops) if ops.len() > OUTLINED_IN_A_FILE);
        if readings.len() > OUTLINED_FILES || readings.iter().any(is_crowded) {
            fail!(TooLarge, "there is too much news");
        }
        let (shown, answers) = self.at_one_cut(&live, &readings, token).await?;
        if answers.len() < readings.len() {
            fail!(TooLarge, "the files' conflicts are too large");
        }
        let mut by_id = BTreeMap::<_, BTreeMap<_, FileView>>::new();
        for answer in answers {
            let (mut view, _) = answer?.unpack()?;
            for conflict in std::mem::take(&mut view.conflicts) {
                let files = by_id.entry(conflict.id).or_default();
                files.insert(view.file, FileView { conflicts: vec![conflict], ..FileView::clone(&view) });
            }
        }
        let (mut all, mut bytes) = (Vec::new(), 0);
        for (id, mut files) in by_id {
            let mut rest = ConflictFilter::rest_of(id, files.values());
            let is_landers = |it: &Notice| it.fate == Fate::Open(id) && Some(it.edit.author) == lander;
            let is_part = rest.take_if(|_| notices.iter().any(is_landers)).is_some();
            if let Some(filter) = rest {
                let snapshot = live.snapshot(&shown, true).await?;
                let list = Box::pin(self.open_conflicts(filter, None, 1, (&snapshot, true)));
                let rest = list.await?.items;
                for outline in rest.iter().flat_map(|it| &it.files) {
                    files.insert(outline.file, outline.decode()?.0);
                }
            }
            let conflict = OpenConflict {
                id,
                file_count: if is_part { 0 } else { files.len() as u32 },
                files: files.into_values().collect(),
                token: None,
            };
            bytes += codec::size(&conflict);
            if bytes > ANSWER_BYTES {
                fail!(TooLarge, "the files' conflicts are too large");
            }
            all.push(conflict);
        }
        Ok((all, shown))
    }

    /// A file that is alone is read at the cut of its own view, where that costs least.
    async fn at_one_cut(
        &self,
        live: &Arc<LiveView>,
        readings: &[Reading],
        token: &Token,
    ) -> Result<(Token, Vec<Result<FileAnswer>>)> {
        if let [Reading { target: ogv_core::api::Target::File(file), .. }] = readings
            && !live.view.serves(*file)
        {
            let ask = |_: &[usize]| Ask::Files { readings: readings.to_vec(), exact: false };
            let shard = std::iter::once(Shard::of_file(*file));
            return Ok(self.ask_each(shard, token, ogv_net::HEDGE_DELAY, ask).await?.swap_remove(0).1);
        }
        let request = Request { token: token.clone(), exact: false, call: Call::Latest };
        self.files(live.clone(), &request, readings, true).await
    }
}
