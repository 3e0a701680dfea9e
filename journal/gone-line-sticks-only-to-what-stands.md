# A gone line sticks only while its replacement stands

An entry that was undone and redone came back one line too high. The cause was found by reading `reduce/src/file/trace.rs`.

A replaced line *sticks* to what took its place, and passes no entry. A hunk that kept the line above and removed the replacement left it sticking,
in a gap below the entry. The removed line could not pass it, so both came after the undone entry. When the last of them was moved up to its true place, it took the entry along.

**Decision.** A line stops sticking when such a hunk removes what follows it and puts nothing there, as it already did under a plain removal. Nothing else was tried. No digest depends on a trace.

**Test.** [`redone-entry-keeps-its-place.py`](../checks/bugs/tests/undo/redone-entry-keeps-its-place.py).
