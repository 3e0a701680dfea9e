"""Two conversations share a server. The first reads a crontab that lacks its final newline, and Bob adds that. The second
reads the file. The first writes it, from what it has read.
Wrong: that lands, and takes Bob's change back with no conflict.
Right: "If the file changed between two reads, and a `write` would undo that change, the call is refused" (mcp.md).
CONTROL=1 leaves out the second read.
"""

from desk import *

ada = up()
create(ada, {"crontab": "MAILTO=ada\n\n# Jobs\n@daily backup"})
bob, mcp = agent(ada, "bob"), Mcp()

mcp("read", path="crontab")
bob.land(bob.read("crontab").write("MAILTO=ada\n\n# Jobs\n@daily backup\n"), message="Let the last job run")
CONTROL or mcp("read", path="crontab")
answer = mcp("write", path="crontab", content="MAILTO=ops\n\n# Jobs\n@daily backup", message="Mail ops")
text = tree(ada)["crontab"]
verdict(text.endswith("\n"), answer, repr(text))
