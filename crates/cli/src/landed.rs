//! What every command that lands an operation prints.

use std::io::Write;

use anyhow::Result;
use ogv_client::Landed;
use ogv_core::Fate;
use serde_json::json;

use crate::context::Context;
use crate::output::{Safe, hint, style};
use crate::shown::{Shown, Sighting};

impl Context {
    /// For a change that was made in the repository, and not in the working copy's files.
    pub fn print_landed_aside(&self, landed: &Landed) -> Result<()> {
        self.print_landed(landed)?;
        if self.home()?.is_some() && !self.json {
            hint("`ogv sync` brings the result into your files");
        }
        Ok(())
    }

    /// `{"op", "token", "conflicts"}`, or a line for the operation and one for each conflict that it met.
    pub fn print_landed(&self, landed: &Landed) -> Result<()> {
        if let Some(client) = self.connected().filter(|_| !landed.conflicts.is_empty()) {
            let conflicts = landed.conflicts.iter().copied().collect();
            Shown::of(client, self)?.add(Sighting {
                token: landed.token.clone(),
                has_sides: false,
                conflicts,
            });
        }
        let value =
            json!({"op": landed.op, "token": landed.token.to_string(), "conflicts": landed.conflicts});
        self.print(&value, |out| {
            let palette = out.palette;
            writeln!(out, "Landed {}", palette.paint(style::ID, landed.op.short()))?;
            for view in landed.files.iter().map(|file| &file.view) {
                let path = &view.last_entry.path;
                for conflict in view.conflicts.iter().filter(|each| landed.conflicts.contains(&each.id)) {
                    let held = view.fates.iter().any(|(_, fate)| *fate == Fate::Open(conflict.id));
                    let verdict = if held { "saved, but held" } else { "in the tree, but contested" };
                    let (verdict, id) = (palette.paint(style::BAD, verdict), conflict.id.short());
                    let path = Safe::new(path.as_bytes());
                    writeln!(out, "  {path}: {verdict} in conflict {}", palette.paint(style::ID, id))?;
                }
            }
            Ok(())
        })?;
        if let Some(first) = landed.conflicts.first() {
            hint(format!(
                "see the sides with `ogv conflicts`, then run `ogv decide {} --keep OP`",
                first.short()
            ));
        } else if !landed.read_back {
            hint("it is saved, but could not be read back; `ogv conflicts --mine` shows if it is contested");
        }
        Ok(())
    }
}
