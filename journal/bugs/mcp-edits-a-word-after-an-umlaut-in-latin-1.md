# MCP took Latin-1 for GBK, and refused an edit after an umlaut

Area: Clients

**Found by** a tester of [the fix for Shift-JIS](mcp-single-edit-splits-no-character-of-shift-jis.md), which caused it. The only advice changed the file's encoding.

**Cause.** An accent and the letter after it are also a character of GBK.

**Fix.** The refusal advises a working copy, which keeps the bytes.
The first fix took a file for Latin-1 if its other bytes stood in ones or twos within Latin words. The bytes cannot settle it: that split a character of Shift-JIS in such a word, so the guess is gone.

**Test.** `checks/bugs/tests/clients/mcp-edits-a-word-after-an-umlaut-in-latin-1.py`, and `an_edit_is_refused_only_if_it_may_split_a_character`.

**Cost.** An edit just after an accent is refused if all of the file is also valid in a double-byte encoding.
