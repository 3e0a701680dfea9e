//! Moving the view to a larger cut. Every patch takes the same way: it is compressed, logged at the end of its
//! track's chain, and shown to readers when the table of files moves on. Nothing is reduced here.

use std::collections::BTreeMap;

use ogv_core::{Edit, EditId, OpId, Patch, Result, Step, TrackKind};
use rustc_hash::FxHashMap;

use crate::View;
use crate::auth::Event;
use crate::chain::{Incoming, with_edits};
use crate::conflicts::Stir;
use crate::files::{File, Place};
use crate::sets::{Effect, Member};
use crate::slice::{ClaimOutline, Item, Piece, Slice, TrackPatch};
use crate::storage::FileIx;
use crate::timeline::{Advance, Applied};

/// A file that a batch changes, as it will be.
struct Touched {
    file: File,
    /// Whether it may have come to have a conflict, and whether by more than its name.
    may_conflict: bool,
    has_content: bool,
}

/// Slices that are being applied. The logs and the table have their records, and readers do not see those yet.
struct Batch<'a> {
    view: &'a View,
    advance: Advance,
    pack: Applied,
    touched: BTreeMap<FileIx, Touched>,
    /// The members of the sets whose patches have just come.
    gathered: FxHashMap<OpId, Vec<Member>>,
    events: Vec<Event>,
}

impl View {
    /// Makes [`View::apply`] quicker for these slices. Any number of calls may run at once, and beside it.
    pub fn work_ahead(&self, slices: &mut [Slice]) -> Result<()> {
        for Piece(item) in slices.iter_mut().flat_map(|slice| &mut slice.pieces) {
            if let Item::Patch(patch) = item {
                patch.compressed = Some(self.storage.compressor.compress_sent(&patch.edits));
            }
        }
        Ok(())
    }

    /// Applies slices, each after those that it depends on. Readers see all of them or none. After an error the
    /// view stays as it was, and must be opened again before it can move on.
    pub fn apply(&self, slices: Vec<Slice>) -> Result<()> {
        let _one_at_a_time = self.applying.lock();
        self.storage.check()?;
        let (pack, touched, gathered, events) = Default::default();
        let mut batch = Batch { view: self, advance: self.timeline.begin(), pack, touched, gathered, events };
        slices
            .into_iter()
            .try_for_each(|slice| batch.add(slice))
            .inspect_err(|_| self.storage.break_off())?;
        batch.publish();
        self.storage.make_room()
    }

    /// Whether applying `slice` may take long, however small it is.
    pub fn is_long(&self, slice: &Slice) -> bool {
        slice.pieces.iter().any(|Piece(item)| match item {
            Item::Publish(..) => true,
            Item::Claim(claim) => !claim.lists.is_empty(),
            Item::Step { claim, .. } => self.sets.is_wide(*claim),
            _ => false,
        })
    }
}

impl Batch<'_> {
    fn add(&mut self, Slice { position, rests_on, pieces }: Slice) -> Result<()> {
        self.pack = self.view.timeline.add(&mut self.advance, position, &rests_on)?;
        pieces.into_iter().try_for_each(|Piece(item)| self.add_item(item))
    }

    fn add_item(&mut self, item: Item) -> Result<()> {
        let (View { operations, history, sets, .. }, pack) = (self.view, self.pack);
        match item {
            Item::Operation(sighting) => {
                if operations.add(sighting.id, sighting.is_staged, pack)? {
                    history.add_operation(&sighting, pack);
                }
            }
            Item::Patch(patch) => self.add_patch(*patch)?,
            Item::Part(op, claimant) => {
                sets.add_part(op, claimant, self.gathered.remove(&op).unwrap_or_default())?
            }
            Item::Claim(claim) => self.add_claim(*claim)?,
            Item::Publish(op, parts) => {
                for part in parts {
                    for Member { ix, track, at, effect, .. } in
                        sets.add_step(part, Step::Publish, op, pack)?
                    {
                        let (chains, file) = (&self.view.chains, self.touch(ix, track, effect));
                        chains.link_parked(file.track(ix, track), file.chain_mut(track), pack, at);
                    }
                }
            }
            Item::Step { op, claim, step } => {
                let mut members = sets.add_step(claim, step, op, pack)?;
                members.sort_by_key(|member| (member.ix, member.track));
                for same in members.chunk_by(|a, b| (a.ix, a.track) == (b.ix, b.track)) {
                    let Member { ix, track, effect, .. } = same[0];
                    let effect =
                        if same.iter().all(|it| it.effect == effect) { effect } else { Effect::Unknown };
                    let edits = same.iter().flat_map(|member| &member.edits);
                    let edits = edits.map(|&(op, index)| (track, EditId { op: op.unwrap_or(claim), index }));
                    self.link(ix, track, effect, Incoming::of(Patch::step(claim, step, edits.collect())));
                }
            }
            Item::Event(event) => self.events.push(*event),
        }
        Ok(())
    }

    fn add_patch(&mut self, patch: TrackPatch) -> Result<()> {
        let TrackPatch { file, track, place, is_staged, is_plain_create, claimed, head, edits, compressed } =
            patch;
        let View { storage, files, namespace, history, chains, .. } = self.view;
        let (ix, op) = (files.find_or_add(file), head.op);
        if files.serves(file) {
            history.add_patch(ix, head.stamp, place, self.pack);
        }
        let mut effect = if is_plain_create { Effect::Creates(Place::Unknown) } else { Effect::Unknown };
        if track == TrackKind::Name {
            let patch = with_edits(head.clone(), &storage.compressor.expand(&edits)?)?;
            let edits = || patch.edits.iter().map(|(_, edit)| edit);
            for entry in edits().filter_map(Edit::entry) {
                let serial = namespace.paths.claim(ix, &entry.path)?;
                effect =
                    if is_plain_create { Effect::Creates(Place::At(serial, entry.mode)) } else { effect };
            }
            let keeps =
                |edit: &Edit| matches!(edit, Edit::Name { change: None, settles, .. } if settles.is_empty());
            effect = if edits().next().is_some() && edits().all(keeps) { Effect::Keeps } else { effect };
            if edits().any(|edit| matches!(edit, Edit::Name { .. }) && !keeps(edit)) {
                self.touched(ix).file.has_renames = true;
            }
        }
        let compressed = compressed.unwrap_or_else(|| storage.compressor.compress_sent(&edits));
        let patch = Incoming { head, sent: edits, compressed };
        let Touched { file, .. } = self.touched(ix);
        let at = if is_staged {
            chains.park(file.track(ix, track), &patch)
        } else {
            self.link(ix, track, effect, patch)
        };
        if is_staged || !claimed.is_empty() {
            self.gathered.entry(op).or_default().push(Member {
                ix,
                track,
                at,
                edits: claimed.into_iter().map(|index| (None, index)).collect(),
                effect,
            });
        }
        Ok(())
    }

    /// Tells the tracks of the edits that a claim lists of other operations, and notes its set.
    fn add_claim(&mut self, claim: ClaimOutline) -> Result<()> {
        let mut listed: BTreeMap<(FileIx, TrackKind), (Vec<_>, Effect)> = BTreeMap::new();
        for listings in claim.lists.chunk_by(|a, b| a.op == b.op) {
            let op = listings[0].op;
            let is_listed = |index: &u32| {
                let before = &listings[..listings.partition_point(|it| it.start <= *index)];
                before.last().is_some_and(|it| index - it.start < it.count)
            };
            for Member { ix, track, edits, effect, .. } in self.view.sets.get(op)?.unwrap_or_default().members
            {
                for index in edits
                    .into_iter()
                    .filter(|(other, _)| other.is_none())
                    .map(|(_, index)| index)
                    .filter(is_listed)
                {
                    let (edits, of_all) = listed.entry((ix, track)).or_insert((Vec::new(), effect));
                    edits.push((track, EditId { op, index }));
                    *of_all = if *of_all == effect { effect } else { Effect::Unknown };
                }
            }
        }
        let mut members = self.gathered.remove(&claim.id).unwrap_or_default();
        for ((ix, track), (edits, effect)) in listed {
            let listing = Patch::listing(claim.id, claim.age(), edits.clone());
            let patch = Incoming::of(Patch { author: claim.author, stamp: claim.stamp, ..listing });
            let edits = edits.into_iter().map(|(_, edit)| (Some(edit.op), edit.index)).collect();
            let at = self.link(ix, track, effect, patch);
            members.push(Member { ix, track, at, edits, effect });
        }
        self.view.sets.add_claim(claim, members, self.pack)
    }

    fn touched(&mut self, ix: FileIx) -> &mut Touched {
        let untouched = || Touched { file: self.view.files.get(ix), may_conflict: false, has_content: false };
        self.touched.entry(ix).or_insert_with(untouched)
    }

    /// The file, for a new link on one of its tracks.
    fn touch(&mut self, ix: FileIx, track: TrackKind, effect: Effect) -> &mut File {
        let tick = self.pack.tick;
        let Touched { file, may_conflict, has_content } = self.touched(ix);
        if let (Effect::Creates(place), 0) = (effect, file.chain(track).tail) {
            if track == TrackKind::Name {
                (file.renamed, file.place) = (tick, place);
            }
            return file;
        }
        *may_conflict = true;
        *has_content |= track == TrackKind::Content;
        // Keeping an edit can change the name only by helping one rename against another.
        if track == TrackKind::Name && (file.has_renames || effect != Effect::Keeps) {
            (file.renamed, file.place) = (tick, Place::Unknown);
        }
        file
    }

    /// Logs a patch at the end of its chain, and gives its offset.
    fn link(&mut self, ix: FileIx, track: TrackKind, effect: Effect, patch: Incoming) -> u64 {
        let (View { chains, files, .. }, pack) = (self.view, self.pack);
        let file = self.touch(ix, track, effect);
        let (id, chain) = (file.track(ix, track), file.chain_mut(track));
        chains.link(id, chain, pack, &patch);
        if files.serves(id.file) && !matches!(effect, Effect::Creates(_)) {
            chains.keep_fresh(id, chain.tail, patch);
        }
        chain.tail
    }

    fn publish(self) {
        let Batch { view, advance, pack, touched, events, .. } = self;
        let (before, tick) = (view.timeline.tick(), pack.tick);
        let was_named = |(&ix, it): (&FileIx, &Touched)| (it.file.names.tick > before).then_some(ix);
        let stirred = view.namespace.paths.stir(Vec::from_iter(touched.iter().filter_map(was_named)), tick);
        let mut catalog = (!events.is_empty()).then(|| view.catalog.write());
        if let Some(catalog) = &mut catalog {
            events.into_iter().for_each(|event| catalog.record(event, &view.storage.rows));
        }
        let (mut table, mut index) = (view.files.write(), view.conflicts.index.lock());
        for (ix, Touched { file: new, may_conflict, has_content }) in touched {
            table.change(ix).move_on(&new);
            if view.serves(new.id) {
                table.note_change(ix, tick);
                if may_conflict {
                    index.queue.push(ix, Stir { has_content, is_renamed: new.renamed > before }, before);
                }
            }
        }
        stirred
            .into_iter()
            .filter(|&ix| view.serves(table.get(ix).id))
            .for_each(|ix| index.queue.push(ix, Stir { has_content: false, is_renamed: true }, before));
        view.timeline.publish(advance);
    }
}
