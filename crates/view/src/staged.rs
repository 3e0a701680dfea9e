//! The parts of a large change. Their patches are logged as they come, and one `Publish` links them all under one
//! lock. So all that can be done before then is.

use ogv_core::{FileId, OpId, Position, Result, StreamId, TrackKind};
use serde::{Deserialize, Serialize};

use crate::View;
use crate::chain::{Incoming, Stored};
use crate::feed::TrackPatch;
use crate::files::Files;
use crate::naming::Foreseen;
use crate::rows::Key;
use crate::timeline::Placed;

/// A staged patch: its file, its track, the offset and size of its bytes in the log, and what it will do.
type Parked = (FileId, TrackKind, u64, usize, Option<Box<Foreseen>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    pub parts: Vec<OpId>,
    /// The patches of the first few parts, or of all. Any copy of a part is as good as another.
    #[serde(skip)]
    parked: Vec<Vec<Parked>>,
    /// After so many commits, the view's table had none of the parts as published.
    #[serde(skip)]
    absent_after: Option<u64>,
}

impl Publish {
    pub fn new(parts: Vec<OpId>) -> Self {
        Self { parts, parked: Vec::new(), absent_after: None }
    }
}

impl View {
    pub(crate) fn park(&self, files: &mut Files, part: OpId, patches: Vec<TrackPatch>) {
        for TrackPatch { file, foreseen, .. } in &patches {
            for path in foreseen.iter().flat_map(|it| &it.naming.claimed) {
                let ix = files.find_or_add(*file);
                files.claim_early(ix, path);
            }
        }
        let park =
            |it: TrackPatch| (it.file, it.track, self.log.append(&it.body), it.body.0.len(), it.foreseen);
        self.rows.put(Key::Parked(part), &patches.into_iter().map(park).collect::<Vec<Parked>>());
    }

    /// Reads what [`View::publish`] needs of the table, as far as the parts have come. It needs no lock.
    pub(crate) fn look_up_parts(&self, publish: &mut Publish, stream: StreamId) -> Result<()> {
        if publish.absent_after.is_none() {
            let keys =
                publish.parts.iter().flat_map(|&part| [Key::PublishedIn(part, stream), Key::Published(part)]);
            publish.absent_after = self.rows.absent_after(keys)?;
        }
        while let Some(&part) = publish.parts.get(publish.parked.len())
            && let Some(parked) = self.rows.get(Key::Parked(part))?
        {
            publish.parked.push(parked);
        }
        Ok(())
    }

    pub(crate) fn publish(&self, files: &mut Files, pack: Placed, publish: Publish) -> Result<()> {
        let (Publish { parts, parked, absent_after }, stream) = (publish, pack.position.stream);
        let mut looked_up = parked.into_iter();
        for part in parts {
            let parked = looked_up.next();
            // A later `Publish` in the same stream is in no cut that the earlier one is not in.
            if self.rows.get_unless::<()>(Key::PublishedIn(part, stream), absent_after)?.is_some() {
                continue;
            }
            self.rows.put(Key::PublishedIn(part, stream), &());
            let parked = parked.map_or_else(|| self.rows.get(Key::Parked(part)), |it| Ok(Some(it)))?;
            let Some(parked) = parked else { continue };
            if self.rows.get_unless::<Position>(Key::Published(part), absent_after)?.is_none() {
                self.rows.put(Key::Published(part), &pack.position);
            }
            files.warm(parked.iter().map(|(file, ..)| *file));
            for (file, track, offset, bytes, foreseen) in parked {
                let incoming = Incoming { body: Stored::Parked(offset), bytes, plain: None };
                self.add_patch(files, pack, (file, track), incoming, foreseen)?;
            }
        }
        Ok(())
    }
}
