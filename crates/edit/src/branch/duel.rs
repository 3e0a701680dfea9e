//! Has main's rules decide between two versions of a file, so that a branch gives the same answer.
//!
//! A branch has whole versions where main has a conflict. This makes the conflict that main would have, had one edit made
//! each version and the second been held.

use std::ops::Range;

use ogv_core::{
    Cause, Conflict, ConflictKind, Contender, EditId, FileView, Lines, Proposal, Result, Side, Source,
    SourceIx, Span, TrackKind,
};
use rustc_hash::FxHashMap;

use super::sides::stretches;
use crate::deciding::blend::Blend;
use crate::text::line::{Line, LineId, join};
use crate::{Change, Draft, diff};

/// The sources of the view. Each line has the first whose version has it.
const BASE: SourceIx = 0;
const RIVAL: SourceIx = 1;
const HELD: SourceIx = 2;

pub(super) struct Duel<'l, 'a> {
    /// The rival's version, with the conflict.
    view: FileView,
    /// What each line of that stands for, by its number.
    lines: Vec<&'l Line<'a>>,
}

impl<'l, 'a> Duel<'l, 'a> {
    /// `file` is any view of the file.
    pub fn new(file: &FileView, [base, held, rival]: [&'l [Line<'a>]; 3]) -> Self {
        let (mut lines, mut known) = (Vec::new(), FxHashMap::default());
        let [old, theirs, ours] = [(base, BASE), (rival, RIVAL), (held, HELD)].map(|(version, edit)| {
            let mut origin = |line: &'l Line<'a>| {
                let new = Span { edit, start: lines.len() as u32, count: 1 };
                let found = line.id().map_or(new, |id| *known.entry(id).or_insert(new));
                lines.extend((found == new).then_some(line));
                found
            };
            (version, Vec::from_iter(version.iter().map(&mut origin)))
        });
        let part = |(version, origins): &(&[Line], Vec<Span<SourceIx>>), at: Range<usize>| Lines {
            text: join(&version[at.clone()]).into(),
            blob: None,
            origins: origins[at].to_vec(),
        };
        let numbers = |at: Range<usize>| at.start as u32..at.end as u32;
        let side = |version: &(&[Line], Vec<_>), [before, after, now]: [Range<usize>; 3]| {
            let own = diff(base[before.clone()].iter(), version.0[after.clone()].iter()).into_iter();
            let own = own.map(|it| numbers(it.after)).collect();
            Side { at: numbers(now), base: part(&old, before), lines: part(version, after), own }
        };
        let rivals = diff(base.iter(), rival.iter()).into_iter();
        let rivals = rivals.map(|Change { before, after }| side(&theirs, [before, after.clone(), after]));
        let own = stretches([base, held, rival]).into_iter().map(|at| side(&ours, at));
        let contender = |source, sides| Contender {
            source,
            file: file.file,
            track: TrackKind::Content,
            in_tree: source == RIVAL,
            claimed: false,
            cause: Cause::Contended,
            settles: Vec::new(),
            keeps: Vec::new(),
            builds_on: Vec::new(),
            proposal: Proposal::Hunks(sides),
        };
        let conflict = Conflict {
            id: Default::default(),
            kind: ConflictKind::Contended(TrackKind::Content),
            waiting: 1,
            change: None,
            contenders: vec![contender(RIVAL, rivals.collect()), contender(HELD, own.collect())],
            behind: Vec::new(),
            standing: Vec::new(),
        };
        let source = |index: SourceIx| Source {
            edit: EditId { index, ..EditId::default() },
            vouched: None,
            stamp: index.into(),
            ..file.source(0).clone()
        };
        let total_lines = rival.len() as u32;
        let view = FileView {
            sources: [BASE, RIVAL, HELD].map(source).into(),
            carried: Vec::new(),
            lent: Default::default(),
            total_lines,
            first_line: 0,
            lines: part(&theirs, 0..rival.len()),
            gaps: vec![Span { edit: BASE, start: 0, count: total_lines + 1 }],
            conflicts: vec![conflict],
            ..file.clone()
        };
        Self { view, lines }
    }

    fn parties(&self) -> [[&Contender; 1]; 2] {
        [1, 0].map(|at| [&self.view.conflicts[0].contenders[at]])
    }

    /// The file with the held version in place of the rival's, and the lines that stay as they had only been moved.
    pub fn keep(&self) -> Result<(Vec<Line<'a>>, Vec<LineId>)> {
        let ([held, rival], draft) = (self.parties(), Draft::new());
        let mut blend = Blend::new(&self.view, &held, &rival);
        blend.take(&held, &held, &rival, &draft)?;
        let staying = draft.keep_moved_lines_once(&mut blend.rewrite, &held, &rival)?.into_iter();
        let staying = staying.filter_map(|at| self.meant(blend.rewrite.standing.at(at)).id());
        Ok((self.result(&blend), staying.collect()))
    }

    /// The file with every block of both.
    pub fn keep_all(&self) -> Result<Vec<Line<'a>>> {
        let [held, rival] = self.parties();
        let mut blend = Blend::new(&self.view, &held, &rival);
        blend.combine(&held, &rival, None, &Draft::new())?;
        Ok(self.result(&blend))
    }

    fn meant(&self, line: &Line) -> Line<'a> {
        let (_, number) = line.origin.expect("these rules write no line");
        self.lines[number as usize].with_text(line.text.to_vec())
    }

    fn result(&self, blend: &Blend) -> Vec<Line<'a>> {
        blend.rewrite.result().into_iter().map(|line| self.meant(line)).collect()
    }
}
