//! Compares the author of every line at the tip with `git blame`, and sorts the lines that differ by cause.

use std::collections::{BTreeMap, HashMap};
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

fn git_blame(oracle: &Oracle, path: &RepoPath, options: &[&str]) -> Result<Blamed> {
    let fixed = ["-c", "core.quotePath=false", "blame", "--line-porcelain", "--ignore-revs-file="];
    let words = fixed.iter().chain(options).chain(&["HEAD", "--"]).map(OsStr::new);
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
    let details = records.iter().map(|record| Ok((record.commit, git.commit(record.commit)?)));
    let details: HashMap<_, _> = details.collect::<Result<_>>()?;

    let mut views = Vec::new();
    for listed in client.list(RepoPath::default(), true).try_collect::<Vec<_>>().await? {
        let view = client.read_path(listed.path.clone()).await?;
        if view.lines.blob.is_none() && !ogv_edit::is_binary(&view.lines.text) {
            views.push((listed.path, view));
        }
    }
    let same_diff = ["--histogram", "--no-indent-heuristic"];
    let blames = views
        .par_iter()
        .map(|(path, _)| Ok([git_blame(oracle, path, &[])?, git_blame(oracle, path, &same_diff)?]));
    let blames: Vec<[Blamed; 2]> = blames.collect::<Result<_>>()?;

    let (mut total, mut same_commit, mut same_author, mut git_agrees) = (0, 0, 0, 0);
    let mut kinds: BTreeMap<&str, Vec<String>> = BTreeMap::new();
    for ((path, view), [plain, histogram]) in views.iter().zip(&blames) {
        ensure!(plain.len() == view.total_lines as usize, "{path} has another length in Git");
        for (n, (source, text)) in view.authors(&view.lines).zip(split_lines(&view.lines.text)).enumerate() {
            let (ours, theirs) = (&details[&commits[&source.edit.op]], &details[&plain[n].0]);
            total += 1;
            same_commit += usize::from(ours.id == theirs.id);
            git_agrees += usize::from(details[&histogram[n].0].author.name == theirs.author.name);
            if source.vouched.as_ref() == Some(&theirs.author.name) {
                same_author += 1;
                continue;
            }
            let kind = if source.vouched.as_ref() == Some(&details[&histogram[n].0].author.name) {
                "Git agrees once it uses our diff"
            } else if !text.iter().any(u8::is_ascii_alphanumeric) {
                "a blank line or a bracket"
            } else if ours.parents.len() > 1 {
                "we credit a merge"
            } else if plain[n].1 != path.as_bytes() {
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
    println!("  Git's own two diffs agree on the author of {}", share(git_agrees, total));
    for (kind, lines) in &kinds {
        println!("  {}: {kind}", share(lines.len(), total));
        lines.iter().step_by(lines.len().div_ceil(4)).for_each(|line| println!("      {line}"));
    }
    Ok(())
}
