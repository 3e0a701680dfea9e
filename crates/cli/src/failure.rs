//! How a failed command tells people and scripts: a message, a code and an exit status.

use std::io::{self, Write};
use std::process::ExitCode;

use ogv_core::Code;
use serde_json::json;

use crate::output::{self, Safe, style};

const USAGE: u8 = 2;
const RETRYABLE: u8 = 75;

/// The code is that of the first [`ogv_core::Error`] among the causes.
pub fn report(failure: &anyhow::Error, as_json: bool) -> ExitCode {
    let io = failure.chain().find_map(|cause| cause.downcast_ref::<io::Error>());
    if io.is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe) {
        // The reader, such as `head` or a pager, has all that it wants.
        return ExitCode::SUCCESS;
    }
    let ours = failure.chain().find_map(|cause| cause.downcast_ref::<ogv_core::Error>());
    let code = ours.map_or(if io.is_some() { Code::Io } else { Code::Invalid }, |error| error.code);
    let message = format!("{failure:#}");
    if as_json {
        print_json(json!(code), &message, code.retryable());
    } else {
        output::to_stderr(style::BAD, "error", Safe::lines(&message));
    }
    if code.retryable() { RETRYABLE.into() } else { ExitCode::FAILURE }
}

/// Also prints `--help` and `--version`, which Clap hands over as errors.
pub fn report_usage(usage: &clap::Error) -> ExitCode {
    let _ = usage.print();
    if !usage.use_stderr() {
        return ExitCode::SUCCESS;
    }
    if std::env::args_os().any(|argument| argument == "--json") {
        print_json(json!("usage"), usage.to_string().trim_end(), false);
    }
    USAGE.into()
}

fn print_json(code: serde_json::Value, message: &str, retryable: bool) {
    let error = json!({"error": {"code": code, "message": message, "retryable": retryable}});
    let _ = writeln!(io::stdout(), "{error}");
}
