# Keeping a side takes its rival's move back at both ends

Area: Decisions

**Found by** following a lead of a tester. Ada and Git moved one line to different places. Git's side was kept, and the file had the line twice.

**Cause.** Keeping replaced only the stretch that the line had left, and Ada's insertion was another stretch. It was so for any two authors. A contest at the other end lost the line instead.

**Fix.** A rival's stretch is taken back too if it does nothing but move lines into or out of the contested ones, and one of those lines is in the file only once.
If the rival's copy has to stay, or all is kept, the held side's copy is left out where that is all of its block.

A block that has other lines too is spared on purpose. A function that was extracted from the contested lines would otherwise lose its body. So a line that both sides moved in among new lines of their own is still there twice.

**Test.** [`keeping-gits-reorder-doubles-no-line.sh`](../checks/bugs/tests/git/keeping-gits-reorder-doubles-no-line.sh), and `crates/edit/tests/cases/reorder.rs`.

**On the way.** The first version knew only moves that were still as the rival had left them. Random histories doubled a line whose neighbour had been changed since.

**Cost.** A decision counts the file's lines. Not measured.
