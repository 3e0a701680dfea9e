//! The operations on a file, in an order that depends on the cut alone.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ogv_core::api::Target;
use ogv_core::{OpId, Position, Result};

use crate::timeline::Placed;
use crate::{Moment, View};

impl View {
    /// The file's last `count` patches, by descending pack. An operation is there once for each copy and track.
    pub fn history(&self, target: &Target, count: usize, moment: &Moment) -> Result<Vec<(OpId, Position)>> {
        let ix = self.find_served(target, moment)?;
        let tails = self.with_names(moment, |names| {
            Ok([names.files.get(ix).names.tail, names.files.get(ix).content.tail])
        })?;
        let mut last = BinaryHeap::new();
        for tail in tails {
            for link in self.links(tail, 0) {
                let (offset, link) = link?;
                let lowest =
                    last.peek().map_or(0, |Reverse((pack, ..)): &Reverse<(Placed, u64, OpId)>| pack.height);
                if last.len() == count && link.height + link.overhang < lowest {
                    break;
                }
                if moment.cut.contains(link.position) {
                    let pack = Placed { height: link.height, position: link.position };
                    last.push(Reverse((pack, offset, self.patch(&link.body)?.op)));
                }
                if last.len() > count {
                    last.pop();
                }
            }
        }
        Ok(last.into_sorted_vec().into_iter().map(|Reverse((pack, _, op))| (op, pack.position)).collect())
    }
}
