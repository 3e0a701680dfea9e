# Input: the nodes save their own grant at their first `Hold`. That pack is lost to damage. In a later, sound pack, Ada's edit of
# another file has landed and Bob's stale one is held. The admin runs `accept-loss --yes`.
# Without the fix: Bob's edit is saved again without its `Hold`, whose author is the lost grant, and pushes Ada's landed edit out of the tree.
# Right: a stale edit pushes nothing out. Its `Hold` is saved again with it, or neither is.
from rescue import *

log = start_with_own_grant("fg")
race("g")
lose(log)
text = who("ada").read("g").text
verdict(text == "ada, landed\n", f"g has {text!r}")
