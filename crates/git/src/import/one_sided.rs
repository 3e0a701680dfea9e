//! Merges that keep one parent's tree, as `git merge -s ours` does.
//!
//! Such a merge takes back all that the other parents bring, and nobody has looked at that. So where it is people's work,
//! the file's change is held.

use ogv_core::{Cut, FileId, Result, Source, Token};

use super::importer::Importer;
use crate::export::trailers::exports_in;
use crate::source::Commit;

impl Importer<'_> {
    pub(super) async fn note_one_sided(&mut self, commit: &Commit) -> Result<()> {
        let git = self.git;
        for &kept in commit.parents.iter().filter(|_| commit.parents.len() > 1) {
            if git.tree(Some(kept))? != commit.tree {
                continue;
            }
            for &other in &commit.parents {
                if git.tree(Some(other))? != commit.tree
                    && self.newest_export()?.is_some()
                    && !git.is_ancestor(other, kept)?
                {
                    let exports = exports_in(git, self.client.signer().repository, kept)?;
                    let cuts = exports.into_iter().filter_map(|(_, cut)| self.cut_here(cut));
                    let mut had = Cut::default();
                    cuts.for_each(|cut| had.join(&cut.packs));
                    if !had.is_empty() {
                        had = self.client.at(Token { packs: had, ..self.client.token() }).cut().await?.0;
                    }
                    self.stretch.one_sided.push(had);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Whether a touched file has work of people's that came to Git only through a parent which such a merge discards.
    pub(super) async fn is_discarded(&mut self, id: FileId) -> Result<bool> {
        if self.stretch.one_sided.is_empty() {
            return Ok(false);
        }
        let exported = self.exported_cut().await?.unwrap_or_default();
        let is_dropped = |edit: &Source| {
            let pack = edit.receipt.position;
            edit.vouched.is_none()
                && exported.contains(pack)
                && self.stretch.one_sided.iter().any(|had| !had.contains(pack))
        };
        Ok(self.stretch.files[&id].start.view.sources.iter().any(is_dropped))
    }
}
