//! Compares the author of every line at the tip with `git blame`, and sorts the lines that differ by cause.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::{Body, OpId, RepoPath, split_lines};
use ogv_git::{Git, ObjectId};
use rayon::prelude::*;

use crate::oracle::{Oracle, share};

/// The commit, and the path that the line had there.
type Blamed = Vec<(ObjectId, Vec<u8>)>;

fn git_blame(oracle: &Oracle, path: &RepoPath) -> Result<Blamed> {
    let fixed = ["-c", "core.quotePath=false", "blame", "--line-porcelain", "--ignore-revs-file="];
    let words = fixed.iter().chain(&["HEAD", "--"]).map(OsStr::new);
    let output = oracle.run(&Vec::from_iter(words.chain([OsStr::from_bytes(path.as_bytes())])))?;
    let (mut lines, mut starts) = (Blamed::new(), true);
    for line in split_lines(&output) {
        if starts {
            lines.push((
                ObjectId::from_hex(line.split(|&byte| byte == b' ').next().unwrap_or(line))?,
                Vec::new(),
            ));
        } else if let (Some(name), Some(last)) = (line.strip_prefix(b"filename "), lines.last_mut()) {
            last.1 = name.trim_ascii_end().to_vec();
        }
        starts = line.starts_with(b"\t");
    }
    Ok(lines)
}

pub async fn compare(client: &Client, oracle: &Oracle) -> Result<()> {
    let git = Git::open(&oracle.0)?;
    let records = ogv_git::records(client).await?;
    let mut commits: HashMap<OpId, ObjectId> = HashMap::new();
    for record in &records {
        commits.insert(record.summary.id, record.commit);
        if record.summary.kind == ogv_core::api::OpKind::Publish
            && let Body::Publish(parts) = client.operation(record.summary.id).await?.op.body
        {
            commits.extend(parts.into_iter().map(|part| (part, record.commit)));
        }
    }
    // An operation that only holds lines for a merge to credit is in no log.
    let mut views = Vec::new();
    for listed in client.list(RepoPath::default(), true).try_collect::<Vec<_>>().await? {
        let view = client.read_path(listed.path.clone()).await?;
        if view.lines.blob.is_none() && !ogv_edit::is_binary(&view.lines.text) {
            views.push((listed.path, view));
        }
    }
    let writers = views.iter().flat_map(|(_, view)| view.authors(&view.lines).map(|source| source.edit.op));
    let others = BTreeSet::from_iter(writers.filter(|op| !commits.contains_key(op)));
    for (signed, _) in client.operations(&Vec::from_iter(others)).await? {
        commits.insert(signed.id, signed.op.labels["git.commit"].parse()?);
    }
    let details = records.iter().map(|record| Ok((record.commit, git.commit(record.commit)?)));
    let details: HashMap<_, _> = details.collect::<Result<_>>()?;

    let blames: Vec<Blamed> =
        views.par_iter().map(|(path, _)| git_blame(oracle, path)).collect::<Result<_>>()?;

    let (mut total, mut same_commit, mut same_author) = (0, 0, 0);
    let mut of_merges = Vec::new();
    let mut kinds: BTreeMap<&str, Vec<String>> = BTreeMap::new();
    for ((path, view), blamed) in views.iter().zip(&blames) {
        ensure!(blamed.len() == view.total_lines as usize, "{path} has another length in Git");
        let texts = Vec::from_iter(split_lines(&view.lines.text));
        for (n, (source, (commit, old_path))) in view.authors(&view.lines).zip(blamed).enumerate() {
            let (ours, theirs) = (&details[&commits[&source.edit.op]], &details[commit]);
            total += 1;
            same_commit += usize::from(ours.id == theirs.id);
            if ours.parents.len() > 1 && ours.id != theirs.id {
                of_merges.push(format!("{path}:{} {:.8}", n + 1, ours.id.to_string()));
            }
            if source.vouched.as_ref() == Some(&theirs.author.name) {
                same_author += 1;
                continue;
            }
            let kind = if !ogv_edit::is_worded(texts[n]) {
                "a blank line or a bracket"
            } else if texts.iter().filter(|text| **text == texts[n]).count() > 1 {
                "a line that is in its file more than once"
            } else if old_path != path.as_bytes() {
                "the file has moved"
            } else {
                "another commit"
            };
            kinds.entry(kind).or_default().push(format!(
                "{path}:{} {:.8} against {:.8}",
                n + 1,
                ours.id.to_string(),
                theirs.id.to_string()
            ));
        }
    }
    println!(
        "blame: of {total} lines, {} have Git's author and {} its commit",
        share(same_author, total),
        share(same_commit, total)
    );
    println!(
        "  {} lines go to a merge that Git does not give them to {:?}",
        of_merges.len(),
        &of_merges[..of_merges.len().min(6)]
    );
    for (kind, lines) in &kinds {
        println!("  {}: {kind}", share(lines.len(), total));
        lines.iter().step_by(lines.len().div_ceil(4)).for_each(|line| println!("      {line}"));
    }
    Ok(())
}
