//! Cuts: which one a token stands for, and where in the log it lies.

use std::sync::Arc;

use ogv_core::{ClusterId, Cut, Position, Result, Token, fail};
use serde::{Deserialize, Serialize};

use crate::{State, View};

/// Past this many marks, every second one of the older half is forgotten. That only widens the stretch
/// of the log that a read at an old cut has to look through.
const MARKS: usize = 1024;

/// A cut that the view has reached.
#[derive(Clone)]
pub struct Moment {
    pub token: Arc<Token>,
    pub cut: Arc<Cut>,
    /// Every link before this offset is in the cut.
    pub(crate) lower: u64,
    /// No link from this offset on is.
    pub(crate) upper: u64,
}

/// A pack, in an order that every view of the cluster agrees on, and that puts it after all that it rests on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placed {
    /// How many packs its closure has.
    pub height: u64,
    pub position: Position,
}

/// The view's cut when its log ended at `offset`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    pub offset: u64,
    pub cut: Arc<Cut>,
    /// The index's newest tally then.
    pub tally: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Timeline {
    pub cut: Arc<Cut>,
    /// The cut's last packs, less those that another rests on.
    token: Arc<Token>,
    /// Everything that any applied pack rests on.
    rested_on: Cut,
    /// Oldest first. The first is the empty cut.
    marks: Vec<Mark>,
}

impl Timeline {
    pub fn new(cluster: ClusterId) -> Self {
        let token = Arc::new(Token { cluster, packs: Cut::default() });
        let marks = vec![Mark { offset: 0, cut: Arc::default(), tally: 0 }];
        Self { cut: Arc::default(), token, rested_on: Cut::default(), marks }
    }

    pub fn add(&mut self, position: Position, rests_on: &Cut) {
        assert!(position.number == self.cut.get(position.stream) + 1, "a stream is applied in order");
        assert!(self.cut.covers(rests_on), "a pack is applied after those that it rests on");
        Arc::make_mut(&mut self.cut).add(position);
        self.rested_on.join(rests_on);
    }

    pub fn renew_token(&mut self) {
        self.token = Arc::new(Token { cluster: self.token.cluster, packs: self.cut.beyond(&self.rested_on) });
    }

    pub fn is_marked(&self) -> bool {
        self.marks.last().is_some_and(|mark| mark.cut == self.cut)
    }

    pub fn mark(&mut self, offset: u64, tally: u64) {
        self.marks.push(Mark { offset, cut: self.cut.clone(), tally });
        if self.marks.len() > MARKS {
            let mut ranks = 0..;
            self.marks.retain(|_| ranks.next().is_some_and(|rank| rank % 2 == 0 || rank > MARKS / 2));
        }
    }

    /// Where the log ended so many marks ago.
    pub fn marks_ago(&self, count: usize) -> u64 {
        self.marks[self.marks.len().saturating_sub(count + 1)].offset
    }

    /// The newest mark inside `cut`, and the oldest that holds all of it.
    pub fn around(&self, cut: &Cut) -> (&Mark, Option<&Mark>) {
        let inside = self.marks.partition_point(|mark| cut.covers(&mark.cut));
        (&self.marks[inside - 1], self.marks.get(self.marks.partition_point(|mark| !mark.cut.covers(cut))))
    }
}

impl View {
    pub fn now(&self) -> Result<Moment> {
        Ok(self.now_locked(&*self.state()?))
    }

    pub(crate) fn now_locked(&self, state: &State) -> Moment {
        let (Timeline { cut, token, .. }, end) = (&state.timeline, self.log.end());
        Moment { token: token.clone(), cut: cut.clone(), lower: end, upper: end }
    }

    /// Exactly the packs that `token` lists, and all that they rest on.
    pub fn at(&self, token: &Token) -> Result<Moment> {
        let now = self.now()?;
        if *now.token == *token {
            return Ok(now);
        }
        if !now.cut.covers(&token.packs) {
            fail!(Behind, "this node has not reached the token yet; try again, or ask another node");
        }
        let cut =
            self.closures.get_or_insert_with(&token.packs, || self.closure(&token.packs).map(Arc::new))?;
        let state = self.state()?;
        let (inside, beyond) = state.timeline.around(&cut);
        let lower = if cut.covers(&now.cut) { now.lower } else { inside.offset };
        let upper = beyond.map_or(now.upper, |mark| mark.offset.min(now.upper));
        let token = Arc::new(Token { cluster: self.config.cluster, packs: token.packs.clone() });
        Ok(Moment { token, cut, lower, upper })
    }

    fn closure(&self, packs: &Cut) -> Result<Cut> {
        let mut cut = packs.clone();
        for position in packs.iter() {
            cut.join(&self.bases.of(position, &self.rows)?);
        }
        Ok(cut)
    }

    pub(crate) fn placed(&self, position: Position) -> Result<Placed> {
        let height =
            self.bases.of(position, &self.rows)?.iter().chain([position]).map(|last| last.number).sum();
        Ok(Placed { height, position })
    }

    /// Notes where the log ends at this cut. Reads at a past cut look through the log between two marks.
    pub fn mark(&self) -> Result<()> {
        self.mark_locked(&mut self.state.write())
    }

    pub(crate) fn mark_locked(&self, state: &mut State) -> Result<()> {
        state.check()?;
        if !state.timeline.is_marked() {
            let tally = state.index.close_tally(&self.log);
            state.timeline.mark(self.log.end(), tally);
        }
        Ok(())
    }
}
