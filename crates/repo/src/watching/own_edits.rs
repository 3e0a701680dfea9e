//! What the nodes' notices mean for one author.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ogv_core::api::{self, OpenConflict, Word};
use ogv_core::{Fate, FileView, OpId, Result, Token};
use ogv_transport::in_order;

use crate::report::{Conflict, Contender, Credit};
use crate::{Happened, Notice, Snapshot, Update};

/// Some conflicts with all their files, and the cut at which they are so.
pub(super) type Outlines = (Vec<OpenConflict>, Token);

impl Snapshot {
    /// An update that has only its notices and conflicts. `outlines` are read unless they came along.
    #[ogv_core::boxed]
    pub(super) async fn told(
        &self,
        author: OpId,
        mut notices: Vec<api::Notice>,
        outlines: Option<Outlines>,
    ) -> Result<Update> {
        let mut update = Update::default();
        if notices.is_empty() {
            return Ok(update);
        }
        let named =
            notices.iter().flat_map(|it| it.holder.map(|it| it.1).into_iter().chain([it.edit.author]));
        let own = self.of_same_key(author, named.collect()).await?;
        notices.retain(|notice| notice.addressees().any(|grant| own.contains(&grant)));
        let deciders = notices.iter().filter_map(|it| Some(it.decision.as_ref()?.0.author));
        let (authors, mut wholes) = (self.authors(Vec::from_iter(deciders)).await?, BTreeMap::new());
        let opened = match outlines {
            Some(outlines) => self.as_outlined(outlines).await?,
            None => Box::pin(self.waited_in(&notices)).await?,
        };
        // A held change may have hundreds of rivals, whose authors all hear of it. None must look into them all.
        let holders = notices.iter().filter_map(|it| it.holder.filter(|(_, writer)| own.contains(writer)));
        let holders = BTreeSet::from_iter(holders.map(|(edit, _)| edit.op));
        for api::Notice { file, path, edit, before, fate, holder, decision, are_whole, .. } in notices {
            let named = [Some(edit.edit.op), holder.map(|(edit, _)| edit.op)].into_iter().zip(are_whole);
            wholes.extend(named.filter_map(|(op, is_whole)| op.filter(|_| is_whole)).map(|op| (op, op)));
            let (op, is_own) = (edit.edit.op, own.contains(&edit.author));
            let by = decision.map(|decision| Credit::of(&decision.0, &authors));
            let mut tell = |op, happened, conflict, by| {
                update.notices.push(Notice { op, file, path: path.clone(), happened, conflict, by })
            };
            match (before, fate, holder) {
                (None, Fate::Open(id), _) if is_own => tell(op, Happened::Held, Some(id), None),
                (_, Fate::Open(_), _) => {}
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
        for conflict in opened {
            let own = self.contenders_among(author, &conflict, |op| holders.contains(&op)).await?;
            update.notices.extend(own.iter().filter(|it| it.in_tree).map(|each| Notice {
                op: each.credit.op,
                file: conflict.file,
                path: conflict.path.clone(),
                happened: Happened::Contested,
                conflict: Some(conflict.id),
                by: None,
            }));
            update.opened.push(conflict);
        }
        update.notices = self.by_change(update.notices, wholes).await?;
        Ok(update)
    }

    /// Adds to `update` how an edit stands at this cut, if it is the author's and the last word on it is no longer true.
    #[ogv_core::boxed]
    pub(super) async fn set_right(&self, author: OpId, word: Word, update: &mut Update) -> Result<()> {
        let signer = self.operation(word.op).await?.op.author;
        if !self.of_same_key(author, vec![signer]).await?.contains(&signer) {
            return Ok(());
        }
        let (landed, op) = (self.outcome_then(word.op).await?, self.whole_of_edits(word.op).await?);
        let held = landed.files.iter().find(|it| it.is_held());
        let (happened, file, conflict) = match (word.waits, held, landed.files.first()) {
            (false, Some(file), _) => (Happened::Held, file, landed.conflicts.first().copied()),
            (true, None, Some(file)) => (Happened::Decided, file, None),
            _ => return Ok(()),
        };
        let (file, path) = (file.view.file, file.path.clone());
        update.notices.push(Notice { op, file, path, happened, conflict, by: None });
        update.opened.extend(landed.met.into_iter().filter(|it| Some(it.id) == conflict));
        Ok(())
    }

    /// The contenders that an author's key has signed. Failing those, the merges of its work, each as that work.
    #[ogv_core::boxed]
    pub async fn contenders_of(&self, author: OpId, conflict: &Conflict) -> Result<Vec<Contender>> {
        self.contenders_among(author, conflict, |_| true).await
    }

    async fn contenders_among(
        &self,
        author: OpId,
        conflict: &Conflict,
        may_have_merged: impl Fn(OpId) -> bool,
    ) -> Result<Vec<Contender>> {
        let all = conflict.contenders.iter();
        let own = self.of_same_key(author, all.clone().map(|it| it.credit.grant).collect()).await?;
        let mut found = Vec::from_iter(all.clone().filter(|it| own.contains(&it.credit.grant)).cloned());
        if found.is_empty() {
            for each in all.filter(|it| it.in_tree && may_have_merged(it.edit.op)) {
                let works = Box::pin(self.works_contested(each.edit, author, conflict)).await?;
                found.extend(works.into_iter().map(|credit| Contender { credit, ..each.clone() }));
            }
        }
        Ok(found)
    }

    async fn as_outlined(&self, (conflicts, token): Outlines) -> Result<Vec<Conflict>> {
        let mut all = Vec::new();
        for OpenConflict { id, files, file_count, .. } in &conflicts {
            let files = Vec::from_iter(files);
            if *file_count == 0 {
                self.known.met.expect_held(*id).await;
            }
            all.push(match (self.known.met.held(*id, &files, self.cluster().now()), *file_count) {
                (Some(own), _) => own,
                (None, 0) => Box::pin(self.outline_from_some(*id, &files, files.len(), &token, true)).await?,
                (None, count) => self.outline(*id, &files, count as usize, &token).await?,
            });
        }
        Ok(all)
    }

    /// The conflicts in which the edits of some notices still wait.
    async fn waited_in(&self, notices: &[api::Notice]) -> Result<Vec<Conflict>> {
        let (views, shown) = self.read_at_one_cut(api::Notice::readings(notices)).await?;
        let (mut opened, mut all) = (BTreeMap::<_, Vec<&FileView>>::new(), Vec::new());
        for view in &views {
            view.conflicts.iter().for_each(|it| opened.entry(it.id).or_default().push(view));
        }
        for (id, files) in opened {
            all.push(self.outline_from_some(id, &files, files.len(), &shown, true).await?);
        }
        Ok(all)
    }

    /// Calls each operation what its landing did, and tells of it once: of a removal, once for each file.
    /// `wholes` has those for which that is known.
    async fn by_change(
        &self,
        mut notices: Vec<Notice>,
        mut wholes: BTreeMap<OpId, OpId>,
    ) -> Result<Vec<Notice>> {
        let whole = |(place, op)| {
            let client = self.clone();
            async move { Ok(vec![(place, (op, client.whole_of_edits(op).await?))]) }
        };
        let ops = BTreeSet::from_iter(notices.iter().map(|it| it.op).filter(|op| !wholes.contains_key(op)));
        wholes.extend(in_order(ops.into_iter().enumerate().map(whole).collect()).await?);
        notices.iter_mut().for_each(|notice| notice.op = wholes[&notice.op]);
        let (mut told, last) = (HashSet::new(), last_words(&notices));
        notices.retain(|notice| {
            let path = (notice.happened == Happened::Removed).then(|| notice.path.clone());
            told.insert((
                notice.op,
                notice.happened,
                notice.conflict,
                path,
                notice.by.as_ref().map(|by| by.op),
            ))
        });
        // One that waits again in the same conflict must not end as decided.
        let kept = last_words(&notices);
        notices.extend(last.into_values().filter(|it| kept[&it.op].happened != it.happened));
        Ok(notices)
    }
}

/// The last `held` or `decided` of each operation.
fn last_words(notices: &[Notice]) -> BTreeMap<OpId, Notice> {
    let mut last = BTreeMap::new();
    for notice in notices.iter().filter(|it| matches!(it.happened, Happened::Held | Happened::Decided)) {
        last.insert(notice.op, notice.clone());
    }
    last
}
