//! Brings what the `.gitattributes` of directories say of merging into `.ogvrules`. Clients read the root's themselves.

use std::sync::Arc;

use futures::TryStreamExt;
use ogv_client::{ATTRIBUTES_NAME, Change, Client, RULES_PATH, Rules, Wish, by_name, rules_of_attributes};
use ogv_core::api::Target;
use ogv_core::{Code, Entry, FileView, Mode, RepoPath, Result, Wanted};

/// Files that are read at once.
const BATCH: usize = 64;

/// Lands the rules that are missing, unless they bear on no text: the tree then stays just as Git has it.
pub(super) async fn bring_rules(client: &Client) -> Result<()> {
    let found = client.search_all(&by_name(&format!("*/**/{ATTRIBUTES_NAME}"), Vec::new()), None).await?;
    let mut paths = Vec::from_iter(found.files.into_iter().map(|it| it.path));
    // The deeper overrules.
    paths.sort_by_key(|path| path.directories().count());
    let (mut lines, mut directories) = (Vec::new(), Vec::new());
    for path in paths {
        let Some(directory) = path.directories().max() else { continue };
        let rules = rules_of_attributes(&directory, &client.read_path(path).await?.lines.text);
        directories.extend((!rules.is_empty()).then_some(directory));
        lines.extend(rules);
    }
    if lines.is_empty() {
        return Ok(());
    }
    let old = match client.read_path(RULES_PATH).await {
        Err(error) if error.code == Code::NotFound => None,
        view => Some(view?),
    };
    let own = old.as_ref().map_or("".into(), |view| String::from_utf8_lossy(&view.lines.text));
    lines.retain(|line| own.lines().all(|had| had.trim() != line));
    // Those that people have written come last, and so overrule.
    let text = format!("{}\n{own}", lines.join("\n"));
    let attributes = client.read_path(ATTRIBUTES_NAME).await.map(|view| view.lines.text);
    let attributes =
        attributes.or_else(|it| if it.code == Code::NotFound { Ok("".into()) } else { Err(it) })?;
    let [before, after] = [&*own, &text].map(|text| Rules::of(&attributes, text.as_bytes()).0);
    let differs = |path: &RepoPath| before.is_generated(path) != after.is_generated(path);
    if !has_text(client, directories, differs).await? {
        return Ok(());
    }
    let change = match old {
        Some(view) => Change::To(Arc::new(view), Wish::Write(text.into())),
        None => Change::Create(Entry { path: RULES_PATH.into(), mode: Mode::File }, text.into()),
    };
    let plan = client.plan(vec![change]).await?;
    client.land(plan, "Mark the files that Git never merges").await.map(drop)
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
