//! What has happened between two cuts, from the stored notices.
//!
//! Most cuts lie before or after the look that made a notice. For one that has only some of that look's packs, the file is
//! read there. Both ends are judged alike, so going from cut to cut leaves nothing out.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{FileNotices, Notice, Page, Subject};
use ogv_core::{Cut, EditId, Fate, FileId, OpId, RepoPath, Result, Shard, ShardSet, Wanted};

use super::Conflicts;
use super::stored::Listed;
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// One page has no more.
const FILES_PER_PAGE: usize = 1000;

struct Recalled {
    listed: Listed,
    notice: Notice,
    firsts: Cut,
}

impl Recalled {
    /// Whether it has happened by a cut, if that can be told without its file.
    fn is_within(&self, cut: &Snapshot) -> Option<bool> {
        match self.listed.made <= cut.lower {
            true => Some(true),
            false => (!self.firsts.iter().any(|first| cut.cut.contains(first))).then_some(false),
        }
    }
}

/// What a file shows at a cut, of the notices that are in doubt there.
#[derive(Default)]
struct Shown {
    fates: BTreeMap<EditId, Fate>,
    /// The decisions that are applied.
    decisions: BTreeSet<OpId>,
}

impl Shown {
    fn has(&self, notice: &Notice) -> bool {
        match (notice.before, notice.fate, self.fates.get(&notice.edit.edit)) {
            (_, Fate::Settled(by), _) => self.decisions.contains(&by.op),
            (Some(old), Fate::Open(new), Some(Fate::Open(id))) => old == new || *id != old,
            (_, Fate::Open(_), fate) => matches!(fate, Some(Fate::Open(_) | Fate::Settled(_))),
            (Some(_), _, Some(fate)) => !matches!(fate, Fate::Open(_) | Fate::Pending(_)),
            // One that has come back looks as it did before.
            _ => false,
        }
    }

    /// Which of a file's notices have happened by the cut. None has if an earlier one of its edit has not.
    fn within(&self, all: &[Recalled], cut: &Snapshot) -> Vec<bool> {
        let mut waiting = BTreeSet::new();
        let is_within = |it: &Recalled| {
            let edit = it.notice.edit.edit;
            let is_within =
                it.is_within(cut).unwrap_or_else(|| !waiting.contains(&edit) && self.has(&it.notice));
            waiting.extend((!is_within).then_some(edit));
            is_within
        };
        all.iter().map(is_within).collect()
    }
}

impl Conflicts {
    /// The subject's notices in the files of `shards` after a file, between two cuts.
    pub fn recall(
        &self,
        subject: &Subject,
        addressees: &[u32],
        (shards, after): (ShardSet, Option<FileId>),
        cuts: [&Snapshot; 2],
    ) -> Result<Page<FileNotices>> {
        let mut listed = self.stored.between(addressees, cuts)?;
        let mut files = self.files.by_id(Vec::from_iter(listed.keys().copied()), after);
        files.retain(|&(file, _)| shards.contains(Shard::of_file(file)));
        let of_file = |(file, ix)| {
            crate::go_on()?;
            if let Subject::Scope(scope) = subject
                && !self.is_ever_within(ix, scope, cuts)?
            {
                return Ok(None);
            }
            let notices = self.recall_file(ix, listed.remove(&ix).unwrap_or_default(), cuts)?;
            Ok((!notices.is_empty()).then_some(FileNotices { file, notices }))
        };
        Page::of(files.into_iter().map(of_file).filter_map(Result::transpose), FILES_PER_PAGE).transpose()
    }

    /// Whether a file is within `scope` at either cut.
    pub(super) fn is_ever_within(&self, ix: FileIx, scope: &RepoPath, cuts: [&Snapshot; 2]) -> Result<bool> {
        let is_within = |cut| Result::<_>::Ok(self.namespace.named(ix, cut)?.last_path.is_within(scope));
        Ok(scope.0.is_empty() || is_within(cuts[0])? || is_within(cuts[1])?)
    }

    pub(super) fn recall_file(
        &self,
        ix: FileIx,
        listed: Vec<Listed>,
        [since, now]: [&Snapshot; 2],
    ) -> Result<Vec<Notice>> {
        let read =
            |listed| self.stored.read(listed).map(|(notice, firsts)| Recalled { listed, notice, firsts });
        let stored = listed.into_iter().map(read).collect::<Result<Vec<_>>>()?;
        let shown = [self.shown(ix, &stored, since)?, self.shown(ix, &stored, now)?];
        let mut all = Vec::new();
        for mut it in stored {
            // A hold that began and ended within one look has two notices if a cut falls between.
            if let Notice { before: None, holder: None, fate: Fate::Applied | Fate::Settled(_), .. } =
                it.notice
                && let Some(id) = shown.iter().find_map(|shown| match shown.fates.get(&it.notice.edit.edit) {
                    Some(&Fate::Open(id)) => Some(id),
                    _ => None,
                })
            {
                let notice = Notice { fate: Fate::Open(id), decision: None, ..it.notice.clone() };
                all.push(Recalled { listed: it.listed, notice, firsts: it.firsts.clone() });
                it.notice.before = Some(id);
            }
            all.push(it);
        }
        let ends = shown[0].within(&all, since).into_iter().zip(shown[1].within(&all, now));
        Ok(all
            .into_iter()
            .zip(ends)
            .filter(|(_, ends)| *ends == (false, true))
            .map(|(it, _)| it.notice)
            .collect())
    }

    fn shown(&self, ix: FileIx, all: &[Recalled], cut: &Snapshot) -> Result<Shown> {
        let unsure = Vec::from_iter(all.iter().filter(|it| it.is_within(cut).is_none()).map(|it| &it.notice));
        if unsure.is_empty() {
            return Ok(Shown::default());
        }
        let seen = self.contents.visit(ix, cut)?;
        if seen.state().names.last_path().is_none() {
            return Ok(Shown::default());
        }
        let fates = Vec::from_iter(BTreeSet::from_iter(unsure.iter().map(|it| it.edit.edit.op)));
        let fates = seen.state().view(&Wanted { lines: Some(0..0), fates, ..Wanted::default() })?.fates;
        let decided = |it: &&Notice| if let Fate::Settled(by) = it.fate { Some(by.op) } else { None };
        let decisions = BTreeSet::from_iter(unsure.iter().filter_map(decided));
        let settlements = seen.state().settlements(decisions, |op| self.purposes.ousts(ix, op))?;
        Ok(Shown {
            fates: fates.into_iter().collect(),
            decisions: settlements.iter().map(|it| it.by.edit.op).collect(),
        })
    }
}
