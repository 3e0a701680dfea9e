//! How much reducing a view has done since it was opened, and why.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub struct Count(AtomicU64);

impl Count {
    pub fn add(&self, more: usize) {
        self.0.fetch_add(more as u64, Relaxed);
    }

    fn get(&self) -> f64 {
        self.0.load(Relaxed) as f64
    }
}

#[derive(Default)]
pub struct Counts {
    /// Of the images and of the tracks that have been saved.
    pub checkpoint_bytes: [Count; 2],
    /// How often a patch has been added to an image or a track, for any reason.
    pub reduced_patches: Count,
    /// The files that were wanted and were not in memory.
    pub missed_files: Count,
    /// The content tracks that were made again from a checkpoint, and the links that this took.
    pub rebuilt_tracks: Count,
    pub rebuilt_links: Count,
    /// The links that were added to an earlier state to read a past cut, and those taken out of a later one.
    pub replayed_links: Count,
    pub rewound_links: Count,
    /// The texts at past cuts that had to be reduced, and those that were at hand.
    pub past_texts: [Count; 2],
    /// The files that lists of conflicts, and searches for one, have looked at.
    pub conflict_looks: Count,
}

impl Counts {
    pub fn metrics(&self) -> impl Iterator<Item = (&'static str, f64)> + use<> {
        let [images, tracks] = self.checkpoint_bytes.each_ref().map(Count::get);
        [
            ("view_checkpoint_bytes_total", images + tracks),
            ("view_image_checkpoint_bytes_total", images),
            ("view_reduced_patches_total", self.reduced_patches.get()),
            ("view_missed_files_total", self.missed_files.get()),
            ("view_rebuilt_tracks_total", self.rebuilt_tracks.get()),
            ("view_rebuilt_links_total", self.rebuilt_links.get()),
            ("view_replayed_links_total", self.replayed_links.get()),
            ("view_rewound_links_total", self.rewound_links.get()),
            ("view_missed_past_texts_total", self.past_texts[0].get()),
            ("view_past_texts_total", self.past_texts[1].get()),
            ("view_conflict_looks_total", self.conflict_looks.get()),
        ]
        .into_iter()
    }
}
