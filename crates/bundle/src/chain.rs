//! Several bundles of one repository, of which some may have only what an earlier one lacks.

use std::path::PathBuf;

use ogv_core::{Cut, Pack, Result, Signed, fail};

use crate::Reader;

/// Bundles in an order in which each finds its base in those before it.
pub struct Chain {
    pub genesis: Signed,
    pub(crate) links: Vec<Reader>,
}

impl Chain {
    /// Takes the files in any order. It finds a gap before any pack is read.
    pub fn open(files: &[PathBuf]) -> Result<Self> {
        let links = files.iter().map(|file| Reader::open(file)).collect::<Result<Vec<_>>>()?;
        let Some(first) = links.first() else { fail!(Invalid, "no bundle is named") };
        if let Some(other) = links.iter().find(|link| link.genesis.id != first.genesis.id) {
            let (first, other) = (first.path().display(), other.path().display());
            fail!(
                WrongRepository,
                "{first} and {other} are of different repositories; give them one at a time"
            );
        }
        let genesis = first.genesis.clone();
        // Whole bundles need no look at their ends, so they may be pipes.
        let is_in_order = links.iter().all(|link| link.base().is_none());
        Ok(Self { genesis, links: if is_in_order { links } else { in_order(links)? } })
    }

    /// Refuses bundles whose union is a cut that no cluster has had, such as those of a repository and of its used copy.
    pub fn require_one_line(&self) -> Result<()> {
        if self.links.len() == 1 {
            return Ok(());
        }
        let ends =
            self.links.iter().map(|link| Ok((link.end()?, link.path()))).collect::<Result<Vec<_>>>()?;
        let (last, newest) = ends.iter().max_by_key(|(end, _)| packs_in(end)).expect("a chain has a link");
        if let Some((_, other)) = ends.iter().find(|(end, _)| !last.covers(end)) {
            fail!(
                Invalid, "{} and {} are of no one chain, as each has work that the other lacks", other.display(), newest.display();
                "restore one, and bring in the other with `ogv bundle import`"
            );
        }
        Ok(())
    }

    /// The packs of one bundle after another, so those that two have come twice.
    pub fn packs(self) -> impl Iterator<Item = Result<Pack>> + Send {
        self.links.into_iter().flatten()
    }
}

fn packs_in(cut: &Cut) -> u128 {
    cut.iter().map(|last| u128::from(last.number)).sum()
}

fn in_order(mut rest: Vec<Reader>) -> Result<Vec<Reader>> {
    rest.sort_by_key(|link| link.base().map(|base| packs_in(&base.cut)));
    let (mut ordered, mut cut) = (Vec::new(), Cut::default());
    while let Some(next) = rest.iter().position(|link| link.base().is_none_or(|base| cut.covers(&base.cut))) {
        let link = rest.remove(next);
        cut.join(&link.end()?);
        ordered.push(link);
    }
    if let Some((link, base)) =
        rest.first().and_then(|link| Some((link.path().display(), &link.base()?.name)))
    {
        fail!(
            Invalid, "the chain has a gap: {link} goes on from {base:?}, and no bundle here has all that that one had";
            "give every bundle of the chain, back to a full one"
        );
    }
    Ok(ordered)
}
