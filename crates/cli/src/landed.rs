//! What every command that lands an operation prints.

use std::io::Write;

use anyhow::Result;
use ogv_client::report::{Conflict, Suggested};
use ogv_client::{Conclusion, Landed, Lost, Outcome, Why};
use ogv_core::OpId;
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::{self, Who, tell_of_earlier};
use crate::output::{Out, Safe, hint, style};

/// Rows of each kind that a person is shown. JSON has them all.
const ROWS: usize = 20;
/// The files that are named of those that are held only because their change is.
const NAMED: usize = 8;

impl Context {
    /// For a change that was made in the repository, and not in the working copy's files.
    pub fn print_landed_aside(&self, landed: &Landed) -> Result<()> {
        self.print_landed(landed)?;
        if landed.saved && self.home()?.is_some() && !self.json {
            hint("`ogv sync` brings the result into your files");
        }
        Ok(())
    }

    /// A line for the operation, and one for each thing that its author should know.
    pub fn print_landed(&self, landed: &Landed) -> Result<()> {
        tell_of_earlier(&landed.earlier);
        if let Some(client) = self.connected().filter(|_| landed.saved && !landed.met.is_empty()) {
            self.sightings(client)?.note(landed.met.iter().map(|conflict| &conflict.seen));
        }
        self.print(&as_json(landed), |out| {
            let op = out.palette.paint(style::ID, landed.op.short());
            match landed.conclusion() {
                Conclusion::Applied if landed.left.is_empty() => writeln!(out, "Landed {op}")?,
                Conclusion::Applied => writeln!(out, "Landed {op}, in part")?,
                Conclusion::Held => writeln!(out, "Held {op}")?,
                Conclusion::Dropped => writeln!(out, "Dropped {op}")?,
                Conclusion::MergedByHand => writeln!(out, "Merged {op}, perhaps by hand")?,
                Conclusion::Unknown => writeln!(out, "Saved {op}, but its outcome is not known")?,
                Conclusion::Unsaved => writeln!(out, "Not decided, and nothing was saved")?,
            }
            write_details(out, landed, "")
        })?;
        match landed.met.first() {
            _ if !landed.saved => hint("look at it again with `ogv conflicts`"),
            Some(first) => {
                hint(format!("see the sides with `ogv conflicts`, then run `{}`", deciding(first)))
            }
            None if landed.read_back => {}
            None => hint(
                "it is saved, but could not be read back; `ogv conflicts --mine` shows if it is contested",
            ),
        }
        Ok(())
    }

    /// The result of a dry run.
    pub fn print_foreseen(&self, landed: &Landed) -> Result<()> {
        self.print(&as_json(landed), |out| {
            writeln!(out, "{}; nothing was saved", if landed.held { "Would be held" } else { "Would land" })?;
            let applied = by_path(landed).filter(|file| !file.is_held());
            rows(out, applied.map(|file| format!("{}: would change", Safe::new(&file.path.0))))?;
            rows(out, landed.conflicts.iter().map(|id| format!("would open conflict {} again", id.short())))?;
            write_details(out, landed, "would ")
        })
    }
}

/// The command to try first.
pub fn deciding(conflict: &Conflict) -> String {
    let how = if conflict.suggested == Suggested::All { "--all" } else { "--keep OP" };
    format!("ogv decide {} {how}", conflict.id.short())
}

pub fn as_json(landed: &Landed) -> Value {
    let Landed { op, token, saved, conflicts, files, left, removed, dropped, .. } = landed;
    let file = |it: &Outcome| json!({"path": it.path.to_string(), "fate": it.fate, "reason": it.reason(), "merged_in": it.merged_in});
    let left = left.iter().map(
        |it| json!({"path": it.path.to_string(), "line": it.line.map(|line| line + 1), "reason": it.reason}),
    );
    let lost = |it: &Lost| Who(&it.credit).json(json!({"path": it.path.to_string(), "lines": it.lines}));
    json!({
        "op": saved.then_some::<&OpId>(op), "token": token.to_string(), "conflicts": conflicts, "saved": saved, "held": landed.is_held(),
        "files": Vec::from_iter(files.iter().map(file)), "left": Vec::from_iter(left),
        "removed": Vec::from_iter(removed.iter().map(lost)), "dropped": Vec::from_iter(dropped.iter().map(lost)),
    })
}

fn by_path(landed: &Landed) -> impl Iterator<Item = &Outcome> {
    let mut files = Vec::from_iter(&landed.files);
    files.sort_by_key(|file| &file.path);
    files.into_iter()
}

fn write_details(out: &mut Out, landed: &Landed, would: &str) -> Result<()> {
    let palette = out.palette;
    let (companions, files): (Vec<_>, Vec<_>) =
        by_path(landed).partition(|it| it.why == Some(Why::WithChange));
    let contested = files.iter().filter_map(|file| {
        let met = landed.met.iter().filter(|conflict| conflict.paths.contains(&file.path));
        let ids =
            Vec::from_iter(met.map(|conflict| palette.paint(style::ID, conflict.id.short()).to_string()));
        let verdict = match (file.is_held(), landed.saved) {
            (true, true) => "saved, but held",
            (true, false) => "does not apply",
            (false, _) if file.why == Some(Why::Dropped) => "not in the tree",
            (false, _) if file.why == Some(Why::MergedByHand) => "not in the tree as written",
            (false, _) if ids.is_empty() => return None,
            (false, _) => "in the tree, but contested",
        };
        let place = if ids.is_empty() { String::new() } else { format!(" in conflict {}", ids.join(", ")) };
        let why = String::from_iter(file.reason().map(|reason| format!(": {reason}")));
        Some(format!("{}: {}{place}{why}", Safe::new(&file.path.0), palette.paint(style::BAD, verdict)))
    });
    rows(out, contested)?;
    if !companions.is_empty() {
        let paths = Vec::from_iter(companions.iter().take(NAMED).map(|it| Safe::new(&it.path.0).to_string()));
        let more = if companions.len() > NAMED { ", and more" } else { "" };
        writeln!(out, "  held with the rest of the change: {}{more}", paths.join(", "))?;
    }
    let verbs = if would.is_empty() { ["removed", "dropped", "left"] } else { ["remove", "drop", "leave"] };
    for (lost, verb, thing) in [(&landed.removed, verbs[0], "line"), (&landed.dropped, verbs[1], "held line")]
    {
        let row = |it: &Lost| {
            let lines =
                if it.lines == 0 { "a held edit".into() } else { describe::count(it.lines as usize, thing) };
            let path = Safe::new(&it.path.0);
            format!("{path}: {would}{verb} {lines} by {}, of {}", Who(&it.credit), it.credit.op.short())
        };
        rows(out, lost.iter().map(row))?;
    }
    let verb = palette.paint(style::BAD, format!("{would}{}", verbs[2])).to_string();
    rows(
        out,
        landed.left.iter().map(|it| format!("{}: {verb}: {}", Safe::new(&it.path.0), Safe::new(&it.reason))),
    )
}

fn rows(out: &mut Out, mut rows: impl Iterator<Item = String>) -> Result<()> {
    rows.by_ref().take(ROWS).try_for_each(|row| writeln!(out, "  {row}"))?;
    match rows.count() {
        0 => Ok(()),
        more => Ok(writeln!(out, "  and {more} more; --json lists them all")?),
    }
}
