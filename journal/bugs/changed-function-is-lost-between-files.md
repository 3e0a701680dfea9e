# A function that changes on its way to another file is lost

Area: Decisions

**Found by** a tester of keeps, with random stories. A function was cut, and pasted into another file in a second change, with a line changed or beside a new one. A keep at either end lost or doubled it.

**Cause.** Between files, the two ends had to share over half of the contested hunk's lines. A short function with a changed line does not, nor does one of several.

**Fix.** Between files too, it is enough that the two share a head, or much of one function.

**Test.** `decisions/keep-loses-no-function-that-changed-on-its-way-to-another-file.py`.

**Cost.** A keep is refused if its rival's author has just deleted a function with the same first line in another file. A paste in place of about as many lines is still not followed.
