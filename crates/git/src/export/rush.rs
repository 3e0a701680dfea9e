//! Shares what a rush has changed among its authors.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::{Authors, CheckedOut, Client};
use ogv_core::api::{Changed, Content, OpKind, Summary, Target};
use ogv_core::{Code, Cut, FileView, OpId, Result, Source, Wanted, split_lines};
use ogv_edit::predict::items;

use super::groups::{Group, Share, may_hold_or_release, name, traders};
use super::steps::MOST_FILES;

/// The text that one rush may read, to give lines of one file to several authors. Each round may also store so much.
pub const SHARED_BYTES: usize = 16 << 20;
/// What rounds do not store is saved up for a later one, as far as this. It is all in memory at once.
pub const SAVED_BYTES: usize = 256 << 20;
/// Files that are read at once.
const TOGETHER: usize = 32;

/// A group for each author's own files, and the files that are left to the `exporter`. A decision or an undo brings in
/// others' lines, so its files are nobody's own.
pub fn by_author<'s>(
    authors: &Authors,
    ops: &'s [Summary],
    changed: &[Changed],
    exporter: &str,
) -> (BTreeMap<String, Group<'s>>, Vec<Changed>) {
    let mut owners = BTreeMap::from_iter(traders(changed).into_iter().map(|file| (file, None)));
    for op in ops {
        let author = Some(name(authors, op)).filter(|name| name != exporter && !may_hold_or_release(op));
        for (file, _) in &op.files {
            owners.entry(*file).or_insert(author.clone()).take_if(|owner| author.as_ref() != Some(owner));
        }
    }
    let (mut groups, mut rest) = (BTreeMap::<_, Group>::new(), Vec::new());
    let mut owned = BTreeMap::new();
    for each in changed {
        match owners.get(&each.file).and_then(Option::as_ref) {
            Some(owner) => {
                owned.insert(each.file, owner);
                groups.entry(owner.clone()).or_default().changed.push(each.clone());
            }
            None => rest.push(each.clone()),
        }
    }
    for op in ops {
        if let Some(owner) = op.files.iter().find_map(|(file, _)| owned.get(file)) {
            groups.entry(String::clone(owner)).or_default().ops.push(op);
        }
    }
    (groups, rest)
}

/// Lots whose files can be fetched at once. A group with more files than that becomes several.
pub fn in_lots<'s>(shares: impl Iterator<Item = Share<'s>>) -> Vec<Vec<Share<'s>>> {
    let (mut lots, mut room) = (Vec::new(), 0);
    for (author, Group { ops, changed, mut partial, .. }) in shares {
        for some in changed.chunks(MOST_FILES) {
            if some.len() > room {
                lots.push(Vec::new());
                room = MOST_FILES;
            }
            room -= some.len();
            let files = BTreeSet::from_iter(some.iter().map(|it| it.file));
            let partial = partial.extract_if(.., |it| files.contains(&it.file)).collect();
            let group = Group { ops: ops.clone(), changed: some.to_vec(), partial, ..Group::default() };
            lots.last_mut().expect("one has room").push((author.clone(), group));
        }
    }
    lots
}

/// Gives each author their new lines in the `shared` files. That takes a version of the file for each, as far as `room`
/// has bytes for. The rush begins after the cut `since`.
pub async fn share_lines<'s>(
    exact: &Client,
    (ops, since, exporter): (&'s [Summary], &Cut, &str),
    shared: &[Changed],
    groups: &mut BTreeMap<String, Group<'s>>,
    room: &mut usize,
) -> Result<()> {
    let places = BTreeMap::from_iter(ops.iter().enumerate().map(|(place, op)| (op.id, place)));
    let (authors, mut worked_on) =
        (exact.authors(Vec::from_iter(ops.iter().map(|op| op.author))).await?, BTreeMap::new());
    for (place, op) in ops.iter().enumerate() {
        let merge = (op.kind == OpKind::Decision).then_some(place);
        for (file, _) in op.files.iter().filter(|_| merge.is_some() || name(&authors, op) != exporter) {
            let last = worked_on.entry(*file).or_insert(None);
            *last = merge.or(*last);
        }
    }
    let shared =
        Vec::from_iter(shared.iter().filter(|it| it.after.is_some() && worked_on.contains_key(&it.file)));
    let mut unread = SHARED_BYTES;
    for some in shared.chunks(TOGETHER) {
        let reads = some.iter().filter(|_| unread.min(*room) > 0);
        let reads = reads.map(|it| (Target::File(it.file), Wanted::default()));
        for (&changed, view) in some.iter().zip(exact.read_each(reads.collect()).await?) {
            let view = match view {
                Err(error) if error.code == Code::TooLarge => continue,
                view => view?,
            };
            let (text, entry) = (&view.lines.text, &view.last_entry);
            let mut sources = newcomers(exact, &view, (&places, since), worked_on[&changed.file]).await?;
            sources.iter_mut().for_each(|it| drop(it.take_if(|(name, _)| name == exporter)));
            let writers =
                Vec::from_iter(items(&view.lines.origins).map(|(by, _)| sources[by as usize].as_ref()));
            let names = BTreeSet::from_iter(writers.iter().flatten().map(|(name, _)| name));
            (unread, *room) = (unread.saturating_sub(text.len()), room.saturating_sub(text.len()));
            if view.lines.blob.is_some() || text.len() * names.len() > *room {
                continue;
            }
            *room -= text.len() * names.len();
            for name in names {
                let lines =
                    split_lines(text).zip(&writers).filter(|(_, by)| by.is_none_or(|by| by.0 <= *name));
                let content = Content::Text(Vec::from_iter(lines.map(|it| it.0)).concat().into());
                let group = groups.entry(name.clone()).or_default();
                group.changed.push(changed.clone());
                group.partial.push(CheckedOut { file: view.file, entry: entry.clone(), content });
                group.ops.extend(writers.iter().flatten().filter(|by| by.0 == *name).map(|by| &ops[by.1]));
            }
        }
    }
    for group in groups.values_mut() {
        group.ops.sort_by_key(|op| places[&op.id]);
        group.ops.dedup_by_key(|op| op.id);
    }
    Ok(())
}

/// For each source of a view whose lines have come with the rush, its author and the place of the operation that brought
/// them. `merge` is that of the file's last merge or decision, which brings in the lines that it credits to others.
async fn newcomers(
    exact: &Client,
    view: &FileView,
    (places, since): (&BTreeMap<OpId, usize>, &Cut),
    merge: Option<usize>,
) -> Result<Vec<Option<(String, usize)>>> {
    let mut brought = Vec::from_iter(view.sources.iter().map(|it| places.get(&it.edit.op).copied()));
    for credit in view.carried.iter().filter(|it| !since.contains(view.source(it.by).receipt.position)) {
        brought[credit.writer as usize] = brought[credit.writer as usize].or(merge);
    }
    let sources = view.sources.iter().zip(brought);
    let authors =
        exact.authors(Vec::from_iter(sources.clone().filter_map(|(it, at)| at.map(|_| it.author)))).await?;
    let name = |it: &Source| it.vouched.clone().unwrap_or_else(|| authors.get(it.author).grant.name.clone());
    Ok(sources.map(|(source, place)| place.map(|place| (name(source), place))).collect())
}
