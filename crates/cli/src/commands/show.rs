use std::io::Write;

use anyhow::Result;
use ogv_client::{Telling, Told, ToldEdit, TracedHunk};
use ogv_core::Fate;
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::{self, Who};
use crate::options::ReadArgs;
use crate::output::{Out, Safe, style};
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

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let told = cx.read(&args.cut).await?.tell(&args.op, Telling::whole(!args.summary)).await?;
    let Told { credit, message, labels, parents, purpose, part_of, mut edits, .. } = told;
    edits.sort_by(|a, b| a.path.cmp(&b.path));
    let mut out = cx.paged();
    if cx.json {
        let edits = Vec::from_iter(edits.iter().map(as_json));
        let rest = json!({"message": message, "labels": labels, "parents": parents, "part_of": part_of, "does": purpose, "edits": edits});
        out.json(&Who(&credit).json(rest))?;
        return out.finish();
    }
    let palette = out.palette;
    writeln!(out, "Operation {}", palette.paint(style::ID, credit.op))?;
    if let Some(whole) = part_of {
        writeln!(out, "Part of   {}", palette.paint(style::ID, whole))?;
    }
    writeln!(
        out,
        "Author    {}\nDate      {}",
        palette.paint(style::NAME, Who(&credit)),
        describe::time(credit.stamp)
    )?;
    if !labels.is_empty() {
        writeln!(out, "Labels    {}", describe::labels(&labels))?;
    }
    writeln!(out)?;
    message.lines().try_for_each(|line| writeln!(out, "    {}", Safe::lines(line)))?;
    purpose.iter().try_for_each(|purpose| writeln!(out, "{}", Safe::new(purpose)))?;
    edits.iter().try_for_each(|edit| write(&mut out, edit))?;
    out.finish()
}

pub fn as_json(edit: &ToldEdit) -> Value {
    let patch = String::from_utf8_lossy(&as_patch(&edit.hunks, false)).into_owned();
    json!({"path": edit.path.to_string(), "change": edit.what, "fate": edit.fate_in_words(), "patch": patch})
}

pub fn write(out: &mut Out, edit: &ToldEdit) -> Result<()> {
    let heading = format!("{}: {}", Safe::new(&edit.path.0), Safe::new(&edit.what));
    write!(out, "\n{}", out.palette.paint(style::BOLD, heading))?;
    match edit.fate_in_words().filter(|_| edit.fate != Some(Fate::Applied)) {
        Some(held) => writeln!(out, " ({})", out.palette.paint(style::BAD, held))?,
        None => writeln!(out)?,
    }
    Ok(patch::write(out, &as_patch(&edit.hunks, true))?)
}

fn as_patch(hunks: &[TracedHunk], with_context: bool) -> Vec<u8> {
    let mut text = Vec::new();
    for hunk in hunks {
        let place = hunk.line.filter(|_| with_context).map(|line| format!(" line {}", line + 1));
        text.extend(format!("@@{}\n", place.unwrap_or_default()).bytes());
        if hunk.is_binary() {
            text.extend(b" (binary data)\n");
            continue;
        }
        let rows = [(b' ', &hunk.above), (b'-', &hunk.removed), (b'+', &hunk.added), (b' ', &hunk.below)];
        for (sign, lines) in rows.into_iter().filter(|(sign, _)| with_context || *sign != b' ') {
            patch::push_lines(&mut text, sign, lines);
        }
        if hunk.is_cut_short {
            text.extend(b" (and more)\n");
        }
    }
    text
}
