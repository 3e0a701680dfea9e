# What a copy takes back leaves its held change

Area: Working copies

Found by a tester of clients, with random stories of two working copies. A change to two files was held. Its author removed the line that it had added
to one, and was told "Nothing to land". Keeping the change then brought that line into the tree.

**Cause.** The file now equalled the tree's, so it needed no edit. The land took that to mean that it replaced no held edit either.

**Fix.** A change to the tree's version replaces the held edits that it builds on, as any other change does. If they belong to a change to several
files, the rest of that is sent again. So it is for a move that is taken back, and for a file that is given its rival's text.

**Cost.** Such a land now sends the rest of the held change again; not measured.

**Test.** [`line-that-a-copy-takes-back-leaves-its-held-change.sh`](../../checks/bugs/tests/copies/line-that-a-copy-takes-back-leaves-its-held-change.sh),
[`whole.rs`](../../crates/cli/tests/cli/workdir/whole.rs).
