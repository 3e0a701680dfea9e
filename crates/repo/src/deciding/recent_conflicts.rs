//! The conflicts that a session has met lately. So a caller that has only an id, or a stored [`Seen`], need not have the
//! region searched for the conflict, or have it read again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ogv_core::{ConflictId, ConflictKind, EditId, FileId, FileView};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Seen;
use crate::deciding::reading::Reading;
use crate::report::Conflict;

const PLACES: usize = 32;
pub(crate) const READINGS: usize = 2;
/// The most text in a reading that is kept.
pub(crate) const READING_BYTES: usize = 4 << 20;
/// A watch hears of a held change just after its landing has outlined it. That outline does for so many milliseconds.
const HELD_MS: u64 = 5000;
/// It may also hear of it first, and waits this long for the landing.
const OUTLINING: Duration = Duration::from_millis(100);

/// A change of this session's that was held.
struct Held {
    outline: Conflict,
    contenders: BTreeSet<(EditId, bool)>,
    outlined_at: u64,
}

/// Those of a held change in some files, each with whether it is in the tree. `None` for any other conflict.
fn contenders(id: ConflictId, files: &[&FileView]) -> Option<BTreeSet<(EditId, bool)>> {
    let mut all = BTreeSet::new();
    for view in files {
        let conflict = view.conflict(id).filter(|it| it.kind == ConflictKind::HeldChange)?;
        all.extend(conflict.contenders.iter().map(|each| (view.source(each.source).edit, each.in_tree)));
    }
    Some(all)
}

/// Newest first.
#[derive(Default)]
pub(crate) struct Met {
    places: Mutex<VecDeque<(ConflictId, FileId)>>,
    pub read: Mutex<VecDeque<Seen>>,
    held: Mutex<Option<Held>>,
    outlined: Notify,
    has_landed: AtomicBool,
}

impl Met {
    pub fn note_landing(&self) {
        self.has_landed.store(true, Relaxed);
    }

    pub fn has_landed(&self) -> bool {
        self.has_landed.load(Relaxed)
    }

    /// Keeps an outline that was made from all of `files`, if it is of a held change.
    pub fn note_held(&self, outline: &Conflict, files: &[&FileView], now: u64) {
        if let Some(contenders) = contenders(outline.id, files) {
            let mut outline = outline.clone();
            outline.seen.reading = None;
            *self.held.lock() = Some(Held { outline, contenders, outlined_at: now });
            self.outlined.notify_waiters();
        }
    }

    /// Waits a moment for that outline.
    #[ogv_core::boxed]
    pub async fn expect_held(&self, id: ConflictId) {
        let until_it_is = async {
            let mut outlined = self.outlined.notified();
            while self.held.lock().as_ref().is_none_or(|it| it.outline.id != id) {
                outlined.await;
                outlined = self.outlined.notified();
            }
        };
        timeout(OUTLINING, until_it_is).await.ok();
    }

    /// That outline, if it is recent and has every contender that `files` show.
    pub fn held(&self, id: ConflictId, files: &[&FileView], now: u64) -> Option<Conflict> {
        let held = self.held.lock();
        let held = held.as_ref().filter(|it| it.outline.id == id)?;
        let is_true = now < held.outlined_at + HELD_MS && contenders(id, files)?.is_subset(&held.contenders);
        is_true.then(|| held.outline.clone())
    }

    pub fn note_place(&self, id: ConflictId, file: FileId) {
        let mut places = self.places.lock();
        places.truncate(PLACES - 1);
        places.push_front((id, file));
    }

    /// A file in which the conflict was open.
    pub fn place(&self, id: ConflictId) -> Option<FileId> {
        self.places.lock().iter().find(|(known, _)| *known == id).map(|(_, file)| *file)
    }

    /// What reading `seen` at its cut would give.
    pub fn reading(&self, seen: &Seen) -> Option<Arc<Reading>> {
        let is_it = |it: &&Seen| (it.conflict, it.file, &it.token) == (seen.conflict, seen.file, &seen.token);
        self.read.lock().iter().find(is_it)?.reading.clone()
    }
}
