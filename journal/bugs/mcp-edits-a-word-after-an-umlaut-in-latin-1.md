# MCP took Latin-1 for GBK, and refused an edit after an umlaut

Area: Clients

**Found by** a tester of [the fix for Shift-JIS](mcp-single-edit-splits-no-character-of-shift-jis.md), which caused it. The only advice changed the file's encoding.

**Cause.** An accent and the letter after it are also a character of GBK.

**Fix.** A file counts as Latin-1 if all its other bytes are 0xC0 or above, at most two in a row, within words that have two ASCII letters and end in one. Looking only at the edit's place would have split a katakana that follows a word.

**Test.** `checks/bugs/tests/clients/mcp-edits-a-word-after-an-umlaut-in-latin-1.py`, and `an_edit_is_refused_only_if_it_may_split_a_character`.

**Cost.** The bytes cannot settle it. A file whose only double-byte characters have such a first byte, and each touch a Latin letter, is taken for Latin-1, and a single edit can split one.
