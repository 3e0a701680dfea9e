# A single MCP edit splits a character of Shift-JIS

Area: Clients

**Found by** a tester of the clients' fixes. An agent removed a backslash that was the second byte of a character.

**Cause.** The check for second bytes ran only with `all`.

**Fix.** Every replacement, also in `decide`, is refused if the whole file is valid in Shift-JIS, GBK, Big5 or EUC-KR, and the change would begin or end inside a character of that encoding.
The check of `all` looks only at the byte before. For single edits it would have left no way to change a word that follows any such character, or an accent in Latin-1.
A file that is already invalid in its own encoding has only that check.

**Test.** `checks/bugs/tests/clients/mcp-single-edit-splits-no-character-of-shift-jis.py`, and `an_edit_is_refused_only_if_it_may_split_a_character`.

**Cost.** It [refused some edits of Latin-1](mcp-edits-a-word-after-an-umlaut-in-latin-1.md).
