//! `test_small.py` has the tests that need `ogv` too.

use std::process::Command;

#[test]
fn a_command_that_it_lacks_says_what_is_needed() {
    let ran =
        Command::new(env!("CARGO_BIN_EXE_ogv-small")).arg("status").env("PATH", "/none").output().unwrap();
    assert!(!ran.status.success());
    assert!(String::from_utf8_lossy(&ran.stderr).contains("needs `ogv` on the PATH"));
}
