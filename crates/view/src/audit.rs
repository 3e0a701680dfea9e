//! Checks of single files against a full replay.

use ogv_core::{Edit, Patch, Result, TrackKind, codec, fail};
use ogv_reduce::plain::Replay;

use crate::View;
use crate::storage::FileIx;

/// What the replay of one sampled file may take.
const REPLAY_BYTES: usize = 128 << 20;
const REPLAY_BYTES_PER_LINE: usize = 128;

impl View {
    /// Replays one file, picked by `random`, by the plain definition, and fails with `Corrupt` if it
    /// differs from what readers get. It says whether it did: a file is passed over if it has more than
    /// `most_patches`, or would take too much memory.
    pub fn check_sample(&self, random: u64, most_patches: usize) -> Result<bool> {
        let count = self.files.len();
        let start = (random % u64::from(count.max(1))) as FileIx;
        let Some(ix) = (start..count).find(|&ix| self.serves(self.files.get(ix).id)) else {
            return Ok(false);
        };
        let ((file, now), mut patches, mut bytes) = (self.contents.now(ix), Vec::new(), 0);
        // A content patch holds the operation's name edits on this file too, so it comes first and replaces the other.
        let mut with_edits = std::collections::BTreeSet::new();
        for kind in [TrackKind::Content, TrackKind::Name] {
            let id = file.track(ix, kind);
            let mut decoder = self.chains.decoder(id);
            for link in self.chains.links(id, file.chain(kind).tail, 0) {
                let patch = decoder.patch(&link?)?;
                bytes += replay_bytes(&patch);
                if patch.edits.is_empty() || with_edits.insert(patch.op) {
                    patches.push(patch);
                } else {
                    // Each copy of a change may have another attempt.
                    patches.extend(patch.own_listing());
                }
                if patches.len() > most_patches || bytes > REPLAY_BYTES {
                    return Ok(false);
                }
            }
        }
        let replayed = Replay::new(file.id, &patches).leaves(self.namespace.rival(ix, &now)?.as_ref());
        if replayed != self.digests.leaves(ix, &now)? {
            fail!(Corrupt, "file {} differs from a full replay of its patches", file.id);
        }
        Ok(true)
    }
}

/// Roughly the memory that the plain replay takes for a patch. It spells out every line and gap, copied or not.
fn replay_bytes(patch: &Patch) -> usize {
    let edits = || patch.edits.iter().map(|(_, edit)| edit);
    let spent = edits().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends).map(|span| span.count as usize);
    let made = edits().flat_map(Edit::pieces).map(|piece| piece.line_count() as usize);
    codec::size(patch) + REPLAY_BYTES_PER_LINE * (patch.edits.len() + spent.chain(made).sum::<usize>())
}
