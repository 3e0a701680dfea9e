//! Foresees what the nodes would refuse, for a key's limits or for a protected path.

use std::collections::BTreeSet;

use ogv_core::api::{Target, Whose};
use ogv_core::branch::only_by_a_merge;
use ogv_core::{Edit, EditId, Result, Wanted};

use crate::{Client, Plan};

impl Client {
    /// It is for a dry run, and for a change whose first operations would stay if its last were refused.
    pub(crate) async fn refuse_the_forbidden(&self, Plan { draft, decides, .. }: &Plan) -> Result<()> {
        let (main, is_main) = (self.live().on_main(), self.branch_name().is_none());
        let (mut keys, rules) =
            futures::try_join!(main.keys(Whose::Grant(self.signer().author)), main.protections())?;
        let Some(own) = keys.pop().filter(|_| !draft.is_empty()) else { return Ok(()) };
        let (grant, limits, rules) = (own.author.grant, own.limits, if is_main { rules } else { Vec::new() });
        limits.require_writer(&grant.name, is_main)?;
        if limits.write.is_none() && rules.is_empty() {
            return Ok(());
        }
        // An admin may give up what is held in a protected path. Only a node can tell whether a draft does just that.
        let may_drop =
            grant.admin && (!decides.is_empty() || draft.edits().all(|it| !it.settles().is_empty()));
        let (mut paths, mut files) = (BTreeSet::new(), BTreeSet::new());
        for edit in draft.all_edits() {
            let is_new = matches!(edit, Edit::Create { .. });
            if is_new || !may_drop || !edit.hunks().is_empty() {
                paths.extend(edit.entry().map(|it| it.path.clone()).into_iter().chain(edit.leads_to()));
                files.extend((!is_new).then(|| edit.file(EditId::default())));
            }
        }
        let name_of = |file| (Target::File(file), Wanted { lines: Some(0..0), ..Wanted::default() });
        let reads = Vec::from_iter(files.into_iter().map(name_of));
        paths.extend(self.live().read_each(reads).await?.into_iter().flatten().map(|it| it.last_entry.path));
        for path in &paths {
            if !limits.may_write(path) {
                return Err(limits.refusal(&grant.name, path));
            }
            if let Some(protected) = rules.iter().find_map(|it| it.rule.met_by([path])) {
                return Err(only_by_a_merge(path, protected));
            }
        }
        Ok(())
    }
}
