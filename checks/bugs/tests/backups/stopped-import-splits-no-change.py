"""An import that stops at a revoked key leaves no change half in the tree.

A copy is restored from a first backup. In the original, Ada changes `a` and `b` together, and Eve then adds a file. In the copy, Bob
changes `b` and `c` together, and the admin revokes Eve. A second backup is imported into the copy, twice. It stops at Eve's file.

Wrong: one of the two changes stays half in the tree, and the command says nothing of it. No option gets past that key.
Right: each change is in the tree whole, or not at all.
CONTROL=1 does not revoke Eve, so the import ends.
"""

from rescue import *

judge_import_stopped_by("key", "revoke", "eve")
