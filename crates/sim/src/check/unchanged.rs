//! A claim that lists what it read is published only on a cut where those paths are as it read them.

use anyhow::{Result, ensure};
use ogv_core::{Basis, Body, Cut, Step};

use super::Truth;
use crate::history::Counts;

pub fn check(truth: &mut Truth, counts: &mut Counts) -> Result<()> {
    for signed in Vec::from_iter(truth.packs.iter().flat_map(|(_, ops)| ops).copied()) {
        let Body::Step { claim, step } = signed.op.body else { continue };
        let read = truth.signed(claim).and_then(|claim| claim.op.claim()?.read.as_ref());
        let Some(Basis { cut, paths }) = read else { continue };
        counts.add("claims withdrawn as what they read had changed", (step == Step::Withdraw).into());
        if step == Step::Publish {
            let mut files_at = |packs: &Cut| {
                let mut files = truth.tree(&truth.close(packs)?)?;
                files.retain(|(path, ..)| paths.iter().any(|scope| path.is_within(scope)));
                anyhow::Ok(files)
            };
            let (then, now) = (files_at(cut)?, files_at(&signed.op.rests_on)?);
            ensure!(then == now, "Unchanged: {claim:?} read\n  {then:?}\nand was published on\n  {now:?}");
            counts.add("claims published as what they read was unchanged", 1);
        }
    }
    Ok(())
}
