# A packed key file lands, and a decoded password is recorded

Area: Keys

**Found by** testers of guards. A key file in a `.gz` passed the guard for secrets. A test that printed its proxy's password without the percent signs left that in history.

**Cause.** Both were searched for only as they were given.

**Fix.** The start of a gzip or zip file is unpacked and searched, and the decoded password is blanked too. [Other forms are left](../security-that-is-left.md).

**Test.** `checks/bugs/tests/keys/compressed-key-file-is-refused.py`. The password has a test in `crates/cli/src/tester/variables.rs`.

**Cost.** Up to 4 MiB are unpacked of each such file, and no more than 32 times its size.
