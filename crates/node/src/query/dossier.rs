//! One conflict with all that bears on it, in one answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::api::{
    Answer, Call, DOSSIER_ITEMS, Dossier, FileAnswer, Inquiry, Reading, Reply, Request, Response, Sites,
    Target,
};
use ogv_core::{
    Code, Conflict, EditId, FileId, FileView, OpId, Position, Proposal, RepoPath, Result, Signed, Token,
    Wanted, codec,
};
use ogv_view::Snapshot;

use crate::cluster::PeerCall;
use crate::query::Query;
use crate::query::bounds::{ANSWER_BYTES, page};
use crate::views::LiveView;

/// So many paths are looked up on the caller's thread, unless files lie beneath one.
const QUICK_PATHS: usize = 16;

fn reading(inquiry: &Inquiry, file: FileId) -> Reading {
    Reading {
        target: Target::File(file),
        wanted: Wanted { conflicts: inquiry.conflict.clone(), ..Wanted::default() },
        known: inquiry.known.iter().find(|(known, _)| *known == file).map(|(_, version)| *version),
    }
}

fn conflict_in(answer: &FileAnswer) -> Option<&Conflict> {
    answer.head().conflicts.first()
}

/// The pack with which each contender came into its file. Only a part that was staged is stored in another.
fn packs_of<'a>(files: impl IntoIterator<Item = &'a FileAnswer>) -> BTreeMap<OpId, Position> {
    let sources = |file: &'a FileAnswer| {
        conflict_in(file)
            .into_iter()
            .flat_map(|it| &it.contenders)
            .map(|each| file.head().source(each.source))
    };
    files.into_iter().flat_map(sources).map(|it| (it.edit.op, it.receipt.position)).collect()
}

/// Takes `items` while there is `room` for them.
fn fitting<T: serde::Serialize>(items: impl IntoIterator<Item = T>, room: &mut usize) -> Vec<T> {
    let fits = |item: &T| room.checked_sub(codec::size(item)).inspect(|&less| *room = less).is_some();
    items.into_iter().take_while(fits).collect()
}

impl Query {
    /// The conflict's own file chooses the cut, as a busy one is far cheaper to read as it is now.
    pub async fn dossier(
        &self,
        any: Arc<LiveView>,
        request: &Request,
        inquiry: &Inquiry,
    ) -> Result<Response> {
        let (token, mut files) =
            self.files(any.clone(), request, &[reading(inquiry, inquiry.file)], false).await?;
        let ((others, operations, sites), mut file) = (Default::default(), files.remove(0));
        // Whoever has come too late needs none of its lines.
        if let Ok(answer) = &file
            && conflict_in(answer).is_none()
        {
            let lines = Default::default();
            file =
                Ok(FileAnswer::View(Box::new(FileView { lines, gaps: Vec::new(), ..answer.head().clone() })));
        }
        let mut dossier = Dossier { file, others, operations, sites };
        // Its reader asks for what is missing, and knows where else to go.
        if let Err(error) = self.complete(&any, inquiry, &token, &mut dossier).await {
            tracing::debug!(cause = error.message, "a dossier is incomplete");
        }
        Ok(Response { token, reply: Reply::Answer(Answer::Dossier(Box::new(dossier))) })
    }

    async fn complete(
        &self,
        any: &LiveView,
        inquiry: &Inquiry,
        token: &Token,
        Dossier { file, others, operations, sites }: &mut Dossier,
    ) -> Result<()> {
        let Some((file, conflict)) = file.as_ref().ok().and_then(|it| Some((it, conflict_in(it)?))) else {
            return Ok(());
        };
        let (snapshot, mut room) =
            (any.snapshot(token, true).await?, ANSWER_BYTES.saturating_sub(codec::size(file)));
        let contenders = |answer: &FileAnswer| {
            let all = conflict_in(answer)
                .filter(|_| inquiry.with_messages)
                .into_iter()
                .flat_map(|it| &it.contenders);
            let ops = all.map(|each| answer.head().source(each.source).edit.op);
            Vec::from_iter(ops.filter(|op| !inquiry.has.contains(op)))
        };
        // A node's attempt only lists edits, which as a rule are those of the change's first operation.
        let change = conflict.change.iter().filter(|it| !it.attempts.is_empty());
        let mut own =
            BTreeSet::from_iter(change.flat_map(|it| it.attempts.iter().copied().chain([it.age.first])));
        let (mut wanted, mut asked, mut files) =
            (&own | &contenders(file).into_iter().collect(), BTreeSet::new(), BTreeSet::new());
        let packs = packs_of([file]);
        for _ in 0..2 {
            let ops = Vec::from_iter(&wanted - &asked);
            for (op, bytes) in
                ops.iter().zip(fitting(self.few_operations(&ops, &packs, token).await?, &mut room))
            {
                if own.contains(op) {
                    let signed = Signed::decode_known(bytes.clone(), Some(*op))?;
                    files.extend(
                        (0..)
                            .zip(signed.op.edits())
                            .map(|(index, edit)| edit.file(EditId { op: *op, index })),
                    );
                    wanted
                        .extend(signed.op.claim().into_iter().flat_map(|claim| &claim.lists).map(|it| it.op));
                }
                operations.extend((!inquiry.has.contains(op)).then_some((*op, bytes)));
            }
            asked.extend(ops);
            own = &wanted - &asked;
        }
        files.remove(&inquiry.file);
        if conflict.change.is_none() || files.len() > DOSSIER_ITEMS {
            return Ok(());
        }
        let readings = Vec::from_iter(files.into_iter().map(|file| reading(inquiry, file)));
        let exact = Request { token: token.clone(), exact: true, call: Call::Cut };
        *others =
            fitting(self.many_files(any, &exact, &readings, true).await?.1.into_iter().flatten(), &mut room);

        let waiting = others.iter().chain([file]).filter_map(conflict_in).flat_map(|it| &it.contenders);
        let paths = waiting.filter(|each| !each.in_tree).filter_map(|each| match &each.proposal {
            Proposal::Name(Some(entry)) => Some(entry.path.clone()),
            _ => None,
        });
        *sites =
            quick_sites(any, &Vec::from_iter(BTreeSet::from_iter(paths)), &snapshot)?.unwrap_or_default();
        let rest = others.iter().flat_map(contenders).filter(|op| !asked.contains(op));
        let rest = Vec::from_iter(BTreeSet::from_iter(rest));
        let fetched = self.few_operations(&rest, &packs_of(&*others), token).await?;
        operations.extend(rest.into_iter().zip(fitting(fetched, &mut room)));
        Ok(())
    }

    /// A prefix of them, or none if they are many. It looks in the `likely` packs first, as each operation's row in the
    /// index is at another node.
    async fn few_operations(
        &self,
        ops: &[OpId],
        likely: &BTreeMap<OpId, Position>,
        token: &Token,
    ) -> Result<Vec<Bytes>> {
        if !(1..=DOSSIER_ITEMS).contains(&ops.len()) {
            return Ok(Vec::new());
        }
        match self.fetch_from(ops, likely.clone(), token).await {
            Err(error) if error.code == Code::Corrupt => {
                Box::pin(self.fetch_from(ops, BTreeMap::new(), token)).await
            }
            fetched => fetched,
        }
    }

    async fn fetch_from(
        &self,
        ops: &[OpId],
        mut packs: BTreeMap<OpId, Position>,
        token: &Token,
    ) -> Result<Vec<Bytes>> {
        let unknown = Vec::from_iter(ops.iter().copied().filter(|op| !packs.contains_key(op)));
        let located = self.locate_all(&unknown, token).await?;
        packs.extend(unknown.into_iter().zip(located).map(|(op, found)| (op, found.position)));
        self.ask_stores(ops, |at| packs[&ops[at]], PeerCall::Fetch, Bytes::len).await
    }

    pub(super) async fn sites(
        &self,
        live: &LiveView,
        mut paths: Vec<RepoPath>,
        limit: u32,
        snapshot: Snapshot,
    ) -> Result<Sites> {
        paths.sort_unstable();
        match quick_sites(live, &paths, &snapshot)? {
            Some(sites) => Ok(sites),
            None => {
                let sites = live.slowly(move |view| view.sites(&paths, Some(page(limit)), &snapshot)).await?;
                Ok(sites.expect("with a limit it does not give up"))
            }
        }
    }
}

fn quick_sites(live: &LiveView, paths: &[RepoPath], snapshot: &Snapshot) -> Result<Option<Sites>> {
    if paths.len() > QUICK_PATHS { Ok(None) } else { live.watch(live.view.sites(paths, None, snapshot)) }
}
