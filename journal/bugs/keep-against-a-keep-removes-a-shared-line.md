# A keep against a keep removes a line that both had

Area: Decisions

**Found by** a second reader of the fixes for moved lines, and then in one keep of 170 with real functions. An edit was held by an earlier keep, and kept. A whole function went, though both the file and the kept author had it.

**Cause.** A side starts from the file just before its rival. Against a keep, that has the removal which the keep overruled, and which the held author may never have seen.

**Fix.** The old lines that the earlier keep brought back stay, and the result names them. They go only if the held edit spends a gap of the edit that had removed or rewritten them. If nothing says where they belong among the lines that return, the keep is refused.

**Test.** `decisions/keep-against-a-keep-spares-a-line-that-both-have.py`, and `crates/client/tests/lines/functions.rs`.

**Cost.** An edit does not record all that its author had read. So the lines also stay where that author had seen them go, but wrote somewhere else. A keep against a keep that restored lines reads a few more operations.
