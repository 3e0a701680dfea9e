//! Moving the view to a larger cut.

use std::sync::Arc;

use ogv_core::{Edit, FileId, Patch, Position, Result, TrackKind};

use crate::chain::Stored;
use crate::feed::{Item, TrackPatch};
use crate::files::{FileIx, Files};
use crate::prepare::{Foreseen, claimed};
use crate::rows::Key;
use crate::timeline::Placed;
use crate::{Slice, State, View};

/// A staged patch: its file, its track, the offset and size of its bytes in the log, and what it will do.
type Parked = (FileId, TrackKind, u64, usize, Option<Box<Foreseen>>);

impl View {
    /// Applies slices, each after those that it rests on. Readers see all of them or none.
    /// One call at a time. After an error the view answers nothing, and must be opened again.
    pub fn apply(&self, mut slices: Vec<Slice>) -> Result<()> {
        self.prepare(&mut slices)?;
        let additions = self.index_additions(&slices)?;
        let mut state = self.state.write();
        state.check()?;
        state.torn = true;
        self.add_to_index(&mut state.index, additions);
        for slice in slices {
            let position = slice.position;
            state.timeline.add(position, &slice.rests_on);
            let pack = Placed { height: self.bases.add(position, &slice.rests_on, &self.rows)?, position };
            for item in slice.items {
                self.apply_item(&mut state, pack, item)?;
            }
        }
        state.timeline.renew_token();
        state.torn = false;
        drop(state);
        self.log.flush_if_full()
    }

    fn apply_item(&self, state: &mut State, pack: Placed, item: Item) -> Result<()> {
        match item {
            Item::Patch(TrackPatch { file, track, body, .. }) => {
                let bytes = body.0.len();
                self.add_patch(&mut state.files, pack, (file, track), Stored::Here(body), bytes, None)?;
            }
            Item::Staged(op, patches) => {
                for TrackPatch { file, foreseen, .. } in &patches {
                    for path in foreseen.iter().flat_map(|it| &it.claimed) {
                        let ix = state.files.find_or_add(*file);
                        state.files.claim_early(ix, path);
                    }
                }
                let park = |it: TrackPatch| {
                    (it.file, it.track, self.log.append(&it.body), it.body.0.len(), it.foreseen)
                };
                self.rows.put(Key::Parked(op), &patches.into_iter().map(park).collect::<Vec<Parked>>());
            }
            Item::Publish(parts) => {
                for part in parts {
                    // A later `Publish` in the same stream is in no cut that the earlier one is not in.
                    if self.rows.get::<()>(Key::PublishedIn(part, pack.position.stream))?.is_some() {
                        continue;
                    }
                    self.rows.put(Key::PublishedIn(part, pack.position.stream), &());
                    let Some(parked) = self.rows.get::<Vec<Parked>>(Key::Parked(part))? else { continue };
                    if self.rows.get::<Position>(Key::Published(part))?.is_none() {
                        self.rows.put(Key::Published(part), &pack.position);
                    }
                    for (file, track, offset, bytes, foreseen) in parked {
                        self.add_patch(
                            &mut state.files,
                            pack,
                            (file, track),
                            Stored::Parked(offset),
                            bytes,
                            foreseen,
                        )?;
                    }
                }
            }
            Item::Event(event) => self.catalog.write().record(*event, &self.rows),
        }
        Ok(())
    }

    fn add_patch(
        &self,
        files: &mut Files,
        pack: Placed,
        (file, track): (FileId, TrackKind),
        body: Stored,
        bytes: usize,
        foreseen: Option<Box<Foreseen>>,
    ) -> Result<()> {
        let ix = files.find_or_add(file);
        let before = *files.get(ix).chain(track);
        let is_due = before.checkpoint_is_due(self.config.checkpoint_patches);
        match (track, foreseen.filter(|it| it.tail == before.tail && !is_due)) {
            (TrackKind::Content, _) => self.link(&mut files.change(ix).content, pack, body, bytes),
            (TrackKind::Name, Some(foreseen)) => {
                self.link(&mut files.change(ix).names, pack, body, bytes);
                files.rename(ix, foreseen.entry, foreseen.claimed.into_iter());
            }
            (TrackKind::Name, None) => {
                let patch = self.patch(&body)?;
                self.link(&mut files.change(ix).names, pack, body, bytes);
                self.reduce_name(files, ix, &patch, before.tail == 0)?;
            }
        }
        if self.serves(file) {
            files.note_link(ix);
        }
        Ok(())
    }

    /// Names are reduced at once, because every look-up by path needs them.
    fn reduce_name(&self, files: &mut Files, ix: FileIx, patch: &Patch, is_first: bool) -> Result<()> {
        let entry = match &patch.edits[..] {
            [(_, Edit::Create { entry, .. })] if is_first => Some(entry.clone()),
            _ => {
                let covered = files.get(ix).names;
                let mut reduced = self.take_names(files.track(ix, TrackKind::Name), &covered, None)?;
                if covered.checkpoint_is_due(self.config.checkpoint_patches) {
                    let reduced = Arc::make_mut(&mut reduced);
                    let prepared = self.prepare_checkpoint(reduced);
                    self.install(reduced, prepared, &covered, &mut files.change(ix).names);
                }
                let entry = reduced.track.claim().map(|claim| claim.entry);
                self.keep_names(reduced);
                entry
            }
        };
        files.rename(ix, entry, claimed(patch));
        Ok(())
    }
}
