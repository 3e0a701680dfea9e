# An undone decision passes for a rival

Area: Decisions

**Found by** the random histories with a detour. An `--all` was undone, and its edit was then kept. A second keep against the same rival removed that edit's line.

**Cause.** The undone decision was still shown as a rival, and the line that it had placed stood again. So it passed for one whose lines must go.

**Fix.** A decision is no rival if it has no gap left in its stretch, lines that it lacked are back there, and the kept side brings back nothing that it removed.

**Test.** `decisions/second-keep-is-the-same-after-an-undone-decision.py`.

**Cost.** None.
