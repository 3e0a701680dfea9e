# A branch's conflict named only the last of a chain of held edits

Area: Branches and review

**Found by** a tester of the record. One author's lines were shown and dropped under another's name.

**Cause.** Contenders and `dropped` took only `Stuck::last`.

**Fix.** Each author of a chain is a contender, and can be kept. `dropped` has every stuck edit that is not kept.

**Test.** `branches/drop-on-a-branch-names-every-author-whose-lines-it-drops.py`.

**Cost.** One more read of history for each such author.
