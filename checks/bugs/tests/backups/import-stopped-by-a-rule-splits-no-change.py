"""An import that stops at a protected path leaves no change half in the tree.

A copy is restored from a first backup. In the original, Ada changes `a` and `b` together, and Eve then adds a file. In the copy, Bob
changes `b` and `c` together, and the admin protects `other`. A second backup is imported into the copy, twice. It stops at Eve's file.

Wrong: one of the two changes stays half in the tree, and the command says nothing of it.
Right: each change is in the tree whole, or not at all.
CONTROL=1 does not protect it, so the import ends.
"""

from rescue import *

judge_import_stopped_by("protect", "other")
