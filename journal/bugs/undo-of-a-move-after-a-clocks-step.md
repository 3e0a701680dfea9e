# The undo of a move takes a new file back after a clock's step

Area: Undo

**Found by** a tester of clocks and partitions. The clock was set back after a directory was moved. The undo left a file that had been added since in the directory that had gone.

**Cause.** `move_back` told newer files by their stamps. The first guess, the stamps in `within`, was wrong.

**Fix.** A file is newer if the cut before the move lacks it, and older if that cut has it in the directory. Stamps decide only for the rest.

**Test.** `checks/bugs/tests/undo/undo-of-a-move-takes-a-new-file-back-after-a-clocks-step.py`.

**Cost.** About five more calls, for an undo that finds other files in the directory.
