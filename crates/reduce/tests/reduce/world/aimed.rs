//! Worlds of a few operations that all aim at one meeting, which the wide ones have too seldom.

use ogv_core::api::Target;
use ogv_core::*;
use ogv_reduce::Repository;
use rand::prelude::*;

use super::{Wide, World, singly};
use crate::story::text;

impl World {
    pub(super) fn aimed(seed: u64) -> Self {
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            log: Vec::new(),
            replicas: vec![Repository::default(); 4],
            files: Vec::new(),
            liars: 0.0,
            renames: 0.0,
            level: Level::FORMAT_3,
            new: 1.0,
            claims: 0.0,
            entries: 0.0,
            is_calm: true,
            wide: Some(Wide { pace: 20, skew: 60, older: 0.0, seams: 0.0, unfinished: 0.0, blobs: 0.0 }),
        };
        let aims = [Self::beside_a_heading, Self::across_a_seam, Self::among_blobs, Self::among_claims];
        let (act, entry) = (*aims.choose(&mut world.rng).unwrap(), world.entry());
        let create = Edit::Create { entry, content: Some(text("a\nb\nc\nd\ne\n")), terms: Terms::default() };
        world.add_new(0, Body::Edits(vec![create]));
        for step in 0..world.rng.gen_range(4..7) {
            let (here, behind) = (step % 4, usize::from(step > 1 && world.rng.gen_bool(0.4)));
            let heard = &world.log[..world.log.len() - behind];
            heard.iter().for_each(|signed| world.replicas[here].add(signed).unwrap());
            let view = world.replicas[here].read(&Target::File(world.files[0]), &Wanted::default()).unwrap();
            act(&mut world, here, &singly(&view, &view.gaps));
        }
        world
    }

    /// An entry below the first line, or a rewrite of that line.
    fn beside_a_heading(&mut self, here: usize, gaps: &[Span]) {
        let edit = match self.rng.gen_bool(if self.log.len() == 2 { 0.3 } else { 0.85 }) {
            true => self.line(&gaps[1..2], Manner::Entry),
            false => self.line(&gaps[0..2], Manner::Plain),
        };
        self.add_new(here, Body::Edits(vec![edit]));
    }

    /// An entry, a hunk that skips a gap, or a plain one of an older format.
    fn across_a_seam(&mut self, here: usize, gaps: &[Span]) {
        let run = &gaps[self.rng.gen_range(0..gaps.len().min(2))..];
        let run = &run[..run.len().min(self.rng.gen_range(2..5))];
        let (level, edit) = match if self.log.len() == 1 { 0 } else { self.rng.gen_range(0..5) } {
            0 => (self.level, self.line(&run[run.len() / 2..][..1], Manner::Entry)),
            1 | 2 => (self.level, self.line(&[run[0], run[run.len() - 1]], Manner::Plain)),
            _ => (Level::CLAIMS, self.line(run, Manner::Plain)),
        };
        self.add_at(level, here, Body::Edits(vec![edit]));
    }

    /// Two blobs in an edit that can only be held, or a decision that copies one of those.
    fn among_blobs(&mut self, here: usize, gaps: &[Span]) {
        let held = self.recent(here, |signed| signed.op.edits()[0].hunks().len() == 2);
        let mut edit = self.line(gaps, Manner::Plain);
        let Edit::Content { hunks, file, settles, .. } = &mut edit else { unreachable!() };
        let blob = |byte| vec![Piece::Blob(Blob { size: 9, hash: Hash([byte; 32]), chunks: Vec::new() })];
        if let Some(held) = held {
            let edit = EditId { op: held.id, index: 0 };
            settles.extend(self.rng.gen_bool(0.8).then_some(edit));
            hunks[0].lines = vec![Piece::Copy(Span { edit, start: self.rng.gen_range(0..2), count: 1 })];
        } else if self.log.len() > 1 {
            hunks[0].lines = blob(0);
            hunks.push(Hunk { spends: vec![Span { edit: *file, start: 0, count: 6 }], lines: blob(1) });
        }
        self.add_new(here, Body::Edits(vec![edit]));
    }

    /// A claim that stays pending. If it has two edits, they may meet.
    fn among_claims(&mut self, here: usize, gaps: &[Span]) {
        let edit = |world: &mut Self, at| {
            let at = if world.rng.gen_bool(0.8) { at } else { world.rng.gen_range(0..gaps.len()) };
            vec![world.line(&gaps[at..=at], Manner::Plain)]
        };
        let at = self.log.len() % gaps.len();
        let mut claim = Claim::new(edit(self, at));
        if self.rng.gen_bool(0.4) {
            let part = Body::Part(edit(self, at));
            claim.lists.push(Listing { op: self.add_new(here, part), start: 0, count: 1 });
        }
        self.add_new(here, Body::Claim(Box::new(claim)));
    }

    /// Puts a line of its own between these gaps.
    fn line(&self, gaps: &[Span], manner: Manner) -> Edit {
        let hunks = vec![Hunk { spends: gaps.to_vec(), lines: vec![text(&format!("{}\n", self.log.len()))] }];
        let terms = Terms { manner, ..Terms::default() };
        Edit::Content { file: self.files[0].0, hunks, settles: Vec::new(), keeps: Vec::new(), terms }
    }
}
