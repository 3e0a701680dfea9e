//! Refuses a decision that would cover more than its author has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ogv_core::api::Target;
use ogv_core::{Code, ConflictId, ConflictKind, FileId, Proposal, Result, Source, Wanted, fail, split_lines};
use ogv_edit::{Decision, KeptSide, Loss};

use crate::deciding::decide::parties;
use crate::deciding::reading::{Reading, deciding, open};
use crate::{Choice, Seen, Sight, Snapshot};

/// The most contenders that a refusal names.
const LISTED: usize = 10;
/// A reading of the present is as good as another for so long, which is less than an edit takes to be saved.
const FRESH: Duration = Duration::from_millis(5);

impl Snapshot {
    /// For an interface that remembers what it showed: the conflict as it is now, if it has the contenders
    /// that it had in `last`. One that was never shown passes if it has only two, or if all are to be kept.
    /// It takes no merged file, as nothing says what that was made from.
    #[ogv_core::boxed]
    pub async fn unchanged(
        &self,
        file: FileId,
        id: ConflictId,
        last: Option<Seen>,
        choice: &Choice,
    ) -> Result<Seen> {
        if self.branch_name().is_some() {
            let now = Box::pin(self.find_on_branch(&id.to_string())).await?;
            return Box::pin(self.unchanged_on_branch(now, last, choice)).await;
        }
        let (reading, token) = self.read_conflict_as(file, id, deciding(id), false).await?;
        let reading = Arc::new(reading);
        let now = Seen { reading: Some(reading.clone()), ..Seen::outline(id, token, file) };
        let mut unseen = parties(&reading);
        let trouble = match (last, choice) {
            // A tool is shown each held edit as it is now.
            (_, Choice::Tool(_)) => return Ok(now.with_sight(Sight::File)),
            (Some(last), _) => {
                let then = match self.as_seen(&Seen { file: Some(file), ..last.clone() }).await {
                    Err(error) if error.code == Code::NotFound => None,
                    read => Some(read?),
                };
                let seen = then.as_deref().map(parties).unwrap_or_default();
                if seen.keys().eq(unseen.keys()) {
                    let last = Seen { file: Some(file), reading: then.clone(), ..last };
                    return self.still_as_seen(last, now.clone(), choice).await;
                }
                unseen.retain(|edit, _| !seen.contains_key(edit));
                "has changed since you saw it"
            }
            (None, Choice::All) => return Ok(now),
            (None, Choice::File(_) | Choice::Files(_)) => "was not shown to you here",
            (None, _) if self.report(&reading, now.clone(), false).await?.total <= 2 => return Ok(now),
            (None, _) => "has more than two contenders, and was not shown to you here",
        };
        let names = self.listed(unseen.into_values()).await?;
        fail!(Invalid, "nothing was decided: conflict {} {trouble}{names}", id.short(); "look at it, then decide again")
    }

    /// To keep the side that is in the tree only drops the others. If it has gone since it was shown, none would be left.
    pub(crate) async fn refuse_keeping_what_has_gone(
        &self,
        reading: &Reading,
        decision: &Decision,
    ) -> Result<()> {
        let &Decision::Keep(kept) = decision else { return Ok(()) };
        let is_fresh = reading.current.is_some_and(|at| at.elapsed() < FRESH);
        if is_fresh && reading.cut.packs.covers(&self.live().token().packs) {
            return Ok(());
        }
        for (then, conflict) in reading.case().files() {
            let Some(side) = KeptSide::of(then, conflict, kept.op) else { continue };
            let now = self.live().read(Target::File(then.file), Wanted::default()).await?;
            if !side.stands_in(&now) {
                return Err(kept_side_has_changed(&now.last_entry.path));
            }
        }
        Ok(())
    }

    /// A merged file may be newer than what was shown, so it is compared with the file as it is now.
    async fn still_as_seen(&self, last: Seen, now: Seen, choice: &Choice) -> Result<Seen> {
        if !matches!(choice, Choice::File(_) | Choice::Files(_)) {
            return Ok(last);
        }
        let stretches = |report: crate::report::Conflict| {
            let sides = report.contenders.into_iter().flat_map(|each| each.sides);
            BTreeMap::from_iter(sides.filter_map(|side| Some(((side.path, side.start, side.end), side.now?))))
        };
        let (shown, standing) =
            (stretches(self.sides_as_seen(&last).await?), stretches(self.sides_as_seen(&now).await?));
        let mut gone = BTreeMap::<&[u8], isize>::new();
        for (stretches, by) in [(&shown, 1), (&standing, -1)] {
            let lines = stretches.values().flat_map(|text| split_lines(text));
            lines.for_each(|line| *gone.entry(line).or_default() += by);
        }
        // The file could bring such a line back, and no account of removed lines would show that.
        if gone.values().any(|&count| count > 0) {
            fail!(
                Invalid,
                "nothing was decided: lines of conflict {} have gone since you saw it", now.conflict.short();
                "look at it, then decide again"
            );
        }
        Ok(now.with_sight(if shown.values().eq(standing.values()) { last.sight } else { Sight::Outline }))
    }

    async fn listed<'a>(&self, unseen: impl IntoIterator<Item = &'a Source>) -> Result<String> {
        let unseen =
            Vec::from_iter(BTreeMap::from_iter(unseen.into_iter().map(|it| (it.edit.op, it))).into_values());
        let authors = self.authors(Vec::from_iter(unseen.iter().map(|source| source.author))).await?;
        let line = |it: &&Source| format!("\n  not seen: {} by {}", it.edit.op.short(), authors.name(it));
        let more = (unseen.len() > LISTED).then(|| format!("\n  and {} more", unseen.len() - LISTED));
        Ok(unseen.iter().take(LISTED).map(line).chain(more).collect())
    }

    /// Whoever knows only the contenders may remove no lines that others have written since.
    pub(crate) async fn refuse_unseen_lines(&self, reading: &Reading, removed: &[Loss]) -> Result<()> {
        let (case, mut known) =
            (reading.case(), BTreeSet::from_iter(parties(reading).into_keys().map(|edit| edit.op)));
        for (view, conflict) in case.files() {
            let sides = conflict.contenders.iter().flat_map(|each| match &each.proposal {
                Proposal::Hunks(sides) => &sides[..],
                _ => &[],
            });
            // All who wrote in a file that is deleted are contenders, or were seen by its deleter.
            let deletes = conflict.contenders.iter().any(|each| each.proposal == Proposal::Name(None));
            let seen = view.lines.origins.iter().filter(|_| deletes && conflict.kind.track().is_none());
            let writers =
                sides.flat_map(|side| side.base.origins.iter().chain(&side.lines.origins)).chain(seen);
            known.extend(writers.map(|run| view.source(run.edit).edit.op));
        }
        let unseen =
            Vec::from_iter(removed.iter().map(|loss| &loss.source).filter(|it| !known.contains(&it.edit.op)));
        if unseen.is_empty() || open(&reading.view, reading.id)?.kind == ConflictKind::DeletedAndEdited {
            return Ok(());
        }
        let (id, names) = (reading.id.short(), self.listed(unseen).await?);
        fail!(
            Invalid,
            "nothing was decided: conflict {id} has lines of others than its contenders, which would go{names}";
            "look at it, then decide again"
        )
    }
}

pub(crate) fn kept_side_has_changed(path: &ogv_core::RepoPath) -> ogv_core::Error {
    ogv_core::error!(
        Invalid, "nothing was decided: the side that you keep has changed in {path:?} since you saw it";
        "look at it, then decide again"
    )
}
