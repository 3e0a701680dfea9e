//! What Git runs for a URL that starts with `ogv::`. It only starts `ogv`, so that the install links that once.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

fn main() -> ExitCode {
    let beside = std::env::current_exe().map(|own| own.with_file_name("ogv")).ok().filter(|it| it.exists());
    let mut ogv = Command::new(beside.unwrap_or("ogv".into()));
    let cause = ogv.arg0("git-remote-ogv").args(std::env::args_os().skip(1)).exec();
    eprintln!("error: cannot run `ogv`, which belongs beside `git-remote-ogv` or on the PATH: {cause}");
    ExitCode::FAILURE
}
