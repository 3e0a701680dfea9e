# A bad rule stops no node

Area: Crashes and limits

Found by a tester of guards. One line of `.ogvrules` with 90 nested braces aborted every node once a conflict opened, and again after each restart.

**Cause.** `Glob::compile_matcher` panics if the regular expression is refused. Nothing bounded a glob, or the number of rules.

**Fix.** A rule is compiled as a `GlobSet`, whose builder returns the error, and the line is skipped as other bad lines are. A glob has at most 1,024 bytes, and
only the first 1,000 rules in the first 64 KiB count. Besides, a panic in the client's code that an HTTP request runs now fails that request alone. One in the
node's own code still ends the process.

**Test.** [`bad-rule-stops-no-node.py`](../../checks/bugs/tests/limits/bad-rule-stops-no-node.py), and the tests in `repo/src/rules.rs` and `http/src/contain.rs`.

**Cost.** Rules past those limits no longer apply. Whoever lands them is told.
