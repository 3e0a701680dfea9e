# An undo leaves a final newline alone

Area: Undo

**Found by** a tester, as a lead. In a file with no final newline, an undo could add one. In a CRLF file of one line it could put a bare LF.

**Cause.** An ending belonged to its line. So the file ended as the line did that happened to be last, and a line that needed an ending took it from the standing lines alone.

**Fix.** Unless an edit that is taken back, or that counts again, changed how the file ends, the new last line is made to end as the file does. A line that needs an ending also goes by the lines that are gone.

**Tests.** `an_undo_leaves_a_final_newline_alone_unless_its_target_changed_that`, in `crates/client/tests/lines/undo.rs`. The account of lines now asks it of plain edits.

**On the way.** The account found two mistakes in the first try. It did not recognise a credited line's ending, so the undo of a change to the newline did nothing. And it lacked the text of a line that came back last.

**Cost.** In a file with no final newline, an undo may fetch the operations that wrote the lines which were at its end. At level 0 the line whose ending changes is credited to the undoer.
