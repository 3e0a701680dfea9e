# A kept change takes no half of the one under it

Area: Whole changes

Found by the history check, once it judged each change by itself. Keeping a held change that was built on another held change put that one's lines in
the files that they share, and left its other files held.

**Cause.** A side has the lines of all that it is built on, and a decision settles only its own conflict.

**Fix.** Such a decision is refused, and names the change to decide first, as it already did if that change creates one of its files. Dropping the
upper change is still possible.

**Test.** `checks/bugs/tests/whole/kept-change-takes-no-half-of-the-one-under-it.py`.

**On the way.** Taking both at once was weighed. It would change files that the decider was not shown.

**Cost.** A call for each held change underneath.
