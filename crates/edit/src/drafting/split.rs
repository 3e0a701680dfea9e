//! Cuts an edit that is too large for one operation into several.

use std::collections::BTreeSet;

use ogv_core::{Credit, Edit, EditId, Hunk, Piece, Span, Terms, count_lines, limits};

/// What one edit may hold: bytes, roughly as encoded; lines of text; runs, each of which may need a parent; gaps
/// spent and lines copied; and the weight of those lines.
const ROOM: Size =
    Size { bytes: 6 << 20, lines: 1_000_000, runs: 60_000, spanned: 1 << 23, copied: COPY_BYTES };
/// Text and runs are cut into pieces of about this size, before they are packed.
const TEXT_BYTES: usize = 256 << 10;
/// Nor has a piece of text more lines, as each may have a credit.
const TEXT_LINES: usize = 1 << 15;
const SPAN: u32 = 1 << 20;
/// What one credit weighs.
const CREDIT_BYTES: usize = 80;

#[derive(Clone, Copy, Default)]
pub(crate) struct Size {
    pub bytes: usize,
    lines: usize,
    runs: usize,
    spanned: usize,
    pub copied: usize,
}

/// What a run of copied lines weighs.
pub(crate) type Scale<'a> = &'a dyn Fn(&Span) -> usize;

/// Whether one edit may be unable to write all of this text.
pub fn outgrows_an_edit(text: &[u8]) -> bool {
    text.len() > limits::TEXT_FILE_BYTES || text.len() > ROOM.lines && count_lines(text) as usize > ROOM.lines
}

impl Size {
    pub fn of(edit: &Edit, scale: Scale) -> Self {
        let spans = edit.hunks().iter().flat_map(|hunk| &hunk.spends).map(Size::of_span);
        let named = 40 * (edit.settles().len() + edit.keeps().len());
        let credits = CREDIT_BYTES * edit.terms().credits.len();
        let bytes = 24 + named + credits + edit.entry().map_or(0, |entry| entry.path.0.len());
        edit.pieces()
            .map(|piece| Size::of_piece(piece, scale))
            .chain(spans)
            .fold(Size { bytes, ..Size::default() }, Size::plus)
    }

    fn of_span(span: &Span) -> Self {
        Self { bytes: 12, lines: 0, runs: 1, spanned: span.count as usize, copied: 0 }
    }

    fn of_piece(piece: &Piece, scale: Scale) -> Self {
        match piece {
            Piece::Text(text) => {
                Self { bytes: text.len() + 4, lines: count_lines(text) as usize, ..Self::default() }
            }
            Piece::Copy(span) => Self { copied: scale(span), ..Self::of_span(span) },
            Piece::Blob(blob) => Self { bytes: 66 * blob.chunks.len(), ..Self::default() },
        }
    }

    pub fn plus(self, other: Size) -> Size {
        Size {
            bytes: self.bytes + other.bytes,
            lines: self.lines + other.lines,
            runs: self.runs + other.runs,
            spanned: self.spanned + other.spanned,
            copied: self.copied + other.copied,
        }
    }

    /// Whether one operation can hold it, if at most `parents` of its runs name different ones.
    pub fn fits(self, parents: usize) -> bool {
        self.bytes + 40 * self.runs.min(parents) <= ROOM.bytes
            && self.lines <= ROOM.lines
            && self.runs.min(parents) <= ROOM.runs
            && self.runs <= 4 * ROOM.runs
            && self.spanned <= ROOM.spanned
            && self.copied <= ROOM.copied
    }
}

/// A part of a large edit.
pub(crate) struct Link {
    pub edit: Edit,
    /// It goes on with the last hunk of the link before it, and needs [`attach`].
    pub continues: bool,
}

/// Makes a link spend the last gap of the one before it, whose id is now known.
pub(crate) fn attach(link: &mut Edit, id: EditId, previous: &Edit) {
    let lines: u32 = previous.pieces().map(Piece::line_count).sum();
    if let Edit::Content { file, hunks, terms, .. } = link {
        let last_gap = lines + previous.hunks().len().saturating_sub(1) as u32;
        hunks[0].spends.insert(0, Span { edit: id, start: last_gap, count: 1 });
        *file = previous.file(id).0;
        // Its other hunks must still go below what their author saw.
        terms.after.retain(|_| hunks.len() > 1);
        terms.after.insert(0, id);
    }
}

/// The same change as several edits, in order. An edit that fits is given as it is.
pub(crate) fn split(edit: Edit, parents: usize, scale: Scale) -> Vec<Link> {
    if Size::of(&edit, scale).fits(parents)
        || edit.blobs().next().is_some()
        || matches!(edit, Edit::Name { .. })
    {
        return vec![Link { edit, continues: false }];
    }
    let credited = BTreeSet::from_iter(edit.terms().credits.iter().map(|credit| credit.first));
    let mut packer =
        Packer { parents, scale, credited, line: 0, packs: vec![Pack::default()], size: Size::default() };
    match &edit {
        Edit::Create { content, .. } => {
            packer.add(&Hunk { spends: Vec::new(), lines: Vec::from_iter(content.clone()) })
        }
        _ => edit.hunks().iter().for_each(|hunk| packer.add(hunk)),
    }
    let (mut links, mut first) = (Vec::new(), 0);
    for Pack { hunks, continues } in packer.packs {
        let lines =
            first..first + hunks.iter().flat_map(|hunk| &hunk.lines).map(Piece::line_count).sum::<u32>();
        let credits = edit.terms().credits.iter().filter_map(|credit| {
            let (from, to) =
                (credit.first.max(lines.start), (credit.first + credit.lines.count).min(lines.end));
            let span = Span {
                count: to.checked_sub(from)?,
                start: credit.lines.start + (from - credit.first),
                ..credit.lines
            };
            (from < to).then(|| Credit { first: from - lines.start, lines: span, ..credit.clone() })
        });
        let terms = Terms {
            credits: credits.collect(),
            manner: edit.terms().manner,
            after: edit.terms().after.clone(),
            passes: if links.is_empty() { edit.terms().passes.clone() } else { Vec::new() },
        };
        let edit = match &edit {
            Edit::Create { entry, .. } if links.is_empty() => {
                let text = hunks.iter().flat_map(|hunk| &hunk.lines).map(|piece| match piece {
                    Piece::Text(text) => &text[..],
                    _ => &[],
                });
                let content = Some(Piece::Text(Vec::from_iter(text).concat().into()));
                Edit::Create { entry: entry.clone(), content, terms }
            }
            _ => {
                let settles = if links.is_empty() { edit.settles().to_vec() } else { Vec::new() };
                Edit::Content {
                    file: edit.file(EditId::default()).0,
                    hunks,
                    settles,
                    keeps: edit.keeps().to_vec(),
                    terms,
                }
            }
        };
        links.push(Link { edit, continues });
        first = lines.end;
    }
    links
}

#[derive(Default)]
struct Pack {
    hunks: Vec<Hunk>,
    continues: bool,
}

struct Packer<'a> {
    scale: Scale<'a>,
    parents: usize,
    /// The lines of the edit at which a credit begins.
    credited: BTreeSet<u32>,
    /// How many of its lines have been packed.
    line: u32,
    packs: Vec<Pack>,
    /// Of the last pack.
    size: Size,
}

impl Packer<'_> {
    /// A hunk that is too large by itself first takes out its old lines, and then adds its new ones.
    fn add(&mut self, hunk: &Hunk) {
        let lines = hunk.lines.iter().map(|piece| Size::of_piece(piece, self.scale));
        let sizes = hunk.spends.iter().map(Size::of_span).chain(lines);
        let sizes = sizes.chain([self.credits_of_next(hunk.lines.iter().map(Piece::line_count).sum())]);
        if !sizes.fold(self.size, Size::plus).fits(self.parents) && self.size.bytes > 0 {
            self.begin(false);
        }
        self.packs
            .last_mut()
            .expect("there is a first")
            .hunks
            .push(Hunk { spends: Vec::new(), lines: Vec::new() });
        for span in hunk.spends.iter().flat_map(|&span| spans(span)) {
            self.room_for(Size::of_span(&span)).spends.push(span);
        }
        for piece in hunk.lines.iter().flat_map(pieces) {
            let size = Size::of_piece(&piece, self.scale).plus(self.credits_of_next(piece.line_count()));
            self.line += piece.line_count();
            self.room_for(size).lines.push(piece);
        }
    }

    fn credits_of_next(&self, lines: u32) -> Size {
        let credits = self.credited.range(self.line..self.line + lines).count();
        Size { bytes: CREDIT_BYTES * credits, ..Size::default() }
    }

    fn begin(&mut self, continues: bool) {
        let hunks = Vec::from_iter(continues.then(|| Hunk { spends: Vec::new(), lines: Vec::new() }));
        self.packs.push(Pack { hunks, continues });
        self.size = Size::default();
    }

    fn room_for(&mut self, size: Size) -> &mut Hunk {
        if !self.size.plus(size).fits(self.parents) {
            self.begin(true);
        }
        self.size = self.size.plus(size);
        self.packs.last_mut().and_then(|pack| pack.hunks.last_mut()).expect("a hunk has been begun")
    }
}

fn spans(span: Span) -> impl Iterator<Item = Span> {
    let starts = (0..span.count).step_by(SPAN as usize);
    starts.map(move |from| Span { start: span.start + from, count: SPAN.min(span.count - from), ..span })
}

fn pieces(piece: &Piece) -> Vec<Piece> {
    match piece {
        Piece::Copy(span) => spans(*span).map(Piece::Copy).collect(),
        Piece::Blob(_) => vec![piece.clone()],
        Piece::Text(text) => {
            let (mut rest, mut pieces) = (text.clone(), Vec::new());
            while !rest.is_empty() {
                let beyond = rest.get(TEXT_BYTES..).and_then(|beyond| memchr::memchr(b'\n', beyond));
                let end = beyond.map_or(rest.len(), |at| TEXT_BYTES + at + 1);
                let last = memchr::memchr_iter(b'\n', &rest[..end]).nth(TEXT_LINES - 1);
                pieces.push(Piece::Text(rest.split_to(last.map_or(end, |at| at + 1))));
            }
            pieces
        }
    }
}

/// What one operation of format 2 may copy into one file, shared equally by its edits that have hunks.
pub(crate) const COPY_BYTES: usize = 64 << 20;
