//! Turns a draft into signed operations, of the kinds and sizes that the cluster handles well.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Body, Claim, Driver, Edit, EditId, FileId, Hunk, Level, Listing, Manner, OpId, Piece, Receipt, Result,
    Shard, Step, TrackKind, fail, limits,
};

use crate::deciding::treatment::{TREATS_LABEL, list_treated};
use crate::drafting::draft::Claiming;
use crate::drafting::hunks::{Copied, FileDraft};
use crate::drafting::split::{COPY_BYTES, Link, Scale, Size, split};
use crate::undoing::reopen::{Copies, copies_in, original};
use crate::{About, Draft, Outgoing, Sealed, Signer};

/// The label that the operations of one undo share, where there are several.
pub const UNDO_LABEL: &str = "ogv.undo";

const PART_BYTES: usize = 1 << 20;
const PART_EDITS: usize = 16_384;
/// Existing files in one operation of format 1. Each is told all of its parents, so their cost is quadratic.
const FORMAT_1_FILES: usize = 16;

/// The edits of one operation.
#[derive(Default)]
struct Part {
    edits: Vec<Edit>,
    size: Size,
    parents: usize,
    existing_files: usize,
    /// For each file, how many edits have hunks, and the most that one of them copies.
    shares: BTreeMap<FileId, (usize, usize)>,
    /// It goes on with the last edit of the part before it.
    continues: bool,
}

impl Part {
    fn of(edit: Edit, continues: bool, scale: Scale) -> Self {
        let (size, is_new) = (Size::of(&edit, scale), matches!(edit, Edit::Create { .. }));
        let share =
            (!is_new && !edit.hunks().is_empty()).then(|| (edit.file(EditId::default()), (1, size.copied)));
        let (shares, parents) = (share.into_iter().collect(), edit.blobs().map(|it| it.chunks.len()).sum());
        Self { edits: vec![edit], size, parents, existing_files: usize::from(!is_new), shares, continues }
    }

    /// Whether each edit of both would have the share that it needs of what one operation may copy.
    fn can_share_with(&self, next: &Part) -> bool {
        next.shares.iter().all(|(file, (count, most))| {
            self.shares
                .get(file)
                .is_none_or(|(others, theirs)| *most.max(theirs) <= COPY_BYTES / (count + others))
        })
    }

    fn has_room_for(&self, next: &Part, level: Level) -> bool {
        let (files, parents) = (self.existing_files + next.existing_files, self.parents + next.parents);
        let size = self.size.plus(next.size);
        !next.continues
            && self.can_share_with(next)
            && size.bytes + 40 * parents <= PART_BYTES
            && size.fits(parents)
            && self.edits.len() + next.edits.len() <= PART_EDITS
            && (level >= Level::FORMAT_2
                || files <= FORMAT_1_FILES && files * parents <= limits::FILES_TIMES_PARENTS / 2)
    }

    fn add(&mut self, next: Part) {
        self.edits.extend(next.edits);
        self.size = self.size.plus(next.size);
        self.parents += next.parents;
        self.existing_files += next.existing_files;
        for (file, (count, most)) in next.shares {
            let share = self.shares.entry(file).or_default();
            *share = (share.0 + count, share.1.max(most));
        }
    }
}

/// What each of several parts is.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Alone,
    Staged,
    Claimed,
}

impl Draft {
    /// Whether [`Draft::seal`] makes a claim: for a change to several files or to a name, and for a decision on one.
    pub fn is_claimed(&self, level: Level) -> bool {
        self.claims_renames(level) && self.only_renames() || self.claims_every_file(level)
    }

    /// Whether it would do so with any other file in the draft too.
    pub fn claims_every_file(&self, level: Level) -> bool {
        let Claiming { each_file, always, first, listed, read, .. } = &self.claiming;
        let mut changed = self.changed.values().filter(|file| !file.edits.is_empty());
        let is_wide = || changed.clone().count() + self.created.len() > 1 || !listed.is_empty();
        let names = || self.edits().any(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
        let is_large = || {
            let created = self.created.iter().map(|edit| (edit, 0));
            let edits = self
                .changed
                .values()
                .flat_map(|file| file.edits.iter().map(|edit| (edit, file.receipts.len())));
            let copied = self.all_copied();
            edits
                .chain(created)
                .any(|(edit, parents)| !Size::of(edit, &|it| copied.weight(it, level)).fits(parents))
        };
        level >= Level::CLAIMS
            && (!each_file && (*always || is_wide() || names())
                || first.is_some()
                || self.notes().next().is_some() && !self.changed.values().any(|file| file.renames())
                || read.is_some()
                || is_large()
                || changed.any(|file| file.is_claimed || file.is_retyped && file.path.is_some()))
    }

    fn all_copied(&self) -> Copied {
        let mut all = self.copied.clone();
        self.changed.values().for_each(|file| all.join(&file.copied));
        all
    }

    /// A draft of some of the edits that it opens again.
    pub(crate) fn reopening(&self, edits: Vec<Edit>) -> Draft {
        Draft { created: edits, receipts: self.receipts.clone(), copied: self.copied.clone(), ..Draft::new() }
    }

    /// Signs the draft as one change, which becomes visible all at once.
    pub fn seal(mut self, signer: &Signer, about: &About) -> Result<Sealed> {
        if self.is_empty() && self.claiming.listed.is_empty() {
            fail!(Invalid, "there is nothing to land"; "change a file first");
        }
        if self.is_parted(about.level) {
            return self.seal_parted(signer, about);
        }
        let (is_claimed, allowance) = (self.is_claimed(about.level), self.allowance());
        let (mut about, mut stages) = (self.marked(about, is_claimed), Vec::new());
        if !self.undoing.targets.is_empty() {
            stages.extend(self.list_targets(signer, about.to_mut())?);
        }
        let about = &*about;
        stages.extend(self.sign_endings(signer, about)?);
        stages.extend(self.reopen(signer, about, is_claimed)?);
        if is_claimed {
            stages.extend(self.sign_senior_names(signer, about)?);
        }
        let driver = if self.claiming.is_held || about.level < Level::FORMAT_3 {
            Driver::Author
        } else {
            Driver::Change(allowance)
        };
        let Claiming { first, mut listed, read, .. } = std::mem::take(&mut self.claiming);
        listed.extend(self.edits().filter_map(Edit::adopts).map(|file| file.0));
        if let Some(first) = self.take_edits_of_deleted(about.level) {
            // Nothing can build on a staged part.
            let first = first.seal_as(signer, about, if is_claimed { Kind::Claimed } else { Kind::Alone })?;
            for (id, edit) in first.edits() {
                listed.extend(is_claimed.then_some(id));
                self.changed.entry(edit.file(id)).or_default().see(id, edit);
            }
            stages.extend(first.stages);
        }
        let (mut parts, receipts) = self.parts(signer, about.level, is_claimed, &mut stages)?;
        let own = parts.pop_if(|last| !last.continues && (is_claimed || listed.is_empty()));
        let own = match own {
            Some(last) if !is_claimed && !parts.is_empty() => {
                parts.push(last);
                None
            }
            own => own.map(|part| part.edits),
        };
        let kind = if is_claimed { Kind::Claimed } else { Kind::Staged };
        listed.extend(sign_parts(signer, about, parts, kind, &receipts, &mut stages)?);
        let body = match own {
            _ if is_claimed => {
                let (edits, lists) = (own.unwrap_or_default(), Listing::covering(listed));
                Body::Claim(Box::new(Claim { first, driver, edits, lists, moves: Vec::new(), read }))
            }
            Some(edits) => Body::Edits(edits),
            // All that it does is to open a held change again.
            None if listed.is_empty() => {
                let claim = stages.iter().flatten().rfind(|it| it.signed.op.claim().is_some());
                return Ok(Sealed { op: claim.expect("the draft is not empty").signed.id, stages });
            }
            None => Body::Publish(Vec::from_iter(BTreeSet::from_iter(listed.iter().map(|edit| edit.op)))),
        };
        let last = signer.sign_with(body, about, &about.after, &receipts)?;
        let op = last.signed.id;
        stages.push(vec![last]);
        Ok(Sealed { op, stages })
    }

    /// Takes out its changes to the lines of files that it deletes, as each delete must name those.
    /// It also has the first of the deletes that are [signed twice](FileDraft::deletes_twice).
    fn take_edits_of_deleted(&mut self, level: Level) -> Option<Draft> {
        let mut first = Draft::new();
        for (&id, file) in self.changed.iter_mut().filter(|(_, file)| file.deletes_in_two_steps(level)) {
            let own = first.changed.entry(id).or_default();
            own.edits.extend(file.edits.extract_if(.., |edit| !edit.hunks().is_empty()));
            let deletes = file.edits.iter().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
            own.edits.extend(deletes.filter(|_| file.deletes_twice(level)).cloned());
            (own.receipts, own.copied) = (file.receipts.clone(), file.copied.clone());
        }
        (!first.is_empty()).then_some(first)
    }

    /// Signs the draft as parts of a change that is too large to hold in memory. The edits of all its drafts go
    /// in [`Claiming::listed`] of the last.
    pub fn seal_parts(self, signer: &Signer, about: &About) -> Result<Sealed> {
        let is_claimed = about.level >= Level::CLAIMS && !self.claiming.each_file;
        if !is_claimed && about.level >= Level::FORMAT_3 && self.changed.values().any(|file| file.renames()) {
            fail!(Invalid, "a move or a delete cannot be staged to land alone"; "put it in the last part of the change");
        }
        self.seal_as(signer, about, if is_claimed { Kind::Claimed } else { Kind::Staged })
    }

    /// As [`Draft::seal_parts`], for a change with no claim. The last stages go to [`Signer::publish`].
    pub fn seal_staged(self, signer: &Signer, about: &About) -> Result<Sealed> {
        self.seal_as(signer, about, Kind::Staged)
    }

    /// Signs the draft as operations that each count as soon as they land, as suits an import.
    pub fn seal_unstaged(self, signer: &Signer, about: &About) -> Result<Sealed> {
        self.seal_as(signer, about, Kind::Alone)
    }

    fn seal_as(mut self, signer: &Signer, about: &About, kind: Kind) -> Result<Sealed> {
        if self.is_empty() {
            fail!(Invalid, "there is nothing to land"; "change a file first");
        }
        let mut stages = Vec::from_iter(self.sign_endings(signer, about)?);
        let (parts, receipts) = self.parts(signer, about.level, kind == Kind::Claimed, &mut stages)?;
        sign_parts(signer, about, parts, kind, &receipts, &mut stages)?;
        let op = stages.iter().flatten().last().expect("the draft is not empty").signed.id;
        Ok(Sealed { op, stages })
    }

    /// An undo whose operations are not one change gives them all a label, so that it can be undone whole.
    fn marked<'a>(&self, about: &'a About, is_claimed: bool) -> Cow<'a, About> {
        let mut about = Cow::Borrowed(about);
        if !self.reopened.is_empty() && (is_claimed || self.reopens_apart())
            || !is_claimed && self.changed.values().any(|file| file.deletes_in_two_steps(about.level))
        {
            let mark = self.mark(&about).short();
            about.to_mut().labels.insert(UNDO_LABEL.into(), mark);
        }
        self.naming_ousted(about)
    }

    /// A decision names the files that it ousts, and how it has treated others.
    pub(crate) fn naming_ousted<'a>(&self, mut about: Cow<'a, About>) -> Cow<'a, About> {
        // The nonce needs the last place.
        if !self.deciding.ousted.is_empty() && about.labels.len() + 1 < ogv_core::limits::LABELS {
            about
                .to_mut()
                .labels
                .insert(ogv_core::OUSTS_LABEL.into(), ogv_core::list_ousted(&self.deciding.ousted));
        }
        if !self.deciding.treated.is_empty() && about.labels.len() + 1 < ogv_core::limits::LABELS {
            about.to_mut().labels.insert(TREATS_LABEL.into(), list_treated(&self.deciding.treated));
        }
        about
    }

    /// Signs what an undo opens again, where that cannot go in the undo's own operation. It is saved first.
    fn reopen(&mut self, signer: &Signer, about: &About, is_claimed: bool) -> Result<Vec<Vec<Outgoing>>> {
        let (mut stages, mut waiting, mut copies) = (Vec::new(), Vec::new(), Copies::new());
        for (change, mut edits) in std::mem::take(&mut self.reopened) {
            for edit in edits.iter_mut().filter(|_| about.level >= Level::FORMAT_2) {
                if let Edit::Content { keeps, .. } | Edit::Name { keeps, .. } = edit {
                    keeps.clear();
                }
            }
            // A name is claimed even alone, so that its conflict shows who has the path, or has edited the file.
            if change.is_none() || matches!(edits[..], [Edit::Content { .. } | Edit::Create { .. }]) {
                waiting.extend(edits);
                continue;
            }
            let originals = edits.iter().map(original).collect();
            let mut held = self.reopening(edits);
            held.claiming.is_held = true;
            let sealed = held.seal(signer, about)?;
            copies.extend(copies_in(&sealed, originals));
            let void = signer.sign(Body::Step { claim: sealed.op, step: Step::Void }, about)?;
            stages.extend(sealed.stages.into_iter().chain([vec![void]]));
        }
        waiting.iter_mut().for_each(|edit| edit.terms_mut().manner = Manner::Waits);
        let waiting = self.sign_in_turn(waiting, copies, signer, about, &mut stages)?;
        if is_claimed && !waiting.is_empty() {
            stages.extend(self.reopening(waiting).seal_unstaged(signer, about)?.stages);
        } else {
            self.created.extend(waiting);
        }
        Ok(stages)
    }

    /// Its edits, packed, and the receipts of what they name. Chunks go to `stages`.
    fn parts(
        mut self,
        signer: &Signer,
        level: Level,
        is_claimed: bool,
        stages: &mut Vec<Vec<Outgoing>>,
    ) -> Result<(Vec<Part>, BTreeMap<OpId, Receipt>)> {
        let copied = self.all_copied();
        let scale = &|lines: &ogv_core::Span| copied.weight(lines, level);
        if !is_claimed {
            self.make_blobs(scale)?;
        }
        let chunks = self.cut_chunks(signer)?;
        stages.extend((!chunks.is_empty()).then_some(chunks));
        let mut files = Vec::new();
        let is_kept = |file: &FileDraft| is_claimed && file.is_occupant && file.keeps_name.is_some();
        if self.edits().next().is_some() {
            let idle = self.changed.values_mut().filter(|file| file.edits.is_empty());
            idle.for_each(|file| file.edits.extend(file.place.take()));
        }
        for mut file in self.changed.into_values().filter(|file| !file.edits.is_empty() || is_kept(file)) {
            if is_claimed {
                file.fit_for_claim();
            }
            files.push((file.edits, file.receipts.len()));
            self.receipts
                .extend(file.receipts.into_iter().filter(|(_, receipt)| *receipt != Receipt::default()));
        }
        let created = self.created.into_iter().map(|edit| (edit.referenced().len(), edit));
        let mut parts: Vec<Part> = Vec::new();
        for (edits, parents) in files.into_iter().chain(created.map(|(parents, edit)| (vec![edit], parents)))
        {
            let mut pieces: Vec<Part> = Vec::new();
            for Link { edit, continues } in edits.into_iter().flat_map(|edit| split(edit, parents, scale)) {
                let next = Part::of(edit, continues, scale);
                // One file's edits share an operation for as long as they fit.
                match pieces.last_mut() {
                    Some(last)
                        if !continues
                            && last.size.plus(next.size).fits(parents)
                            && last.can_share_with(&next)
                            && last.edits.len() < PART_EDITS =>
                    {
                        last.add(Part { existing_files: 0, ..next })
                    }
                    _ => pieces.push(Part { parents: parents + next.parents, ..next }),
                }
            }
            for piece in pieces {
                match parts.last_mut() {
                    Some(part) if part.has_room_for(&piece, level) => part.add(piece),
                    _ => parts.push(piece),
                }
            }
        }
        Ok((parts, self.receipts))
    }

    /// Only the parts of a claim can build on each other. Elsewhere, text that would need that goes as a blob.
    fn make_blobs(&mut self, scale: Scale) -> Result<()> {
        let is_chain = |edit: &Edit, parents| {
            !Size::of(edit, scale).fits(parents)
                && split(edit.clone(), parents, scale).iter().any(|link| link.continues)
        };
        let mut blob = |bytes| crate::drafting::draft::blob_of(&mut self.unchunked, bytes);
        for edit in self.created.iter_mut().filter(|edit| is_chain(edit, 0)) {
            if let Edit::Create { content: Some(piece), terms, .. } = edit
                && let Piece::Text(text) = piece
            {
                (*piece, terms.credits) = (blob(text.clone())?, Vec::new());
            }
        }
        for FileDraft { edits, receipts, whole, .. } in self.changed.values_mut().map(Box::as_mut) {
            let Some(edit) = edits.iter_mut().find(|edit| is_chain(edit, receipts.len())) else { continue };
            let (Edit::Content { hunks, terms, .. }, Some((bytes, spends))) = (edit, whole.take()) else {
                fail!(TooLarge, "an edit is too large to land without a claim"; "make it in several steps, or have an admin raise the repository's level");
            };
            (*hunks, terms.credits) = (vec![Hunk { spends, lines: vec![blob(bytes)?] }], Vec::new());
        }
        Ok(())
    }

    /// Makes its edits of one file take the place of those of an earlier attempt at the same change.
    pub fn supersede(&mut self, file: FileId, track: TrackKind, stale: Vec<EditId>) {
        let edits = &mut self.changed.entry(file).or_default().edits;
        let own = edits.iter_mut().find(|edit| edit.is_on(track));
        let (keeps, terms) = Default::default();
        match (own, track) {
            (Some(Edit::Content { settles, .. } | Edit::Name { settles, .. }), _) => {
                *settles = Vec::from_iter(BTreeSet::from_iter(settles.iter().copied().chain(stale)));
            }
            _ if stale.is_empty() => {}
            (_, TrackKind::Content) => {
                edits.push(Edit::Content { file: file.0, hunks: Vec::new(), settles: stale, keeps, terms })
            }
            (_, TrackKind::Name) => {
                edits.push(Edit::Name { file: file.0, change: None, settles: stale, keeps, terms })
            }
        }
    }

    /// Signs the chunks of the blobs that were given as bytes, and names them in their edits.
    pub(crate) fn cut_chunks(&mut self, signer: &Signer) -> Result<Vec<Outgoing>> {
        let (mut signed, mut blobs) = (BTreeMap::new(), BTreeMap::new());
        for (hash, bytes) in std::mem::take(&mut self.unchunked) {
            let mut chunks = signer.chunks(&bytes[..]);
            for chunk in &mut chunks {
                let mut chunk = chunk?;
                // Share the encoding's copy of the data, rather than keep a second.
                if let Body::Chunk(data) = &mut chunk.signed.op.body {
                    let end = chunk.signed.bytes.len() - chunk.signed.signature.as_bytes().len();
                    *data = chunk.signed.bytes.slice(end - data.len()..end);
                }
                signed.insert(chunk.signed.id, chunk);
            }
            blobs.insert(hash, chunks.finish()?);
        }
        let edits = self.changed.values_mut().flat_map(|file| &mut file.edits).chain(&mut self.created);
        for edit in edits.filter(|_| !blobs.is_empty()) {
            let piece = match edit {
                Edit::Create { content, .. } => content.as_mut(),
                Edit::Content { hunks, .. } => hunks.first_mut().and_then(|hunk| hunk.lines.first_mut()),
                Edit::Name { .. } => None,
            };
            if let Some(Piece::Blob(blob)) = piece
                && let Some(cut) = blobs.get(&blob.hash)
            {
                blob.clone_from(cut);
            }
        }
        Ok(signed.into_values().collect())
    }
}

impl FileDraft {
    fn deletes_in_two_steps(&self, level: Level) -> bool {
        self.entry() == Some(&None) && self.edits.iter().any(|edit| !edit.hunks().is_empty())
            || self.deletes_twice(level)
    }

    /// In format 1 two racing deletes count once, whatever each has seen, and the one that opens a conflict might be
    /// passed over. With a second built on it, it wins, and the other is held.
    fn deletes_twice(&self, level: Level) -> bool {
        self.reopens_delete && level < Level::FORMAT_2
    }

    fn fit_for_claim(&mut self) {
        let others = self.edits.iter_mut().filter(|edit| !(edit.is_entry() && edit.can_be_entry()));
        let others = others.filter(|edit| edit.terms().manner != Manner::Defers);
        others.for_each(|edit| edit.terms_mut().manner = Manner::Plain);
        if self.entry().is_none() {
            self.edits.extend(self.keeps_name.take());
        }
    }
}

/// Adds each part to the first stage after what it builds on. Those of a claim also stay in order, in which the gate
/// compares a merge with its branch. New files share shards in runs, however many parts a run takes. Gives all their edits.
fn sign_parts(
    signer: &Signer,
    about: &About,
    parts: Vec<Part>,
    kind: Kind,
    receipts: &BTreeMap<OpId, Receipt>,
    stages: &mut Vec<Vec<Outgoing>>,
) -> Result<Vec<EditId>> {
    let (first, mut depth, mut signed) = (stages.len(), 0, Vec::<EditId>::new());
    // The shard of the last new files, and how many more it may take.
    let mut run = None::<(Shard, u32)>;
    for Part { mut edits, continues, .. } in parts {
        let new = edits.iter().filter(|it| matches!(it, Edit::Create { .. })).count() as u32;
        let joined = run.filter(|&(_, room)| new > 0 && edits.len() as u32 <= room);
        if let (true, Some(&id)) = (continues, signed.last()) {
            let previous = &stages[first + depth].last().expect("it has been signed").signed;
            crate::drafting::split::attach(&mut edits[0], id, &previous.op.edits()[id.index as usize]);
        }
        depth = if continues || kind == Kind::Claimed { depth + usize::from(continues) } else { 0 };
        let (count, after) = (edits.len() as u32, if kind == Kind::Alone { &about.after[..] } else { &[] });
        let body = match kind {
            Kind::Alone => Body::Edits(edits),
            Kind::Staged => Body::Staged(edits),
            Kind::Claimed => Body::Part(edits),
        };
        let part = signer.sign_into(joined.map(|it| it.0), body, about, after, receipts)?;
        if new > 0 {
            let first = Shard::of_file(FileId(EditId { op: part.signed.id, index: 0 }));
            run = Some((first, joined.map_or(Shard::RUN, |it| it.1).saturating_sub(new)));
        }
        signed.extend((0..count).map(|index| EditId { op: part.signed.id, index }));
        stages.resize_with(stages.len().max(first + depth + 1), Vec::new);
        stages[first + depth].push(part);
    }
    Ok(signed)
}
