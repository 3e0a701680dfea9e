//! Turns a draft into signed operations, of sizes that the cluster handles well.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Ack, Submission};
use ogv_core::{
    Body, Edit, EditId, FileId, OpId, Operation, Piece, Receipt, RepoPath, Result, SecretKey, Signed, fail,
    limits,
};

use crate::Draft;

const PART_BYTES: usize = 1 << 20;
/// Existing files in one operation. Each is told all of its parents, so their cost is quadratic.
const PART_FILES: usize = 16;

/// A granted key, in one repository.
#[derive(Clone)]
pub struct Signer {
    pub repository: OpId,
    /// The key's grant.
    pub author: OpId,
    pub key: SecretKey,
}

/// What an operation says besides its body.
#[derive(Clone, Debug, Default)]
pub struct About {
    /// The author's clock, in milliseconds since 1970.
    pub stamp: u64,
    pub message: String,
    pub labels: BTreeMap<String, String>,
    pub vouched: Option<String>,
    /// Further parents, such as the author's previous operation. A receipt may be the default.
    pub after: Vec<Ack>,
}

/// A signed operation, with the receipts that are known for its parents.
#[derive(Clone, Debug)]
pub struct Outgoing {
    pub signed: Signed,
    pub receipts: Vec<Receipt>,
}

/// A signed draft. Each stage may be sent in any order, once the one before is acknowledged.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The operation that makes the change visible: the last of the last stage.
    pub op: OpId,
    /// Chunks, if any; then staged parts, if any; then the edits, or what publishes the parts.
    pub stages: Vec<Vec<Outgoing>>,
}

impl Outgoing {
    pub fn submission(&self) -> Submission {
        Submission { op: self.signed.bytes.clone(), receipts: self.receipts.clone() }
    }

    /// Takes the receipt of a parent from an earlier stage, which spares the node a look-up.
    pub fn learn(&mut self, ack: &Ack) {
        if let Ok(index) = self.signed.op.parents.binary_search(&ack.op) {
            self.receipts[index] = ack.receipt;
        }
    }
}

impl Sealed {
    /// Its stages in a form that can be stored.
    pub fn submissions(&self) -> Vec<Vec<Submission>> {
        self.stages.iter().map(|stage| stage.iter().map(Outgoing::submission).collect()).collect()
    }

    pub fn of_submissions(op: OpId, stages: &[Vec<Submission>]) -> Result<Self> {
        let outgoing = |sent: &Submission| {
            Ok(Outgoing { signed: Signed::decode(sent.op.clone())?, receipts: sent.receipts.clone() })
        };
        let stages = stages.iter().map(|stage| stage.iter().map(outgoing).collect());
        Ok(Self { op, stages: stages.collect::<Result<_>>()? })
    }

    /// Every operation, parents first.
    pub fn operations(&self) -> impl Iterator<Item = &Signed> {
        self.stages.iter().flatten().map(|outgoing| &outgoing.signed)
    }

    /// Every edit, with its id. In a large change, these belong to the parts and not to `op`.
    pub fn edits(&self) -> impl Iterator<Item = (EditId, &Edit)> {
        self.operations().flat_map(|signed| {
            (0..).zip(signed.op.edits()).map(|(index, edit)| (EditId { op: signed.id, index }, edit))
        })
    }

    /// The new files, in the order in which they were created.
    pub fn created(&self) -> impl Iterator<Item = (&RepoPath, FileId)> {
        self.edits().filter_map(|(id, edit)| match edit {
            Edit::Create { entry, .. } => Some((&entry.path, FileId(id))),
            _ => None,
        })
    }
}

impl Signer {
    /// Signs any body, such as a grant or a tag.
    pub fn sign(&self, body: Body, about: &About) -> Result<Outgoing> {
        self.sign_part(body, about, about.after.iter().map(|ack| (ack.op, ack.receipt)).collect(), None)
    }

    /// Makes staged parts count, all at once.
    pub fn publish(&self, parts: impl IntoIterator<Item = OpId>, about: &About) -> Result<Outgoing> {
        self.sign(Body::Publish(Vec::from_iter(BTreeSet::from_iter(parts))), about)
    }

    fn sign_part(
        &self,
        body: Body,
        about: &About,
        parents: BTreeMap<OpId, Receipt>,
        known: Option<&BTreeMap<OpId, Receipt>>,
    ) -> Result<Outgoing> {
        let others = Vec::from_iter(parents.keys().copied());
        let op = Operation {
            vouched: about.vouched.clone(),
            message: about.message.clone(),
            labels: about.labels.clone(),
            ..Operation::new(self.repository, self.author, about.stamp, body, &others)
        };
        op.check_limits()?;
        let receipt = |op| parents.get(op).or_else(|| known?.get(op)).copied().unwrap_or_default();
        let receipts = op.parents.iter().map(receipt).collect();
        Ok(Outgoing { signed: op.sign(&self.key)?, receipts })
    }
}

/// The edits of one operation.
#[derive(Default)]
struct Part {
    edits: Vec<Edit>,
    parents: BTreeMap<OpId, Receipt>,
    chunks: usize,
    bytes: usize,
    existing_files: usize,
}

impl Part {
    fn of_file(edits: Vec<Edit>, parents: BTreeMap<OpId, Receipt>) -> Self {
        let chunks = edits.iter().flat_map(Edit::blobs).map(|blob| blob.chunks.len()).sum();
        let bytes = edits.iter().map(rough_size).sum::<usize>() + 40 * parents.len() + 66 * chunks;
        Self { existing_files: usize::from(!parents.is_empty()), edits, parents, chunks, bytes }
    }

    fn has_room_for(&self, next: &Part) -> bool {
        let files = self.existing_files + next.existing_files;
        let parents = self.parents.len() + self.chunks + next.parents.len() + next.chunks;
        self.bytes + next.bytes <= PART_BYTES
            && files <= PART_FILES
            && files * parents <= limits::FILES_TIMES_PARENTS / 2
    }

    fn add(&mut self, next: Part) {
        self.edits.extend(next.edits);
        self.parents.extend(next.parents);
        self.chunks += next.chunks;
        self.bytes += next.bytes;
        self.existing_files += next.existing_files;
    }
}

fn rough_size(edit: &Edit) -> usize {
    let text = edit.pieces().map(|piece| if let Piece::Text(text) = piece { text.len() + 4 } else { 12 });
    let spans = edit.hunks().iter().map(|hunk| 12 * hunk.spends.len());
    24 + edit.entry().map_or(0, |entry| entry.path.0.len()) + text.chain(spans).sum::<usize>()
}

impl Draft {
    /// Signs the draft as one change, which becomes visible all at once.
    pub fn seal(self, signer: &Signer, about: &About) -> Result<Sealed> {
        let parts = self.stages(signer, about, |parts| parts > 1)?;
        if parts.stages.last().is_some_and(|last| last.len() == 1) {
            return Ok(parts);
        }
        let ids = parts.stages.last().into_iter().flatten().map(|part| part.signed.id);
        let publish = signer.publish(ids, about)?;
        Ok(Sealed {
            op: publish.signed.id,
            stages: parts.stages.into_iter().chain([vec![publish]]).collect(),
        })
    }

    /// Signs the draft as staged parts, for a change too large to hold in memory. The last stages of
    /// all its drafts go to [`Signer::publish`].
    pub fn seal_staged(self, signer: &Signer, about: &About) -> Result<Sealed> {
        self.stages(signer, about, |_| true)
    }

    /// Signs the draft as operations that each count as soon as they land, as suits an import.
    pub fn seal_unstaged(self, signer: &Signer, about: &About) -> Result<Sealed> {
        self.stages(signer, about, |_| false)
    }

    fn stages(mut self, signer: &Signer, about: &About, is_staged: fn(usize) -> bool) -> Result<Sealed> {
        if self.is_empty() {
            fail!(Invalid, "there is nothing to land; change a file first");
        }
        let chunks = self.cut_chunks(signer)?;
        let mut stages = Vec::from_iter((!chunks.is_empty()).then_some(chunks));
        let changed = self.changed.into_values().filter(|file| !file.edits.is_empty());
        let changed = changed.map(|file| Part::of_file(file.edits, file.parents));
        let created = self.created.into_iter().map(|edit| Part::of_file(vec![edit], BTreeMap::new()));
        let mut parts: Vec<Part> = Vec::new();
        for file in changed.chain(created) {
            match parts.last_mut() {
                Some(part) if part.has_room_for(&file) => part.add(file),
                _ => parts.push(file),
            }
        }
        let staged = is_staged(parts.len());
        let sign = |mut part: Part| {
            for ack in about.after.iter().filter(|_| !staged) {
                part.parents.entry(ack.op).or_insert(ack.receipt);
            }
            let body = if staged { Body::Staged(part.edits) } else { Body::Edits(part.edits) };
            signer.sign_part(body, about, part.parents, Some(&self.receipts))
        };
        stages.push(parts.into_iter().map(sign).collect::<Result<_>>()?);
        let op = stages.iter().flatten().last().expect("the draft is not empty").signed.id;
        Ok(Sealed { op, stages })
    }

    /// Signs the chunks of the blobs that were given as bytes, and names them in their edits.
    fn cut_chunks(&mut self, signer: &Signer) -> Result<Vec<Outgoing>> {
        let (mut signed, mut blobs) = (BTreeMap::new(), BTreeMap::new());
        for (hash, bytes) in std::mem::take(&mut self.unchunked) {
            let mut chunks = signer.chunks(&bytes[..]);
            for chunk in &mut chunks {
                let mut chunk = chunk?;
                // Share the encoding's copy of the data, rather than keep a second.
                if let Body::Chunk(data) = &mut chunk.signed.op.body {
                    let end = chunk.signed.bytes.len() - chunk.signed.signature.as_bytes().len();
                    *data = chunk.signed.bytes.slice(end - data.len()..end);
                }
                signed.insert(chunk.signed.id, chunk);
            }
            blobs.insert(hash, chunks.finish()?);
        }
        let edits = self.changed.values_mut().flat_map(|file| &mut file.edits).chain(&mut self.created);
        for edit in edits.filter(|_| !blobs.is_empty()) {
            let piece = match edit {
                Edit::Create { content, .. } => content.as_mut(),
                Edit::Content { hunks, .. } => hunks.first_mut().and_then(|hunk| hunk.lines.first_mut()),
                Edit::Name { .. } => None,
            };
            if let Some(Piece::Blob(blob)) = piece
                && let Some(cut) = blobs.get(&blob.hash)
            {
                blob.clone_from(cut);
            }
        }
        Ok(signed.into_values().collect())
    }
}
