# New files get their own ids

Area: Working copies

Found by a tester of overload and limits. After a land that added text of over 6 MiB and some other files, `rm b.txt` and a land deleted `c.txt`.

**Cause.** The copy paired its new files with the signed creations by order. Large text is cut into chained parts, which changes that order.

**Fix.** Creations are noted by path as each part is signed. A land also refuses a file that has edits ahead and another path than its record, which
catches copies that are mixed up already.

**Cost.** None that is known; not measured.

**Test.** [`delete-after-large-text-takes-the-named-file.py`](../../checks/bugs/tests/copies/delete-after-large-text-takes-the-named-file.py).
