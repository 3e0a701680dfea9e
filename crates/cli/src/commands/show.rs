use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Client, Shown, TracedHunk, Tracer};
use ogv_core::api::Target;
use ogv_core::{Edit, EditId, Fate, FileId, Operation, RepoPath, Wanted};
use serde_json::json;

use crate::context::Context;
use crate::describe::{self, Who};
use crate::options::ReadArgs;
use crate::output::{Safe, style};
use crate::patch;

/// Show an operation: who made it and why, its edits, and what became of each
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv show 3fa9c2")]
pub struct Args {
    /// Its id, or the start of it
    op: String,
    /// Leave out the lines
    #[arg(short, long)]
    summary: bool,
    #[command(flatten)]
    cut: ReadArgs,
}

/// One edit, in words.
struct Told {
    path: RepoPath,
    what: String,
    fate: Option<Fate>,
    hunks: Vec<u8>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.read(&args.cut).await?;
    let shown = client.show(&args.op).await?;
    let (id, op) = (shown.signed.id, &shown.signed.op);
    let edits = tell(&client, &shown, !args.summary).await?;
    let who = Who { signer: &shown.author, vouched: op.vouched.as_deref() };
    let part_of = Some(client.whole_of(id).await?).filter(|whole| *whole != id);
    let mut out = cx.paged();
    if cx.json {
        let edit = |told: &Told| {
            let patch = String::from_utf8_lossy(&told.hunks);
            json!({"path": told.path.to_string(), "change": told.what, "fate": told.fate.map(fate), "patch": patch})
        };
        let (edits, Operation { stamp, message, labels, parents, .. }) =
            (Vec::from_iter(edits.iter().map(edit)), op);
        let rest = json!({"stamp": stamp, "message": message, "labels": labels, "parents": parents, "part_of": part_of, "does": op.purpose(), "edits": edits});
        out.json(&describe::joined(json!({"op": id}), who.json(rest)))?;
        return out.finish();
    }
    let palette = out.palette;
    writeln!(out, "Operation {}", palette.paint(style::ID, id))?;
    if let Some(whole) = part_of {
        writeln!(out, "Part of   {}", palette.paint(style::ID, whole))?;
    }
    writeln!(out, "Author    {}\nDate      {}", palette.paint(style::NAME, who), describe::time(op.stamp))?;
    if !op.labels.is_empty() {
        writeln!(out, "Labels    {}", describe::labels(&op.labels))?;
    }
    writeln!(out)?;
    op.message.lines().try_for_each(|line| writeln!(out, "    {}", Safe::lines(line)))?;
    op.purpose().iter().try_for_each(|purpose| writeln!(out, "{}", Safe::new(purpose)))?;
    for told in &edits {
        let heading = format!("{}: {}", Safe::new(&told.path.0), Safe::new(&told.what));
        write!(out, "\n{}", palette.paint(style::BOLD, heading))?;
        match told.fate.filter(|fate| *fate != Fate::Applied) {
            Some(held) => writeln!(out, " ({})", palette.paint(style::BAD, fate(held)))?,
            None => writeln!(out)?,
        }
        patch::write(&mut out, &told.hunks)?;
    }
    out.finish()
}

fn as_patch(hunks: &[TracedHunk]) -> Vec<u8> {
    let mut text = Vec::new();
    for hunk in hunks {
        text.extend(b"@@\n");
        if hunk.is_binary() {
            text.extend(b" (binary data)\n");
            continue;
        }
        patch::push_lines(&mut text, b'-', &hunk.removed);
        patch::push_lines(&mut text, b'+', &hunk.added);
        if hunk.is_cut_short {
            text.extend(b" (and more)\n");
        }
    }
    text
}

fn fate(fate: Fate) -> String {
    match fate {
        Fate::Applied => "applied".into(),
        Fate::Open(conflict) => format!("held in conflict {}", conflict.short()),
        Fate::Pending(_) => "pending".into(),
        Fate::Withdrawn => "withdrawn".into(),
        Fate::Settled(by) => format!("settled by {}", by.op.short()),
        Fate::Quiet(by) => format!("repeats or was overruled by {}", by.op.short()),
    }
}

async fn tell(client: &Client, shown: &Shown, with_lines: bool) -> Result<Vec<Told>> {
    let numbered = shown.parts.iter().chain([&shown.signed]).flat_map(|signed| {
        (0..).zip(signed.op.edits()).map(|(index, edit)| (EditId { op: signed.id, index }, edit))
    });
    let edits = Vec::from_iter(numbered);
    let changed = edits.iter().filter(|(_, edit)| !matches!(edit, Edit::Create { .. }));
    let changed: BTreeMap<FileId, _> = changed.map(|(id, edit)| (edit.file(*id), id.op)).collect();
    let reads = stream::iter(changed).map(|(file, op)| async move {
        let wanted = Wanted { lines: Some(0..0), fates: vec![op], ..Wanted::default() };
        client.read(Target::File(file), wanted).await.map(|view| (file, view))
    });
    let views: BTreeMap<_, _> = reads.buffer_unordered(32).try_collect().await?;
    let (mut tracer, mut told) = (Tracer::new(client), Vec::new());
    for (id, edit) in edits {
        let view = views.get(&edit.file(id));
        let entry = view.map(|view| &view.last_entry).or(edit.entry());
        let fate = view.map_or(Some(Fate::Applied), |view| {
            view.fates.iter().find(|each| each.0 == id).map(|each| each.1)
        });
        let hunks = if with_lines { as_patch(&tracer.hunks(edit).await?) } else { Vec::new() };
        told.push(Told {
            path: entry.map(|entry| entry.path.clone()).unwrap_or_default(),
            what: what(edit),
            fate,
            hunks,
        });
    }
    told.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(told)
}

fn what(edit: &Edit) -> String {
    let (verb, settles) = match edit {
        Edit::Create { entry, .. } => return format!("new {}", describe::mode(entry.mode)),
        Edit::Content { hunks, settles, .. } => ((!hunks.is_empty()).then(|| "changed".into()), settles),
        Edit::Name { change, settles, .. } => {
            (change.as_ref().map(|change| describe::naming(change.entry.as_ref())), settles)
        }
    };
    let settled = Vec::from_iter(settles.iter().map(|edit| edit.op.short())).join(", ");
    match verb {
        Some(verb) if settles.is_empty() => verb,
        Some(verb) => format!("{verb}, taking in {settled}"),
        None => format!("drops {settled}"),
    }
}
