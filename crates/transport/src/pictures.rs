//! The files that one client has read lately, so that it need be sent only what is new in them.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::FileId;
use ogv_core::api::Target;
use ogv_reduce::Picture;

const MOST_FILES: usize = 16;
/// The newest is kept whatever its size.
const MOST_BYTES: usize = 16 << 20;

/// Newest first, each with how it was asked for. A wrong match does no harm, as a node does not know its version.
#[derive(Default)]
pub(crate) struct Pictures(VecDeque<(Target, FileId, Arc<Picture>)>);

impl Pictures {
    pub(crate) fn get(&self, target: &Target) -> Option<Arc<Picture>> {
        let found = self.0.iter().find(|(asked, file, _)| asked == target || *target == Target::File(*file));
        found.map(|(.., picture)| picture.clone())
    }

    pub(crate) fn all(&self) -> Vec<(FileId, Arc<Picture>)> {
        self.0.iter().map(|(_, file, picture)| (*file, picture.clone())).collect()
    }

    pub(crate) fn keep(&mut self, target: &Target, file: FileId, picture: Arc<Picture>) {
        let old = self.0.iter().position(|it| it.1 == file).and_then(|at| self.0.remove(at));
        let asked =
            old.filter(|_| matches!(target, Target::File(_))).map_or_else(|| target.clone(), |it| it.0);
        self.0.push_front((asked, file, picture));
        let weights = self.0.iter().scan(0, |sum, (.., picture)| {
            *sum += picture.weight();
            Some(*sum)
        });
        let fitting = weights.take_while(|&sum| sum <= MOST_BYTES).count();
        self.0.truncate(fitting.clamp(1, MOST_FILES));
    }
}
