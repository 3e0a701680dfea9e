//! The names by which a decision keeps a contender. A name that fits two sides is refused.

use std::collections::BTreeSet;

use ogv_core::{Conflict, EditId, FileView, Proposal, Result, Source, fail};
use ogv_edit::kept_with;

use crate::deciding::decide::contenders;
use crate::deciding::reading::{Reading, open};
use crate::{Client, report};

/// The most contenders that a refusal names.
const LISTED: usize = 4;

/// A contender that a name fits. Drops sort last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Named {
    is_a_drop: bool,
    edit: EditId,
    in_tree: bool,
}

impl Named {
    /// Whether the two are one side. A held change is taken whole, and a decision goes with its drops.
    fn stands_for(&self, other: &Self, is_change: bool) -> bool {
        let goes_with_it = other.in_tree || other.is_a_drop || other.edit == self.edit;
        self.in_tree == other.in_tree && (is_change || self.edit.op == other.edit.op && goes_with_it)
    }
}

fn short_edit(edit: EditId) -> String {
    format!("{}.{}", edit.op.short(), edit.index)
}

impl report::Conflict {
    /// The short id by which to keep one of its contenders: its operation's, or its edit's if that has another side here.
    pub fn id_of(&self, contender: &report::Contender) -> String {
        let op = contender.credit.op;
        let is_another =
            |it: &report::Contender| it.edit != contender.edit && !(it.in_tree && contender.in_tree);
        match self.contenders.iter().any(|it| it.credit.op == op && is_another(it)) {
            true => short_edit(contender.edit),
            false => op.short().to_string(),
        }
    }
}

impl Client {
    /// The contender that `name` means: the start of the id of its operation or of its whole change, or its author's
    /// name. If one operation has several, a dot and the number of an edit tell them apart.
    #[ogv_core::boxed]
    pub async fn contender(&self, view: &FileView, conflict: &Conflict, name: &str) -> Result<EditId> {
        self.meant(&self.reading_of(view.clone(), conflict.id).await?, name).await
    }

    pub(crate) async fn meant(&self, reading: &Reading, name: &str) -> Result<EditId> {
        let case = reading.case();
        let implied = case.files().flat_map(|(view, _)| case.implied(view)).map(|it| (it.source(), None));
        let all =
            Vec::from_iter(contenders(reading).map(|(source, each)| (source, Some(each))).chain(implied));
        if let Some((source, _)) =
            name.parse().ok().and_then(|edit| all.iter().find(|(source, _)| source.edit == edit))
        {
            return Ok(source.edit);
        }
        let authors = self.authors(Vec::from_iter(all.iter().map(|it| it.0.author))).await?;
        // Ids are printed in lower case, so a name with a capital is not also the start of one.
        let is_a_name = all.iter().any(|(source, _)| authors.name(source) == name);
        let digits = if is_a_name { name.into() } else { name.to_ascii_lowercase() };
        let numbered =
            digits.split_once('.').and_then(|(digits, index)| Some((digits, Some(index.parse().ok()?))));
        let (digits, index): (&str, Option<u32>) = numbered.unwrap_or((&digits, None));
        let has_the_id = |edit: EditId| {
            !digits.is_empty()
                && edit.op.to_string().starts_with(digits)
                && index.is_none_or(|it| it == edit.index)
        };
        let is_named = |source: &Source| {
            let sponsor = authors.get(source.author).sponsor.as_ref();
            has_the_id(source.edit)
                || authors.name(source) == name
                || sponsor.is_some_and(|sponsor| format!("{sponsor}/{}", authors.name(source)) == name)
        };
        let mut parts = BTreeSet::new();
        if !all.iter().any(|(source, _)| is_named(source)) {
            match self.find(name).await {
                Err(error) if !error.retryable() => {}
                found => {
                    parts.extend(self.change_of(found?).await?.operations.iter().map(|signed| signed.id))
                }
            }
        }
        let named = Vec::from_iter(
            all.iter().filter(|(source, _)| is_named(source) || parts.contains(&source.edit.op)),
        );
        // The end of a held chain stands for all of it, and any edit of a held change for the whole.
        let is_change = open(&reading.view, reading.id)?.change.is_some();
        let under =
            named.iter().flat_map(|(_, each)| *each).flat_map(|each| &each.builds_on).filter(|_| !is_change);
        let under = BTreeSet::from_iter(under);
        let mut ends = Vec::from_iter(
            named.iter().filter(|(_, each)| each.is_none_or(|each| !under.contains(&each.source))),
        );
        // So does the last of a chain that forks.
        let held = Vec::from_iter(named.iter().flat_map(|(_, each)| *each).filter(|each| !each.in_tree));
        let draft = self.draft_for([&reading.view]).await?;
        let takes_all = |each: &ogv_core::Contender| {
            each.keeps.len() + 1 >= ends.len()
                && kept_with(&draft, &reading.view, &held, each).len() == ends.len()
        };
        if let Some(last) = ends.iter().copied().find(|(_, each)| !is_change && each.is_some_and(takes_all)) {
            ends = vec![last];
        }
        let mut meant = Vec::from_iter(ends.into_iter().map(|(source, each)| Named {
            is_a_drop: each.is_some_and(|each| each.proposal == Proposal::Drop),
            edit: source.edit,
            in_tree: each.is_none_or(|each| each.in_tree),
        }));
        meant.sort();
        let Some(first) = meant.first() else {
            fail!(NotFound, "{name:?} is no contender in this conflict"; "choose one that it lists");
        };
        if !meant.iter().all(|other| first.stands_for(other, is_change)) {
            let ids = meant.iter().take(LISTED).map(|it| short_edit(it.edit));
            fail!(
                Ambiguous, "{name:?} could be {} contenders", meant.len();
                "give one of them, such as {}", Vec::from_iter(ids).join(" or ")
            );
        }
        Ok(first.edit)
    }
}
