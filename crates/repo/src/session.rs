//! What a client and its clones remember of their writes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use ogv_core::api::Ack;
use ogv_core::{FileId, Hash, Note, NoteSet, OpId};
use ogv_edit::{Sealed, Signer};
use parking_lot::Mutex;

use crate::Parcel;

pub(crate) struct Session {
    pub(crate) signers: Arc<Signers>,
    /// Its last acknowledged operation.
    pub(crate) previous: Arc<Mutex<Option<Ack>>>,
    pub(crate) outbox: Arc<Outbox>,
    /// Those of [`Client::apart_for`](crate::Client::apart_for), by their requests.
    pub(crate) outboxes: Arc<Mutex<BTreeMap<Hash, Arc<Outbox>>>>,
    pub(crate) notes: Arc<OwnNotes>,
    /// For each list that it decides in, the line above which no conflict reached last time.
    pub(crate) lists: Mutex<BTreeMap<FileId, u32>>,
    pub(crate) submitted: Arc<Submitted>,
    /// It drafts for a caller who signs once and posts.
    pub(crate) is_proxy: bool,
}

/// A session's signer, and those that have taken its place.
pub(crate) struct Signers {
    pub first: Signer,
    pub next: OnceLock<Box<Signers>>,
}

impl Signers {
    pub fn new(first: Signer) -> Self {
        Self { first, next: OnceLock::new() }
    }

    pub fn last(&self) -> &Signers {
        std::iter::successors(Some(self), |it| it.next.get().map(Box::as_ref)).last().unwrap_or(self)
    }
}

/// The changes of one session that were sent and never answered.
#[derive(Default)]
pub(crate) struct Outbox {
    pub kept: Mutex<BTreeMap<OpId, Unconfirmed>>,
    /// Those that were confirmed by another call, oldest first. The caller who asked for each has yet to hear of it.
    pub overtaken: Mutex<VecDeque<Unconfirmed>>,
    /// The last one that was confirmed for a request.
    pub confirmed: Mutex<Option<Unconfirmed>>,
    /// So that changes made at once after an outage do not each send all the kept ones.
    pub resending: tokio::sync::Mutex<()>,
    pub has_sent: AtomicBool,
}

/// A change that is signed, and may or may not be saved.
#[derive(Clone, Debug)]
pub struct Unconfirmed {
    /// The signed change.
    pub parcel: Arc<Parcel>,
    /// From [`Client::once`]: names what its caller was asked to do.
    pub request: Option<Hash>,
}

/// A session forgets that a move was its own after so many more.
const OWN: usize = 1024;

/// The notes that a session has signed, whether or not they have landed.
#[derive(Default)]
pub(crate) struct OwnNotes(Mutex<VecDeque<Note>>);

impl OwnNotes {
    pub fn signed(&self, sealed: &Sealed) {
        for note in notes_of(sealed) {
            let mut own = self.0.lock();
            own.truncate(OWN - 1);
            own.push_front(note);
        }
    }

    pub fn all(&self) -> NoteSet {
        self.0.lock().iter().cloned().collect()
    }

    pub(crate) fn has(&self, note: &Note) -> bool {
        self.0.lock().iter().any(|own| own.file == note.file)
    }
}

pub(crate) fn notes_of(sealed: &Sealed) -> impl Iterator<Item = Note> {
    let stamp = sealed.operations().last().map_or(0, |last| last.op.stamp);
    sealed.edits().filter_map(move |(id, edit)| {
        Some(Note { stamp, file: FileId(id), to: edit.leads_to()?, from: edit.entry()?.path.clone() })
    })
}

/// For each branch and state whose submit has had no answer, the works that were to be merged.
pub(crate) type Submitted = Mutex<BTreeMap<(String, Option<String>), Vec<OpId>>>;
