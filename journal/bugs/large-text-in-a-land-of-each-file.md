# Large text in a land of each file

Area: Working copies

Found by a tester of overload and limits. `land --each-file` of over 16 MiB of text, with one file of over 6 MiB, stopped the copy for good.

**Cause.** Parts were saved ahead for a land with no claim, and the large file then forced a claim that listed them. No node takes that.

**Fix.** A file that needs a claim goes in a land of its own, after the others. It keeps its lines, and no file waits for another. A kept land of the
unsavable kind is given up.

**Cost.** One land for each such file.

**Test.** [`each-file-lands-large-text.py`](../../checks/bugs/tests/copies/each-file-lands-large-text.py),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
