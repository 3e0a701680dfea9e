# A redone edit is held by a redone delete. The delete is undone anew, and then the redo of the edit. Right: the file stays, as 1 2, or as it was if the undo is refused.
from story import *

A, B, C = start("ABC", stored="file-stays-when-an-edits-redo-is-undone")
redo_edit = "1abdba412827"
last = C.redo_of_level_0(redo_edit)
there = [it.path for it in admin().ls()] == ["f"]
words = text("f").split() if there else []
verdict(words == (["a", "1", "2"] if "feature level 0" in last["said"] else ["1", "2"]), last["said"])
