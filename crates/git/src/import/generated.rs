//! Brings what the `.gitattributes` of directories say of merging into `.ogvrules`. Clients read the root's themselves.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use ogv_client::{
    ATTRIBUTES_NAME, Change, Client, Macros, RULES_PATH, Rules, Wish, by_name, rules_of_attributes,
};
use ogv_core::api::Target;
use ogv_core::{Code, Entry, FileView, Mode, RepoPath, Result, Wanted, split_lines};

/// Files that are read at once.
const BATCH: usize = 64;

/// By this it knows its own lines.
const MESSAGE: &str = "Mark the files that Git never merges";

/// Lands the rules in place of those that it has landed before, unless that bears on no text: the tree then stays just as
/// Git has it.
pub(super) async fn bring_rules(client: &Client) -> Result<()> {
    let found = client.search_all(&by_name(&format!("*/**/{ATTRIBUTES_NAME}"), Vec::new()), None).await?;
    let mut paths = Vec::from_iter(found.files.into_iter().map(|it| it.path));
    // The deeper overrules.
    paths.sort_by_key(|path| path.directories().count());
    let read = async |path| match client.read_path(path).await {
        Err(error) if error.code == Code::NotFound => Ok(None),
        view => view.map(Some),
    };
    let (attributes, old) = futures::try_join!(read(ATTRIBUTES_NAME), read(RULES_PATH))?;
    let attributes = attributes.map(|view| view.lines.text).unwrap_or_default();
    let (macros, mut lines, mut directories) = (Macros::of(&attributes), Vec::new(), Vec::new());
    for path in paths {
        let Some(directory) = path.directories().max() else { continue };
        let rules = rules_of_attributes(&directory, &client.read_path(path).await?.lines.text, &macros);
        directories.extend((!rules.is_empty()).then_some(directory));
        lines.extend(rules);
    }
    let [brought, own] = match &old {
        Some(view) => brought_and_own(client, view).await?,
        None => Default::default(),
    };
    if brought.lines().any(|had| lines.iter().all(|it| it != had)) {
        directories = vec![RepoPath::default()];
    }
    lines.retain(|line| own.lines().all(|had| had.trim() != line));
    // Those that people have written come last, and so overrule.
    let text = String::from_iter(lines.into_iter().map(|it| it + "\n").chain([own]));
    let had = old.as_ref().map_or(&[][..], |view| &view.lines.text);
    let [before, after] = [had, text.as_bytes()].map(|text| Rules::of(&attributes, text).0);
    let differs = |path: &RepoPath| before.is_generated(path) != after.is_generated(path);
    if !has_text(client, directories, differs).await? {
        return Ok(());
    }
    let change = match old {
        Some(view) => Change::To(Arc::new(view), Wish::Write(text.into())),
        None => Change::Create(Entry { path: RULES_PATH.into(), mode: Mode::File }, text.into()),
    };
    let plan = client.plan(vec![change]).await?;
    client.land(plan, MESSAGE).await.map(drop)
}

/// The lines of the rules that imports have landed, and the others.
async fn brought_and_own(client: &Client, view: &FileView) -> Result<[String; 2]> {
    let writers =
        Vec::from_iter(view.lines.origins.iter().map(|run| (view.source(run.edit).edit.op, run.count)));
    let mut ops = BTreeSet::from_iter(writers.iter().map(|it| it.0));
    for (signed, _) in client.operations(&Vec::from_iter(ops.iter().copied())).await? {
        if signed.op.message != MESSAGE {
            ops.remove(&signed.id);
        }
    }
    let is_own =
        writers.iter().flat_map(|(op, count)| std::iter::repeat_n(!ops.contains(op), *count as usize));
    let mut parts = <[String; 2]>::default();
    for (line, is_own) in split_lines(&view.lines.text).zip(is_own) {
        parts[usize::from(is_own)] += &String::from_utf8_lossy(line);
    }
    Ok(parts)
}

/// Whether a file of text in one of the directories passes.
async fn has_text(
    client: &Client,
    directories: Vec<RepoPath>,
    passes: impl Fn(&RepoPath) -> bool,
) -> Result<bool> {
    let is_text = |view: &FileView| view.lines.blob.is_none() && !ogv_edit::is_binary(&view.lines.text);
    for directory in directories {
        let listed: Vec<_> = client.list(directory, true).try_collect().await?;
        let files = listed.iter().filter(|it| passes(&it.path)).filter_map(|it| it.file);
        let reads = Vec::from_iter(files.map(|(file, _)| (Target::File(file), Wanted::default())));
        for batch in reads.chunks(BATCH) {
            if client.read_all(batch.to_vec()).await?.iter().any(is_text) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
