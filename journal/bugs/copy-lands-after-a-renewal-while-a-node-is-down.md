# A copy lands after a renewal while a node is down

Area: Keys

**Found by** a tester of the fixes to keys. A working copy's unconfirmed land had outlived its grant. Although the key was renewed, the copy could neither land nor sync while any node was down. Version 0.2 could.

**Cause.** [An earlier fix](land-applies-once-across-a-renewal-in-a-cut.md). The old operation could not be saved any more, and a new one was unsafe while a silent node might hold the old.

**Fix.** The old one can be saved. Nodes take an operation whose stamp is within its grant, if the key has a grant in force with the same name and sponsor and no fewer rights. They do so only while some silent seat may hold a copy. It is then sent again, and applies once
whatever the silent node holds. A claim's steps must be by the claim's grant, so when one is refused the client signs them again with the claim's stamp.
To ask only how long the node has been silent would not do: it often fails just as the land is sent.

At first nodes took such a claim from any client. A tester of the nodes showed that one of version 0.2 then had its `Publish` refused, and left a conflict. Now the sender must say that it can end the claim.
For the others it is refused, or [in doubt](send-is-not-refused-before-a-renewal-in-a-cut.md). The tester's script needs a build of 0.2, and was run by hand.

**Test.** `keys/copy-lands-after-a-renewal-while-a-node-is-down.py` and `keys/signed-change-outlives-its-grant.py`.

**Cost.** A renewed key can sign under its old grant with an old stamp, which gives it no further right. Such a claim is sent twice.
