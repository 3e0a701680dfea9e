//! A file as the stash has it: its name track and its image, each with how far along its chain it is.

use ogv_core::codec;
use ogv_reduce::{Image, Track};

use super::checkpoint::Stashed;
use super::{Chain, Chains, Imaged, Progress, Reduced, TrackId};
use crate::storage::{FileIx, decode};

impl Chains {
    /// Makes the next load of this file one read, and one for each link that it gets from now on.
    pub fn stash(&self, names: &Reduced, Imaged { image, progress }: &Imaged) {
        // Since it keeps every edit that it has in memory, nothing is spilled.
        let track = names.track.clone().checkpoint_keeping(u32::MAX).head;
        let value = (names.progress.stashed(), bytes::Bytes::from(track), progress.stashed(), image);
        self.storage.stash.put(progress.id.ix, codec::encode(&value));
    }

    /// Not if a checkpoint has been saved since, or the view has lost the file's shard meanwhile.
    pub fn unstash(&self, names: (TrackId, &Chain), content: (TrackId, &Chain)) -> Option<(Reduced, Imaged)> {
        let value = self.storage.stash.get(content.0.ix)?;
        let (of_names, track, of_content, image): (Stashed, &[u8], Stashed, Image) = decode(&value).ok()?;
        let usable = |(id, chain): (TrackId, &Chain), stashed| {
            let progress = Progress::unstashed(id, stashed);
            let is_lost = self.storage.logs.is_discarded(id.space(), progress.through);
            (progress.head == chain.head && progress.through <= chain.tail && !is_lost).then_some(progress)
        };
        let names = Reduced { progress: usable(names, of_names)?, track: Track::restore(track).ok()? };
        Some((names, Imaged { image, progress: usable(content, of_content)? }))
    }

    pub fn drop_stashed(&self, ix: FileIx) {
        self.storage.stash.remove(ix);
    }
}
