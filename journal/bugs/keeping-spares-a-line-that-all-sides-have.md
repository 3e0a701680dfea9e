# Keeping spares a line that all sides have

Area: Decisions

**Found by** a tester of these fixes. A line that both sides and the tree had was gone after a keep.

**Cause.** A third author's diff had removed it, and written an equal line among the rival's, which go.

**Fix.** If such a line would go, the one that it stands for comes back.

**Test.** `checks/bugs/tests/decisions/keep-spares-a-line-that-all-sides-have.py`.

**Cost.** No calls or format. Latency was not measured.
