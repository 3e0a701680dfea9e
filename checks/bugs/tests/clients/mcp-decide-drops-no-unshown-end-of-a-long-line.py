"""A paragraph is on one line of 2,500 bytes. The agent changes its end, and Bob's change of that end is held.
The agent reads every page of the conflict, and keeps the tree.
Wrong: all sides look alike, no page has Bob's words, and the decision drops them.
Right: "If others' edits in it were cut short, the rest must be read before any is dropped" (mcp.md).
With CONTROL=1 the line has 1,500 bytes.
"""

from desk import *

ada = up()
create(ada, {"terms.md": "word " * (300 if CONTROL else 500) + "five days.\n"})
bob, mcp = agent(ada, "bob"), Mcp()
his = bob.read("terms.md").replace("five days.", "five days, but never on Sundays.")
mcp("read", path="terms.md")
mcp("edit", path="terms.md", old="five", new="six", message="Longer")
landed = bob.land(his, message="An exception")
need(landed.held, "his edit is not held")

pages = [mcp("conflicts", id=landed.conflicts[0])]
while "[more: page=" in pages[-1]:
    pages.append(mcp("conflicts", id=landed.conflicts[0], page=len(pages) + 1))
answer = mcp("decide", id=landed.conflicts[0], keep="tree", message="They are alike")
ada.latest()
verdict("Sundays" in "".join(pages) or bool(ada.conflicts()), answer, "".join(pages).replace("word ", ""))
