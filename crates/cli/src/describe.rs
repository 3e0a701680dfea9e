//! How authors, times and changes to files are put into words and JSON, the same in every command.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::sync::LazyLock;

use anyhow::{Context as _, Result};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, Zoned, civil};
use ogv_client::report::{Conflict, Credit};
use ogv_client::{Conclusion, Landed};
use ogv_core::{Entry, Kind, Mode};
use ogv_workdir::Skipped;
use serde_json::{Value, json};

use crate::output::{Palette, Safe, hint, style};

/// `TimeZone::system` lists every zone on the disk to learn this one's name, which is never shown.
static ZONE: LazyLock<TimeZone> = LazyLock::new(|| {
    let rules = std::env::var_os("TZ").is_none().then(|| std::fs::read("/etc/localtime").ok()).flatten();
    rules.and_then(|rules| TimeZone::tzif("local", &rules).ok()).unwrap_or_else(TimeZone::system)
});

/// What a conflict is about, such as "2 edits change the same lines".
pub fn dispute(conflict: &Conflict) -> String {
    match conflict.total {
        1 => "1 edit waits, with no rival in the tree".into(),
        total => format!("{total} edits {}", conflict.kind.dispute()),
    }
}

/// Who an operation is by.
#[derive(Clone, Copy)]
pub struct Who<'a>(pub &'a Credit);

impl Who<'_> {
    /// An object with `op`, `author`, `kind`, `sponsor`, `vouched_by` and `stamp`, and then the fields of `more`.
    pub fn json(self, more: Value) -> Value {
        let Credit { op, author, kind, sponsor, vouched_by, stamp, .. } = self.0;
        joined(
            json!({"op": op, "author": author, "kind": kind, "sponsor": sponsor, "vouched_by": vouched_by, "stamp": stamp}),
            more,
        )
    }
}

impl Display for Who<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Credit { author: name, kind, sponsor, vouched_by, .. } = self.0;
        let text = match (vouched_by, kind, sponsor) {
            (Some(signer), ..) => format!("{name} (vouched for by {signer})"),
            (None, Kind::Agent, Some(sponsor)) => format!("{name} (agent of {sponsor})"),
            (None, Kind::Agent, None) => format!("{name} (agent)"),
            (None, Kind::Node, _) => format!("{name} (node)"),
            (None, Kind::Person, _) => name.into(),
        };
        Safe::new(&text).fmt(out)
    }
}

/// The fields of two objects.
pub fn joined(mut first: Value, second: Value) -> Value {
    if let (Some(fields), Value::Object(more)) = (first.as_object_mut(), second) {
        fields.extend(more);
    }
    first
}

/// An author's clock, in the reader's zone.
pub fn time(stamp: u64) -> String {
    match i64::try_from(stamp).ok().and_then(|stamp| Timestamp::from_millisecond(stamp).ok()) {
        Some(time) => ZONE.to_datetime(time).strftime("%F %R").to_string(),
        None => "(out of range)".into(),
    }
}

/// Reads `2026-01-31`, `2026-01-31T09:00`, either with an offset, or a time ago such as `2h` or `3 days`.
pub fn parse_time(text: &str) -> Result<u64> {
    let time = if let Ok(exact) = text.parse::<Timestamp>() {
        exact
    } else if let Ok(local) = text.parse::<civil::DateTime>() {
        ZONE.to_timestamp(local)?
    } else {
        let ago: Span =
            text.parse().ok().context("write a date as 2026-01-31, or an age such as 2h or 3d")?;
        Zoned::now().checked_sub(ago.abs())?.timestamp()
    };
    Ok(time.as_millisecond().max(0) as u64)
}

pub fn labels(labels: &BTreeMap<String, String>) -> String {
    let each = labels.iter().map(|(key, value)| format!("{}={}", Safe::new(key), Safe::new(value)));
    Vec::from_iter(each).join(" ")
}

/// Of what a Git import records, only the start of the commit's id.
pub fn brief_labels(all: &BTreeMap<String, String>) -> String {
    let mut shown = all.clone();
    if let Some(commit) = all.get("git.commit") {
        shown.retain(|key, _| !key.starts_with("git."));
        shown.insert("git.commit".into(), commit.chars().take(12).collect());
    }
    labels(&shown)
}

pub fn subject(message: &str) -> Safe<'_> {
    Safe::new(message.lines().next().unwrap_or_default())
}

pub fn count(number: usize, thing: &str) -> String {
    format!("{number} {thing}{}", if number == 1 { "" } else { "s" })
}

pub fn mode(mode: Mode) -> &'static str {
    match mode {
        Mode::File => "file",
        Mode::Executable => "executable",
        Mode::Symlink => "symlink",
        Mode::Note => "note",
    }
}

pub fn skipped(files: &[Skipped]) -> Value {
    files.iter().map(|file| json!({"path": file.path.to_string(), "reason": file.reason})).collect()
}

/// A file's name before and after a change. At least one is there.
#[derive(Clone, Copy)]
pub struct Names<'a>(pub Option<&'a Entry>, pub Option<&'a Entry>);

impl<'a> Names<'a> {
    pub fn of(change: &'a ogv_workdir::Change) -> Self {
        Self(change.was.as_ref().map(|was| &was.entry), change.now.as_ref().map(|now| &now.entry))
    }

    pub fn entry(self) -> &'a Entry {
        self.1.or(self.0).expect("a change has a file")
    }

    pub fn kind(self) -> &'static str {
        match self {
            Names(None, _) => "added",
            Names(_, None) => "deleted",
            Names(Some(old), Some(new)) if old.path != new.path => "renamed",
            _ => "modified",
        }
    }

    pub fn json(self) -> Value {
        let from = self.0.filter(|_| self.kind() == "renamed").map(|old| old.path.to_string());
        json!({"path": self.entry().path.to_string(), "change": self.kind(), "from": from, "mode": self.entry().mode})
    }

    pub fn line(self, palette: Palette) -> impl Display {
        fmt::from_fn(move |out| {
            let colour = self.0.map_or(style::GOOD, |_| self.1.map_or(style::BAD, |_| style::ID));
            write!(out, "{:9} ", palette.paint(colour, self.kind()))?;
            if let Some(old) = self.0.filter(|_| self.kind() == "renamed") {
                write!(out, "{} -> ", Safe::new(&old.path.0))?;
            }
            write!(out, "{}", Safe::new(&self.entry().path.0))?;
            match self {
                Names(Some(old), Some(new)) if old.mode != new.mode => {
                    write!(out, " ({} -> {})", mode(old.mode), mode(new.mode))
                }
                _ => Ok(()),
            }
        })
    }
}

pub fn tell_of_earlier(earlier: &[Landed]) {
    for landed in earlier {
        let how = match landed.conclusion() {
            Conclusion::Applied => "",
            Conclusion::Held => ", and is held; see `ogv conflicts --mine`",
            Conclusion::Dropped => ", and a decision has dropped it",
            Conclusion::MergedByHand => ", and a decision has merged it, perhaps by hand",
            Conclusion::Unknown => ", and may be held; see `ogv conflicts --mine`",
            Conclusion::Unsaved => {
                hint("an earlier change no longer fits, and nothing of it was saved");
                continue;
            }
        };
        hint(format!("the earlier operation {} is confirmed now{how}", landed.op.short()));
    }
}
