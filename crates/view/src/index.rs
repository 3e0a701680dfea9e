//! The index of operations by id, and the frontier hash that counts each of them once.

use ogv_core::{LtHash, OpId, Position, Result, Shard, fail};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::rows::Key;
use crate::{Config, Moment, Slice, View};

/// Where an operation is stored: of several copies, the one that all its children come after.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Located {
    pub position: Position,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Standing {
    /// It counts in every cut that holds this pack: its own, or for a staged part its `Publish`'s.
    Counts(Position),
    Unpublished,
}

#[derive(Default, Serialize, Deserialize)]
struct Row {
    staged: bool,
    /// A retry may be stored again. The operation is in a cut if any copy is.
    copies: Vec<Position>,
}

/// One copy of an operation, and whether the view had seen another before it.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    op: OpId,
    position: Position,
    repeat: bool,
}

/// The sightings between two marks, and the frontier after them.
#[derive(Serialize, Deserialize)]
struct Tally {
    previous: u64,
    frontier: Frontier,
    sightings: Vec<Sighting>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Frontier {
    pub hash: LtHash,
    pub count: u64,
}

impl Frontier {
    fn add(&mut self, op: OpId) {
        self.hash.insert(&op.0);
        self.count += 1;
    }
}

#[derive(Serialize, Deserialize)]
pub struct Index {
    frontier: Frontier,
    tally: u64,
    sightings: Vec<Sighting>,
}

/// What some slices add to the index, worked out before the state is locked.
#[derive(Default)]
pub struct Additions {
    rows: FxHashMap<OpId, Row>,
    sightings: Vec<Sighting>,
    frontier: Frontier,
}

impl Index {
    pub fn new(config: &Config) -> Self {
        Self { frontier: first_frontier(config), tally: 0, sightings: Vec::new() }
    }

    pub fn count(&self) -> u64 {
        self.frontier.count
    }

    pub fn close_tally(&mut self, log: &Log) -> u64 {
        let sightings = std::mem::take(&mut self.sightings);
        self.tally = log.append(&Tally { previous: self.tally, frontier: self.frontier.clone(), sightings });
        self.tally
    }
}

/// The genesis is in every cut, and in no pack.
fn first_frontier(config: &Config) -> Frontier {
    let mut frontier = Frontier::default();
    if config.shards.contains(Shard::of_op(config.genesis.id)) {
        frontier.add(config.genesis.id);
    }
    frontier
}

impl View {
    pub(crate) fn look_up_ahead(&self, slice: &mut Slice) -> Result<()> {
        slice.absent_after =
            self.rows.absent_after(slice.operations.iter().map(|&(op, _)| Key::Operation(op)))?;
        Ok(())
    }

    pub(crate) fn index_additions(&self, slices: &[Slice]) -> Result<Additions> {
        let mut new = Additions::default();
        for slice in slices {
            for &(op, staged) in &slice.operations {
                let known = new
                    .rows
                    .remove(&op)
                    .map_or_else(|| self.row_unless(op, slice.absent_after), |row| Ok(Some(row)))?;
                let repeat = known.is_some();
                if !repeat {
                    new.frontier.add(op);
                }
                let mut row = known.unwrap_or(Row { staged, copies: Vec::new() });
                // A later copy in the same stream is in no cut that the earlier one is not in.
                if !row.copies.iter().any(|copy| copy.stream == slice.position.stream) {
                    row.copies.push(slice.position);
                    new.sightings.push(Sighting { op, position: slice.position, repeat });
                }
                new.rows.insert(op, row);
            }
        }
        Ok(new)
    }

    pub(crate) fn add_to_index(&self, index: &mut Index, new: Additions) {
        new.rows.iter().for_each(|(op, row)| self.rows.put(Key::Operation(*op), row));
        index.sightings.extend(new.sightings);
        if new.frontier.count > 0 {
            index.frontier.hash.merge(&new.frontier.hash);
            index.frontier.count += new.frontier.count;
        }
    }

    fn row(&self, op: OpId) -> Result<Option<Row>> {
        self.row_unless(op, None)
    }

    fn row_unless(&self, op: OpId, absent_after: Option<u64>) -> Result<Option<Row>> {
        if op == self.config.genesis.id {
            return Ok(Some(Row { staged: false, copies: vec![Position::default()] }));
        }
        self.rows.get_unless(Key::Operation(op), absent_after)
    }

    /// Where `op` is stored, if it is in `moment`.
    pub fn locate(&self, op: OpId, moment: &Moment) -> Result<Option<Located>> {
        let inside = |position: &Position| moment.cut.contains(*position);
        let Some(Row { staged, copies }) = self.row(op)? else { return Ok(None) };
        let mut copies: Vec<Position> = copies.into_iter().filter(inside).collect();
        if copies.len() > 1 {
            let placed = copies.iter().map(|&copy| self.placed(copy)).collect::<Result<Vec<_>>>()?;
            copies = placed.into_iter().min().map(|first| first.position).into_iter().collect();
        }
        let Some(position) = copies.pop() else { return Ok(None) };
        let counts = if staged { self.rows.get(Key::Published(op))?.filter(inside) } else { Some(position) };
        Ok(Some(Located { position, standing: counts.map_or(Standing::Unpublished, Standing::Counts) }))
    }

    /// The one operation from `first` to `last` that is in `moment`.
    pub fn find(&self, mut first: OpId, last: OpId, moment: &Moment) -> Result<Option<OpId>> {
        if first > last {
            return Ok(None);
        }
        let mut found = Some(self.config.genesis.id).filter(|genesis| (first..=last).contains(genesis));
        while let Some(op) = self.rows.first_operation(first, last)? {
            if self.locate(op, moment)?.is_some()
                && let Some(other) = found.replace(op).filter(|other| *other != op)
            {
                fail!(Ambiguous, "both {other} and {op} start with that; give more digits");
            }
            let Some(carry) = op.0.iter().rposition(|&byte| byte < u8::MAX).filter(|_| op < last) else {
                break;
            };
            first = op;
            first.0[carry] += 1;
            first.0[carry + 1..].fill(0);
        }
        Ok(found)
    }

    /// The frontier of the newest mark inside `moment`, and the sightings since then that it holds.
    pub(crate) fn frontier_at(&self, moment: &Moment) -> Result<Frontier> {
        let mut state = self.state.write();
        self.mark_locked(&mut state)?;
        let (inside, beyond) = state.timeline.around(&moment.cut);
        let (first, mut next) = (inside.tally, beyond.expect("the view's own cut is marked").tally);
        drop(state);
        let mut frontier = match first {
            0 => first_frontier(&self.config),
            _ => self.log.read::<Tally>(first)?.frontier,
        };
        while next > first {
            let tally: Tally = self.log.read(next)?;
            for Sighting { op, position, repeat } in tally.sightings {
                let first_copy = || {
                    let copies = self.row(op)?.unwrap_or_default().copies;
                    Ok::<_, ogv_core::Error>(copies.into_iter().find(|copy| moment.cut.contains(*copy)))
                };
                if moment.cut.contains(position) && (!repeat || first_copy()? == Some(position)) {
                    frontier.add(op);
                }
            }
            next = tally.previous;
        }
        Ok(frontier)
    }
}
