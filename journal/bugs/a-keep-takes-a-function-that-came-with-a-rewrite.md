# A keep takes a function that came with a rewrite

Area: Decisions

**Found by** a tester of everyday use. A third author rewrote the contested line and added a function below it, in one land. A keep removed the function.

**Cause.** A diff makes one hunk of the two, and only a hunk that removes nothing counted as an addition.

**Fix.** Nothing says where the rewrite ends. So a keep is refused if such a hunk has more paragraphs than it replaced, on main and on a branch.

**Test.** `decisions/keep-spares-a-function-that-was-added-with-a-rewrite.py`.

**Cost.** A rewrite that only gains a blank line is refused too. Lines that are added with no blank line between still go with the rewrite, as the listing shows.
