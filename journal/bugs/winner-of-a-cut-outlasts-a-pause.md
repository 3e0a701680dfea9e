# The winner of a cut outlasts a pause at the heal

Area: Whole changes

**Found by** running `winner-of-a-cut-is-not-voided.py` with short random pauses. Once in five runs the changes of both sides were voided.

**Cause.** A group that is back counts as unheard until its backlog has come. A node [takes such a group to be down](change-is-whole-while-a-third-region-is-down.md) unless its work was arriving during one look, so a pause was enough to judge by part of it. This is inferred from the code.

**Fix.** It judges without a group only when it has heard of no new pack of that group for 3 s.

**Test.** That script, which needs the pauses to show it.

**Cost.** A split stays for as long as the packs of an unheard group keep coming.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
