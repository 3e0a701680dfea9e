//! Standard output and standard error: colour, the pager, progress, and text that cannot steer a terminal.

use std::fmt::{self, Display, Write as _};
use std::io::{self, BufWriter, IsTerminal, Write};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anstyle::Style;
use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use ogv_workdir::Skipped;
use serde::Serialize;

use crate::stdio::Patient;

pub mod style {
    use anstyle::{AnsiColor, Style};

    pub const GOOD: Style = AnsiColor::Green.on_default();
    pub const BAD: Style = AnsiColor::Red.on_default();
    pub const ID: Style = AnsiColor::Yellow.on_default();
    pub const NAME: Style = AnsiColor::Cyan.on_default();
    pub const BOLD: Style = Style::new().bold();
    pub const DIM: Style = Style::new().dimmed();
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Colour {
    Auto,
    Always,
    Never,
}

/// Buffered standard output.
pub struct Out {
    writer: BufWriter<Box<dyn Write + Send>>,
    pager: Option<Child>,
    pub palette: Palette,
    /// Whether a person reads this, so that control characters in files must be shown and not obeyed.
    pub terminal: bool,
}

impl Out {
    pub fn new(colour: Colour, paged: bool) -> Self {
        let terminal = io::stdout().is_terminal();
        let palette = Palette(match colour {
            Colour::Auto => anstream::AutoStream::choice(&io::stdout()) != anstream::ColorChoice::Never,
            Colour::Always => true,
            Colour::Never => false,
        });
        let mut pager = if paged && terminal { start_pager() } else { None };
        let writer: Box<dyn Write + Send> = match pager.as_mut().and_then(|pager| pager.stdin.take()) {
            Some(input) => Box::new(input),
            None => Box::new(Patient(io::stdout())),
        };
        Self { writer: BufWriter::with_capacity(64 << 10, writer), pager, palette, terminal }
    }

    /// Writes one JSON value, on one line.
    pub fn json(&mut self, value: &impl Serialize) -> Result<()> {
        serde_json::to_writer(&mut *self, value).map_err(io::Error::from)?;
        Ok(writeln!(self)?)
    }

    /// Writes part of a file: exactly to a pipe, and with its control characters spelled out to a person.
    pub fn content(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.terminal { write!(self, "{}", Safe::lines(bytes)) } else { self.write_all(bytes) }
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}

impl Write for Out {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl Drop for Out {
    fn drop(&mut self) {
        // The pager ends only once its input is closed, and the shell must not prompt before then.
        self.writer = BufWriter::new(Box::new(io::sink()));
        if let Some(pager) = &mut self.pager {
            let _ = pager.wait();
        }
    }
}

fn start_pager() -> Option<Child> {
    let chosen = std::env::var("OGV_PAGER").or_else(|_| std::env::var("PAGER"));
    let mut command = match chosen.as_deref() {
        Ok("") => return None,
        Ok(line) => shell(line),
        Err(_) => Command::new("less"),
    };
    let options = std::env::var_os("LESS").unwrap_or("FRX".into());
    command.env("LESS", options).stdin(Stdio::piped()).spawn().ok()
}

/// A command line that the user wrote.
pub fn shell(line: &str) -> Command {
    let mut command = Command::new("sh");
    command.arg("-c").arg(line);
    command
}

/// Colours text, or leaves it plain. It is `Copy`, so it can be used while writing to its [`Out`].
#[derive(Clone, Copy)]
pub struct Palette(bool);

impl Palette {
    pub fn style(self, style: Style) -> Style {
        if self.0 { style } else { Style::new() }
    }

    pub fn paint<T: Display>(self, style: Style, text: T) -> impl Display {
        let style = self.style(style);
        fmt::from_fn(move |out| {
            write!(out, "{style}")?;
            text.fmt(out)?;
            write!(out, "{style:#}")
        })
    }
}

/// Someone's text, with control characters, bidirectional overrides and invalid UTF-8 spelled out.
/// Every name, path, message and label is printed through this.
pub struct Safe<'a> {
    bytes: &'a [u8],
    kept: &'static [char],
}

impl<'a> Safe<'a> {
    /// Text that stays on one line.
    pub fn new(text: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        Self { bytes: text.as_ref(), kept: &[] }
    }

    /// Text that keeps its tabs and newlines.
    pub fn lines(text: &'a (impl AsRef<[u8]> + ?Sized)) -> Self {
        Self { bytes: text.as_ref(), kept: &['\t', '\n'] }
    }
}

impl Display for Safe<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut shown = String::with_capacity(self.bytes.len());
        for chunk in self.bytes.utf8_chunks() {
            for character in chunk.valid().chars() {
                let reorders = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
                if reorders || character.is_control() && !self.kept.contains(&character) {
                    shown.extend(character.escape_default());
                } else {
                    shown.push(character);
                }
            }
            write!(shown, "{}", chunk.invalid().escape_ascii())?;
        }
        out.pad(&shown)
    }
}

pub fn to_stderr(style: Style, label: &str, text: impl Display) {
    let palette = Palette(anstream::AutoStream::choice(&io::stderr()) != anstream::ColorChoice::Never);
    let line = format!("{} {text}\n", palette.paint(style, format_args!("{label}:")));
    let _ = Patient(io::stderr()).write_all(line.as_bytes());
}

/// Tells the user something beside the result, such as what to run next.
pub fn hint(text: impl Display) {
    to_stderr(style::NAME, "hint", Safe::lines(&text.to_string()));
}

/// Says that a result may not be what the user takes it for.
pub fn warn(text: &str) {
    to_stderr(style::BAD, "warning", text);
}

/// Says which files a command passed over.
pub fn warn_skipped(label: &str, skipped: &[Skipped]) {
    for Skipped { path, reason } in skipped {
        to_stderr(style::ID, label, format_args!("{}: {}", Safe::new(&path.0), Safe::new(reason)));
    }
}

/// Moves a bar on, given what is done and the total, or 0 if that is not known.
pub fn follow(bar: &ProgressBar) -> impl Fn(usize, usize) + Sync {
    |done, total| {
        bar.set_length(total.max(done) as u64);
        bar.set_position(done as u64);
    }
}

/// A bar on standard error, drawn only to a terminal and cleared when dropped. Give it a length if there is one.
pub fn progress(doing: &'static str) -> ProgressBar {
    let look = ProgressStyle::with_template("{spinner} {msg} {wide_bar} {human_pos}/{human_len} {elapsed}");
    let bar = ProgressBar::no_length().with_message(doing).with_finish(ProgressFinish::AndClear);
    bar.set_style(look.expect("the template is valid"));
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar
}

#[cfg(test)]
mod tests {
    use super::Safe;

    #[test]
    fn text_cannot_steer_a_terminal() {
        let hostile = b"a\x1b[2J\r\n\xc2\x9b\xff\xe2\x80\xae\tcaf\xc3\xa9";
        assert_eq!(Safe::new(hostile).to_string(), r"a\u{1b}[2J\r\n\u{9b}\xff\u{202e}\tcafé");
        assert_eq!(Safe::lines("a\tb\r\n").to_string(), "a\tb\\r\n");
    }
}
