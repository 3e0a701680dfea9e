//! Shows conflicts a page at a time, and decides those that were shown.

use std::sync::Arc;

use futures::TryStreamExt;
use ogv_client::{Client, Conflicts, rewritten};
use ogv_core::api::Target;
use ogv_core::{Conflict, ConflictId, Contender, FileId, FileView, Result, fail};
use ogv_edit::{Decision, Draft, Grain};

use crate::args::{self, path};
use crate::page::{LIST_BYTES, Page};
use crate::reading::none;
use crate::sides::rows;
use crate::{Agent, Memory};
use ogv_client::reader::replacement;

/// What a listing shows of one conflict.
const BRIEF_BYTES: usize = 800;

/// A page of conflicts, each in brief.
pub struct Listing {
    pub page: Page,
    pub count: usize,
    skip: usize,
}

impl Default for Listing {
    fn default() -> Self {
        Self { page: Page::new(usize::MAX), count: 0, skip: 0 }
    }
}

impl Listing {
    const LENGTH: usize = 4;

    /// Adds a file's `wanted` conflicts. Gives false if some did not fit.
    pub async fn add(
        &mut self,
        client: &Client,
        memory: &mut Memory,
        file: FileId,
        wanted: &(dyn Fn(&Conflict) -> bool + Sync),
    ) -> Result<bool> {
        if self.count == Self::LENGTH {
            return Ok(false);
        }
        let found = Arc::new(client.conflicts(Target::File(file), None).await?);
        for conflict in
            found.view.conflicts.iter().filter(|it| wanted(it)).skip(std::mem::take(&mut self.skip))
        {
            if self.count == Self::LENGTH {
                return Ok(false);
            }
            let mut brief = Page::new(BRIEF_BYTES);
            if !rows(&found, conflict).all(|row| brief.add(&row)) {
                brief.text += &format!("[cut short: `conflicts` with id={:?}]\n", conflict.id.short());
            }
            self.page.add(&brief.text);
            self.count += 1;
            memory.show_conflict(conflict.id, &found);
        }
        Ok(true)
    }
}

impl Memory {
    fn show_conflict(&mut self, id: ConflictId, found: &Arc<Conflicts>) {
        let operations: usize = found.operations.values().map(|signed| 3 * signed.bytes.len()).sum();
        self.conflicts.insert(id, found.clone(), found.view.lines.text.len() + operations);
    }

    fn shown_conflict(&self, prefix: &str) -> Option<(ConflictId, Arc<Conflicts>)> {
        let digits = prefix.to_ascii_lowercase();
        let mut meant = self.conflicts.keys().filter(|id| id.to_string().starts_with(&digits));
        let id = *meant.next().filter(|_| !digits.is_empty() && meant.next().is_none())?;
        Some((id, self.conflicts.get(&id)?.clone()))
    }
}

impl Agent {
    pub async fn show_conflicts(&self, asked: args::Conflicts) -> Result<String> {
        let (memory, client) = (&mut *self.memory.lock().await, self.latest().await?);
        let number = asked.page.unwrap_or(1).clamp(1, u32::MAX as usize);
        let (text, more) = match &asked.id {
            Some(id) => whole(client, memory, id, number).await?,
            None => list(client, memory, &asked, number).await?,
        };
        Ok(match more {
            true => format!("{text}[more: page={}]", number + 1),
            false if !text.is_empty() => text,
            false if number == 1 => none(client, "open conflicts", &asked.path).await?,
            false => "No more.".into(),
        })
    }
}

/// Contenders that came after the conflict was shown stay open.
pub async fn deciding(client: &Client, memory: &Memory, asked: args::Decide) -> Result<Draft> {
    let Some((id, found)) = memory.shown_conflict(&asked.id) else {
        fail!(Invalid, "a decision covers what you have seen; call `conflicts` with id={:?} first", asked.id);
    };
    let view = &found.view;
    let decision = match (asked.keep.as_deref(), asked.old, asked.new, asked.content) {
        (Some("all"), None, None, None) => Decision::All,
        (Some("merge"), None, None, None) => Decision::Merge(Grain::Words),
        (Some(name), None, None, None) => {
            Decision::Keep(client.contender(view, open(view, id)?, name).await?)
        }
        (None, Some(old), Some(new), None) => {
            let tree = in_tree(client, view, id).await?;
            let wish = replacement(&tree.lines.text, old, new, false);
            Decision::File(rewritten(&tree, &tree.lines.text, &[wish])?.unwrap_or_default())
        }
        (None, None, None, Some(content)) => {
            let tree = in_tree(client, view, id).await?;
            let contenders =
                Vec::from_iter(open(view, id)?.contenders.iter().map(|it| view.source(it.source).edit));
            let is_own =
                |by: &ogv_core::Source| by.author == client.signer().author || contenders.contains(&by.edit);
            Decision::File(memory.files.merged(&tree, asked.version.as_deref(), content, is_own)?)
        }
        _ => fail!(Invalid, "give one of: `keep`, `old` with `new`, or `content`"),
    };
    client.deciding(view, id, &decision).await
}

/// The file that a merge is written into: where two claim a path, the one that has it.
async fn in_tree(client: &Client, view: &FileView, id: ConflictId) -> Result<FileView> {
    Ok(client.other_files(view, id).await?.pop().unwrap_or_else(|| view.clone()))
}

fn open(view: &FileView, id: ConflictId) -> Result<&Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => fail!(NotFound, "conflict {} has been decided; list the conflicts again", id.short()),
    }
}

async fn list(
    client: &Client,
    memory: &mut Memory,
    asked: &args::Conflicts,
    number: usize,
) -> Result<(String, bool)> {
    let author = asked.mine.then_some(client.signer().author);
    let mut outlines = client.conflicted(path(&asked.path), author);
    let mut listing = Listing { skip: (number - 1) * Listing::LENGTH, ..Listing::default() };
    while let Some(ogv_core::api::Conflicted { view, .. }) = outlines.try_next().await? {
        let is_asked = |it: &Contender| author.is_none_or(|author| view.source(it.source).author == author);
        let ids = view.conflicts.iter().filter(|it| it.contenders.iter().any(is_asked)).map(|it| it.id);
        let ids = std::collections::BTreeSet::from_iter(ids);
        if ids.len() <= listing.skip {
            listing.skip -= ids.len();
        } else if !listing.add(client, memory, view.file, &|conflict| ids.contains(&conflict.id)).await? {
            return Ok((listing.page.text, true));
        }
    }
    Ok((listing.page.text, false))
}

/// The first page fetches the conflict, and the others go on with that same state of it.
async fn whole(client: &Client, memory: &mut Memory, prefix: &str, number: usize) -> Result<(String, bool)> {
    let (id, found) = match memory.shown_conflict(prefix) {
        Some(shown) if number > 1 => shown,
        shown => {
            let (file, id) = match shown {
                Some((id, found)) => (found.view.file, id),
                None => client.find_conflict(prefix).await?,
            };
            (id, Arc::new(client.conflicts(Target::File(file), None).await?))
        }
    };
    let (mut rows, mut page) = (rows(&found, open(&found.view, id)?).peekable(), Page::new(0));
    for _ in 0..number {
        page = Page::new(LIST_BYTES);
        while rows.next_if(|row| page.add(row)).is_some() {}
        if page.text.is_empty() {
            break;
        }
    }
    memory.show_conflict(id, &found);
    Ok((page.text, rows.peek().is_some()))
}
