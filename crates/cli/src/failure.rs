//! How a failed command tells people and scripts: a message, a code and an exit status.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::error::{ContextKind, ErrorKind};
use ogv_core::Code;
use serde_json::json;

use crate::output::{self, Safe, style};
use crate::stdio::Patient;

const USAGE: u8 = 2;
const HELD: u8 = 3;
const RETRYABLE: u8 = 75;

/// As with `grep`, only the exit status says so. It also stands for a test that has failed.
#[derive(Debug)]
pub struct NothingFound;

impl std::fmt::Display for NothingFound {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("nothing was found")
    }
}

impl std::error::Error for NothingFound {}

/// For `land --fail-if-held`, whose result has been printed.
#[derive(Debug)]
pub struct Held;

impl std::fmt::Display for Held {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("the change is held")
    }
}

impl std::error::Error for Held {}

/// A failure that came while a JSON object was being printed. That is left open, and the error is its last member.
#[derive(Debug)]
pub struct WithinObject(pub anyhow::Error);

impl std::fmt::Display for WithinObject {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

impl std::error::Error for WithinObject {}

pub fn is_closed_pipe(failure: &anyhow::Error) -> bool {
    let io = failure.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
    io.is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe)
}

/// The code is that of the first [`ogv_core::Error`] among the causes.
pub fn report(failure: &anyhow::Error, as_json: bool) -> ExitCode {
    let (failure, start) = failure.downcast_ref().map_or((failure, '{'), |WithinObject(cause)| (cause, ','));
    if failure.is::<NothingFound>() {
        return ExitCode::FAILURE;
    } else if failure.is::<Held>() {
        return HELD.into();
    }
    let io = failure.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
    if is_closed_pipe(failure) {
        // The reader, such as `head` or a pager, has all that it wants.
        return ExitCode::SUCCESS;
    }
    let ours = failure.chain().find_map(|cause| cause.downcast_ref::<ogv_core::Error>());
    let code = ours.map_or(if io.is_some() { Code::Io } else { Code::Invalid }, |error| error.code);
    let causes = failure.chain().map(|cause| {
        cause
            .downcast_ref::<ogv_core::Error>()
            .map_or_else(|| cause.to_string(), |error| error.message.clone())
    });
    let message = Vec::from_iter(causes).join(": ");
    let hint = ours.and_then(|error| error.hint.as_deref());
    let hint = hint.filter(|hint| hint.contains("`ogv ")).or(hint_for(code)).or(hint);
    if as_json {
        print_json(start, json!(code), &message, hint, code.retryable());
    } else {
        output::to_stderr(style::BAD, "error", Safe::lines(&message));
        hint.into_iter().for_each(output::hint);
    }
    if code.retryable() { RETRYABLE.into() } else { ExitCode::FAILURE }
}

/// The next step, where the command line has its own way to take it.
fn hint_for(code: Code) -> Option<&'static str> {
    Some(match code {
        Code::UnknownKey => "send the output of `ogv key show` to an admin, who runs `ogv key grant`",
        Code::NotConfirmed => "it may still land; run the same command again, which cannot apply it twice",
        Code::NoMajority => "see `ogv cluster status`, and try again",
        _ => return None,
    })
}

/// Also prints `--help` and `--version`, which Clap hands over as errors.
pub fn report_usage(usage: &clap::Error) -> ExitCode {
    let from_git = in_our_words(usage);
    let usage = from_git.as_ref().unwrap_or(usage);
    let _ = usage.print();
    if !usage.use_stderr() {
        return ExitCode::SUCCESS;
    }
    if std::env::args_os().any(|argument| argument == "--json") {
        print_json('{', json!("usage"), usage.to_string().trim_end(), None, false);
    }
    USAGE.into()
}

/// What to do instead of a command or an option that only Git has. Clap would offer one that is merely spelt alike.
fn in_our_words(usage: &clap::Error) -> Option<clap::Error> {
    if usage.kind() == ErrorKind::UnknownArgument {
        let typed = usage.get(ContextKind::InvalidArg)?.to_string();
        let instead = instead_of_option(typed.split('=').next()?)?;
        return Some(clap::Error::raw(
            ErrorKind::UnknownArgument,
            format!("this command has no `{typed}`: {instead}\n"),
        ));
    }
    let typed = usage.get(ContextKind::InvalidSubcommand)?.to_string();
    let is_nested = std::env::args_os().nth(1).is_none_or(|first| first != *typed);
    let instead = match typed.as_str() {
        _ if is_nested => return None,
        "init" => "`ogv serve DIR` starts a repository, and `ogv import DIR` fills it",
        "add" | "commit" | "push" => "`ogv land -m MESSAGE` saves your changes for everyone, new files too",
        "pull" | "fetch" | "rebase" | "stash" => "`ogv sync` brings in others' work, and keeps yours",
        "merge" => "`ogv submit` puts a branch into main, and `ogv sync` brings in others' work",
        "restore" | "reset" => "`ogv sync --discard PATH` throws away your changes",
        "checkout" => "`ogv switch NAME` goes to a branch, and `ogv sync --at TAG` to an older tree",
        "revert" => "`ogv undo OP` takes an operation back",
        "sim" => "build with `--features sim` to have the simulator",
        "rm" => "remove the file, and then run `ogv land`",
        _ => return None,
    };
    Some(clap::Error::raw(ErrorKind::InvalidSubcommand, format!("there is no `ogv {typed}`: {instead}\n")))
}

fn instead_of_option(option: &str) -> Option<&'static str> {
    Some(match option {
        "--amend" => "what has landed stays; land another change, or run `ogv undo OP`",
        "-a" | "--cached" | "--staged" => {
            "nothing is staged; `ogv land` takes every change, or those in the paths given"
        }
        "--follow" => "a file's log always follows its renames",
        "--graph" => "`ogv ui` draws the graph",
        "--format" | "--pretty" | "--name-only" | "--name-status" | "--numstat" => {
            "use --json, which has every field"
        }
        "--stat" => {
            "`ogv diff --stat --from CUT --to CUT` counts lines, and `ogv show OP --summary` lists files"
        }
        "--hard" | "--force" => {
            "nothing is overwritten by force; `ogv sync --discard PATH` throws away your changes"
        }
        _ => return None,
    })
}

fn print_json(start: char, code: serde_json::Value, message: &str, hint: Option<&str>, retryable: bool) {
    // Many programs show only the message, so it ends with the hint.
    let message = hint.map_or(message.into(), |hint| format!("{message}; {hint}"));
    let error = json!({"code": code, "message": message, "hint": hint, "retryable": retryable});
    let _ = writeln!(Patient(io::stdout()), r#"{start}"error":{error}}}"#);
}
