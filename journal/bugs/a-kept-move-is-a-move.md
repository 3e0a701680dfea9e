# A directory move that is kept counts as one

Area: Whole changes

**Found by** a tester under load. A new file stayed behind in a directory that a decision had moved.

**Cause.** The decision moved each file, and recorded no move of the directory.

**Fix.** It carries the held change's moves, and takes along what has been added since. A file that comes while the decision lands is moved by a further change.

The first attempt moved all added files in that further change. A node may not sign one, so that did nothing for a decision over HTTP.

**Test.** [`new-file-follows-a-kept-move.py`](../../checks/bugs/tests/whole/new-file-follows-a-kept-move.py), `crates/client/tests/lines/paths.rs`.

**Cost.** A listing of each directory. Not measured.
