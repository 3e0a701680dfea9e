# The first line keeps its author when its byte-order mark goes above

Area: Watches and history

**Found by** a tester of lines. Adding a top line made the old first line the adder's.

**Cause.** It was written again, without the mark and with no credit.

**Fix.** A line that only gains or loses the mark is credited, as for the final newline.

**Test.** `checks/bugs/tests/watches/first-line-keeps-its-author-when-its-bom-goes-above.py`.
