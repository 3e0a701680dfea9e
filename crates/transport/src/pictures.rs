//! The files that clients have read lately, so that they need be sent only what is new in them.
//!
//! Each client keeps its own last few. Those of one process also find each other's, which takes no more memory.
//! A wrong match does no harm, as a node does not know its version. Nor does a client get anything but what a node
//! has answered to its own key.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Deref;
use std::sync::{Arc, OnceLock, Weak};

use ogv_core::FileId;
use ogv_core::api::Target;
use ogv_reduce::Picture;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

const MOST_FILES: usize = 16;
/// The newest is kept whatever its size.
const MOST_BYTES: usize = 16 << 20;
const LOCKS: usize = 64;
/// To be sent a lighter picture again costs less than to list it for others.
const WORTH_SHARING: usize = 6 << 10;

/// The hash of a file's id or path, and of a region: its nodes number the versions of a file in their own way.
type Key = u64;

fn file_key(region: usize, file: FileId) -> Key {
    FxBuildHasher.hash_one((region, file.0.short_id()))
}

fn key(region: usize, target: &Target) -> Key {
    match target {
        Target::File(file) => file_key(region, *file),
        Target::Path(path) => FxBuildHasher.hash_one((region, path)),
    }
}

/// A picture, which others can find for as long as anyone has it.
pub(crate) struct Hung {
    picture: Picture,
    /// Those of its file, and of the path by which that was last asked for.
    keys: [Option<Key>; 2],
    gallery: Option<Arc<Gallery>>,
}

impl Deref for Hung {
    type Target = Picture;

    fn deref(&self) -> &Picture {
        &self.picture
    }
}

impl Drop for Hung {
    fn drop(&mut self) {
        let Some(gallery) = &self.gallery else { return };
        for &key in self.keys.iter().flatten() {
            let mut part = gallery.part(key).lock();
            if part.get(&key).is_some_and(|it| std::ptr::eq(it.as_ptr(), self)) {
                part.remove(&key);
            }
        }
    }
}

/// The latest picture of each file that any client of a process has.
pub(crate) struct Gallery([Mutex<FxHashMap<Key, Weak<Hung>>>; LOCKS]);

/// A process has none until its second client.
pub(crate) type SharedGallery = Arc<OnceLock<Arc<Gallery>>>;

impl Default for Gallery {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Gallery {
    fn part(&self, key: Key) -> &Mutex<FxHashMap<Key, Weak<Hung>>> {
        &self.0[(key >> 32) as usize % LOCKS]
    }

    fn get(&self, key: Key) -> Option<Arc<Hung>> {
        self.part(key).lock().get(&key)?.upgrade()
    }
}

/// One client's.
pub(crate) struct Pictures {
    /// Newest first.
    own: Mutex<VecDeque<Kept>>,
    gallery: SharedGallery,
}

/// A search follows no pointer, as all that those lead to has long left the processor's caches.
struct Kept {
    file: FileId,
    keys: [Option<Key>; 2],
    weight: usize,
    picture: Arc<Hung>,
}

/// Where a read goes, and for what.
#[derive(Clone, Copy)]
pub(crate) struct Aim {
    pub region: usize,
    /// It is of a whole file as it is now. Only then is the latest picture better than an earlier one, or than none.
    pub is_latest: bool,
}

impl Pictures {
    pub(crate) fn new(gallery: SharedGallery) -> Self {
        Self { own: Mutex::default(), gallery }
    }

    fn gallery(&self, aim: Aim) -> Option<&Arc<Gallery>> {
        self.gallery.get().filter(|_| aim.is_latest)
    }

    pub(crate) fn get(&self, aim: Aim, target: &Target) -> Option<Arc<Hung>> {
        let key = key(aim.region, target);
        let own =
            || self.own.lock().iter().find(|it| it.keys.contains(&Some(key))).map(|it| it.picture.clone());
        self.gallery(aim).and_then(|it| it.get(key)).or_else(own)
    }

    /// Those of `first` and of this client's own files.
    pub(crate) fn all(&self, aim: Aim, first: FileId) -> Vec<(FileId, Arc<Hung>)> {
        let others = Vec::from_iter(self.own.lock().iter().map(|it| it.file).filter(|it| *it != first));
        let found = |file| Some((file, self.get(aim, &Target::File(file))?));
        [first].into_iter().chain(others).filter_map(found).collect()
    }

    /// `old` is the picture that the read named.
    pub(crate) fn hang(
        &self,
        aim: Aim,
        (target, file): (&Target, FileId),
        old: Option<&Arc<Hung>>,
        picture: Picture,
    ) -> Arc<Hung> {
        let own = Some(file_key(aim.region, file));
        let path = match target {
            Target::Path(_) => Some(key(aim.region, target)),
            Target::File(_) => old.and_then(|it| it.keys[1]),
        };
        let gallery = self.gallery(aim).filter(|_| picture.weight() >= WORTH_SHARING).cloned();
        let hung = Arc::new(Hung { picture, keys: [own, path], gallery });
        if let Some(gallery) = &hung.gallery {
            for &key in hung.keys.iter().flatten() {
                gallery.part(key).lock().insert(key, Arc::downgrade(&hung));
            }
        }
        hung
    }

    pub(crate) fn keep(&self, aim: Aim, (target, file): (&Target, FileId), picture: Arc<Hung>) {
        let (mut own, mut keys) = (self.own.lock(), picture.keys);
        if let Target::Path(_) = target {
            keys[1] = Some(key(aim.region, target));
        }
        let old = own.iter().position(|it| it.file == file).and_then(|at| own.remove(at));
        keys[1] = keys[1].or(old.and_then(|it| it.keys[1]));
        own.truncate(MOST_FILES - 1);
        own.push_front(Kept { file, keys, weight: picture.weight(), picture });
        let weights = own.iter().scan(0, |sum, it| {
            *sum += it.weight;
            Some(*sum)
        });
        let fitting = weights.take_while(|&sum| sum <= MOST_BYTES).count();
        own.truncate(fitting.max(1));
    }
}
