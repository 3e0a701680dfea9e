//! The rows of several sorted sources as one sequence, in which the newest source that has a key decides.

use std::collections::VecDeque;

use ogv_core::Result;

use super::run::Cursor;
use super::{KeyBytes, Value};

/// At a row.
pub enum Source {
    Memory(VecDeque<(KeyBytes, Option<Value>)>),
    Run(Cursor),
}

impl Source {
    fn key(&self) -> &[u8] {
        match self {
            Source::Memory(rows) => &rows[0].0,
            Source::Run(cursor) => cursor.key(),
        }
    }

    fn value(&self) -> Option<&[u8]> {
        match self {
            Source::Memory(rows) => rows[0].1.as_deref(),
            Source::Run(cursor) => cursor.value(),
        }
    }

    fn advance(&mut self) -> Result<bool> {
        match self {
            Source::Memory(rows) => Ok(rows.pop_front().is_some() && !rows.is_empty()),
            Source::Run(cursor) => cursor.advance(),
        }
    }
}

pub struct Merge {
    /// Newest first.
    sources: Vec<Source>,
    /// Those that have rows left, by their keys and then newest first.
    order: Vec<usize>,
}

impl Merge {
    pub fn new(newest_first: Vec<Source>) -> Self {
        let mut order = Vec::from_iter(0..newest_first.len());
        order.sort_by_key(|&source| newest_first[source].key());
        Self { sources: newest_first, order }
    }

    /// The first row that is left. Its value is `None` if it is deleted.
    pub fn peek(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.order.first().map(|&first| (self.sources[first].key(), self.sources[first].value()))
    }

    pub fn advance(&mut self) -> Result<()> {
        let key =
            |merge: &Self, place: usize| merge.order.get(place).map(|&it| merge.sources[it].key().len());
        while key(self, 1) == key(self, 0)
            && self.sources[self.order[1]].key() == self.sources[self.order[0]].key()
        {
            self.step(1)?;
        }
        self.step(0)
    }

    fn step(&mut self, mut place: usize) -> Result<()> {
        let Self { sources, order } = self;
        if !sources[order[place]].advance()? {
            order.remove(place);
            return Ok(());
        }
        let rank = |source: usize| (sources[source].key(), source);
        while place + 1 < order.len() && rank(order[place + 1]) < rank(order[place]) {
            order.swap(place, place + 1);
            place += 1;
        }
        Ok(())
    }
}
