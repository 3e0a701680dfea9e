# Backups of ignored files

Area: Working copies

Found by a tester of other testers' suspicions and the manual's caveats. An ignored `local.yml` was moved to `local.yml.off` before any command had
seen it, and landed.

**Cause.** Nothing on the disk says what a file was called before.

**Fix.** In part. A file or directory is skipped if its name is an ignored one with the ending of a backup, such as `.off`, `.bak` or `~`. Secrets are
known under those endings too. Any ending would not do, as `build` is ignored where `build.rs` is not. A move to an unrelated name still cannot be
seen.

**Cost.** Such a file must be named to land.

**Test.** [`ignored-file-stays-out-if-moved-unseen.sh`](../../checks/bugs/tests/copies/ignored-file-stays-out-if-moved-unseen.sh).
What is still open is in `ignored-file-moved-to-another-name-stays-out.sh`.
