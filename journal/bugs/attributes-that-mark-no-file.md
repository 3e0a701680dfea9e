# Three marks in `.gitattributes` are lost in silence

Area: Git

**Found by** a tester of guards. Two versions of a lock file were blended although Git would never merge them: its mark came by a macro or a quoted name, stood past 1,000 lines about merging, or came with a later import.

**Cause.** ogv parsed the file by itself, one line and one file at a time. It dropped the faults of the rules that it made. And an import took its own earlier lines for people's, which overrule.

**Fix.** `gix-attributes` parses it, and the root's macros hold everywhere. A land names a mark that is past the limit. An import knows its own lines by their operation's message, and replaces them.

**Test.** `attribute-macro-marks-a-generated-file.py` and `later-import-marks-a-file-that-git-no-longer-merges.py` in `checks/bugs/tests/git`, and `decisions/long-gitattributes-loses-no-mark-in-silence.py`.

**Cost.** A file with macros is parsed at least three times. The limit stays, and an import does not name it.
