//! A conflict, for a person to read. A few contenders are each shown as a diff, and a crowd as a table.

use std::collections::BTreeMap;
use std::io::Write;

use anstyle::Style;
use anyhow::Result;
use ogv_client::Conflicts;
use ogv_core::{Conflict, ConflictKind, Contender, Lines, OpId, Side, split_lines};
use ogv_edit::is_binary;

use super::{author, proposal, sides};
use crate::describe;
use crate::output::{Out, Safe, style};

const CONTEXT: usize = 2;
/// Without `--full`: contenders shown as diffs, rows of the table, lines of one block and bytes of one line.
const IN_DETAIL: usize = 6;
const ROWS: usize = 20;
const BLOCK: usize = 15;
const WIDTH: usize = 200;

struct Page<'a> {
    out: &'a mut Out,
    file: &'a Conflicts,
    /// The file as the tree has it.
    lines: Vec<&'a [u8]>,
    me: OpId,
    full: bool,
}

pub fn write(out: &mut Out, file: &Conflicts, conflict: &Conflict, me: OpId, full: bool) -> Result<()> {
    let (id, path) =
        (out.palette.paint(style::ID.bold(), conflict.id.short()), Safe::new(&file.view.last_entry.path.0));
    let (path, count) =
        (out.palette.paint(style::BOLD, path), describe::count(conflict.contenders.len(), "edit"));
    writeln!(out, "Conflict {id} in {path}: {count} {}", conflict.kind.dispute())?;
    let mut page = Page { out, file, lines: split_lines(&file.view.lines.text).collect(), me, full };
    let crowded = !full && conflict.contenders.len() > IN_DETAIL;
    let mut contenders = Vec::from_iter(&conflict.contenders);
    contenders.sort_by_key(|each| {
        (!each.in_tree, crowded && !page.is_mine(each), file.view.source(each.source).stamp)
    });
    let (detailed, rest) = contenders.split_at(if crowded { 2 } else { contenders.len() });
    detailed.iter().try_for_each(|contender| page.detail(contender))?;
    page.table(rest)?;
    if conflict.kind == ConflictKind::PathTaken {
        writeln!(page.out, "\n  `ogv show OP` prints the lines of a new file.")?;
    }
    Ok(writeln!(page.out)?)
}

impl Page<'_> {
    fn is_mine(&self, contender: &Contender) -> bool {
        self.file.view.source(contender.source).author == self.me
    }

    fn heading(&mut self, contender: &Contender) -> Result<()> {
        let (palette, op) = (self.out.palette, self.file.view.source(contender.source).edit.op);
        let (colour, place) = if contender.in_tree { (style::GOOD, "in tree") } else { (style::BAD, "held") };
        let (place, op) = (palette.paint(colour, place), palette.paint(style::ID, op.short()));
        let you = if self.is_mine(contender) { " (you)" } else { "" };
        Ok(write!(
            self.out,
            "  {place:7} {op} {}{you}",
            palette.paint(style::NAME, author(self.file, contender).0)
        )?)
    }

    fn detail(&mut self, contender: &Contender) -> Result<()> {
        let op = author(self.file, contender).1;
        writeln!(self.out)?;
        self.heading(contender)?;
        let about = format!("{} {}", describe::time(op.stamp), describe::brief_labels(&op.labels));
        writeln!(self.out, " {}", self.out.palette.paint(style::DIM, about.trim_end()))?;
        if !op.message.is_empty() {
            writeln!(self.out, "          {:.WIDTH$}", describe::subject(&op.message))?;
        }
        if let Some(does) = proposal(self.file, contender) {
            writeln!(self.out, "        * {}", Safe::new(&does))?;
        }
        let sides = sides(contender);
        let shown = if self.full { sides.len() } else { sides.len().min(IN_DETAIL) };
        sides[..shown].iter().try_for_each(|side| self.side(side))?;
        self.more(sides.len() - shown, "more place")
    }

    fn side(&mut self, side: &Side) -> Result<()> {
        let (start, end) = (side.at.start as usize, side.at.end as usize);
        self.context(start.saturating_sub(CONTEXT)..start)?;
        self.block('-', style::BAD, &side.base)?;
        self.block('+', style::GOOD, &side.lines)?;
        self.context(end..end + CONTEXT)
    }

    fn context(&mut self, numbers: std::ops::Range<usize>) -> Result<()> {
        for number in numbers.filter(|_| !is_binary(&self.file.view.lines.text)) {
            let Some(line) = self.lines.get(number) else { break };
            let text = format!("{:7}   {}", number + 1, self.clipped(line));
            writeln!(self.out, "{}", self.out.palette.paint(style::DIM, text))?;
        }
        Ok(())
    }

    fn block(&mut self, sign: char, colour: Style, lines: &Lines) -> Result<()> {
        let all = match opaque(lines) {
            Some(what) => vec![what],
            None => Vec::from_iter(split_lines(&lines.text).map(|line| self.clipped(line))),
        };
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
            let texts =
                sides(contender).iter().map(|side| (side.at.start, &side.lines.text, opaque(&side.lines)));
            alike.entry((Vec::from_iter(texts), proposal(self.file, contender))).or_default().push(at);
        }
        let mut rows = Vec::from_iter(alike.into_values());
        rows.sort_by_key(|row| (!self.is_mine(contenders[row[0]]), std::cmp::Reverse(row.len()), row[0]));
        if !rows.is_empty() {
            writeln!(self.out)?;
        }
        for row in rows.iter().take(ROWS) {
            let contender = contenders[row[0]];
            self.heading(contender)?;
            if row.len() > 1 {
                write!(self.out, " and {}", describe::count(row.len() - 1, "other"))?;
            }
            let lines = sides(contender).iter().flat_map(|side| split_lines(&side.lines.text)).count();
            let first = sides(contender).first().map(|side| &side.lines).and_then(|lines| {
                opaque(lines)
                    .or_else(|| split_lines(&lines.text).next().map(|line| self.clipped(line.trim_ascii())))
            });
            let gist = proposal(self.file, contender).map(|does| Safe::new(&does).to_string()).or(first);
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

    fn clipped(&self, line: &[u8]) -> String {
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        match line.split_at_checked(WIDTH).filter(|(_, rest)| !self.full && !rest.is_empty()) {
            Some((start, _)) => format!("{}...", Safe::lines(start)),
            None => Safe::lines(line).to_string(),
        }
    }
}

fn opaque(lines: &Lines) -> Option<String> {
    let (size, hash) = match &lines.blob {
        Some(blob) => (blob.size, blob.hash),
        None if is_binary(&lines.text) => (lines.text.len() as u64, ogv_core::Hash::of(&lines.text)),
        None => return None,
    };
    Some(format!("({size} bytes of binary data, hash {})", hash.short()))
}
