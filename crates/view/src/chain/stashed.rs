//! A file as the stash has it: its name track and its image, each with how far along its chain it is.

use std::sync::Arc;

use bytes::Bytes;
use ogv_core::codec;
use ogv_reduce::{FirstName, Image, Track};
use serde::{Deserialize, Serialize};

use super::checkpoint::Stashed;
use super::{Chain, Chains, Imaged, Naming, Progress, Reduced, TrackId};
use crate::storage::{FileIx, decode};

#[derive(Serialize, Deserialize)]
enum StashedNames {
    First(Box<FirstName>, u64),
    Track(Stashed, Bytes),
}

impl Chains {
    /// Makes the next load of this file one read, and one for each link that it gets from now on.
    pub fn stash(&self, names: &Naming, Imaged { image, progress }: &Imaged) {
        let names = match names {
            Naming::First(name, through) => StashedNames::First(Box::new(name.clone()), *through),
            // Since it keeps every edit that it has in memory, nothing is spilled.
            Naming::Track(names) => StashedNames::Track(
                names.progress.stashed(),
                names.track.clone().checkpoint_keeping(u32::MAX).head.into(),
            ),
        };
        self.storage.stash.put(progress.id.ix, codec::encode(&(names, progress.stashed(), image)));
    }

    /// Not if a checkpoint has been saved since, or the view has lost the file's shard meanwhile.
    pub fn unstash(&self, names: (TrackId, &Chain), content: (TrackId, &Chain)) -> Option<(Naming, Imaged)> {
        let value = self.storage.stash.get(content.0.ix)?;
        let (of_names, of_content, image): (StashedNames, Stashed, Image) = decode(&value).ok()?;
        let usable = |(id, chain): (TrackId, &Chain), stashed| {
            let progress = Progress::unstashed(id, stashed);
            let is_lost = self.storage.logs.is_discarded(id.space(), progress.through);
            (progress.head == chain.head && progress.through <= chain.tail && !is_lost).then_some(progress)
        };
        let names = match of_names {
            StashedNames::First(name, through) => {
                (through <= names.1.tail).then_some(Naming::First(*name, through))?
            }
            StashedNames::Track(stashed, track) => {
                let (progress, track) = (usable(names, stashed)?, Track::restore(&track).ok()?);
                Naming::Track(Arc::new(Reduced { progress, track }))
            }
        };
        Some((names, Imaged { image, progress: usable(content, of_content)? }))
    }

    pub fn drop_stashed(&self, ix: FileIx) {
        self.storage.stash.remove(ix);
    }
}
