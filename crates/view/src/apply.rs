//! Moving the view to a larger cut.

use ogv_core::{FileId, Result, TrackKind};

use crate::chain::{Incoming, Stored};
use crate::feed::{Item, TrackPatch};
use crate::files::{FileIx, Files};
use crate::naming::{Foreseen, Naming};
use crate::timeline::Placed;
use crate::{Slice, State, View};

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
            Item::Patch(TrackPatch { file, track, body, foreseen, plain, .. }) => {
                let incoming = Incoming { bytes: body.0.len(), body: Stored::Here(body), plain };
                self.add_patch(&mut state.files, pack, (file, track), incoming, foreseen)?;
            }
            Item::Staged(part, patches) => self.park(&mut state.files, part, patches),
            Item::Publish(publish) => self.publish(&mut state.files, pack, publish)?,
            Item::Event(event) => self.catalog.write().record(*event, &self.rows),
        }
        Ok(())
    }

    pub(crate) fn add_patch(
        &self,
        files: &mut Files,
        pack: Placed,
        (file, track): (FileId, TrackKind),
        incoming: Incoming,
        foreseen: Option<Box<Foreseen>>,
    ) -> Result<()> {
        let ix = files.find_or_add(file);
        match track {
            TrackKind::Content => self.link(&mut files.change(ix).content, pack, incoming),
            TrackKind::Name => self.add_name(files, ix, pack, incoming, foreseen)?,
        }
        match track {
            _ if !self.serves(file) => {}
            TrackKind::Content => files.note_link(ix),
            TrackKind::Name => files.note_name_link(ix),
        }
        Ok(())
    }

    fn add_name(
        &self,
        files: &mut Files,
        ix: FileIx,
        pack: Placed,
        incoming: Incoming,
        foreseen: Option<Box<Foreseen>>,
    ) -> Result<()> {
        let before = files.get(ix).names;
        let is_due = before.checkpoint_is_due(self.config.checkpoint_patches);
        let naming = if let Some(foreseen) = foreseen.filter(|it| it.tail == before.tail && !is_due) {
            self.link(&mut files.change(ix).names, pack, incoming);
            foreseen.naming
        } else {
            let patch = self.patch(&incoming.body)?;
            let plainly = Naming::plainly(files.get(ix), &patch);
            self.link(&mut files.change(ix).names, pack, incoming);
            match plainly {
                Some(naming) if !is_due => naming,
                _ => Naming { tip: plainly.and_then(|it| it.tip), ..self.reduce_name(files, ix, &patch)? },
            }
        };
        files.rename(ix, naming);
        Ok(())
    }
}
