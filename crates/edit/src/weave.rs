//! Every line that a file's applied edits ever held, in one order, so that a removed line has a place.

use std::collections::BTreeSet;
use std::ops::Range;

use ogv_core::{Edit, EditId, FileView, Piece, Result, count_lines, fail};
use rustc_hash::FxHashMap;

/// The edit that first wrote a line, and the line's number among that edit's.
pub(crate) type Written = (EditId, u32);

/// A line of one edit. A copy of it is another strand, with the same `written`.
pub(crate) struct Strand {
    pub written: Written,
    pub standing: bool,
    next: usize,
}

/// What one hunk did, as indexes of strands.
pub(crate) struct Step {
    pub edit: EditId,
    pub removed: Vec<usize>,
    pub added: Range<usize>,
}

/// The strands on either side of a gap.
type Gap = (usize, usize);

pub(crate) struct Weave {
    /// The first stands for both ends of the file, and holds no line.
    pub strands: Vec<Strand>,
    /// Each after those that it builds on.
    pub steps: Vec<Step>,
}

impl Weave {
    /// The applied edits are the makers of the view's gaps, and all that those spent from.
    pub fn new(view: &FileView, edits: &FxHashMap<EditId, &Edit>) -> Result<Self> {
        let ends = Strand { written: Written::default(), standing: false, next: 0 };
        let mut weave = Self { strands: vec![ends], steps: Vec::new() };
        let mut gaps: FxHashMap<EditId, Vec<Gap>> = FxHashMap::default();
        let mut todo = Vec::from_iter(view.gaps.iter().map(|run| view.source(run.edit).edit));
        while let Some(&id) = todo.last() {
            if gaps.contains_key(&id) {
                todo.pop();
                continue;
            }
            let edit = lookup(edits, id)?;
            let makers = edit.hunks().iter().flat_map(|hunk| &hunk.spends).map(|span| span.edit);
            let missing: BTreeSet<EditId> = makers.filter(|maker| !gaps.contains_key(maker)).collect();
            if !missing.is_empty() {
                todo.extend(missing);
                continue;
            }
            let (mut written, mut made) = (written_by(id, edit), Vec::new());
            if let Edit::Create { .. } = edit {
                weave.step(id, &[(0, 0)], &mut written, &mut made);
            }
            for hunk in edit.hunks() {
                let spent = hunk
                    .spends
                    .iter()
                    .flat_map(|span| &gaps[&span.edit][span.start as usize..][..span.count as usize]);
                let lines = written.by_ref().take(hunk.lines.iter().map(length).sum::<u32>() as usize);
                weave.step(id, &Vec::from_iter(spent.copied()), lines, &mut made);
            }
            gaps.insert(id, made);
        }
        Ok(weave)
    }

    /// Indexes of strands, in the order of the file.
    pub fn order(&self) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(self.strands[0].next), |&at| Some(self.strands[at].next))
            .take_while(|&at| at != 0)
    }

    fn step(
        &mut self,
        edit: EditId,
        spent: &[Gap],
        lines: impl Iterator<Item = Written>,
        made: &mut Vec<Gap>,
    ) {
        let ((mut left, _), (_, right)) = (spent[0], spent[spent.len() - 1]);
        let removed = Vec::from_iter(spent[1..].iter().map(|&(above, _)| above));
        removed.iter().for_each(|&at| self.strands[at].standing = false);
        let (first, mut after) = (self.strands.len(), removed.last().copied().unwrap_or(left));
        let lines = Vec::from_iter(lines);
        for (number, &written) in lines.iter().enumerate() {
            // Line for line, each new one goes beside the one that it replaces, so that any can be put back.
            after = if lines.len() == removed.len() { removed[number] } else { after };
            let at = self.strands.len();
            let next = std::mem::replace(&mut self.strands[after].next, at);
            self.strands.push(Strand { written, standing: true, next });
            made.push((left, at));
            (left, after) = (at, at);
        }
        made.push((left, right));
        self.steps.push(Step { edit, removed, added: first..self.strands.len() });
    }
}

pub(crate) fn lookup<'a>(edits: &FxHashMap<EditId, &'a Edit>, id: EditId) -> Result<&'a Edit> {
    match edits.get(&id) {
        Some(edit) => Ok(edit),
        None => fail!(Invalid, "the file's history lacks {}; read it at the view's own cut", id.op.short()),
    }
}

pub(crate) fn length(piece: &Piece) -> u32 {
    match piece {
        Piece::Text(text) => count_lines(text),
        Piece::Copy(span) => span.count,
        Piece::Blob(_) => 1,
    }
}

fn written_by(id: EditId, edit: &Edit) -> impl Iterator<Item = Written> {
    let mut next = 0;
    edit.pieces().flat_map(move |piece| {
        let count = length(piece);
        let (writer, start) =
            if let Piece::Copy(span) = piece { (span.edit, span.start) } else { (id, next) };
        next += count;
        (start..start + count).map(move |number| (writer, number))
    })
}
