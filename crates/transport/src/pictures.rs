//! The files that one client has read lately, so that it need be sent only what is new in them.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use ogv_core::FileId;
use ogv_core::api::Target;
use ogv_reduce::Picture;
use rustc_hash::FxBuildHasher;

const MOST_FILES: usize = 16;
/// The newest is kept whatever its size.
const MOST_BYTES: usize = 16 << 20;

/// Newest first. A wrong match does no harm, as a node does not know its version.
#[derive(Default)]
pub(crate) struct Pictures(VecDeque<Kept>);

/// A search follows no pointer, as all that those lead to has long left the processor's caches.
struct Kept {
    file: FileId,
    /// The hash of the path by which it was last asked for.
    path: Option<u64>,
    weight: usize,
    picture: Arc<Picture>,
}

fn path_of(target: &Target) -> Option<u64> {
    if let Target::Path(path) = target { Some(FxBuildHasher.hash_one(path)) } else { None }
}

impl Pictures {
    pub(crate) fn get(&self, target: &Target) -> Option<Arc<Picture>> {
        let path = path_of(target);
        let is_it =
            |it: &&Kept| if let Target::File(file) = target { it.file == *file } else { it.path == path };
        self.0.iter().find(is_it).map(|it| it.picture.clone())
    }

    pub(crate) fn all(&self) -> Vec<(FileId, Arc<Picture>)> {
        self.0.iter().map(|it| (it.file, it.picture.clone())).collect()
    }

    pub(crate) fn keep(&mut self, target: &Target, file: FileId, picture: Arc<Picture>) {
        let old = self.0.iter().position(|it| it.file == file).and_then(|at| self.0.remove(at));
        let path = path_of(target).or(old.and_then(|it| it.path));
        self.0.truncate(MOST_FILES - 1);
        self.0.push_front(Kept { file, path, weight: picture.weight(), picture });
        let weights = self.0.iter().scan(0, |sum, it| {
            *sum += it.weight;
            Some(*sum)
        });
        let fitting = weights.take_while(|&sum| sum <= MOST_BYTES).count();
        self.0.truncate(fitting.max(1));
    }
}
