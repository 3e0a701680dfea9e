//! The lane that keeps the indexes of operations: by id, and by time, author, label and file. Nothing else in a batch
//! reads those.

use std::sync::Arc;

use ogv_core::api::LogCursor;
use ogv_core::{OpId, Result};

use super::lane::Worker;
use crate::history::{History, Lands, Made, Rows, Work};
use crate::operations::Operations;
use crate::slice::Sighting;
use crate::storage::FileIx;
use crate::timeline::{Applied, Dated};

pub struct Indexer {
    operations: Arc<Operations>,
    history: Arc<History>,
    pack: (Applied, Dated),
    rows: Rows,
}

pub enum Indexing {
    /// What follows is in this pack.
    Pack(Applied, Dated),
    Operation(Sighting),
    Made(Made),
    /// The operation at this place in its pack is in a file's log. If that is news, its author has done `work` there.
    InLog {
        ix: FileIx,
        op: OpId,
        stamp: u64,
        place: u32,
        work: Option<(Work, OpId)>,
    },
    /// An author has work in a file through another's edit.
    Credit(OpId, FileIx),
    Part(OpId),
    Claim(Lands),
    /// A claim, and its change if it is an attempt.
    Publish(OpId, Option<OpId>),
}

impl Indexer {
    pub fn new(operations: Arc<Operations>, history: Arc<History>) -> Self {
        Self { operations, history, pack: Default::default(), rows: Rows::default() }
    }
}

impl Worker for Indexer {
    type Job = Indexing;

    fn run(&mut self, job: Indexing) -> Result<()> {
        let Self { operations, history, pack: (pack, Dated { time, set_back }), rows } = self;
        let Applied { height, position, .. } = *pack;
        let at =
            |place| LogCursor { time: *time, set_back: *set_back, height, position, place, stored: None };
        match job {
            Indexing::Pack(pack, dated) => self.pack = (pack, dated),
            Indexing::Operation(sighting) => {
                if operations.add(sighting.id, sighting.is_staged, *pack)? {
                    history.add_operation(&sighting, at(sighting.place), rows);
                }
            }
            Indexing::Made(made) => history.add_change(at(made.place), made),
            Indexing::InLog { ix, op, stamp, place, work } => {
                if let (true, Some((work, author))) =
                    (history.add_patch(ix, (op, stamp), at(place), rows), work)
                {
                    history.add_work(work, author, ix);
                }
            }
            Indexing::Credit(author, ix) => history.add_work(Work::Edited, author, ix),
            Indexing::Part(op) => history.add_part(op, rows)?,
            Indexing::Claim(lands) => history.add_claim(lands, rows)?,
            Indexing::Publish(claim, change) => history.add_publish(claim, change, at(0))?,
        }
        Ok(())
    }
}
