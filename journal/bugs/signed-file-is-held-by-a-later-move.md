# A signed change's new file does not stay behind in a moved directory

Area: Whole changes

An earlier hard case was tried again: a program signs a change with a new file, the file's directory is moved, and the program sends the change. The file landed alone in the old directory.

The signed change did not say which cut its author had seen, and one new file was not claimed at all. Python's `sign` and Rust's `sign_under_rules` now note the cut, and claim a change that gives a path in a directory. It is then held.

`checks/bugs/tests/whole/signed-file-follows-a-move.py` shows it. A lone new file that is signed apart now takes a claim's two operations, which was not measured. A draft over HTTP is still not checked, as its node does not know the cut.
