//! The trees between operations that no cut parts, such as the commits of a branch that Git has merged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_core::api::{Changed, Content, LogFilter, Summary, Target};
use ogv_core::{
    Body, Code, Edit, EditId, FileId, FileView, Manner, OpId, Piece, RepoPath, Result, Signed, Span, Wanted,
    split_lines,
};
use ogv_edit::predict;

use crate::{Snapshot, TreeToTest};

type Views = BTreeMap<FileId, FileView>;

/// Plain edits that lead from one cut's tree to another's, each made on those before it.
pub(crate) struct Stepwise {
    base: Snapshot,
    /// The files that they change, as the base has them.
    start: Views,
    ops: Vec<Signed>,
    /// The operations whose lines they copy.
    copied: BTreeMap<OpId, Signed>,
    /// After so many of `ops`, the tree has something that a later merge had to put right.
    unsound: Vec<Range<usize>>,
}

impl Stepwise {
    /// `None` if there is nothing to part, or if the edits do not give the later tree.
    #[ogv_core::boxed]
    pub async fn between(earlier: &Snapshot, later: &Snapshot) -> Result<Option<Self>> {
        let log = later.indexed(LogFilter { since: Some(earlier.token()), ..LogFilter::default() });
        let log: Vec<Summary> = log.try_collect().await?;
        if log.iter().filter(|op| !op.files.is_empty()).count() < 2 {
            return Ok(None);
        }
        let ops = later.operations(&Vec::from_iter(log.iter().rev().map(|op| op.id))).await?.into_iter();
        let ops = Vec::from_iter(ops.map(|it| it.0).filter(|it| matches!(it.op.body, Body::Edits(_))));
        let files = BTreeSet::from_iter(ops.iter().flat_map(|it| it.op.files(it.id)));
        let changed: Vec<Changed> = later.changed(earlier.token(), RepoPath::default()).try_collect().await?;
        if ops.len() < 2 || !changed.iter().all(|it| files.contains(&it.file)) {
            return Ok(None);
        }
        let pieces = ops.iter().flat_map(|it| it.op.edits()).flat_map(Edit::pieces);
        let copied = pieces
            .filter_map(|piece| if let Piece::Copy(lines) = piece { Some(lines.edit.op) } else { None });
        let copied = later.operations(&Vec::from_iter(BTreeSet::from_iter(copied))).await?;
        let mut steps = Self {
            base: earlier.clone(),
            start: views(earlier, &files).await?,
            ops,
            copied: copied.into_iter().map(|(signed, _)| (signed.id, signed)).collect(),
            unsound: Vec::new(),
        };
        let end = views(later, &files).await?;
        Ok(steps.try_all().is_some_and(|found| standing(&found).eq(standing(&end))).then_some(steps))
    }

    /// Gives the files after the last operation, and notes the trees that are unsound.
    fn try_all(&mut self) -> Option<Views> {
        let (mut files, mut first_on) = (self.start.clone(), BTreeMap::new());
        for (done, signed) in (1..).zip(&self.ops) {
            let own = signed.op.files(signed.id);
            let state = |files: &Views, file| files.get(file).map(|it| (it.entry.clone(), content(it)));
            let before = Vec::from_iter(own.iter().map(|file| state(&files, file)));
            self.apply(&mut files, signed)?;
            for (file, before) in own.iter().zip(before) {
                if signed.op.labels.contains_key("git.parents") && state(&files, file) != before {
                    self.unsound.push(first_on.get(file).copied().unwrap_or(1)..done);
                }
                first_on.entry(*file).or_insert(done);
            }
        }
        Some(files)
    }

    /// Oldest first.
    pub fn operations(&self) -> impl DoubleEndedIterator<Item = OpId> {
        self.ops.iter().map(|signed| signed.id)
    }

    /// The tree after so many operations, unless a test of it could mislead.
    pub fn tree_after(&self, count: usize) -> Option<TreeToTest> {
        if self.unsound.iter().any(|counts| counts.contains(&count)) {
            return None;
        }
        self.tree_of(self.ops[..count].iter())
    }

    /// Whether Git had just the tree after so many operations.
    pub fn is_real_after(&self, count: usize) -> bool {
        self.ops[count - 1].op.labels.contains_key("git.exact")
    }

    /// The last tree without some of the operations, unless the later ones build on those.
    pub fn tree_without(&self, left_out: Range<usize>) -> Option<TreeToTest> {
        self.tree_of(self.ops[..left_out.start].iter().chain(&self.ops[left_out.end..]))
    }

    fn tree_of<'a>(&self, mut ops: impl Iterator<Item = &'a Signed>) -> Option<TreeToTest> {
        let mut files = self.start.clone();
        ops.try_for_each(|signed| self.apply(&mut files, signed))?;
        let gone = standing(&self.start).map(|(entry, _)| (entry.path.clone(), None));
        let there =
            standing(&files).map(|(entry, content)| (entry.path.clone(), Some((entry.mode, content))));
        Some(TreeToTest { base: self.base.clone(), changes: gone.chain(there).collect() })
    }

    fn apply(&self, files: &mut Views, signed: &Signed) -> Option<()> {
        for (index, edit) in (0..).zip(signed.op.edits()).filter(|(_, it)| it.terms().manner != Manner::Waits)
        {
            let file = edit.file(EditId { op: signed.id, index });
            if let Some(view) = predict::created_by(signed, index) {
                files.insert(file, view);
                continue;
            }
            let view = files.get_mut(&file)?;
            predict::apply(view, signed, index, &self.text_after(view, edit)?);
            view.in_tree |= edit.entry().is_some();
        }
        Some(())
    }

    fn text_after(&self, view: &FileView, edit: &Edit) -> Option<Bytes> {
        let old = match view.lines.blob {
            Some(_) => vec![&b""[..]],
            None => split_lines(&view.lines.text).collect(),
        };
        let (mut new, mut done) = (Vec::<&[u8]>::new(), 0);
        for (hunk, at) in edit.hunks().iter().zip(predict::places(view, edit.hunks())?) {
            new.extend(old.get(std::mem::replace(&mut done, at.end)..at.start)?);
            for piece in &hunk.lines {
                match piece {
                    Piece::Text(text) => new.push(text),
                    Piece::Copy(lines) => new.extend(self.lines(lines)?),
                    Piece::Blob(_) => {}
                }
            }
        }
        new.extend(old.get(done..)?);
        Some(new.concat().into())
    }

    fn lines(&self, Span { edit, start, count }: &Span) -> Option<Vec<&[u8]>> {
        let writer = self.copied.get(&edit.op)?.op.body.written().get(edit.index as usize)?;
        let all = writer.pieces().flat_map(|piece| match piece {
            Piece::Text(text) => split_lines(text).map(Some).collect(),
            _ => vec![None; piece.line_count() as usize],
        });
        all.skip(*start as usize).take(*count as usize).collect()
    }
}

async fn views(exact: &Snapshot, files: &BTreeSet<FileId>) -> Result<Views> {
    let found = exact.read_each(files.iter().map(|&file| (Target::File(file), Wanted::default())).collect());
    let found = found.await?.into_iter().filter(|it| !it.as_ref().is_err_and(|it| it.code == Code::NotFound));
    found.map(|view| view.map(|view| (view.file, view))).collect()
}

fn standing(files: &Views) -> impl Iterator<Item = (&ogv_core::Entry, Content)> {
    files.values().filter(|view| view.in_tree).filter_map(|view| Some((view.entry.as_ref()?, content(view))))
}

fn content(view: &FileView) -> Content {
    view.lines.blob.clone().map_or(Content::Text(view.lines.text.clone()), Content::Blob)
}
