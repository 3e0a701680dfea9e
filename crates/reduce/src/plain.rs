//! The definition.
#![allow(unused)]
use crate::Claim;
use alloc::collections::BTreeMap;
use ogv_core::*;
pub struct Replay;
impl Replay {
    pub fn new(file: FileId, patches: &[Patch]) -> Self {
        todo!()
    }
    pub fn claim(&self) -> Option<Claim> {
        todo!()
    }
    pub fn leaves(&self, rival: Option<&Claim>) -> Leaves {
        todo!()
    }
    pub fn rivals(claims: impl IntoIterator<Item = Claim>) -> BTreeMap<FileId, Claim> {
        todo!()
    }
    pub fn sums<'a>(operations: impl IntoIterator<Item = &'a Signed>) -> Sums {
        todo!()
    }
}
