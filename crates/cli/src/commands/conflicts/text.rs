//! A conflict, for a person to read. A few contenders are each shown as a diff, and a crowd as a table.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::io::Write;

use anstyle::Style;
use anyhow::Result;
use bytes::Bytes;
use ogv_client::Rewrite;
use ogv_client::report::{Conflict, Contender, Side};
use ogv_core::{ConflictKind, Hash, OpId, split_lines};

use crate::describe::{self, Who};
use crate::output::{Out, Safe, style};

const CONTEXT: usize = 2;
/// Without `--full`: contenders shown as diffs, rows of the table, lines of one block and bytes of one line.
const IN_DETAIL: usize = 6;
const ROWS: usize = 20;
const BLOCK: usize = 15;
const WIDTH: usize = 200;

struct Page<'a> {
    out: &'a mut Out,
    conflict: &'a Conflict,
    me: BTreeSet<OpId>,
    full: bool,
}

pub fn write(out: &mut Out, conflict: &Conflict, me: BTreeSet<OpId>, full: bool) -> Result<()> {
    let id = out.palette.paint(style::ID.bold(), conflict.id.short());
    let paths = Vec::from_iter(conflict.paths.iter().map(|path| Safe::new(&path.0).to_string()));
    let paths = out.palette.paint(style::BOLD, paths.join(", "));
    writeln!(out, "Conflict {id} in {paths}: {}", describe::dispute(conflict))?;
    if conflict.files as usize > conflict.paths.len() {
        writeln!(out, "The change is held whole, and has {} files.", conflict.files)?;
    }
    let mut page = Page { out, conflict, me: me.clone(), full };
    let crowded = !full && conflict.contenders.len() > IN_DETAIL;
    let mut contenders = Vec::from_iter(&conflict.contenders);
    contenders
        .sort_by_key(|each| (!each.in_tree, crowded && !me.contains(&each.credit.grant), each.credit.stamp));
    let (detailed, rest) = contenders.split_at(if crowded { 2 } else { contenders.len() });
    detailed.iter().try_for_each(|contender| page.detail(contender))?;
    page.table(rest)?;
    page.rewrites()?;
    if conflict.kind == ConflictKind::PathTaken {
        writeln!(page.out, "\n  `ogv show OP` prints the lines of a new file.")?;
    }
    Ok(writeln!(page.out)?)
}

impl Page<'_> {
    fn heading(&mut self, contender: &Contender) -> Result<()> {
        let (palette, credit) = (self.out.palette, &contender.credit);
        let (colour, place) = match contender.in_tree {
            true if contender.is_rewritten() => (style::DIM, "applied"),
            true => (style::GOOD, "in tree"),
            false => (style::BAD, "held"),
        };
        let (place, op) =
            (palette.paint(colour, place), palette.paint(style::ID, self.conflict.id_of(contender)));
        let you = if self.me.contains(&credit.grant) { " (you)" } else { "" };
        Ok(write!(self.out, "  {place:7} {op} {}{you}", palette.paint(style::NAME, Who(credit)))?)
    }

    fn detail(&mut self, contender: &Contender) -> Result<()> {
        let Contender { credit, message, labels, does, .. } = contender;
        let sides = self.conflict.contested_first(contender);
        writeln!(self.out)?;
        self.heading(contender)?;
        let about = format!("{} {}", describe::time(credit.stamp), describe::brief_labels(labels));
        writeln!(self.out, " {}", self.out.palette.paint(style::DIM, about.trim_end()))?;
        if let Some(message) = message.as_ref().filter(|message| !message.is_empty()) {
            writeln!(self.out, "          {:.WIDTH$}", describe::subject(message))?;
        }
        if let Some(does) = does {
            writeln!(self.out, "        * {}", Safe::new(does))?;
        }
        let shown = if self.full { sides.len() } else { sides.len().min(IN_DETAIL) };
        for (place, side) in sides[..shown].iter().enumerate() {
            if place > 0 && self.conflict.files == 1 {
                writeln!(self.out, "{}", self.out.palette.paint(style::DIM, "    ..."))?;
            }
            self.place(side)?;
            self.block('-', style::BAD, &side.base, side.opaque[0])?;
            self.block('+', style::GOOD, &side.text, side.opaque[1])?;
            self.context(side.end as usize, split_lines(&side.below).take(CONTEXT))?;
        }
        self.more(sides.len() - shown, "more place")
    }

    /// What others have written in the contested lines since, and whether keeping a held edit would replace it.
    fn rewrites(&mut self) -> Result<()> {
        for Rewrite { side, replaced, spared } in self.conflict.rewrites() {
            writeln!(self.out)?;
            let fates = [
                (
                    replaced,
                    "rewrote this since; keeping a held edit would replace it, but for lines only added or moved here",
                ),
                (spared, "wrote here since; those lines stay if a held edit is kept"),
            ];
            for (writers, fate) in fates.iter().filter(|(writers, _)| !writers.is_empty()) {
                let by = Vec::from_iter(writers.iter().map(|it| format!("{} {}", it.op.short(), Who(it))));
                let (place, by) = (self.out.palette.paint(style::GOOD, "in tree"), by.join(", "));
                writeln!(self.out, "  {place} {by}\n          {fate}")?;
            }
            self.place(side)?;
            self.block('+', style::GOOD, &side.now, None)?;
            if side.start == side.end {
                writeln!(
                    self.out,
                    "          {}",
                    self.out.palette.paint(style::DIM, "(no lines are left)")
                )?;
            }
        }
        Ok(())
    }

    /// The file, if the conflict has several, and the lines above a side.
    fn place(&mut self, side: &Side) -> Result<()> {
        if self.conflict.files > 1 {
            writeln!(self.out, "          {}", self.out.palette.paint(style::BOLD, Safe::new(&side.path.0)))?;
        }
        let above = Vec::from_iter(split_lines(&side.above));
        let above = &above[above.len().saturating_sub(CONTEXT)..];
        self.context(side.start as usize - above.len(), above.iter().copied())
    }

    fn context<'a>(&mut self, first: usize, lines: impl Iterator<Item = &'a [u8]>) -> Result<()> {
        for (number, line) in (first + 1..).zip(lines) {
            let text = format!("{number:7}   {}", self.clipped(line));
            writeln!(self.out, "{}", self.out.palette.paint(style::DIM, text))?;
        }
        Ok(())
    }

    fn block(
        &mut self,
        sign: char,
        colour: Style,
        text: &Option<Bytes>,
        opaque: Option<(u64, Hash)>,
    ) -> Result<()> {
        let all = self.lines(text, opaque);
        let shown = if self.full { all.len() } else { all.len().min(BLOCK) };
        for line in &all[..shown] {
            writeln!(self.out, "        {}", self.out.palette.paint(colour, format_args!("{sign} {line}")))?;
        }
        self.more(all.len() - shown, "more line")
    }

    /// One row for each distinct proposal, the most popular first.
    fn table(&mut self, contenders: &[&Contender]) -> Result<()> {
        let mut alike = BTreeMap::<_, Vec<usize>>::new();
        for (at, contender) in contenders.iter().enumerate() {
            let texts = contender.sides.iter().map(|side| (side.start, &side.text, side.opaque[1]));
            alike.entry((Vec::from_iter(texts), &contender.does)).or_default().push(at);
        }
        let mut rows = Vec::from_iter(alike.into_values());
        rows.sort_by_key(|row| {
            (!self.me.contains(&contenders[row[0]].credit.grant), std::cmp::Reverse(row.len()), row[0])
        });
        if !rows.is_empty() {
            writeln!(self.out)?;
        }
        for row in rows.iter().take(ROWS) {
            let contender = contenders[row[0]];
            self.heading(contender)?;
            if row.len() > 1 {
                write!(self.out, " and {}", describe::count(row.len() - 1, "other"))?;
            }
            let all = Vec::from_iter(
                contender.sides.iter().flat_map(|side| self.lines(&side.text, side.opaque[1])),
            );
            let (lines, first) = (all.len(), all.first().map(|line| line.trim_ascii().to_owned()));
            let gist = contender.does.as_ref().map(|does| Safe::new(does).to_string()).or(first);
            let rest =
                if lines > 1 { format!(" (+{})", describe::count(lines - 1, "line")) } else { String::new() };
            writeln!(self.out, ": {:.60}{rest}", gist.as_deref().unwrap_or("(removes the lines)"))?;
        }
        self.more(rows.iter().skip(ROWS).map(Vec::len).sum(), "more edit")
    }

    fn more(&mut self, hidden: usize, thing: &str) -> Result<()> {
        if hidden > 0 {
            let note = format!("... {}; see them with --full", describe::count(hidden, thing));
            writeln!(self.out, "          {}", self.out.palette.paint(style::DIM, note))?;
        }
        Ok(())
    }

    fn lines(&self, text: &Option<Bytes>, opaque: Option<(u64, Hash)>) -> Vec<String> {
        match opaque {
            Some((size, hash)) => vec![format!("({size} bytes of binary data, hash {})", hash.short())],
            None => text.iter().flat_map(|text| split_lines(text)).map(|line| self.clipped(line)).collect(),
        }
    }

    fn clipped(&self, line: &[u8]) -> String {
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        match line.split_at_checked(WIDTH).filter(|(_, rest)| !self.full && !rest.is_empty()) {
            Some((start, _)) => format!("{}...", Safe::lines(start)),
            None => Safe::lines(line).to_string(),
        }
    }
}
