//! Changes to a copy of the files, whose author may land several times before reading the tree again.
//!
//! After a land there may be no cut that has the copy's version of a file: the edit was held, or it met work that the
//! copy lacks. That version is then the file as last seen, with the copy's own edits since. Its gaps are real ones, so
//! the next edit says only what is new, and contends with exactly what it touches.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use ogv_core::api::{Ack, Content, Target};
use ogv_core::{
    ConflictKind, Edit, EditId, Entry, Fate, FileId, FileView, Hash, Level, OpId, RepoPath, Result, Signed,
    Token, TrackKind, Wanted, WantedConflicts, error, fail,
};
use ogv_edit::{Draft, Sealed, apply_without, diff_lines, is_binary, predict};
use rustc_hash::FxHashMap;

use crate::{Client, HeldEdits, Parcel, Plan, Rules};

/// How a copy came by its version of a file.
#[derive(Clone, Copy)]
pub struct Trail<'a> {
    pub file: FileId,
    /// The last cut that had the copy's version. `None` if the first of `ahead` creates the file.
    pub seen: Option<&'a Token>,
    /// The edits that the copy has landed since.
    pub ahead: &'a [EditId],
    /// The branch that it saw the file on and landed those on, unless that is main.
    pub branch: Option<&'a str>,
}

/// A file as a copy last saw or landed it.
#[derive(Clone, Copy)]
pub struct Own<'a> {
    pub trail: Trail<'a>,
    pub entry: &'a Entry,
    pub hash: Hash,
}

/// What a copy has done to one file.
pub struct Local<'a> {
    /// `None` for a new file.
    pub was: Option<Own<'a>>,
    /// Its name and the hash of its bytes, or `None` if it is deleted.
    pub now: Option<(Entry, Hash)>,
    /// `None` if the bytes are as they were. A blob's chunks are saved.
    pub content: Option<Content>,
}

/// What the edits of one file were made against.
#[derive(Default)]
pub struct Footing {
    /// Held edits from earlier lands, which they take the place of.
    pub replaced: BTreeSet<EditId>,
    /// The tree had come to agree with the copy, so they are made against the cut at which they were drafted.
    pub caught_up: bool,
    /// They are not in the land, as they need a claim, which would hold all its files or none.
    pub is_left_out: bool,
    /// The stamp of the file's newest edit, if they change every place that it changed. So they may take it back.
    pub overwrites: Option<u64>,
}

/// One land of a copy.
#[derive(Default)]
pub struct Succession {
    pub plan: Plan,
    /// The copy's last land, which no cut may lack if it has this one.
    pub previous: Option<Ack>,
    /// Whether a file that needs a claim is left out, for a land of its own.
    pub leaves_claims_out: bool,
    /// The copy's new paths that follow a directory whose move it has not synced, and where each goes.
    pub follows: BTreeMap<RepoPath, RepoPath>,
    /// The notes that its paths pass.
    pub passes: ogv_core::NoteSet,
    /// The new files in the parts that are signed so far, by their paths in the copy.
    pub created: BTreeMap<RepoPath, FileId>,
    /// Files whose change builds on a held change to several, or whose creation is held. Whoever kept this land
    /// would get only a share of that, so the copy must [recall](Client::held_edits) it, and draft again.
    pub on_held_change: BTreeSet<FileId>,
    /// Edits of the copy's that are decided and not in the tree, and whose lines it has again. An undo may hold them again.
    pub dropped: BTreeSet<EditId>,
    /// On a branch, the stuck edits that the copy has merged into each file. The land gives them up.
    pub settles: BTreeMap<FileId, Vec<EditId>>,
}

/// A file as last seen, and the operations with its edits since.
pub(crate) struct Lineage {
    seen: Option<FileView>,
    edits: Vec<(EditId, Arc<Signed>)>,
    /// Held edits that the copy has recalled, and beside whose lines it had landed entries.
    recalled: BTreeMap<EditId, Edit>,
}

/// Whether the view has this name, or none, and with a name these bytes.
pub fn is_version(view: &FileView, version: Option<(&Entry, Hash)>) -> bool {
    let hash = || view.lines.blob.as_ref().map_or_else(|| Hash::of(&view.lines.text), |blob| blob.hash);
    view.entry.as_ref() == version.map(|version| version.0) && version.is_none_or(|(_, own)| hash() == own)
}

impl Client {
    /// Adds changes to a land. If any has edits ahead, this client's token must be recent.
    pub async fn add_local(
        &self,
        land: &mut Succession,
        current: &Token,
        changes: Vec<Local<'_>>,
    ) -> Result<Vec<Footing>> {
        if let Some(own) =
            changes.iter().flat_map(|it| it.was).find(|own| own.trail.branch != self.branch_name())
        {
            fail!(
                Invalid, "nothing has landed, as {:?} is still as {} had it", own.entry.path, own.trail.branch.unwrap_or(crate::MAIN);
                "run `ogv sync --merge`, and land again"
            );
        }
        if self.branch_name().is_some() {
            return Box::pin(self.add_local_work(land, changes)).await;
        }
        let owns =
            changes.iter().filter_map(|it| Some((it.was?.trail, it.content.is_some() || it.now.is_none())));
        let ahead = Vec::from_iter(
            changes.iter().flat_map(|it| it.was).map(|own| own.trail).filter(|it| !it.ahead.is_empty()),
        );
        let reads = Vec::from_iter(ahead.iter().map(|own| {
            let fates = own.ahead.iter().map(|edit| edit.op).collect();
            (Target::File(own.file), Wanted { conflicts: WantedConflicts::Outline, fates, lines: None })
        }));
        let (exact, owns) = (self.at(current.clone()), Vec::from_iter(owns));
        let rules = async {
            let edits = changes.iter().any(|it| it.was.is_some() && it.content.is_some());
            if edits { self.know_rules_for_edits().await } else { Ok(()) }
        };
        let (lineages, nows, ()) = futures::try_join!(self.lineages(&owns), exact.read_all(reads), rules)?;
        let is_contested = nows.iter().any(|now| !now.conflicts.is_empty());
        let rules = if is_contested { self.rules().await? } else { Arc::default() };
        let (mut lineages, mut nows) = (lineages.into_iter(), nows.into_iter());
        let add = |mut change: Local| {
            land.follow(&mut change);
            let mut draft = Draft::new();
            let footing = match change.was {
                None => change.create(&mut draft).map(|()| Footing::default())?,
                Some(own) => {
                    let now = if own.trail.ahead.is_empty() { None } else { nows.next() };
                    let existing = Existing::new(
                        own,
                        lineages.next().expect("each file was read"),
                        now,
                        &change,
                        &rules,
                    )?;
                    land.on_held_change.extend(existing.is_on_held_change.then_some(own.trail.file));
                    change.apply(existing, &mut draft, self)?
                }
            };
            land.add(draft, Level::SUPPORTED).map(|is_in| Footing { is_left_out: !is_in, ..footing })
        };
        changes.into_iter().map(add).collect()
    }

    /// The bytes of each file as a copy has them.
    #[ogv_core::boxed]
    pub async fn own_contents(&self, files: &[Own<'_>]) -> Result<Vec<Content>> {
        let (laid, plain): (Vec<_>, Vec<_>) =
            files.iter().map(|own| own.trail).partition(|it| it.branch.is_some());
        let plain = Vec::from_iter(plain.into_iter().map(|trail| (trail, true)));
        let mut lineages = self.on_main().lineages(&plain).await?.into_iter();
        let laid = Box::pin(self.own_views(&laid)).await?;
        let view = |own: &Own| match laid.get(&own.trail.file) {
            Some((view, _)) => Ok(view.clone()),
            None => lineages.next().expect("each file was read").view(&mut BTreeSet::new()),
        };
        files.iter().map(view).map(|view| view.map(content_of)).collect()
    }

    /// Saves what a land has so far outside the tree, so that it need not be held in memory.
    #[ogv_core::boxed]
    pub async fn stage_succession(&self, land: &mut Succession) -> Result<()> {
        if !land.plan.draft.is_empty() && self.branch_name().is_none() {
            self.know_rules(&land.plan).await?;
            self.enter_lists(&mut land.plan)?;
            let mut rest = Draft::new();
            rest.claiming.clone_from(&land.plan.draft.claiming);
            let mut draft = std::mem::replace(&mut land.plan.draft, rest);
            draft.claiming.each_file &= draft.claiming.read.is_none();
            if draft.claiming.each_file {
                land.plan.draft.join(draft.take_renames())?;
            }
            if draft.is_empty() {
                return Ok(());
            }
            let sealed = draft.seal_parts(self.signer(), &self.about(""))?;
            land.note_created(&sealed);
            land.plan.staged.extend(self.stage_sealed(&sealed).await?);
        }
        Ok(())
    }

    /// Signs a land, unless it changes nothing. [Withdraw](Client::withdraw) what is left of `replaced` once it is saved.
    #[ogv_core::boxed]
    pub async fn sign_succession(
        &self,
        land: &mut Succession,
        replaced: &HeldEdits,
        message: &str,
    ) -> Result<Option<Parcel>> {
        let mut plan = std::mem::take(&mut land.plan);
        land.settles.iter().for_each(|(file, edits)| plan.draft.settle_work(*file, edits.clone()));
        if plan.is_empty() {
            return Ok(None);
        }
        if self.branch_name().is_some() {
            let parcel = Box::pin(self.sign_local_work(plan, message)).await?;
            land.note_created(&parcel.sealed);
            return Ok(Some(parcel));
        }
        self.get_ready(&mut plan).await?;
        if !replaced.is_empty() {
            // Only a claim can wait for the withdrawal, and so never land beside a decision that keeps the same lines.
            // An edit that is stale cannot land at all, and as no claim it stays in the same conflict.
            plan.draft.claiming.always = !plan.each_file
                && (plan.draft.is_claimed(Level::SUPPORTED)
                    || !Box::pin(self.dry_run(plan.clone())).await?.held);
            // If its condition fails after that withdrawal, the work must stay in a conflict.
            plan.draft.claiming.holds = true;
        }
        *self.session.previous.lock() = land.previous;
        let said = replaced.values().flatten().chain(&land.dropped).copied().collect();
        let mut parcel = self.replacing(said).sign(plan, message)?;
        self.add_withdrawal(&mut parcel, replaced).await?;
        land.note_created(&parcel.sealed);
        Ok(Some(parcel))
    }

    /// What signing a plan needs to know of the tree: which paths are awaited, and which files are lists.
    async fn get_ready(&self, plan: &mut Plan) -> Result<()> {
        plan.claim_if_lone();
        self.keep_paths(&mut plan.draft).await?;
        self.know_fresh_rules(plan).await
    }

    /// The operations of the change that `op` belongs to, and their files.
    #[ogv_core::boxed]
    pub async fn extent_of(&self, op: OpId) -> Result<(Vec<OpId>, BTreeSet<FileId>)> {
        let operations = self.change_of(op).await?.operations;
        Ok((
            operations.iter().map(|it| it.id).collect(),
            operations.iter().flat_map(|it| it.op.files(it.id)).collect(),
        ))
    }

    /// Each file comes with whether its lines are needed.
    pub(crate) async fn lineages(&self, files: &[(Trail<'_>, bool)]) -> Result<Vec<Lineage>> {
        let mut reads = FxHashMap::<&Token, Vec<_>>::default();
        for (own, needs_lines) in files {
            let wanted =
                Wanted { lines: (!needs_lines && own.ahead.is_empty()).then_some(0..0), ..Wanted::default() };
            own.seen
                .into_iter()
                .for_each(|cut| reads.entry(cut).or_default().push((Target::File(own.file), wanted.clone())));
        }
        let reads = reads.into_iter().map(async |(cut, reads)| {
            self.at(cut.clone()).read_all(reads).await.map(|views| (cut, views.into_iter()))
        });
        let ops = files.iter().flat_map(|(own, _)| own.ahead).map(|edit| edit.op).collect();
        let (views, ops) = futures::try_join!(try_join_all(reads), self.by_id(ops))?;
        let mut views = FxHashMap::from_iter(views);
        let ops = FxHashMap::from_iter(ops.into_iter().map(|(id, signed)| (id, Arc::new(signed))));
        let lineage = |(own, _): &(Trail, _)| Lineage {
            seen: own.seen.and_then(|cut| views.get_mut(cut)?.next()),
            edits: own.ahead.iter().map(|edit| (*edit, ops[&edit.op].clone())).collect(),
            recalled: BTreeMap::new(),
        };
        try_join_all(files.iter().map(lineage).map(|it| self.with_recalled(it))).await
    }

    async fn with_recalled(&self, mut lineage: Lineage) -> Result<Lineage> {
        let makers =
            |edit: &Edit| Vec::from_iter(edit.hunks().iter().flat_map(|it| &it.spends).map(|it| it.edit));
        let own = lineage.edits.iter().map(|(id, signed)| &signed.op.edits()[id.index as usize]);
        let mut wanted = Vec::from_iter(own.filter(|edit| edit.is_entry()).flat_map(makers));
        while let Some(id) = wanted.pop() {
            let seen = lineage.seen.iter().flat_map(|view| &view.sources).map(|it| &it.edit);
            let is_known = seen.chain(lineage.edits.iter().map(|it| &it.0)).any(|it| *it == id);
            if !is_known && !lineage.recalled.contains_key(&id) {
                let edit = self.operation(id.op).await?.op.edits()[id.index as usize].clone();
                wanted.extend(makers(&edit));
                lineage.recalled.insert(id, edit);
            }
        }
        Ok(lineage)
    }
}

impl Lineage {
    /// The file without the edits in `left_out`, to which it adds those that are built on them.
    pub(crate) fn view(&self, left_out: &mut BTreeSet<EditId>) -> Result<FileView> {
        let mut edits = self.edits.iter();
        let seen =
            self.seen.clone().or_else(|| edits.next().and_then(|(id, op)| predict::created_by(op, id.index)));
        let mut view = seen.ok_or_else(|| error!(Corrupt, "a file of this copy has no known version"))?;
        // An edit that may be held lends its depth only to one that spends from it.
        let deepest = (view.deepest_content, view.deepest_name);
        let mut absent = BTreeMap::from_iter(self.recalled.iter().map(|(id, edit)| (*id, edit)));
        for (id, op) in edits {
            if left_out.contains(id)
                || apply_without(&mut view, op, id.index, |it| absent.get(&it).copied()).is_err()
            {
                left_out.insert(*id);
                absent.insert(*id, &op.op.edits()[id.index as usize]);
            }
        }
        (view.deepest_content, view.deepest_name) = deepest;
        Ok(view)
    }
}

/// A file that the copy has had before.
struct Existing {
    lineage: Lineage,
    /// The file in the tree, if the copy has edits ahead.
    now: Option<FileView>,
    /// Whether the change spends from a held change to several files, or from a held creation.
    is_on_held_change: bool,
    footing: Footing,
}

impl Existing {
    fn new(own: Own, lineage: Lineage, now: Option<FileView>, change: &Local, rules: &Rules) -> Result<Self> {
        let (mut footing, mut is_on_held_change) = (Footing::default(), false);
        // The difference would land as this author's edit.
        if let (None, Some(seen), Some(_)) = (&now, &lineage.seen, &change.content)
            && !is_version(seen, seen.entry.as_ref().map(|entry| (entry, own.hash)))
        {
            fail!(
                Invalid, "nothing has landed, as the tree never had {:?} as this copy got it", own.entry.path;
                "run `ogv sync --merge`, and land again"
            );
        }
        if let Some(now) = &now {
            let (view, held) = (lineage.view(&mut BTreeSet::new())?, held_in(now));
            // A change to lines that were held may copy what became of them. Any other that the tree has is someone's equal edit.
            let was_held =
                |edit: &EditId| now.fates.iter().any(|(it, fate)| it == edit && *fate != Fate::Applied);
            let changed = change.now.as_ref().map(|(entry, hash)| (entry, *hash));
            let had_agreed = is_version(now, Some((own.entry, own.hash)));
            footing.caught_up = had_agreed
                || is_version(now, changed)
                    && (changed.is_none() || change.built_on(own, &view).iter().any(was_held));
            // It may have followed its directory, and then has only its name in common with the copy's.
            let name = |path: &RepoPath| path.0.rsplit(|&byte| byte == b'/').next().map(<[u8]>::to_vec);
            if name(&view.last_entry.path) != name(&own.entry.path) {
                fail!(
                    Corrupt, "nothing has landed, as this copy takes {:?} for {:?}", own.entry.path, view.last_entry.path;
                    "put your changes to both aside, and run `ogv sync`"
                );
            }
            let creation = own.trail.file.0;
            if held.contains_key(&creation) || own.trail.seen.is_none() && is_kept_out(now) {
                return Ok(Self { lineage, now: None, is_on_held_change: true, footing });
            }
            if now.fates.iter().any(|(edit, fate)| *edit == creation && *fate != Fate::Applied) {
                fail!(
                    Invalid, "nothing has landed, as somebody has decided your held new file {:?}", own.entry.path;
                    "run `ogv sync --merge`, and land again"
                );
            }
            if !footing.caught_up && !change.replaced_writers(&view).is_disjoint(&taken_in(now)) {
                fail!(
                    Invalid, "nothing has landed, as this changes lines of yours in {:?} that a decision has given a new place", own.entry.path;
                    "run `ogv sync --merge`, and land again"
                );
            }
            // A change to the tree's version needs no edit, but takes back the held ones all the same.
            let is_replaced =
                |edit: &EditId| !had_agreed && held.contains_key(edit) && own.trail.ahead.contains(edit);
            if !change.is_entry(own, &view, rules) {
                footing.replaced = change.built_on(own, &view).into_iter().filter(is_replaced).collect();
            }
            lineage.view(&mut footing.replaced)?;
            is_on_held_change = lineage
                .edits
                .iter()
                .any(|(id, signed)| footing.replaced.contains(id) && has_several_files(signed));
            // A line that two edits wrote could be kept twice, so the change then builds on the first.
            if !footing.caught_up && change.keeps_lines_of(&footing.replaced, &view) {
                footing.replaced.retain(|edit| held.get(edit) == Some(&TrackKind::Name));
            }
        }
        Ok(Self { lineage, now, is_on_held_change, footing })
    }
}

fn has_several_files(signed: &Signed) -> bool {
    let has_parts = signed.op.claim().is_none_or(|claim| !claim.lists.is_empty());
    signed.op.is_claimed() && (has_parts || signed.op.files(signed.id).len() > 1)
}

pub(crate) fn content_of(view: FileView) -> Content {
    view.lines.blob.map_or(Content::Text(view.lines.text), Content::Blob)
}

impl Parcel {
    /// Each of its edits with its file, those of parts that were saved ahead first. A withdrawal is left out.
    pub fn edits(&self) -> impl Iterator<Item = (EditId, FileId)> {
        let staged = self
            .notes
            .staged
            .iter()
            .flat_map(|part| (0..).map(|index| EditId { op: part.op, index }).zip(part.files.clone()));
        let is_work = self.sealed.operations().any(|it| it.op.work().is_some());
        staged.chain(
            self.sealed
                .edits()
                .filter(move |(_, edit)| is_work || edit.settles().is_empty())
                .map(|(id, edit)| (id, edit.file(id))),
        )
    }

    /// Whether it is a claim that lists parts which were not saved for one. No node ever takes that.
    pub fn is_unsavable(&self) -> bool {
        self.sealed.claim().is_some() && self.notes.staged.iter().any(|part| !part.is_claimed)
    }
}

impl Succession {
    /// With `each_file`, each file applies or is held alone.
    pub fn new(each_file: bool) -> Self {
        let mut land = Self::default();
        (land.plan.each_file, land.plan.draft.claiming.each_file) = (each_file, each_file);
        land
    }

    pub(crate) fn follow(&mut self, change: &mut Local) {
        if let Some((entry, _)) = &mut change.now
            && let Some(to) = self.follows.get(&entry.path)
        {
            self.plan.tell_following(&entry.path, to.clone());
            entry.path.clone_from(to);
        }
    }

    /// Returns whether it took the draft, which is of one file.
    fn add(&mut self, mut draft: Draft, level: Level) -> Result<bool> {
        draft.claiming.each_file = true;
        if self.leaves_claims_out && draft.claims_every_file(level) {
            return Ok(false);
        }
        draft.pass(&self.passes);
        self.plan.draft.join(draft).map(|()| true)
    }

    /// Large text is cut into parts, so the order in which files are signed says nothing.
    fn note_created(&mut self, sealed: &Sealed) {
        let in_copy = BTreeMap::from_iter(self.follows.iter().map(|(from, to)| (to, from)));
        for (path, file) in sealed.created() {
            self.created.insert(in_copy.get(path).copied().unwrap_or(path).clone(), file);
        }
    }
}

impl Local<'_> {
    pub(crate) fn create(self, draft: &mut Draft) -> Result<()> {
        match self.now.zip(self.content).expect("a new file has a path and bytes") {
            ((entry, _), Content::Text(bytes)) => draft.create(entry, bytes),
            ((entry, _), Content::Blob(blob)) => draft.create_blob(entry, blob),
        }
    }

    fn apply(
        mut self,
        Existing { lineage, mut now, mut footing, is_on_held_change }: Existing,
        draft: &mut Draft,
        client: &Client,
    ) -> Result<Footing> {
        if is_on_held_change {
            return Ok(footing);
        }
        let mut entry = self.now.take().map(|(entry, _)| entry);
        if let (Some(entry), Some(own)) = (&mut entry, self.was)
            && entry.path == own.entry.path
            && !own.trail.ahead.is_empty()
            && !footing.caught_up
        {
            entry.path = lineage.view(&mut BTreeSet::new())?.last_entry.path;
        }
        let view =
            now.take_if(|_| footing.caught_up).map_or_else(|| lineage.view(&mut footing.replaced), Ok)?;
        footing.overwrites = self.overwritten(&view);
        match (self.content, &now) {
            (Some(Content::Text(bytes)), Some(now)) => {
                draft.write_beside(&view, bytes, now, &taken_in(now))?
            }
            (Some(Content::Text(bytes)), None) => draft.write(&view, bytes)?,
            (Some(Content::Blob(blob)), _) => draft.write_blob(&view, blob)?,
            (None, _) => {}
        }
        client.spend_if_generated(draft, &view)?;
        match entry {
            Some(entry) => draft.restore(&view, entry)?,
            None => draft.delete(&view)?,
        }
        now.inspect(|contested| draft.wait_with_held(&view, contested));
        Ok(footing)
    }

    /// The lines of `view` that this change replaces.
    fn replaced_lines(&self, view: &FileView) -> Vec<Range<usize>> {
        let has_lines =
            |text: &[u8]| view.lines.blob.is_none() && !is_binary(&view.lines.text) && !is_binary(text);
        match &self.content {
            Some(Content::Text(text)) if has_lines(text) => {
                diff_lines(&view.lines.text, text).into_iter().map(|change| change.before).collect()
            }
            whole => whole.iter().map(|_| 0..view.total_lines as usize).collect(),
        }
    }

    /// As [`Footing::overwrites`]. A file's creation has no version before it.
    pub(crate) fn overwritten(&self, view: &FileView) -> Option<u64> {
        let newest = view.gaps.iter().map(|run| run.edit).max_by_key(|maker| view.source(*maker).stamp)?;
        if self.content.is_none() || view.source(newest).edit == view.file.0 {
            return None;
        }
        let mut stay = Vec::from_iter(predict::items(&view.gaps).map(|(maker, _)| maker == newest));
        let mut places = Vec::new();
        for run in stay.chunk_by(|one, next| one == next) {
            let start = places.last().map_or(0, |(place, _): &(Range<usize>, bool)| place.end);
            places.push((start..start + run.len(), run[0]));
        }
        self.replaced_lines(view).into_iter().for_each(|lines| stay[lines.start..=lines.end].fill(false));
        let mut own = places.into_iter().filter(|(_, is_own)| *is_own);
        own.all(|(place, _)| stay[place].contains(&false)).then(|| view.source(newest).stamp)
    }

    /// Whether it only adds to a list, and so builds on nothing.
    fn is_entry(&self, own: Own, view: &FileView, rules: &Rules) -> bool {
        let stays = self.now.as_ref().is_some_and(|(entry, _)| entry == own.entry);
        stays && rules.keeps_all(&own.entry.path) && self.replaced_lines(view).iter().all(Range::is_empty)
    }

    /// The edits that wrote the lines that it replaces.
    fn replaced_writers(&self, view: &FileView) -> BTreeSet<EditId> {
        let writers = Vec::from_iter(view.authors(&view.lines).map(|author| author.edit));
        self.replaced_lines(view).into_iter().flat_map(|lines| &writers[lines]).copied().collect()
    }

    fn keeps_lines_of(&self, edits: &BTreeSet<EditId>, view: &FileView) -> bool {
        if edits.is_empty() {
            return false;
        }
        let mut theirs = Vec::from_iter(view.authors(&view.lines).map(|author| edits.contains(&author.edit)));
        self.replaced_lines(view).into_iter().for_each(|lines| theirs[lines].fill(false));
        theirs.contains(&true)
    }

    /// The edits whose gaps or name this change would spend.
    fn built_on(&self, own: Own, view: &FileView) -> BTreeSet<EditId> {
        let gaps = Vec::from_iter(predict::items(&view.gaps).map(|(maker, _)| maker));
        let spent = self.replaced_lines(view).into_iter().flat_map(|lines| &gaps[lines.start..=lines.end]);
        let mut makers = Vec::from_iter(spent.copied());
        makers.extend((self.now.as_ref().map(|now| &now.0) != Some(own.entry)).then_some(view.named_by));
        makers.into_iter().map(|maker| view.source(maker).edit).collect()
    }
}

fn held_in(view: &FileView) -> BTreeMap<EditId, TrackKind> {
    // The edits that wait in these are applied: it is their file that is out of the tree.
    let is_applied = |kind| matches!(kind, ConflictKind::PathTaken | ConflictKind::DeletedAndEdited);
    let contenders = view.conflicts.iter().filter(|it| !is_applied(it.kind)).flat_map(|it| &it.contenders);
    contenders.filter(|it| !it.in_tree).map(|it| (view.source(it.source).edit, it.track)).collect()
}

/// The edits among a view's fates that were held, and whose lines a decision has put in the file.
fn taken_in(view: &FileView) -> BTreeSet<EditId> {
    let settled =
        view.fates.iter().filter(|(_, fate)| matches!(fate, Fate::Settled(_))).map(|(edit, _)| *edit);
    let writers = BTreeSet::from_iter(view.lines.origins.iter().map(|run| view.source(run.edit).edit));
    settled.filter(|edit| writers.contains(edit)).collect()
}

pub(crate) fn waiting(view: &FileView) -> impl Iterator<Item = (EditId, &ogv_core::Conflict)> {
    view.conflicts.iter().flat_map(move |conflict| {
        let held = conflict.contenders.iter().filter(|it| !it.in_tree);
        held.map(move |it| (view.source(it.source).edit, conflict))
    })
}

/// Whether it is a new file that waits for its path. Its creation has applied all the same, so only a delete withdraws it.
pub(crate) fn is_kept_out(view: &FileView) -> bool {
    waiting(view).any(|(edit, conflict)| edit == view.file.0 && conflict.kind == ConflictKind::PathTaken)
}
