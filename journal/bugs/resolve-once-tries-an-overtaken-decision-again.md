# `resolve --once` tries an overtaken decision again

Area: Decisions

**Found by** a tester of clients. A line changed while the tool ran. The bot exited with 0, and left a conflict that a second run closed.

**Cause.** It stopped at the first round in which nothing had landed.

**Fix.** It goes on while a decision was overtaken. After ten such rounds in a row it exits with 75.

**Test.** `checks/bugs/tests/decisions/bot-that-runs-once-merges-again-after-a-late-edit.py`.
