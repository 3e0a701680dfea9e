//! Cuts: which one a token stands for, and how it lies among the packs in the order that this view applied them.

mod bases;

use std::sync::Arc;

use bases::Bases;
use ogv_core::api::LogCursor;
use ogv_core::{ClusterId, Cut, Position, Result, Token, fail};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::storage::Storage;

/// The view's own clock: a pack's tick is how many packs the view had once it had applied that one.
pub type Tick = u64;

const CACHED_TOKENS: usize = 1024;
/// In milliseconds: sound clocks of nodes differ by less.
const SKEW: u64 = 2000;

/// A cut that the view has reached.
#[derive(Clone)]
pub struct Snapshot {
    pub token: Arc<Token>,
    pub cut: Arc<Cut>,
    /// It has every pack up to this tick.
    pub(crate) lower: Tick,
    /// It has none after this one.
    pub(crate) upper: Tick,
}

/// An applied pack. Packs compare in an order that every view agrees on, which puts each after all that it depends on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Applied {
    /// How many packs its closure has, which is never more than its tick.
    pub height: u64,
    pub position: Position,
    pub tick: Tick,
}

/// When a pack was sealed, as a [`LogCursor`] has it. No pack is before one which it depends on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dated {
    pub time: u64,
    pub set_back: u64,
}

/// How far the view is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    cut: Arc<Cut>,
    /// The cut's last packs, less those that another depends on.
    token: Arc<Token>,
    tick: Tick,
    /// The latest time of any pack, and the first pack that had it.
    latest: (u64, Position),
}

/// Packs that are being applied, and that readers do not see yet.
pub struct Advance {
    cut: Cut,
    last_packs: Cut,
    depended_on: Cut,
    tick: Tick,
    latest: (u64, Position),
}

pub struct Timeline {
    head: RwLock<Head>,
    bases: Bases,
    /// By the packs of recent tokens, as a checkout asks many times at one.
    snapshots: Cache<Cut, Snapshot>,
}

impl Timeline {
    pub fn new(storage: Arc<Storage>, cluster: ClusterId, saved: Option<Head>) -> Self {
        let empty = || Head {
            cut: Arc::default(),
            token: Arc::new(Token { cluster, packs: Cut::default() }),
            tick: 0,
            latest: Default::default(),
        };
        let (head, snapshots) = (RwLock::new(saved.unwrap_or_else(empty)), Cache::new(CACHED_TOKENS));
        Self { head, bases: Bases::new(storage), snapshots }
    }

    pub fn cut(&self) -> Arc<Cut> {
        self.head.read().cut.clone()
    }

    pub fn tick(&self) -> Tick {
        self.head.read().tick
    }

    pub fn now(&self) -> Snapshot {
        let Head { cut, token, tick, .. } = self.head.read().clone();
        Snapshot { token, cut, lower: tick, upper: tick }
    }

    /// Exactly the packs that `token` lists, and all that they depend on.
    pub fn at(&self, token: &Token) -> Result<Snapshot> {
        let now = self.now();
        if *now.token == *token {
            return Ok(now);
        }
        if !now.cut.covers(&token.packs) {
            fail!(Behind, "this node has not reached the token yet"; "try again, or ask another node");
        }
        self.snapshots.get_or_insert_with(&token.packs, || {
            let (mut cut, mut lower, mut upper) = (token.packs.clone(), now.lower, 0);
            for last in token.packs.iter() {
                self.bases.join_into(last, &mut cut)?;
                upper = upper.max(self.bases.tick(last)?);
            }
            for Position { stream, .. } in now.cut.beyond(&cut).iter() {
                lower = lower.min(self.bases.tick(Position { stream, number: cut.get(stream) + 1 })? - 1);
            }
            let token = Arc::new(Token { cluster: now.token.cluster, packs: token.packs.clone() });
            Ok(Snapshot { token, cut: Arc::new(cut), lower, upper })
        })
    }

    /// The packs that had been applied by a tick. It costs least for a recent one.
    pub fn cut_at(&self, tick: Tick) -> Result<Cut> {
        let of_stream = |Position { stream, number }| {
            let is_within = |number| {
                Result::<_>::Ok(number == 0 || self.bases.tick(Position { stream, number })? <= tick)
            };
            let (mut within, mut beyond) = (number, number + 1);
            while !is_within(within)? {
                (within, beyond) = (within.saturating_sub(2 * (beyond - within)), within);
            }
            while within + 1 < beyond {
                let middle = u64::midpoint(within, beyond);
                *if is_within(middle)? { &mut within } else { &mut beyond } = middle;
            }
            Ok(Position { stream, number: within })
        };
        self.cut().iter().map(of_stream).collect()
    }

    pub fn at_tick(&self, tick: Tick) -> Result<Snapshot> {
        let (cut, cluster) = (self.cut_at(tick)?, self.head.read().token.cluster);
        let token = Arc::new(Token { cluster, packs: cut.clone() });
        Ok(Snapshot { token, cut: Arc::new(cut), lower: tick, upper: tick })
    }

    /// The view as it was before any of the packs of its last so many milliseconds.
    pub fn before_last(&self, milliseconds: u64) -> Result<Snapshot> {
        let (now, time) = (self.now(), self.head.read().latest.0.saturating_sub(milliseconds));
        let packs = self.up_to(&now.cut, LogCursor { time, ..LogCursor::default() })?;
        self.at_tick(self.at(&Token { cluster: now.token.cluster, packs })?.lower)
    }

    pub fn tick_of(&self, applied: Position) -> Result<Tick> {
        self.bases.tick(applied)
    }

    pub fn applied(&self, position: Position) -> Result<Applied> {
        let height = self.bases.of(position)?.iter().chain([position]).map(|last| last.number).sum();
        Ok(Applied { height, position, tick: self.bases.tick(position)? })
    }

    /// The place in the log of a pack's first operation.
    fn cursor(&self, position: Position) -> Result<LogCursor> {
        let Dated { time, set_back } = self.dated(position)?;
        Ok(LogCursor {
            time,
            set_back,
            height: self.applied(position)?.height,
            position,
            ..LogCursor::default()
        })
    }

    /// The first in the log of those of `packs` that `cut` has.
    pub fn earliest(&self, packs: &[Position], cut: &Cut) -> Result<Option<LogCursor>> {
        let within = packs.iter().filter(|pack| cut.contains(**pack));
        Ok(within.map(|&pack| self.cursor(pack)).collect::<Result<Vec<_>>>()?.into_iter().min())
    }

    /// The packs of `cut` that are not after `last` in the log.
    pub fn up_to(&self, cut: &Cut, last: LogCursor) -> Result<Cut> {
        let of_stream = |Position { stream, number }| {
            let (mut within, mut beyond) = (0, number + 1);
            while within + 1 < beyond {
                let number = u64::midpoint(within, beyond);
                *if self.cursor(Position { stream, number })? <= last { &mut within } else { &mut beyond } =
                    number;
            }
            Ok(Position { stream, number: within })
        };
        let ends = cut.iter().map(of_stream).collect::<Result<Vec<_>>>()?;
        Ok(ends.into_iter().filter(|end| end.number > 0).collect())
    }

    /// That of the earliest pack which only `cut` has.
    pub fn first_time_between(&self, since: &Cut, cut: &Cut) -> Result<u64> {
        let first = |last: Position| self.time(Position { number: since.get(last.stream) + 1, ..last });
        cut.beyond(since).iter().try_fold(u64::MAX, |least, last| Ok(least.min(first(last)?)))
    }

    /// No pack's time is before that of one which it depends on.
    pub fn time(&self, position: Position) -> Result<u64> {
        Ok(self.dated(position)?.time)
    }

    pub fn dated(&self, position: Position) -> Result<Dated> {
        self.bases.dated(position)
    }

    /// The pack with the latest time, if no sound clock has reached that at `now`.
    pub fn pack_ahead_of(&self, now: u64) -> Option<Position> {
        let (time, pack) = self.head.read().latest;
        (time.saturating_sub(now) > SKEW).then_some(pack)
    }

    pub fn begin(&self) -> Advance {
        let Head { cut, token, tick, latest } = &*self.head.read();
        Advance {
            cut: Cut::clone(cut),
            last_packs: token.packs.clone(),
            depended_on: Cut::default(),
            tick: *tick,
            latest: *latest,
        }
    }

    pub fn add(
        &self,
        advance: &mut Advance,
        position: Position,
        rests_on: &Cut,
        time: u64,
    ) -> Result<Applied> {
        assert!(position.number == advance.cut.get(position.stream) + 1, "a stream is applied in order");
        assert!(advance.cut.covers(rests_on), "a pack is applied after those that it depends on");
        let mut dated = Dated { time, set_back: 0 };
        for base in rests_on.iter().chain([Position { number: position.number - 1, ..position }]) {
            dated = dated.max(self.dated(base)?);
        }
        if dated.time - time > SKEW {
            dated.set_back = dated.set_back.max(time);
        }
        if time > advance.latest.0 {
            advance.latest = (time, position);
        }
        advance.cut.add(position);
        advance.last_packs.add(position);
        advance.depended_on.join(rests_on);
        advance.tick += 1;
        Ok(Applied {
            height: self.bases.add(position, rests_on, advance.tick, dated)?,
            position,
            tick: advance.tick,
        })
    }

    pub fn publish(&self, Advance { cut, last_packs, depended_on, tick, latest }: Advance) {
        let (packs, mut head) = (last_packs.beyond(&depended_on), self.head.write());
        *head = Head {
            cut: Arc::new(cut),
            token: Arc::new(Token { cluster: head.token.cluster, packs }),
            tick,
            latest,
        };
    }

    pub fn is_unsaved(&self) -> bool {
        self.bases.has_moved()
    }

    /// For a commit, while no pack is being applied.
    pub fn save(&self) -> Head {
        self.bases.save_open();
        self.head.read().clone()
    }
}
