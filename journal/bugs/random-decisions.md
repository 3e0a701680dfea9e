# Random decisions through the command line

Area: Checks

**Found by** reading. The random tests passed while many decisions were wrong, as their lines were all different, their held edits never forked, and their text was small.

**Fix.** `checks/bugs/tests/decisions/random-decisions-give-what-was-chosen.py` builds conflicts in text that is mostly `}`, with a tree of held edits, and now and then over 6 MiB.
It decides each in one of five ways, requires the exact file, and undoes the decision. It fails on 0.2.0, and has found nothing in the newer code.

**Wrong guesses.** Its first model took an edit to be built on the last one that its author had signed, where only spent gaps count. It also took for a bug that keeping one fork of
a very large edit keeps the other. Such an edit is a held change, which is decided with all that is built on it, and the manual now says so.

**Cost.** About a minute of CI.
