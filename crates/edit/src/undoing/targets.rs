//! What an undo says that it took back, so that later undos need not guess why a line is there.
//!
//! The list can be of any length and must fit both formats, so it is saved in chunks, which a label names.

use ogv_core::api::Ack;
use ogv_core::{Body, FileId, Hash, OpId, Result, Signed, codec, limits};
use serde::{Deserialize, Serialize};

use crate::{About, Draft, Outgoing, Signer};

pub use ogv_core::UNDO_KIND;

/// The label whose value is the id of an undo's first [`TargetPage`].
pub const TARGETS_LABEL: &str = "ogv.targets";

const PAGE_TARGETS: usize = 50_000;
const FORMAT: u8 = 1;

/// One chunk of an undo's list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TargetPage {
    /// Tells apart two undos of the same operations.
    mark: Hash,
    pub next: Option<OpId>,
    pub targets: Vec<Target>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Target {
    pub file: FileId,
    pub op: OpId,
    /// Whether the undo has an edit of that file which is meant to apply.
    pub is_edited: bool,
    /// Whether it takes back the target's lines there. If it does so for another row of the file, a row without this
    /// is the target of an earlier undo, whose work it finishes. An operation can have a row of each kind.
    pub took_lines: bool,
}

impl TargetPage {
    /// The first page of an undo's list. Anyone can set a label, but a parent is sure to exist.
    pub fn named_by(undo: &Signed) -> Option<OpId> {
        undo.op.labels.get(TARGETS_LABEL)?.parse().ok().filter(|page| undo.op.parents.contains(page))
    }

    /// `None` for any other operation, since anyone can set a label.
    pub fn of(signed: &Signed) -> Option<Self> {
        let Body::Chunk(data) = &signed.op.body else { return None };
        codec::decode(data.strip_prefix(&[FORMAT])?).ok()
    }
}

impl Draft {
    /// Signs the list of its targets, if it has any, and has `about` name that. Gives the stages to save first.
    pub(crate) fn list_targets(&self, signer: &Signer, about: &mut About) -> Result<Vec<Vec<Outgoing>>> {
        let rows = self.undoing.targets.iter().flat_map(|(&file, &(ref ops, took_lines))| {
            let is_edited = self.changed.get(&file).is_some_and(|it| !it.edits.is_empty());
            let others = self.undoing.finished.get(&file).into_iter().flatten().map(|op| (op, false));
            let all = ops.iter().map(move |op| (op, took_lines)).chain(others);
            all.map(move |(&op, took_lines)| Target { file, op, is_edited, took_lines })
        });
        let (rows, mut pages) = (Vec::from_iter(rows), Vec::<Outgoing>::new());
        let mark = self.mark(about);
        for targets in rows.chunks(PAGE_TARGETS) {
            let page =
                TargetPage { mark, next: pages.last().map(|it| it.signed.id), targets: targets.into() };
            pages.push(signer.chunk(codec::append(&page, vec![FORMAT]).into())?);
        }
        let Some(first) = pages.last() else { return Ok(Vec::new()) };
        let labels =
            [UNDO_KIND, (TARGETS_LABEL, &first.signed.id.to_string())].map(|it| (it.0.into(), it.1.into()));
        about.after.extend(pages.iter().map(|it| Ack { op: it.signed.id, receipt: Default::default() }));
        if about.labels.len() + labels.len() <= limits::LABELS {
            about.labels.extend(labels);
            return Ok(vec![pages]);
        }
        // With no room for them, an operation that changes nothing has the labels. It shares the undo's stamp.
        let carrier =
            signer.sign(Body::Edits(Vec::new()), &About { labels: labels.into(), ..about.clone() })?;
        Ok(vec![pages, vec![carrier]])
    }

    /// What the operations of one undo have in common with no other.
    pub(crate) fn mark(&self, about: &About) -> Hash {
        Hash::of(&codec::encode(&(about.stamp, &about.nonce, &self.reopened, Vec::from_iter(self.edits()))))
    }
}
