# A file's token is not newer than its text

Area: Clients

Found by a tester of clients. `read_many` gave a token that had an edit which the text lacked, so `if_unchanged` passed.

**Cause.** It gave the client's token, which other reads had moved on.

**Fix.** `read_many` reads at one cut. The file that `remake` gets has the token from before the landing, with the packs of its own lines.

**Test.** `checks/bugs/tests/clients/read-many-token-matches-its-text.py`.

**Cost.** `read_many` makes one more call, and reads exactly. Not measured.
