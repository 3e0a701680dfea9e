//! Takes a copy's held edits back among its local changes, so that it can merge them or add to them, and land again.
//!
//! They stay in their conflict until that land withdraws them.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Ack, Content, Target};
use ogv_core::{
    Code, ConflictId, ConflictKind, Edit, EditId, Entry, Fate, FileId, FileView, Level, RepoPath, Result,
    TrackKind, Wanted, WantedConflicts, fail,
};
use ogv_edit::{About, Draft};

use crate::copies::unsynced::{content_of, is_kept_out, waiting};
use crate::files::files_of;
use crate::history::log::no_lines;
use crate::landing::plan::HeldEdits;
use crate::{Client, Landed, Parcel, Plan, Trail};

pub(crate) const WITHDRAWAL: &str = "Withdraw an attempt that a later one replaces";
/// How often a withdrawal is made again, if somebody decides some of its edits first.
const TRIES: usize = 4;

/// Which held edits to recall. A change to several files always comes whole.
pub enum Recall {
    All,
    /// Every change to several files.
    Changes,
    Of(BTreeSet<FileId>),
}

/// What a withdrawal has found.
#[derive(PartialEq)]
pub enum Withdrawal {
    AllHeld,
    /// Some had been decided, or withdrawn before.
    SomeGone,
    /// Somebody has kept some that are said again. So it has dropped none.
    Kept,
}

impl Parcel {
    /// Those of `replaced` that it says again as entries of lists, with no claim. An entry contends with nothing, so a
    /// decision could keep them too. They must be withdrawn before this is sent.
    #[doc(hidden)]
    pub fn lone_entries(&self, replaced: &HeldEdits) -> HeldEdits {
        let entries =
            self.sealed.edits().filter(|(_, edit)| edit.is_entry() && self.sealed.claim().is_none());
        entries
            .map(|(id, edit)| edit.file(id))
            .filter_map(|file| Some((file, replaced.get(&file)?.clone())))
            .collect()
    }
}

impl Client {
    /// The held ones among the edits that a copy has landed. One that equals its rival has nothing to merge.
    #[ogv_core::boxed]
    pub async fn held_edits(&self, landed: &HeldEdits, which: &Recall) -> Result<HeldEdits> {
        let views = self.outlines(landed.keys().copied()).await?;
        let mut held = BTreeMap::<FileId, (BTreeSet<EditId>, BTreeSet<ConflictId>)>::new();
        for ((&file, own), view) in landed.iter().zip(&views) {
            for (edit, conflict) in waiting(view).filter(|(edit, _)| own.contains(edit)) {
                // A second copy of the call makes a held change pending again. If that lands it, it is as if it were kept.
                let is_change =
                    matches!(conflict.kind, ConflictKind::HeldChange | ConflictKind::PendingChange);
                if is_change || matches!(conflict.kind, ConflictKind::Contended(_)) || is_kept_out(view) {
                    let (edits, changes) = held.entry(file).or_default();
                    edits.insert(edit);
                    changes.extend(is_change.then_some(conflict.id));
                }
            }
        }
        let (mut chosen, mut met) = (HeldEdits::new(), BTreeSet::new());
        loop {
            let is_wanted = |file: &FileId, changes: &BTreeSet<_>| match which {
                Recall::All => true,
                Recall::Changes => !changes.is_empty(),
                Recall::Of(files) => files.contains(file) || !changes.is_disjoint(&met),
            };
            let found = Vec::from_iter(held.extract_if(.., |file, (_, changes)| is_wanted(file, changes)));
            if found.is_empty() {
                return Ok(chosen);
            }
            for (file, (edits, changes)) in found {
                chosen.insert(file, edits);
                met.extend(changes);
            }
        }
    }

    /// Each file as the copy would have it without its edits in `held`, or `None` if those create it.
    #[ogv_core::boxed]
    pub async fn without_held(
        &self,
        trails: &[Trail<'_>],
        held: &HeldEdits,
    ) -> Result<Vec<Option<(Entry, Content)>>> {
        let lineages = self.lineages(&Vec::from_iter(trails.iter().map(|&trail| (trail, true)))).await?;
        let version = |(trail, lineage): (&Trail, crate::copies::unsynced::Lineage)| {
            let edits = &held[&trail.file];
            let view = lineage.view(&mut edits.clone())?;
            Ok(view
                .entry
                .clone()
                .filter(|_| !edits.contains(&trail.file.0))
                .map(|entry| (entry, content_of(view))))
        };
        trails.iter().zip(lineages).map(version).collect()
    }

    /// Those of some recalled edits that nobody has decided since.
    #[ogv_core::boxed]
    pub async fn still_held(&self, recalled: &HeldEdits) -> Result<HeldEdits> {
        let views = self.outlines(recalled.keys().copied()).await?;
        let open = views.iter().map(|view| (view.file, open_among(view, &recalled[&view.file])));
        Ok(open.filter(|(_, edits)| !edits.is_empty()).collect())
    }

    /// Whether any of these held edits moves or deletes a file, or changes its mode.
    #[ogv_core::boxed]
    pub async fn has_held_names(&self, edits: &HeldEdits) -> Result<bool> {
        let is_renamed = |view: &FileView| {
            let contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
            let mut names =
                contenders.filter(|it| it.track == TrackKind::Name).map(|it| view.source(it.source).edit);
            names.any(|edit| edit != view.file.0 && edits[&view.file].contains(&edit))
        };
        Ok(self.outlines(edits.keys().copied()).await?.iter().any(is_renamed))
    }

    /// Of the held new files among these, each that a decision has kept, and that is now at another path than one that
    /// it has had: that one, and the other.
    #[ogv_core::boxed]
    pub async fn kept_elsewhere(&self, files: Vec<FileId>) -> Result<Vec<(RepoPath, RepoPath)>> {
        let read = |file: FileId| {
            let (fates, conflicts) = (vec![file.0.op], WantedConflicts::Undoing(vec![file.0.op]));
            (Target::File(file), Wanted { fates, conflicts, ..no_lines() })
        };
        let (mut decided, mut moved) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for view in self.read_all(files.into_iter().map(read).collect()).await? {
            let (names, now) = (view.trace.iter().flat_map(|trace| &trace.names), &view.last_entry.path);
            let former = names.map(|named| &named.entry.path).filter(|path| view.in_tree && *path != now);
            moved.extend(BTreeSet::from_iter(former).into_iter().map(|path| (path.clone(), now.clone())));
            if let Some((_, Fate::Settled(by))) = view.fates.iter().find(|(edit, _)| *edit == view.file.0) {
                decided.entry(by.op).or_default().push((view.file, view.last_entry.path));
            }
        }
        let (mut paths, mut heirs) = (Vec::new(), Vec::new());
        for (decision, mut files) in decided {
            let operations = self.change_of(decision).await?.operations;
            let (mut by_lines, mut empty) = (BTreeMap::new(), Vec::new());
            for (heir, edit) in operations.iter().flat_map(|it| files_of(it).zip(it.op.edits())) {
                let Edit::Create { entry, content, terms } = edit else { continue };
                by_lines.extend(terms.credits.iter().map(|it| (it.lines.edit, heir)));
                empty.extend(content.is_none().then_some((&entry.path, heir)));
            }
            // The deepest has the most of its path to be known by.
            files.sort_by_key(|(_, path)| std::cmp::Reverse(path.directories().count()));
            for (file, path) in files {
                // An empty file has no lines to be known by, but following a directory leaves the end of its path.
                let names =
                    |path: &RepoPath| Vec::from_iter(path.0.rsplit(|&byte| byte == b'/').map(Vec::from));
                let shared =
                    |other| names(&path).into_iter().zip(names(other)).take_while(|(a, b)| a == b).count();
                let alike = || empty.iter().filter(|it| shared(it.0) > 0).max_by_key(|it| shared(it.0));
                if let Some(&heir) = by_lines.get(&file.0).or_else(|| alike().map(|(_, heir)| heir)) {
                    empty.retain(|(_, other)| *other != heir);
                    heirs.push((Target::File(heir), no_lines()));
                    paths.push(path);
                }
            }
        }
        let kept = paths.into_iter().zip(self.read_all(heirs).await?);
        let elsewhere = kept.filter(|(path, heir)| heir.in_tree && heir.last_entry.path != *path);
        Ok(elsewhere.map(|(path, heir)| (path, heir.last_entry.path)).chain(moved).collect())
    }

    /// Has a land drop the held edits that it replaces in the very call that saves it, so that no cut has both. That
    /// is possible unless either needs a claim, or the land [has entries](Parcel::lone_entries).
    pub(crate) async fn add_withdrawal(&self, land: &mut Parcel, replaced: &HeldEdits) -> Result<()> {
        if replaced.is_empty() || land.sealed.claim().is_some() || !land.lone_entries(replaced).is_empty() {
            return Ok(());
        }
        let mut draft = self.withdrawal(replaced).await?.0;
        draft.claiming.each_file = true;
        if !draft.is_empty() && !draft.is_claimed(Level::SUPPORTED) {
            let after = vec![Ack { op: land.op(), receipt: Default::default() }];
            let sealed = draft.seal_unstaged(self.signer(), &About { after, ..self.about(WITHDRAWAL) })?;
            land.sealed
                .stages
                .last_mut()
                .expect("it has an operation")
                .extend(sealed.stages.into_iter().flatten());
        }
        Ok(())
    }

    /// Whether a kept land was never saved, and somebody has decided what it was to replace.
    #[ogv_core::boxed]
    pub async fn comes_too_late(&self, land: &Parcel, replaced: &HeldEdits) -> Result<bool> {
        if replaced.is_empty() || self.at(self.latest().await?).still_held(replaced).await? == *replaced {
            return Ok(false);
        }
        self.acknowledged().await?;
        match self.operation(land.op()).await {
            Err(error) if error.code == Code::NotFound => {
                let own = land.sealed.operations().find(|it| it.id == land.op());
                Ok(!self.was_saved(own.ok_or_else(crate::wrong_reply)?).await?)
            }
            found => found.map(|_| false),
        }
    }

    /// With whether all of `edits` are still held.
    async fn withdrawal(&self, edits: &HeldEdits) -> Result<(Draft, bool)> {
        let (mut draft, mut are_all_held) = (Draft::new(), true);
        for view in self.outlines(edits.keys().copied()).await? {
            let edits = &edits[&view.file];
            are_all_held &= open_among(&view, edits) == *edits;
            if edits.contains(&view.file.0) && is_kept_out(&view) {
                draft.delete(&self.read(Target::File(view.file), Wanted::default()).await?)?;
            } else {
                draft.give_up_all(&view, edits.iter().copied());
            }
        }
        Ok((draft, are_all_held))
    }

    /// Drops those of `replaced` that are still held, unless somebody has kept some of `said_again`. It may be done again.
    ///
    /// Call it once the land that replaces them is saved, so that no cut lacks both. It brings `landed` up to date.
    #[ogv_core::boxed]
    pub async fn withdraw(
        &self,
        replaced: &HeldEdits,
        said_again: &HeldEdits,
        landed: Option<&mut Landed>,
    ) -> Result<Withdrawal> {
        if replaced.is_empty() {
            return Ok(Withdrawal::AllHeld);
        }
        if let Some(landed) = &landed {
            let ack = Ack { op: landed.op, receipt: Default::default() };
            self.session.previous.lock().get_or_insert(ack);
        }
        let mut were_all_held = true;
        for tries in 1.. {
            let (mut draft, are_all_held) = self.withdrawal(replaced).await?;
            // A decision that keeps them could overrule a plain drop.
            draft.claiming.always = !said_again.is_empty();
            if !are_all_held && self.was_kept(said_again).await? {
                return Ok(Withdrawal::Kept);
            }
            were_all_held &= are_all_held;
            // If somebody has decided first, it must leave no conflict of its own.
            let plan = Plan::routine(draft);
            if plan.is_empty() || self.land(plan, WITHDRAWAL).await?.saved {
                break;
            }
            if tries == TRIES {
                fail!(Unavailable, "others are deciding the held change that this replaces");
            }
            self.latest().await?;
        }
        if let Some(landed) = landed.filter(|landed| !landed.conflicts.is_empty()) {
            let now = self.outcome(landed.op).await?;
            landed.conflicts.retain(|id| now.conflicts.contains(id));
            landed.met = now.met.into_iter().filter(|it| landed.conflicts.contains(&it.id)).collect();
            landed.token = now.token;
        }
        Ok(if were_all_held { Withdrawal::AllHeld } else { Withdrawal::SomeGone })
    }

    /// The refusal of a land whose earlier attempt can no longer be withdrawn. It may be in the tree.
    pub fn decided_meanwhile<T>() -> Result<T> {
        fail!(
            Invalid, "nothing has landed, as somebody has decided the held change that this was to replace";
            "run `ogv sync --merge`, and land what is left"
        )
    }

    pub(crate) async fn outlines(&self, files: impl Iterator<Item = FileId>) -> Result<Vec<FileView>> {
        let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
        self.read_all(files.map(|file| (Target::File(file), wanted.clone())).collect()).await
    }
}

fn open_among(view: &FileView, edits: &BTreeSet<EditId>) -> BTreeSet<EditId> {
    waiting(view).map(|(edit, _)| edit).filter(|edit| edits.contains(edit)).collect()
}
