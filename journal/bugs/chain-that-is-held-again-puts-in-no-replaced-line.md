# Chain that is held again puts in no replaced line

Area: Undo

**Found by** a tester of lines. Three held edits were dropped, and held again. Keeping all put in a line that the third had replaced.

**Cause.** The third's copy is built on the originals. Their copies came from two undos, and waited in two conflicts.

**Fix.** A decision also settles a copy whose lines a taken edit has all replaced.

**Wrong guess.** To link a copy to several others when it is signed. An undo cannot name a copy that a later undo will make.

**Test.** `checks/bugs/tests/undo/chain-that-is-held-again-puts-in-no-replaced-line.py`.

**Cost.** One more read, if a held edit is built on a settled one.
