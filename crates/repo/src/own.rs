//! What happens to one author's edits: as the nodes push it, or between two cuts.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{self, NoticeCursor, Notices, Subject, Target};
use ogv_core::{Fate, FileView, OpId, RepoPath, Result, Shard, ShardSet, Token, Wanted, WantedConflicts};
use ogv_transport::in_order;

use crate::report::{Conflict, Credit};
use crate::{Client, Happened, Notice, Stream, Update};

/// How far a watch has heard. Each shard has its own node, and so its own cut.
struct Progress {
    token: Token,
    shards: BTreeMap<Shard, Token>,
}

impl Progress {
    /// Notes that `shards` are heard up to `token`.
    fn reach(&mut self, shards: ShardSet, token: &Token) {
        self.shards.extend(shards.iter().map(|shard| (shard, token.clone())));
        if self.shards.len() == Shard::all().count() {
            let all = self.shards.values().fold(token.packs.clone(), |all, each| all.meet(&each.packs));
            self.token.packs.join(&all);
            self.token.cluster = token.cluster;
        }
    }
}

impl Client {
    pub(crate) fn pushed(&self, since: Token, author: OpId, scope: RepoPath) -> Stream<Update> {
        let (client, polls) = (self.clone(), self.polls(Subject::Author(author), since.clone()));
        let progress = Progress { token: since, shards: BTreeMap::new() };
        let updates = stream::try_unfold((progress, polls), move |(mut progress, mut polls)| {
            let (client, scope) = (client.clone(), scope.clone());
            async move {
                let Some((from, heard)) = polls.try_next().await? else { return Ok(None) };
                let (since, shards) = (progress.token.clone(), heard.shards);
                let (notices, reached) = client.without_gap(author, from, heard).await?;
                progress.reach(shards, &reached);
                let update = Update { since, token: progress.token.clone(), ..Update::default() };
                Ok(Some((client.told(update, author, &scope, notices).await?, (progress, polls))))
            }
        });
        updates.boxed()
    }

    /// The notices of one answer, and the cut up to which its shards are heard then. A node that has not been heard
    /// before may have forgotten some, or may have met the packs in another order, so what it had already is worked out.
    async fn without_gap(
        &self,
        author: OpId,
        from: NoticeCursor,
        heard: Notices,
    ) -> Result<(Vec<api::Notice>, Token)> {
        self.take_in(&heard)?;
        if heard.is_complete && (!heard.is_by_token || heard.notices.is_empty()) {
            return Ok((heard.notices, heard.cursor.since));
        }
        self.observe(&from.since)?;
        let exact = self.snapshot().await?;
        self.observe(&exact.token())?;
        Ok((exact.happened(Subject::Author(author), from.since, heard.shards).await?, exact.token()))
    }

    /// Makes this client read what an answer tells of. A notice may be newer than its cursor.
    pub(crate) fn take_in(&self, heard: &Notices) -> Result<()> {
        let mut newest = heard.cursor.since.clone();
        let deciders = heard.notices.iter().filter_map(|it| Some(&it.decision.as_ref()?.0));
        let edits = heard.notices.iter().map(|notice| &notice.edit).chain(deciders);
        newest.packs.extend(edits.map(|source| source.receipt.position));
        newest.cluster = self.token().cluster;
        self.observe(&newest)
    }

    /// Adds to `update` what the nodes' notices mean for the author.
    pub(crate) async fn told(
        &self,
        mut update: Update,
        author: OpId,
        scope: &RepoPath,
        mut notices: Vec<api::Notice>,
    ) -> Result<Update> {
        notices.retain(|notice| notice.path.is_within(scope));
        let named =
            notices.iter().flat_map(|it| it.holder.map(|it| it.1).into_iter().chain([it.edit.author]));
        let own = self.of_same_key(author, named.collect()).await?;
        let deciders = notices.iter().filter_map(|it| Some(it.decision.as_ref()?.0.author));
        let (authors, mut reads) = (self.authors(Vec::from_iter(deciders)).await?, BTreeMap::new());
        for api::Notice { file, path, edit, before, fate, holder, decision } in notices {
            let (op, is_own) = (edit.edit.op, own.contains(&edit.author));
            let by = decision.map(|decision| Credit::of(&decision.0, &authors));
            let mut tell = |op, happened, conflict, by| {
                update.notices.push(Notice { op, path: path.clone(), happened, conflict, by })
            };
            match (before, fate, holder) {
                (_, Fate::Open(id), _) => {
                    reads.entry(file).or_insert_with(Vec::new).push(op);
                    if is_own && before.is_none() {
                        tell(op, Happened::Held, Some(id), None);
                    }
                }
                (None, _, Some((lines, writer))) if own.contains(&writer) => {
                    tell(lines.op, Happened::Removed, None, by)
                }
                (None, _, None) if is_own => {
                    tell(op, Happened::Held, None, None);
                    tell(op, Happened::Decided, None, by);
                }
                (Some(_), ..) if is_own => tell(op, Happened::Decided, before, by),
                _ => {}
            }
        }
        let read = |(file, ops)| {
            let wanted =
                Wanted { lines: Some(0..0), conflicts: WantedConflicts::Own(ops), fates: Vec::new() };
            (Target::File(file), wanted)
        };
        let (views, shown) = self.read_at_one_cut(reads.into_iter().map(read).collect()).await?;
        let mut opened = BTreeMap::<_, Vec<&FileView>>::new();
        views.iter().for_each(|view| {
            view.conflicts.iter().for_each(|it| opened.entry(it.id).or_default().push(view))
        });
        for (id, files) in opened {
            let conflict = self.outline_from_some(id, &files, files.len(), &shown, true).await?;
            let own = self
                .of_same_key(author, conflict.contenders.iter().map(|it| it.credit.grant).collect())
                .await?;
            update.notices.extend(contested(&conflict, own));
            update.opened.push(conflict);
        }
        update.notices = self.by_change(update.notices).await?;
        Ok(update)
    }

    /// Calls each operation what its landing did, and tells of it once: of a removal, once for each file.
    async fn by_change(&self, mut notices: Vec<Notice>) -> Result<Vec<Notice>> {
        let whole = |(place, op)| {
            let client = self.clone();
            async move { Ok(vec![(place, (op, client.whole_of_edits(op).await?))]) }
        };
        let ops = BTreeSet::from_iter(notices.iter().map(|notice| notice.op)).into_iter();
        let wholes = BTreeMap::from_iter(in_order(ops.enumerate().map(whole).collect()).await?);
        let mut told = HashSet::new();
        notices.retain_mut(|notice| {
            notice.op = wholes[&notice.op];
            let path = (notice.happened == Happened::Removed).then(|| notice.path.clone());
            told.insert((
                notice.op,
                notice.happened,
                notice.conflict,
                path,
                notice.by.as_ref().map(|by| by.op),
            ))
        });
        Ok(notices)
    }
}

/// The author's edits that are in the tree in a conflict.
fn contested(conflict: &Conflict, own: BTreeSet<OpId>) -> impl Iterator<Item = Notice> {
    conflict.contenders.iter().filter(move |each| each.in_tree && own.contains(&each.credit.grant)).map(
        |each| Notice {
            op: each.credit.op,
            path: conflict.path.clone(),
            happened: Happened::Contested,
            conflict: Some(conflict.id),
            by: None,
        },
    )
}
