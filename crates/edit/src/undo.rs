//! Taking operations back.
#![allow(unused)]

use std::collections::BTreeSet;

use ogv_core::{FileView, OpId, Result, Signed};

use crate::Draft;

impl Draft {
    /// Takes back what is left of `undone` in one file. `history` is every operation on the file.
    pub fn undo(&mut self, view: &FileView, history: &[Signed], undone: &BTreeSet<OpId>) -> Result<()> {
        todo!()
    }
}
