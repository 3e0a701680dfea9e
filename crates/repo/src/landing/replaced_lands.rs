//! Writes and reads the label by which a land names the held ones that it replaces. See [`REPLACES_LABEL`].

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{EditId, FileView, Result};
use ogv_edit::{REPLACES_LABEL, Replaces, list_replaced, may_have_twins, replaced_ops};

use crate::Client;
use crate::deciding::reading::Reading;

impl Client {
    /// This client, with the label of a land that replaces these edits.
    pub(crate) fn replacing(&self, replaced: BTreeSet<EditId>) -> Client {
        let mut labels = (*self.labels).clone();
        if !replaced.is_empty() {
            labels.insert(REPLACES_LABEL.into(), list_replaced(replaced));
        }
        self.with_labels(labels)
    }

    pub(crate) async fn replaces_around(&self, reading: &Reading) -> Result<Replaces> {
        self.replaces_in(&Vec::from_iter([&reading.view].into_iter().chain(&reading.others))).await
    }

    /// What a decision must know of the writers in some files. It reads no operation unless one key has written a
    /// held line's text twice.
    pub(crate) async fn replaces_in(&self, views: &[&FileView]) -> Result<Replaces> {
        let (writers, mut replaces) = (may_have_twins(views), Replaces::new());
        if writers.is_empty() {
            return Ok(replaces);
        }
        let authors = self.authors(Vec::from_iter(writers.iter().map(|(it, _)| it.author))).await?;
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for writer in writers {
            by_key.entry(authors.get(writer.0.author).grant.key).or_default().push(writer);
        }
        let (mut wanted, mut lists) = (BTreeSet::new(), BTreeMap::new());
        for own in by_key.values().filter(|own| own.iter().any(|it| it.0.edit.op != own[0].0.edit.op)) {
            // What is older than every held edit replaces none of them.
            let first = own.iter().filter(|(_, is_held)| *is_held).map(|(it, _)| it.stamp).min();
            let later = own.iter().filter(|(it, _)| first.is_some_and(|first| it.stamp >= first));
            wanted.extend(later.map(|(it, _)| it.edit.op));
        }
        for (id, signed) in self.by_id(wanted).await? {
            // A part that was saved ahead has no labels of its own.
            let head = self.head_with(signed).await?;
            if let Some(list) = head.op.labels.get(REPLACES_LABEL) {
                replaces.insert(id, self.with_forerunners(list, &mut lists).await?);
            }
        }
        Ok(replaces)
    }

    /// A list of replaced edits, with all that those had replaced. `lists` has the labels that have been read.
    async fn with_forerunners(&self, list: &str, lists: &mut BTreeMap<String, String>) -> Result<String> {
        let (mut all, mut todo) = (BTreeSet::new(), vec![list.to_owned()]);
        while let Some(list) = todo.pop() {
            let is_new = all.insert(list.clone());
            for short in Vec::from_iter(replaced_ops(&list).filter(|_| is_new)) {
                if !lists.contains_key(short) {
                    let label = match self.find(short).await {
                        // Anyone can write anything in a label.
                        Err(error) if !error.retryable() => None,
                        op => self
                            .head_with(self.operation(op?).await?)
                            .await?
                            .op
                            .labels
                            .get(REPLACES_LABEL)
                            .cloned(),
                    };
                    lists.insert(short.into(), label.unwrap_or_default());
                }
                todo.push(lists[short].clone());
            }
        }
        Ok(Vec::from_iter(all).join(" "))
    }
}
