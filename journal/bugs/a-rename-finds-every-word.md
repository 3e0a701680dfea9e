# Renaming a word finds it beside any punctuation

Area: Clients

**Found by** a tester of working copies and Git. A word after a byte-order mark or between curly quotes kept its old name.

**Cause.** Every byte outside ASCII counted as a letter.

**Fix.** The neighbours are decoded, and judged by the same table as in a search.

**Test.** `checks/bugs/tests/clients/word-rename-finds-every-word.py`.

**Cost.** No calls or format. Latency was not measured.
